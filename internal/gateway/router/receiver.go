package router

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// receiver passes the replies and events of each session's current owner to the calls'
// handlers, and rejects all others.
type receiver struct {
	environment Environment
	links       *linkTable
	prefixes    *prefixFinder
	calls       *dispatcher

	entry    wire.Entry
	stats    Stats
	deferred []deferredDone
}

// deferredDone is a done event that waits for its call's hint. The client may send its next turn
// to any gateway at once, and that must find the session.
type deferredDone struct {
	call *Call
	from *node
	// echo is from.GetEcho() at the arrival of events.
	echo   clock.Monotonic
	events wire.Events
}

func (r *receiver) handleReply(from *node, reply *wire.Reply) {
	from.State.removePermit(reply.PermitNumber)
	call := r.calls.byID[reply.CallID]
	if call == nil || call.target != from {
		if reply.Code == wire.CodeOK && call == nil {
			r.answerLateReply(from, reply)
		} else if reply.Code == wire.CodeOK {
			from.Send(&wire.Flow{CallID: reply.CallID, Action: wire.FlowClose, UID: reply.Record.UID}) // the call may yet use the session
		}
		return
	}
	if reply.PermitNumber != call.permit {
		return // it answers an earlier request of the call
	}
	if reply.Code == wire.CodeOK && !call.isAccepted() && call.request.IsSuspect {
		r.calls.quarantine.recordSuccess(r.links.GetRunTime(), &call.request.Request)
	}
	rt, isPlacement := call.route, call.permit != 0
	call.permit = 0
	switch {
	case reply.Code == wire.CodeRetry:
		if isPlacement && call.request.Permit.Grant != (wire.Grant{}) {
			call.request.Permit.Grant = wire.RevokedGrant // Unlike the permit, it cannot be renewed.
		}
		// If the permit ended with the gateway's registration, a read fails too.
		call.checked = call.checked && !isPlacement
		r.calls.scheduleRetry(call)
		r.calls.observeHint(rt, reply.Record, nil)
	case isPlacement && (reply.Code == wire.CodeNoCapacity || reply.Code == wire.CodeStoreUnavailable && !reply.Record.Exists()):
		call.request.recordRefusal(from, reply)
		r.calls.repeatPlacement(call)
	case reply.Code == wire.CodeDirectoryUnavailable && isPlacement:
		// Another node may reach the directory, but this one's create may still be applied.
		call.request.recordRefusal(from, reply)
		r.calls.withdrawPermit(call, reply.PermitNumber)
	case !reply.Record.Exists():
		// A node has counted the tokens, or refused to create the session.
		if isPlacement && (reply.Code != wire.CodeOK || call.getOperation() == wire.OperationCount) {
			r.calls.endCall(call, reply)
		}
	default:
		r.calls.observeHint(rt, reply.Record, call)
		if call.target != from {
			return
		}
		if reply.Record.UID == rt.record.UID && reply.Record.Epoch == rt.record.Epoch {
			r.acceptReply(call, reply)
		} else {
			r.calls.scheduleRetry(call)
		}
	}
}

// answerLateReply follows the success of a call that has ended. A client that has closed its
// connection has not cancelled its turn, but one that was refused must not be billed.
func (r *receiver) answerLateReply(from *node, reply *wire.Reply) {
	flow := wire.Flow{CallID: reply.CallID, Action: wire.FlowConfirm, After: reply.Turn.After, UID: reply.Record.UID}
	if _, wasClosed := r.calls.closedDeadlines[reply.CallID]; wasClosed && reply.Turn.NeedsConfirmation {
		from.Send(&flow)
	}
	flow.Action = wire.FlowDecline
	from.Send(&flow)
}

// acceptReply handles the current owner's answer.
func (r *receiver) acceptReply(call *Call, reply *wire.Reply) {
	if reply.IsUnverified && !call.isAccepted() && !call.checked && !call.isUnverifiable { // rule 17
		call.target.Send(&wire.Flow{CallID: call.id, Action: wire.FlowClose, UID: reply.Record.UID})
		call.isVerifying = true
		r.calls.dispatchCall(call)
		return
	}
	if reply.Code == wire.CodeOK && call.getOperation() == wire.OperationCancel && reply.Turn.DoneID == 0 {
		// This answers the status request that was sent instead of the cancel.
		if call.isUnresolvedCancel() {
			call.request.After, call.request.HasAfter = reply.Turn.After, true
			call.request.BoundUID = reply.Record.UID
			r.calls.dispatchCall(call)
		}
		return
	}
	if reply.Code != wire.CodeOK || !call.getOperation().HasEvents() {
		if !call.isAccepted() || reply.Code == wire.CodeStoreUnavailable {
			r.calls.endCall(call, reply)
		} else if reply.Code == wire.CodeNotFound {
			r.calls.endCall(call, &wire.Reply{Code: wire.CodeSessionDeleted}) // its turn was erased
		}
		return
	}
	call.attached = true
	call.confirmedAt = max(call.confirmedAt, call.target.GetEcho())
	call.waitingSince = 0
	if call.paused {
		call.sendFlow(wire.FlowPause)
	}
	if call.isAccepted() {
		return
	}
	call.isUnstored, call.isEvictable = !call.request.Lifetime.IsStored() || call.request.DefersBill, reply.StoredUID != 0
	call.isUnconfirmed = reply.Turn.NeedsConfirmation && (call.request.SourceKeep > 0 || len(call.request.Source) > 0)
	if wire.IsDerivedKey(call.route.key) {
		call.keyedNonce = call.request.Nonce
	}
	call.cursor, call.isFlex = reply.Turn.After, reply.Turn.Tier == wire.TierFlex
	if call.getOperation() == wire.OperationRead {
		call.cursor = call.request.After
	}
	if reply.Turn.NeedsConfirmation {
		call.sendFlow(wire.FlowConfirm)
	}
	r.prefixes.prepareHint(call, reply)
	r.countAcceptedTurn(&call.request.Request)
	call.turnDigest = computeTurnDigest(&call.request.Request)
	call.request = nil
	call.handler.HandleReply(reply)
}

func (r *receiver) countAcceptedTurn(request *wire.Request) {
	switch {
	case request.Operation == wire.OperationContinue:
		r.stats.TurnsContinued++
	case request.Operation == wire.OperationCreate && request.Related != 0:
		r.stats.CreatesRelated++
	case request.Operation == wire.OperationCreate:
		r.stats.CreatesUnrelated++
	}
}

// handleEvents takes events that arrived when from.GetEcho() was echo.
func (r *receiver) handleEvents(from *node, echo clock.Monotonic, events *wire.Events) error {
	call := r.calls.byID[events.CallID]
	switch {
	case call == nil:
		return nil
	case events.Epoch < call.route.record.Epoch:
		r.stats.StaleRejected++
		return nil
	case !call.attached || call.target != from || events.Epoch != call.route.record.Epoch || events.FirstID > call.cursor+1:
		return nil
	case call.paused && events.Backlog:
		// The owner keeps such a reader until FlowResume. Other events in transit must not be dropped,
		// because it removes a reader with its done event, and may then erase the turn.
		return nil
	case r.links.GetTime().Sub(echo) > wire.GatewayLease:
		// The frame may be old enough for a successor to have stopped waiting for
		// this gateway. The sender repeats the events only if it is still the owner.
		call.sendFlow(wire.FlowResume)
		if call.paused {
			call.sendFlow(wire.FlowPause)
		}
		return nil
	}
	if events.Backlog {
		return r.deliverBacklog(call, echo, events)
	}
	id, entry := events.FirstID, &r.entry
	for data := events.Entries; len(data) > 0; {
		var err error
		if data, err = entry.Decode(data); err != nil {
			return err
		}
		if !entry.IsEvent() {
			continue
		}
		if id > call.cursor {
			r.prefixes.publishHint(call)
			if entry.Kind == wire.EntryDone && r.prefixes.isHintInTransit(call) {
				done := wire.Events{CallID: call.id, Epoch: events.Epoch, FirstID: id, Entries: entry.Encode(nil)}
				r.deferred = append(r.deferred, deferredDone{call, from, echo, done})
				return nil
			}
			r.advanceCursor(call, echo, events.Epoch, 1)
			r.deliverEvent(call, entry)
			if entry.Kind == wire.EntryDone {
				r.calls.removeCall(call)
				return nil
			}
		}
		id++
	}
	return nil
}

// deliverBacklog passes the new tokens of events on together, because a resumed response has up to a million.
func (r *receiver) deliverBacklog(call *Call, echo clock.Monotonic, events *wire.Events) (err error) {
	backlog, start := Backlog{FirstID: call.cursor + 1}, 0
	for id, data := events.FirstID, events.Entries; len(data) > 0; {
		if data, err = r.entry.Decode(data); err != nil || r.entry.Kind == wire.EntryDone {
			return fmt.Errorf("event %d of a backlog: %w", id, wire.ErrMalformed)
		}
		if r.entry.Kind != wire.EntryToken {
			continue
		}
		if end := len(events.Entries) - len(data); id > call.cursor {
			backlog.TokenCount, backlog.Entries = backlog.TokenCount+1, events.Entries[start:end]
		} else {
			start = end
		}
		id++
	}
	if backlog.TokenCount > 0 {
		r.prefixes.publishHint(call)
		r.advanceCursor(call, echo, events.Epoch, backlog.TokenCount)
	}
	call.paused = true
	call.handler.HandleBacklog(backlog)
	return nil
}

// releaseDoneEvents treats each event whose hint has arrived like one that the network has
// delayed, so it is subject to fencing.
func (r *receiver) releaseDoneEvents() {
	r.deferred = slices.DeleteFunc(r.deferred, func(done deferredDone) bool {
		if r.prefixes.isHintInTransit(done.call) {
			return false
		}
		_ = r.handleEvents(done.from, done.echo, &done.events) // Its entry is valid.
		return true
	})
}

// advanceCursor precedes the delivery of eventCount events of epoch.
func (r *receiver) advanceCursor(call *Call, echo clock.Monotonic, epoch, eventCount uint64) {
	r.reportPause(call, epoch)
	call.confirmedAt = max(call.confirmedAt, echo)
	call.isUnconfirmed = false // Only a confirmed turn gets tokens.
	call.cursor += eventCount
	call.waitingSince = 0
	call.eventEpoch = epoch
	call.deliveredAt = r.links.GetTime()
	r.stats.EventsDelivered += eventCount
}

func (r *receiver) deliverEvent(call *Call, entry *wire.Entry) {
	if entry.Kind == wire.EntryDone && entry.Done.Abandonment == wire.AbandonmentRestoreFailed {
		r.calls.confirmTurnFailure(call)
	}
	call.handler.HandleEvent(call.cursor, entry)
}
