package directory

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/directory/priority"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// executeBatch applies calls of one action in one transaction: an operation for
// each call, followed by a read of the guard of each distinct Registration.
func (c *Client) executeBatch(batch []*call) ([]wire.DirectoryResult, error) {
	atBuild := c.resets.getState()
	operations := make([]*pb.RequestOp, len(batch))
	results := make([]wire.DirectoryResult, len(batch))
	var registrations []wire.Registration
	for index, pending := range batch {
		var err error
		if operations[index], results[index].Version, err = c.buildOperation(&pending.DirectoryRequest); err != nil {
			return nil, err
		}
		usesGuard := pending.Registration != 0 || pending.Action == wire.DirectoryCreate
		if usesGuard && !slices.Contains(registrations, pending.Registration) {
			registrations = append(registrations, pending.Registration)
			operations = append(operations, newGet(formatGuardKey(pending.Registration), pending.Action == wire.DirectoryReadStale))
		}
	}
	if batch[0].Action == wire.DirectoryReadTableVersion {
		operations = append(operations, newGet(repairKey, false))
	}
	heldIndexes, err := c.holdSwaps(atBuild.latest.restart, batch, operations)
	if err != nil {
		return nil, err
	}
	if batch[0].Precondition != nil {
		if err := c.applyPreconditions(batch, operations, results); err != nil {
			return nil, err
		}
	}

	response, err := c.sendBatch(batch, operations, atBuild)
	if err != nil || batch[0].Action == wire.DirectoryRevoke {
		return results, err
	}

	resets := c.resets.getState()
	if resets.resetCount != atBuild.resetCount { // The operations lack the conditions of the new generation.
		return nil, errOutdatedResponse
	}
	for index, pending := range batch {
		result := &results[index]
		result.ResetAge = resets.getResetAge()
		if pending.Action == wire.DirectoryReadTableVersion {
			result.TableVersion, result.Err = decodeTableVersion(response.Responses[index])
			result.NeedsRepair = getValue(response.Responses[len(operations)-1]) != c.formatRepairMark()
			continue
		}
		if response.Responses[index].GetResponseTxn().GetSucceeded() {
			result.Record, result.Err = resolveRecord(result.Version, response.Header.GetClusterId())
		} else {
			result.Version = getValue(response.Responses[index])
			result.Record, result.Err = c.resolveStoredRecord(getPair(response.Responses[index]), response.Header.GetClusterId())
		}
		if guardIndex := slices.Index(registrations, pending.Registration); guardIndex >= 0 {
			result.RegistrationEnded = getValue(response.Responses[len(batch)+guardIndex]) == ""
		}
		// After a restart that atBuild lacks, even an applied swap counts only once the members have checked it.
		if isHeld := slices.Contains(heldIndexes, index); isHeld || startsEpoch(pending) && resets.latest.restart != atBuild.latest.restart {
			*result = wire.DirectoryResult{Err: errRestartUnchecked, Refused: isHeld}
		}
	}
	return results, c.storeLostRecords(batch, results)
}

// resolveRefusal reads the records of swaps that failed with refusal, an
// errOnlyAttemptOverQuota. A swap whose record is unchanged is Refused.
func (c *Client) resolveRefusal(swaps []*call, refusal error) ([]wire.DirectoryResult, error) {
	reads := make([]*call, len(swaps))
	for index, swap := range swaps {
		reads[index] = &call{DirectoryRequest: wire.DirectoryRequest{Action: wire.DirectoryRead, Key: swap.Key, Urgent: swap.Urgent}}
	}
	results, err := c.executeBatch(reads)
	for index := range results {
		if err == nil && results[index].Version == swaps[index].Version {
			results[index] = wire.DirectoryResult{Err: refusal, Refused: true}
		}
	}
	return results, err
}

// sendBatch takes operations that were built in the state atBuild.
func (c *Client) sendBatch(batch []*call, operations []*pb.RequestOp, atBuild resetState) (*pb.TxnResponse, error) {
	first, delay := batch[0], c.getHedgeDelay()
	// The first request of a paused stream must leave a frozen endpoint even if etcd is slow.
	if first.Urgent && (!isWrite(first.Action) || first.Base.Exists()) {
		delay = hedgeDelay
	}
	if !isWrite(first.Action) {
		return sendHedged(c.lifetime, c, delay, first.getTimeout(), newTransaction(operations...))
	}
	if first.Action == wire.DirectoryCreate {
		if err := c.reuseMarker.addMarks(c, atBuild.latest, batch, operations); err != nil {
			return nil, err
		}
		// Every earlier registration of this client has ended and needs no fence.
		operations = append(operations, c.guard.advanceCounter(wire.Registration(c.leaseID.Load())))
	}
	send := newTransaction(operations...)
	// After a reset that the client has not found yet, new records would read as failed, and an outdated repairKey would match.
	if first.Action == wire.DirectoryCreate || slices.ContainsFunc(batch, func(pending *call) bool { return pending.Permit.RequiresRepair }) {
		send = c.requireNoReset(atBuild.resetCount, send)
		for _, operation := range operations[:len(batch)] {
			if write := operation.GetRequestTxn(); write != nil {
				write.Compare = append(write.Compare, requireHistory(atBuild.latest)...)
			}
		}
	}
	level := priority.Low
	if first.Urgent {
		level = priority.High
	}
	response, err := sendWrite(priority.WithLevel(c.lifetime, level), c, delay, send)
	if isLeaseNotFound(err) {
		c.failureLease.invalidate()
	}
	return response, err
}

// buildOperation returns the etcd operation for request and, for a write, the
// value that is stored if it succeeds.
func (c *Client) buildOperation(request *wire.DirectoryRequest) (operation *pb.RequestOp, value string, err error) {
	key := formatRecordKey(request.Key)
	switch request.Action {
	case wire.DirectoryRead, wire.DirectoryReadStale:
		return newGet(key, request.Action == wire.DirectoryReadStale), "", nil
	case wire.DirectoryReadTableVersion:
		return newTableVersionGet(), "", nil
	case wire.DirectoryCreate:
		conditions := []*pb.Compare{requireAbsent(key), c.guard.requireUnfenced(request.Registration)}
		if request.Permit != (wire.Permit{}) {
			conditions = append(conditions, requirePermit(request.Permit), requireNoLaterTable(request.Permit.TableVersion))
		}
		if grant := request.Permit.Grant; grant != (wire.Grant{}) {
			conditions = append(conditions, requirePermit(grant.GetPermit()))
		}
		return c.buildWrite(key, request.Next, c.resets.getState().latest.clusterID, c.appendRepairCondition(conditions, request.Permit)...)
	case wire.DirectoryRevoke:
		return revokePermit(request.Permit), "", nil
	case wire.DirectorySwap:
		// The new value inherits the cluster ID, so a swap that matches a record
		// from a restored snapshot leaves it failed. The same holds for a Version
		// that does not decode, whose cluster ID is 0.
		_, clusterID, _ := decodeRecord(request.Version)
		conditions := []*pb.Compare{requireValue(key, pb.Compare_EQUAL, request.Version)}
		if request.Version == "" && request.Next.Pointer != nil {
			conditions[0] = requireAbsent(key)
		}
		if revision := c.resets.getState().latest.rollbackRevision; revision != 0 && isLiveSession(&request.Next) {
			conditions = append(conditions, requireCreatedAfter(key, revision))
		}
		if request.Permit.TableVersion != 0 {
			conditions = append(conditions, requireNoLaterTable(request.Permit.TableVersion))
		}
		return c.buildWrite(key, request.Next, clusterID, c.appendRepairCondition(conditions, request.Permit)...)
	default:
		return nil, "", fmt.Errorf("unknown directory action %d", request.Action)
	}
}

func (c *Client) buildWrite(key string, next wire.Record, clusterID uint64, conditions ...*pb.Compare) (operation *pb.RequestOp, value string, err error) {
	if !next.Exists() {
		return newConditionalWrite(key, newDelete(key), conditions...), "", nil
	}
	var leaseID int64
	if next.Failure != wire.CodeOK && next.Pointer == nil {
		if leaseID, err = c.failureLease.acquire(c); err != nil {
			return nil, "", err
		}
	}
	value = encodeRecord(next, clusterID)
	return newConditionalWrite(key, newPut(key, value, leaseID), conditions...), value, nil
}
