package directory

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// createGuard keeps a delayed or repeated create from restoring a deleted record.
//
// Each registration has a guard key whose value is a counter. Each transaction
// of creates takes the next counter value, requires that the stored one is
// lower, and stores its own. So it is applied at most once, and never after a
// later one.
//
// Only the single worker of the create queue uses a createGuard, so no
// transaction is rejected while its response is still awaited.
type createGuard struct{ counter uint64 }

// encodeCounter has a fixed width, because etcd compares values as bytes.
func encodeCounter(counter uint64) string { return fmt.Sprintf("%016x", counter) }

// requireUnfenced returns the condition of a create. It is false once
// registration has ended, because the guard key is then absent.
func (g *createGuard) requireUnfenced(registration wire.Registration) *pb.Compare {
	return requirePermit(wire.Permit{Registration: registration, Number: g.counter + 1})
}

// requirePermit returns the condition that permit is valid. A gateway's guard key
// holds the highest number that it has revoked.
func requirePermit(permit wire.Permit) *pb.Compare {
	return requireValue(formatGuardKey(permit.Registration), pb.Compare_LESS, encodeCounter(permit.Number))
}

// revokePermit returns the operation that makes requirePermit false.
func revokePermit(permit wire.Permit) *pb.RequestOp {
	key := formatGuardKey(permit.Registration)
	return newConditionalWrite(key, newPut(key, encodeCounter(permit.Number), int64(permit.Registration)), requirePermit(permit))
}

// advanceCounter returns the operation that ends a transaction of creates.
func (g *createGuard) advanceCounter(registration wire.Registration) *pb.RequestOp {
	g.counter++
	return revokePermit(wire.Permit{Registration: registration, Number: g.counter})
}
