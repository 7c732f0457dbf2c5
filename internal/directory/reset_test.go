package directory

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func TestEmptyDisksLoseOnlyEarlierSessions(t *testing.T) {
	t.Parallel()
	for _, coordinatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinatorCount), func(t *testing.T) {
			t.Parallel()
			coordinators := coordinatortest.NewCluster(t, coordinatorCount)
			coordinators.Start()
			client := openClient(t, coordinators.ListEndpoints()...)
			assertAbsenceCause := func(expected wire.Code, sessionStart time.Time) {
				t.Helper()
				result := client.readRecord("t/s")
				assertEqual(t, expected, result.GetAbsenceCause(time.Since(sessionStart)))
			}
			earlierStart := time.Now()
			client.registerNode(1, "a")
			registration := client.getRegistration()
			assertAbsenceCause(wire.CodeSessionDeleted, earlierStart)

			for _, member := range coordinators {
				member.Stop()
				assertNoError(t, os.RemoveAll(member.Config.DataDirectory))
			}
			coordinators.Start()
			client.waitForNewRegistration(registration)
			assertAbsenceCause(wire.CodeSessionDeleted, time.Now())
			assertAbsenceCause(wire.CodeSessionLost, earlierStart)
		})
	}
}

// rollBack runs lostWrites, and then returns the only coordinator to its earlier state, as a volume snapshot would.
func rollBack(t *testing.T, coordinators coordinatortest.Cluster, lostWrites func()) {
	member, backup := coordinators[0], t.TempDir()
	member.Stop()
	assertNoError(t, os.CopyFS(backup, os.DirFS(member.Config.DataDirectory)))
	assertNoError(t, os.Remove(filepath.Join(backup, "origin")))
	coordinators.Start()
	lostWrites()
	member.Stop()
	member.Config.DataDirectory = backup
	coordinators.Start()
}

func TestRollbackFailsEveryEarlierSession(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	witness, paused := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
	witness.failureLease.ttl = time.Hour
	witness.registerNode(1, "a")
	witness.startWatch()
	for round := range 2 {
		movedKey, createdKey := fmt.Sprint("t/moved-", round), fmt.Sprint("t/created-", round)
		start, registration := time.Now(), witness.getRegistration()
		witness.createRecord(movedKey, newRecord(1, 1))
		outdated := paused.swapRecord(movedKey, paused.readRecord(movedKey).Version, newRecord(1, 2))
		assertEqual(t, newRecord(1, 2), outdated.Record)
		rollBack(t, coordinators, func() {
			witness.swapRecord(movedKey, outdated.Version, newRecord(1, 3))
			witness.createRecord(createdKey, newRecord(2, 1))
		})
		witness.waitForNewRegistration(registration)

		assertEqual(t, newLostRecord(1), paused.swapRecord(movedKey, outdated.Version, newRecord(1, 4)).Record)
		assertEqual(t, newLostRecord(1), witness.scanAllRecords()[movedKey])
		absent := witness.callUntilSuccess(wire.DirectoryRequest{Key: createdKey, Known: wire.KnownSession{UID: 2, Age: time.Since(start)}})[0]
		assertEqual(t, wire.CodeSessionLost, absent.GetAbsenceCause(time.Since(start)))
		assertEqual(t, newLostRecord(2), paused.readRecord(createdKey).Record)

		deregister := openClient(t, coordinators.ListEndpoints()...).registerNode(2, "b")
		witness.waitForMembers(1, 2)
		deregister()
		witness.waitForMembers(1)
	}
}

func TestWriteDoesNotHideRollbackOfOneRevision(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client := openClient(t, coordinators.ListEndpoints()...)
	deregister := client.registerNode(1, "a")
	created := client.createRecord("t/s", newRecord(1, 1))
	deregister()
	rollBack(t, coordinators, func() { client.swapRecord("t/s", created.Version, newRecord(1, 2)) })
	assertEqual(t, newLostRecord(1), client.swapRecord("t/s", created.Version, newRecord(1, 2)).Record)
}

// staleReadKV answers its first transaction at revision 1.
type staleReadKV struct {
	pb.KVClient
	once sync.Once
}

func (s *staleReadKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := s.KVClient.Txn(ctx, request)
	if err == nil {
		s.once.Do(func() { response.Header.Revision = 1 })
	}
	return response, err
}

func TestStaleReadIsNoRollback(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	writer, reader := openClient(t, endpoints...), openClient(t, endpoints...)
	writer.registerNode(1, "a")
	writer.createRecord("t/s", newRecord(1, 1))
	reader.resets.observeVersion(resetState{}, writer.resets.getState().latest)
	reader.endpoints[0].KVClient = monotonicKV{&staleReadKV{KVClient: pb.NewKVClient(reader.endpoints[0].connection)}, reader.Client}
	assertEqual(t, newRecord(1, 1), reader.readRecord("t/s").Record)
	assertEqual(t, 0, reader.resets.getState().resetCount)
}

// A member that missed the lost write makes up for its revision before any other reaches etcd.
func TestRollbackIsFoundAfterLaterWrites(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	witness, paused := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
	deregister := witness.registerNode(1, "a")
	created := witness.createRecord("t/s", newRecord(1, 1))
	deregister()
	rollBack(t, coordinators, func() { witness.swapRecord("t/s", created.Version, newRecord(1, 2)) })
	forked := newRecord(1, 2)
	forked.Owner = 3
	paused.swapRecord("t/s", created.Version, forked)
	var violations []string
	if record := witness.readRecord("t/s").Record; record.Failure != wire.CodeSessionLost {
		violations = append(violations, fmt.Sprintf("epoch %d has the second owner %d", record.Epoch, uint64(record.Owner)))
	}
	knownissue.Issue{Violation: "^epoch 2 has the second owner 3$"}.CheckViolations(t, violations...)
}
