package directory

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

type silentWatchClient struct{}

func (silentWatchClient) Watch(ctx context.Context, _ ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSilentWatchEndsOnlyIfItsEndpointIsSilentToo(t *testing.T) {
	for latency, expectedLifetime := range map[time.Duration]time.Duration{requestTimeout / 2: time.Minute, time.Hour: watchTimeout + requestTimeout} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			start := time.Now()
			target := &endpoint{KVClient: &delayedKV{latency: latency}, WatchClient: silentWatchClient{}}
			wasCreated, _ := newMirror(nil, memberPrefix, decodeMember).watchEndpoint(ctx, target)
			assertEqual(t, false, wasCreated)
			assertEqual(t, expectedLifetime, time.Since(start))
		})
	}
}

// stalledKV serves only serializable reads, like a member whose raft loop is blocked.
type stalledKV struct{ pb.KVClient }

func (s stalledKV) Range(ctx context.Context, request *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	if !request.Serializable {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	response, err := s.KVClient.Range(ctx, request)
	if err == nil {
		response.Header.Revision = 1
	}
	return response, err
}

// openWithStalledEndpoint returns a client whose first endpoint lacks a committed write.
func openWithStalledEndpoint(t *testing.T) *testClient {
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	openClient(t, members.ListEndpoints()...).registerNode(1, "a")
	client := openClient(t, members.ListEndpoints()...)
	client.endpoints[0].KVClient, client.endpoints[0].WatchClient = stalledKV{client.endpoints[0].KVClient}, silentWatchClient{}
	return client
}

func TestWatchLeavesLaggingEndpoint(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := openWithStalledEndpoint(t)
	// With a deadline, a failed probe could end the watch just before ctx has ended.
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(testTimeout, cancel).Stop()
	_, _ = newMirror(client.Client, memberPrefix, decodeMember).followEndpoint(ctx, client.endpoints[0])
	assertNoError(t, ctx.Err())
	assertEqual(t, false, client.preferred.Load() == client.endpoints[0])
}

func TestStatusNamesLaggingCoordinator(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := openWithStalledEndpoint(t)
	waitUntil(t, "only coordinator-0 lags", func() bool {
		lagging := slices.DeleteFunc(client.ProbeCoordinators(t.Context()), func(status CoordinatorStatus) bool { return !status.IsLagging })
		return len(lagging) == 1 && lagging[0].Name == "coordinator-0"
	})
}

func TestMirrorSkipsOnlyUnrelatedChanges(t *testing.T) {
	t.Parallel()
	client := openClient(t, coordinatortest.Start(t)...)
	values := newMirror(client.Client, "a/", func(value []byte) ([]byte, error) { return value, nil })
	assertSkipped := func(expected bool, change *pb.RequestOp) {
		t.Helper()
		waitUntil(t, "the list succeeds", func() bool { return values.loadValues(t.Context()) == nil })
		listRevision := values.revision
		_, err := newTransaction(change)(t.Context(), client.endpoints[0])
		assertNoError(t, err)
		values.skipUnrelatedChanges(t.Context())
		assertEqual(t, expected, values.revision > listRevision)
	}
	assertSkipped(false, newPut("a/1", "created", 0))
	assertSkipped(true, newPut("b/1", "unrelated", 0))
	assertSkipped(false, newPut("a/1", "modified", 0))
	assertSkipped(false, newDelete("a/1"))
}

// countingKV counts the serializable reads.
type countingKV struct {
	pb.KVClient
	readCount atomic.Int64
}

func (c *countingKV) Range(ctx context.Context, request *pb.RangeRequest, options ...grpc.CallOption) (*pb.RangeResponse, error) {
	if request.Serializable {
		c.readCount.Add(1)
	}
	return c.KVClient.Range(ctx, request, options...)
}

func TestWatchesShareTheirLagChecks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const watchCount, expectedCount = 8, 3
	client := openClient(t, coordinatortest.Start(t)...)
	client.readRecord("a")
	target := client.endpoints[0]
	counter := &countingKV{KVClient: target.KVClient}
	startTime := time.Now()
	for range watchCount {
		runInBackground(t, func(ctx context.Context) {
			client.waitForLag(ctx, &endpoint{address: target.address, KVClient: counter}, client.resets.getState().resetCount)
		})
	}
	waitUntil(t, "the endpoint is checked repeatedly", func() bool { return counter.readCount.Load() >= expectedCount })
	if elapsed := time.Since(startTime); elapsed < expectedCount*maxLag {
		t.Errorf("%d watches made %d checks in %v, expected one in each %v", watchCount, expectedCount, elapsed, maxLag)
	}
}
