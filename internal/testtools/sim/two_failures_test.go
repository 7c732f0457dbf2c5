package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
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
	w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.RandomModel, MaxTokens: 1})
	w.runFor(time.Second)
	request := wire.Request{Operation: wire.OperationTurn, Key: "key", After: 2, MaxTokens: outputTokenCount, Input: make([]byte, inputTokenCount*wire.TokenSize)}
	return &secondTurn{world: w, record: w.directory.records["key"], call: w.startCallAt(w.gateways[0], request), doneID: 2 + outputTokenCount + 1}
}

func (s *secondTurn) waitForEvent(eventID uint64) {
	for deadline := s.now + maxPause; s.call.cursor < eventID; s.runFor(100 * time.Microsecond) {
		if s.now >= deadline {
			s.failCheck("long pause", "the last event is %d after %v, expected %d", s.call.cursor, maxPause, eventID)
		}
	}
}

// listVoterPairs returns the three pairs of the indexes of wire.Record.ListMembers.
func listVoterPairs() [][2]int { return [][2]int{{0, 1}, {0, 2}, {1, 2}} }

// failVoters applies inject to the voters of the current record that have indexes.
func (s *secondTurn) failVoters(inject func(*fault), indexes ...int) {
	s.faults.count++
	record := s.directory.records["key"]
	for _, index := range indexes {
		inject(&fault{world: s.world, target: s.processes[record.ListMembers()[index]].node, duration: time.Hour})
	}
}

// requireSurvival requires the end of the turn on its connection, and runs a third.
func (s *secondTurn) requireSurvival() {
	for s.call.cursor < s.doneID {
		s.waitForEvent(s.call.cursor + 1)
	}
	next := s.startCallAt(s.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: s.doneID, MaxTokens: 1})
	s.waitUntil("call hangs", s.findOpenCall)
	if next.cursor != s.doneID+2 {
		s.failCheck("session lost", "the next turn failed, and the record is %+v", s.directory.records["key"])
	}
}

// TestSessionSurvivesAnyTwoFailures fails each pair of voters at once, from the first token of a turn to its done
// event. In half of the seeds, the third has just lost its packets for 60 ms. In a third, it had to fetch the input.
func TestSessionSurvivesAnyTwoFailures(t *testing.T) {
	t.Parallel()
	injections := []func(*fault){(*fault).crashNode, (*fault).powerOffNode, (*fault).pauseNode, (*fault).dropAllPackets}
	for seed := range longtest.Choose[uint64](48, 480) {
		for _, pair := range listVoterPairs() {
			w := newSpaciousWorld(seed, 5)
			w.config.BuddyCount = drawElement(w, 1, 1, 2)
			result := w.execute(func() {
				turn := startSecondTurn(w, drawElement(w, 0, 0, 2000), 8)
				eventID := uint64(w.drawInt(3, int(turn.doneID)))
				if turn.waitForEvent(eventID - 1); w.drawBool(0.5) {
					survivor := turn.record.ListMembers()[3-pair[0]-pair[1]]
					f := &fault{world: w, duration: 60 * time.Millisecond}
					f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == survivor }})
				}
				turn.waitForEvent(eventID)
				turn.waitUntil("no third voter", func() error { // The lost packets may have cost the third its vote.
					if record := w.directory.records["key"]; len(record.Buddies) < 2 {
						return fmt.Errorf("the record is %+v", record)
					}
					return nil
				})
				turn.failVoters(injections[seed%4], pair[:]...)
				turn.requireSurvival()
			})
			if result.Violation != nil {
				t.Fatalf("seed %d, voters %v: %v", seed, pair, result.Violation)
			}
		}
	}
}

// TestSessionSurvivesTwoFailuresAfterRepair crashes two voters as soon as a third has replaced an earlier loss.
func TestSessionSurvivesTwoFailuresAfterRepair(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		for _, pair := range listVoterPairs() {
			w := newSpaciousWorld(uint64(index), 6)
			requireNoViolation(t, w, func() {
				turn := startSecondTurn(w, 2000, 60)
				turn.waitForEvent(3)
				turn.failVoters((*fault).crashNode, index)
				for deadline := w.now + maxPause; w.directory.records["key"].Epoch < turn.record.Epoch+2; w.runFor(100 * time.Microsecond) {
					if w.now > deadline {
						w.failCheck("no recovery", "the record is %+v, expected a new third voter", w.directory.records["key"])
					}
				}
				turn.failVoters((*fault).crashNode, pair[:]...)
				turn.requireSurvival()
			})
		}
	}
}

// TestDoneWaitsForLateStandby crashes owner and buddy as the client gets the done event, after the
// standby was cut off while the directory could not record that.
func TestDoneWaitsForLateStandby(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 5)
	requireNoViolation(t, w, func() {
		turn := startSecondTurn(w, 0, 20)
		turn.waitForEvent(turn.doneID - 2)
		w.faults.count++
		(&fault{world: w, duration: maxPause}).addDirectoryFault("", false)
		f := &fault{world: w, duration: time.Second}
		f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == turn.record.Buddies[1] }})
		turn.waitForEvent(turn.doneID)
		turn.failVoters((*fault).crashNode, 0, 1)
		turn.requireSurvival()
	})
}

func TestLossOfAllVotersIsReported(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 6)
	requireNoViolation(t, w, func() {
		turn := startSecondTurn(w, 0, 1000)
		turn.waitForEvent(3)
		turn.failVoters((*fault).crashNode, 0, 1, 2)
		w.runFor(10 * time.Second)
		requireStreamError(w, wire.CodeSessionLost)
	})
}

// TestFormerVoterDoesNotDelayLoss crashes all voters after an earlier standby has fallen silent: by a
// freeze, or by a power loss before or long after the expiry of its crashed process's registration.
func TestFormerVoterDoesNotDelayLoss(t *testing.T) {
	t.Parallel()
	for _, powerOffDelay := range []time.Duration{0, time.Second, 20 * time.Second} {
		w := newSpaciousWorld(0, 6)
		requireNoViolation(t, w, func() {
			turn := startSecondTurn(w, 0, 2000)
			turn.waitForEvent(3)
			if powerOffDelay == 0 {
				turn.failVoters((*fault).pauseNode, 2)
			} else {
				turn.failVoters((*fault).crashNode, 2)
				requireProgress(w, turn.call, powerOffDelay)
				w.processes[turn.record.Buddies[1]].isPoweredOff = true
			}
			requireProgress(w, turn.call, wire.RegistrationTTL+2*time.Second)
			turn.failVoters((*fault).crashNode, 0, 1, 2)
			w.runFor(10 * time.Second)
			requireStreamError(w, wire.CodeSessionLost)
		})
	}
}

// TestSilentMembersAreReportedAsLost powers off all voters of a running turn.
func TestSilentMembersAreReportedAsLost(t *testing.T) {
	t.Parallel()
	var violations []string
	w := newSpaciousWorld(0, 5)
	requireNoViolation(t, w, func() {
		turn := startSecondTurn(w, 0, 1000)
		turn.waitForEvent(3)
		turn.failVoters((*fault).powerOffNode, 0, 1, 2)
		w.runFor(10 * time.Second)
		if w.directory.records["key"].Failure != wire.CodeSessionLost {
			requireStreamError(w, wire.CodeSessionUnavailable)
			violations = append(violations, fmt.Sprintf("the record is %+v after 10 s, expected session_lost", w.directory.records["key"]))
		}
	})
	knownissue.Issue{Violation: "after 10 s, expected session_lost$"}.CheckViolations(t, violations...)
}

// TestDoubleFaults fails two nodes at once during the random workload, which must fail no session.
func TestDoubleFaults(t *testing.T) {
	t.Parallel()
	runEachSeed(t, func(w *world) (string, func()) {
		w.mode, w.nodeCount = modeMultiple, max(w.nodeCount, 4)
		w.config.MemoryBytes = maxMemoryBlocks * nominalBlockSize // so that each session has three voters
		injections := []func(*fault){(*fault).crashNode, (*fault).powerOffNode, (*fault).pauseNode, (*fault).dropAllPackets}
		kind := faultKind{name: "two nodes", inject: func(f *fault) {
			second := drawElement(w, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == f.target })...)
			w.faults.affectedNames = append(w.faults.affectedNames, second.member.Name)
			f.duration += 10 * time.Second * time.Duration(w.drawInt(0, 1))
			drawElement(w, injections...)(f)
			drawElement(w, injections...)(&fault{w, second, f.other, f.duration})
		}}
		return kind.name, func() {
			w.runWithFault(kind)
			if count := w.counts["final "+string(wire.CodeSessionLost)] + w.counts["final "+string(wire.CodeProtectionLost)]; count > 0 {
				w.failCheck("session lost", "%d sessions have failed", count)
			}
		}
	})
}

// TestStatsCountTurnWithoutStandby follows the owner's statistics from its standby's crash until the replacement.
func TestStatsCountTurnWithoutStandby(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 5)
	requireNoViolation(t, w, func() {
		turn := startSecondTurn(w, 0, 1000)
		turn.waitForEvent(10)
		turn.failVoters((*fault).crashNode, 2)
		for _, expected := range []int{1, 0} {
			for deadline := w.now + maxPause; w.processes[turn.record.Owner].node.host.GetStats().TurnsWithoutStandby != expected; w.runFor(time.Millisecond) {
				if w.now > deadline {
					w.failCheck("no recovery", "TurnsWithoutStandby has not become %d", expected)
				}
			}
			if voterCount := 1 + len(w.directory.records["key"].Buddies); voterCount != 3-expected {
				w.failCheck("wrong status", "TurnsWithoutStandby is %d with %d voters", expected, voterCount)
			}
		}
	})
}
