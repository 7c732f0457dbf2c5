package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// fillClusterAroundRestart adds three nodes to the first, and fills them before and after the restart of one.
func (w *world) fillClusterAroundRestart() []*clientCall {
	w.startCluster()
	w.config.MemoryBytes = 1000 * nominalBlockSize
	w.addNodes(3)
	w.startTurns(70, 200, 150)
	w.crashNodes(w.nodes[1])
	w.nodes[1].restartAfter(1500 * time.Millisecond)
	w.runFor(4 * time.Second)
	return w.startTurns(40, 200, 150)
}

// TestFullClusterSurvivesCrashAfterReturn crashes a node of a full cluster after another has returned. That one
// is the standby of few sessions, so the first failovers fill the only nodes that its own sessions can use.
func TestFullClusterSurvivesCrashAfterReturn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, test := range map[string]struct {
		firstNodeBlocks int64
		linkGbps        float64
		directoryOutage time.Duration
	}{
		"fast links":       {firstNodeBlocks: 2000, linkGbps: 10},
		"slow links":       {firstNodeBlocks: 1000, linkGbps: 0.5},
		"directory outage": {firstNodeBlocks: 2000, linkGbps: 10, directoryOutage: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 3 * *capacitySeedCount {
				w := newCapacityWorld(seed, 1, test.firstNodeBlocks)
				w.config.TokenRate, w.config.LinkGbps = 1, test.linkGbps
				requireNoViolation(t, w, func() {
					calls := w.fillClusterAroundRestart()
					w.crashNodes(w.nodes[0])
					if test.directoryOutage > 0 {
						(&fault{world: w, duration: test.directoryOutage}).addDirectoryFault("", false)
						w.runFor(test.directoryOutage + maxPause)
					}
					w.requireStreaming(calls, wire.RegistrationTTL+maxPause)
				})
			}
		})
	}
}

// TestFullClusterDrainsAfterReturn drains that node instead. Every replacement refuses some of its
// turns, until moves of other turns to the returned node have freed the memory.
func TestFullClusterDrainsAfterReturn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const drainTimeout = 20 * time.Second
	for seed := range 4 * *capacitySeedCount {
		w := newCapacityWorld(seed, 1, 2000)
		w.config.TokenRate = 1
		requireNoViolation(t, w, func() {
			calls := w.fillClusterAroundRestart()
			w.nodes[0].startDrain(drainTimeout, func() {})
			w.requireStreaming(calls, drainTimeout-time.Second)
			if !w.nodes[0].isDead {
				t.Errorf("the drain of seed %d is incomplete", seed)
			}
			w.requireStreaming(calls, 2*wire.RegistrationTTL)
		})
	}
}

// TestRackLossLeavesOtherTurnsOnTwoRacks crashes a rack of a full cluster after a node of another shared rack
// has returned. The moves that free memory must not put both members of an unaffected turn on one rack.
func TestRackLossLeavesOtherTurnsOnTwoRacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newCapacityWorld(seed, 5, 600)
		w.config.TokenRate, w.config.LinkGbps, w.rackCount = 1, 10, 3
		requireNoViolation(t, w, func() {
			w.startCluster()
			calls := w.startTurns(55, 200, 150)
			w.crashNodes(w.nodes[3])
			w.nodes[3].restartAfter(1500 * time.Millisecond)
			w.runFor(5 * time.Second)
			victims := w.listRackNodes("rack-1")
			isOnOneRack := func(call *clientCall) bool {
				record := w.directory.records[call.request.Key]
				return w.processes[record.Owner].member.Rack == w.processes[record.Buddies[0]].member.Rack
			}
			unaffected := slices.DeleteFunc(slices.Clone(calls), func(call *clientCall) bool {
				return isOnOneRack(call) || hasAnyMember(w.directory.records[call.request.Key], victims)
			})
			w.crashNodes(victims...)
			w.requireStreaming(calls, maxPause)
			if index := slices.IndexFunc(unaffected, isOnOneRack); index >= 0 {
				t.Errorf("seed %d: owner and buddy of %s share a rack", seed, unaffected[index].request.Key)
			}
		})
	}
}

// TestLogsReturnToSecondRackWithoutBlocks restarts a node of the lost rack, with too little memory for any turn's blocks.
func TestLogsReturnToSecondRackWithoutBlocks(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 6, maxMemoryBlocks)
	w.rackCount, w.config.TokenRate = 2, 1
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(6, 2000, 100)
		w.crashNodes(w.listRackNodes("rack-1")...)
		w.requireStreaming(calls, 2*wire.RegistrationTTL)
		w.startSmallNode(1, 100)
		w.requireStreaming(calls, wire.RegistrationTTL)
		if count := w.countRecordsBelow(1, w.listRackNodes("rack-0")); count > 0 {
			t.Errorf("%d of %d turns have all their logs on one rack", count, len(calls))
		}
	})
}
