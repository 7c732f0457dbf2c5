package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// drainGracePeriod follows Config.DrainTimeout, for the last handovers.
	drainGracePeriod  = 3 * time.Second
	drainPollInterval = 20 * time.Millisecond
	drainLogInterval  = time.Second
	// drainStallTimeout is the time without progress after which a drain is reported.
	drainStallTimeout = 10 * time.Second
	// drainProgressTimeout is the time without progress that ends a drain without Config.DrainTimeout.
	// A forced move leaves a session short of a copy of its blocks, so that the next drain
	// or crash can pause it for a prefill. No fixed duration suits all amounts of blocks.
	drainProgressTimeout = 5 * time.Minute
)

// drainState is safe for concurrent use.
type drainState struct {
	once      sync.Once
	started   chan struct{} // closed by Drain
	isStalled atomic.Bool
}

// Drain starts moving the node's sessions to other nodes, after which Run
// returns. It does not wait, and further calls do nothing.
func (n *Node) Drain() { n.drain.once.Do(func() { close(n.drain.started) }) }

// CheckDrainProgress returns an error while a drain cannot move its sessions.
func (n *Node) CheckDrainProgress() error {
	if n.drain.isStalled.Load() {
		return fmt.Errorf("drain has moved no session for %v; it needs %d other ready nodes with the same engine and free memory", drainStallTimeout, 1+n.config.Session.BuddyCount)
	}
	return nil
}

// watchMembers passes the membership to the Host until ctx ends. It drains the node once
// another process has taken its name, because no operator could see or drain it afterwards.
func (n *Node) watchMembers(ctx context.Context) {
	self, wasListed := &n.config.Session.Self, false
	var resetCount int
	n.config.Directory.WatchMembership(ctx, func(current directory.Membership) {
		members := current.Members
		if current.ResetCount != resetCount { // Another node under this name may now be a predecessor.
			resetCount, wasListed = current.ResetCount, false
		}
		n.setMembers(members)
		index := slices.IndexFunc(members, func(member *wire.Member) bool { return member.Kind == self.Kind && member.Name == self.Name })
		if index < 0 {
			return
		}
		isListed := members[index].ID == self.ID
		if wasListed && !isListed {
			n.config.Logger.Warn("draining because another node has registered under this name", "successor", members[index].Address)
			n.Drain()
		}
		wasListed = isListed
	})
}

// drainTimer decides when a drain ends.
type drainTimer struct {
	timeout time.Duration
	// isFixed is false if progress restarts the timeout.
	isFixed                bool
	deadline, progressTime time.Time
	minMoveCount           int
}

// newDrainTimer takes Config.DrainTimeout.
func newDrainTimer(now time.Time, drainTimeout time.Duration) *drainTimer {
	timeout := cmp.Or(drainTimeout, drainProgressTimeout)
	return &drainTimer{timeout: timeout, isFixed: drainTimeout > 0, deadline: now.Add(timeout), progressTime: now, minMoveCount: math.MaxInt}
}

// observeMoves takes the number of moves that remain, and reports whether it has restarted the timeout.
func (t *drainTimer) observeMoves(now time.Time, moveCount int) bool {
	if moveCount >= t.minMoveCount {
		return false
	}
	t.minMoveCount, t.progressTime = moveCount, now
	if !t.isFixed {
		t.deadline = now.Add(t.timeout)
	}
	return !t.isFixed
}

func (n *Node) waitUntilDrained(ctx context.Context) error {
	logger, start := n.config.Logger, time.Now()
	timer := newDrainTimer(start, n.config.DrainTimeout)
	timeout := timer.timeout
	startTimeout := func(now clock.Monotonic) { n.host.Drain(now, timeout) }
	n.driver.Update(startTimeout)
	progress := rate.Sometimes{Interval: drainLogInterval}
	for waitForInterval(ctx, drainPollInterval) {
		var isDrained bool
		var forcedCount int
		n.driver.View(func() { isDrained, forcedCount = n.host.GetDrainStatus() })
		elapsed := time.Since(start).Round(time.Millisecond)
		if isDrained && forcedCount > 0 {
			return fmt.Errorf("drain-timeout %v forced %d sessions to move before their blocks were copied; none ended", timeout, forcedCount)
		}
		if isDrained {
			logger.Info("drained", "elapsed", elapsed)
			return nil
		}
		stats := n.GetStats()
		ownedCount := stats.Owned + stats.Cached
		if time.Since(timer.deadline) > drainGracePeriod {
			return fmt.Errorf("drain-timeout %v expired while the node was owner of %d sessions and buddy of %d; each ends unless its other member finds a new buddy", timeout, ownedCount, stats.BuddyCount)
		}
		if forcedCount == 0 && timer.observeMoves(time.Now(), 3*ownedCount+2*stats.BuddyCount+stats.StandbyCount) { // Each move lowers the role.
			n.driver.Update(startTimeout)
		}
		n.drain.isStalled.Store(time.Since(timer.progressTime) >= drainStallTimeout)
		progress.Do(func() {
			logger.Info("draining", "owned", stats.Owned, "backed", stats.BuddyCount, "held_bytes", stats.HeldBytes, "elapsed", elapsed, "timeout", timeout)
		})
	}
	return nil
}
