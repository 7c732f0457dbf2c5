package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// thirdVoterLinkFactor is the traffic of a simulated stream, relative to one without its standby's appends.
const thirdVoterLinkFactor = 1.15

// startLargeSessions starts sessions until count are streaming or one is refused.
// Their inputs may wait for the budget, and their later tokens may not.
func (w *world) startLargeSessions(count, maxTokens int) {
	w.mode = modeMultiple
	for index := range count {
		w.startCallAt(w.gateways[0], wire.Request{
			Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.RandomModel, MaxTokens: uint64(maxTokens),
		})
		call := w.workload.calls[len(w.workload.calls)-1]
		for call.cursor == 0 && !call.hasEnded {
			w.runFor(10 * time.Millisecond)
		}
	}
	w.mode = modeSingle
}

// denseStreamCount logs of denseLogShare of a second's budget take as long to send as a node's
// 150 logs of 100,000 tokens at 10 Gbit/s. At 5 tokens a second, their streams also take the real fifth
// of a slow link's budget.
const (
	denseStreamCount = 22
	denseLogShare    = 0.025
)

func (w *world) waitForStandbys() {
	w.waitUntil("no recovery", func() error {
		for _, n := range w.nodes {
			if stats := n.host.GetStats(); stats.StandbyIncomplete > 0 {
				return fmt.Errorf("%s has %d incomplete standbys", n.member.Name, stats.StandbyIncomplete)
			}
		}
		return nil
	})
}

func (w *world) waitForFullProtection() {
	w.runFor(2 * time.Second)
	for start := w.now; w.findUnprotectedSession() != nil; w.runFor(pollInterval) {
		if w.now-start > 5*w.recoveryTimeout {
			w.failCheck("no recovery", "%v", w.findUnprotectedSession())
		}
	}
}

// runFaultSeries injects one fault of each kind into the streams of startSessions, in several
// cluster layouts. Every fault follows the previous one's repair, and then prepareFault. Layouts
// with several racks first lose one.
func runFaultSeries(t *testing.T, startSessions, prepareFault func(*world)) {
	for _, layout := range []struct{ nodeCount, rackCount, buddyCount int }{{3, 1, 1}, {4, 2, 1}, {4, 4, 1}, {6, 3, 1}, {4, 4, 2}, {6, 2, 2}} {
		t.Run(fmt.Sprintf("%+v", layout), func(t *testing.T) {
			t.Parallel()
			w := newSlowLinkWorld(0, 5)
			w.config.LinkGbps *= thirdVoterLinkFactor
			w.nodeCount, w.rackCount, w.config.BuddyCount = layout.nodeCount, layout.rackCount, layout.buddyCount
			result := w.execute(func() {
				w.startCluster()
				startSessions(w)
				faults := []func(*fault){(*fault).crashNode, (*fault).pauseNode, (*fault).crashNode, (*fault).isolateNode}
				if layout.rackCount > 1 {
					faults = slices.Insert(faults, 0, (*fault).powerOffRack)
				}
				for index, inject := range faults {
					prepareFault(w)
					record := w.directory.records["0"]
					w.faults.count++
					inject(&fault{world: w, target: w.processes[record.ListMembers()[index%2]].node, duration: 4 * time.Second})
					w.runFor(4 * time.Second)
					w.waitForFullProtection()
				}
				if slices.ContainsFunc(w.workload.calls, func(call *clientCall) bool { return call.hasEnded }) {
					w.failCheck("call order", "a stream ended before the last fault")
				}
				w.checkRelease()
			})
			if result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}

// TestDenseLogsKeepPauseAndBudget does not wait for the standbys.
func TestDenseLogsKeepPauseAndBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runFaultSeries(t, func(w *world) {
		w.minPadding = int(denseLogShare * w.config.GetLinkBudget())
		streamCount := denseStreamCount * w.nodeCount / w.config.BuddyCount
		if w.rackCount == 2 {
			streamCount = streamCount * 96 / 150 // the takeover reserve leaves 96 of 192 slots
		}
		w.startLargeSessions(streamCount, 4000)
	}, func(*world) {})
}

// TestFailoverSendsOnlyTail has logs of which each takes longer than the longest pause to send.
func TestFailoverSendsOnlyTail(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runFaultSeries(t, func(w *world) {
		w.minPadding = int(2.8 * w.config.GetLinkBudget())
		w.startLargeSessions(3, 4000)
	}, func(w *world) {
		w.waitForStandbys()
		w.waitForFullProtection()
	})
}

func (w *world) checkRelease() {
	for _, call := range w.listOpenCalls() {
		w.startCall(wire.Request{Operation: wire.OperationCancel, Key: call.request.Key})
	}
	w.checkLiveness()
}

// TestDrainReplacesStandby drains every node in turn. No session may report repair, and
// a crash just after each drain must keep the limit on pauses.
func TestDrainReplacesStandby(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 5)
	w.nodeCount, w.rackCount, w.minPadding = 5, 5, int(denseLogShare*w.config.GetLinkBudget())
	result := w.execute(func() {
		w.startCluster()
		w.startLargeSessions(denseStreamCount, 4000)
		for index := range w.nodes {
			drained := w.nodes[index]
			w.mode = modePlanned
			w.faults.count++
			drained.startDrain(time.Minute, func() { drained.restartAfter(0) })
			for !drained.isDead {
				w.runFor(10 * time.Millisecond)
			}
			w.mode = modeSingle
			(&fault{world: w, target: w.processes[w.directory.records["0"].Owner].node, duration: time.Second}).crashNode()
			w.waitForFullProtection()
		}
		w.checkRelease()
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// TestDrainTimeoutKeepsPause has drains that time out before the learner has the log,
// and before it has the blocks.
func TestDrainTimeoutKeepsPause(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, buddyCount := range []int{1, 2} {
		for timeout := time.Second; timeout < 15*time.Second; timeout += 2 * time.Second {
			for memberIndex := range 2 {
				t.Run(fmt.Sprintf("%d_buddies_timeout_%v_member_%d", buddyCount, timeout, memberIndex), func(t *testing.T) {
					t.Parallel()
					w := newSlowLinkWorld(0, 5)
					w.nodeCount, w.rackCount, w.config.BuddyCount = 5, 5, buddyCount
					w.minPadding = int(2.8 * w.config.GetLinkBudget())
					result := w.execute(func() {
						w.startCluster()
						w.startLargeSessions(3, 4000)
						w.runFor(30 * time.Second) // adds blocks
						w.waitForFullProtection()
						record := w.directory.records["0"]
						w.faults.count++
						(&fault{world: w, target: w.processes[record.ListMembers()[memberIndex]].node, duration: timeout}).drainNode()
						w.runFor(timeout + maxPause)
						w.waitForFullProtection()
						w.checkRelease()
					})
					if result.Violation != nil {
						t.Error(result.Violation)
					}
				})
			}
		}
	}
}

// TestRackLossOnFullLink admits as many streams as the budget carries, so a rack's loss
// leaves the least room for their logs.
func TestRackLossOnFullLink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range 2 + getSeedCount()/1000 {
		w := newSlowLinkWorld(seed, 20)
		w.nodeCount, w.rackCount, w.config.ScatterWidth, w.config.LinkGbps = 8, 4, 96, w.config.LinkGbps*thirdVoterLinkFactor
		w.isConstrained, w.minPadding = true, int(0.1*w.config.GetLinkBudget())
		result := w.execute(func() {
			w.startCluster()
			w.startLargeSessions(140, 800)
			w.waitForFullProtection()
			if count := len(w.listOpenCalls()); count < 95 || count == 140 {
				w.failCheck("call order", "%d streams run, expected at least 95 and a refusal", count)
			}
			w.isConstrained = false
			w.faults.count++
			(&fault{world: w, target: w.nodes[0], duration: time.Minute}).powerOffRack()
			w.runFor(2 * maxPause)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestTailsPassBusyLinks loses a node while input fills every link in both directions.
// Sender and receiver must make room for a tail at the same time.
func TestTailsPassBusyLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(3) {
		w := newSlowLinkWorld(seed, 20)
		w.nodeCount, w.rackCount, w.config.ScatterWidth, w.config.LinkGbps = 6, 6, 96, 0.1
		w.allowsRefusals, w.minPadding = true, 1800
		result := w.execute(func() {
			w.startCluster()
			w.startLargeSessions(170, 400)
			streams := w.listOpenCalls()
			w.mode = modeMultiple // the inputs take long
			for index := range 24 {
				w.startCallAt(w.gateways[0], wire.Request{
					Operation: wire.OperationCreate, Key: fmt.Sprint("input-", index), Model: fake.Model, MaxTokens: 1, Input: make([]byte, 800*wire.TokenSize),
				})
			}
			w.runFor(1500 * time.Millisecond)
			w.faults.count++
			w.nodes[0].terminate(false)
			var longestPause time.Duration
			for range 80 {
				w.runFor(50 * time.Millisecond)
				for _, call := range streams {
					longestPause = max(longestPause, w.now-call.progressAt)
				}
			}
			if longestPause > 1100*time.Millisecond {
				w.failCheck("long pause", "a stream waited %v, but all tails fit into one second's room", longestPause)
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestBuddyConnectsToStandby has so few partners that a buddy rarely shares its owner's.
func TestBuddyConnectsToStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newSlowLinkWorld(seed, 5)
		w.nodeCount, w.rackCount, w.config.ScatterWidth, w.minPadding = 12, 12, 2, int(w.config.GetLinkBudget())
		result := w.execute(func() {
			w.startCluster()
			w.startLargeSessions(1, 400)
			w.runFor(time.Second)
			standby := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.host.GetStats().StandbyCount > 0 })]
			if buddy := w.processes[w.directory.records["0"].Buddies[0]]; buddy.connections[standby.member.ID] == nil {
				w.failCheck("no recovery", "%s has no connection to %s", buddy.member.Name, standby.member.Name)
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
