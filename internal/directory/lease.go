package directory

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// grantLease lets etcd choose the lease ID, so a duplicate attempt yields an
// unused lease and can never revive one that has ended.
func (c *Client) grantLease(ctx context.Context, ttl time.Duration) (*pb.LeaseGrantResponse, error) {
	request := &pb.LeaseGrantRequest{TTL: int64(math.Ceil(ttl.Seconds()))}
	return sendWrite(ctx, c, c.getHedgeDelay(), func(ctx context.Context, target *endpoint) (*pb.LeaseGrantResponse, error) {
		return target.LeaseGrant(ctx, request)
	})
}

// renewLease returns the header of the renewal's response.
func (c *Client) renewLease(ctx context.Context, leaseID int64) (*pb.ResponseHeader, error) {
	response, err := sendHedged(ctx, c, renewalHedgeDelay, renewalTimeout, func(ctx context.Context, target *endpoint) (*pb.LeaseKeepAliveResponse, error) {
		stream, err := target.LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseID}); err != nil {
			return nil, err
		}
		if err := stream.CloseSend(); err != nil {
			return nil, err
		}
		response, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		return response, c.checkCluster(target.connection, response.Header.GetClusterId())
	})
	if err == nil && response.TTL <= 0 {
		err = rpctypes.ErrGRPCLeaseNotFound
	}
	return response.GetHeader(), err
}

// revokeLease succeeds if the lease has ended, now or earlier.
func (c *Client) revokeLease(ctx context.Context, leaseID int64) error {
	_, err := sendWrite(ctx, c, c.getHedgeDelay(), func(ctx context.Context, target *endpoint) (*pb.LeaseRevokeResponse, error) {
		return target.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: leaseID})
	})
	if isLeaseNotFound(err) {
		return nil
	}
	return err
}

func isLeaseNotFound(err error) bool { return status.Code(err) == codes.NotFound }

// maxWritesPerLease bounds the time for which the expiry of a sharedLease blocks other writes.
// etcd deletes all keys of a lease in one step, and 16 leases can be revoked concurrently.
const maxWritesPerLease = 256

// sharedLease gives keys a lifetime of at least ttl without a lease for each:
// one lease takes the writes of a tenth of ttl, up to maxWritesPerLease.
type sharedLease struct {
	ttl     time.Duration
	current atomic.Pointer[leasePeriod]
}

type leasePeriod struct {
	leaseID    int64
	end        time.Time // when the lease stops taking keys
	writeCount atomic.Int64
}

// acquire returns the lease for one write.
func (s *sharedLease) acquire(client *Client) (leaseID int64, err error) {
	if period := s.current.Load(); period != nil && time.Now().Before(period.end) && period.writeCount.Add(1) <= maxWritesPerLease {
		return period.leaseID, nil
	}
	periodLength := s.ttl / 10
	lease, err := client.grantLease(client.lifetime, s.ttl+periodLength)
	if err != nil {
		return 0, fmt.Errorf("grant a lease for failed records: %w", err)
	}
	deadline := formatDeadline(time.Now().Add(s.ttl + periodLength))
	if err := client.commitOperations(client.lifetime, newPut(fmt.Sprintf("%s/%016x", deadline, lease.ID), "", lease.ID)); err != nil {
		return 0, fmt.Errorf("store the deadline of a lease for failed records: %w", err)
	}
	period := &leasePeriod{leaseID: lease.ID, end: time.Now().Add(periodLength)}
	period.writeCount.Store(1)
	s.current.Store(period)
	return lease.ID, nil
}

// invalidate forgets a lease that etcd no longer has, as after a restore.
func (s *sharedLease) invalidate() { s.current.Store(nil) }

// deadlinePrefix has one key for each lease of a sharedLease, in the order of their deadlines.
const deadlinePrefix = "/tandem/deadlines/"

func formatDeadline(deadline time.Time) string {
	return deadlinePrefix + encodeCounter(uint64(deadline.Unix()))
}

// RevokeOverdueLeases ends the leases of failed records and histories that have outlived their TTL
// by this host's clock. etcd gives every lease its whole TTL again at each election.
func (c *Client) RevokeOverdueLeases(ctx context.Context) error {
	request := &pb.RangeRequest{Key: []byte(deadlinePrefix), RangeEnd: []byte(formatDeadline(time.Now())), Limit: scanPageSize, Serializable: true}
	overdue, err := c.readRange(ctx, hedgeDelay, request)
	if err != nil {
		return err
	}
	for _, pair := range overdue.Kvs {
		if err := c.revokeLease(ctx, pair.Lease); err != nil {
			return err
		}
	}
	return nil
}
