package router

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// goneDelay is how long an unregistered node must have been suspected to count
	// as gone. It leaves time for a relay to reach the node.
	goneDelay = 500 * time.Millisecond
	// membershipLag is how long the membership may lack a new node while the
	// directory answers. Until then the gateway cannot even dial that node.
	membershipLag = 3 * time.Second
	// maxRequestStall is how long the process may be stalled during a directory
	// request whose timeout still counts as a failure of the directory.
	maxRequestStall = 500 * time.Millisecond
)

// directoryCall is a directory request in progress.
type directoryCall struct {
	route  *route
	action wire.DirectoryAction
	// knownUID is that of the route's record when the request was issued. The
	// result says nothing about a session that the route learned of later.
	knownUID wire.UID
	// stallTime is the result of getStallTime when the request was issued.
	stallTime time.Duration
}

// getStallTime returns a value that grows only while the process is stalled.
func (r *Router) getStallTime() time.Duration {
	return time.Duration(r.now) - time.Duration(r.links.GetRunTime())
}

func (r *Router) readRecord(rt *route, action wire.DirectoryAction) {
	if !rt.directoryBusy {
		r.callDirectory(rt, wire.DirectoryRequest{Action: action})
	}
}

func (r *Router) callDirectory(rt *route, request wire.DirectoryRequest) {
	request.ID, request.Key = r.allocateID(), rt.key
	rt.directoryBusy = true
	r.directoryCalls[request.ID] = directoryCall{rt, request.Action, rt.record.UID, r.getStallTime()}
	r.environment.CallDirectory(request)
}

// HandleDirectoryResult completes a call of Environment.CallDirectory.
func (r *Router) HandleDirectoryResult(now clock.Monotonic, result wire.DirectoryResult) {
	if r.setTime(now); result.ID == r.permits.requestID {
		r.handleRevocation(result.Err)
		return
	}
	request := r.directoryCalls[result.ID]
	delete(r.directoryCalls, result.ID)
	rt := request.route
	if rt.directoryBusy = false; result.Err != nil {
		r.directoryFailedAt = r.links.GetRunTime()
	}
	switch {
	case result.Err != nil && r.getStallTime()-request.stallTime > maxRequestStall:
		// The next tick repeats the request.
	case request.action == wire.DirectoryReadStale:
		if result.Err == nil && !rt.record.Exists() && result.Record.Failure == "" {
			r.observeHint(rt, result.Record, nil)
		}
		r.refuseCalls(rt, result.ID, func(*Call) bool { return !rt.record.Exists() })
	case result.Err != nil:
		r.refuseCalls(rt, result.ID, func(call *Call) bool {
			// An owner without the session shows that the record is outdated.
			operation, isOutdated := call.request.Operation, slices.Contains(rt.absentReplicas, rt.record.Owner)
			return isOutdated && !call.accepted ||
				call.needsPlacement() && !rt.record.Exists() ||
				operation == wire.OperationDelete && !call.checked && r.links.GetRunTime().Sub(call.waitingSince) > wire.MaxElectionDuration
		})
		for _, call := range rt.calls {
			if call.isVerifying && call.id < result.ID {
				call.isVerifying, call.isUnverifiable = false, true
			}
		}
		if len(rt.calls) > 0 && !rt.record.Exists() {
			r.readRecord(rt, wire.DirectoryReadStale)
		}
	case rt.record.UID == request.knownUID || rt.record.Exists() && rt.record.UID == result.Record.UID:
		r.applyDirectoryRecord(rt, &result)
	}
}

// refuseCalls ends the waiting calls that started before the failed directory
// request with requestID and depend on it.
func (r *Router) refuseCalls(rt *route, requestID uint64, dependsOnDirectory func(*Call) bool) {
	for _, call := range rt.calls {
		if call.id < requestID && (call.target == nil || slices.Contains(rt.absentReplicas, call.target.ID)) && dependsOnDirectory(call) {
			r.endCall(call, &wire.Reply{Code: wire.CodeDirectoryUnavailable})
		}
	}
}

func (r *Router) applyDirectoryRecord(rt *route, result *wire.DirectoryResult) {
	record := result.Record
	if rt.record.Exists() && record.UID != rt.record.UID {
		r.endSession(rt, result.GetAbsenceCause(r.now.Sub(rt.adoptedAt)))
	} else if rt.record.Exists() && record.Failure != "" {
		r.endSession(rt, record.Failure)
	}
	if !record.Exists() || record.Failure != "" {
		r.answerFromDirectory(rt, result)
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
		r.adoptRecord(rt, record, nil)
		return
	}
	if record.Epoch == rt.record.Epoch && r.isEveryReplicaGone(rt) {
		failed := wire.Record{UID: record.UID, Epoch: record.Epoch + 1, Proposer: r.self, Failure: wire.CodeSessionLost}
		r.callDirectory(rt, wire.DirectoryRequest{Action: wire.DirectorySwap, Version: result.Version, Next: failed})
	}
	for _, call := range newlyChecked {
		if call.target == nil {
			r.dispatchCall(call)
		}
	}
}

// answerFromDirectory completes the calls of a session that is absent or failed.
func (r *Router) answerFromDirectory(rt *route, result *wire.DirectoryResult) {
	record := result.Record
	for _, call := range rt.calls {
		isDelete := call.request.Operation == wire.OperationDelete
		switch {
		case call.id > result.ID || call.permit != 0 || r.awaitsRevocation(call):
		case record.Exists() && isDelete:
			call.checked = true
			if !rt.directoryBusy {
				r.callDirectory(rt, wire.DirectoryRequest{Action: wire.DirectorySwap, Version: result.Version})
			}
		case record.Exists():
			r.endCall(call, &wire.Reply{Code: record.Failure, Record: record})
		case call.needsPlacement():
			call.checked = true
		case isDelete && call.checked:
			r.endCall(call, &wire.Reply{})
		default:
			r.endCall(call, &wire.Reply{Code: wire.CodeNotFound})
		}
	}
	r.dispatchWaitingCalls(rt)
}

// handleAbsent usually finds that the route's record is outdated.
func (r *Router) handleAbsent(from *node, absent *wire.Absent) {
	rt := r.routes[absent.Key]
	if rt != nil && absent.UID == rt.record.UID && absent.Epoch == rt.record.Epoch && !slices.Contains(rt.absentReplicas, from.ID) {
		rt.absentReplicas = append(rt.absentReplicas, from.ID)
		r.locateSession(rt)
	}
}

// isEveryReplicaGone decides whether the gateway may fail the session. Neither
// an expired membership lease nor silence suffices alone.
func (r *Router) isEveryReplicaGone(rt *route) bool {
	for _, id := range rt.record.ListMembers() {
		peer := r.links.GetPeer(id)
		isGone := !peer.Registered && peer.IsSuspected() && peer.GetSuspicionAge() >= goneDelay
		if neverListed := peer.Member.Name == ""; neverListed {
			isGone = isGone && min(peer.GetSuspicionAge(), r.links.GetRunTime().Sub(r.directoryFailedAt)) >= membershipLag
		}
		if !isGone && !slices.Contains(rt.absentReplicas, id) {
			return false
		}
	}
	return true
}
