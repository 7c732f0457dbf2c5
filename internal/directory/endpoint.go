package directory

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/caldera-inference/tandem/internal/member/address"
)

// windowSize is the HTTP/2 flow control window, in bytes.
const windowSize = 1 << 20

// endpoint is the connection to one etcd member. It uses the gRPC stubs rather
// than clientv3.Client, whose own retries wait on a frozen member for seconds.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
	etcdserverpb.KVClient
	etcdserverpb.LeaseClient
	etcdserverpb.WatchClient
}

func openEndpoint(text string, tlsConfig *tls.Config) (*endpoint, error) {
	hostPort, err := address.Normalize(text, "")
	if err != nil {
		return nil, fmt.Errorf("etcd endpoint: %w", err)
	}
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	connection, err := grpc.NewClient("passthrough:///"+hostPort,
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithNoProxy(),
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
		KVClient:    etcdserverpb.NewKVClient(connection),
		LeaseClient: etcdserverpb.NewLeaseClient(connection),
		WatchClient: etcdserverpb.NewWatchClient(connection),
	}, nil
}

// connectEndpoints starts to connect to each endpoint that has no connection.
// Otherwise every member would need a TLS handshake with the surviving etcd
// members during the failover that follows the loss of one.
func (c *Client) connectEndpoints() {
	for _, target := range c.endpoints {
		target.connection.Connect()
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
