package directory

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestRegistrationOutlastsReportedValidity(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	link := startProxy(t, endpoints[0])
	member, observer := openClient(t, link.address), openClient(t, endpoints...)
	observer.startWatch()
	var validUntil atomic.Pointer[time.Time]
	deregister := runInBackground(t, func(ctx context.Context) {
		member.Register(ctx, wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, func(_ wire.Registration, end time.Time) { validUntil.Store(&end) })
	})
	waitUntil(t, "the grant is reported", func() bool { return validUntil.Load() != nil })
	first := *validUntil.Load()
	waitUntil(t, "a renewal is reported", func() bool { return validUntil.Load().After(first) })
	observer.waitForMembers(1)

	link.isFrozen.Store(true)
	observer.waitForMembers()
	if remaining := time.Until(*validUntil.Load()); remaining > 0 {
		t.Fatalf("the registration expired %v before validUntil", remaining)
	}
	link.isFrozen.Store(false)
	observer.waitForMembers(1)
	deregister()
	assertEqual(t, time.Time{}, *validUntil.Load())
}

// acceptingLease renews every lease, as a coordinator does while a revocation is in flight.
type acceptingLease struct {
	pb.LeaseClient
	pb.Lease_LeaseKeepAliveClient
	clusterID uint64
}

func (a acceptingLease) LeaseKeepAlive(context.Context, ...grpc.CallOption) (pb.Lease_LeaseKeepAliveClient, error) {
	return a, nil
}
func (acceptingLease) Send(*pb.LeaseKeepAliveRequest) error { return nil }
func (acceptingLease) CloseSend() error                     { return nil }
func (a acceptingLease) Recv() (*pb.LeaseKeepAliveResponse, error) {
	return &pb.LeaseKeepAliveResponse{TTL: 1, Header: &pb.ResponseHeader{ClusterId: a.clusterID}}, nil
}

func TestLateRenewalCountsOnlyIfTheLeaseSurvives(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	r := newRegistrar(client.Client, &wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, func(wire.Registration, time.Time) {})
	assertNoError(t, r.startRegistration(t.Context()))
	client.endpoints[0].LeaseClient = acceptingLease{LeaseClient: client.endpoints[0].LeaseClient, clusterID: r.clusterID}
	r.validUntil = time.Now()
	assertNoError(t, r.renewRegistration(t.Context()))

	r.validUntil = time.Now()
	assertNoError(t, client.revokeLease(t.Context(), r.leaseID))
	assertEqual(t, true, isLeaseNotFound(r.renewRegistration(t.Context())))
}

func TestSlowRenewalIsFollowedAtOnce(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	// The next renewal is due when onRenewal returns, as after a slow write.
	var previousEnd time.Time
	var isPrompt atomic.Bool
	runInBackground(t, func(ctx context.Context) {
		client.Register(ctx, wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, func(registration wire.Registration, _ time.Time) {
			if registration != 0 && time.Since(previousEnd) < wire.RenewalInterval-hedgeDelay {
				isPrompt.Store(true)
			}
			sleepFor(ctx, wire.RenewalInterval)
			previousEnd = time.Now()
		})
	})
	waitUntil(t, "a renewal follows a slow one without the interval", isPrompt.Load)
}
