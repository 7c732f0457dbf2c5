package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/tuning"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Limits of one local cluster, which keep its ports within the reserved range.
const (
	maxNodeCount        = 4000
	maxCellCount        = 100
	maxGatewayCount     = 500
	maxCoordinatorCount = 9
)

// Options describes a cluster to start.
type Options struct {
	// Executable is the absolute path of the tandem binary; the default is the
	// running program.
	Executable string
	// Directory receives the manifest, logs, certificates and etcd data.
	Directory string
	NodeCount int
	// CellCount defaults to 1. Each cell has CoordinatorCount coordinators, and consecutive nodes.
	CellCount int
	// RackCount defaults to NodeCount. Node i is in rack i mod RackCount.
	RackCount int
	// GatewayCount and CoordinatorCount default to 1.
	GatewayCount     int
	CoordinatorCount int
	// Port is the HTTP port of the first gateway; the others follow it. 0 picks
	// free ports.
	Port int
	// TLS enables mutual TLS between members.
	TLS bool
	// BuddyCount is each node's --buddies; the default is 1.
	BuddyCount int
	// NodeMemoryBytes is each node's --memory. The default divides the default of
	// a single node by NodeCount.
	NodeMemoryBytes int64
	// Upstreams are given to the nodes in turn, as their --upstream.
	Upstreams []string
	// NodeArguments and GatewayArguments are appended to the members' commands.
	NodeArguments    []string
	GatewayArguments []string
	// ConfigureMember, if set, may change member.Command, for example to route its
	// traffic through a proxy. It is called for each member once the manifest
	// holds all addresses, before any process starts.
	ConfigureMember func(manifest *Manifest, member *Member) error
	// OnExit, if set, is called when a member exits before Stop, on its own goroutine.
	OnExit func(member *Member, state *os.ProcessState)
}

func (o *Options) applyDefaults() (err error) {
	o.RackCount = cmp.Or(o.RackCount, o.NodeCount)
	o.CellCount = cmp.Or(o.CellCount, 1)
	o.BuddyCount = cmp.Or(o.BuddyCount, 1)
	o.GatewayCount = cmp.Or(o.GatewayCount, 1)
	o.CoordinatorCount = cmp.Or(o.CoordinatorCount, 1)
	if err := o.validate(); err != nil {
		return err
	}
	if o.NodeMemoryBytes == 0 {
		total, err := flags.GetDefaultMemory()
		if err != nil {
			return err
		}
		o.NodeMemoryBytes = int64(total) / int64(o.NodeCount)
	}
	if o.Executable == "" {
		if o.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}

func (o *Options) validate() error {
	if o.Directory == "" {
		return errors.New("dir must not be empty")
	}
	if minimum := o.CellCount * (1 + o.BuddyCount); o.CellCount > 1 && o.NodeCount < minimum {
		return fmt.Errorf("nodes %d must be at least %d, so that each of %d cells has an owner and its buddies", o.NodeCount, minimum, o.CellCount)
	}
	return cmp.Or(
		checkRange("cells", o.CellCount, 1, maxCellCount),
		checkRange("nodes", o.NodeCount, 1, maxNodeCount),
		checkRange("racks", o.RackCount, 1, maxNodeCount),
		checkRange("gateways", o.GatewayCount, 1, maxGatewayCount),
		checkRange("coordinators", o.CoordinatorCount, 1, maxCoordinatorCount),
		checkRange("port", o.Port, 0, math.MaxUint16-o.GatewayCount+1),
	)
}

func checkRange(name string, value, minimum, maximum int) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s %d must be from %d to %d", name, value, minimum, maximum)
	}
	return nil
}

// planMembers fills c.Manifest with the addresses and commands of all members.
func (c *Cluster) planMembers() error {
	if c.options.TLS {
		c.TLSDirectory = filepath.Join(c.Directory, "tls")
		if err := certs.Issue(c.TLSDirectory, nil); err != nil {
			return err
		}
	}
	// Gateways come first, so that no random port equals one of their fixed ports.
	if err := c.planGateways(); err != nil {
		return err
	}
	for id := range wire.CellID(c.options.CellCount) {
		if err := c.planCoordinators(id); err != nil {
			return err
		}
	}
	c.planNodes()
	if err := c.ports.Err(); err != nil {
		return err
	}
	for _, member := range c.Gateways {
		member.SetFlag("etcd-endpoints", strings.Join(c.EtcdEndpoints, ","))
		if len(c.SeedEndpoints) > 0 {
			member.SetFlag("seed-endpoints", strings.Join(c.SeedEndpoints, ","))
		}
	}
	if c.options.ConfigureMember != nil {
		for _, member := range c.ListMembers() {
			if err := c.options.ConfigureMember(&c.Manifest, member); err != nil {
				return fmt.Errorf("configure %s: %w", member.Name, err)
			}
		}
	}
	return nil
}

func hasFlag(arguments []string, name string) bool {
	return slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--"+name) })
}

func (c *Cluster) planGateways() error {
	scheme := "http://"
	if hasFlag(c.options.GatewayArguments, "https-cert") {
		scheme = "https://"
	}
	addresses := make([]string, c.options.GatewayCount)
	for index := range addresses {
		if c.options.Port == 0 {
			addresses[index] = c.ports.ReserveAddress()
			continue
		}
		addresses[index] = formatAddress(c.options.Port + index)
		if err := c.ports.lockAddress(addresses[index]); err != nil {
			return fmt.Errorf("port %d is not available (--port 0 picks a free one): %w", c.options.Port+index, errors.Unwrap(err))
		}
	}
	for index, address := range addresses {
		member := c.newMember("gateway", index)
		member.URL = scheme + address
		member.SetFlag("http-listen", address)
		member.Command = append(member.Command, c.options.GatewayArguments...)
		c.Gateways = append(c.Gateways, member)
	}
	return nil
}

func (c *Cluster) planCoordinators(id wire.CellID) error {
	firstIndex := len(c.Coordinators)
	var peers []string
	for index := range c.options.CoordinatorCount {
		member := c.newMember("coordinator", firstIndex+index)
		c.assignCell(member, id)
		member.PeerAddress = c.ports.ReserveAddress()
		member.SetFlag("peer-listen", member.PeerAddress)
		// An earlier cluster's data names only dead members and their old ports.
		dataDirectory := filepath.Join(c.Directory, member.Name+".etcd")
		if err := os.RemoveAll(dataDirectory); err != nil {
			return err
		}
		member.SetFlag("data-dir", dataDirectory)
		peers = append(peers, member.Name+"="+member.PeerAddress)
		if id == 0 {
			c.EtcdEndpoints = append(c.EtcdEndpoints, member.Address)
		} else {
			c.SeedEndpoints = append(c.SeedEndpoints, member.Address)
		}
		c.Coordinators = append(c.Coordinators, member)
	}
	for _, member := range c.Coordinators[firstIndex:] {
		member.SetFlag("initial-cluster", strings.Join(peers, ","))
	}
	return nil
}

func (c *Cluster) planNodes() {
	for index := range c.options.NodeCount {
		member := c.newMember("node", index)
		c.assignCell(member, wire.CellID(index*c.options.CellCount/c.options.NodeCount))
		member.SetFlag("etcd-endpoints", strings.Join(c.ListEndpoints(member.Cell), ","))
		member.Rack = fmt.Sprintf("rack-%d", index%c.options.RackCount)
		member.SetFlag("rack", member.Rack)
		member.SetFlag("buddies", fmt.Sprint(c.options.BuddyCount))
		member.SetFlag("memory", fmt.Sprint(c.options.NodeMemoryBytes))
		if c.options.hasNodeFlag("--model") && !c.options.hasNodeFlag("--llama-threads") {
			member.SetFlag("llama-threads", fmt.Sprint(tuning.GetDefaultThreadCount(c.options.NodeCount)))
		}
		if upstreams := c.options.Upstreams; len(upstreams) > 0 {
			member.SetFlag("upstream", upstreams[index%len(upstreams)])
		}
		if hasFlag(c.options.NodeArguments, "cache-size") && !hasFlag(c.options.NodeArguments, "cache-dir") {
			member.SetFlag("cache-dir", filepath.Join(c.Directory, member.Name+".cache"))
		}
		member.Command = append(member.Command, c.options.NodeArguments...)
		c.Nodes = append(c.Nodes, member)
	}
}

func (c *Cluster) newMember(subcommand string, index int) *Member {
	name := fmt.Sprintf("%s-%d", subcommand, index)
	adminAddress := c.ports.ReserveAddress()
	member := &Member{
		Name:     name,
		AdminURL: "http://" + adminAddress,
		Address:  c.ports.ReserveAddress(),
		LogPath:  filepath.Join(c.Directory, name+".log"),
		Command:  []string{c.options.Executable, subcommand},
	}
	member.SetFlag("name", name)
	member.SetFlag("listen", member.Address)
	member.SetFlag("admin-listen", adminAddress)
	member.SetFlag(flags.LauncherLock, c.lock.Path())
	if c.TLSDirectory != "" {
		member.SetFlag("tls-dir", c.TLSDirectory)
	}
	return member
}
