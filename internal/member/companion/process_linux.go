//go:build amd64

package companion

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// processName is what ps and top show. The limit is 15 bytes.
	processName = "tandem-memory"
	// The kill of a cgroup or PID namespace hits both processes, and the one that exits
	// last frees the memory. The companion has 1<<threadDoublings threads on one CPU,
	// which exit one after the other while the member's threads exit in parallel.
	threadDoublings = 5
	threadFlags     = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD
)

// systemCall is a system call's number and its first three arguments.
type systemCall [4]uintptr

// cloneAndRun calls clone with flags, and returns the child's ID or a negated errno.
// The child cannot run Go code. It makes the consecutive system calls that start at
// program, ignores their results and uses no stack.
func cloneAndRun(flags uintptr, program *systemCall) int

// runProcess starts a companion and waits for its exit, which the end of ctx causes.
func runProcess(ctx context.Context, exitCommand []string) error {
	// Without close_range (Linux 5.9), the companion would keep the sockets open.
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, 0); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	cpu, err := selectCPU()
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	var pinner runtime.Pinner
	defer pinner.Unpin()

	process, err := startProcess(buildProgram(&pinner, reader.Fd(), cpu, exitCommand))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = process.Kill() })() // It fails only after the exit.
	_, err = process.Wait()
	return err
}

// selectCPU returns a set with a random one of the CPUs that this process may use.
func selectCPU() (*unix.CPUSet, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	var allowed []int
	for cpu := 0; len(allowed) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			allowed = append(allowed, cpu)
		}
	}
	set.Zero()
	set.Set(allowed[rand.IntN(len(allowed))])
	return &set, nil
}

// buildProgram returns the system calls of a companion that executes exitCommand, or exits, at the
// end of file of pipe. pinner keeps them and their arguments in memory.
func buildProgram(pinner *runtime.Pinner, pipe uintptr, cpu *unix.CPUSet, exitCommand []string) []systemCall {
	pinAddress := func(pointer unsafe.Pointer) uintptr {
		pinner.Pin(pointer)
		return uintptr(pointer)
	}
	pinString := func(text string) uintptr { return pinAddress(unsafe.Pointer(&[]byte(text + "\x00")[0])) }
	pinVector := func(texts []string) uintptr {
		addresses := make([]uintptr, len(texts)+1)
		for index, text := range texts {
			addresses[index] = pinString(text)
		}
		return pinAddress(unsafe.Pointer(&addresses[0]))
	}
	setup := []systemCall{
		{unix.SYS_DUP3, pipe, 0},
		{unix.SYS_CLOSE_RANGE, 1, math.MaxUint32},
		// A signal to the member's process group then misses the companion.
		{unix.SYS_SETPGID},
		{unix.SYS_PRCTL, unix.PR_SET_NAME, pinString(processName)},
		// A batch thread does not preempt the thread that is closing the sockets.
		{unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_BATCH, pinAddress(unsafe.Pointer(new(int32)))},
		{unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(*cpu), pinAddress(unsafe.Pointer(cpu))},
	}
	clones := slices.Repeat([]systemCall{{unix.SYS_CLONE, threadFlags}}, threadDoublings)
	program := slices.Concat(setup, clones, []systemCall{{unix.SYS_READ, 0, pinAddress(unsafe.Pointer(new(byte))), 1}})
	if exitCommand != nil { // The first thread's execve ends the others.
		program = append(program, systemCall{unix.SYS_EXECVE, pinString("/proc/self/exe"), pinVector(exitCommand), pinVector(os.Environ())})
	}
	program = append(program, systemCall{unix.SYS_EXIT_GROUP})
	pinner.Pin(&program[0])
	return program
}

// startProcess runs program in a child that has all signals blocked, because it
// inherits the Go runtime's handlers.
func startProcess(program []systemCall) (*os.Process, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allSignals, previous unix.Sigset_t
	allSignals.Val[0] = math.MaxUint64
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, &previous); err != nil {
		return nil, os.NewSyscallError("rt_sigprocmask", err)
	}
	result := cloneAndRun(unix.CLONE_VM|uintptr(unix.SIGCHLD), &program[0])
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) // The same call has just succeeded.
	if result < 0 {
		return nil, os.NewSyscallError("clone", unix.Errno(-result))
	}
	return os.FindProcess(result)
}
