package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// startPausedReader returns a paused reader of an unstored turn, whose remaining events fit into one message.
func startPausedReader(w *world) *clientCall {
	call := startTurnOf100(w, wire.LifetimeEphemeral)
	call.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { call.gateway.Pause(now, call.routerCall) })
	w.runFor(shortAbandonTimeout + 5*time.Second)
	return call
}

// TestPausedReaderKeepsLastBatch resumes the reader only after the successor's timeout.
func TestPausedReaderKeepsLastBatch(t *testing.T) {
	t.Parallel()
	for name, changeEpoch := range epochChanges {
		t.Run(name, func(t *testing.T) {
			runLifetimeScript(t, func(w *world) {
				call := startPausedReader(w)
				changeEpoch(w)
				w.runFor(shortAbandonTimeout + 5*time.Second)
				call.scheduleResume()
				w.runFor(3 * time.Second)
				requireWholeTurn(w, call)
			})
		})
	}
}

// TestSlowReaderRepeatsLastBatch delays the last batch beyond the gateway's lease, after the turn's timeout.
func TestSlowReaderRepeatsLastBatch(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		call := startPausedReader(w)
		f := &fault{world: w, duration: 2 * time.Second}
		f.addNetworkFault(networkFault{isStalled: true, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == call.gateway.member.ID }})
		call.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { call.gateway.Resume(now, call.routerCall, false) })
		w.runFor(f.duration + 3*time.Second)
		requireWholeTurn(w, call)
	})
}

// TestExpiredTurnIsRetryable pauses a gateway until its turn's session is deleted.
func TestExpiredTurnIsRetryable(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		startEndlessTurn(w, wire.LifetimeEphemeral).gateway.pauseFor(shortAbandonTimeout + 6*time.Second)
		w.runFor(shortAbandonTimeout + 9*time.Second)
		requireStreamError(w, wire.CodeSessionUnavailable)
	})
}

func TestDeletionOfUnstoredTurnIsFinal(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		startEndlessTurn(w, wire.LifetimeEphemeral)
		w.runFor(2 * time.Second)
		w.startCall(wire.Request{Operation: wire.OperationDelete, Key: "key"})
		w.runFor(time.Second)
		requireStreamError(w, wire.CodeSessionDeleted)
	})
}

func requireStreamError(w *world, expected wire.Code) {
	if w.counts["stream error "+string(expected)] != 1 {
		w.failCheck("wrong error", "the counts are %v, expected one stream error %s", w.counts, expected)
	}
}

// TestReaderTimeoutStartsWithSilence requires that the time to suspect a gateway does not add to the abandon timeout.
func TestReaderTimeoutStartsWithSilence(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		startEndlessTurn(w, wire.LifetimeEphemeral).gateway.terminate(true)
		w.runFor(shortAbandonTimeout - 500*time.Millisecond)
		requireSessionExists(w, true)
		w.runFor(1500 * time.Millisecond)
		requireSessionExists(w, false)
	})
}

// TestTurnOfEarlyDisconnectEndsSoon closes the call of an unstored turn before its reply has arrived.
func TestTurnOfEarlyDisconnectEndsSoon(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		gateway := startTurnOf100(w, wire.LifetimeEphemeral).gateway
		w.runFor(3 * time.Second)
		call := w.startCallAt(gateway, wire.Request{Operation: wire.OperationTurn, Key: "key", After: 101, MaxTokens: 4000, Lifetime: wire.LifetimeEphemeral})
		for getOwnerNode(w).host.GetStats().Generating == 0 {
			w.runFor(10 * time.Microsecond)
		}
		call.isRetrying, call.hasEnded = true, true
		call.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { call.gateway.Close(now, call.routerCall) })
		w.runFor(6 * time.Second)
		if stats := getOwnerNode(w).host.GetStats(); call.history != nil || stats.Generating != 0 {
			w.failCheck("expiry", "the call's success is %t, and %d turns run, expected neither", call.history != nil, stats.Generating)
		}
	})
}

// startUnconfirmedResponse returns the call of a stored turn with a source, which its owner has accepted.
// The reply has yet to reach the gateway.
func startUnconfirmedResponse(w *world) *clientCall {
	call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 4000, Source: []byte("source")})
	call.isSlow, call.isRetrying = false, true
	for w.directory.records["key"].UID == 0 || getOwnerNode(w).host.GetStats().Generating == 0 {
		w.runFor(10 * time.Microsecond)
	}
	return call
}

// TestExpiredUnconfirmedResponseIsRetryable pauses the gateway until the owner has erased the turn.
func TestExpiredUnconfirmedResponseIsRetryable(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		startUnconfirmedResponse(w).gateway.pauseFor(shortAbandonTimeout + 6*time.Second)
		w.runFor(shortAbandonTimeout + 5*time.Second)
		requireSessionExists(w, false)
		w.runFor(4 * time.Second)
		requireStreamError(w, wire.CodeSessionUnavailable)
	})
}

// TestDeletionOfConfirmedResponseIsFinal deletes the session while the gateway of its stream is paused.
func TestDeletionOfConfirmedResponseIsFinal(t *testing.T) {
	t.Parallel()
	runLifetimeScript(t, func(w *world) {
		gateway := startUnconfirmedResponse(w).gateway
		w.runFor(time.Second)
		gateway.pauseFor(5 * time.Second)
		w.startCallAt(w.gateways[(gateway.index+1)%len(w.gateways)], wire.Request{Operation: wire.OperationDelete, Key: "key"})
		w.runFor(8 * time.Second)
		requireStreamError(w, wire.CodeSessionDeleted)
	})
}

// TestDisconnectDuringFailoverAwaitsOtherReader makes the cancel reach the new owner before the repeated read.
func TestDisconnectDuringFailoverAwaitsOtherReader(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 40)
	w.gatewayCount, w.unreliableShare = 2, 0
	requireNoViolation(t, w, func() {
		w.startCluster()
		resumed := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 100})
		w.runFor(time.Second)
		w.faults.count++
		resumed.gateway.pauseFor(300 * time.Millisecond)
		getOwnerNode(w).terminate(false)
		w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationCancel, Key: "key", HasAfter: true, IsDisconnect: true})
		w.waitUntil("call hangs", w.findOpenCall)
		requireWholeTurn(w, resumed)
	})
}
