// Command fleet simulates thousands of production state machines at full session
// sizes, and reports how they share the work after each kind of failure.
//
//	go run ./internal/testtools/sim/fleet -nodes 200 -racks 10 crash rack
//
// Blocks have no bytes, the engine takes no time, and one simulated token stands
// for -token-scale real ones. Time advances in steps of a millisecond, which is
// also the network's delay. The result does not depend on the number of cores.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/session"
)

type options struct {
	nodeCount, rackCount, streamsPerNode int
	contextTokens, tokenScale, timeScale int
	directoryRate                        int
	restartInterval                      time.Duration
	config                               session.Config
}

func parseOptions(flags *flag.FlagSet, arguments []string) (options, error) {
	o := options{config: session.NewDefaultConfig()}
	flags.IntVar(&o.nodeCount, "nodes", 2000, "number of nodes")
	flags.IntVar(&o.rackCount, "racks", 50, "number of racks")
	flags.IntVar(&o.streamsPerNode, "streams", 150, "running sessions for each node")
	flags.IntVar(&o.contextTokens, "context", 100_000, "real tokens in each context")
	flags.IntVar(&o.tokenScale, "token-scale", 16, "real tokens for each simulated token; the defaults need GOMEMLIMIT=46GiB")
	flags.IntVar(&o.timeScale, "time-scale", 1, "factor by which the link and the streams outrun the protocol's timers; it shortens a run, and overstates delays in recovery")
	flags.IntVar(&o.directoryRate, "directory-rate", 20_000, "requests that the directory answers in a second")
	flags.DurationVar(&o.restartInterval, "restart-interval", 30*time.Second, "time that started nodes have to take load, in return and restart-fleet")
	flags.IntVar(&o.config.ScatterWidth, "scatter-width", o.config.ScatterWidth, "as for tandem node")
	flags.IntVar(&o.config.BuddyCount, "buddies", o.config.BuddyCount, "as for tandem node")
	flags.Float64Var(&o.config.LinkGbps, "link-gbps", o.config.LinkGbps, "as for tandem node")
	flags.Float64Var(&o.config.TokenRate, "token-rate", o.config.TokenRate, "as for tandem node, in real tokens")
	flags.BoolVar(&o.config.HoldUntilCopied, "hold-until-copied", false, "as for tandem node")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	if min(o.nodeCount, o.rackCount, o.streamsPerNode, o.contextTokens, o.tokenScale, o.timeScale) < 1 {
		return o, errors.New("nodes, racks, streams, context, token-scale and time-scale must be positive")
	}
	for _, name := range flags.Args() {
		if scenarios[name] == nil {
			return o, fmt.Errorf("scenario %q is not one of %v", name, slices.Sorted(maps.Keys(scenarios)))
		}
	}
	o.config.Engine = engine.Info{
		Models: []string{fake.Model}, BlockSize: fake.DefaultBlockSize * o.tokenScale, TokensPerBlock: fake.TokensPerBlock, ExactRebuild: true,
	}
	o.config.TokenRate *= float64(o.timeScale) / float64(o.tokenScale)
	o.config.LinkGbps *= float64(o.timeScale)
	o.restartInterval /= time.Duration(o.timeScale)
	o.config.MemoryBytes = int64(1+o.config.BuddyCount) * 128 << 30
	return o, o.config.Validate()
}

func main() {
	log.SetFlags(0)
	o, err := parseOptions(flag.CommandLine, os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	f := newFleet(o)
	fmt.Println(f.measureSteadyState())
	for _, name := range flag.Args() {
		fmt.Printf("%s: %v\n", name, f.runScenario(name))
		fmt.Println(f.measureSteadyState())
	}
}
