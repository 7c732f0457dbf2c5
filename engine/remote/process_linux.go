package remote

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes makes the kernel kill even a frozen engine when the node dies.
// In a group of its own, the engine outlasts a terminal's Ctrl-C, which starts a drain.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// createStagingFile seals the file's size, because a truncation would crash the node.
func createStagingFile(stagingSize int64) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("tandem-staging", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "staging memory")
	err = file.Truncate(stagingSize)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
