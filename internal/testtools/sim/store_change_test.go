package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// runStoredTurn runs a turn of one token. keyModel fails if its done event precedes a whole chain.
func (w *world) runStoredTurn(after uint64) {
	w.requestOutcome(wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: after, MaxTokens: 1}, wire.CodeOK, after+2)
}

func (w *world) requireThirdTurnAfterClusterLoss() {
	(&fault{world: w}).killCluster()
	w.runFor(10 * time.Second)
	w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: storedKey, After: 4}, wire.CodeOK, 6)
}

func TestResidentSessionsAreCopiedToTheNextStore(t *testing.T) {
	const idleKey = "0/session-1"
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		w.requestOutcome(newStoredCreate(idleKey, 1), wire.CodeOK, 2)
		w.store.isOff = true
		w.restartAllMembers(func() {})
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 1})
		w.waitUntil("call hangs", w.findOpenCall)

		w.store.isOff, w.store.name, w.store.objects = false, "next", objectstore.NewMemory()
		w.store.objects.Now = w.getWallTime
		w.restartAllMembers(func() {})
		w.runStoredTurn(4)
		w.requireThirdTurnAfterClusterLoss()
		w.requestOutcome(wire.Request{Operation: wire.OperationRead, Key: idleKey}, wire.CodeOK, 2)
	})
}

func TestOwnersCompleteARestoredStore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for _, hasLaterTurn := range []bool{false, true} {
			t.Run(fmt.Sprintf("restored=%t,later_turn=%t", isRestored, hasLaterTurn), func(t *testing.T) {
				runStoreScript(t, func(w *world) { w.config.ResidentTimeout = 5 * time.Second }, func(w *world) {
					w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
					backup := w.copyStore()
					w.runStoredTurn(2)
					if isRestored {
						w.waitUntil("no eviction", w.findResidentSession)
					}
					w.runStoredTurn(4)
					w.store.objects = backup
					if hasLaterTurn {
						w.runStoredTurn(6)
					} else {
						w.waitUntil("no eviction", w.findResidentSession)
					}
					w.requireThirdTurnAfterClusterLoss()
				})
			})
		}
	}
}

func TestNoSessionLeavesTheNodesWhileAGatewayLacksTheStore(t *testing.T) {
	runStoreScript(t, func(w *world) { w.config.ResidentTimeout = time.Second }, func(w *world) {
		w.faults.count++
		for _, isOff := range []bool{true, false} {
			w.store.isOff = isOff
			w.gateways[1].crashGateway(false, 0)
			w.runFor(time.Second)
			if isOff {
				w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
			}
			if w.runFor(10 * time.Second); (w.directory.records[storedKey].Owner != 0) != isOff {
				w.failCheck("wrong eviction", "the record is %+v while a gateway lacks the store: %t", w.directory.records[storedKey], isOff)
			}
		}
	})
}

func TestUnwritableObjectIsNoOutage(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		for index := range 8 { // Every node gets one.
			key := fmt.Sprint("0/unwritable-", index)
			w.store.faults = append(w.store.faults, storeFault{keyPrefix: sessionstore.FormatSessionPrefix(key), end: time.Hour, share: 1, isLost: true})
			w.startStoreCall(w.gateways[0], newStoredCreate(key, 1), nil)
		}
		for index := range 10 {
			w.runFor(11 * time.Second)
			w.requestOutcome(newStoredCreate(fmt.Sprint("0/session-", index), 1), wire.CodeOK, 2)
		}
	})
}

func TestGatewayWithTheStoreDoesNotBlockItsRemoval(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		w.store.isOff = true
		w.faults.count++
		w.gateways[1].crashGateway(false, 0)
		for index := range w.nodes {
			w.nodes[index].startDrain(15*time.Second, func() { w.startNode(index) })
			w.runFor(5 * time.Second)
		}
		w.requestOutcome(newStoredCreate("0/session-1", 1), wire.CodeStoreUnavailable, 0)
		turn := w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 1})
		created := w.startCallAt(w.gateways[1], newStoredCreate("0/session-2", 1))
		if w.waitUntil("call hangs", w.findOpenCall); turn.cursor != 4 || created.cursor != 2 {
			w.failCheck("wrong outcome", "the turns through the gateway without a store end at the events %d and %d", turn.cursor, created.cursor)
		}
		if w.runFor(time.Second); len(w.listUsageRecords()) != 3 {
			w.failCheck("wrong usage record", "%d turns are billed, expected 3", len(w.listUsageRecords()))
		}
	})
}

func TestSourceOfEndedTurnIsReadableAfterARefusedTurn(t *testing.T) {
	runStoreScript(t, nil, func(w *world) {
		w.requestOutcome(newStoredCreate(storedKey, 1), wire.CodeOK, 2)
		w.store.faults = []storeFault{{end: time.Hour, share: 1, isLost: true}}
		w.requestOutcome(wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 3}, wire.CodeStoreUnavailable, 0)
		w.requestOutcome(wire.Request{Operation: wire.OperationStatus, Key: storedKey, HasAfter: true, NeedsSource: true}, wire.CodeOK, 0)
		w.requestOutcome(wire.Request{Operation: wire.OperationTurn, Key: storedKey, After: 2, MaxTokens: 1, Lifetime: wire.LifetimeEphemeral}, wire.CodeConflict, 0)
	})
}
