// Command fleetbench drives three coordinator processes on loopback, over TLS, with the
// directory load of a whole fleet, and prints how long each part takes.
//
//	go run ./internal/directory/fleetbench
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/operations/cli"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	sessionsPerNode = 300 // owned and backed
	nodesPerRack    = 40
	reportInterval  = 30 * time.Second
	// soakFailoverInterval separates the failovers of the final phase.
	soakFailoverInterval = 500 * time.Millisecond
	// outageDuration is how long a lost leader stays down. It exceeds the TTL of
	// a registration, so a member that fails to renew elsewhere is counted.
	outageDuration = 6 * time.Second
)

type options struct {
	memberCount, recordCount, startRate, scatterWidth, repeatCount int
	soakDuration                                                   time.Duration
	scansRecords                                                   bool
	coordinatorFlags                                               string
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
	flag.IntVar(&o.scatterWidth, "scatter-width", 96, "members that take over the sessions of one node")
	flag.IntVar(&o.repeatCount, "repeats", 3, "repetitions of each failover burst")
	flag.DurationVar(&o.soakDuration, "soak", 5*time.Minute, "duration of the final phase, which reports the database size")
	flag.BoolVar(&o.scansRecords, "scan", true, "scan all records before the final phase")
	flag.StringVar(&o.coordinatorFlags, "coordinator-flags", "", "further flags of each coordinator, such as '--max-procs 2'")
	flag.Parse()
	if err := runBenchmark(o); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func runBenchmark(o options) error {
	if min(o.memberCount, o.startRate, o.scatterWidth) < 1 || o.recordCount < sessionsPerNode*nodesPerRack {
		return fmt.Errorf("-members, -start-rate and -scatter-width must be positive, and -records at least %d", sessionsPerNode*nodesPerRack)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var etcd etcdCluster
	defer etcd.stop()
	if err := etcd.start(ctx, strings.Fields(o.coordinatorFlags)); err != nil {
		return err
	}
	f := newFleet(ctx)
	defer f.stop()

	if err := f.measurePhase(fmt.Sprintf("%d members register and see each other", o.memberCount), func() error {
		return f.startMembers(directory.Config{Endpoints: etcd.endpoints, TLS: etcd.tlsConfig}, o.memberCount)
	}); err != nil {
		return err
	}
	if err := f.measurePhase(fmt.Sprintf("create %d records", o.recordCount), func() error { return f.createRecords(o.recordCount) }); err != nil {
		return err
	}
	f.workers.Go(func() { f.startAndEndSessions(o.startRate) })
	if err := f.measurePhase("session starts alone", func() error { return sleepFor(ctx, 10*time.Second) }); err != nil {
		return err
	}
	if err := measureFailovers(ctx, o, f, &etcd); err != nil {
		return err
	}
	if o.scansRecords {
		if err := f.measurePhase("scan all records", func() error { return scanRecords(ctx, f) }); err != nil {
			return err
		}
	}
	for range o.soakDuration / reportInterval {
		leader, err := etcd.waitForLeader(ctx)
		if err != nil {
			return err
		}
		label := fmt.Sprintf("soak: file %d MB, in use %d MB", leader.status.DbSize/1e6, leader.status.DbSizeInUse/1e6)
		if err := f.measurePhase(label, func() error { return repeatNodeFailovers(o, f) }); err != nil {
			return err
		}
	}
	return nil
}

func measureFailovers(ctx context.Context, o options, f *fleet, etcd *etcdCluster) error {
	for _, failure := range []struct {
		name         string
		nodeCount    int
		leaderSignal syscall.Signal // signal 0 has no effect
	}{
		{"node", 1, 0},
		{"node, leader killed", 1, syscall.SIGKILL},
		{"rack", nodesPerRack, 0},
		{"rack, leader killed", nodesPerRack, syscall.SIGKILL},
		{"rack, leader frozen", nodesPerRack, syscall.SIGSTOP},
	} {
		sessionCount, clientCount := failure.nodeCount*sessionsPerNode, min(failure.nodeCount*o.scatterWidth, o.memberCount)
		for range o.repeatCount {
			runtime.GC() // a collection during the burst would delay all members at once
			leader, err := etcd.waitForLeader(ctx)
			if err != nil {
				return err
			}
			if err := f.measurePhase(fmt.Sprintf("%s: %d swaps, %d clients", failure.name, sessionCount, clientCount), func() error {
				return errors.Join(leader.process.Signal(failure.leaderSignal), f.failOver(sessionCount, clientCount))
			}); err != nil {
				return err
			}
			if failure.leaderSignal != 0 {
				err = errors.Join(sleepFor(ctx, outageDuration), leader.restart())
			}
			if err := errors.Join(err, sleepFor(ctx, time.Second)); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatNodeFailovers fails over one node after another for reportInterval, so
// that some failovers coincide with each part of a compaction.
func repeatNodeFailovers(o options, f *fleet) error {
	var longest time.Duration
	for end := time.Now().Add(reportInterval); time.Now().Before(end); {
		start := time.Now()
		if err := f.failOver(sessionsPerNode, min(o.scatterWidth, o.memberCount)); err != nil {
			return err
		}
		longest = max(longest, time.Since(start))
		if err := sleepFor(f.lifetime, soakFailoverInterval); err != nil {
			return err
		}
	}
	fmt.Printf("longest failover of a node: %d ms\n", longest.Milliseconds())
	return nil
}

func scanRecords(ctx context.Context, f *fleet) error {
	visitCount := 0
	if err := f.members[0].client.ScanRecords(ctx, func(string, wire.Record) { visitCount++ }); err != nil {
		return err
	}
	if visitCount < f.recordCount {
		return fmt.Errorf("the scan visited %d of %d records", visitCount, f.recordCount)
	}
	return nil
}
