package router

import (
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// goneDelay is how long an unregistered node must have been suspected to count
	// as gone. It leaves time for a relay to reach the node.
	goneDelay = 500 * time.Millisecond
	// lookupInterval is how long a call waits before the Router looks for another
	// owner, and the time between two such searches. After a failover the new
	// owner's Fence usually arrives first, which spares the directory a read for
	// every stream.
	lookupInterval = 250 * time.Millisecond
)

// locator finds the current record of a route whose owner is unknown or in doubt, and ends
// the calls that the directory's answer or failure decides.
type locator struct {
	self      wire.MemberID
	links     *linkTable
	routes    *routeTable
	directory *directoryClient
	permits   *permitTable
	placer    *placer
	calls     *dispatcher
}

func (l *locator) tickRoute(rt *route) {
	runTime := l.links.GetRunTime()
	needsLookup, backoff := false, time.Duration(math.MaxInt64)
	for _, call := range rt.calls {
		isLocallyDegraded := l.calls.tickCall(call)
		if isLocallyDegraded {
			needsLookup = true
			backoff = min(backoff, call.getLookupBackoff(runTime))
		}
	}
	if !needsLookup {
		l.watchBuddies(rt, idlePolicy) // so that a takeover needs no handshake
		return
	}
	if runTime.Sub(rt.lookupAt) >= backoff {
		rt.lookupAt = runTime.Add(lookupInterval)
		l.locateSession(rt)
	}
	l.watchBuddies(rt, activePolicy)
}

func (l *locator) watchBuddies(rt *route, policy link.Policy) {
	for _, buddy := range rt.record.Buddies {
		l.links.GetPeer(buddy).Watch(policy)
	}
}

// getLookupBackoff returns what is added to lookupInterval. An owner that works but has not
// replied may be waiting for the directory, which further reads would slow down.
func (c *Call) getLookupBackoff(runTime clock.Running) time.Duration {
	target := c.target
	if target == nil || isFailing(target) || !target.Registered || slices.Contains(c.route.absentReplicas, target.ID) {
		return 0
	}
	return runTime.Sub(c.waitingSince) / 2
}

// awaitsFailover reports whether only streams wait, for a buddy that will announce the next
// record. After the loss of a rack, their reads would outnumber and delay the swaps.
func (l *locator) awaitsFailover(rt *route) bool {
	needsRead := func(call *Call) bool {
		return !call.isAccepted() || l.links.GetRunTime().Sub(call.waitingSince) > wire.MaxElectionDuration
	}
	canTakeOver := func(id wire.MemberID) bool {
		buddy := l.links.GetPeer(id)
		return buddy.Registered && !buddy.IsSuspected()
	}
	return len(rt.absentReplicas) == 0 && !slices.ContainsFunc(rt.calls, needsRead) && slices.ContainsFunc(rt.record.Buddies, canTakeOver)
}

// locateSession asks the directory and the buddies for a newer record. Without
// a usable record it asks the preferred nodes, which works while etcd is down.
func (l *locator) locateSession(rt *route) {
	if !l.awaitsFailover(rt) {
		l.directory.readRecord(rt, wire.DirectoryRead)
	}
	locate := &wire.Locate{Key: rt.key, UID: rt.record.UID, Epoch: rt.record.Epoch}
	locate.IsSweep = !slices.ContainsFunc(rt.calls, func(call *Call) bool { return call.isAccepted() || !call.request.IsSweep })
	for _, buddy := range rt.record.Buddies {
		l.links.GetPeer(buddy).Send(locate)
	}
	if !rt.record.Exists() || l.isRecordUnusable(rt) {
		byKey := &wire.Locate{Key: rt.key, IsSweep: locate.IsSweep}
		for _, peer := range l.placer.preferred {
			peer.Send(byKey)
		}
	}
}

// isRecordUnusable reports whether no replica of the route's record can name a later one, and a
// client's request has waited for the directory for longer than an election takes.
func (l *locator) isRecordUnusable(rt *route) bool {
	isOverdue := func(call *Call) bool {
		return !call.isAccepted() && !call.request.IsSweep && call.waitingSince != 0 && l.links.GetRunTime().Sub(call.waitingSince) > wire.MaxElectionDuration
	}
	mayKnowSession := func(id wire.MemberID) bool {
		return l.links.GetPeer(id).Registered && !slices.Contains(rt.absentReplicas, id)
	}
	return slices.ContainsFunc(rt.calls, isOverdue) && !slices.ContainsFunc(rt.record.ListMembers(), mayKnowSession)
}

func (l *locator) handleFence(from *node, fence *wire.Fence) {
	from.Send(&wire.FenceAck{UID: fence.Record.UID, Epoch: fence.Record.Epoch, Abandoned: l.calls.abandoned[fence.Record.UID].traces})
	l.calls.observeHint(l.routes.getRoute(fence.Key), fence.Record, nil)
}

// handleAbsent usually finds that the route's record is outdated.
func (l *locator) handleAbsent(from *node, absent *wire.Absent) {
	rt := l.routes.byKey[absent.Key]
	if rt != nil && absent.UID == rt.record.UID && absent.Epoch == rt.record.Epoch && !slices.Contains(rt.absentReplicas, from.ID) {
		rt.absentReplicas = append(rt.absentReplicas, from.ID)
		l.locateSession(rt)
	}
}

func (l *locator) handleRevocation(err error) {
	number := l.permits.finishRevocation(err)
	if err == nil {
		return
	}
	for _, rt := range l.routes.list {
		l.refuseCalls(rt, number, l.permits.awaitsRevocation)
	}
}

func (l *locator) handleResult(result *wire.DirectoryResult) {
	request, isConclusive := l.directory.finishCall(result)
	if !isConclusive {
		return // The next tick repeats the request.
	}
	l.links.AddDeparted(result.Conflicts)
	rt := request.route
	switch {
	case request.action == wire.DirectoryReadStale:
		if result.Err == nil && (!rt.record.Exists() || rt.record.UID == result.Record.UID) && result.Record.Failure == "" {
			l.calls.observeHint(rt, result.Record, nil)
		}
		l.refuseCalls(rt, result.ID, func(call *Call) bool { return !rt.record.Exists() || rt.isOutdated() && !call.isAccepted() })
	case result.Err != nil:
		l.refuseCalls(rt, result.ID, func(call *Call) bool {
			return call.needsPlacement() && !rt.record.Exists() ||
				call.getOperation() == wire.OperationDelete && !call.checked && l.links.GetRunTime().Sub(call.waitingSince) > wire.MaxElectionDuration
		})
		for _, call := range rt.calls {
			if call.isVerifying && call.id < result.ID {
				call.isVerifying, call.isUnverifiable = false, true
			}
		}
		if len(rt.calls) > 0 && (!rt.record.Exists() || rt.isOutdated()) {
			l.directory.readRecord(rt, wire.DirectoryReadStale)
		}
	case rt.record.UID == request.knownUID || rt.record.Exists() && rt.record.UID == result.Record.UID:
		l.applyDirectoryRecord(rt, result)
	}
}

// refuseCalls ends the waiting calls that started before the failed directory
// request with requestID and depend on it.
func (l *locator) refuseCalls(rt *route, requestID uint64, dependsOnDirectory func(*Call) bool) {
	for _, call := range rt.calls {
		if call.id < requestID && (call.target == nil || slices.Contains(rt.absentReplicas, call.target.ID)) && dependsOnDirectory(call) {
			l.calls.endCall(call, &wire.Reply{Code: wire.CodeDirectoryUnavailable})
		}
	}
}

func (l *locator) applyDirectoryRecord(rt *route, result *wire.DirectoryResult) {
	record := result.Record
	if rt.record.Exists() && record.UID != rt.record.UID {
		cause := l.getAbsenceCause(rt, result)
		for _, call := range rt.calls {
			if call.isEvictable && cause == wire.CodeSessionDeleted { // Only its owner could tell a deletion from an eviction.
				l.calls.endCall(call, &wire.Reply{Code: wire.CodeSessionUnavailable})
			}
		}
		l.calls.endSession(rt, cause)
	} else if rt.record.Exists() && record.Failure != "" {
		l.calls.endSession(rt, record.Failure)
	}
	l.calls.bindCalls(rt, result)
	if !record.Exists() || record.Failure != "" {
		l.answerFromDirectory(rt, result)
		return
	}
	var newlyChecked []*Call
	for _, call := range rt.calls {
		if !call.checked && call.id < result.ID {
			call.checked = true
			newlyChecked = append(newlyChecked, call)
		}
	}
	if record.Epoch > rt.record.Epoch {
		l.calls.adoptRecord(rt, record, nil)
		return
	}
	if record.Epoch == rt.record.Epoch && l.isEveryReplicaGone(rt) {
		failed := wire.Record{UID: record.UID, Epoch: record.Epoch + 1, Proposer: l.self, Failure: wire.CodeSessionLost}
		ended := slices.DeleteFunc(record.ListMembers(), func(id wire.MemberID) bool { return slices.Contains(rt.absentReplicas, id) })
		l.directory.callDirectory(rt, wire.DirectoryRequest{Action: wire.DirectorySwap, Version: result.Version, Next: failed, Precondition: l.links.NewPrecondition(ended)})
	}
	for _, call := range newlyChecked {
		if call.target == nil {
			l.calls.dispatchCall(call)
		}
	}
}

// getAbsenceCause returns the error for the route's session, which result no longer has.
func (l *locator) getAbsenceCause(rt *route, result *wire.DirectoryResult) wire.Code {
	// A working owner announces a deletion. A retry deletes a failed record at once, and announces nothing.
	if wire.IsDerivedKey(rt.key) && isFailing(l.links.GetPeer(rt.record.Owner)) {
		return wire.CodeSessionLost
	}
	return result.GetAbsenceCause(l.links.GetTime().Sub(rt.adoptedAt))
}

// answerFromDirectory completes the calls of a session that is absent or failed.
func (l *locator) answerFromDirectory(rt *route, result *wire.DirectoryResult) {
	// A reset ends registrations that their nodes can still take to be valid, so a former owner's replies get no
	// verification (rule 17). Its session must not be deleted or replaced until then. A tick repeats the read.
	mayHaveOwner := func(call *Call) bool { return call.request.Lifetime.IsStored() && !call.request.KeyIsNew }
	if result.ResetAge > 0 && result.ResetAge < wire.RegistrationTTL && slices.ContainsFunc(rt.calls, mayHaveOwner) {
		return
	}
	record := result.Record
	for _, call := range rt.calls {
		isDelete := call.getOperation() == wire.OperationDelete
		switch {
		case call.id > result.ID || call.permit != 0 || l.permits.awaitsRevocation(call):
		case record.Exists() && record.Pointer == nil && isDelete:
			call.checked = true
			if !rt.directoryBusy {
				l.directory.callDirectory(rt, wire.DirectoryRequest{Action: wire.DirectorySwap, Version: result.Version})
			}
		case record.Exists() && (!isDelete || !call.checked):
			l.calls.endCall(call, &wire.Reply{Code: record.Failure, Record: record})
		case call.needsPlacement():
			call.checked = true
		case isDelete && call.checked:
			l.calls.endCall(call, &wire.Reply{})
		default:
			l.calls.endCall(call, &wire.Reply{Code: wire.CodeNotFound})
		}
	}
	l.calls.dispatchWaitingCalls(rt)
}

// isEveryReplicaGone decides whether the gateway may fail the session (rule 13).
func (l *locator) isEveryReplicaGone(rt *route) bool {
	for _, id := range rt.record.ListMembers() {
		peer := l.links.GetPeer(id)
		isGone := peer.HasEnded() && peer.GetSuspicionAge() >= goneDelay
		if !isGone && !slices.Contains(rt.absentReplicas, id) {
			return false
		}
	}
	return true
}
