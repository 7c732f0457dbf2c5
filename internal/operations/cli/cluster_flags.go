package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// launcherFlags are the members' flags whose values the launcher chooses.
var launcherFlags = []string{
	"name", "rack", "listen", "advertise", "admin-listen", "http-listen", "etcd-endpoints", "seed-endpoints",
	"cell", "cluster-name", "tls-dir", "memory", "buddies", "upstream",
}

// minNodeCount nodes give each session its buddy and its standby.
const minNodeCount = 3

// clusterSettings holds the flags that describe a local cluster.
type clusterSettings struct {
	options      cluster.Options
	memory       flags.Size
	set          *pflag.FlagSet
	nodeFlags    []string
	gatewayFlags []string
}

// addClusterFlags adds the flags of "tandem cluster" other than --dir and --port.
func addClusterFlags(set *pflag.FlagSet) *clusterSettings {
	s := &clusterSettings{set: set}
	set.IntVar(&s.options.NodeCount, "nodes", 4, "number of nodes")
	set.IntVar(&s.options.CellCount, "cells", 1, "number of cells among which the nodes are divided")
	set.IntVar(&s.options.RackCount, "racks", 0, "number of racks (default: one for each node)")
	set.IntVar(&s.options.GatewayCount, "gateways", 1, "number of gateways")
	set.IntVar(&s.options.CoordinatorCount, "coordinators", 1, "number of coordinators in each cell")
	set.IntVar(&s.options.BuddyCount, "buddies", 1, "buddies for each session, 1 or 2")
	set.BoolVar(&s.options.TLS, "tls", false, "use mutual TLS between members")
	set.Var(&s.memory, "memory", "memory of each node for blocks and logs, such as 4GiB (default: an equal share of 3/4 of the cgroup's or machine's)")
	set.Var((*flags.List)(&s.options.Upstreams), "upstream", "URLs of running inference servers to protect, which the nodes get in turn")
	s.nodeFlags = s.adoptFlags(newNodeCommand().Flags())
	s.gatewayFlags = s.adoptFlags(newGatewayCommand().Flags())
	return s
}

// adoptFlags adds the flags of a member that are passed on, and returns their names.
func (s *clusterSettings) adoptFlags(memberSet *pflag.FlagSet) (names []string) {
	memberSet.VisitAll(func(flag *pflag.Flag) {
		if slices.Contains(launcherFlags, flag.Name) {
			return
		}
		names = append(names, flag.Name)
		if s.set.Lookup(flag.Name) == nil {
			s.set.AddFlag(flag)
		}
	})
	return names
}

func (s *clusterSettings) buildOptions() (cluster.Options, error) {
	options := s.options
	if options.CellCount == 0 || options.GatewayCount == 0 || options.CoordinatorCount == 0 || options.BuddyCount == 0 {
		return options, fmt.Errorf("cells %d, gateways %d, coordinators %d and buddies %d must each be at least 1",
			options.CellCount, options.GatewayCount, options.CoordinatorCount, options.BuddyCount)
	}
	if !s.set.Changed("nodes") && len(options.Upstreams) > 0 { // Each server gets the same number of nodes.
		options.NodeCount = (minNodeCount + len(options.Upstreams) - 1) / len(options.Upstreams) * len(options.Upstreams)
	}
	if len(options.Upstreams) > options.NodeCount {
		return options, fmt.Errorf("--upstream has %d URLs, but --nodes is only %d", len(options.Upstreams), options.NodeCount)
	}
	options.NodeMemoryBytes = int64(s.memory)
	options.NodeArguments = s.formatArguments(s.nodeFlags)
	options.GatewayArguments = s.formatArguments(s.gatewayFlags)
	return options, nil
}

func (s *clusterSettings) formatArguments(names []string) (arguments []string) {
	for _, name := range names {
		if flag := s.set.Lookup(name); flag.Changed && flag.Value.String() != "" {
			arguments = append(arguments, "--"+name+"="+flag.Value.String())
		}
	}
	return arguments
}
