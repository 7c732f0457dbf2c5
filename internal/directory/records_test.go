package directory

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func openRegisteredClient(t *testing.T) *testClient {
	client := openClient(t, coordinatortest.Start(t)...)
	client.registerNode(1, "a")
	return client
}

func TestCreateSwapAndDelete(t *testing.T) {
	t.Parallel()
	client := openRegisteredClient(t)
	assertEqual(t, wire.DirectoryResult{}, client.readRecord("t/s"))
	assertEqual(t, wire.DirectoryResult{}, client.swapRecord("t/s", "", newRecord(1, 1)))

	created := client.createRecord("t/s", newRecord(1, 1))
	assertEqual(t, newRecord(1, 1), created.Record)
	assertEqual(t, created, client.readRecord("t/s"))
	assertEqual(t, created, client.createRecord("t/s", newRecord(2, 1)))

	swapped := client.swapRecord("t/s", created.Version, newRecord(1, 2))
	assertEqual(t, newRecord(1, 2), swapped.Record)
	assertEqual(t, swapped, client.swapRecord("t/s", created.Version, newRecord(1, 3)))
	assertEqual(t, swapped, client.swapRecord("t/s", created.Version, wire.Record{}))

	assertEqual(t, wire.DirectoryResult{}, client.swapRecord("t/s", swapped.Version, wire.Record{}))
	assertEqual(t, wire.DirectoryResult{}, client.swapRecord("t/s", swapped.Version, newRecord(1, 3)))
}

func TestSwapWithoutAVersionExpectsItsBase(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	client.registerNode(1, "a")
	client.createRecord("t/s", newRecord(1, 1))
	swapFrom := func(base, next wire.Record) wire.Record {
		return client.callUntilSuccess(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Base: base, Next: next})[0].Record
	}
	assertEqual(t, newRecord(1, 1), swapFrom(newRecord(2, 1), newRecord(2, 2)))
	assertEqual(t, newRecord(1, 2), swapFrom(newRecord(1, 1), newRecord(1, 2)))
	assertEqual(t, newRecord(1, 2), swapFrom(newRecord(1, 1), wire.Record{}))
	assertEqual(t, wire.Record{}, swapFrom(newRecord(1, 2), wire.Record{}))
	assertEqual(t, wire.Record{}, swapFrom(wire.Record{}, newRecord(1, 1)))
}

func TestConcurrentSwapsHaveOneWinner(t *testing.T) {
	t.Parallel()
	client := openRegisteredClient(t)
	version := client.createRecord("t/s", newRecord(1, 1)).Version
	var swaps []wire.DirectoryRequest
	for owner := range wire.MemberID(20) {
		next := wire.Record{UID: 1, Epoch: 2, Owner: owner + 1}
		swaps = append(swaps, wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/s", Version: version, Next: next, Urgent: owner%2 == 0})
	}
	results := client.callUntilSuccess(swaps...)
	winner := client.readRecord("t/s").Record
	assertEqual(t, 2, winner.Epoch)
	for _, result := range results {
		assertEqual(t, winner, result.Record)
	}
}

// The coordinator keeps etcd's default limits, so this holds for any etcd.
func TestLargestBatchesAndScan(t *testing.T) {
	t.Parallel()
	client := openRegisteredClient(t)
	var requests []wire.DirectoryRequest
	for index := range scanPageSize + 1 {
		requests = append(requests, client.newCreate(fmt.Sprintf("%0*d", wire.MaxKeySize, index), newRecord(wire.UID(index+1), 1)))
	}
	expected := map[string]wire.Record{}
	for index, created := range client.callUntilSuccess(requests...) {
		request := &requests[index]
		assertEqual(t, request.Next, created.Record)
		request.Action, request.Version, request.Registration = wire.DirectorySwap, created.Version, wire.Registration(index+1)
		request.Next.Epoch++
		expected[request.Key] = request.Next
	}
	for index, swapped := range client.callUntilSuccess(requests...) {
		assertEqual(t, requests[index].Next, swapped.Record)
	}
	assertEqual(t, expected, client.scanAllRecords())
}

func (c *testClient) scanAllRecords() map[string]wire.Record {
	records := map[string]wire.Record{}
	waitUntil(c.t, "the scan succeeds", func() bool {
		return c.ScanRecords(c.t.Context(), func(key string, record wire.Record) { records[key] = record }) == nil
	})
	return records
}

func TestReadsBypassTheRaftLog(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	getRaftIndex := func() uint64 {
		status, err := pb.NewMaintenanceClient(client.endpoints[0].connection).Status(t.Context(), &pb.StatusRequest{})
		assertNoError(t, err)
		return status.RaftIndex
	}
	const readCount = 20
	firstIndex := getRaftIndex()
	for range readCount {
		client.callUntilSuccess(wire.DirectoryRequest{Action: wire.DirectoryRead, Key: "t/s", Registration: 1})
	}
	if entryCount := getRaftIndex() - firstIndex; entryCount >= readCount {
		t.Fatalf("%d reads appended %d raft entries", readCount, entryCount)
	}
}

func TestCreateRequiresValidRegistration(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	ended := wire.DirectoryResult{RegistrationEnded: true}
	assertEqual(t, ended, client.createRecord("t/s", newRecord(1, 1)))

	deregister := client.registerNode(1, "a")
	create := client.newCreate("t/s", newRecord(1, 1))
	read := wire.DirectoryRequest{Action: wire.DirectoryRead, Key: "t/s", Registration: client.getRegistration()}
	assertEqual(t, wire.DirectoryResult{}, client.callUntilSuccess(read)[0])
	deregister()
	assertEqual(t, ended, client.callUntilSuccess(create)[0])
	assertEqual(t, ended, client.callUntilSuccess(read)[0])
}

// interceptedKV passes each create to intercept.
type interceptedKV struct {
	pb.KVClient
	intercept func(context.Context, *pb.TxnRequest) error
}

func (i interceptedKV) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	conditions := request.Success[0].GetRequestTxn().GetCompare()
	if isCreate := len(conditions) >= 2 && strings.HasPrefix(string(conditions[0].Key), recordPrefix) &&
		strings.HasPrefix(string(conditions[1].Key), guardPrefix); isCreate {
		if err := i.intercept(ctx, request); err != nil {
			return nil, err
		}
	}
	return i.KVClient.Txn(ctx, request)
}

func TestDelayedCreateCannotRestoreDeletedRecord(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	for name, isDelayed := range map[string]func(attempt int32, hasTimedOut bool) bool{
		"first attempt":  func(attempt int32, _ bool) bool { return attempt == 1 },
		"hedged attempt": func(attempt int32, _ bool) bool { return attempt == 2 },
		"timed-out call": func(_ int32, hasTimedOut bool) bool { return !hasTimedOut },
	} {
		t.Run(name, func(t *testing.T) {
			client := openClient(t, endpoints...)
			etcd := client.endpoints[0].KVClient
			delayed := make(chan *pb.TxnRequest, 100)
			hasDelayed, markDelayed := context.WithCancel(t.Context())
			defer markDelayed()
			var attemptCount atomic.Int32
			var hasTimedOut atomic.Bool
			client.endpoints[0].KVClient = interceptedKV{etcd, func(ctx context.Context, request *pb.TxnRequest) error {
				if isDelayed(attemptCount.Add(1), hasTimedOut.Load()) {
					delayed <- request
					markDelayed()
					<-ctx.Done()
					hasTimedOut.Store(true)
				}
				<-hasDelayed.Done()
				return ctx.Err()
			}}
			client.registerNode(1, name)

			created := client.createRecord(name, newRecord(1, 1))
			assertEqual(t, newRecord(1, 1), created.Record)
			client.swapRecord(name, created.Version, wire.Record{})
			for range len(delayed) {
				_, err := etcd.Txn(t.Context(), <-delayed)
				assertNoError(t, err)
			}
			assertEqual(t, wire.Record{}, client.readRecord(name).Record)
			assertEqual(t, newRecord(2, 1), client.createRecord(name, newRecord(2, 1)).Record)
		})
	}
}

func TestCreateRequiresValidPermit(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	node, issuer := openClient(t, endpoints...), openClient(t, endpoints...)
	node.registerNode(1, "a")
	issuer.registerNode(2, "b")
	registration := wire.Registration(issuer.leaseID.Load())
	isCreated := func(key string, number uint64) bool {
		create := node.newCreate(key, newRecord(1, 1))
		create.Permit = wire.Permit{Registration: registration, Number: number}
		result := node.callOnce(create)[0]
		assertNoError(t, result.Err)
		return result.Record.Exists()
	}
	revokePermits := func(number uint64) {
		request := wire.DirectoryRequest{Action: wire.DirectoryRevoke, Permit: wire.Permit{Registration: registration, Number: number}}
		assertNoError(t, issuer.callOnce(request)[0].Err)
	}

	assertEqual(t, true, isCreated("t/first", 1))
	revokePermits(16)
	revokePermits(3) // a delayed revocation restores nothing
	assertEqual(t, false, isCreated("t/second", 9))
	assertEqual(t, false, isCreated("t/second", 16))
	assertEqual(t, true, isCreated("t/second", 17))

	assertNoError(t, issuer.revokeLease(t.Context(), int64(registration)))
	assertEqual(t, false, isCreated("t/third", 18))
	revokePermits(18)
}

func TestAmbiguousCreateIsFencedByUnregisteredCreate(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	etcd := client.endpoints[0].KVClient
	var delayed atomic.Pointer[pb.TxnRequest]
	client.endpoints[0].KVClient = interceptedKV{etcd, func(_ context.Context, request *pb.TxnRequest) error {
		if delayed.CompareAndSwap(nil, request) {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		return nil
	}}
	client.registerNode(1, "a")
	create := client.newCreate("t/s", newRecord(1, 1))
	client.callOnce(create)

	create.Registration = 0
	assertEqual(t, wire.Record{}, client.callUntilSuccess(create)[0].Record)
	_, err := etcd.Txn(t.Context(), delayed.Load())
	assertNoError(t, err)
	assertEqual(t, wire.Record{}, client.readRecord("t/s").Record)
}

func TestWriteCompletesWhenEtcdIsSlowerThanTheTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	client.endpoints[0].KVClient = interceptedKV{client.endpoints[0].KVClient, func(ctx context.Context, _ *pb.TxnRequest) error {
		sleepFor(ctx, urgentTimeout*5/4)
		return ctx.Err()
	}}
	client.registerNode(1, "a")
	assertEqual(t, newRecord(1, 1), client.createRecord("t/s", newRecord(1, 1)).Record)
}

func TestOnlyFailedRecordsExpire(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := openRegisteredClient(t)
	client.setFailedRecordTTL(time.Second)
	failure := wire.Record{UID: 1, Epoch: 2, Failure: wire.CodeProtectionLost}
	active := client.createRecord("t/active", newRecord(2, 1))
	created := client.createRecord("t/failed", newRecord(1, 1))
	assertEqual(t, failure, client.swapRecord("t/failed", created.Version, failure).Record)
	waitUntil(t, "the failed record expires", func() bool { return client.readRecord("t/failed").Version == "" })
	assertEqual(t, active, client.readRecord("t/active"))
}

func TestUnknownFormatFailsOnlyItsOwnRead(t *testing.T) {
	t.Parallel()
	client := openRegisteredClient(t)
	client.createRecord("t/known", newRecord(1, 1))
	_, err := client.endpoints[0].Put(t.Context(), &pb.PutRequest{Key: []byte(formatRecordKey("t/unknown")), Value: []byte(`{"format":2}`)})
	assertNoError(t, err)
	waitUntil(t, "only the read of the unknown format fails", func() bool {
		known := wire.DirectoryRequest{Key: "t/known"}
		results := client.callOnce(known, wire.DirectoryRequest{Key: "t/unknown"}, known)
		return errors.Is(results[1].Err, ErrUnknownFormat) && results[0].Record.Exists() && results[2].Record.Exists()
	})
	assertEqual(t, map[string]wire.Record{"t/known": newRecord(1, 1)}, client.scanAllRecords())
}
