package directory

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Another node creates and deletes the ID of a rolled-back session before any node has read that session.
func TestIDReusedAfterRollbackStaysDeleted(t *testing.T) {
	t.Parallel()
	coordinators := coordinatortest.NewCluster(t, 1)
	coordinators.Start()
	client, start := openClient(t, coordinators.ListEndpoints()...), time.Now()
	client.registerNode(1, "a")
	rollBack(t, coordinators, func() {
		client.createRecord("t/reused", newRecord(1, 1))
		client.createRecord("t/lost", newRecord(1, 1))
	})
	waitUntil(t, "the rollback is found", func() bool {
		return client.readRecord("t/reused").ResetAge > 0
	})
	other := openClient(t, coordinators.ListEndpoints()...)
	other.registerNode(2, "b")
	reused := other.createRecord("t/reused", newRecord(2, 1))
	assertEqual(t, newRecord(2, 1), reused.Record)
	other.swapRecord("t/reused", reused.Version, wire.Record{})
	for key, expected := range map[string]wire.Record{"t/reused": {}, "t/lost": newLostRecord(1)} {
		client.callUntilSuccess(wire.DirectoryRequest{Key: key, Known: wire.KnownSession{UID: 1, Age: time.Since(start)}})
		assertEqual(t, expected, client.readRecord(key).Record)
	}
}

func TestCreatesStoreMarksOnlyUntilCompaction(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	assertNoError(t, client.commitOperations(t.Context(), newGenerationWrite(0, 0)))
	client.registerNode(1, "a")
	// Each new key needs a mark, so the count shows whether the create has stored one.
	createAndCountMarks := func(key string) int64 {
		assertEqual(t, newRecord(1, 1), client.createRecord(key, newRecord(1, 1)).Record)
		response, err := client.readRange(t.Context(), hedgeDelay, &pb.RangeRequest{Key: []byte(lostPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(lostPrefix))})
		assertNoError(t, err)
		return response.Count
	}
	assertEqual(t, int64(1), createAndCountMarks("t/first"))
	_, err := client.preferred.Load().Compact(t.Context(), &pb.CompactionRequest{Revision: client.resets.getState().latest.revision})
	assertNoError(t, err)
	client.reuseMarker.nextProbe = time.Time{}
	assertEqual(t, int64(1), createAndCountMarks("t/second"))
}

// etcd deletes all keys of an expired lease in one step, which blocks every other write.
func TestLeasesOfMarksAndFailedRecordsAreBounded(t *testing.T) {
	t.Parallel()
	const recordCount = 2*maxWritesPerLease + 1
	client := openClient(t, coordinatortest.Start(t)...)
	assertNoError(t, client.commitOperations(t.Context(), newGenerationWrite(0, 0)))
	client.registerNode(1, "a")
	var creates, failures []wire.DirectoryRequest
	for index := range recordCount {
		creates = append(creates, client.newCreate(fmt.Sprint("t/", index), newRecord(1, 1)))
	}
	for index, created := range client.callUntilSuccess(creates...) {
		failures = append(failures, wire.DirectoryRequest{Action: wire.DirectorySwap, Key: creates[index].Key, Version: created.Version, Next: newLostRecord(1)})
	}
	client.callUntilSuccess(failures...)
	for _, prefix := range []string{lostPrefix, recordPrefix} {
		response, err := client.readRange(t.Context(), hedgeDelay, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))})
		assertNoError(t, err)
		assertEqual(t, recordCount, len(response.Kvs))
		keyCounts := map[int64]int{}
		for _, pair := range response.Kvs {
			keyCounts[pair.Lease]++
		}
		for leaseID, keyCount := range keyCounts {
			if leaseID == 0 || keyCount > maxWritesPerLease {
				t.Errorf("lease %x has %d keys below %s, expected a lease with at most %d", leaseID, keyCount, prefix, maxWritesPerLease)
			}
		}
	}
}
