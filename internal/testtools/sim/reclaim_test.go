package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// reclaimNotice is the time from SIGTERM to SIGKILL.
const reclaimNotice = 15 * time.Second

// newReclaimWorld has eight nodes, of which the first four are in different racks, and so are the others.
func newReclaimWorld(seed uint64) *world {
	w := newCapacityWorld(seed, 8, 100*maxMemoryBlocks)
	w.rackCount, w.config.TokenRate, w.maxEventCount = 4, 2, 100*w.maxEventCount
	return w
}

// announceReclaim drains nodes, in no particular order, with a timeout far beyond the notice.
func (w *world) announceReclaim(nodes []*node) {
	w.faults.count++
	for _, n := range nodes {
		w.scheduleEvent(w.drawOffset(100*time.Millisecond), func() { n.startDrain(time.Hour, func() {}) })
	}
}

// countRecordsBelow returns the number of sessions with fewer than copyCount logs outside nodes.
func (w *world) countRecordsBelow(copyCount int, nodes []*node) (count int) {
	for _, record := range w.directory.records {
		remaining := slices.DeleteFunc(record.ListMembers(), func(id wire.MemberID) bool { return slices.Contains(nodes, w.processes[id].node) })
		if record.Owner != 0 && len(remaining) < copyCount {
			count++
		}
	}
	return count
}

// TestReclaimLosesNoStream reclaims half of the nodes. Their links can copy all logs within the notice, but few blocks.
func TestReclaimLosesNoStream(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*world){
		"one buddy":   func(*world) {},
		"two buddies": func(w *world) { w.config.BuddyCount, w.config.LinkGbps = 2, 0.1 },
		"full memory": func(w *world) { w.config.MemoryBytes, w.config.LinkGbps = 1500*nominalBlockSize, 10 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range longtest.Choose[uint64](1, 3) {
				w := newReclaimWorld(seed)
				w.config.LinkGbps, w.config.LogOnlyStandbys, w.minPadding = 0.05, true, 30_000
				configure(w)
				requireNoViolation(t, w, func() {
					w.startCluster()
					var calls []*clientCall
					for range 48 {
						calls = w.startTurns(1, 1000, 400)
					}
					w.runFor(maxPause)
					w.waitForFullProtection()
					reclaimed := slices.Clone(w.nodes[:4])
					if w.countRecordsBelow(1, reclaimed) == 0 {
						w.failCheck("test setup", "no session has all its logs on the reclaimed nodes")
					}
					w.announceReclaim(reclaimed)
					w.requireStreaming(calls, reclaimNotice/3)
					if count := w.countRecordsBelow(2, reclaimed); count > 0 {
						t.Errorf("seed %d: %d of %d sessions lack two logs on the other nodes after a third of the notice", seed, count, len(calls))
					}
					w.requireStreaming(calls, reclaimNotice*2/3)
					w.crashNodes(reclaimed...)
					w.requireStreaming(calls, 2*wire.RegistrationTTL)
				})
			}
		})
	}
}

// TestReclaimLosesNoIdleSession has a directory that can move only a third of the sessions within the notice, which
// is shortened in proportion from that for 5,000 sessions a node.
func TestReclaimLosesNoIdleSession(t *testing.T) {
	t.Parallel()
	sessionCount := 8 * longtest.Choose(250, 1000)
	notice := reclaimNotice * time.Duration(sessionCount) / (8 * 5000)
	w := newReclaimWorld(0)
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(sessionCount)
		calls := w.startTurns(16, 1000, 400)
		reclaimed := slices.Clone(w.nodes[:4])
		w.directoryServiceTime = 750 * time.Microsecond
		exposedCount := w.countRecordsBelow(1, reclaimed)
		w.announceReclaim(reclaimed)
		w.requireStreaming(calls, notice)
		if count := w.countRecordsBelow(1, reclaimed); count > 0 || exposedCount < sessionCount/20 {
			t.Errorf("%d sessions have all their logs on the reclaimed nodes after the notice, and %d before it", count, exposedCount)
		}
		w.crashNodes(reclaimed...)
		w.requireStreaming(calls, 2*wire.RegistrationTTL)
		w.sweepRecords()
		if w.runFor(maxPause); w.countFailedSessions() > 0 {
			t.Errorf("%d sessions have failed", w.countFailedSessions())
		}
	})
}

// TestReclaimCopiesLastBlocksFirst has links that cannot replace all copies of blocks within the notice.
// They suffice for the turns that would lose both their copies.
func TestReclaimCopiesLastBlocksFirst(t *testing.T) {
	t.Parallel()
	w := newReclaimWorld(0)
	w.config.LinkGbps, w.config.LogOnlyStandbys = 0.05, true
	requireNoViolation(t, w, func() {
		w.startCluster()
		for range 48 {
			w.startTurns(1, 1000, 400)
		}
		w.runFor(maxPause)
		reclaimed := slices.Clone(w.nodes[:4])
		w.announceReclaim(reclaimed)
		w.runFor(reclaimNotice)
		w.crashNodes(reclaimed...)
		w.runFor(maxPause)
		rebuiltCount, repairingCount := w.counts["event rebuilding "], w.sumStats(func(stats host.Stats) int { return stats.Repairing })
		if rebuiltCount > 0 || repairingCount == 0 {
			t.Errorf("%d turns prefill again and %d are repairing, expected only the latter", rebuiltCount, repairingCount)
		}
	})
}

// TestReclaimUnderRandomLoad drains half of the nodes in the configurations and workloads of TestSeeds.
func TestReclaimUnderRandomLoad(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](2, 20) * *capacitySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newRandomWorld(seed, nil)
			w.mode, w.nodeCount = modeMultiple, w.drawInt(6, 8)
			result := w.execute(func() {
				w.startCluster()
				w.startWorkload()
				w.runFor(w.activeDuration)
				reclaimed := slices.Clone(w.nodes[:w.nodeCount/2])
				w.announceReclaim(reclaimed)
				w.faults.end = w.now + reclaimNotice
				w.runFor(reclaimNotice / 3)
				if count := w.countRecordsBelow(1, reclaimed); count > 0 {
					w.failCheck("unsecured log", "%d sessions have all their logs on the reclaimed nodes", count)
				}
				w.crashNodes(reclaimed...)
				for _, n := range reclaimed {
					n.restartAfter(time.Second)
				}
				w.stopFaults()
				w.checkLiveness()
			})
			if result.Violation != nil {
				t.Errorf("%s: %v", result.Scenario, result.Violation)
			}
		})
	}
}
