// Package gateway runs a gateway: it connects a cellpool.Pool to the nodes and
// the directory of each cell, and serves the HTTP APIs on top of it.
//
// A token travels from the transport through the router, which fences it, to its
// api.Call, which queues it. After the router's lock is released, a writer of
// package httpstream has the call's Encoder format it and sends it to the client.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/cellpool"
	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/gateway/openai"
	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/gateway/storesweep"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/member/transport"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/witness"
)

// shutdownTimeout is the time that clients get to take their last event.
const shutdownTimeout = 2 * time.Second

// maxStartDelay limits how long a starting gateway's first requests wait for the list of members.
const maxStartDelay = time.Second

// Config holds a Gateway's settings.
type Config struct {
	// Self describes the gateway in the membership. New sets its Kind.
	Self  wire.Member
	Cells *directory.CellSet

	// Listener accepts connections from members. ServerTLS and ClientTLS secure
	// those connections, or are nil for plaintext.
	Listener             net.Listener
	ServerTLS, ClientTLS *tls.Config

	// HTTPListener accepts plain connections from clients, and HTTPS, if not nil,
	// secures them.
	HTTPListener net.Listener
	HTTPS        *tls.Config
	// APIKeysPath names the API key file. It may be empty only if HTTPListener is
	// on a loopback address.
	APIKeysPath string
	// Protection is that of the tenants whose keys name none. Empty means wire.ProtectionFull.
	Protection wire.Protection
	// AllowedOrigins lists the web pages that may use the gateway, besides those from
	// loopback. In each, * matches any text.
	AllowedOrigins []string
	// ImageHosts lists those from which the URLs of images are fetched.
	ImageHosts imagefile.Hosts

	// QueueTimeout is how long a turn may wait for capacity. QueueBytes limits the memory of the waiting requests, and is
	// queue.DefaultMaxBytes if it is 0.
	QueueTimeout time.Duration
	QueueBytes   int64

	// Store is nil without an object store. Otherwise Self.Store names it, and the timeouts are those of the nodes.
	Store                        objectstore.Bucket
	IdleTimeout, ResidentTimeout time.Duration

	// DrainTimeout is how long streams may continue after Drain.
	DrainTimeout time.Duration
	Logger       *slog.Logger
	// Registerer receives the metrics. It may be nil.
	Registerer prometheus.Registerer
}

// Stats is a summary of a Gateway's state.
type Stats struct {
	// Stats holds the sums over all cells. IsRegistered is true if it is in any.
	router.Stats
	// ReadyCells counts the active cells that can start sessions, of Cells in all.
	ReadyCells, Cells int
	Streams           int // open event streams
	Draining          bool
}

// Gateway is one gateway member. It is safe for concurrent use.
type Gateway struct {
	// usage is nil without a store.
	usage     *usage.Recorder
	config    Config
	cells     *cellpool.Pool
	server    *httpstream.Server
	service   *api.Service
	queue     *queue.Runner
	keys      *tenant.KeyFile // nil without API keys
	origins   originPolicy
	ledger    *tenant.Ledger
	retention *retention.Tracker
	pauses    prometheus.Histogram
	stalls    prometheus.Counter
	history   history.Recorder
	// storeGuard and storeRunner are nil without a store. storeMismatch describes a member with another store, or is "".
	storeGuard    *witness.Guard
	storeRunner   *storesweep.Runner
	storeMismatch atomic.Value
	// sweptLossCount counts the lost sessions that the sweepers have found.
	sweptLossCount atomic.Uint64

	drainOnce        sync.Once
	drainStarted     chan struct{}
	hasDrainTimedOut atomic.Bool
	// busyCount counts the running handlers, and a recent handover. A drain waits for both.
	busyCount atomic.Int64
	// renamed is closed once HandOver has set renamedSelf.
	renamed     chan struct{}
	renamedSelf wire.Member
	// membersKnown is closed by the first call of setMembers.
	membersKnown chan struct{}
	membersOnce  sync.Once
}

// New returns a Gateway. If it succeeds, the caller must call Run, which closes
// both listeners.
func New(config Config) (*Gateway, error) {
	if config.DrainTimeout < 0 {
		return nil, fmt.Errorf("drain-timeout %v must not be negative", config.DrainTimeout)
	}
	if config.QueueTimeout < 0 {
		return nil, fmt.Errorf("queue-timeout %v must not be negative", config.QueueTimeout)
	}
	keys, err := loadKeys(config)
	if err != nil {
		return nil, err
	}
	config.Self.Kind, config.Self.IdleTimeout = wire.KindGateway, config.IdleTimeout
	g := &Gateway{config: config, keys: keys, ledger: tenant.NewLedger(config.Self.ID), drainStarted: make(chan struct{})}
	g.renamed, g.retention = make(chan struct{}), retention.NewTracker(config.IdleTimeout)
	g.membersKnown = make(chan struct{})
	if config.Store != nil {
		g.storeGuard = witness.New(config.Store, config.Self, func() {})
		config.Store, g.config.Store = g.storeGuard, g.storeGuard
	}
	g.origins, err = newOriginPolicy(config.AllowedOrigins, keys != nil)
	if err != nil {
		return nil, err
	}
	g.server = httpstream.NewServer(httpstream.Config{
		Listener: config.HTTPListener, TLS: config.HTTPS, RequestTimeout: api.RequestTimeout, Logger: config.Logger,
	})
	g.queue = queue.NewRunner(queue.Config{
		Timeout: config.QueueTimeout, MaxBytes: cmp.Or(config.QueueBytes, queue.DefaultMaxBytes),
		CountRunning: g.countRunningTurns,
	})
	g.cells = cellpool.New(cellpool.Config{
		Transport: transport.Config{
			Self: config.Self, Listener: config.Listener, ServerTLS: config.ServerTLS, ClientTLS: config.ClientTLS, Logger: config.Logger,
		},
		Directories: config.Cells, AfterFlush: g.server.Flush, OnMembers: g.setMembers, NewObserver: g.newCellObserver, Queue: g.queue,
	})
	var storedUsage *storesweep.Usage
	if config.Store != nil {
		storedUsage = storesweep.NewUsage(config.Store)
		g.usage = usage.NewRecorder(config.Logger, nil)
		g.usage.StartArchive(config.Store, config.Self.Name, func(ctx context.Context, key string, data []byte) error {
			return config.Cells.GetFirstClient().AddUsageBacklog(ctx, key, data)
		})
	}
	g.service = api.NewService(api.Config{
		Store: config.Store, Usage: g.usage, StoredUsage: storedUsage, IdleTimeout: config.IdleTimeout,
		Retention: g.retention, ListPendingSessions: openai.ListPendingSessions,
		Cells: g.cells, Queue: g.queue, Streams: g.server, History: &g.history, Protection: config.Protection,
		Keys: keys, Ledger: g.ledger, Logger: config.Logger, Registerer: config.Registerer, ImageHosts: config.ImageHosts,
	})
	if config.Store != nil {
		g.storeRunner = g.newStoreRunner(storedUsage)
	}
	g.registerMetrics()
	return g, nil
}

func loadKeys(config Config) (*tenant.KeyFile, error) {
	if config.APIKeysPath != "" {
		return tenant.LoadKeyFile(config.APIKeysPath, config.Logger)
	}
	if address, isTCP := config.HTTPListener.Addr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("http-listen %s is not a loopback address, so it requires --api-keys FILE", address)
	}
	return nil, nil
}

// Run serves until a drain is complete or ctx ends, and then returns nil. Streams
// that are still open end with gateway_draining.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.queue.Close()
	stopPublisher := g.history.StartPublisher(g.newHistoryWriter())
	defer stopPublisher()
	// The router must keep working while the HTTP server shuts down.
	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	group.Go(func() { g.cells.Run(background) })
	group.Go(func() { g.service.FollowTurns(background) })
	if g.storeRunner != nil {
		group.Go(func() { g.storeGuard.Run(background) })
		group.Go(func() { g.storeRunner.Run(background) })
	}
	if g.keys != nil {
		group.Go(func() { g.keys.Watch(background) })
	}

	serving, stopServing := context.WithCancel(ctx)
	var serveError error
	group.Go(func() {
		defer stopServing()
		select { // Answers depend on the nodes' models.
		case <-g.membersKnown:
		case <-time.After(maxStartDelay):
		case <-serving.Done():
		}
		if err := g.server.Serve(g.newHandler()); err != nil {
			serveError = fmt.Errorf("serve HTTP on %s: %w", g.config.HTTPListener.Addr(), err)
		}
	})
	select {
	case <-serving.Done():
	case <-g.drainStarted:
		g.waitForRequests(serving)
	}

	g.service.RefuseStreamsAfter(0)
	g.service.AbortOpenCalls()
	shutdown, cancelShutdown := context.WithTimeout(background, shutdownTimeout)
	defer cancelShutdown()
	g.server.Shutdown(shutdown)
	stopBackground()
	group.Wait()
	if g.usage != nil {
		return errors.Join(serveError, g.usage.Flush())
	}
	return serveError
}

// IsReady reports whether the gateway can start sessions.
func (g *Gateway) IsReady() bool {
	stats := g.GetStats()
	return !stats.Draining && stats.ReadyCells > 0
}

// GetStats returns the current Stats.
func (g *Gateway) GetStats() Stats {
	stats := Stats{Streams: g.server.CountStreams(), Draining: g.IsDraining()}
	for _, current := range g.cells.ListCells() {
		stats.Add(current.GetStats())
		stats.Cells++
	}
	for _, isReady := range g.getCellReadiness() {
		if isReady {
			stats.ReadyCells++
		}
	}
	return stats
}

func (g *Gateway) setMembers(members []*wire.Member, largestCount int) {
	g.service.SetMembers(members)
	g.retention.SetMembers(members)
	g.observeStoreMembers(members)
	g.ledger.SetMemberCount(largestCount)
	g.membersOnce.Do(func() { close(g.membersKnown) })
}
