package directory

import (
	"context"
	"encoding/json"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// SweepRecords is ScanRecords, and then schedules the expiry of the entries below replacedPrefix
// whose nodes no record lists.
func (c *Client) SweepRecords(ctx context.Context, visit func(key string, record wire.Record)) error {
	replaced, err := c.readRange(ctx, slowHedgeDelay, &pb.RangeRequest{Key: []byte(replacedPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(replacedPrefix))})
	if err != nil {
		return fmt.Errorf("list the replaced nodes: %w", err)
	}
	isListed := map[wire.MemberID]bool{}
	err = c.ScanRecords(ctx, func(key string, record wire.Record) {
		for _, id := range record.ListMembers() {
			isListed[id] = true
		}
		visit(key, record)
	})
	if err != nil {
		return err
	}
	for _, pair := range replaced.Kvs {
		var entry RosterEntry
		if pair.Lease != 0 || json.Unmarshal(pair.Value, &entry) != nil || isListed[entry.ID] {
			continue
		}
		if err := c.scheduleEntryExpiry(ctx, pair); err != nil {
			c.logger.Warn("the entry of a replaced node stays until the next sweep", "node", entry.Name, "error", err)
			break
		}
	}
	return nil
}

func (c *Client) scheduleEntryExpiry(ctx context.Context, pair *mvccpb.KeyValue) error {
	lease, err := c.grantLease(ctx, membership.ReturnTimeout)
	if err != nil {
		return err
	}
	key, value := string(pair.Key), string(pair.Value)
	return c.commitOperations(ctx, newConditionalWrite(key, newPut(key, value, lease.ID), requireValue(key, pb.Compare_EQUAL, value)))
}
