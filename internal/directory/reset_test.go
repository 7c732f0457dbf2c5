package directory

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestEmptyDisksLoseOnlyEarlierSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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

// rollBack runs lostWrites, and then returns the coordinators to their earlier state, as volume snapshots would.
func rollBack(t *testing.T, coordinators coordinatortest.Cluster, lostWrites func()) {
	var backups []string
	for index, member := range coordinators {
		member.Stop()
		backups = append(backups, t.TempDir())
		assertNoError(t, os.CopyFS(backups[index], os.DirFS(member.Config.DataDirectory)))
		assertNoError(t, os.Remove(filepath.Join(backups[index], "origin")))
	}
	coordinators.Start()
	lostWrites()
	for index, member := range coordinators {
		member.Stop()
		member.Config.DataDirectory = backups[index]
	}
	coordinators.Start()
}

func TestRollbackFailsEveryEarlierSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	witness, paused := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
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

// staleReadKV answers its first transaction at revision 1, which has no head.
type staleReadKV struct {
	pb.KVClient
	once sync.Once
}

func (s *staleReadKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := s.KVClient.Txn(ctx, request)
	if err == nil {
		s.once.Do(func() {
			response.Header.Revision = 1
			response.Responses[len(response.Responses)-1].GetResponseRange().Kvs = nil
		})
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

// forkAfterRollback loses a swap of witness, which has no registration. It returns the record after a competing swap of paused.
func forkAfterRollback(t *testing.T) (witness, paused *testClient, record wire.Record) {
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	witness, paused = openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
	deregister := witness.registerNode(1, "a")
	created := witness.createRecord("t/s", newRecord(1, 1))
	deregister()
	rollBack(t, coordinators, func() { witness.swapRecord("t/s", created.Version, newRecord(1, 2)) })
	forked := newRecord(1, 2)
	forked.Owner = 3
	return witness, paused, paused.swapRecord("t/s", created.Version, forked).Record
}

// A member that missed the lost write makes up for its revision before any other reaches etcd.
func TestRollbackIsFoundAfterLaterWrites(t *testing.T) {
	t.Parallel()
	witness, paused, _ := forkAfterRollback(t)
	assertEqual(t, newLostRecord(1), witness.readRecord("t/s").Record)
	assertEqual(t, newLostRecord(1), paused.readRecord("t/s").Record)
}

// The member that made the lost write is gone, and a reader is the only witness.
func TestReaderFindsRollbackAfterLaterWrites(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	writer, reader := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
	deregister := writer.registerNode(1, "a")
	created := writer.createRecord("t/s", newRecord(1, 1))
	deregister()
	rollBack(t, coordinators, func() {
		writer.swapRecord("t/s", created.Version, newRecord(1, 2))
		reader.readRecord("t/other")
	})
	later := openClient(t, coordinators.ListEndpoints()...)
	later.registerNode(2, "b")
	for index := range 10 {
		later.createRecord(fmt.Sprint("t/later-", index), newRecord(2, 1))
	}
	assertEqual(t, newLostRecord(1), reader.readRecord("t/s").Record)
}

// Each response comes from another endpoint than the last, while the coordinators merge writes and restart.
func TestChangesOfEndpointAreNoRollback(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 3)
	coordinators.Start()
	var clients []*testClient
	var stops []func()
	for index := range 6 {
		client := openClient(t, coordinators.ListEndpoints()...)
		client.registerNode(wire.MemberID(index+1), fmt.Sprint("node-", index))
		clients = append(clients, client)
		stops = append(stops, runInBackground(t, func(ctx context.Context) {
			for round := 0; sleepFor(ctx, time.Millisecond); round++ {
				key := fmt.Sprint("t/", index, "-", round)
				client.preferred.Store(client.endpoints[round%3])
				created := client.callOnce(client.newCreate(key, newRecord(1, 1)))[0]
				client.preferred.Store(client.endpoints[(round+1)%3])
				client.callOnce(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: created.Version})
			}
		}))
	}
	for _, member := range coordinators {
		time.Sleep(300 * time.Millisecond)
		member.Stop()
		coordinatortest.Cluster{member}.Start()
	}
	for index, client := range clients {
		stops[index]()
		client.readRecord("t/s")
		assertEqual(t, 0, client.resets.getState().latest.generation)
	}
}

func restoreSnapshot(t *testing.T, coordinators coordinatortest.Cluster, path string) {
	for _, member := range coordinators {
		member.Stop()
		assertNoError(t, os.RemoveAll(member.Config.DataDirectory))
		assertNoError(t, coordinator.RestoreSnapshot(member.Config, path))
	}
}

// Neither a client nor a coordinator that is late for a second restore ends the sessions that started after it.
func TestSecondRestoreEndsOnlyEarlierSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators, path := coordinatortest.NewCluster(t, 3), filepath.Join(t.TempDir(), "snapshot")
	coordinators.Start()
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), coordinators.ListEndpoints(), nil, path))
	restoreSnapshot(t, coordinators, path)
	coordinators.Start()
	paused := openClient(t, coordinators.ListEndpoints()...)
	deregister := paused.registerNode(1, "a")
	start := time.Now()
	for index := range 10 {
		paused.createRecord(fmt.Sprint("t/earlier-", index), newRecord(1, 1))
	}
	deregister()

	restoreSnapshot(t, coordinators, path)
	coordinators[:2].Start()
	later := openClient(t, coordinators.ListEndpoints()...)
	later.registerNode(2, "b")
	later.createRecord("t/later", newRecord(2, 1))
	coordinators[2:].Start()
	assertEqual(t, newRecord(2, 1), paused.readRecord("t/later").Record)
	absent := paused.readRecord("t/earlier-0")
	assertEqual(t, wire.CodeSessionLost, absent.GetAbsenceCause(time.Since(start)))
}

// outdatedGenerationKV answers like a coordinator that has missed a rollback, while isOutdated is set.
type outdatedGenerationKV struct {
	pb.KVClient
	isOutdated atomic.Bool
}

func (o *outdatedGenerationKV) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := o.KVClient.Txn(ctx, request, options...)
	if err == nil && o.isOutdated.Load() {
		response.Responses[len(response.Responses)-1].GetResponseRange().Kvs = nil
	}
	return response, err
}

func TestCoordinatorOfEarlierGenerationEndsNoSession(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	etcd := &outdatedGenerationKV{KVClient: pb.NewKVClient(client.endpoints[0].connection)}
	client.endpoints[0].KVClient = monotonicKV{etcd, client.Client}
	assertNoError(t, client.commitOperations(t.Context(), newPut(wire.RollbackKey, encodeCounter(1), 0)))
	client.registerNode(1, "a")
	client.createRecord("t/s", newRecord(1, 1))
	etcd.isOutdated.Store(true)
	assertEqual(t, true, client.callOnce(wire.DirectoryRequest{Key: "t/s"})[0].Err != nil)
	etcd.isOutdated.Store(false)
	assertEqual(t, newRecord(1, 1), client.readRecord("t/s").Record)
}

// damagedKV answers like a coordinator whose state differs from the others'.
type damagedKV struct {
	pb.KVClient
	revisionOffset, writeCountOffset int64
}

func (d damagedKV) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := d.KVClient.Txn(ctx, request, options...)
	if err == nil {
		response.Header.Revision += d.revisionOffset
		if pair := findPair(response.Responses[len(response.Responses)-1].GetResponseRange().GetKvs(), wire.HeadKey); pair != nil {
			pair.ModRevision += d.revisionOffset
			pair.Version += d.writeCountOffset
			if d.writeCountOffset != 0 {
				pair.Value = []byte("earlier")
			}
		}
	}
	return response, err
}

func (d damagedKV) Range(ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption) (*pb.RangeResponse, error) {
	if request.Revision != 0 {
		request.Revision = max(request.Revision-d.revisionOffset, 1)
	}
	return d.KVClient.Range(ctx, request, options...)
}

func TestOneDamagedCoordinatorEndsNoSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, damaged := range map[string]damagedKV{
		"missed a delete": {revisionOffset: -1}, "applied another delete": {revisionOffset: 1}, "missed a put": {revisionOffset: -1, writeCountOffset: -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			coordinators := coordinatortest.NewCluster(t, 3)
			coordinators.Start()
			writer, reader := openClient(t, coordinators.ListEndpoints()...), openClient(t, coordinators.ListEndpoints()...)
			damaged.KVClient = pb.NewKVClient(reader.endpoints[0].connection)
			reader.endpoints[0].KVClient = monotonicKV{damaged, reader.Client}
			writer.registerNode(1, "a")
			writer.createRecord("t/s", newRecord(1, 1))
			for round := range 12 {
				if round > 5 {
					writer.createRecord(fmt.Sprint("t/", round), newRecord(2, 1))
				}
				reader.preferred.Store(reader.endpoints[(round+1)%2])
				assertEqual(t, newRecord(1, 1), reader.readRecord("t/s").Record)
			}
		})
	}
}

// miscountingKV answers like a coordinator that has lost an earlier revision of the head, or has a damaged count.
type miscountingKV struct {
	pb.KVClient
	offset int64
}

func (m miscountingKV) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := m.KVClient.Txn(ctx, request, options...)
	if err == nil {
		findPair(response.Responses[len(response.Responses)-1].GetResponseRange().GetKvs(), wire.HeadKey).Version += m.offset
	}
	return response, err
}

func TestFirstResponseOfMiscountingCoordinatorEndsNoSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 3)
	coordinators.Start()
	writer := openClient(t, coordinators.ListEndpoints()...)
	writer.registerNode(1, "a")
	writer.createRecord("t/s", newRecord(1, 1))
	for _, offset := range []int64{-1, 64} {
		reader := openClient(t, coordinators.ListEndpoints()...)
		reader.endpoints[0].KVClient = monotonicKV{miscountingKV{pb.NewKVClient(reader.endpoints[0].connection), offset}, reader.Client}
		reader.readRecord("t/s")
		writer.createRecord(fmt.Sprint("t/", offset), newRecord(2, 1))
		reader.preferred.Store(reader.endpoints[1])
		assertEqual(t, newRecord(1, 1), reader.readRecord("t/s").Record)
	}
}

// A slow node reads sessions that a rollback has ended, and that a client has deleted since.
func TestSessionDeletedAfterRollbackStaysDeleted(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client, start := openClient(t, coordinators.ListEndpoints()...), time.Now()
	client.registerNode(1, "a")
	client.createRecord("t/kept", newRecord(1, 1))
	rollBack(t, coordinators, func() { client.createRecord("t/removed", newRecord(1, 1)) })
	for _, key := range []string{"t/kept", "t/removed"} {
		readAsNode := func() {
			client.callUntilSuccess(wire.DirectoryRequest{Key: key, Known: wire.KnownSession{UID: 1, Age: time.Since(start)}})
		}
		readAsNode()
		failed := client.readRecord(key)
		assertEqual(t, newLostRecord(1), failed.Record)
		client.swapRecord(key, failed.Version, wire.Record{})
		readAsNode()
		assertEqual(t, wire.Record{}, client.readRecord(key).Record)
	}
}
