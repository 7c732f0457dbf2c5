package directory

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A quorum that has restarted may have lost writes, which only a member that saw them can tell.
// So after each change of wire.RestartKey, no session gets a new epoch until every member that was
// registered has compared etcd's history with its own, has ended, or has lost its registration.

// checkedPrefix has one key for each registration. Its value is that of wire.RestartKey when the
// member last compared the histories, or "".
const checkedPrefix = "/tandem/checked/"

var errRestartUnchecked = errors.New("most coordinators have restarted, and not all members have checked that etcd has lost no write")

// restartMark is a version of wire.RestartKey. It is zero without that key.
type restartMark struct {
	value    string
	revision int64
}

// requireRestartMark returns the condition that the quorum has not restarted since mark.
func requireRestartMark(mark restartMark) *pb.Compare {
	if mark.value == "" {
		return requireAbsent(wire.RestartKey)
	}
	return requireValue(wire.RestartKey, pb.Compare_EQUAL, mark.value)
}

func formatCheckedKey(leaseID int64) string { return fmt.Sprintf("%s%016x", checkedPrefix, leaseID) }

// newCheckedKeyWrite returns the part of a registration that makes other members wait for its checks.
func newCheckedKeyWrite(leaseID int64) *pb.RequestOp {
	key := formatCheckedKey(leaseID)
	return newConditionalWrite(key, newPut(key, "", leaseID), requireAbsent(key))
}

// reportRestartCheck stores the mark of the latest response that monotonicKV has accepted.
func (r *registrar) reportRestartCheck(ctx context.Context) error {
	mark := r.client.resets.getState().latest.restart
	if mark == r.reportedRestart {
		return nil
	}
	key := formatCheckedKey(r.leaseID)
	// The condition keeps a delayed attempt from replacing a later report.
	err := r.client.commitOperations(ctx, newConditionalWrite(key, newPut(key, mark.value, r.leaseID), requireRestartMark(mark)))
	if err == nil {
		r.reportedRestart = mark
	}
	return err
}

// startsEpoch reports whether pending can make a node the owner of an existing session.
func startsEpoch(pending *call) bool {
	return pending.Action == wire.DirectorySwap && isLiveSession(&pending.Next)
}

// isRestartChecked reports whether each member that was registered before mark has reported it, or
// has ended. A member that finds a lost write starts a generation before its report.
func (c *Client) isRestartChecked(mark restartMark) (bool, error) {
	if mark.value == "" || c.checkedRestart.Load() == mark {
		return true, nil
	}
	read := newTransaction(newPrefixGet(checkedPrefix, false), newPrefixGet(memberPrefix, false), newGet(unusedKey, false))
	response, err := sendHedged(c.lifetime, c, hedgeDelay, requestTimeout, read)
	if err != nil {
		return false, err
	}
	isUnreported := map[int64]bool{}
	for _, pair := range response.Responses[0].GetResponseRange().GetKvs() {
		isUnreported[pair.Lease] = pair.CreateRevision < mark.revision && string(pair.Value) != mark.value
	}
	for _, pair := range response.Responses[1].GetResponseRange().GetKvs() {
		if isUnreported[pair.Lease] && !hasEnded(pair.Value) {
			c.refusalLogLimiter.Do(func() {
				c.logger.Warn("failovers and handovers wait", "error", errRestartUnchecked, "key", string(pair.Key))
			})
			return false, nil
		}
	}
	c.checkedRestart.Store(mark)
	return true, nil
}

// hasEnded reports whether the address in the registration value refuses connections, so that the
// failover after a crash does not wait for the lease.
func hasEnded(value []byte) bool {
	member, err := decodeMember(value)
	if err != nil {
		return false
	}
	connection, err := net.DialTimeout("tcp", member.Address, hedgeDelay)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// holdSwaps adds the condition of mark to each operation of batch that starts an epoch. While mark
// is not checked, it replaces that operation by a read instead, and returns its index.
func (c *Client) holdSwaps(mark restartMark, batch []*call, operations []*pb.RequestOp) (heldIndexes []int, err error) {
	var indexes []int
	for index, pending := range batch {
		if startsEpoch(pending) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil, nil
	}
	isChecked, err := c.isRestartChecked(mark)
	for _, index := range indexes {
		if swap := operations[index].GetRequestTxn(); isChecked {
			swap.Compare = append(swap.Compare, requireRestartMark(mark))
		} else {
			operations[index] = newGet(formatRecordKey(batch[index].Key), false)
			heldIndexes = append(heldIndexes, index)
		}
	}
	return heldIndexes, err
}
