// Package harness runs fault scenarios on clusters of real processes under load,
// and checks each scenario's history.
package harness

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// Topology is how the members of a cluster are connected.
type Topology int

// The topologies.
const (
	// Proxied routes all traffic through package proxy, so the history has messages.
	Proxied Topology = iota
	// Direct uses plain loopback and permits no partition.
	Direct
	// Namespaces gives each member a network namespace. It implies TLS.
	Namespaces
)

// Config describes a cluster and its load. A zero field selects the default in
// parentheses.
type Config struct {
	Topology         Topology
	NodeCount        int     // (BuddyCount + 3, which outlasts two node faults)
	RackCount        int     // (NodeCount)
	CoordinatorCount int     // (1)
	BuddyCount       int     // (1)
	BlockSize        int     // (256)
	MemoryBytes      int64   // of each node (256 MiB)
	LinkGbps         float64 // (10)
	TLS              bool
	// Layout is the fake engine's (fake.LayoutFull). The recurrent state of fake.LayoutHybrid takes two and a half blocks.
	Layout fake.Layout
	// HasStore gives the nodes and gateways a directory as their --store.
	HasStore bool
	// ShapeLinks limits each node's interface to LinkGbps. It needs Namespaces.
	ShapeLinks bool
	// AdjustableClocks permits Scenario.SetClockOffset. Its first use compiles the
	// binary and all its dependencies again.
	AdjustableClocks bool
	// FaultyEngine runs command faultynode instead of "tandem node".
	FaultyEngine                    bool
	NodeArguments, GatewayArguments []string
	// ReuseConnections lets clients send more requests than the machine has ports.
	ReuseConnections bool
	// WorkerCount is the number of clients that load the cluster during every
	// scenario (8). A negative value means none.
	WorkerCount int
	// Limits is the initial value of each Scenario.Limits.
	Limits history.Limits
}

func (c *Config) applyDefaults() {
	c.BuddyCount = cmp.Or(c.BuddyCount, 1)
	c.NodeCount = cmp.Or(c.NodeCount, c.BuddyCount+3)
	c.BlockSize = cmp.Or(c.BlockSize, 256)
	c.Layout = cmp.Or(c.Layout, fake.LayoutFull)
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 256<<20)
	c.LinkGbps = cmp.Or(c.LinkGbps, 10)
	c.WorkerCount = cmp.Or(c.WorkerCount, 8)
	c.TLS = c.TLS || c.Topology == Namespaces
}

func (c *Config) listLayoutArguments() []string {
	if c.Layout == fake.LayoutFull {
		return nil
	}
	return []string{fmt.Sprint("--fake-layout=", c.Layout), fmt.Sprint("--fake-state-size=", c.BlockSize*5/2)}
}

// GetLinkBudget returns a tenth of the link in bytes a second.
func (c *Config) GetLinkBudget() int { return int(c.LinkGbps * 1e9 / 8 / 10) }

// network connects the members of a cluster in one Topology.
type network interface {
	// configureMember is a cluster.Options.ConfigureMember.
	configureMember(manifest *cluster.Manifest, member *cluster.Member) error
	// setRunning is called before member's process starts, and when it ends.
	setRunning(member *cluster.Member, isRunning bool) error
	dialGateway(ctx context.Context, protocol, address string) (net.Conn, error)
	Cut(paths ...proxy.Path)
	Heal()
	Close()
}

// testCluster is a cluster with the means to observe it.
type testCluster struct {
	*cluster.Cluster
	Config   Config
	Recorder *history.Recorder

	network    network
	directory  *directoryWatcher
	httpClient *http.Client
	// exitStates maps each member that is not running to its *os.ProcessState.
	exitStates sync.Map
}

// startCluster writes the members' logs and data to outputDirectory.
func startCluster(ctx context.Context, config Config, outputDirectory string) (_ *testCluster, err error) {
	config.applyDefaults()
	c := &testCluster{Config: config, Recorder: history.NewRecorder(config.BlockSize, config.GetLinkBudget())}
	c.Recorder.SetLayout(config.Layout)
	if config.Topology == Namespaces {
		c.network = &namespaceNetwork{config: config}
	} else {
		c.network = newLoopbackNetwork(config, c.Recorder)
	}
	defer func() {
		if err != nil {
			c.stop()
		}
	}()
	executable := filepath.Join(binaryDirectory, "tandem")
	if config.AdjustableClocks {
		if executable, err = buildAdjustableClockBinary(); err != nil {
			return nil, err
		}
	}
	c.Cluster, err = cluster.Start(ctx, cluster.Options{
		Executable: executable, Directory: outputDirectory,
		NodeCount: config.NodeCount, RackCount: config.RackCount, GatewayCount: 2, CoordinatorCount: config.CoordinatorCount,
		TLS: config.TLS, NodeMemoryBytes: config.MemoryBytes,
		NodeArguments: append([]string{
			fmt.Sprint("--buddies=", config.BuddyCount), fmt.Sprint("--block-size=", config.BlockSize), fmt.Sprint("--link-gbps=", config.LinkGbps),
		}, slices.Concat(config.listLayoutArguments(), config.NodeArguments)...),
		GatewayArguments: config.GatewayArguments,
		ConfigureMember: func(manifest *cluster.Manifest, member *cluster.Member) error {
			if config.FaultyEngine && slices.Contains(manifest.Nodes, member) {
				member.Command = slices.Replace(member.Command, 0, 2, filepath.Join(binaryDirectory, "faultynode"))
			}
			if config.HasStore && !slices.Contains(manifest.Coordinators, member) {
				member.SetFlag("store", filepath.Join(outputDirectory, "store"))
			}
			if config.AdjustableClocks {
				if err := attachClockFile(outputDirectory, member); err != nil {
					return err
				}
			}
			return c.network.configureMember(manifest, member)
		},
		OnExit: func(member *cluster.Member, state *os.ProcessState) {
			_ = c.network.setRunning(member, false) // Fails only for a start.
			c.exitStates.Store(member, state)
		},
	})
	if err != nil {
		return nil, err
	}

	gatewayNames := map[string]string{}
	for _, gateway := range c.Gateways {
		gatewayNames[gateway.URL] = gateway.Name
	}
	base := &http.Transport{DialContext: c.network.dialGateway, DisableKeepAlives: !config.ReuseConnections, MaxIdleConnsPerHost: 1024}
	c.httpClient = &http.Client{Transport: &history.Transport{Recorder: c.Recorder, Base: base, GatewayNames: gatewayNames}}
	identity, err := certs.LoadIdentity(c.TLSDirectory, slog.Default())
	if err != nil {
		return nil, err
	}
	c.directory, err = watchDirectory(c.EtcdEndpoints, identity.NewClientConfig(), c.Recorder)
	return c, err
}

// getExitState returns nil while member runs.
func (c *testCluster) getExitState(member *cluster.Member) *os.ProcessState {
	value, _ := c.exitStates.Load(member)
	state, _ := value.(*os.ProcessState)
	return state
}

func (c *testCluster) stop() {
	if c.directory != nil {
		c.directory.close()
	}
	if c.Cluster != nil {
		c.Stop()
	}
	c.network.Close()
}
