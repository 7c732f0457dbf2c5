package directory

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// lostPrefix marks the keys for which storeLostRecords or a create has stored a record in a generation.
const lostPrefix = "/tandem/lost/"

func formatLostKey(generation uint64, key string) string {
	return lostPrefix + encodeCounter(generation) + "/" + key
}

// storeLostRecords stores a failed record for each call in batch whose record a rollback has
// removed. Requests for that session would otherwise get 404. A record that has existed in the
// present generation was deleted by a client instead, and must not return.
func (c *Client) storeLostRecords(batch []*call, results []wire.DirectoryResult) error {
	state := c.resets.getState()
	if !state.hasKeptClusterID {
		return nil
	}
	var absent []*call
	for index, pending := range batch {
		isListed := slices.ContainsFunc(absent, func(other *call) bool { return other.Key == pending.Key })
		if result := &results[index]; pending.Known.UID != 0 && result.Version == "" && !isListed && result.GetAbsenceCause(pending.Known.Age) == wire.CodeSessionLost {
			absent = append(absent, pending)
		}
	}
	lost, err := c.selectAbsentAt(state.latest.rollbackRevision, absent)
	if err != nil || len(lost) == 0 {
		return err
	}
	var writes []*pb.RequestOp
	for _, pending := range lost {
		key, mark := formatRecordKey(pending.Key), formatLostKey(state.latest.generation, pending.Key)
		write, _, err := c.buildWrite(key, newLostRecord(pending.Known.UID), state.latest.clusterID, requireAbsent(key), requireAbsent(mark))
		if err != nil {
			return err
		}
		transaction := write.GetRequestTxn()
		transaction.Success = append(transaction.Success, newPut(mark, "", transaction.Success[0].GetRequestPut().GetLease()))
		writes = append(writes, write)
	}
	err = c.commitOperations(c.lifetime, writes...)
	if isLeaseNotFound(err) {
		c.failureLease.invalidate()
	}
	return err
}

// selectAbsentAt returns the calls whose key had no record at revision, or none if that is compacted.
func (c *Client) selectAbsentAt(revision int64, calls []*call) (absent []*call, err error) {
	if len(calls) == 0 {
		return nil, nil
	}
	reads := make([]*pb.RequestOp, len(calls))
	for index, pending := range calls {
		reads[index] = newGet(formatRecordKey(pending.Key), false)
		reads[index].GetRequestRange().Revision = revision
	}
	response, err := sendHedged(c.lifetime, c, c.getHedgeDelay(), requestTimeout, func(ctx context.Context, target *endpoint) (*pb.TxnResponse, error) {
		response, err := newTransaction(reads...)(ctx, target)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil, nil
		}
		return response, err
	})
	for index, read := range response.GetResponses() {
		if getPair(read) == nil {
			absent = append(absent, calls[index])
		}
	}
	return absent, err
}
