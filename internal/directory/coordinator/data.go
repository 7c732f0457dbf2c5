package coordinator

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/djherbis/times"
	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// dataState classifies a data directory.
type dataState string

const (
	dataEmpty   dataState = "empty"
	dataCurrent dataState = "current"
	// dataOutdated may lack entries that the member has acknowledged.
	dataOutdated dataState = "outdated"
	// dataUnconfirmed has no record of a start in this directory. It is restored or copied.
	dataUnconfirmed dataState = "unconfirmed"
)

// getOriginPath names the file that holds the creation time of etcd's member
// directory. A copy has the same file but another creation time.
func getOriginPath(dataDirectory string) string { return filepath.Join(dataDirectory, "origin") }

// getStartMarkerPath names an empty file that exists beside every origin file. It tells a deleted
// origin file from a copy of only the member directory.
func getStartMarkerPath(dataDirectory string) string { return filepath.Join(dataDirectory, "started") }

func writeOrigin(dataDirectory, content string) error {
	if err := renameio.WriteFile(getOriginPath(dataDirectory), []byte(content), 0o600); err != nil {
		return err
	}
	return markStarted(dataDirectory)
}

func markStarted(dataDirectory string) error {
	return renameio.WriteFile(getStartMarkerPath(dataDirectory), nil, 0o600)
}

// readCreationTime returns "" on a file system without creation times.
func readCreationTime(path string) (string, error) {
	fileTimes, err := times.Stat(path)
	if err != nil || !fileTimes.HasBirthTime() {
		return "", err
	}
	return fileTimes.BirthTime().UTC().Format(time.RFC3339Nano), nil
}

func recordOrigin(dataDirectory string) error {
	creationTime, err := readCreationTime(datadir.ToMemberDir(dataDirectory))
	if err != nil {
		return err
	}
	if err := writeOrigin(dataDirectory, creationTime); err != nil {
		return err
	}
	return renewStamp(dataDirectory)
}

func markOutdated(dataDirectory string) error {
	return writeOrigin(dataDirectory, string(dataOutdated))
}

func inspectData(dataDirectory string) (dataState, error) {
	if !wal.Exist(datadir.ToWALDir(dataDirectory)) {
		return dataEmpty, nil
	}
	origin, err := os.ReadFile(getOriginPath(dataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		switch {
		case fileutil.Exist(getStartMarkerPath(dataDirectory)):
			return dataCurrent, nil // The operator has deleted the origin file.
		case fileutil.Exist(getStampPath(dataDirectory)):
			return dataOutdated, markOutdated(dataDirectory) // The operator can then delete the origin file.
		}
		return dataUnconfirmed, nil
	}
	if err != nil {
		return "", err
	}
	if creationTime, err := readCreationTime(datadir.ToMemberDir(dataDirectory)); err != nil || creationTime != string(origin) {
		return dataOutdated, err
	}
	return inspectStamp(dataDirectory)
}

// deleteData removes the origin file last, so that an interrupted call leaves
// the directory outdated or empty.
func deleteData(dataDirectory string) error {
	if err := os.RemoveAll(datadir.ToMemberDir(dataDirectory)); err != nil {
		return err
	}
	return os.RemoveAll(getOriginPath(dataDirectory))
}
