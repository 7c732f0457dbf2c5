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
	// refusedUntil is 0 until the turn has failed.
	refusedUntil clock.Running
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
func (d *dispatcher) recordTurnFailure(call *Call, probationEnd uint64) {
	if !call.isAccepted() {
		call.turnDigest = computeTurnDigest(&call.request.Request)
	}
	now := d.links.GetRunTime()
	maps.DeleteFunc(d.failingTurns, func(_ uint64, turn failingTurn) bool { return !turn.isPending() && now >= turn.refusedUntil })
	if call.turnDigest == 0 {
		return
	}
	if d.failingTurns == nil {
		d.failingTurns = map[uint64]failingTurn{}
	}
	call.hasFailedEngine = true
	d.failingTurns[call.turnDigest] = failingTurn{call, probationEnd, d.failingTurns[call.turnDigest].refusedUntil}
}

// confirmTurnFailure follows the end of call with wire.CodeRestoreFailed.
func (d *dispatcher) confirmTurnFailure(call *Call) {
	if call.hasFailedEngine {
		d.failingTurns[call.turnDigest] = failingTurn{refusedUntil: d.links.GetRunTime().Add(quarantineDuration)}
	}
}

// holdRepeatedTurn reports whether it has postponed or ended call, which is about to start a turn.
func (d *dispatcher) holdRepeatedTurn(call *Call) bool {
	if len(d.failingTurns) == 0 {
		return false
	}
	switch turn := d.failingTurns[computeTurnDigest(&call.request.Request)]; {
	case d.links.GetRunTime() < turn.refusedUntil:
		d.refuseInput(call, "ran", turn.refusedUntil)
	case turn.isPending() && turn.call != call:
		d.scheduleRetry(call)
	default:
		return false
	}
	return true
}
