package directory

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// repairKey names the cluster ID and generation in which this directory has all of its pointers.
// So a restore, a rollback or a start from empty disks invalidates it.
const repairKey = "/tandem/repaired"

// RepairState tells whether a cell's directory may have lost pointers to sessions of other cells.
type RepairState struct {
	NeedsRepair bool
	// history is the value of repairKey for the directory's present history.
	history string
}

// formatRepairMark returns the value of repairKey for the latest known history.
func (c *Client) formatRepairMark() string {
	latest := c.resets.getState().latest
	return fmt.Sprintf("%016x/%016x", latest.clusterID, latest.generation)
}

// appendRepairCondition adds the condition of permit.RequiresRepair. The write needs requireNoReset.
func (c *Client) appendRepairCondition(conditions []*pb.Compare, permit wire.Permit) []*pb.Compare {
	if !permit.RequiresRepair {
		return conditions
	}
	return append(conditions, requireValue(repairKey, pb.Compare_EQUAL, c.formatRepairMark()))
}

// ReadRepairState needs a quorum.
func (c *Client) ReadRepairState(ctx context.Context) (RepairState, error) {
	response, err := sendHedged(ctx, c, hedgeDelay, requestTimeout, newTransaction(newGet(repairKey, false)))
	if err != nil {
		return RepairState{}, err
	}
	history := c.formatRepairMark()
	return RepairState{NeedsRepair: getValue(response.Responses[0]) != history, history: history}, nil
}

// MarkRepaired records that the directory has all pointers. beforeScan is its state before the
// scan that stored them, so the mark is void if it has been reset since.
func (c *Client) MarkRepaired(ctx context.Context, beforeScan RepairState) error {
	return c.commitOperations(ctx, newPut(repairKey, beforeScan.history, 0))
}
