package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// continueIdleSessions starts the second turn of the sessions of startIdleSessions, at g.
func (w *world) continueIdleSessions(g *gateway, count int) {
	for index := range count {
		w.startCallAt(g, wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(index), After: 2, MaxTokens: 3})
	}
}

func hasOwnerOrBuddy(record *wire.Record, id wire.MemberID) bool {
	return id == record.Owner || id == record.Buddies[0]
}

// TestIdleSessionsSurviveTwoFailures requests half of the sessions at once, and leaves the others
// to the background queue.
func TestIdleSessionsSurviveTwoFailures(t *testing.T) {
	t.Parallel()
	const sessionCount = 120
	for seed, inject := range []func(*fault){(*fault).crashNode, (*fault).powerOffNode, (*fault).pauseNode} {
		w := newSpaciousWorld(uint64(seed), 6)
		result := w.execute(func() {
			w.startCluster()
			w.startIdleSessions(sessionCount)
			victims := slices.Clone(w.nodes[:2])
			w.faults.count++
			for _, n := range victims {
				inject(&fault{world: w, target: n, duration: time.Hour})
			}
			w.continueIdleSessions(w.gateways[0], sessionCount/2)
			w.waitUntil("call hangs", w.findOpenCall)
			(&fleet{world: w}).waitForCopies(slices.Collect(maps.Keys(w.directory.records)), 3, victims)
		})
		if result.Violation != nil || w.counts["reply "] != sessionCount*3/2 || w.countFailedSessions() > 0 {
			t.Errorf("fault %d: %d successful replies and %d failed sessions; violation %v", seed, w.counts["reply "], w.countFailedSessions(), result.Violation)
		}
	}
}

func TestShortSilenceMovesNoIdleSession(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 6)
	result := w.execute(func() {
		w.startCluster()
		w.startIdleSessions(60)
		clear(w.counts)
		w.nodes[0].pauseFor(3 * time.Second)
		w.runFor(10 * time.Second)
	})
	if count := w.counts["directory requests"]; result.Violation != nil || count > 0 {
		t.Errorf("%d directory requests, expected none; violation %v", count, result.Violation)
	}
}

// TestStandbyCompetesWithMembers puts a session's owner and buddy and one gateway on one side of a
// partition, and lets both sides start a turn. Those two cannot reach the directory. The
// partition starts before or during their turn, and heals at any phase of the standby's takeover.
func TestStandbyCompetesWithMembers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	takeoverCount := 0
	for seed := range uint64(200) {
		w := newSpaciousWorld(seed, 5)
		w.mode = modeMultiple
		result := w.execute(func() {
			w.startCluster()
			w.startIdleSessions(1)
			w.directoryDelay = 50 * time.Millisecond
			record := w.directory.records[formatIdleKey(0)]
			isInside := func(member *wire.Member) bool {
				return hasOwnerOrBuddy(&record, member.ID) || member.ID == w.gateways[0].member.ID
			}
			w.faults.count++
			f := &fault{world: w, duration: 4 * time.Second}
			for _, id := range record.ListMembers()[:2] {
				f.addDirectoryFault(w.processes[id].member.Name, false)
			}
			w.continueIdleSessions(w.gateways[0], 1)
			w.runFor(drawElement(w, 0, 150*time.Millisecond))
			f.duration = 500*time.Millisecond + w.drawOffset(2*time.Second)
			f.addNetworkFault(networkFault{isStalled: true, matches: func(from, to *wire.Member, _ channel) bool { return isInside(from) != isInside(to) }})
			w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationStatus, Key: formatIdleKey(0)})
			w.waitUntil("call hangs", w.findOpenCall)
			if w.directory.records[formatIdleKey(0)].Proposer == record.Buddies[1] {
				takeoverCount++
			}
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
	if takeoverCount == 0 {
		t.Error("no standby has taken over")
	}
}

// TestReplacedMembersCannotRecruitTheirStandbyAgain lets the standby take over and delete a session, of
// which it then knows nothing. Owner and buddy return with a gateway that still has their record.
func TestReplacedMembersCannotRecruitTheirStandbyAgain(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 5)
	w.mode = modeMultiple
	result := w.execute(func() {
		w.startCluster()
		w.startIdleSessions(1)
		key := formatIdleKey(0)
		record := w.directory.records[key]
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationStatus, Key: key})
		w.waitUntil("call hangs", w.findOpenCall)
		w.faults.count++
		f := &fault{world: w, duration: 3500 * time.Millisecond}
		for _, id := range record.ListMembers()[:2] {
			f.addDirectoryFault(w.processes[id].member.Name, false)
		}
		f.addDirectoryFault(w.gateways[0].member.Name, false)
		f.duration = 2 * time.Second
		f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
			return hasOwnerOrBuddy(&record, from.ID) != hasOwnerOrBuddy(&record, to.ID)
		}})
		w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationDelete, Key: key})
		w.runFor(f.duration)
		if w.directory.records[key].UID != 0 {
			w.failCheck("test setup", "the record is %+v, expected none", w.directory.records[key])
		}
		w.continueIdleSessions(w.gateways[0], 1)
		w.waitUntil("call hangs", w.findOpenCall)
		if call := w.workload.calls[len(w.workload.calls)-1]; call.history != nil {
			w.failCheck("fork", "a deleted session has accepted a turn")
		}
		w.checkLiveness()
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// TestVerdictWaitsForStandby keeps the standby from taking over until the other voters' registrations have expired.
func TestVerdictWaitsForStandby(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 5)
	w.mode = modeMultiple
	result := w.execute(func() {
		w.startCluster()
		w.startIdleSessions(1)
		record := w.directory.records[formatIdleKey(0)]
		w.faults.count++
		f := &fault{world: w, duration: 3 * wire.RegistrationTTL}
		f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
			return from.ID == record.Buddies[1] && to.Kind == wire.KindNode
		}})
		for _, id := range record.ListMembers()[:2] {
			f.target = w.processes[id].node
			f.crashNode()
		}
		w.runFor(wire.RegistrationTTL + 2*wire.RenewalInterval)
		w.sweepRecords()
		w.waitUntil("no recovery", w.findUnprotectedSession)
	})
	if result.Violation != nil || w.countFailedSessions() > 0 {
		t.Errorf("the record is %+v; violation %v", w.directory.records[formatIdleKey(0)], result.Violation)
	}
}

// TestDrainWaitsForBlocksOfStandby replaces the buddy of an idle session by a standby that has
// only the log. In modePlanned, a swap before the blocks have arrived is a violation.
func TestDrainWaitsForBlocksOfStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newSpaciousWorld(seed, 3)
		w.config.LinkGbps = 0.1
		w.config.LogOnlyStandbys = true
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1, Input: make([]byte, 1000*wire.TokenSize)})
			w.runFor(3 * time.Second)
			w.mode = modePlanned
			w.faults.count++
			(&fault{world: w, target: w.processes[w.directory.records["key"].Buddies[0]].node, duration: time.Minute}).drainNode()
			w.runFor(3 * time.Second)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
