package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// comparisonInterval is how often a member compares its state with the others' without a cause.
const comparisonInterval = 5 * time.Second

var (
	errDiverged      = errors.New("this member has applied other writes than the majority")
	errDifferent     = errors.New("two members have applied different writes")
	errUnknownLeader = errors.New("the leader is unknown")
)

// readFunc reads from one member.
type readFunc func(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)

// waitForDivergence returns true once a majority has another state than this member, or false when
// ctx ends. Either that majority has started from outdated disks, or this member's database is
// damaged. Raft repairs neither, so the member would serve its own state as if it were the cluster's.
// It calls onCompared after each other attempt with a known leader, even a failed one.
func (c *Coordinator) waitForDivergence(ctx context.Context, etcd *etcdserver.EtcdServer, onCompared func()) bool {
	for {
		leaderChanged, delay := etcd.LeaderChangedNotify(), comparisonInterval
		if etcd.Leader() == etcd.MemberID() {
			onCompared() // The followers need its answers before they give their own.
		}
		err := c.checkState(ctx, etcd)
		if errors.Is(err, errDiverged) {
			return true
		}
		if !errors.Is(err, errUnknownLeader) {
			onCompared()
		}
		if err != nil {
			delay = dialInterval
		}
		select {
		case <-ctx.Done():
			return false
		case <-leaderChanged:
		case <-time.After(delay):
		}
	}
}

// checkState returns errDiverged only for a majority that agrees, because the leader may be the damaged
// member. Without a majority on either side, only the leader's side serves clients, and only if it has before.
func (c *Coordinator) checkState(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	members := etcd.Cluster().Members()
	leader, self := etcd.Cluster().Member(etcd.Leader()), etcd.Cluster().Member(etcd.MemberID())
	if leader == nil || self == nil {
		return errUnknownLeader
	}
	isLeader := leader.ID == self.ID
	if isLeader && c.isVerified {
		c.resumeService()
	} else if !isLeader {
		if err := c.compareMembers(ctx, etcd, self, leader); !errors.Is(err, errDifferent) {
			if err == nil {
				c.resumeService()
			}
			return err
		}
	}
	equal, different := c.compareWithMembers(ctx, etcd, self, members)
	if len(different) > len(members)/2 {
		if agreeing, _ := c.compareWithMembers(ctx, etcd, different[0], different); len(agreeing) > len(members)/2 {
			return errDiverged
		}
	}
	if len(equal) > len(members)/2 || isLeader && c.isVerified {
		if c.resumeService(); isLeader {
			return nil
		}
		return errDifferent
	}
	c.isSuspended.Store(true)
	if len(different) > 0 {
		c.suspensionLogLimiter.Do(func() {
			c.config.Logger.Error("refusing clients until a majority shows which member is damaged or outdated", "leader", leader.Name, "error", errDifferent)
		})
	}
	return errDifferent
}

func (c *Coordinator) resumeService() {
	c.isVerified = true
	c.isSuspended.Store(false)
}

// refuseWhileSuspended is a grpc.UnaryServerInterceptor. Nodes and gateways access records with
// transactions. Plain reads pass, because the other coordinators need them for their comparisons.
func (c *Coordinator) refuseWhileSuspended(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if _, isTransaction := request.(*pb.TxnRequest); isTransaction && c.isSuspended.Load() {
		return nil, status.Error(codes.Unavailable, "no majority of the coordinators has confirmed this member's data")
	}
	return handler(ctx, request)
}

// compareWithMembers leaves out those of members that do not answer.
func (c *Coordinator) compareWithMembers(ctx context.Context, etcd *etcdserver.EtcdServer, first *membership.Member, members []*membership.Member) (equal, different []*membership.Member) {
	results := make([]error, len(members))
	var comparisons sync.WaitGroup
	for index, member := range members {
		if member.ID != first.ID {
			comparisons.Go(func() { results[index] = c.compareMembers(ctx, etcd, first, member) })
		}
	}
	comparisons.Wait()
	for index, err := range results {
		if err == nil {
			equal = append(equal, members[index])
		} else if errors.Is(err, errDifferent) {
			different = append(different, members[index])
		}
	}
	return equal, different
}

// compareMembers returns nil, errDifferent, or the error of a read.
func (c *Coordinator) compareMembers(ctx context.Context, etcd *etcdserver.EtcdServer, first, second *membership.Member) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	readers := slices.Repeat([]readFunc{v3rpc.NewKVServer(etcd).Range}, 2)
	for index, member := range []*membership.Member{first, second} {
		if member.ID == etcd.MemberID() {
			continue
		}
		client, err := clientv3.New(newClientConfig(c.identity, member.ClientURLs...))
		if err != nil {
			return err
		}
		defer client.Close()
		readers[index] = func(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
			response, err := pb.NewKVClient(client.ActiveConnection()).Range(ctx, request, grpc.WaitForReady(true))
			if err == nil && (response.Header.ClusterId != uint64(etcd.Cluster().ID()) || response.Header.MemberId != uint64(member.ID)) {
				err = fmt.Errorf("another etcd member than %s listens on %v", member.Name, member.ClientURLs)
			}
			return response, err
		}
	}
	return compareStates(ctx, readers[0], readers[1])
}

func compareStates(ctx context.Context, readFirst, readSecond readFunc) error {
	// The serializable read does not depend on replication. The linearizable one waits until the
	// member has applied the leader's log, so it must include the other's previous response.
	var minRevision int64
	for _, isSerializable := range []bool{true, false} {
		first, err := readFirst(ctx, &pb.RangeRequest{Key: []byte(wire.RollbackKey), Serializable: isSerializable})
		if err != nil {
			return err
		}
		second, err := readSecond(ctx, &pb.RangeRequest{Key: []byte(wire.RollbackKey)})
		if err != nil {
			return err
		}
		rollbackRevision := cmp.Or(second.Kvs...).GetModRevision()
		lacksRollback := rollbackRevision <= first.Header.Revision && !hasSamePair(first, second)
		if lacksRollback || first.Header.Revision < minRevision || second.Header.Revision < first.Header.Revision {
			return errDifferent
		}
		if err := compareHeads(ctx, readFirst, readSecond, first.Header.Revision); err != nil {
			return err
		}
		minRevision = second.Header.Revision
	}
	return nil
}

// compareHeads compares the values of wire.HeadKey at revision, which both members have applied.
func compareHeads(ctx context.Context, readFirst, readSecond readFunc, revision int64) error {
	request := &pb.RangeRequest{Key: []byte(wire.HeadKey), Revision: revision, Serializable: true}
	first, firstErr := readFirst(ctx, request)
	second, secondErr := readSecond(ctx, request)
	switch err := cmp.Or(firstErr, secondErr); {
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return nil
	case err == nil && !hasSamePair(first, second):
		return errDifferent
	default:
		return err
	}
}

// hasSamePair takes two responses to the read of one key.
func hasSamePair(first, second *pb.RangeResponse) bool {
	a, b := cmp.Or(first.Kvs...), cmp.Or(second.Kvs...)
	return bytes.Equal(a.GetValue(), b.GetValue()) && a.GetVersion() == b.GetVersion() && a.GetModRevision() == b.GetModRevision()
}
