package directory

import (
	"context"
	"fmt"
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

// ReadRepairState needs a quorum.
func (c *Client) ReadRepairState(ctx context.Context) (RepairState, error) {
	response, err := sendHedged(ctx, c, hedgeDelay, requestTimeout, newTransaction(newGet(repairKey, false)))
	if err != nil {
		return RepairState{}, err
	}
	latest := c.resets.getState().latest
	history := fmt.Sprintf("%016x/%016x", latest.clusterID, latest.generation)
	return RepairState{NeedsRepair: getValue(response.Responses[0]) != history, history: history}, nil
}

// MarkRepaired records that the directory has all pointers. beforeScan is its state before the
// scan that stored them, so the mark is void if it has been reset since.
func (c *Client) MarkRepaired(ctx context.Context, beforeScan RepairState) error {
	return c.commitOperations(ctx, newPut(repairKey, beforeScan.history, 0))
}
