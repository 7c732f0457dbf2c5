package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/session/claim"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	shortAbandonTimeout = 10 * time.Second
	shortIdleTimeout    = 20 * time.Second
)

// runLifetimeScript runs script in clusters with 40 tokens a second and short timeouts.
func runLifetimeScript(t *testing.T, script func(w *world)) {
	t.Helper()
	for seed := range uint64(2) {
		w := newSlowLinkWorld(seed, 0)
		w.nodeCount, w.rackCount = 4, 4
		w.config.LinkGbps, w.config.TokenRate, w.unreliableShare = 10, 40, 0
		w.config.AbandonTimeout, w.config.IdleTimeout, w.config.CacheTimeout = shortAbandonTimeout, shortIdleTimeout, 0
		w.mode, w.faults.count, w.isScripted, w.workload.isStopped = modeMultiple, 1, true, false
		result := w.execute(func() {
			w.startCluster()
			script(w)
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

func getOwnerNode(w *world) *node { return w.processes[w.directory.records["key"].Owner].node }

func getBuddyNode(w *world) *node { return w.processes[w.directory.records["key"].Buddies[0]].node }

func crashAndRestart(n *node) {
	n.terminate(false)
	n.restartAfter(time.Second)
}

func drainAndRestart(n *node) { n.startDrain(10*time.Second, func() { n.restartAfter(0) }) }

// epochChanges are the ways in which the session with the key "key" gets other members.
var epochChanges = map[string]func(w *world){
	"owner crash": func(w *world) { crashAndRestart(getOwnerNode(w)) },
	"buddy crash": func(w *world) { crashAndRestart(getBuddyNode(w)) },
	"owner drain": func(w *world) { drainAndRestart(getOwnerNode(w)) },
	"buddy drain": func(w *world) { drainAndRestart(getBuddyNode(w)) },
}

// startTurnOf100 returns a call that has read the start of a turn with 100 tokens, and is never retried.
func startTurnOf100(w *world, lifetime wire.Lifetime) *clientCall {
	call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 100, Lifetime: lifetime})
	call.isSlow, call.isRetrying = false, true
	w.runFor(time.Second)
	return call
}

// checkSlowReader pauses a reader for longer than all timeouts, and resumes it after injectFault.
func checkSlowReader(w *world, lifetime wire.Lifetime, injectFault func(*clientCall)) {
	call := startTurnOf100(w, lifetime)
	call.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { call.gateway.Pause(now, call.routerCall) })
	w.runFor(shortIdleTimeout + 5*time.Second)
	injectFault(call)
	w.runFor(3 * time.Second)
	call.scheduleResume()
	w.runFor(3 * time.Second)
	requireWholeTurn(w, call)
	w.runFor(shortAbandonTimeout)
	requireSessionExists(w, false)
}

// requireWholeTurn checks a reader of the turn of startTurnOf100.
func requireWholeTurn(w *world, call *clientCall) {
	if call.cursor != 101 {
		w.failCheck("lost events", "the reader has %d events, expected 101", call.cursor)
	}
}

func requireSessionExists(w *world, expected bool) {
	if exists := w.directory.records["key"].UID != 0; exists != expected {
		w.failCheck("expiry", "the session's existence is %t, expected %t", exists, expected)
	}
}

func TestSlowReaderSurvivesEpochChange(t *testing.T) {
	t.Parallel()
	for name, changeEpoch := range epochChanges {
		for _, lifetime := range []wire.Lifetime{wire.LifetimeEphemeral, wire.LifetimeReplayable, wire.LifetimeDefault} {
			t.Run(fmt.Sprintf("%s/lifetime=%d", name, lifetime), func(t *testing.T) {
				runLifetimeScript(t, func(w *world) { checkSlowReader(w, lifetime, func(*clientCall) { changeEpoch(w) }) })
			})
		}
	}
}

// TestSlowReaderSurvivesPausedGateway changes the epoch after the owner has detached the gateway.
func TestSlowReaderSurvivesPausedGateway(t *testing.T) {
	t.Parallel()
	for name, changeEpoch := range epochChanges {
		t.Run(name, func(t *testing.T) {
			runLifetimeScript(t, func(w *world) {
				checkSlowReader(w, wire.LifetimeEphemeral, func(call *clientCall) {
					call.gateway.pauseFor(7 * time.Second)
					w.runFor(4 * time.Second)
					requireSessionExists(w, true)
					changeEpoch(w)
					w.runFor(3 * time.Second)
				})
			})
		})
	}
}

func TestEpochChangesKeepIdleTimeout(t *testing.T) {
	t.Parallel()
	for name, changeEpoch := range epochChanges {
		t.Run(name, func(t *testing.T) {
			runLifetimeScript(t, func(w *world) {
				startTurnOf100(w, wire.LifetimeDefault)
				w.waitUntil("call hangs", w.findOpenCall)
				for range 3 {
					w.runFor(5 * time.Second)
					changeEpoch(w)
					w.startCall(wire.Request{Operation: wire.OperationStatus, Key: "key"})
				}
				w.runFor(4 * time.Second)
				requireSessionExists(w, true)
				w.runFor(3 * time.Second)
				requireSessionExists(w, false)
			})
		})
	}
}

func TestEpochChangesKeepAbandonTimeout(t *testing.T) {
	t.Parallel()
	for name, changeEpoch := range epochChanges {
		t.Run(name, func(t *testing.T) {
			runLifetimeScript(t, func(w *world) {
				startEndlessTurn(w, wire.LifetimeDefault).gateway.terminate(false)
				for range 2 {
					w.runFor(4 * time.Second)
					changeEpoch(w)
				}
				w.runFor(5 * time.Second)
				if done := requireOneRecord(w).Turn.Done; done.OutputTokens < 380 {
					w.failCheck("expiry", "the turn has ended after %d tokens, expected at least 380", done.OutputTokens)
				}
			})
		})
	}
}

// TestFailoverWaitIsNoAbandonment seals the owner for longer than the abandon timeout.
func TestFailoverWaitIsNoAbandonment(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		call := startTurnOf100(w, wire.LifetimeDefault)
		pauseOtherNodes(w, shortAbandonTimeout+5*time.Second)
		w.runFor(shortAbandonTimeout + 7*time.Second)
		reader := w.startCall(wire.Request{Operation: wire.OperationRead, Key: "key", After: call.cursor})
		reader.isSlow = false
		w.runFor(5 * time.Second)
		requireWholeTurn(w, reader)
	})
}

// refuseConnections makes the live gateway g look crashed to the owner for duration.
func refuseConnections(w *world, g *gateway, duration time.Duration) {
	owner := getOwnerNode(w)
	g.pauseFor(duration)
	owner.scheduleInput(50*time.Millisecond, localSource, func(now clock.Monotonic) { owner.machine.HandleRefused(now, g.member.ID) })
}

func TestLostGatewayHasOneAbandonTimeout(t *testing.T) {
	t.Parallel()
	for _, isPoweredOff := range []bool{false, true} {
		runLifetimeScript(t, func(w *world) {
			startEndlessTurn(w, wire.LifetimeEphemeral).gateway.terminate(isPoweredOff)
			w.runFor(shortAbandonTimeout + 5*time.Second) // The owner needs up to 4 s to suspect a gateway.
			requireSessionExists(w, false)
		})
	}
}

// TestUnerasedTurnAddsNoAbandonTimeout loses the gateway of a turn whose predecessor is still visible.
func TestUnerasedTurnAddsNoAbandonTimeout(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		startTurnOf100(w, wire.LifetimeEphemeral)
		w.runFor(3 * time.Second)
		call := w.startCall(wire.Request{Operation: wire.OperationTurn, Key: "key", After: 101, HasAfter: true, MaxTokens: 2000, Lifetime: wire.LifetimeEphemeral})
		w.runFor(time.Second)
		requireSessionExists(w, true)
		call.gateway.terminate(true)
		w.runFor(shortAbandonTimeout + 5*time.Second)
		requireSessionExists(w, false)
	})
}

func TestRefusingGatewayKeepsItsTurn(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		call := startTurnOf100(w, wire.LifetimeEphemeral)
		refuseConnections(w, call.gateway, 300*time.Millisecond)
		w.runFor(5 * time.Second)
		requireWholeTurn(w, call)
	})
}

func TestReturningGatewayReadsCancelledTurn(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		call := startEndlessTurn(w, wire.LifetimeEphemeral)
		refuseConnections(w, call.gateway, 5*time.Second)
		w.runFor(7 * time.Second)
		if done := findLastDone(w, call); int(call.cursor) != done.OutputTokens+1 || done.Abandonment != wire.AbandonmentGatewayLost {
			w.failCheck("lost events", "the reader has %d events, expected all of the turn that ends with %+v", call.cursor, done)
		}
	})
}

func TestPausedGatewayHasAbandonTimeout(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		call := startTurnOf100(w, wire.LifetimeEphemeral)
		call.gateway.pauseFor(shortAbandonTimeout - time.Second)
		w.runFor(shortAbandonTimeout + 3*time.Second)
		requireWholeTurn(w, call)
	})
}

// TestEarlyCancelIsBilled lets a cancel arrive while the reply to the turn waits for the buddy.
func TestEarlyCancelIsBilled(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		gateway := startTurnOf100(w, wire.LifetimeDefault).gateway
		w.runFor(3 * time.Second)
		turn := w.startCallAt(gateway, wire.Request{Operation: wire.OperationTurn, Key: "key", After: 101, MaxTokens: 1000})
		for turn.history == nil {
			w.startCallAt(gateway, wire.Request{Operation: wire.OperationCancel, Key: "key", After: 101, HasAfter: true})
			w.runFor(100 * time.Microsecond)
		}
		w.runFor(3 * time.Second)
		if records := w.listUsageRecords(); !turn.hasEnded || len(records) != 2 {
			w.failCheck("usage", "hasEnded is %t, and 2 turns have the records %+v", turn.hasEnded, records)
		}
	})
}

// startUnansweredTurn returns a second turn that is in the log, and whose call times out before a commit.
func startUnansweredTurn(w *world) *clientCall {
	gateway := startTurnOf100(w, wire.LifetimeDefault).gateway
	w.runFor(3 * time.Second)
	turn := w.startCallAt(gateway, wire.Request{Operation: wire.OperationTurn, Key: "key", After: 101, MaxTokens: 10})
	for getOwnerNode(w).host.GetStats().Generating == 0 {
		w.runFor(10 * time.Microsecond)
	}
	pauseOtherNodes(w, 9*time.Second)
	return turn
}

// TestUnansweredTurnIsNotBilled seals the owner with a queued reply, until its gateway has given up.
func TestUnansweredTurnIsNotBilled(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		turn := startUnansweredTurn(w)
		w.runFor(shortAbandonTimeout + 15*time.Second)
		if records := w.listUsageRecords(); turn.history != nil || len(records) != 1 {
			w.failCheck("usage", "the second turn's success is %t, and the records are %+v, expected a refusal and one record", turn.history != nil, records)
		}
	})
}

// pauseOtherNodes pauses all nodes but the owner.
func pauseOtherNodes(w *world, duration time.Duration) {
	for _, n := range w.nodes {
		if n != getOwnerNode(w) {
			n.pauseFor(duration)
		}
	}
}

// TestSuccessorDoesNotBillUnansweredTurn crashes the owner once it has sent the turn to its buddy.
func TestSuccessorDoesNotBillUnansweredTurn(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		turn := startUnansweredTurn(w)
		w.runFor(50 * time.Millisecond)
		crashAndRestart(getOwnerNode(w))
		w.runFor(shortAbandonTimeout + 15*time.Second)
		if records := w.listUsageRecords(); turn.history != nil || len(records) != 1 {
			w.failCheck("usage", "the second turn's success is %t, and the records are %+v, expected a refusal and one record", turn.history != nil, records)
		}
	})
}

// TestRefusedTurnCanBeRepeated is TestSuccessorDoesNotBillUnansweredTurn with a client that follows Retry-After.
func TestRefusedTurnCanBeRepeated(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		turn := startUnansweredTurn(w)
		w.runFor(50 * time.Millisecond)
		crashAndRestart(getOwnerNode(w))
		w.runFor(13 * time.Second)
		repetition := w.startCall(turn.request)
		w.runFor(3 * time.Second)
		if records := w.listUsageRecords(); repetition.cursor != 112 || len(records) != 2 {
			w.failCheck("usage", "the repetition is at event %d, and the records are %+v, expected event 112 and two records", repetition.cursor, records)
		}
	})
}

// TestSessionReadStartsNoUnansweredTurn reads a conversation's session while the reply to its create is lost.
func TestSessionReadStartsNoUnansweredTurn(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []wire.Lifetime{wire.LifetimeEphemeral, wire.LifetimeDefault} {
		runLifetimeScript(t, func(w *world) {
			c := w.newConversation(workload.Session{Turns: []workload.Turn{{MaxTokens: 5}}}, fake.Model)
			c.lifetime = lifetime
			c.startTurn()
			create := w.workload.calls[0]
			for w.directory.records[create.request.Key].UID == 0 {
				w.runFor(10 * time.Microsecond)
			}
			w.workload.isStopped = true
			f := &fault{world: w, duration: 10 * time.Second}
			f.addNetworkFault(networkFault{loss: 1, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == create.gateway.member.ID }})
			otherGateway := w.gateways[(create.gateway.index+1)%len(w.gateways)]
			for range 4 { // before and after the turn's gateway is overdue
				reader := w.startCallAt(otherGateway, wire.Request{Operation: wire.OperationRead, Key: create.request.Key, IsSessionRead: true})
				w.runFor(claim.MinReaderWait)
				if reader.history != nil || !reader.hasEnded {
					w.failCheck("usage", "the reader has %d events and hasEnded is %t, expected a refusal", reader.cursor, reader.hasEnded)
				}
			}
			w.runFor(2 * shortAbandonTimeout)
			if records := w.listUsageRecords(); create.history != nil || len(records) > 0 {
				w.failCheck("usage", "the turn has the records %+v, expected its refusal and none", records)
			}
		})
	}
}

// TestSuccessorDropsAbandonedContinuation crashes the owner while the paused buddy has yet to read
// a conversation's second turn, which the gateway then runs in a new session.
func TestSuccessorDropsAbandonedContinuation(t *testing.T) {
	t.Parallel()
	runUsageScriptOnNodes(t, 6, func(w *world) {
		turns := []workload.Turn{{MaxTokens: 20}, {HistoryLength: 1, MaxTokens: 1, ThinkTime: 2 * time.Second}}
		c := w.newConversation(workload.Session{Turns: turns}, fake.Model)
		c.lifetime, c.eraseShare = wire.LifetimeDefault, 0
		c.startTurn()
		w.runFor(2 * time.Second)
		record := w.workload.calls[0].history.record
		owner := w.processes[record.Owner].node
		for deadline := w.now + 2*time.Second; owner.host.GetStats().Generating == 0 && w.now < deadline; {
			w.runFor(50 * time.Microsecond)
		}
		w.processes[record.Buddies[0]].pauseFor(3 * time.Second)
		w.runFor(50 * time.Millisecond)
		owner.terminate(false)
		w.runFor(10 * time.Second)
		if records := w.listUsageRecords(); len(records) != 2 {
			w.failCheck("usage", "2 requests have the records %+v", records)
		}
	})
}
