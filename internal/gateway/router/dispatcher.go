package router

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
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

// dispatcher owns the calls. It sends each one to the owner that its route names, or to
// a node for a new session, and repeats it until it ends.
type dispatcher struct {
	environment Environment

	links     *linkTable
	ids       *idSequence
	routes    *routeTable
	directory *directoryClient
	permits   *permitTable
	placer    *placer
	prefixes  *prefixFinder

	overload             overloadLimiter
	quarantine           inputQuarantine
	failingTurns         map[uint64]failingTurn
	maxInlinePayloadSize int
	byID                 map[uint64]*Call
	// closedDeadlines holds the time until which a reply may follow, for each call ID that its client has closed.
	closedDeadlines map[uint64]clock.Running
	abandoned       map[wire.UID]abandonedRequests
}

func (d *dispatcher) addCall(call *Call) {
	call.id = d.ids.allocateID()
	call.route = d.routes.getRoute(call.request.Key)
	call.isPoll = call.request.IsPoll
	call.checked = call.request.KeyIsNew || call.getOperation() == wire.OperationCount
	call.waitingSince = d.links.GetRunTime()
	call.confirmedAt = d.links.GetTime()
	d.byID[call.id] = call
	call.route.calls = append(call.route.calls, call)
}

func (d *dispatcher) detachCall(call *Call) {
	if call.target != nil {
		d.overload.callCount--
	}
	call.target = nil
	call.attached = false
	call.permit = 0
	if call.waitingSince == 0 {
		call.waitingSince = d.links.GetRunTime()
	}
}

// removeCall replaces the route's list of calls instead of modifying it, so a
// loop over that list may end calls.
func (d *dispatcher) removeCall(call *Call) {
	d.detachCall(call)
	delete(d.byID, call.id)
	d.prefixes.cancelLookup(call)
	index := slices.Index(call.route.calls, call)
	call.route.calls = slices.Concat(call.route.calls[:index], call.route.calls[index+1:])
	call.route = nil
}

func (d *dispatcher) closeCall(call *Call) {
	if call.route != nil {
		d.reportLastPause(call)
		call.sendFlow(wire.FlowClose)
		call.withdrawInput()
		d.removeCall(call)
	}
}

// isSavingLargeInput also covers tools and images, which are in Parameters and Source.
func (c *Call) isSavingLargeInput() bool {
	return !c.isAccepted() && max(len(c.request.Input), len(c.request.Parameters), len(c.request.Source)) >= largeInputSize
}

func (d *dispatcher) recordClosedCall(call *Call) {
	timeout := unavailableTimeout
	if call.isSavingLargeInput() {
		timeout = largeInputTimeout
	}
	d.closedDeadlines[call.id] = d.links.GetRunTime().Add(timeout)
}

func (d *dispatcher) expireClosedCalls() {
	runTime := d.links.GetRunTime()
	maps.DeleteFunc(d.closedDeadlines, func(_ uint64, deadline clock.Running) bool { return runTime >= deadline })
	maps.DeleteFunc(d.abandoned, func(_ wire.UID, requests abandonedRequests) bool { return runTime >= requests.expiresAt })
}

// isSearch reports whether the call is from StartSearch, and so has no handler.
func (c *Call) isSearch() bool { return !c.isAccepted() && c.request.onSearchEnd != nil }

func (d *dispatcher) endSearch(call *Call) {
	d.removeCall(call)
	call.request.onSearchEnd(&call.request.lookup.Search)
}

// endCall ends call with an outcome that the Router determined itself.
func (d *dispatcher) endCall(call *Call, reply *wire.Reply) {
	if call.isSearch() {
		d.endSearch(call)
		return
	}
	if call.getOperation() == wire.OperationContinue && call.request.continuation.createKey != "" {
		d.abandonContinuation(call, reply.Code)
		return
	}
	if reply.Code == wire.CodeSessionDeleted && call.mayHaveExpired(d.links.GetTime()) {
		reply = &wire.Reply{Code: wire.CodeSessionUnavailable, Message: "the turn expired while its node could not reach the gateway"}
	}
	if reply.Code == wire.CodeNoCapacity && !call.isAccepted() {
		reply.IsInputRefused = call.request.rendering.hasFailed
		reply.Holder = call.request.continuation.holder
	}
	if reply.Code == wire.CodeRestoreFailed {
		d.confirmTurnFailure(call)
	}
	d.closeCall(call)
	if reply.Message == "" {
		reply.Message = messages[reply.Code]
	}
	if call.isAccepted() {
		call.handler.HandleError(reply.Code, reply.Message)
	} else {
		call.handler.HandleReply(reply)
	}
}

var messages = map[wire.Code]string{
	wire.CodeNotFound:             "the session does not exist",
	wire.CodeNoCapacity:           "no node is ready to accept a session (exhausted: nodes)",
	wire.CodeDirectoryUnavailable: "the session directory does not answer",
	wire.CodeSessionUnavailable:   "no node serves the session at present",
	wire.CodeSessionLost:          "every replica of the session was lost",
	wire.CodeProtectionLost:       "no node had the capacity to become the session's buddy",
	wire.CodeRestoreFailed:        "the engine failed, or a rebuilt block did not match its checksum",
	wire.CodeSessionDeleted:       "the session was deleted",
}

func (d *dispatcher) scheduleRetry(call *Call) {
	d.detachCall(call)
	runTime := d.links.GetRunTime()
	call.retryAt = runTime.Add(min(runTime.Sub(call.waitingSince)/2, maxRetryDelay))
}

// dispatchCall sends the request to the session's owner, or finds one first.
func (d *dispatcher) dispatchCall(call *Call) {
	d.detachCall(call)
	if d.permits.awaitsRevocation(call) || call.awaitsLookup() {
		return
	}
	if isRefused := d.applyQuarantine(call); isRefused {
		return
	}
	rt, operation := call.route, call.getOperation()
	candidate, canContinue := call.selectContinuedSession()
	switch {
	case call.isSearch():
		d.endSearch(call)
	case !call.isAccepted() && call.request.IsDisconnect && rt.hasReader(call.request.After):
		d.endCall(call, &wire.Reply{Code: wire.CodeConflict})
	case canContinue:
		if !d.holdRepeatedTurn(call) {
			d.startContinuation(call, candidate)
		}
	// A delete succeeds when its session ends, so it must not start from a cached
	// record, which may be that of an earlier session with the same key.
	case rt.record.Exists() && call.acceptsSession(rt.record.UID) && (call.checked || (operation != wire.OperationDelete && !call.isVerifying)):
		if owner := d.links.GetPeer(rt.record.Owner); !d.withholdRequest(call, owner) {
			d.sendRequest(call, owner)
		}
	case call.needsPlacement() && call.checked:
		d.placeSession(call)
	default:
		d.directory.readRecord(rt, wire.DirectoryRead)
	}
}

// repeatPlacement follows a node's refusal of a create for lack of capacity.
func (d *dispatcher) repeatPlacement(call *Call) {
	request, runTime := call.request, d.links.GetRunTime()
	if request.refusal == nil || call.isSavingLargeInput() || request.rendering.hasFailed {
		d.dispatchCall(call) // Only a holder has refused, or a single attempt can take longer than the limit.
		return
	}
	request.firstShortageAt = cmp.Or(request.firstShortageAt, runTime)
	if runTime.Sub(request.firstShortageAt) >= maxPlacementDuration {
		d.endCall(call, request.refusal)
		return
	}
	d.dispatchCall(call)
}

// placeSession sends a create to a node that has not refused it yet.
func (d *dispatcher) placeSession(call *Call) {
	if d.isPlacementForbidden(call) {
		d.endCall(call, &wire.Reply{Code: wire.CodeRetry})
		return
	}
	if d.permits.registration == 0 || !d.placer.hasMembership {
		call.checked = false // the next read refuses the call if the directory is unreachable
		d.scheduleRetry(call)
		return
	}
	if d.holdRepeatedTurn(call) || d.withholdForCPU(call) {
		return
	}
	target := d.placer.placeRequest(call.request)
	if target == nil {
		d.endCall(call, d.placer.describeRefusal(call.request))
		return
	}
	if d.withholdRequest(call, target) {
		return
	}
	call.permit = d.permits.issuePermit(target)
	d.sendRequest(call, target)
}

// withholdRequest ends or defers call if target must not get its request. The API refuses what a node of
// the model would misinterpret, but target may have registered since.
func (d *dispatcher) withholdRequest(call *Call, target *node) (isWithheld bool) {
	if !call.isAccepted() && target.Registered && !target.Member.SupportsRequest(&call.request.Request) {
		d.endCall(call, &wire.Reply{Code: wire.CodeSessionUnavailable, Message: "the selected node does not support an option of the request"})
		return true
	}
	return d.protectLastEngine(call, target)
}

func (d *dispatcher) sendRequest(call *Call, target *node) {
	call.target = target
	d.overload.callCount++
	request := wire.Request{Operation: wire.OperationRead, Key: call.route.key, After: call.cursor, Nonce: call.keyedNonce}
	if !call.isAccepted() {
		request = call.request.Request
	}
	request.CallID = call.id
	request.Confirms = request.Operation <= wire.OperationContinue
	request.IsOffered = request.Offerer.Node == target.ID
	request.IsCellFull = (request.Operation == wire.OperationTurn || request.Operation == wire.OperationContinue) && d.placer.isCellFull(request.CanWait)
	request.UID = call.route.record.UID
	request.Epoch = call.route.record.Epoch
	if call.permit != 0 {
		request.Permit.Registration, request.Permit.Number = d.permits.registration, call.permit
	} else {
		request.Permit = wire.Permit{}
	}
	if call.isUnresolvedCancel() {
		request.Operation = wire.OperationStatus
	}
	if request.GetPayloadSize() > d.maxInlinePayloadSize {
		request.DetachPayload()
	}
	target.Send(&request)
}

// withdrawPermits gives up on the creates that target has not answered.
func (d *dispatcher) withdrawPermits(target *node) {
	if len(target.State.permits) == 0 {
		return
	}
	d.permits.withdrawNodePermits(target)
	for call := range d.routes.listCallsTo(target) {
		if call.permit != 0 {
			d.withdrawPermit(call, call.permit)
		}
	}
}

// withdrawPermit makes call wait until the directory has revoked the permit with number.
func (d *dispatcher) withdrawPermit(call *Call, number uint64) {
	d.permits.withdrawUpTo(number)
	call.withdrawnPermit = number
	call.checked = false
	d.detachCall(call)
}

// tickPermits also covers the permits of calls that have ended.
func (d *dispatcher) tickPermits() {
	for _, peer := range d.links.ListPeers() {
		if len(peer.State.permits) == 0 {
			continue
		}
		peer.Watch(activePolicy)
		if isFailing(peer) {
			d.withdrawPermits(peer)
		}
	}
	d.permits.startRevocation()
}

// observeHint applies a record that was current at some unknown time. The call
// answered, if any, has a reply from the record's owner.
func (d *dispatcher) observeHint(rt *route, record wire.Record, answered *Call) {
	switch {
	case !record.Exists():
	case !rt.record.Exists() && record.Failure == "":
		d.adoptRecord(rt, record, answered)
	case record.UID != rt.record.UID:
		d.directory.readRecord(rt, wire.DirectoryRead)
	case record.Failure != "":
		d.endSession(rt, record.Failure)
		d.dispatchWaitingCalls(rt)
	case record.Epoch > rt.record.Epoch:
		d.adoptRecord(rt, record, answered)
	}
}

// adoptRecord moves the route to a later epoch and repeats its requests there.
func (d *dispatcher) adoptRecord(rt *route, record wire.Record, answered *Call) {
	if record.UID != rt.record.UID {
		rt.adoptedAt = d.links.GetTime()
	}
	rt.setRecord(record)
	for _, call := range rt.calls {
		if call != answered && call.permit == 0 {
			d.dispatchCall(call)
		}
	}
}

// endSession forgets the route's record and ends the calls that are bound to
// that session. The others wait for the directory, because the key may already
// name a new session.
func (d *dispatcher) endSession(rt *route, cause wire.Code) {
	rt.setRecord(wire.Record{})
	for _, call := range rt.calls {
		switch {
		case call.isAccepted():
			d.endCall(call, &wire.Reply{Code: cause})
		case call.getOperation() == wire.OperationDelete && call.checked && cause == wire.CodeSessionDeleted:
			d.endCall(call, &wire.Reply{})
		case call.permit == 0:
			d.detachCall(call)
			call.checked = false
		}
	}
}

func (d *dispatcher) dispatchWaitingCalls(rt *route) {
	for _, call := range rt.calls {
		if call.target == nil {
			d.dispatchCall(call)
		}
	}
}

// handleRenderProgress restarts the call's timeout. The node limits the duration of a rendering.
func (d *dispatcher) handleRenderProgress(from *node, progress *wire.RenderProgress) {
	if call := d.byID[progress.CallID]; call != nil && call.target == from && !call.isAccepted() {
		call.waitingSince = d.links.GetRunTime()
		call.request.rendering.firstProgressAt = cmp.Or(call.request.rendering.firstProgressAt, call.waitingSince)
	}
}

// tickCall runs the call's timers and reports whether its owner is in doubt.
func (d *dispatcher) tickCall(call *Call) bool {
	d.prefixes.tickLookup(call)
	runTime, target := d.links.GetRunTime(), call.target
	if target != nil {
		target.Watch(activePolicy)
		if target.IsSuspected() || (call.attached && target.IsLate()) {
			target.FindRelay(func() []wire.MemberID { return d.placer.listRelayCandidates(call.route.record.Buddies) })
		}
		if call.attached && !target.IsSuspected() {
			call.recordOwnerEcho(target.GetEcho())
			// An owner that answers only between suspicions does not work, unless it delivers an event.
			if !target.HasJustRecovered() {
				call.waitingSince = 0
			}
			return false
		}
	}
	if call.waitingSince == 0 {
		call.waitingSince = runTime
	}
	timeout := unavailableTimeout
	if call.isSavingLargeInput() && target != nil && !target.IsSuspected() {
		timeout = largeInputTimeout
	} else if call.getOperation() == wire.OperationContinue && (target == nil || !target.IsReachable()) {
		timeout = continuationTimeout
	}
	switch {
	case runTime.Sub(call.waitingSince) >= timeout:
		d.endCall(call, &wire.Reply{Code: wire.CodeSessionUnavailable})
		return false
	case target == nil && runTime >= call.retryAt:
		d.dispatchCall(call)
	}
	if call.route == nil || call.needsPlacement() && !call.route.record.Exists() {
		return false
	}
	// No Fence comes for a call that is not attached yet.
	ownerIsGone := !call.isAccepted() && target != nil && (isFailing(target) || !target.Registered)
	return ownerIsGone || runTime.Sub(call.waitingSince) >= lookupInterval
}
