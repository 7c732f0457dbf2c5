package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

// saveSnapshot returns the path of a snapshot with the value "saved".
func saveSnapshot(t *testing.T) string {
	path, source := filepath.Join(t.TempDir(), "snapshot"), coordinatortest.NewCluster(t, 1)
	source.Start()
	defer source[0].Stop()
	putValue(t, source[0], "saved")
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), source.ListEndpoints(), nil, path))
	return path
}

func restoreMembers(t *testing.T, members coordinatortest.Cluster, path string) {
	for _, member := range members {
		member.Stop()
		assertNoError(t, os.RemoveAll(member.Config.DataDirectory))
		assertNoError(t, coordinator.RestoreSnapshot(member.Config, path))
	}
}

// assertLastMemberDoesNotVote commits a value on members 0 and 2, and then calls replaceData for member 2.
func assertLastMemberDoesNotVote(t *testing.T, members coordinatortest.Cluster, replaceData func()) {
	complete, lagging, damaged := members[0], members[1], members[2]
	putValue(t, complete, "earlier")
	assertValue(t, lagging, "earlier")
	previousID, _ := assertValue(t, damaged, "earlier")
	lagging.Stop()
	putValue(t, complete, "latest")
	complete.Stop()
	damaged.Stop()
	replaceData()
	damaged.Start()
	time.Sleep(observationTime / 5) // no peer responds at first
	lagging.Start()
	time.Sleep(observationTime)
	if damaged.IsReady() || lagging.IsReady() {
		t.Fatal("two members without the latest value formed a quorum")
	}
	complete.Start()
	damaged.WaitUntilReady()
	if memberID, _ := assertValue(t, damaged, "latest"); memberID == previousID {
		t.Fatalf("the member kept its ID %x", memberID)
	}
}

// One member alone is restored again from the snapshot that its cluster started from, and so gets its earlier ID.
func TestMemberRestoredAloneDoesNotVote(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	path, members := saveSnapshot(t), coordinatortest.NewCluster(t, 3)
	restoreMembers(t, members, path)
	members.Start()
	assertLastMemberDoesNotVote(t, members, func() { restoreMembers(t, members[2:], path) })
}

// The only running peer stopped before the member's first start, so its list shows no run of that member.
func TestMemberRestoredAloneDoesNotVoteWithEarlyPeer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	path, members := saveSnapshot(t), coordinatortest.NewCluster(t, 3)
	complete, lagging, damaged := members[0], members[1], members[2]
	restoreMembers(t, members, path)
	members[:2].Start()
	lagging.Stop()
	acceptRestoredData(t, damaged)
	members[2:].Start()
	putValue(t, complete, "latest")
	complete.Stop()
	restoreMembers(t, members[2:], path)
	damaged.Start()
	lagging.Start()
	time.Sleep(observationTime)
	if damaged.IsReady() || lagging.IsReady() {
		t.Fatal("two members without the latest value formed a quorum")
	}
	complete.Start()
	damaged.WaitUntilReady()
	assertValue(t, damaged, "latest")
}

// acceptRestoredData is the operator's confirmation that member has not run since the cluster's restore.
func acceptRestoredData(t *testing.T, member *coordinatortest.Member) {
	assertNoError(t, os.WriteFile(filepath.Join(member.Config.DataDirectory, "started"), nil, 0o600))
}

// Two members suffice for a restore, and the third can replace either of them in the quorum. If one
// of them is down at its first start, it needs the operator's confirmation.
func TestRestoredMajorityStarts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	path, members := saveSnapshot(t), coordinatortest.NewCluster(t, 3)
	for _, hasQuorumAtLateStart := range []bool{true, false} {
		restoreMembers(t, members, path)
		members[:2].Start()
		assertValue(t, members[1], "saved")
		putValue(t, members[1], "later")
		if hasQuorumAtLateStart {
			members[2:].Start()
			members[0].Stop()
		} else {
			members[0].Stop()
			acceptRestoredData(t, members[2])
			members[2:].Start()
		}
		members[2].WaitUntilReady()
		assertValue(t, members[2], "later")
	}
}

// This is TestMemberWithLostDataDoesNotVote for a copy of the member directory without its stamp.
func TestCopyWithoutStampDoesNotVote(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, target := range []string{"new directory", "directory of a waiting member"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			backupDirectory, targetDirectory := t.TempDir(), t.TempDir()
			members := coordinatortest.NewCluster(t, 3)
			members.Start()
			damaged := members[2]
			damaged.Stop()
			copyData(t, damaged, backupDirectory)
			assertNoError(t, os.Remove(filepath.Join(backupDirectory, "member", "stamp")))
			members[2:].Start()
			assertLastMemberDoesNotVote(t, members, func() {
				damaged.Config.DataDirectory = targetDirectory
				if target != "new directory" {
					damaged.Start()
					polling.NewWaiter(time.Minute)(t, "the member has a token", func() bool { return fileutil.Exist(filepath.Join(targetDirectory, "token")) })
					damaged.Stop()
				}
				assertNoError(t, os.Rename(datadir.ToMemberDir(backupDirectory), datadir.ToMemberDir(targetDirectory)))
			})
		})
	}
}
