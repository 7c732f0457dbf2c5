package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// runUsageScript runs script in clusters with 40 tokens a second and the default timeouts.
func runUsageScript(t *testing.T, script func(w *world)) {
	t.Helper()
	runUsageScriptOnNodes(t, 4, script)
}

func runUsageScriptOnNodes(t *testing.T, nodeCount int, script func(w *world)) {
	t.Helper()
	for seed := range uint64(5) {
		w := newSlowLinkWorld(seed, 0)
		w.nodeCount, w.rackCount = nodeCount, nodeCount
		w.config.LinkGbps, w.config.TokenRate, w.unreliableShare = 10, 40, 0
		w.config.AbandonTimeout, w.config.IdleTimeout, w.config.CacheTimeout = time.Minute, time.Hour, 10*time.Minute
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

// startEndlessTurn returns a call that has streamed for a second, and is never retried.
func startEndlessTurn(w *world, lifetime wire.Lifetime) *clientCall {
	call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 4000, Lifetime: lifetime})
	call.isSlow, call.isRetrying = false, true
	w.runFor(time.Second)
	return call
}

func requireOneRecord(w *world) telemetry.Event {
	records := w.listUsageRecords()
	if len(records) != 1 {
		w.failCheck("usage", "the records are %+v, expected one", records)
	}
	return records[0]
}

// findLastDone returns the done event that ends the log of the session of call.
func findLastDone(w *world, call *clientCall) wire.Done {
	var entry wire.Entry
	for _, encoded := range slices.Backward(call.history.epochs[call.history.record.Epoch].entries) {
		if _, err := entry.Decode(encoded); err == nil && entry.IsEvent() {
			break
		}
	}
	if entry.Kind != wire.EntryDone {
		w.failCheck("usage", "the last event is %+v, expected done", entry)
	}
	return entry.Done
}

// countReceivedTokens returns how many of the events that call has received are tokens.
func countReceivedTokens(call *clientCall) (tokenCount int) {
	for _, encoded := range call.history.released.events[call.turnAfter:call.cursor] {
		var entry wire.Entry
		_, err := entry.Decode(encoded)
		requireNoError(err)
		if entry.Kind == wire.EntryToken {
			tokenCount++
		}
	}
	return tokenCount
}

// stallContinuation pauses the owner and buddy of a conversation's session, and with stallsStandby
// its standby. It returns the call of the second turn, which starts during that pause.
func stallContinuation(w *world, lifetime wire.Lifetime, stallsStandby bool) *clientCall {
	turns := []workload.Turn{{MaxTokens: 20}, {HistoryLength: 1, MaxTokens: 1, ThinkTime: 2 * time.Second}}
	c := w.newConversation(workload.Session{Turns: turns}, fake.Model)
	c.lifetime, c.eraseShare = lifetime, 0
	c.startTurn()
	w.runFor(2 * time.Second)
	if len(w.workload.calls) != 1 {
		w.failCheck("test setup", "the second turn has started before the pause")
	}
	first := w.workload.calls[0].history
	for _, n := range w.nodes {
		if hasOwnerOrBuddy(&first.record, n.member.ID) || (stallsStandby && first.record.HasMember(n.member.ID)) {
			n.pauseFor(3500 * time.Millisecond)
		}
	}
	w.runFor(600 * time.Millisecond)
	w.workload.isStopped = true // so that a refused turn is not retried
	return w.workload.calls[1]
}

func TestStalledContinuationIsBilledOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, test := range []struct {
		// outcome must occur with some seed. With others, the gateway does not find the stalled session.
		outcome       string
		nodeCount     int
		stallsStandby bool
	}{{"continued", 4, false}, {"recreated", 6, true}, {"refused", 4, true}} {
		t.Run(test.outcome, func(t *testing.T) {
			for _, lifetime := range []wire.Lifetime{wire.LifetimeEphemeral, wire.LifetimeDefault, wire.LifetimeBackground} {
				hasOccurred := false
				runUsageScriptOnNodes(t, test.nodeCount, func(w *world) {
					call := stallContinuation(w, lifetime, test.stallsStandby)
					w.runFor(300 * time.Millisecond)
					hasWaited := call.history == nil && !call.hasEnded
					w.runFor(70 * time.Second)
					outcome, expectedCount := "recreated", 2
					switch call.history {
					case nil:
						outcome, expectedCount = "refused", 1
					case w.workload.calls[0].history:
						outcome = "continued"
					}
					if outcome == "refused" && test.outcome != outcome {
						w.failCheck("usage", "the turn was refused, expected it to be %s", test.outcome)
					}
					hasOccurred = hasOccurred || (hasWaited && outcome == test.outcome)
					if records := w.listUsageRecords(); len(records) != expectedCount {
						w.failCheck("usage", "%d records after a %s turn, expected %d: %+v", len(records), outcome, expectedCount, records)
					}
				})
				if !hasOccurred {
					t.Errorf("with lifetime %d, no turn was %s after waiting for the stalled owner", lifetime, test.outcome)
				}
			}
		})
	}
}

func TestReadStartsNoDeclinedContinuation(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []wire.Lifetime{wire.LifetimeDefault, wire.LifetimeBackground} {
		hasReadTurn := false
		runUsageScriptOnNodes(t, 6, func(w *world) {
			call := stallContinuation(w, lifetime, true)
			first := w.workload.calls[0]
			w.runFor(10 * time.Second)
			reader := w.startCall(wire.Request{Operation: wire.OperationRead, Key: first.request.Key, After: first.cursor})
			w.runFor(10 * time.Second)
			hasReadTurn = hasReadTurn || (call.history != first.history && reader.cursor > first.cursor)
			for _, record := range w.listUsageRecords() {
				w.checkBilledTurn(record)
			}
		})
		if !hasReadTurn {
			t.Errorf("with lifetime %d, no client has read a declined turn", lifetime)
		}
	}
}

func TestTurnEndsWithItsGateway(t *testing.T) {
	t.Parallel()
	for _, isPoweredOff := range []bool{false, true} {
		runUsageScript(t, func(w *world) {
			call := startEndlessTurn(w, wire.LifetimeEphemeral)
			call.gateway.terminate(isPoweredOff)
			w.runFor(2500 * time.Millisecond)
			if isPoweredOff {
				w.runFor(w.config.AbandonTimeout)
			}
			done, records := findLastDone(w, call), w.listUsageRecords()
			if done.Abandonment != wire.AbandonmentGatewayLost || done.OutputTokens > int(call.cursor)+40 || len(records) > 0 {
				w.failCheck("usage", "the turn of a client with %d tokens ends with %+v, and has the records %+v", call.cursor, done, records)
			}
		})
	}
}

func TestTurnOutlastsPausedGateway(t *testing.T) {
	t.Parallel()
	runUsageScript(t, func(w *world) {
		call := startEndlessTurn(w, wire.LifetimeEphemeral)
		call.gateway.pauseFor(3500 * time.Millisecond)
		w.runFor(10 * time.Second)
		if call.hasEnded || call.cursor < 280 {
			w.failCheck("usage", "the call is at event %d, and hasEnded is %t", call.cursor, call.hasEnded)
		}
	})
}

func TestMovesRestartNoTimer(t *testing.T) {
	t.Parallel()
	runUsageScript(t, func(w *world) {
		startEndlessTurn(w, wire.LifetimeDefault).gateway.terminate(false)
		for range 3 {
			w.runFor(15 * time.Second)
			owner := w.processes[w.directory.records["key"].Owner].node
			owner.startDrain(10*time.Second, func() { owner.restartAfter(0) })
		}
		w.runFor(13 * time.Second)
		if records := w.listUsageRecords(); len(records) > 0 {
			w.failCheck("usage", "the records before the abandon timeout are %+v, expected none", records)
		}
		w.runFor(6 * time.Second)
		requireOneRecord(w)
	})
}

// TestTurnOfLostMembersIsFree crashes every node and the gateway during a long turn.
func TestTurnOfLostMembersIsFree(t *testing.T) {
	t.Parallel()
	runUsageScript(t, func(w *world) {
		call := startEndlessTurn(w, wire.LifetimeDefault)
		w.runFor(time.Minute)
		call.gateway.terminate(false)
		for _, n := range w.nodes {
			n.terminate(false)
		}
		if records := w.listUsageRecords(); call.cursor == 0 || len(records) > 0 {
			w.failCheck("usage", "a lost turn with %d tokens has the records %+v, expected none", call.cursor, records)
		}
	})
}

// TestBillSurvivesItsOwner loses the owner's log, and crashes the owner at each step of a turn's end.
func TestBillSurvivesItsOwner(t *testing.T) {
	t.Parallel()
	for _, operation := range []wire.Operation{wire.OperationCancel, wire.OperationErase, wire.OperationDelete} {
		for delay := time.Duration(0); delay < 20*time.Millisecond; delay = delay*3/2 + 100*time.Microsecond {
			runUsageScript(t, func(w *world) {
				call := startEndlessTurn(w, wire.LifetimeDefault)
				owner := getOwnerNode(w)
				owner.isLogStalled = true
				w.startCall(wire.Request{Operation: operation, Key: "key", HasAfter: true})
				w.runFor(delay)
				owner.terminate(false)
				w.runFor(3 * time.Second)
				if done := requireOneRecord(w).Turn.Done; done.OutputTokens+1 < int(call.cursor) {
					w.failCheck("usage", "after operation %d, a client with %d events is billed %+v", operation, call.cursor, done)
				}
			})
		}
	}
}

// TestDeleteStartsNoPendingTurn sends a delete while a turn waits for a paused buddy's reservation.
// The owner is cut off from the directory, so the deletion does not seal the session at once.
func TestDeleteStartsNoPendingTurn(t *testing.T) {
	t.Parallel()
	for pause := time.Millisecond; pause < 200*time.Millisecond; pause *= 2 {
		runUsageScript(t, func(w *world) {
			first := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 2})
			w.runFor(time.Second)
			w.directory.faults = append(w.directory.faults, directoryFault{memberName: getOwnerNode(w).member.Name, end: w.now + 5*time.Second})
			w.runFor(4 * time.Second)
			w.processes[w.directory.records["key"].Buddies[0]].pauseFor(pause)
			second := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: "key", After: first.cursor, MaxTokens: 4000})
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: "key"})
			w.runFor(5 * time.Second)
			if !first.history.wasDeleted {
				w.failCheck("usage", "with pause %v, the session exists 5s after its delete", pause)
			}
			if records := w.listUsageRecords(); second.history != nil && countReceivedTokens(second) > 0 && len(records) != 2 {
				w.failCheck("usage", "with pause %v, two turns with delivered tokens have the records %+v, expected 2", pause, records)
			}
		})
	}
}

// TestInputThatFailsEnginesLateIsBilled keeps a tenant from ending its turn by a fault of its own.
func TestInputThatFailsEnginesLateIsBilled(t *testing.T) {
	t.Parallel()
	for delayTokens, expectedCount := range map[int]int{0: 0, 5: 1} {
		w := newSpaciousWorld(0, 4)
		w.mode, w.poisonCrashesEngine = modeMultiple, true
		requireNoViolation(t, w, func() {
			w.startCluster()
			w.faults.count++
			for _, n := range w.nodes {
				n.engine.poisonDelayTokens = delayTokens
			}
			call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 600, Seed: poisonSeed, HasSeed: true})
			w.runFor(25 * time.Second)
			records := w.listUsageRecords()
			if done := findLastDone(w, call); done.Abandonment != wire.AbandonmentRestoreFailed || len(records) != expectedCount {
				w.failCheck("usage", "the turn has ended with %+v and the records are %+v, expected restore_failed and %d", done, records, expectedCount)
			}
			tokenCount := countReceivedTokens(call)
			if len(records) > 0 && (records[0].Cause != telemetry.Cause(wire.CodeRestoreFailed) || records[0].Turn.Done.OutputTokens < tokenCount) {
				w.failCheck("usage", "a client with %d tokens is billed %+v, with cause %q", tokenCount, records[0].Turn.Done, records[0].Cause)
			}
		})
	}
}

// TestNewMembersRepeatNoRecord moves a session with a finished turn to nodes that have not held it.
func TestNewMembersRepeatNoRecord(t *testing.T) {
	t.Parallel()
	runUsageScript(t, func(w *world) {
		call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 20})
		w.runFor(3 * time.Second)
		countCopies := func() int { return len(w.groupUsageRecords()[usageID{uid: call.history.record.UID}]) }
		copyCount := countCopies()
		for range 4 {
			owner := getOwnerNode(w)
			owner.startDrain(10*time.Second, func() { owner.restartAfter(0) })
			w.runFor(12 * time.Second)
		}
		if copyCount < 2 || countCopies() != copyCount {
			w.failCheck("usage", "the turn has %d records before the moves and %d after, expected the same and at least 2", copyCount, countCopies())
		}
	})
}

// TestReplacedBuddyBillsNothing lets a buddy miss its replacement, the end of the turn and the
// deletion. On its return it still suspects the owner, and finds no record.
func TestReplacedBuddyBillsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newSpaciousWorld(seed, 4)
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 20})
			w.runFor(time.Second)
			w.faults.count++
			f := &fault{world: w, target: w.processes[w.directory.records["key"].Buddies[0]].node, duration: 4 * time.Second}
			f.addDirectoryFault(f.target.member.Name, false)
			f.addNetworkFault(networkFault{loss: 1, matches: f.involvesTarget})
			f.other = w.processes[w.directory.records["key"].Owner]
			f.duration += time.Second
			f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
				return from.ID == f.other.member.ID && f.isTarget(to)
			}})
			w.waitUntil("call hangs", w.findOpenCall)
			w.waitUntil("deletion hangs", w.deleteSessions)
			w.waitUntil("leak", w.findLeak)
			w.checkUsage()
		})
		if count := len(w.listUsageRecords()); result.Violation != nil || count != 1 {
			t.Errorf("seed %d: %d usage records, expected 1; violation %v", seed, count, result.Violation)
		}
	}
}

// TestTurnLostBeforeItsEndIsStoredIsFree crashes all nodes between the commit of a done entry and its write.
func TestTurnLostBeforeItsEndIsStoredIsFree(t *testing.T) {
	t.Parallel()
	runStoreScript(t, nil, func(w *world) {
		c := w.startStoreCall(w.gateways[0], newStoredCreate(storedKey, 80), nil)
		w.runFor(time.Second)
		w.store.faults = []storeFault{{end: w.now + 10*time.Second, share: 1, isLost: true}}
		w.requireOutcome(c, wire.CodeStoreUnavailable, 80)
		w.faults.count++
		for _, n := range w.nodes {
			crashAndRestart(n)
		}
		w.runFor(30 * time.Second)
		w.requestOutcome(wire.Request{Operation: wire.OperationStatus, Key: storedKey}, wire.CodeSessionLost, 0)
		if records := w.listUsageRecords(); len(records) > 0 {
			w.failCheck("wrong usage record", "a lost turn is billed: %+v", *records[0].Turn)
		}
	})
}

// countBillsOfFailedStream delays a failover, a few tokens before the turn's end, beyond the gateway's timeout.
func countBillsOfFailedStream(t *testing.T, getNode func(*world) *node) (billCount int) {
	runUsageScriptOnNodes(t, 4, func(w *world) {
		call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 44, Lifetime: wire.LifetimeEphemeral})
		call.isSlow, call.isRetrying = false, true
		w.runFor(time.Second)
		w.directory.faults = append(w.directory.faults, directoryFault{end: w.now + 12*time.Second})
		w.crashNodes(getNode(w))
		w.runFor(30 * time.Second)
		if w.counts["stream error session_unavailable"] != 1 {
			w.failCheck("test setup", "the stream has not ended with session_unavailable")
		}
		billCount += len(w.listUsageRecords())
	})
	return billCount
}

func TestTurnThatItsGatewayHasFailedIsFree(t *testing.T) {
	t.Parallel()
	if billCount := countBillsOfFailedStream(t, getOwnerNode); billCount > 0 {
		t.Errorf("%d failed streams are billed, expected none", billCount)
	}
}

// The owner appends the last tokens before it seals, and the failover commits them.
func TestFailedStreamThatEndsWithoutItsBuddyIsFree(t *testing.T) {
	t.Parallel()
	var violations []string
	if countBillsOfFailedStream(t, getBuddyNode) > 0 {
		violations = append(violations, "a failed stream is billed")
	}
	knownissue.Issue{Violation: "is billed$"}.CheckViolations(t, violations...)
}
