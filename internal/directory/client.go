// Package directory stores membership and session records in etcd.
//
// It uses only the etcd v3 gRPC API within etcd's default limits. No call
// depends on one endpoint: a request that gets no response is also sent to
// another endpoint, so every write here must be harmless when it is applied twice
// or late. README.md describes the keys and values.
package directory

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	defaultFailedRecordTTL = time.Hour
	refusalLogInterval     = 10 * time.Second
)

// Config configures a Client.
type Config struct {
	// Endpoints lists the client addresses of the etcd members as host:port.
	Endpoints []string
	// TLS secures the connections. Nil selects plaintext.
	TLS *tls.Config
	// FailedRecordTTL is how long the record of a failed session is kept. Zero
	// selects one hour.
	FailedRecordTTL time.Duration
	// Identity is what Register requires of etcd.
	Identity Identity
	// OnRefusal, if not nil, is called with each ErrWrongDirectory before the first registration.
	OnRefusal func(error)
	// Logger may be nil.
	Logger *slog.Logger
}

// Client is a connection to the directory. It is safe for concurrent use.
type Client struct {
	logger    *slog.Logger
	config    Config
	endpoints []*endpoint
	// preferred is the endpoint that gets each first attempt. It starts as assigned, a random one.
	assigned  *endpoint
	preferred atomic.Pointer[endpoint]
	// slowUntil is when the latest evidence of a slow but working etcd expires.
	slowUntil atomic.Pointer[time.Time]
	// leaseID is that of the latest registration.
	leaseID atomic.Int64
	// acceptedClusterID is the only one whose responses are used, or 0 before the first.
	acceptedClusterID atomic.Uint64
	clusterPolls      singleflight.Group
	lagChecks         singleflight.Group
	resets            resetDetector
	failureLease      sharedLease
	guard             createGuard
	reuseMarker       reuseMarker
	// lastMemberID is that of the latest Register call.
	lastMemberID atomic.Uint64
	// isJoining is set from the call of Register until its first registration.
	isJoining atomic.Bool
	// refusalLogLimiter limits the messages about refused writes and joins.
	refusalLogLimiter  rate.Sometimes
	rollbackLogLimiter rate.Sometimes
	// checkedRestart holds the latest restartMark for which isRestartChecked was true.
	checkedRestart atomic.Value
	// rollbackMutex allows one recordRollback at a time.
	rollbackMutex sync.Mutex

	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex  sync.Mutex
	queues map[queueKey]*queue
}

// Open returns a Client. It connects on first use, so etcd need not be up.
func Open(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("the list of etcd endpoints is empty")
	}
	client := &Client{
		logger:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		config:             config,
		failureLease:       sharedLease{ttl: cmp.Or(config.FailedRecordTTL, defaultFailedRecordTTL)},
		queues:             make(map[queueKey]*queue),
		refusalLogLimiter:  rate.Sometimes{Interval: refusalLogInterval},
		rollbackLogLimiter: rate.Sometimes{Interval: refusalLogInterval},
	}
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	for _, address := range config.Endpoints {
		opened, err := openEndpoint(address, config.TLS, client.rejectForeignCluster)
		if err != nil {
			client.Close()
			return nil, err
		}
		opened.KVClient = monotonicKV{opened.KVClient, client}
		client.endpoints = append(client.endpoints, opened)
	}
	client.assigned = client.endpoints[rand.N(len(client.endpoints))]
	client.preferred.Store(client.assigned)
	return client, nil
}

// Close fails the pending requests and closes the connections. End Register
// first: after Close its registration can only expire.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.workers.Wait()
	for _, endpoint := range c.endpoints {
		_ = endpoint.connection.Close() // fails only if it is already closed
	}
}

// sleepFor waits for duration and reports whether ctx is still active.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
