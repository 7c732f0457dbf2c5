package router

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// unavailableTimeout ends a call that has had no working owner for this long.
	// It exceeds the membership lease, so that the loss of all replicas is
	// reported as such.
	unavailableTimeout = 7500 * time.Millisecond
	// A node that answers gets largeInputTimeout to save an input of largeInputSize
	// bytes or more, which has to wait for the link budget.
	largeInputSize    = 64 << 10
	largeInputTimeout = time.Minute
	maxRetryDelay     = 200 * time.Millisecond
)

// Call is one client request in progress.
type Call struct {
	id      uint64
	handler Handler
	route   *route // nil once the call has ended
	// target has the request; it is nil while the request waits to be sent.
	target *node
	// accepted: the handler has a successful reply. attached: target has sent one.
	accepted, attached, paused bool

	// cursor is the ID of the last delivered event.
	cursor      uint64
	eventEpoch  uint64
	deliveredAt clock.Monotonic

	request wire.Request
	// checked reports that a directory read issued after the start has answered.
	checked bool
	// isVerifying reports that the call waits for such a read because of an unverified
	// reply, and isUnverifiable that the read has failed (rule 17).
	isVerifying, isUnverifiable bool
	// waitingSince is 0 while the call is attached to a node that answers.
	waitingSince, retryAt clock.Running

	// permit is set while target has been asked to create the session. The call
	// waits until the directory has revoked withdrawnPermit.
	permit, withdrawnPermit uint64
	tried                   []wire.MemberID
	// refusal is the last node's answer to the create.
	refusal *wire.Reply

	lookup       lookup
	continuation continuation
}

// Start begins a call. It retains request's slices until handler has a reply.
func (r *Router) Start(now clock.Monotonic, request wire.Request, handler Handler) *Call {
	r.setTime(now)
	call := &Call{handler: handler, request: request, lookup: lookup{Search: prefix.NewSearch(request.Key, request.Signature)}}
	r.addCall(call)
	r.askIndexNodes(call)
	r.dispatchCall(call)
	return call
}

func (r *Router) addCall(call *Call) {
	call.id = r.allocateID()
	call.route = r.getRoute(call.request.Key)
	call.checked = call.request.KeyIsNew || call.request.Operation == wire.OperationCount
	call.waitingSince = r.links.GetRunTime()
	r.calls[call.id] = call
	call.route.calls = append(call.route.calls, call)
}

// Pause stops the delivery of events until Resume.
func (r *Router) Pause(now clock.Monotonic, call *Call) {
	r.setTime(now)
	if !call.paused {
		call.paused = true
		call.sendFlow(wire.FlowPause)
	}
}

// Resume continues after the last delivered event.
func (r *Router) Resume(now clock.Monotonic, call *Call) {
	r.setTime(now)
	if call.paused {
		call.paused, call.deliveredAt = false, now
		call.sendFlow(wire.FlowResume)
	}
}

// Close ends call without a further use of its handler.
func (r *Router) Close(now clock.Monotonic, call *Call) {
	r.setTime(now)
	if call.route != nil {
		call.sendFlow(wire.FlowClose)
		r.removeCall(call)
	}
}

func (c *Call) sendFlow(action wire.FlowAction) {
	if c.attached {
		c.target.Send(&wire.Flow{CallID: c.id, Action: action, After: c.cursor, UID: c.route.record.UID})
	}
}

func (r *Router) detachCall(call *Call) {
	call.target, call.attached, call.permit = nil, false, 0
	if call.waitingSince == 0 {
		call.waitingSince = r.links.GetRunTime()
	}
}

// removeCall replaces the route's list of calls instead of modifying it, so a
// loop over that list may end calls.
func (r *Router) removeCall(call *Call) {
	r.detachCall(call)
	delete(r.calls, call.id)
	delete(r.lookups, call.lookup.id)
	index := slices.Index(call.route.calls, call)
	call.route.calls = slices.Concat(call.route.calls[:index], call.route.calls[index+1:])
	call.route = nil
}

// endCall ends call with an outcome that the Router determined itself.
func (r *Router) endCall(call *Call, reply *wire.Reply) {
	if call.request.Operation == wire.OperationContinue && call.continuation.createKey != "" {
		r.abandonContinuation(call, reply.Code)
		return
	}
	r.Close(r.now, call)
	if reply.Message == "" {
		reply.Message = messages[reply.Code]
	}
	if call.accepted {
		call.handler.HandleError(reply.Code, reply.Message)
	} else {
		call.handler.HandleReply(reply)
	}
}

var messages = map[wire.Code]string{
	wire.CodeNotFound:             "the session does not exist",
	wire.CodeNoCapacity:           "no node is ready to accept a session",
	wire.CodeDirectoryUnavailable: "the session directory does not answer",
	wire.CodeSessionUnavailable:   "no node serves the session at present",
	wire.CodeSessionLost:          "every replica of the session was lost",
	wire.CodeProtectionLost:       "no node had the capacity to become the session's buddy",
	wire.CodeRestoreFailed:        "the engine failed, or a rebuilt block did not match its checksum",
	wire.CodeSessionDeleted:       "the session was deleted",
}

func (r *Router) scheduleRetry(call *Call) {
	r.detachCall(call)
	runTime := r.links.GetRunTime()
	call.retryAt = runTime.Add(min(runTime.Sub(call.waitingSince)/2, maxRetryDelay))
}

// dispatchCall sends the request to the session's owner, or finds one first.
func (r *Router) dispatchCall(call *Call) {
	r.detachCall(call)
	if r.awaitsRevocation(call) || call.lookup.isWaiting() {
		return
	}
	rt, operation := call.route, call.request.Operation
	candidate, canContinue := call.selectContinuedSession()
	switch {
	case canContinue && operation == wire.OperationCreate:
		r.startContinuation(call, candidate)
	// A delete succeeds when its session ends, so it must not start from a cached
	// record, which may be that of an earlier session with the same key.
	case rt.record.Exists() && (call.checked || (operation != wire.OperationDelete && !call.isVerifying)):
		r.sendRequest(call, r.links.GetPeer(rt.record.Owner))
	case call.needsPlacement() && call.checked:
		r.placeSession(call)
	default:
		r.readRecord(rt, wire.DirectoryRead)
	}
}

// needsPlacement reports whether the call goes to any node while its key has no session.
func (c *Call) needsPlacement() bool {
	return c.request.Operation == wire.OperationCreate || c.request.Operation == wire.OperationCount
}

// isUnresolvedCancel reports whether the call must first learn which turn runs.
// A cancel that names no turn cannot be repeated: it could end the next one.
func (c *Call) isUnresolvedCancel() bool {
	return c.request.Operation == wire.OperationCancel && !c.request.HasAfter
}

func (r *Router) sendRequest(call *Call, target *node) {
	call.target = target
	call.request.CallID, call.request.UID, call.request.Epoch = call.id, call.route.record.UID, call.route.record.Epoch
	request := call.request
	if call.permit != 0 {
		request.Permit = wire.Permit{Registration: r.permits.registration, Number: call.permit}
	}
	if !r.speaksPrefixVersion || !target.Member.Speaks(wire.PrefixVersion) {
		request.Signature = wire.Signature{}
		request.Donor = wire.Record{}
		request.DonorBytes = 0
	}
	if call.accepted {
		request.After = call.cursor
	} else if call.isUnresolvedCancel() {
		request.Operation = wire.OperationStatus
	}
	target.Send(&request)
}

func (r *Router) handleReply(from *node, reply *wire.Reply) {
	from.State.permits = slices.DeleteFunc(from.State.permits, func(number uint64) bool { return number == reply.PermitNumber })
	call := r.calls[reply.CallID]
	if call == nil || call.target != from {
		if reply.Code == wire.CodeOK && call == nil {
			from.Send(&wire.Flow{CallID: reply.CallID, Action: wire.FlowDecline, UID: reply.Record.UID})
		} else if reply.Code == wire.CodeOK {
			from.Send(&wire.Flow{CallID: reply.CallID, Action: wire.FlowClose, UID: reply.Record.UID}) // the call may yet use the session
		}
		return
	}
	if reply.PermitNumber != call.permit {
		return // it answers an earlier request of the call
	}
	rt, isPlacement := call.route, call.permit != 0
	call.permit = 0
	switch {
	case reply.Code == wire.CodeRetry:
		// If the permit ended with the gateway's registration, a read fails too.
		call.checked = call.checked && !isPlacement
		r.scheduleRetry(call)
		r.observeHint(rt, reply.Record, nil)
	case reply.Code == wire.CodeNoCapacity && isPlacement:
		call.refusal, call.tried = reply, append(call.tried, from.ID)
		r.dispatchCall(call)
	case reply.Code == wire.CodeDirectoryUnavailable && isPlacement:
		// Another node may reach the directory, but this one's create may still be applied.
		call.refusal, call.tried = reply, append(call.tried, from.ID)
		r.withdrawPermit(call, reply.PermitNumber)
	case !reply.Record.Exists():
		// A node has counted the tokens, or refused to create the session.
		if isPlacement && (reply.Code != wire.CodeOK || call.request.Operation == wire.OperationCount) {
			r.endCall(call, reply)
		}
	default:
		r.observeHint(rt, reply.Record, call)
		if call.target != from {
			return
		}
		if reply.Record.UID == rt.record.UID && reply.Record.Epoch == rt.record.Epoch {
			r.acceptReply(call, reply)
		} else {
			r.scheduleRetry(call)
		}
	}
}

// acceptReply handles the current owner's answer.
func (r *Router) acceptReply(call *Call, reply *wire.Reply) {
	if reply.IsUnverified && !call.accepted && !call.checked && !call.isUnverifiable { // rule 17
		call.target.Send(&wire.Flow{CallID: call.id, Action: wire.FlowClose, UID: reply.Record.UID})
		call.isVerifying = true
		r.dispatchCall(call)
		return
	}
	if reply.Code == wire.CodeOK && call.request.Operation == wire.OperationCancel && reply.Turn.DoneID == 0 {
		// This answers the status request that was sent instead of the cancel.
		if call.isUnresolvedCancel() {
			call.request.After, call.request.HasAfter = reply.Turn.After, true
			r.dispatchCall(call)
		}
		return
	}
	if reply.Code != wire.CodeOK || !call.request.Operation.HasEvents() {
		if !call.accepted {
			r.endCall(call, reply)
		} else if reply.Code == wire.CodeNotFound {
			r.endCall(call, &wire.Reply{Code: wire.CodeSessionDeleted}) // its turn was erased
		}
		return
	}
	target := call.target
	r.detachCall(call)
	call.target, call.attached, call.waitingSince = target, true, 0
	if call.paused {
		call.sendFlow(wire.FlowPause)
	}
	if call.accepted {
		return
	}
	call.accepted = true
	call.cursor = reply.Turn.After
	if call.request.Operation == wire.OperationRead {
		call.cursor = call.request.After
	}
	r.prepareHint(call, reply)
	r.countAcceptedTurn(&call.request)
	call.request = wire.Request{Operation: wire.OperationRead, Key: call.request.Key}
	call.handler.HandleReply(reply)
}

func (r *Router) handleEvents(from *node, events *wire.Events) error {
	call := r.calls[events.CallID]
	switch {
	case call == nil:
		return nil
	case events.Epoch < call.route.record.Epoch:
		r.stats.StaleRejected++
		return nil
	case !call.attached || call.paused || call.target != from ||
		events.Epoch != call.route.record.Epoch || events.FirstID > call.cursor+1:
		return nil
	case r.now.Sub(from.GetEcho()) > wire.GatewayLease:
		// The frame may be old enough for a successor to have stopped waiting for
		// this gateway. The sender repeats the events only if it is still the owner.
		call.sendFlow(wire.FlowResume)
		return nil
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
			r.deliverEvent(call, events.Epoch, entry)
			if entry.Kind == wire.EntryDone {
				r.removeCall(call)
				return nil
			}
		}
		id++
	}
	if events.Backlog {
		call.paused = true
		call.handler.HandleBacklog()
	}
	return nil
}

func (r *Router) deliverEvent(call *Call, epoch uint64, entry *wire.Entry) {
	if call.eventEpoch != epoch && call.eventEpoch != 0 {
		r.environment.ReportPause(call.route.key, epoch, r.now.Sub(call.deliveredAt))
	}
	r.publishHint(&call.lookup)
	call.cursor++
	call.eventEpoch, call.deliveredAt = epoch, r.now
	r.stats.EventsDelivered++
	call.handler.HandleEvent(call.cursor, entry)
}
