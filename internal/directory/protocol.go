package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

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
	return fmt.Errorf("%w: %s, but the registered %s", errIncompatible, describeProtocols(self), otherDescription)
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
	if err := c.checkMembersWithoutBounds(ctx, self); err != nil {
		return err
	}
	join := &pb.TxnRequest{Success: writes}
	requireNoBound := func(prefix string, firstVersion, endVersion int) {
		condition := requireAbsent(formatVersionPrefix(prefix, firstVersion))
		condition.RangeEnd = []byte(formatVersionPrefix(prefix, endVersion))
		read := &pb.RangeRequest{Key: condition.Key, RangeEnd: condition.RangeEnd, Limit: 1}
		join.Compare = append(join.Compare, condition)
		join.Failure = append(join.Failure, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})
	}
	requireNoBound(maxProtocolPrefix, 0, int(self.MinProtocol))
	requireNoBound(minProtocolPrefix, int(self.MaxProtocol)+1, math.MaxUint16+1)
	response, err := sendWrite(ctx, c, c.getHedgeDelay(), newTransaction(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: join}}))
	if err != nil {
		return err
	}
	if result := response.Responses[0].GetResponseTxn(); !result.GetSucceeded() {
		var conflict string
		for _, read := range result.GetResponses() {
			conflict = cmp.Or(conflict, getValue(read))
		}
		return newIncompatibilityError(self, conflict)
	}
	return nil
}

// checkMembersWithoutBounds refuses a cluster of protocol 1, whose members store no bounds
// and check none. Beside members with bounds, such a member came later and is ignored.
func (c *Client) checkMembersWithoutBounds(ctx context.Context, self *wire.Member) error {
	bounds, err := c.readRange(ctx, c.getHedgeDelay(),
		&pb.RangeRequest{Key: []byte(minProtocolPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(minProtocolPrefix)), CountOnly: true})
	if err != nil || bounds.Count > 0 {
		return err
	}
	members, err := c.ListMembers(ctx)
	if index := slices.IndexFunc(members, func(member *wire.Member) bool { return member.MaxProtocol < self.MinProtocol }); index >= 0 {
		return newIncompatibilityError(self, describeProtocols(members[index]))
	}
	return err
}

func decodeCompatibleMember(value []byte) (*wire.Member, error) {
	member, err := decodeMember(value)
	if err == nil && !member.IsCompatible() {
		return nil, fmt.Errorf("%w: %s", errIncompatible, describeProtocols(member))
	}
	return member, err
}
