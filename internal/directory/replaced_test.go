package directory

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestReplacedEntryExpiresOnlyOnceNoRecordListsItsNode(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	record := newRecord(1, 1)
	deregister := client.registerNode(record.Owner, "owner")
	version := client.createRecord("key", record).Version
	deregister()
	entry := client.requireRoster().Departed[0]
	assertNoError(t, client.ForgetMember(t.Context(), entry))
	hasLeaseAfterSweep := func() bool {
		assertNoError(t, client.SweepRecords(t.Context(), func(string, wire.Record) {}))
		stored, err := client.readRange(t.Context(), slowHedgeDelay, &pb.RangeRequest{Key: []byte(entry.formatKey(replacedPrefix))})
		assertNoError(t, err)
		assertEqual(t, 1, len(stored.Kvs))
		return stored.Kvs[0].Lease != 0
	}
	assertEqual(t, false, hasLeaseAfterSweep())
	client.callUntilSuccess(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "key", Version: version})
	assertEqual(t, true, hasLeaseAfterSweep())
}
