package cachefile

import (
	"os"

	"golang.org/x/sys/unix"
)

// bypassPageCache saves a copy of each block, and the memory for it.
func bypassPageCache(descriptor int) {
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT) // A file system without direct I/O is only slower.
}

func punchHole(descriptor int, offset, length int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length))
}
