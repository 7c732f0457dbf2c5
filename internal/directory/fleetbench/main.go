// Command fleetbench drives three coordinator processes on loopback, over TLS, with the
// directory load of a whole fleet, and prints how long each part takes.
//
//	go run ./internal/directory/fleetbench
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/operations/cli"
)

type options struct {
	memberCount, recordCount, startRate, scatterWidth, rackNodeCount, repeatCount int
	scenarios, coordinatorFlags                                                   string
	isFailureSilent, isSurvivorStarved                                            bool
	prepareTime                                                                   time.Duration
	overloadClientCount                                                           int
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "coordinator" {
		if cli.NewCommand().Execute() != nil {
			os.Exit(1)
		}
		return
	}
	var o options
	flag.IntVar(&o.memberCount, "members", 2000, "members that register and watch the membership")
	flag.IntVar(&o.recordCount, "records", 1_000_000, "idle session records")
	flag.IntVar(&o.startRate, "start-rate", 2000, "sessions that start, and end, each second")
	flag.IntVar(&o.scatterWidth, "scatter-width", 16, "members that take over the sessions of one node")
	flag.IntVar(&o.rackNodeCount, "rack-nodes", 40, "nodes that fail with a rack")
	flag.DurationVar(&o.prepareTime, "prepare-time", 20*time.Millisecond, "period over which the swaps of one failure are spread")
	flag.IntVar(&o.overloadClientCount, "overload-clients", 50_000, "clients that create sessions at once in the overload scenario")
	flag.BoolVar(&o.isFailureSilent, "silent", false, "nodes become silent instead of crashing, so each member first reads one record")
	flag.BoolVar(&o.isSurvivorStarved, "starved", false, "after the loss of the leader, one of the other coordinators runs only a third of the time")
	flag.IntVar(&o.repeatCount, "repeats", 3, "repetitions of each scenario")
	flag.StringVar(&o.scenarios, "scenarios", allScenarios, "scenarios to run, in this order")
	flag.StringVar(&o.coordinatorFlags, "coordinator-flags", "", "further flags of each coordinator, such as '--max-procs 2'")
	flag.Parse()
	if err := runBenchmark(o); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func runBenchmark(o options) error {
	if min(o.memberCount, o.startRate, o.scatterWidth, o.rackNodeCount) < 1 || o.recordCount < sessionsPerNode*o.rackNodeCount {
		return fmt.Errorf("-members, -start-rate, -scatter-width and -rack-nodes must be positive, and -records at least %d", sessionsPerNode*o.rackNodeCount)
	}
	for name := range strings.SplitSeq(o.scenarios, ",") {
		if scenarios[name] == nil {
			return fmt.Errorf("-scenarios has %q, expected some of %s", name, allScenarios)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var etcd etcdCluster
	defer etcd.stop()
	if err := etcd.start(ctx, strings.Fields(o.coordinatorFlags)); err != nil {
		return err
	}
	f := newFleet(ctx)
	f.prepareTime = o.prepareTime
	f.isFailureSilent = o.isFailureSilent
	defer f.stop()

	if err := f.measurePhase(fmt.Sprintf("%d members register and see each other", o.memberCount), func() error {
		return f.startMembers(directory.Config{Endpoints: etcd.endpoints, TLS: etcd.tlsConfig}, o.memberCount, o.rackNodeCount)
	}); err != nil {
		return err
	}
	if err := f.measurePhase(fmt.Sprintf("create %d records", o.recordCount), func() error { return f.createRecords(o.recordCount) }); err != nil {
		return err
	}
	f.workers.Go(func() { f.startAndEndSessions(o.startRate) })
	b := &benchmark{options: o, fleet: f, etcd: &etcd}
	for name := range strings.SplitSeq(o.scenarios, ",") {
		for range o.repeatCount {
			if err := scenarios[name](b, ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
