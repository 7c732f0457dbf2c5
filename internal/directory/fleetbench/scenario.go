package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	sessionsPerNode = 300 // owned and backed
	// outageDuration is how long a lost leader stays down. It exceeds the TTL of
	// a registration, so a member that fails to renew elsewhere is counted.
	outageDuration = 8 * time.Second
	// observationTime is the length of a phase that has no end of its own.
	observationTime = 10 * time.Second

	allScenarios = "starts,node,rack,idle,killed-leader,frozen-leader,scan,compaction,overload"
)

var scenarios = map[string]func(*benchmark, context.Context) error{
	"starts":        (*benchmark).measureStarts,
	"node":          func(b *benchmark, _ context.Context) error { return b.measureBurst("node", 1, nil) },
	"rack":          func(b *benchmark, _ context.Context) error { return b.measureBurst("rack", b.rackNodeCount, nil) },
	"idle":          (*benchmark).measureIdleFailover,
	"killed-leader": (*benchmark).measureKilledLeader,
	"frozen-leader": (*benchmark).measureFrozenLeader,
	"scan":          (*benchmark).measureScan,
	"compaction":    (*benchmark).measureCompaction,
	"overload":      (*benchmark).measureOverload,
}

// benchmark runs scenarios on a fleet that starts and ends sessions all the time.
type benchmark struct {
	options
	fleet *fleet
	etcd  *etcdCluster
}

func (b *benchmark) measureStarts(ctx context.Context) error {
	sessionCount := b.startRate * int(observationTime.Seconds())
	return b.measureCPU("session starts alone", sessionCount, func() error { return sleepFor(ctx, observationTime) })
}

// measureCPU measures phase, and prints the CPU time for each of its sessions.
func (b *benchmark) measureCPU(label string, sessionCount int, phase func() error) error {
	before := b.etcd.readCPUTimes()
	if err := b.fleet.measurePhase(label, phase); err != nil {
		return err
	}
	times := b.etcd.readCPUTimes()
	for index := range times {
		times[index] = 1e6 * max(times[index]-before[index], 0) / float64(sessionCount)
	}
	fmt.Printf("  CPU for each session: coordinators %.0f µs, members %.0f µs\n", times[1:], times[0])
	return nil
}

// measureBurst fails over the sessions of nodeCount nodes. injectFault may be nil.
func (b *benchmark) measureBurst(name string, nodeCount int, injectFault func() error) error {
	sessionCount := nodeCount * sessionsPerNode
	clientCount := min(nodeCount*b.scatterWidth, b.memberCount)
	time.Sleep(time.Second)
	runtime.GC() // a collection during the burst would delay all members at once
	if injectFault != nil {
		if err := injectFault(); err != nil {
			return err
		}
	}
	return b.measureCPU(fmt.Sprintf("%s: %d swaps, %d clients", name, sessionCount, clientCount), sessionCount, func() error {
		return b.fleet.failOverRandom(sessionCount, clientCount)
	})
}

func (b *benchmark) measureLeaderLoss(ctx context.Context, name string, signal syscall.Signal) (*coordinatorProcess, error) {
	leader, err := b.etcd.waitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	survivorIndex := (slices.Index(b.etcd.coordinators, leader) + 1) % coordinatorCount
	burst, endBurst := context.WithCancel(ctx)
	var starvation errgroup.Group
	err = b.measureBurst(name, b.rackNodeCount, func() error {
		if b.isSurvivorStarved {
			starvation.Go(func() error { return b.etcd.coordinators[survivorIndex].starveUntilDone(burst) })
		}
		return leader.process.Signal(signal)
	})
	endBurst()
	if err := errors.Join(err, starvation.Wait()); err != nil {
		return nil, err
	}
	status, err := b.etcd.client.Status(ctx, b.etcd.endpoints[survivorIndex])
	if err != nil {
		return nil, err
	}
	fmt.Printf("  elections: %d\n", status.RaftTerm-leader.status.RaftTerm)
	return leader, sleepFor(ctx, outageDuration)
}

func (b *benchmark) measureKilledLeader(ctx context.Context) error {
	leader, err := b.measureLeaderLoss(ctx, "rack, leader killed", syscall.SIGKILL)
	if err != nil {
		return err
	}
	return leader.restart()
}

func (b *benchmark) measureFrozenLeader(ctx context.Context) error {
	leader, err := b.measureLeaderLoss(ctx, "rack, leader frozen", syscall.SIGSTOP)
	if err != nil {
		return err
	}
	return b.fleet.measurePhase("the leader resumes", func() error {
		return errors.Join(leader.process.Signal(syscall.SIGCONT), sleepFor(ctx, observationTime))
	})
}

// measureIdleFailover models the crash of one of five nodes that hold all records.
// Running sessions fail over again and again, first alone and then beside the idle ones.
func (b *benchmark) measureIdleFailover(ctx context.Context) error {
	const survivorCount, runningCount = 4, 160
	survivors := b.fleet.members[:min(survivorCount, b.memberCount)]
	idleCount := b.recordCount * 2 / (survivorCount + 1)
	failOverRunning := func() error { return b.fleet.failOverRange(survivors, idleCount, runningCount, true) }
	if err := b.repeatFailover("running sessions alone", 100*time.Millisecond, failOverRunning, func() error { return sleepFor(ctx, 2*time.Second) }); err != nil {
		return err
	}
	return b.repeatFailover(fmt.Sprintf("idle: %d swaps, %d clients", idleCount, len(survivors)), 100*time.Millisecond, failOverRunning, func() error {
		return b.fleet.failOverRange(survivors, 0, idleCount, false)
	})
}

// measureCompaction fails over one node after another during a whole compaction.
func (b *benchmark) measureCompaction(ctx context.Context) error {
	leader, err := b.etcd.waitForLeader(ctx)
	if err != nil {
		return err
	}
	label := fmt.Sprintf("compaction: file %d MB, in use %d MB", leader.status.DbSize/1e6, leader.status.DbSizeInUse/1e6)
	return b.repeatNodeFailover(label, func() error { return b.etcd.compactHistory(ctx, leader.status.Header.Revision) })
}

func (b *benchmark) repeatNodeFailover(label string, phase func() error) error {
	failOverNode := func() error { return b.fleet.failOverRandom(sessionsPerNode, min(b.scatterWidth, b.memberCount)) }
	return b.repeatFailover(label, 250*time.Millisecond, failOverNode, phase)
}

// repeatFailover measures phase, and meanwhile times calls of failOver that are interval apart.
func (b *benchmark) repeatFailover(label string, interval time.Duration, failOver, phase func() error) error {
	ctx, cancel := context.WithCancel(b.fleet.lifetime)
	var durations []time.Duration
	var group errgroup.Group
	group.Go(func() error {
		for {
			start := time.Now()
			err := failOver()
			durations = append(durations, time.Since(start).Round(100*time.Microsecond))
			if err != nil || sleepFor(ctx, interval) != nil {
				return err
			}
		}
	})
	err := b.fleet.measurePhase(label, phase)
	cancel()
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	first := durations[0]
	slices.Sort(durations)
	fmt.Printf("  %d urgent failovers: first %v, median %v, longest %v\n", len(durations), first, durations[len(durations)/2], slices.Max(durations))
	return nil
}

func (b *benchmark) measureScan(ctx context.Context) error {
	return b.fleet.measurePhase("scan all records", func() error {
		visitCount := 0
		if err := b.fleet.members[0].client.ScanRecords(ctx, func(string, wire.Record) { visitCount++ }); err != nil {
			return err
		}
		if visitCount < b.recordCount {
			return fmt.Errorf("the scan visited %d of %d records", visitCount, b.recordCount)
		}
		return nil
	})
}
