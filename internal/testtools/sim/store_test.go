package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const storedKey = "0/session-0"

// runStoreScript runs script in a few clusters of four nodes, after configure. Each request to their store takes 30 ms on average.
func runStoreScript(t *testing.T, configure, script func(w *world)) {
	t.Helper()
	for seed := range uint64(3) {
		w := newWorld(seed, nil)
		config := nodeconfig.NewDefaultConfig()
		config.Engine, config.MemoryBytes = w.config.Engine, maxMemoryBlocks*nominalBlockSize
		w.config, w.mode, w.nodeCount, w.rackCount, w.isConstrained, w.maxPadding = config, modeMultiple, 4, 4, false, 0
		w.networkDelay, w.directoryDelay, w.workload.isStopped = 100*time.Microsecond, time.Millisecond, true
		w.enableStore(7500 * time.Microsecond)
		if configure != nil {
			configure(w)
		}
		if result := w.execute(func() { w.startCluster(); script(w) }); result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

func newStoredCreate(key string, maxTokens uint64) wire.Request {
	return wire.Request{Operation: wire.OperationCreate, Key: key, Model: fake.RandomModel, Input: make([]byte, 400), MaxTokens: maxTokens}
}

// requireOutcome waits for the end of c.
func (w *world) requireOutcome(c *storeCall, code wire.Code, cursor uint64) {
	w.waitUntil("call hangs", w.findOpenStoreCall)
	if c.code != code || c.cursor != cursor {
		w.failCheck("wrong outcome", "store-client-%d ends with %q at event %d, expected %q at event %d", c.index, c.code, c.cursor, code, cursor)
	}
}

func (w *world) requestOutcome(request wire.Request, code wire.Code, cursor uint64) {
	w.requireOutcome(w.startStoreCall(w.gateways[0], request, nil), code, cursor)
}

func (w *world) findStoredOwner() *node {
	return w.processes[w.directory.records[storedKey].Owner].node
}

func TestOnlyDoneWaitsForTheStore(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.mode = modeSingle
		c := w.startStoreCall(w.gateways[0], newStoredCreate(storedKey, 200), nil)
		w.runFor(time.Second)
		w.store.faults = []storeFault{{end: w.now + 25*time.Second, share: 1, isLost: true}}
		w.runFor(time.Second)
		w.faults.count++
		w.findStoredOwner().terminate(false)
		w.requireOutcome(c, wire.CodeStoreUnavailable, 200)
		w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: storedKey}, wire.CodeStoreUnavailable, 200)
		w.requestOutcome(newStoredCreate("0/session-1", 1), wire.CodeStoreUnavailable, 0)

		w.findStoredOwner().terminate(false) // The last copy of the turn's end writes it.
		w.runFor(25 * time.Second)
		w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: storedKey, After: 200}, wire.CodeOK, 201)
		w.requestOutcome(newStoredCreate("0/session-1", 1), wire.CodeOK, 2)
		if records := w.listUsageRecords(); len(records) != 2 {
			w.failCheck("wrong usage record", "%d turns are billed, expected 2", len(records))
		}
	})
}

func TestTurnRunsWhileItsStartIsWritten(t *testing.T) {
	const requestDuration = 200 * time.Millisecond // on average; the least is half of it, and the most one and a half
	runStoreScript(t, func(w *world) { w.store.delay = requestDuration / 4 }, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		c := w.startStoreCall(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 20}, nil)
		for c.reply == nil {
			w.runFor(time.Millisecond)
		}
		if w.runFor(10 * time.Millisecond); c.cursor < 2+3 {
			w.failCheck("long pause", "only event %d follows the reply at once", c.cursor)
		}
	})
}

func TestTurnWithoutStoredStartIsFree(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		w.store.faults = []storeFault{{end: w.now + 7*time.Second, share: 1, isLost: true}}
		request := wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 3}
		w.requestOutcome(request, wire.CodeStoreUnavailable, 0)
		for _, expected := range []int{1, 2} {
			if w.runFor(15 * time.Second); len(w.listUsageRecords()) != expected {
				w.failCheck("wrong usage record", "%d turns are billed, expected %d", len(w.listUsageRecords()), expected)
			}
			w.requestOutcome(request, wire.CodeOK, 6)
		}
	})
}

// countBillsAfterRefusal lets a turn generate 29 tokens while its request gets a refusal, calls endTurn, and reads them.
func (w *world) countBillsAfterRefusal(endTurn func()) int {
	w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
	w.store.faults = []storeFault{{end: w.now + 7*time.Second, share: 1, isLost: true}}
	request := wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 30}
	w.requestOutcome(request, wire.CodeStoreUnavailable, 0)
	w.runFor(15 * time.Second)
	endTurn()
	w.requestOutcome(request, wire.CodeOK, 2+29+1)
	return len(w.listUsageRecords()) - 1
}

func TestTokensOfTurnCancelledBeforeItsStoredStartAreBilled(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		cancel := wire.Request{Operation: wire.OperationCancel, Key: storedKey, After: 2}
		if count := w.countBillsAfterRefusal(func() { w.requestOutcome(cancel, wire.CodeOK, 0) }); count != 1 {
			w.failCheck("wrong usage record", "the turn has %d bills, expected 1", count)
		}
	})
}

func TestTokensOfTurnAbandonedBeforeItsStoredStartAreBilled(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		if count := w.countBillsAfterRefusal(func() { w.runFor(w.config.AbandonTimeout) }); count != 1 {
			w.failCheck("wrong usage record", "the turn has %d bills, expected 1", count)
		}
	})
}

func TestWaitForTheStoreIsNoAbandonment(t *testing.T) {
	runStoreScript(t, func(w *world) { w.config.AbandonTimeout = 500 * time.Millisecond }, func(w *world) {
		w.store.faults = []storeFault{{end: w.now + time.Second, share: 1, isLost: true}}
		w.requestOutcome(newStoredCreate(storedKey, 200), wire.CodeOK, 201)
	})
}

func TestCreatesAvoidNodeWithoutTheStore(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.store.faults = []storeFault{{memberName: "node-0", end: time.Hour, share: 1, isLost: true}}
		for index := range 40 {
			w.requestOutcome(newStoredCreate(fmt.Sprint("0/session-", index), 1), wire.CodeOK, 2)
		}
		if w.counts["store timeouts"] == 0 {
			w.failCheck("test setup", "no create has reached node-0")
		}
	})
}

func TestNodeThatAloneLosesTheStoreHandsItsSessionsOver(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		cutOffOwner := func() {
			w.store.faults = []storeFault{{memberName: w.findStoredOwner().member.Name, end: time.Hour, share: 1, isLost: true}}
		}
		running := w.startStoreCall(w.gateways[0], newStoredCreate(storedKey, 100), nil)
		w.runFor(time.Second)
		cutOffOwner()
		w.requireOutcome(running, wire.CodeOK, 101)
		for _, request := range []wire.Request{{Operation: wire.OperationTurn, After: 101, MaxTokens: 1}, {Operation: wire.OperationDelete}} {
			w.runFor(20 * time.Second)
			cutOffOwner()
			request.Key = storedKey
			c := w.startStoreCall(w.gateways[0], request, nil)
			if w.waitUntil("call hangs", w.findOpenStoreCall); c.code != wire.CodeOK {
				w.failCheck("wrong outcome", "operation %d ends with %q", request.Operation, c.code)
			}
		}
		if records := w.listUsageRecords(); len(records) != 2 {
			w.failCheck("wrong usage record", "%d turns are billed, expected 2", len(records))
		}
	})
}

// The node has found the store unavailable before the requests arrive, so it starts none of them.
func TestIdleSessionsLeaveANodeWithoutTheStoreOnRequest(t *testing.T) {
	const sessionCount = 24
	runStoreScript(t, nil, func(w *world) {
		for index := range sessionCount {
			w.requestOutcome(newStoredCreate(fmt.Sprint("0/session-", index), 1), wire.CodeOK, 2)
		}
		w.store.faults = []storeFault{{memberName: w.findStoredOwner().member.Name, end: time.Hour, share: 1, isLost: true}}
		for index := range sessionCount {
			w.requestOutcome(wire.Request{Operation: wire.OperationTurn, Key: fmt.Sprint("0/session-", index), After: 2, MaxTokens: 1}, wire.CodeOK, 4)
		}
	})
}

func TestModelWithoutTheStoreServesOnlyUnstoredRequests(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.store.isOff = true
		w.faults.count++
		for index, n := range slices.Clone(w.nodes) {
			n.terminate(false)
			w.startNode(index)
		}
		w.runFor(10 * time.Second)
		c := w.startStoreCall(w.gateways[0], newStoredCreate(storedKey, 1), nil)
		if w.requireOutcome(c, wire.CodeStoreUnavailable, 0); !strings.Contains(c.reply.Message, "lacks the gateways' --store") {
			w.failCheck("wrong outcome", "the refusal says %q", c.reply.Message)
		}
		request := newStoredCreate("0/session-1", 1)
		request.Lifetime = wire.LifetimeEphemeral
		chat := w.startCallAt(w.gateways[0], request)
		if w.waitUntil("call hangs", w.findOpenCall); chat.cursor != 2 {
			w.failCheck("wrong outcome", "the unstored turn ends at event %d", chat.cursor)
		}
	})
}

func TestFormerOwnerSendsNoDoneAfterDirectoryLoss(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		c := w.startStoreCall(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 120}, nil)
		w.runFor(time.Second)
		f := &fault{world: w, duration: 20 * time.Second}
		for _, p := range w.listProcesses()[:len(w.nodes)+1] {
			f.addDirectoryFault(p.member.Name, false)
		}
		clear(w.directory.records)
		w.restoreDirectory()
		w.runFor(time.Second)
		status := w.startStoreCall(w.gateways[1], wire.Request{Operation: wire.OperationStatus, Key: storedKey}, nil)
		w.requireOutcome(status, wire.CodeSessionLost, 0)
		if c.code == wire.CodeOK || c.cursor != 122 {
			w.failCheck("wrong outcome", "the former owner's stream ends with %q at event %d", c.code, c.cursor)
		}
		w.requireOutcome(w.startStoreCall(w.gateways[1], wire.Request{Operation: wire.OperationRead, Key: storedKey}, nil), wire.CodeOK, 2)
	})
}

// restartAllMembers restarts one member after the other, and calls check before each.
func (w *world) restartAllMembers(check func()) {
	for index := range w.nodes {
		check()
		w.faults.count++
		w.nodes[index].startDrain(15*time.Second, func() { w.startNode(index) })
		w.runFor(5 * time.Second)
	}
	for _, g := range slices.Clone(w.gateways) {
		check()
		g.crashGateway(false, 0)
		w.runFor(time.Second)
	}
}

func TestStoreStartsOnceAGatewayHasIt(t *testing.T) {
	runStoreScript(t, func(w *world) { w.store.isOff = true }, func(w *world) {
		w.startCallAt(w.gateways[0], newStoredCreate(storedKey, 10))
		w.waitUntil("call hangs", w.findOpenCall)
		w.store.isOff = false
		w.restartAllMembers(func() {
			if w.store.requestCount > 0 && w.gateways[0].member.Store == "" {
				w.failCheck("early store", "a node has used the store while no gateway has it")
			}
		})
		(&fault{world: w}).killCluster()
		w.runFor(10 * time.Second)
		w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: storedKey}, wire.CodeOK, 11)
		w.checkContinuation(storedKey)
		if w.counts["verified continuations"] != 1 {
			w.failCheck("no continuation", "the session was not verified")
		}
	})
}

func TestNodeWithoutTheStoreConfirmsNoStoredTurn(t *testing.T) {
	runStoreScript(t, func(w *world) { w.nodeCount = 3 }, func(w *world) {
		w.store.isOff = true
		w.faults.count++
		w.nodes[0].terminate(false)
		w.startNode(0)
		w.runFor(2 * time.Second)
		for index := range 12 {
			w.requestOutcome(newStoredCreate(fmt.Sprint("0/session-", index+1), 1), wire.CodeOK, 2)
		}
		// That node takes over a running turn. keyModel fails if its client gets a done event that is not stored.
		c := w.startStoreCall(w.gateways[0], newStoredCreate(storedKey, 100), nil)
		w.runFor(time.Second)
		w.store.isOff = false
		for _, n := range w.nodes[1:] {
			n.terminate(false)
			n.restartAfter(0)
		}
		w.requireOutcome(c, wire.CodeOK, 101)
		if w.findStoredOwner() == w.nodes[0] {
			w.failCheck("wrong outcome", "node-0 has kept the session")
		}
	})
}

func TestResidentSessionOutlastsTurningTheStoreOff(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 10), wire.CodeOK, 11)
		w.store.isOff = true
		w.restartAllMembers(func() {})
		requestCount := w.store.requestCount
		c := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 11, MaxTokens: 10})
		w.waitUntil("call hangs", w.findOpenCall)
		if c.cursor != 22 || w.store.requestCount != requestCount {
			w.failCheck("wrong outcome", "the turn ends at event %d, after %d requests to the store", c.cursor, w.store.requestCount-requestCount)
		}
	})
}

func TestDrainOfAllNodesEvictsIdleSessions(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		w.runFor(time.Second)
		for _, n := range w.nodes {
			n.startDrain(time.Minute, func() {})
		}
		w.runFor(5 * time.Second)
		if record := w.directory.records[storedKey]; record.Exists() || slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.isDead }) {
			w.failCheck("drain timeout", "the record is %+v", record)
		}
		w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: storedKey}, wire.CodeOK, 2)
	})
}

// The node's view of the timeout may be outdated, so it must leave the deletion to a gateway.
func TestTenantsIdleTimeoutEvictsResidentSession(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		request := newStoredCreate(storedKey, 1)
		request.IdleTimeout = 3 * time.Second
		w.requestOutcome(request, wire.CodeOK, 2)
		for _, expected := range []bool{true, false} {
			w.runFor(2 * time.Second)
			if isResident, isStored := w.directory.records[storedKey].Owner != 0, w.loadStoredSession(storedKey).Exists(); isResident != expected || !isStored {
				w.failCheck("wrong expiry", "resident: %t, stored: %t, expected %t and true", isResident, isStored, expected)
			}
		}
		w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: storedKey, IdleTimeout: time.Hour}, wire.CodeOK, 2)
		w.startStoreCall(w.gateways[0], wire.Request{Operation: wire.OperationStatus, Key: storedKey, IsSweep: true, IdleTimeout: request.IdleTimeout}, nil)
		if w.runFor(time.Second); w.loadStoredSession(storedKey).Exists() {
			w.failCheck("wrong expiry", "the session outlasts a sweep after its idle timeout")
		}
	})
}

func TestRefusedTurnDoesNotRestartIdleTimeout(t *testing.T) {
	runStoreScript(t, func(w *world) { w.config.IdleTimeout, w.config.ResidentTimeout = 30*time.Second, time.Second }, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		w.runFor(20 * time.Second)
		w.startStoreCall(w.gateways[0], newStoredCreate(storedKey, 2), nil) // It restores the session, and gets a conflict.
		w.runFor(15 * time.Second)
		w.startStoreCall(w.gateways[0], wire.Request{Operation: wire.OperationStatus, Key: storedKey, IsSweep: true}, nil)
		if w.runFor(time.Second); w.loadStoredSession(storedKey).Exists() {
			w.failCheck("wrong expiry", "the session exists 35 s after its last turn")
		}
	})
}

func TestWaitingTurnKeepsItsSession(t *testing.T) {
	for _, residentTimeout := range []time.Duration{time.Hour, time.Second} {
		runStoreScript(t, func(w *world) {
			w.config.IdleTimeout, w.config.ResidentTimeout, w.config.MaxStreams, w.config.TokenRate = 10*time.Second, residentTimeout, 2, 20
			w.nodeCount, w.rackCount = 2, 2 // No other node can have a free slot.
		}, func(w *world) {
			const otherCount = 24
			for index := range otherCount {
				w.requestOutcome(newStoredCreate(fmt.Sprint("0/other-", index), 1), wire.CodeOK, 2)
			}
			w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
			for index := range otherCount {
				w.startStoreCall(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: fmt.Sprint("0/other-", index), After: 2, Input: make([]byte, 4), MaxTokens: 1000}, nil)
			}
			w.runFor(3 * time.Second)
			for range 4 {
				c := w.startStoreCall(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, Input: make([]byte, 4), MaxTokens: 1}, nil)
				if w.runFor(3 * time.Second); c.code != wire.CodeNoCapacity {
					w.failCheck("wrong outcome", "the turn ends with %q, expected %q", c.code, wire.CodeNoCapacity)
				}
			}
		})
	}
}

func TestIdleSessionsLeaveBeforeLogsFillTheMemory(t *testing.T) {
	const sessionCount, metadataSize = 200, 30 << 10 // three copies take 18 MiB
	runStoreScript(t, func(w *world) { w.config.MemoryBytes = 3 << 20 }, func(w *world) {
		for index := range sessionCount {
			request := newStoredCreate(fmt.Sprint("0/session-", index), 1)
			request.Metadata = make([]byte, metadataSize)
			w.requestOutcome(request, wire.CodeOK, 2)
		}
		if w.directory.records[storedKey].Owner != 0 {
			w.failCheck("no eviction", "the oldest session is still resident")
		}
		w.checkContinuation(storedKey)
	})
}

func TestStoredSessionOutlastsTurnThatFailedInTheEngines(t *testing.T) {
	runStoreScript(t, func(w *world) { w.poisonCrashesEngine = false }, func(w *world) {
		w.faults.count++
		request := newStoredCreate(storedKey, 10)
		request.Seed = poisonSeed
		w.startStoreCall(w.gateways[0], request, nil)
		w.runFor(30 * time.Second)
		log := &w.loadStoredSession(storedKey).Log
		if done := log.ReadDone(log.GetLastTurn()); done.Abandonment != wire.AbandonmentRestoreFailed {
			w.failCheck("wrong outcome", "the turn has ended with %+v, expected AbandonmentRestoreFailed", done)
		}
		w.requestOutcome(wire.Request{Operation: wire.OperationStatus, Key: storedKey}, wire.CodeOK, 0)
		for _, n := range w.nodes {
			n.engine.poisonDelayTokens = 100 // The next turn has the same seed.
		}
		w.requestOutcome(wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: log.CountEvents(), MaxTokens: 1}, wire.CodeOK, log.CountEvents()+2)
		w.requestOutcome(wire.Request{Operation: wire.OperationDelete, Key: storedKey}, wire.CodeOK, 0)
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
	})
}
