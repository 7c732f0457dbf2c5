// Package node is the runtime of a serving node. It connects a host.Host,
// which makes every decision, to the clock, the network, the engine and the
// directory, and publishes its metrics and logs.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/driver"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache/cachefile"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/witness"
)

const (
	// trimInterval is the period of blockstore.Store.Trim. Free memory returns to
	// the operating system after one to two periods.
	trimInterval = 4 * time.Second
	// maxHostBlockCount leaves room for the slack below blockstore.MaxBlockCount.
	maxHostBlockCount = math.MaxInt32
)

// Config holds a Node's settings.
type Config struct {
	// Session needs the Name, Rack, Address and AdminURL of Self. New sets the
	// rest of Self, and Engine and Seed.
	Session   nodeconfig.Config
	Engine    engine.Engine
	Directory *directory.Client
	// Store is set if and only if Session.Self.Store is.
	Store objectstore.Bucket
	// CacheDirectory enables the disk cache. Session.DiskBytes requires it, and has a default with it.
	CacheDirectory string
	// Listener accepts plain TCP connections from members. Run closes it.
	Listener net.Listener
	// ServerTLS and ClientTLS are both nil for plaintext.
	ServerTLS, ClientTLS *tls.Config
	// DrainTimeout is how long a drain copies blocks before it hands the remaining
	// sessions over with only their logs. With 0, it continues as long as sessions move.
	DrainTimeout time.Duration
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Node is one incarnation of a serving node. It is safe for concurrent use.
type Node struct {
	config      Config
	store       *blockstore.Store
	cacheFile   *cachefile.File // nil without a disk cache
	storeGuard  *witness.Guard  // nil without a store
	events      *eventRecorder
	environment *environment
	drain       drainState
	pageMutex   sync.Mutex // serializes the pages of all listings

	// driver guards the fields below it.
	driver       *driver.Driver
	host         *host.Host
	registration wire.Registration
	memberCount  int
}

// New validates config and maps the block memory. Run must follow.
func New(config Config) (*Node, error) {
	info := config.Engine.Info()
	completeSessionConfig(&config.Session, info)
	if err := config.Session.Validate(); err != nil {
		return nil, err
	}
	if config.DrainTimeout < 0 {
		return nil, fmt.Errorf("drain-timeout %v must not be negative", config.DrainTimeout)
	}
	if config.Session.DiskBytes > 0 && config.CacheDirectory == "" {
		return nil, errors.New("cache-size requires cache-dir")
	}
	store, err := createStore(info.BlockSize, config.Session.MemoryBytes, engine.GetBlockMemory(config.Engine))
	if err != nil {
		return nil, err
	}
	cacheFile, err := createCacheFile(&config, store)
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	n := &Node{
		config:    config,
		store:     store,
		cacheFile: cacheFile,
		events:    newEventRecorder(config.Logger, config.Registerer),
		drain:     drainState{started: make(chan struct{})},
	}
	if config.Store != nil {
		n.storeGuard = witness.New(config.Store, config.Session.Self, n.updateStoreProblem)
		n.events.usage.StartArchive(config.Store, config.Session.Self.Name, config.Directory.AddUsageBacklog)
	}
	n.environment = newEnvironment(n)
	n.host = host.New(config.Session, n.environment)
	n.driver = driver.New(n.environment.flushHost, func(delay time.Duration) { n.host.RecordSchedulingDelay(delay) })
	config.Registerer.MustRegister(statsCollector{n})
	return n, nil
}

func completeSessionConfig(config *nodeconfig.Config, info engine.Info) {
	config.Engine, config.Seed = info, rand.Uint64()
	config.MemoryBytes = min(config.MemoryBytes, maxHostBlockCount*int64(info.BlockSize))
	self := &config.Self
	self.ID, self.Kind = wire.MemberID(rand.Uint64N(math.MaxUint64)+1), wire.KindNode
	self.Fingerprint = wire.FormatFingerprint(info)
	self.EndlessModels = info.EndlessModels
	self.IsExact, self.IdleTimeout = info.IsExact, config.IdleTimeout
	self.RendersSuffix, self.SupportsRaw, self.VisionModels = info.RendersSuffix, info.SupportsRaw, info.VisionModels
	self.AppliesCacheSalt, self.LimitedOptions, self.Features = true, info.LimitedOptions, info.Features
	self.MaxContextTokens, self.MemoryBytes = config.GetContextLimit(), config.MemoryBytes
	self.Models, self.BytesPerToken = info.Models, (info.BlockSize-1)/max(info.TokensPerBlock, 1)+1
}

// Run serves until a drain has finished or ctx ends. The end of ctx stops the
// node without a drain, which peers handle as a crash.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.environment.start(ctx)
	stopPublisher := n.GetHistory().StartPublisher(n.config.Directory.NewHistoryWriter(n.config.Session.Self.ID, history.Window))
	defer stopPublisher()

	var tasks sync.WaitGroup
	tasks.Go(func() { n.config.Directory.Register(ctx, n.config.Session.Self, n.setRegistration) })
	tasks.Go(func() { n.watchMembers(ctx) })
	tasks.Go(func() { n.watchRetention(ctx) })
	tasks.Go(func() { n.events.runLogger(ctx) })
	tasks.Go(func() { n.publishUsage(ctx) })
	tasks.Go(func() { n.trimStore(ctx) })
	if n.storeGuard != nil {
		tasks.Go(func() { n.storeGuard.Run(ctx) })
	}

	var err error
	select {
	case <-ctx.Done():
	case <-n.drain.started:
		err = n.waitUntilDrained(ctx)
	}

	n.driver.Close()
	cancel()
	isStoreIdle := n.environment.stop()
	tasks.Wait()
	if err == nil && isStoreIdle { // A stuck engine call or disk job may still use its blocks.
		err = n.store.Close()
	}
	if n.cacheFile != nil && isStoreIdle {
		err = errors.Join(err, n.cacheFile.Close())
	}
	return errors.Join(err, n.events.usage.Flush())
}

func (n *Node) setRegistration(registration wire.Registration, validUntil time.Time) {
	n.driver.Update(func(now clock.Monotonic) {
		n.registration = registration
		n.host.SetRegistration(now, registration, now.Add(max(time.Until(validUntil), 0)))
	})
}

func (n *Node) setMembers(members []*wire.Member) {
	if n.storeGuard != nil {
		n.storeGuard.SetMembers(members)
	}
	n.environment.SetMembers(members)
	n.driver.Update(func(now clock.Monotonic) {
		n.memberCount = len(members)
		n.host.SetMembers(now, members)
	})
}

func (n *Node) trimStore(ctx context.Context) {
	trimmer := storeTrimmer{store: n.store, memoryBytes: n.config.Session.MemoryBytes}
	for waitForInterval(ctx, trimInterval) {
		if err := trimmer.releasePages(n.GetStats()); err != nil {
			n.config.Logger.Warn("cannot release free block memory", "error", err)
		}
	}
}

// waitForInterval reports whether interval elapsed before ctx ended.
func waitForInterval(ctx context.Context, interval time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(interval):
		return true
	}
}

// GetConfig returns the Host's settings, as New completed them.
func (n *Node) GetConfig() nodeconfig.Config { return n.config.Session }

// IsReady reports whether the node can take a new session.
func (n *Node) IsReady() bool { return n.GetStats().IsReady }

// GetStats returns a summary of the node's state.
func (n *Node) GetStats() (stats host.Stats) {
	n.driver.View(func() { stats = n.host.GetStats() })
	return stats
}

// ListRecentEvents returns the last events about faults and their recovery,
// oldest first. It omits creations, deletions and refusals.
func (n *Node) ListRecentEvents() []RecentEvent { return n.events.listRecent() }
