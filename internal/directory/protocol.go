package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Each registration has one key for each bound of its protocol range. The keys sort by
// version, so two range conditions check a new member against all others atomically.
const (
	minProtocolPrefix = "/tandem/protocols/min/"
	maxProtocolPrefix = "/tandem/protocols/max/"
)

var errIncompatible = errors.New("no common protocol version")

func formatVersionPrefix(prefix string, version int) string {
	return fmt.Sprintf("%s%05d/", prefix, version)
}

func describeProtocols(member *wire.Member) string {
	return fmt.Sprintf("%s %s speaks versions %d to %d", member.Kind, member.Name, member.MinProtocol, member.MaxProtocol)
}

func newIncompatibilityError(self *wire.Member, otherDescription string) error {
	return fmt.Errorf("%w: %s, but the registered %s; %s", errIncompatible, describeProtocols(self), otherDescription, wire.UpgradeAdvice)
}

func listProtocolWrites(self *wire.Member, leaseID int64) []*pb.RequestOp {
	newBoundPut := func(prefix string, version uint16) *pb.RequestOp {
		return newPut(fmt.Sprintf("%s%016x", formatVersionPrefix(prefix, int(version)), leaseID), describeProtocols(self), leaseID)
	}
	return []*pb.RequestOp{newBoundPut(minProtocolPrefix, self.MinProtocol), newBoundPut(maxProtocolPrefix, self.MaxProtocol)}
}

// joinCluster commits writes, which include listProtocolWrites, unless a registered
// member shares no protocol version with self. It then returns errIncompatible.
func (c *Client) joinCluster(ctx context.Context, self *wire.Member, writes []*pb.RequestOp) error {
	join := &pb.TxnRequest{Success: writes}
	addRangeCondition(join, requireNoBound(maxProtocolPrefix, 0, int(self.MinProtocol)))
	addRangeCondition(join, requireNoBound(minProtocolPrefix, int(self.MaxProtocol)+1, math.MaxUint16+1))
	conflicts, err := c.commitUnlessConflict(ctx, join)
	if conflicts != nil {
		return newIncompatibilityError(self, cmp.Or(conflicts...))
	}
	return err
}

func requireNoBound(prefix string, firstVersion, endVersion int) *pb.Compare {
	condition := requireAbsent(formatVersionPrefix(prefix, firstVersion))
	condition.RangeEnd = []byte(formatVersionPrefix(prefix, endVersion))
	return condition
}

func decodeCompatibleMember(value []byte) (*wire.Member, error) {
	member, err := decodeMember(value)
	if err == nil && !member.IsCompatible() {
		return nil, fmt.Errorf("%w: %s", errIncompatible, describeProtocols(member))
	}
	return member, err
}
