package coordinator

import (
	"context"
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

const (
	// leaseMarginSeconds is added to the TTL of each lease, so that etcd never expires it.
	leaseMarginSeconds = 1_000_000_000
	expiryInterval     = 500 * time.Millisecond
	// After a stall of its process, a leader waits for renewalGracePeriod, in which
	// every running member renews its lease.
	stallThreshold           = 3 * expiryInterval
	renewalGracePeriod       = 2 * time.Second
	expiryRequestTimeout     = time.Second
	maxConcurrentRevocations = 16
)

// addLeaseMargin is a grpc.UnaryServerInterceptor that leaves expiry to leaseReaper.
func addLeaseMargin(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if grant, isGrant := request.(*pb.LeaseGrantRequest); isGrant {
		grant.TTL += leaseMarginSeconds
	}
	return handler(ctx, request)
}

// leaseReaper revokes the leases that have only their margin left.
//
// A leader that resumes after a freeze has missed the renewals that its successor
// received. etcd's own expiry confirms the leadership only until the first raft tick,
// and then revokes every lease through the successor. See journal/etcd-lease-expiry.md.
type leaseReaper struct {
	etcd   *etcdserver.EtcdServer
	logger *slog.Logger
}

// expireLeases runs until ctx ends.
func (r leaseReaper) expireLeases(ctx context.Context) {
	var graceEnd time.Time
	previousScan := time.Now()
	for ticks := time.Tick(expiryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			leaseIDs := r.listExpiredLeases(ctx)
			now := time.Now()
			if now.Sub(previousScan) > stallThreshold {
				graceEnd = now.Add(renewalGracePeriod)
			}
			previousScan = now
			if len(leaseIDs) == 0 || now.Before(graceEnd) {
				continue
			}
			if err := r.revokeLeases(ctx, leaseIDs); err != nil {
				r.logger.Debug("lease expiry is postponed", "error", err)
			}
		}
	}
}

func (r leaseReaper) isLeader() bool { return r.etcd.Leader() == r.etcd.MemberID() }

func (r leaseReaper) listExpiredLeases(ctx context.Context) (leaseIDs []int64) {
	if !r.isLeader() {
		return nil
	}
	response, _ := r.etcd.LeaseLeases(ctx, &pb.LeaseLeasesRequest{}) // fails only with etcd's authentication
	for _, lease := range response.GetLeases() {
		if r.isExpired(ctx, lease.ID) {
			leaseIDs = append(leaseIDs, lease.ID)
		}
	}
	return leaseIDs
}

// isExpired is false for a lease that was stored without the margin, which etcd expires.
func (r leaseReaper) isExpired(ctx context.Context, leaseID int64) bool {
	if !r.isLeader() {
		return false
	}
	lease, err := r.etcd.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: leaseID})
	return err == nil && lease.GrantedTTL >= leaseMarginSeconds && lease.TTL < leaseMarginSeconds
}

// revokeLeases revokes those of leaseIDs that are still expired after a linearizable
// read, by which a replaced leader learns of its successor.
func (r leaseReaper) revokeLeases(ctx context.Context, leaseIDs []int64) error {
	ctx, cancel := context.WithTimeout(ctx, expiryRequestTimeout)
	defer cancel()
	if _, err := r.etcd.MemberList(ctx, &pb.MemberListRequest{Linearizable: true}); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentRevocations)
	for _, leaseID := range leaseIDs {
		group.Go(func() error {
			if ctx.Err() != nil || !r.isExpired(ctx, leaseID) {
				return ctx.Err()
			}
			_, err := r.etcd.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: leaseID})
			return err
		})
	}
	return group.Wait()
}
