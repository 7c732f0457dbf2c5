package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// secondTurn is the running second turn of the session "key".
type secondTurn struct {
	*world
	record wire.Record
	call   *clientCall
	doneID uint64
}

func startSecondTurn(w *world, inputTokenCount int, outputTokenCount uint64) *secondTurn {
	w.mode = modeMultiple
	w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate
	w.startCluster()
	w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
	w.runFor(time.Second)
	request := wire.Request{Operation: wire.OperationTurn, Key: "key", After: 2, MaxTokens: outputTokenCount, Input: make([]byte, inputTokenCount*wire.TokenSize)}
	return &secondTurn{world: w, record: w.directory.records["key"], call: w.startCallAt(w.gateways[0], request), doneID: 2 + outputTokenCount + 1}
}

func (s *secondTurn) waitForEvent(eventID uint64, timeout time.Duration) {
	for deadline := s.now + timeout; s.call.cursor < eventID; s.runFor(100 * time.Microsecond) {
		if s.now >= deadline {
			s.failCheck("long pause", "the last event is %d after %v, expected %d", s.call.cursor, timeout, eventID)
		}
	}
}

// requireSurvival crashes owner and buddy, and runs a third turn.
func (s *secondTurn) requireSurvival() {
	s.faults.count++
	record := s.directory.records["key"]
	for _, id := range record.ListMembers() {
		s.processes[id].node.terminate(false)
	}
	next := s.startCallAt(s.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: s.doneID, MaxTokens: 1})
	s.waitUntil("call hangs", s.findOpenCall)
	if next.cursor != s.doneID+2 {
		s.failCheck("idle session lost", "the next turn failed, and the record is %+v", s.directory.records["key"])
	}
}

// TestSessionSurvivesTwoCrashesAfterDone crashes the members as the client gets the done event. In
// half of the seeds, the standby loses its packets for 60 ms at the end of the turn. In a quarter, it has
// to fetch the turn's input.
func TestSessionSurvivesTwoCrashesAfterDone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w := newSpaciousWorld(seed, 5)
		requireNoViolation(t, w, func() {
			inputTokenCount := 0
			if seed%4 == 1 {
				inputTokenCount = 2000
			}
			turn := startSecondTurn(w, inputTokenCount, 1+seed%3)
			if seed%2 == 0 {
				turn.waitForEvent(turn.doneID-2, maxPause)
				f := &fault{world: w, duration: 60 * time.Millisecond}
				f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == turn.record.Standby }})
			}
			turn.waitForEvent(turn.doneID, maxPause)
			turn.requireSurvival()
		})
	}
}

// TestFailedStandbyDoesNotHoldDone fails the standby at each phase of a turn's end, while no failover is possible.
func TestFailedStandbyDoesNotHoldDone(t *testing.T) {
	t.Parallel()
	for _, inject := range []func(*fault){(*fault).crashNode, (*fault).powerOffNode, (*fault).pauseNode} {
		for seed := range uint64(40) {
			w := newSpaciousWorld(seed, 5)
			requireNoViolation(t, w, func() {
				turn := startSecondTurn(w, 0, 10)
				turn.waitForEvent(3, maxPause)
				w.faults.count++
				for _, n := range w.nodes {
					(&fault{world: w, duration: time.Minute}).addDirectoryFault(n.member.Name, false)
				}
				turn.waitForEvent(turn.doneID-1-seed%2*2, maxPause)
				w.runFor(time.Duration(seed/2) * 50 * time.Microsecond)
				inject(&fault{world: w, target: w.processes[turn.record.Standby].node, duration: time.Minute})
				turn.waitForEvent(turn.doneID, wire.OwnerLease)
			})
		}
	}
}

// TestDoneWaitsForReplacedStandby replaces the standby during the turn, so that the record does not name the new one.
func TestDoneWaitsForReplacedStandby(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newSpaciousWorld(seed, 6)
		requireNoViolation(t, w, func() {
			turn := startSecondTurn(w, 0, 40)
			turn.waitForEvent(3, maxPause)
			w.faults.count++
			w.processes[turn.record.Standby].node.terminate(false)
			turn.waitForEvent(turn.doneID, 2*maxPause)
			turn.requireSurvival()
		})
	}
}
