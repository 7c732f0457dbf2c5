//go:build !linux

package remote

import (
	"errors"
	"os"
	"syscall"
)

// newProcessAttributes lets the engine outlast a terminal's Ctrl-C, which starts a drain.
// When the node dies, the engine exits because its socket closes.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// createSharedFile returns two descriptors of a new temporary file.
func createSharedFile(name string, size int64) (file, readOnlyFile *os.File, err error) {
	file, err = os.CreateTemp("", name)
	if err != nil {
		return nil, nil, err
	}
	readOnlyFile, err = os.Open(file.Name())
	if err := errors.Join(err, os.Remove(file.Name()), file.Truncate(size)); err != nil {
		file.Close()
		readOnlyFile.Close()
		return nil, nil, err
	}
	return file, readOnlyFile, nil
}
