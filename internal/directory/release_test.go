package directory

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// extractReleasedFiles returns a directory with the output of testdata/generate.sh.
func extractReleasedFiles(t *testing.T) string {
	archive, err := zip.OpenReader("testdata/4db5984/stored.zip")
	assertNoError(t, err)
	defer archive.Close()
	outputDirectory := t.TempDir()
	assertNoError(t, os.CopyFS(outputDirectory, archive))
	return outputDirectory
}

func TestReleasedDataOpensWhole(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	dataDirectory := filepath.Join(extractReleasedFiles(t), "data")
	assertNoError(t, os.Remove(filepath.Join(dataDirectory, "origin"))) // as documented for moved data
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators[0].Config.DataDirectory = dataDirectory
	coordinators.Start()
	client := openClient(t, coordinators.ListEndpoints()...)

	isListed := map[wire.MemberID]bool{}
	for _, id := range client.listMemberIDs() {
		isListed[id] = true
	}
	records := client.scanAllRecords()
	assertEqual(t, 3, len(records))
	assertEqual(t, wire.CodeSessionLost, records["/lost"].Failure)
	for key, epoch := range map[string]uint64{"/idle": 1, "/moved": 2} {
		stored := client.readRecord(key)
		assertEqual(t, records[key], stored.Record)
		assertEqual(t, epoch, stored.Record.Epoch)
		assertEqual(t, true, isListed[stored.Record.Owner] && isListed[stored.Record.Buddies[0]])
		next := newRecord(stored.Record.UID, epoch+1)
		assertEqual(t, next, client.swapRecord(key, stored.Version, next).Record)
	}
	waitUntil(t, "the stored registrations expire", func() bool { return len(client.listMemberIDs()) == 0 })
}

func TestReleasedSnapshotRestoresWhole(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	assertNoError(t, coordinator.RestoreSnapshot(coordinators[0].Config, filepath.Join(extractReleasedFiles(t), "snapshot.db")))
	coordinators.Start()
	failures := map[string]wire.Code{}
	for key, record := range openClient(t, coordinators.ListEndpoints()...).scanAllRecords() {
		failures[key] = record.Failure
	}
	assertEqual(t, map[string]wire.Code{"/idle": wire.CodeSessionLost, "/moved": wire.CodeSessionLost, "/lost": wire.CodeSessionLost}, failures)
}
