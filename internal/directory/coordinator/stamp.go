package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// stampInterval is the age from which a copy of a running member's files is recognized.
const stampInterval = time.Second

// stamp describes the files of a running member, which keeps replacing it. A copy of an earlier
// stamp has another creation time, even if it is written over the existing file.
type stamp struct {
	// Self is the creation time of the stamp's own file, and Directory that of etcd's member directory.
	Self      string `json:"self"`
	Directory string `json:"directory"`
	// The origin file is only replaced, never modified.
	Origin         string    `json:"origin"`
	OriginModified time.Time `json:"origin_modified"`
	// Logs has the creation time of each file of the write-ahead log, by name. etcd never replaces one.
	Logs map[string]string `json:"logs"`
	// LastLog is the name of the newest of these files, and LastLogSize its size, which etcd allocates in advance.
	LastLog     string `json:"last_log"`
	LastLogSize int64  `json:"last_log_size"`
}

func getStampPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "stamp")
}

// describeFiles returns the stamp that the file stampPath should hold.
func describeFiles(dataDirectory, stampPath string) (stamp, error) {
	origin, err := os.Stat(getOriginPath(dataDirectory))
	if err != nil {
		return stamp{}, err
	}
	current := stamp{OriginModified: origin.ModTime(), Logs: map[string]string{}}
	for path, field := range map[string]*string{stampPath: &current.Self, datadir.ToMemberDir(dataDirectory): &current.Directory, getOriginPath(dataDirectory): &current.Origin} {
		if *field, err = readCreationTime(path); err != nil {
			return stamp{}, err
		}
	}
	logDirectory := datadir.ToWALDir(dataDirectory)
	names, err := fileutil.ReadDir(logDirectory, fileutil.WithExt(".wal"))
	for _, name := range names {
		if creationTime, err := readCreationTime(filepath.Join(logDirectory, name)); err == nil { // etcd may have purged it.
			current.Logs[name] = creationTime
		}
	}
	if err != nil || len(names) == 0 {
		return current, err
	}
	current.LastLog = names[len(names)-1]
	lastLog, err := os.Stat(filepath.Join(logDirectory, current.LastLog))
	if err == nil {
		current.LastLogSize = min(lastLog.Size(), wal.SegmentSizeBytes) // etcd trims a file only after it has exceeded that.
	}
	return current, err
}

func renewStamp(dataDirectory string) error { return writeStamp(dataDirectory, true) }

// clearLogSize precedes a start with accepted data. etcd then shortens its last log file for a
// moment, which must not look like a truncation after a crash.
func clearLogSize(dataDirectory string) error {
	if !fileutil.Exist(getOriginPath(dataDirectory)) {
		return nil // No stamp is inspected without it.
	}
	return writeStamp(dataDirectory, false)
}

func writeStamp(dataDirectory string, includesLogSize bool) error {
	path := getStampPath(dataDirectory)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	current, err := describeFiles(dataDirectory, file.Name())
	if err != nil {
		return err
	}
	if !includesLogSize {
		current.LastLogSize = 0
	}
	if err := json.NewEncoder(file).Encode(current); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// inspectStamp requires an origin file that matches the member directory.
func inspectStamp(dataDirectory string) (dataState, error) {
	content, err := os.ReadFile(getStampPath(dataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return dataCurrent, nil // The first stamp follows the origin file.
	}
	if err != nil {
		return "", err
	}
	current, err := describeFiles(dataDirectory, getStampPath(dataDirectory))
	var stored stamp
	if err != nil || json.Unmarshal(content, &stored) != nil || stored.revealsCopy(current) || stored.revealsTruncation(current) {
		return dataOutdated, err
	}
	return dataCurrent, nil
}

func (s stamp) revealsCopy(current stamp) bool {
	if s.Directory == "" {
		return false // The file system has no creation times.
	}
	for name, creationTime := range current.Logs {
		if stored, exists := s.Logs[name]; exists && stored != creationTime {
			return true
		}
	}
	return s.Self != current.Self || s.Origin == current.Origin && !s.OriginModified.Equal(current.OriginModified)
}

func (s stamp) revealsTruncation(current stamp) bool {
	return current.LastLog < s.LastLog || current.LastLog == s.LastLog && current.LastLogSize < s.LastLogSize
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
