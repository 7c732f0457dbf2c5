package router

import (
	"fmt"
	"maps"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// failingTurn is a turn at whose start an engine has failed. Requests that repeat its input wait for
// its outcome, and are refused if that is wire.CodeRestoreFailed.
type failingTurn struct {
	call *Call
	// probationEnd is that of wire.RenderFailure.
	probationEnd uint64
	// hasExternalFailure reports a wire.RenderFailure.IsExternal. Only the input's second such turn refuses it.
	hasExternalFailure bool
	// expiresAt is 0 until a turn with the input has failed. With isRefused, the input is refused until then.
	expiresAt clock.Running
	isRefused bool
}

func (t failingTurn) isPending() bool {
	return t.call != nil && t.call.route != nil && t.call.cursor < t.probationEnd
}

// computeTurnDigest identifies all that an engine gets of request, or is 0 if that depends on a session's context.
func computeTurnDigest(request *wire.Request) uint64 {
	if request.Operation != wire.OperationCreate && request.Operation != wire.OperationContinue {
		return 0
	}
	return xxh3.HashSeed(fmt.Appendf(nil, "%t %d %t", request.HasSeed, request.Seed, request.IsConversation), computeInputDigest(request)) | 1
}

// recordTurnFailure follows the loss of the sequence of call's turn.
func (d *dispatcher) recordTurnFailure(call *Call, failure *wire.RenderFailure) {
	if !call.isAccepted() {
		call.turnDigest = computeTurnDigest(&call.request.Request)
	}
	now := d.links.GetRunTime()
	maps.DeleteFunc(d.failingTurns, func(_ uint64, turn failingTurn) bool { return !turn.isPending() && now >= turn.expiresAt })
	if call.turnDigest == 0 {
		return
	}
	if d.failingTurns == nil {
		d.failingTurns = map[uint64]failingTurn{}
	}
	call.hasFailedEngine = true
	turn := d.failingTurns[call.turnDigest]
	turn.call, turn.probationEnd, turn.hasExternalFailure = call, failure.ProbationEnd, turn.hasExternalFailure || failure.IsExternal
	d.failingTurns[call.turnDigest] = turn
}

// confirmTurnFailure follows the end of call with wire.CodeRestoreFailed.
func (d *dispatcher) confirmTurnFailure(call *Call) {
	if call.hasFailedEngine {
		now, turn := d.links.GetRunTime(), d.failingTurns[call.turnDigest]
		d.failingTurns[call.turnDigest] = failingTurn{expiresAt: now.Add(quarantineDuration), isRefused: !turn.hasExternalFailure || now < turn.expiresAt}
		call.hasFailedEngine = false
	}
}

// holdRepeatedTurn reports whether it has postponed or ended call, which is about to start a turn.
func (d *dispatcher) holdRepeatedTurn(call *Call) bool {
	if len(d.failingTurns) == 0 {
		return false
	}
	switch turn := d.failingTurns[computeTurnDigest(&call.request.Request)]; {
	case turn.isRefused && d.links.GetRunTime() < turn.expiresAt:
		d.refuseInput(call, "ran", turn.expiresAt)
	case turn.isPending() && turn.call != call:
		d.scheduleRetry(call)
	default:
		return false
	}
	return true
}
