package session

import (
	"bytes"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// retryInterval separates two searches for a buddy, and two directory requests.
	retryInterval = 100 * time.Millisecond
	// protectionTimeout is how long a session waits for a buddy before it fails.
	protectionTimeout = 2 * time.Second
	// maxCreateRejections bounds the round trips before a creation is refused.
	maxCreateRejections = 4
)

// reconfiguration is a node's attempt to replace a session's record: seal,
// prepare, swap. Creation, failover, planned moves, deletion and final errors
// all use it. It ends when the record has moved, or by abandonReconfiguration.
type reconfiguration struct {
	cause    Cause
	priority wire.Priority
	// failed is the member to replace after a failure, last heard at failedAt.
	failed   *wire.Member
	failedAt wire.Instant
	// probesCandidates is set if failed still answers. The fault may then be in
	// the node's own block connections, and such a node must not win the swap.
	probesCandidates bool
	// calls wait for the outcome of a creation or deletion.
	calls        []*call
	registration wire.Registration

	// next is the proposed record. prepare is nil if next has no members, and
	// while no candidate is available.
	next       wire.Record
	prepare    *wire.Prepare
	unprepared []wire.MemberID
	rejected   []wire.MemberID

	// version is set once a read has shown that the directory answers.
	version  string
	swapSent bool
	// swapRepeated reports that the latest swap request follows an unresolved one.
	swapRepeated bool

	startedAt, retryAt wire.Instant // run time
	sealedAt, swapAt   wire.Instant
}

func (c *reconfiguration) isCreation() bool { return c.registration != 0 }

func (c *reconfiguration) isDeletion() bool { return c.next.Failure == wire.CodeSessionDeleted }

func (c *reconfiguration) isPlanned() bool { return c.cause != "" && c.failed == nil }

// seal makes change the node's reconfiguration of the session.
func (h *Host) seal(r *replica, change *reconfiguration) {
	change.next.UID, change.next.Epoch, change.next.Proposer = r.uid, r.record.Epoch+1, h.self
	change.startedAt, change.sealedAt = h.getRunTime(), h.now
	r.change, r.directoryCall = change, 0
}

// startReconfiguration proposes owner and buddies for the next epoch. Unless the
// change is planned, it replaces and adds buddies as necessary.
func (h *Host) startReconfiguration(r *replica, change *reconfiguration, owner wire.MemberID, buddies []wire.MemberID) {
	change.next.Owner, change.next.Buddies = owner, buddies
	h.seal(r, change)
	// A turn's first token would make a new buddy wait for all of the input's blocks.
	log := r.log
	awaitsFirstToken := r.owner != nil && log.isRunning() && log.checkpoint.Cursor == log.contextTokens && log.requiredBlocks < len(log.checksums)
	if owner != h.self || awaitsFirstToken && r.owner.generation.isBusy() {
		h.closeSequence(r) // the log must stay as prepared
	}
	h.startAttempt(r)
}

// endSession proposes a record that ends the session with code (rule 13).
func (h *Host) endSession(r *replica, code wire.Code) {
	h.seal(r, &reconfiguration{next: wire.Record{Attempt: h.allocateID(), Failure: code}})
	h.advanceReconfiguration(r)
}

// startAttempt prepares the members of change.next under a new attempt number.
func (h *Host) startAttempt(r *replica) {
	change := r.change
	h.abortAttempt(r)
	if !change.isPlanned() {
		change.next.Buddies = h.selectBuddies(r, change)
	}
	h.updateUsage(r)
	switch {
	case change.isCreation() && (len(change.next.Buddies) < h.config.BuddyCount || len(change.rejected) >= maxCreateRejections):
		h.refuseCreation(r, shortageBuddy)
		return
	case len(change.next.Buddies) == 0:
		change.rejected, change.retryAt = nil, h.getRunTime()+retryInterval
		return
	}
	change.next.Attempt = h.allocateID()
	change.prepare = r.newPrepare(change.next, change.priority)
	change.prepare.Registration = change.registration
	if change.isPlanned() && r.owner.move != nil && r.owner.move.isSettled {
		change.prepare.Offset, change.prepare.Entries = uint32(len(r.log.data)), nil
	}
	change.unprepared = removeMember(change.next.ListMembers(), h.self)
	for _, member := range change.unprepared {
		h.queuePrepare(r, member, change.prepare)
	}
	h.advanceReconfiguration(r)
}

func (r *replica) newPrepare(next wire.Record, priority wire.Priority) *wire.Prepare {
	log := r.log
	prepare := &wire.Prepare{
		Key: r.key, Base: r.record, Next: next, Priority: priority,
		Model: log.model, Seed: log.seed, Entries: log.data, Checkpoint: log.checkpoint,
	}
	prepare.Checkpoint.State = bytes.Clone(log.checkpoint.State)
	return prepare
}

// abortAttempt frees the candidates of an attempt that cannot become the record.
func (h *Host) abortAttempt(r *replica) {
	change := r.change
	if change.prepare == nil {
		return
	}
	for _, member := range removeMember(change.next.ListMembers(), h.self) {
		h.links.GetPeer(member).Send(&wire.Abort{UID: r.uid, Attempt: change.next.Attempt})
	}
	change.prepare, change.unprepared = nil, nil
}

func (h *Host) handlePrepareReply(from *peer, reply *wire.PrepareReply) {
	r := h.replicas[reply.UID]
	if r == nil {
		return
	}
	change := r.change
	if change == nil || reply.Attempt != change.next.Attempt { // rule 9
		h.handleLearnerReply(r, from, reply)
		return
	}
	switch {
	case !slices.Contains(change.unprepared, from.ID):
	case reply.Accepted:
		change.unprepared = removeMember(change.unprepared, from.ID)
		h.advanceReconfiguration(r)
	default:
		h.rejectCandidate(r, from.ID)
	}
}

func (h *Host) rejectCandidate(r *replica, candidate wire.MemberID) {
	if r.change.isPlanned() {
		h.abandonReconfiguration(r, wire.Reply{})
		return
	}
	r.change.rejected = append(r.change.rejected, candidate)
	h.startAttempt(r)
}

// advanceReconfiguration issues the next directory request, if one is due.
func (h *Host) advanceReconfiguration(r *replica) {
	change := r.change
	switch {
	case r.directoryCall != 0 || h.getRunTime() < change.retryAt || change.prepare == nil && change.next.Failure == "":
	case change.version == "" && !change.isCreation():
		h.readRecord(r)
	case len(change.unprepared) == 0: // rule 3
		request := newSwap(change.version, change.next)
		if change.isCreation() {
			// A repetition only finds out what became of the first create. If it could
			// write, it would revive a session that has been deleted since.
			if request.Action = wire.DirectoryCreate; !change.swapSent {
				request.Registration, request.Permit = change.registration, change.calls[0].request.Permit
			}
		}
		if change.swapRepeated = change.swapSent; !change.swapSent {
			change.swapSent, change.swapAt = true, h.now
		}
		h.callDirectory(r, request)
	}
}

// newSwap returns the request that proposes next, which may be a deletion.
func newSwap(version string, next wire.Record) wire.DirectoryRequest {
	if next.Failure == wire.CodeSessionDeleted {
		next = wire.Record{}
	}
	return wire.DirectoryRequest{Action: wire.DirectorySwap, Version: version, Next: next}
}

// handleReconfigurationResult takes a directory result that did not move the record.
func (h *Host) handleReconfigurationResult(r *replica, result *wire.DirectoryResult) {
	change := r.change
	unavailable := wire.Reply{Code: wire.CodeDirectoryUnavailable, Record: r.record}
	if result.Refused && !change.swapRepeated { // rule 4
		change.swapSent, change.version = false, ""
	}
	switch {
	case result.Err == nil && change.isCreation() && (result.Record.Exists() || !result.RegistrationEnded):
		// The key is taken, or the gateway's permit is no longer valid.
		h.abandonReconfiguration(r, wire.Reply{Code: wire.CodeRetry, Record: result.Record})
	case result.Err == nil && change.isCreation():
		h.abandonReconfiguration(r, unavailable)
	case result.Err == nil:
		change.version = result.Version
		h.advanceReconfiguration(r)
	case !change.swapSent && !result.Refused && change.isDeletion() && h.getRunTime()-change.startedAt <= wire.MaxElectionDuration:
		change.retryAt = h.getRunTime() + retryInterval
	case !change.swapSent && (change.isPlanned() || change.isDeletion()):
		h.abandonReconfiguration(r, unavailable)
	default:
		// Rule 4: a swap that timed out may still be applied. The caller of a
		// creation is refused now, and the session deleted if it comes to exist.
		change.retryAt = h.getRunTime() + retryInterval
		if change.isCreation() {
			h.answerCalls(change, unavailable)
		} else if change.isPlanned() || change.isDeletion() {
			h.delegateSwap(r)
		}
	}
}

func (h *Host) answerCalls(change *reconfiguration, reply wire.Reply) {
	for _, c := range change.calls {
		h.sendReply(c, reply)
	}
	change.calls = nil
}

// abandonReconfiguration unseals. No swap of the node may be unresolved (rule 4).
func (h *Host) abandonReconfiguration(r *replica, reply wire.Reply) {
	h.abortAttempt(r)
	h.answerCalls(r.change, reply)
	r.change = nil
	switch {
	case r.owner != nil:
		h.cancelMove(r)
		h.advanceSaved(r)
		h.scheduler.needsScan = true
	case r.following != nil:
		h.applyPendingAppends(r)
		h.sendAck(r)
	default:
		h.removeReplica(r)
	}
	h.updateUsage(r)
}

// checkReconfiguration reacts to changes of suspicion before the swap is sent.
func (h *Host) checkReconfiguration(r *replica) {
	change := r.change
	if change.swapSent {
		return // rule 4
	}
	if change.failed != nil && h.findFailedMember(r) == nil {
		h.abandonReconfiguration(r, wire.Reply{})
		return
	}
	for _, candidate := range change.unprepared {
		if h.isUnusable(h.links.GetPeer(candidate)) {
			h.rejectCandidate(r, candidate)
			return
		}
	}
}

func (h *Host) tickReconfiguration(r *replica) {
	change := r.change
	if !r.isUrgent() && !change.isDeletion() && change.prepare != nil {
		h.activity.backgroundChanges++
	}
	if change.isCreation() && len(change.calls) == 0 {
		h.activity.withdrawnCreations++
	}
	for _, candidate := range change.unprepared {
		h.links.GetPeer(candidate).Watch(h.getPolicy(true))
	}
	switch {
	case h.getRunTime() < change.retryAt:
	case change.prepare != nil || change.next.Failure != "":
		h.advanceReconfiguration(r)
	case h.isProtectionLost(r):
		h.endSession(r, wire.CodeProtectionLost)
	default:
		h.startAttempt(r)
	}
}

// isProtectionLost reports whether a session without a candidate has waited long
// enough, and no other member could save it (rule 13). The timeout varies by
// session, because each failure frees memory that may save another.
func (h *Host) isProtectionLost(r *replica) bool {
	jitter := time.Duration(uint64(r.uid) % uint64(protectionTimeout/4))
	return h.getRunTime()-r.change.startedAt >= protectionTimeout+jitter &&
		!slices.ContainsFunc(removeMember(r.record.ListMembers(), h.self), func(id wire.MemberID) bool {
			p := h.links.GetPeer(id)
			return !p.IsRefused() && (p.Registered || !p.IsSuspected())
		})
}
