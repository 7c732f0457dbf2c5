package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// newSpaciousWorld has a rack for each of its nodes, and no shortage of link capacity.
func newSpaciousWorld(seed uint64, nodeCount int) *world {
	w := newSlowLinkWorld(seed, 10)
	w.nodeCount = nodeCount
	w.rackCount = nodeCount
	w.config.ScatterWidth = nodeCount
	w.config.LinkGbps = 10
	w.isScripted = true
	w.unreliableShare = 0
	return w
}

func formatIdleKey(index int) string { return fmt.Sprint("idle-", index) }

// startIdleSessions returns once count sessions have finished their first turn.
func (w *world) startIdleSessions(count int) {
	for index := range count {
		w.startCallAt(w.gateways[index%len(w.gateways)], wire.Request{Operation: wire.OperationCreate, Key: formatIdleKey(index), Model: fake.RandomModel, MaxTokens: 1})
		w.runFor(2 * time.Millisecond)
	}
	w.waitUntil("call hangs", w.findOpenCall)
	w.runFor(time.Second)
}

func (w *world) countFailedSessions() (count int) {
	for _, record := range w.directory.records {
		if record.Failure != "" {
			count++
		}
	}
	return count
}

// TestSlowNodesLoseNoSession freezes four of nine nodes for longer than their registrations
// last, and lets four others run for 3 ms in each second. In half of the runs, one of the frozen
// nodes crashes instead.
func TestSlowNodesLoseNoSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const faultDuration = 12 * time.Second
	for seed := range uint64(6) {
		w := newSpaciousWorld(seed, 9)
		w.mode = modeMultiple
		result := w.execute(func() {
			w.startCluster()
			w.startIdleSessions(100)
			hasCrash := seed%2 == 0
			if hasCrash {
				(&fault{world: w, target: w.nodes[0], duration: faultDuration}).crashNode()
			} else {
				w.startStreams(30)
			}
			w.faults.count++
			for _, n := range w.nodes[:4] {
				n.pauseFor(faultDuration)
			}
			for range faultDuration / time.Second {
				for _, n := range w.nodes[4:8] {
					n.pauseFor(997 * time.Millisecond)
				}
				w.runFor(time.Second)
				w.sweepRecords()
			}
			w.waitUntil("call hangs", w.findOpenCall)
			w.waitUntil("no recovery", w.findUnprotectedSession)
		})
		if count := w.countFailedSessions(); result.Violation != nil || count > 0 {
			t.Errorf("seed %d: %d sessions have failed; violation %v", seed, count, result.Violation)
		}
	}
}

// TestStalledNodeDoesNotBlameItsEngine stops the engine for as long as its node hardly runs.
func TestStalledNodeDoesNotBlameItsEngine(t *testing.T) {
	t.Parallel()
	const stallCount = 20
	w := newSpaciousWorld(0, 3)
	w.mode = modeMultiple
	result := w.execute(func() {
		w.startCluster()
		w.startStreams(6)
		w.faults.count++
		for _, n := range w.nodes {
			n.engine.stuckUntil = w.now + stallCount*100*time.Millisecond
		}
		for range stallCount {
			for _, n := range w.nodes {
				n.pauseFor(99 * time.Millisecond)
			}
			w.runFor(100 * time.Millisecond)
		}
		w.waitUntil("call hangs", w.findOpenCall)
	})
	if count := w.counts["event evacuating engine_stuck"]; result.Violation != nil || count > 0 {
		t.Errorf("%d engines count as stuck; violation %v", count, result.Violation)
	}
}

// TestCreateOutlastsElection sends a create at the end of an election, at each phase of the
// renewals. A node's refusal would make the gateway revoke its permits.
func TestCreateOutlastsElection(t *testing.T) {
	t.Parallel()
	const phaseCount = 20
	for phase := range time.Duration(phaseCount) {
		w := newSpaciousWorld(uint64(phase), 4)
		result := w.execute(func() {
			w.startCluster()
			w.runFor(2*time.Second + phase*wire.RenewalInterval/phaseCount)
			w.faults.count++
			w.directory.faults = append(w.directory.faults, directoryFault{end: w.now + 800*time.Millisecond})
			w.runFor(790 * time.Millisecond)
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", KeyIsNew: true, Model: fake.Model, MaxTokens: 1})
			w.runFor(2 * time.Second)
		})
		if result.Violation != nil || w.counts["reply "] != 1 || len(w.directory.revokedPermits) > 0 {
			t.Errorf("phase %d: %d successful replies and the revocations %v; violation %v", phase, w.counts["reply "], w.directory.revokedPermits, result.Violation)
		}
	}
}

// TestStarvedOwnerEndsStreams freezes the buddy, and lets the owner answer pings once a second.
func TestStarvedOwnerEndsStreams(t *testing.T) {
	t.Parallel()
	const errorDelay = 10 * time.Second
	w := newSpaciousWorld(0, 2)
	w.mode = modeMultiple
	result := w.execute(func() {
		w.startCluster()
		record := w.startStreams(1)[0]
		w.faults.count++
		w.processes[record.Buddies[0]].pauseFor(2 * errorDelay)
		for range errorDelay / time.Second {
			w.processes[record.Owner].pauseFor(997 * time.Millisecond)
			w.runFor(time.Second)
		}
	})
	if hasEnded := w.workload.calls[0].hasEnded; !hasEnded || result.Violation != nil {
		t.Errorf("after %v the stream has hasEnded %t, expected true; violation %v", errorDelay, hasEnded, result.Violation)
	}
}
