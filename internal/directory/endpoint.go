package directory

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// windowSize is the HTTP/2 flow control window, in bytes.
	windowSize = 1 << 20
	// pingInterval is below the 30 s after which hosts commonly forget an unused neighbor.
	pingInterval = 20 * time.Second
	// maxLag is how long an endpoint may take to apply a committed revision.
	maxLag = time.Second
)

// endpoint is the connection to one etcd member. It uses the gRPC stubs rather
// than clientv3.Client, whose own retries wait on a frozen member for seconds.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
	dials      *dialCounter
	etcdserverpb.KVClient
	etcdserverpb.LeaseClient
	etcdserverpb.WatchClient
}

func openEndpoint(text string, tlsConfig *tls.Config, interceptors ...grpc.UnaryClientInterceptor) (*endpoint, error) {
	hostPort, err := address.Normalize(text, "")
	if err != nil {
		return nil, fmt.Errorf("etcd endpoint: %w", err)
	}
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	dials := new(dialCounter)
	connection, err := grpc.NewClient("passthrough:///"+hostPort,
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithContextDialer(dials.dialAddress), grpc.WithPerRPCCredentials(dials),
		grpc.WithNoProxy(),
		grpc.WithChainUnaryInterceptor(interceptors...),
		// A dynamic window costs a ping and its acknowledgement for each response.
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}))
	if err != nil {
		return nil, fmt.Errorf("etcd endpoint %s: %w", hostPort, err)
	}
	return &endpoint{
		address:     hostPort,
		connection:  connection,
		dials:       dials,
		KVClient:    etcdserverpb.NewKVClient(connection),
		LeaseClient: etcdserverpb.NewLeaseClient(connection),
		WatchClient: etcdserverpb.NewWatchClient(connection),
	}, nil
}

// pingEndpoint returns the version that target has applied, with or without a quorum.
func pingEndpoint(ctx context.Context, target *endpoint) (directoryVersion, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := target.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(wire.RollbackKey), Serializable: true})
	if err != nil {
		return directoryVersion{}, err
	}
	return decodeVersion(response.Header, response.Kvs)
}

// waitForLag returns when ctx ends, the client has found more than resetCount resets, or
// target lacks a revision that a quorum had maxLag earlier. A member with a stalled disk or a slow
// link keeps its leader and answers progress requests, so its watches look like those of an idle cluster.
//
// Concurrent calls share their requests, so the cost does not grow with the client's watches.
func (c *Client) waitForLag(ctx context.Context, target *endpoint, resetCount int) {
	key := fmt.Sprint(resetCount, " ", target.address)
	for ctx.Err() == nil {
		isOutdated, _, _ := c.lagChecks.Do(key, func() (any, error) { return c.checkLag(ctx, target, resetCount), nil })
		if isOutdated.(bool) {
			return
		}
	}
}

// checkLag is one round of waitForLag. The end of ctx is no evidence against target.
func (c *Client) checkLag(ctx context.Context, target *endpoint, resetCount int) (isOutdated bool) {
	_ = c.probeEndpoints(ctx, c.getHedgeDelay()) // Without a quorum, the known version stays the same.
	known := c.resets.getState()
	if known.resetCount != resetCount {
		return true
	}
	if !sleepFor(ctx, maxLag) {
		return false
	}
	version, err := pingEndpoint(ctx, target)
	if err != nil || !version.isBehind(known.latest) {
		return false
	}
	c.logger.Warn("leaving a coordinator that lags behind the quorum", "endpoint", target.address, "revision", version.revision)
	return true
}

// pingEndpoints keeps all connections and their routes in use until ctx ends. The clients of
// a lost etcd member move to the others at once, in the middle of a failover.
func (c *Client) pingEndpoints(ctx context.Context) {
	for delay := rand.N(nameCheckInterval); sleepFor(ctx, delay); delay = pingInterval - rand.N(pingInterval/2) {
		for _, target := range c.endpoints {
			_, _ = pingEndpoint(ctx, target)
		}
	}
}

// restoreAssignedEndpoint prefers the assigned endpoint again if it answers quickly. The
// leader wins most hedged requests, so all clients would otherwise end up there.
func (c *Client) restoreAssignedEndpoint(ctx context.Context) {
	if c.preferred.Load() == c.assigned {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	_, err := c.assigned.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(unusedKey)})
	if err == nil {
		c.preferred.Store(c.assigned)
	}
}
