#include "textflag.h"

#define SYS_clone 56

// func cloneAndRun(flags uintptr, program *systemCall) int
TEXT ·cloneAndRun(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ  flags+0(FP), DI
	MOVQ  program+8(FP), R12
	MOVQ  $0, SI
	MOVQ  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ    child
	MOVQ  AX, ret+16(FP)
	RET

child:
	MOVQ 0(R12), AX
	MOVQ 8(R12), DI
	MOVQ 16(R12), SI
	MOVQ 24(R12), DX
	SYSCALL
	ADDQ $32, R12
	JMP  child
