package remote

import (
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes makes the kernel kill even a frozen engine when the node dies.
// In a group of its own, the engine outlasts a terminal's Ctrl-C, which starts a drain.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// createSharedFile returns two descriptors of a new file in memory. It cannot shrink, because that would crash the node.
func createSharedFile(name string, size int64) (file, readOnlyFile *os.File, err error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, nil, err
	}
	file = os.NewFile(uintptr(descriptor), name)
	err = file.Truncate(size)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	}
	if err == nil {
		readOnlyFile, err = os.Open("/proc/self/fd/" + strconv.Itoa(descriptor))
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, readOnlyFile, nil
}
