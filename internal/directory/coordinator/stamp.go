package coordinator

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// stampInterval is the age from which a copy of a running member's files is recognized.
const stampInterval = time.Second

// getStampPath names a file that holds its own creation time, and that a running member keeps
// replacing. An earlier stamp therefore does not match, even if it is copied over the existing file.
func getStampPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "stamp")
}

func renewStamp(dataDirectory string) error {
	path := getStampPath(dataDirectory)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	creationTime, err := readCreationTime(file.Name())
	if err != nil {
		return err
	}
	if _, err := file.WriteString(creationTime); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func inspectStamp(dataDirectory string) (dataState, error) {
	stamp, err := os.ReadFile(getStampPath(dataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return dataCurrent, nil // Earlier releases write none.
	}
	if err != nil {
		return "", err
	}
	if creationTime, err := readCreationTime(getStampPath(dataDirectory)); err != nil || creationTime != string(stamp) {
		return dataOutdated, err
	}
	return dataCurrent, nil
}

// renewStamps runs until ctx ends.
func (c *Coordinator) renewStamps(ctx context.Context) {
	for ticks := time.Tick(stampInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if err := renewStamp(c.config.DataDirectory); err != nil {
				c.config.Logger.Warn("renewing the data directory's stamp failed", "error", err)
			}
		}
	}
}
