package coordinator_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

func readTerm(t *testing.T, member *coordinatortest.Member) uint64 {
	return applyOperation(t, member, clientv3.OpPut("term", "")).Put().Header.RaftTerm
}

// Two members return to earlier volumes. The third has seen more elections and writes.
func TestMemberOfLostHistoryCannotLead(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	backups := []string{t.TempDir(), t.TempDir()}
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	for index, backup := range backups {
		members[index].Stop()
		copyData(t, members[index], backup)
		assertNoError(t, os.Remove(filepath.Join(backup, "origin")))
		members[index : index+1].Start()
	}
	for range 2 {
		for index, member := range members {
			member.Stop()
			members[index : index+1].Start()
		}
	}
	for range 20 { // The third member will be ahead of its leader, in a cluster that has had few writes.
		applyOperation(t, members[2], clientv3.OpPut(wire.HeadKey, "lost"))
	}
	lostTerm := readTerm(t, members[2])
	for _, member := range members {
		member.Stop()
	}

	for index, backup := range backups {
		members[index].Config.DataDirectory = backup
	}
	members[:2].Start()
	applyOperation(t, members[0], clientv3.OpPut(wire.HeadKey, "current"))
	if term := readTerm(t, members[0]); term <= lostTerm {
		t.Fatalf("the new history is in term %d, but the lost one reached %d", term, lostTerm)
	}
	members[2:].Start()
	polling.NewWaiter(time.Minute)(t, "the third member has the new history", func() bool {
		return members[2].IsReady() && string(applyOperation(t, members[2], clientv3.OpGet(wire.HeadKey)).Get().Kvs[0].Value) == "current"
	})
}

func TestRestartBesideQuorumKeepsTheTerm(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	members[0].Stop()
	members[:1].Start()
	if term := readTerm(t, members[0]); term > 1000 {
		t.Fatalf("the restart has raised the term to %d", term)
	}
}

// A backup of an earlier release has no stamp, and the copy has new modification times.
func TestOnlyMemberRefusesBackupWithoutTimes(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"overwrite", "replace"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			backup := t.TempDir()
			members := coordinatortest.NewCluster(t, 1)
			member := members[0]
			members.Start()
			member.Stop()
			copyData(t, member, backup)
			assertNoError(t, os.Remove(filepath.Join(backup, "member", "stamp")))
			members.Start()
			putValue(t, member, "latest")
			member.Stop()
			if method == "replace" { // as rsync does
				logPaths, err := filepath.Glob(filepath.Join(member.Config.DataDirectory, "member", "wal", "*.wal"))
				assertNoError(t, err)
				for _, path := range append(logPaths, filepath.Join(member.Config.DataDirectory, "origin")) {
					assertNoError(t, os.Remove(path))
				}
			}
			overwriteData(t, member, backup)

			copied, err := coordinator.New(member.Config)
			assertNoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			assertErrorContains(t, copied.Run(ctx), "may be outdated")
		})
	}
}

// damageRecord stores a record, and changes it in the database of members[0].
func damageRecord(t *testing.T, members coordinatortest.Cluster) {
	applyOperation(t, members[0], clientv3.OpPut("record", "intact value"))
	damageDatabase(t, members[0])
	members[:1].Start()
}

// damageDatabase stops member, and changes each "intact value" in its database.
func damageDatabase(t *testing.T, member *coordinatortest.Member) {
	member.Stop()
	path := datadir.ToBackendFileName(member.Config.DataDirectory)
	content, err := os.ReadFile(path)
	assertNoError(t, err)
	assertNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("intact value"), []byte("broken value")), 0o600))
}

func deleteIntactRecord(t *testing.T, member *coordinatortest.Member) {
	applyOperation(t, member, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value("record"), "=", "intact value")}, []clientv3.Op{clientv3.OpDelete("record")}, nil))
}

func moveLeader(t *testing.T, members coordinatortest.Cluster, target *coordinatortest.Member) {
	memberID, _ := assertValue(t, target, "value")
	polling.NewWaiter(time.Minute)(t, "the leader has moved", func() bool {
		return slices.ContainsFunc(members, func(member *coordinatortest.Member) bool {
			_, err := openClient(t, member).MoveLeader(t.Context(), memberID)
			return err == nil
		})
	})
}

func waitUntilRecordIsDeleted(t *testing.T, member *coordinatortest.Member) {
	client := openClient(t, member)
	polling.NewWaiter(time.Minute)(t, "the damaged member has the majority's state", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response, err := client.Get(ctx, "record")
		return err == nil && response.Count == 0
	})
}

func TestOnlyTheDamagedMemberRejoins(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for leaderIndex, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			members := coordinatortest.NewCluster(t, 3)
			members.Start()
			putValue(t, members[0], "value")
			intactID, _ := assertValue(t, members[2], "value")
			damageRecord(t, members)
			moveLeader(t, members, members[leaderIndex])
			deleteIntactRecord(t, members[1])
			waitUntilRecordIsDeleted(t, members[0])
			if memberID, _ := assertValue(t, members[2], "value"); memberID != intactID {
				t.Fatal("an intact member has discarded its data")
			}
		})
	}
}

func TestTwoDifferentMembersKeepTheirQuorum(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	putValue(t, members[0], "value")
	damageRecord(t, members)
	moveLeader(t, members, members[0])
	members[2].Stop()
	deleteIntactRecord(t, members[1])
	polling.NewWaiter(time.Minute)(t, "the follower refuses clients", func() bool { return !members[1].IsReady() || !members[0].IsReady() })
	time.Sleep(observationTime)
	polling.NewWaiter(time.Minute)(t, "the leader serves clients", func() bool { return members[0].IsReady() || members[1].IsReady() })
	members[2].Start()
	waitUntilRecordIsDeleted(t, members[0])
}

func TestMemberWithDamagedGenerationRejoins(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	applyOperation(t, members[0], clientv3.OpPut(wire.RollbackKey, "intact value"))
	damageRecord(t, members)
	polling.NewWaiter(20*time.Second)(t, "the damaged member has the majority's generation", func() bool {
		return members[0].IsReady() && string(applyOperation(t, members[0], clientv3.OpGet(wire.RollbackKey)).Get().Kvs[0].Value) == "intact value"
	})
}

// TestUnverifiedMemberRefusesTransactions restarts a quorum of one intact and one damaged member, of which either can become the leader.
func TestUnverifiedMemberRefusesTransactions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	applyOperation(t, members[0], clientv3.OpPut(wire.RollbackKey, "intact value"))
	for _, member := range members[1:] {
		applyOperation(t, member, clientv3.OpGet(wire.RollbackKey))
		member.Stop()
	}
	damageDatabase(t, members[0])
	members[0].Start()
	members[1].Start()
	for deadline := time.Now().Add(4 * observationTime); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if members[0].IsReady() || members[1].IsReady() {
			t.Fatal("a member serves clients, although no other has its data")
		}
	}
	members[2].Start()
	polling.NewWaiter(time.Minute)(t, "the damaged member has the majority's generation", func() bool {
		return members[0].IsReady() && string(applyOperation(t, members[0], clientv3.OpGet(wire.RollbackKey)).Get().Kvs[0].Value) == "intact value"
	})
}

// truncateLog cuts the member's write-ahead log within the entry that has value.
func truncateLog(t *testing.T, member *coordinatortest.Member, value string) {
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(member.Config.DataDirectory), "*.wal"))
	assertNoError(t, err)
	content, err := os.ReadFile(paths[0])
	assertNoError(t, err)
	assertNoError(t, os.Truncate(paths[0], int64(bytes.Index(content, []byte(value)))))
}

func TestDeletingOriginAcceptsMovedMemberDirectory(t *testing.T) {
	t.Parallel()
	target := t.TempDir()
	members := coordinatortest.NewCluster(t, 1)
	member := members[0]
	members.Start()
	putValue(t, member, "value")
	member.Stop()
	assertNoError(t, os.CopyFS(datadir.ToMemberDir(target), os.DirFS(datadir.ToMemberDir(member.Config.DataDirectory))))
	member.Config.DataDirectory = target
	copied, err := coordinator.New(member.Config)
	assertNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	assertErrorContains(t, copied.Run(ctx), "may be outdated")
	assertNoError(t, os.Remove(filepath.Join(target, "origin")))
	members.Start()
	assertValue(t, member, "value")
}

// A start ends within etcd, which has removed the unused end of its log and not yet allocated it again.
func TestInterruptedStartIsNoTruncation(t *testing.T) {
	t.Parallel()
	members := coordinatortest.NewCluster(t, 1)
	member := members[0]
	members.Start()
	putValue(t, member, "value")
	member.Stop()
	listener, err := net.Listen("tcp", member.Config.PeerListen)
	assertNoError(t, err)
	interrupted, err := coordinator.New(member.Config)
	assertNoError(t, err)
	assertErrorContains(t, interrupted.Run(t.Context()), "start etcd")
	assertNoError(t, listener.Close())
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(member.Config.DataDirectory), "*.wal"))
	assertNoError(t, err)
	assertNoError(t, os.Truncate(paths[0], 1<<20))
	members.Start()
	assertValue(t, member, "value")
}
