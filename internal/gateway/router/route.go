package router

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// lookupInterval is how long a call waits before the Router looks for another
// owner, and the time between two such searches. After a failover the new
// owner's Fence usually arrives first, which spares the directory a read for
// every stream.
const lookupInterval = 250 * time.Millisecond

// maxRelayCandidates bounds the connections that the search for a relay opens.
const maxRelayCandidates = 64

// route is the Router's knowledge of one session that has calls.
type route struct {
	key string
	// record is absent or live, never failed.
	record wire.Record
	// adoptedAt is when the route learned of the session of record.
	adoptedAt clock.Monotonic
	calls     []*Call

	directoryBusy bool
	lookupAt      clock.Running
	// absentReplicas lists the members of record that hold nothing of the session.
	absentReplicas []wire.MemberID
}

func (r *Router) getRoute(key string) *route {
	rt := r.routes[key]
	if rt == nil {
		rt = &route{key: key, record: r.cache.takeRecord(key), adoptedAt: r.now}
		r.routes[key] = rt
		r.routeList = append(r.routeList, rt)
	}
	return rt
}

func (r *Router) removeUnusedRoute(rt *route) bool {
	if len(rt.calls) > 0 || rt.directoryBusy {
		return false
	}
	delete(r.routes, rt.key)
	if rt.record.Exists() {
		r.cache.putRecord(rt.key, rt.record)
	}
	return true
}

func (r *Router) handleFence(from *node, fence *wire.Fence) {
	from.Send(&wire.FenceAck{UID: fence.Record.UID, Epoch: fence.Record.Epoch})
	r.observeHint(r.getRoute(fence.Key), fence.Record, nil)
}

// observeHint applies a record that was current at some unknown time. The call
// answered, if any, has a reply from the record's owner.
func (r *Router) observeHint(rt *route, record wire.Record, answered *Call) {
	switch {
	case !record.Exists():
	case !rt.record.Exists() && record.Failure == "":
		r.adoptRecord(rt, record, answered)
	case record.UID != rt.record.UID:
		r.readRecord(rt, wire.DirectoryRead)
	case record.Failure != "":
		r.endSession(rt, record.Failure)
		r.dispatchWaitingCalls(rt)
	case record.Epoch > rt.record.Epoch:
		r.adoptRecord(rt, record, answered)
	}
}

// adoptRecord moves the route to a later epoch and repeats its requests there.
func (r *Router) adoptRecord(rt *route, record wire.Record, answered *Call) {
	if record.UID != rt.record.UID {
		rt.adoptedAt = r.now
	}
	rt.record, rt.absentReplicas = record, nil
	for _, call := range rt.calls {
		if call != answered && call.permit == 0 {
			r.dispatchCall(call)
		}
	}
}

// endSession forgets the route's record and ends the calls that are bound to
// that session. The others wait for the directory, because the key may already
// name a new session.
func (r *Router) endSession(rt *route, cause wire.Code) {
	rt.record, rt.absentReplicas = wire.Record{}, nil
	for _, call := range rt.calls {
		switch {
		case call.accepted:
			r.endCall(call, &wire.Reply{Code: cause})
		case call.request.Operation == wire.OperationDelete && call.checked && cause == wire.CodeSessionDeleted:
			r.endCall(call, &wire.Reply{})
		case call.permit == 0:
			r.detachCall(call)
			call.checked = false
		}
	}
}

func (r *Router) dispatchWaitingCalls(rt *route) {
	for _, call := range rt.calls {
		if call.target == nil {
			r.dispatchCall(call)
		}
	}
}

func (r *Router) tickRoute(rt *route) {
	needsLookup := false
	for _, call := range rt.calls {
		needsLookup = r.tickCall(call) || needsLookup
	}
	if runTime := r.links.GetRunTime(); needsLookup && runTime >= rt.lookupAt {
		rt.lookupAt = runTime.Add(lookupInterval)
		r.locateSession(rt)
	}
	if needsLookup {
		for _, buddy := range rt.record.Buddies {
			r.links.GetPeer(buddy).Watch(activePolicy)
		}
	}
}

// tickCall runs the call's timers and reports whether its owner is in doubt.
func (r *Router) tickCall(call *Call) bool {
	r.tickLookup(call)
	runTime, target := r.links.GetRunTime(), call.target
	if target != nil {
		target.Watch(activePolicy)
		if target.IsSuspected() {
			target.FindRelay(func() []wire.MemberID { return r.listRelayCandidates(call.route) })
		}
		if call.attached && !target.IsSuspected() {
			call.waitingSince = 0
			return false
		}
	}
	if call.waitingSince == 0 {
		call.waitingSince = runTime
	}
	timeout := unavailableTimeout
	if len(call.request.Input) >= largeInputSize && target != nil && !target.IsSuspected() {
		timeout = largeInputTimeout
	} else if call.request.Operation == wire.OperationContinue && (target == nil || !target.IsReachable()) {
		timeout = continuationTimeout
	}
	switch {
	case runTime.Sub(call.waitingSince) >= timeout:
		r.endCall(call, &wire.Reply{Code: wire.CodeSessionUnavailable})
		return false
	case target == nil && runTime >= call.retryAt:
		r.dispatchCall(call)
	}
	if call.route == nil || call.needsPlacement() && !call.route.record.Exists() {
		return false
	}
	// No Fence comes for a call that is not attached yet.
	ownerIsGone := !call.accepted && target != nil && (target.IsSuspected() || !target.Registered)
	return ownerIsGone || runTime.Sub(call.waitingSince) >= lookupInterval
}

// listRelayCandidates returns the session's buddies and the first of r.nodes.
func (r *Router) listRelayCandidates(rt *route) []wire.MemberID {
	candidates := slices.Clone(rt.record.Buddies)
	for _, member := range r.nodes[:min(len(r.nodes), maxRelayCandidates)] {
		candidates = append(candidates, member.ID)
	}
	return candidates
}

// locateSession asks the directory and the buddies for a newer record. Without
// any record it asks the preferred nodes, which works while etcd is down.
func (r *Router) locateSession(rt *route) {
	r.readRecord(rt, wire.DirectoryRead)
	locate := &wire.Locate{Key: rt.key, UID: rt.record.UID, Epoch: rt.record.Epoch}
	for _, buddy := range rt.record.Buddies {
		r.links.GetPeer(buddy).Send(locate)
	}
	if !rt.record.Exists() {
		for _, peer := range r.preferred {
			peer.Send(locate)
		}
	}
}
