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

func createStagingFile(stagingSize int64) (*os.File, error) {
	file, err := os.CreateTemp("", "tandem-staging")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Remove(file.Name()), file.Truncate(stagingSize)); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
