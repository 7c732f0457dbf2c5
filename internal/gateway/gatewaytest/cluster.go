// Package gatewaytest runs a real cluster inside a test's process, for tests of
// the HTTP APIs.
package gatewaytest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

// BlockSize is the block size of the nodes' fake engine: one byte for each token.
const BlockSize = fake.TokensPerBlock

// Cluster is a coordinator and its nodes. Everything stops when the test ends.
type Cluster struct {
	// Directory is the test's own client.
	Directory *directory.Client
	// LacksRawSupport clears engine.Info.SupportsRaw in the nodes that start afterwards.
	LacksRawSupport bool
	// MissingFeatures are removed from the engine.Info.Features of those nodes.
	MissingFeatures engine.Features
	// LacksVision clears their engine.Info.VisionModels.
	LacksVision bool
	// PrefillRate is the fake.Config.PrefillRate of the nodes that start later.
	PrefillRate float64

	t            testing.TB
	endpoints    []string
	nodeStops    map[string]func()
	gatewayCount int
	store        objectstore.Bucket
	storeName    string
	// FailedRenderCount counts the renderings of FailingMessage.
	FailedRenderCount atomic.Int64
	// log has the lines of all members in JSON.
	log *os.File
}

// Gateway is a running gateway.
type Gateway struct {
	*gateway.Gateway
	URL     string
	Metrics *prometheus.Registry
	// Stopped is closed when Run has returned.
	Stopped <-chan struct{}
}

// StartCluster starts nodeCount nodes, each on its own rack, that generate
// tokenRate tokens a second for each stream. 0 is unpaced.
func StartCluster(t testing.TB, nodeCount int, tokenRate float64, options ...func(*nodeconfig.Config)) *Cluster {
	c := &Cluster{t: t, endpoints: coordinatortest.Start(t), nodeStops: map[string]func(){}}
	var err error
	c.log, err = os.Create(filepath.Join(t.TempDir(), "members.log"))
	c.checkError(err)
	t.Cleanup(func() { c.log.Close() })
	c.Directory = c.openDirectory()
	for index := range nodeCount {
		c.StartNode(index, tokenRate, options...)
	}
	return c
}

// StartNode starts the node with index. If options set Self.Fingerprint, its engine has those weights.
func (c *Cluster) StartNode(index int, tokenRate float64, options ...func(*nodeconfig.Config)) {
	listener := c.listenOnLoopback()
	config := nodeconfig.NewDefaultConfig()
	config.Self = wire.Member{Name: fmt.Sprint("node-", index), Rack: fmt.Sprint("rack-", index), Address: listener.Addr().String(), Store: c.storeName}
	config.MemoryBytes, config.TokenRate = 64<<20, tokenRate
	config.SuspectTimeout = time.Second // A stall of the host should cause no failover that a test has not asked for.
	for _, configure := range options {
		configure(&config)
	}
	instance, err := fake.New(fake.Config{BlockSize: BlockSize, PrefillRate: c.PrefillRate})
	c.checkError(err)
	member, err := node.New(node.Config{
		Session: config, Engine: fingerprintEngine{poisonableEngine{instance, &c.FailedRenderCount, !c.LacksRawSupport, c.MissingFeatures, c.LacksVision}, config.Self.Fingerprint}, Directory: c.openDirectory(), Listener: listener,
		Logger: c.newLogger(config.Self.Name), Registerer: prometheus.NewRegistry(), Store: c.store,
	})
	c.checkError(err)
	c.nodeStops[config.Self.Name], _ = c.runMember(member.Run)
}

// StartGateway starts a gateway and waits until it can use every node.
// configure, if not nil, may change its settings first.
func (c *Cluster) StartGateway(configure func(*gateway.Config)) *Gateway {
	name, listener, metrics := fmt.Sprint("gateway-", c.gatewayCount), c.listenOnLoopback(), prometheus.NewRegistry()
	c.gatewayCount++
	config := gateway.Config{
		Self:  wire.Member{ID: wire.MemberID(rand.Uint64() | 1), Name: name, Address: listener.Addr().String(), Store: c.storeName},
		Store: c.store, IdleTimeout: time.Hour, ResidentTimeout: time.Hour,
		Cells: c.openCells(), Listener: listener, HTTPListener: c.listenOnLoopback(),
		DrainTimeout: gateway.DefaultDrainTimeout, Logger: c.newLogger(name), Registerer: metrics,
	}
	if configure != nil {
		configure(&config)
	}
	member, err := gateway.New(config)
	c.checkError(err)
	_, stopped := c.runMember(member.Run)
	WaitUntil(c.t, name+" can use every node", func() bool {
		stats := member.GetStats()
		return stats.IsRegistered && stats.ReadyNodes == len(c.nodeStops)
	})
	return &Gateway{Gateway: member, URL: "http://" + config.HTTPListener.Addr().String(), Metrics: metrics, Stopped: stopped}
}

// CrashNodes stops the named nodes at the same time, without a drain, and reports their exits as their companions would.
func (c *Cluster) CrashNodes(names ...string) {
	client := c.openDirectory()
	roster, err := client.ReadRoster(c.t.Context())
	c.checkError(err)
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(c.nodeStops[name])
		delete(c.nodeStops, name)
	}
	group.Wait()
	for _, member := range roster.Members {
		if slices.Contains(names, member.Name) {
			WaitUntil(c.t, "etcd has the exit of "+member.Name, func() bool { return client.MarkExited(c.t.Context(), member) == nil })
		}
	}
}

// WaitForLog waits until a member has logged a JSON line that contains text.
func (c *Cluster) WaitForLog(text string) {
	c.t.Helper()
	WaitUntil(c.t, "a log line has "+text, func() bool { return bytes.Contains(c.readLog(), []byte(text)) })
}

// ListBilledTurns returns what "tandem usage --json" would print now.
func (c *Cluster) ListBilledTurns() []usage.Line {
	var period usage.Period
	_, err := period.ReadLog(bytes.NewReader(c.readLog()))
	c.checkError(err)
	return period.ListLines()
}

func (c *Cluster) readLog() []byte {
	content, err := os.ReadFile(c.log.Name())
	c.checkError(err)
	return content
}

// WaitUntil fails the test unless condition becomes true within a minute.
var WaitUntil = polling.NewWaiter(time.Minute)

func (c *Cluster) runMember(run func(context.Context) error) (stop func(), stopped <-chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil {
			c.t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	c.t.Cleanup(stop)
	return stop, done
}

func (c *Cluster) openDirectory() *directory.Client { return c.openCells().GetFirstClient() }

func (c *Cluster) openCells() *directory.CellSet {
	cells, err := directory.OpenCellSet(directory.Config{Endpoints: c.endpoints})
	c.checkError(err)
	c.t.Cleanup(cells.Close)
	return cells
}

func (c *Cluster) listenOnLoopback() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.checkError(err)
	return listener
}

func (c *Cluster) newLogger(name string) *slog.Logger {
	fileHandler := slog.NewJSONHandler(c.log, &slog.HandlerOptions{Level: slog.LevelDebug})
	return slog.New(slog.NewMultiHandler(slog.NewTextHandler(c.t.Output(), nil), fileHandler)).With("member", name)
}

func (c *Cluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
