package session

import (
	"bytes"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const logRetryInterval = 5 * time.Millisecond

// outgoingLog is a Prepare, a large Append or a StandbyAppend that waits for the budget
// of both nodes. Each fragment of it needs the receiver's Grant, unless all of it is small.
type outgoingLog struct {
	replica *replica
	target  wire.MemberID
	// One of prepare, follower and standby is set. message is what is sent.
	prepare  *wire.Prepare
	follower *follower
	standby  *standby
	message  wire.Message
	// size estimates the message's encoding until encoded is set. sentSize is the
	// part of that which has been sent.
	size, sentSize int
	encoded        []byte
	// blockSequence is the header that target must confirm first, or 0.
	blockSequence uint64

	urgency wire.Urgency
	// offerID is that of the Offer for the next fragment, or 0. Once it is granted,
	// the fragment may be sent until grantedUntil.
	offerID      uint64
	offerUrgency wire.Urgency
	grantedUntil wire.Instant
	// lateGrantCount is the number of grants that had expired when they arrived.
	lateGrantCount uint8
}

// queuePrepare sends target the part of prepare's log that it is not known to have.
func (h *Host) queuePrepare(r *replica, target wire.MemberID, prepare *wire.Prepare) {
	if slices.ContainsFunc(h.outgoingLogs, func(other *outgoingLog) bool { return other.prepare == prepare && other.target == target }) {
		return
	}
	p, message := h.links.GetPeer(target), *prepare
	// A later round of attempts does not rely on that knowledge, which may be outdated.
	if prepare.Offset == 0 && (prepare.Learner || r.change.retryAt == 0) {
		heldLength := min(r.getHeldLength(p), len(prepare.Entries))
		message.Offset, message.Entries = uint32(heldLength), prepare.Entries[heldLength:]
	}
	queued := &outgoingLog{replica: r, target: target, prepare: prepare, message: &message}
	// Without entries it is no larger than a token's Append, and waits no more than that.
	if len(message.Entries) > 0 {
		queued.size = len(message.Entries) + len(message.Checkpoint.State)
	}
	if r.change != nil && r.change.probesCandidates {
		h.sendBlockHeader(p, wire.BlockHeader{}, 0)
		queued.blockSequence = p.State.outbound.sequence
	}
	h.outgoingLogs = append(h.outgoingLogs, queued)
}

// getHeldLength returns a length of the log that p has as a standby, or as a follower of this epoch.
func (r *replica) getHeldLength(p *peer) int {
	switch {
	case r.change != nil && r.change.isPlanned() && !r.record.HasMember(p.ID) && r.owner.findFollower(p) != nil:
		// Only saved bytes, because a former learner may take them from its standby's copy.
		return max(min(r.owner.findFollower(p).ackedLength, r.owner.savedLength), r.getStandbyLength(p.ID))
	case !r.record.HasMember(p.ID):
		return r.getStandbyLength(p.ID)
	case r.owner != nil:
		return r.owner.findFollower(p).ackedLength
	}
	return r.getSavedLength()
}

// queueAppend holds back f's later appends until message has been sent.
func (h *Host) queueAppend(r *replica, f *follower, message wire.Append) {
	message.Checkpoint.State = bytes.Clone(message.Checkpoint.State)
	f.queuedAppend = &outgoingLog{replica: r, target: f.peer.ID, follower: f, message: &message, size: len(message.Entries)}
	h.outgoingLogs = append(h.outgoingLogs, f.queuedAppend)
}

func (l *outgoingLog) isNeeded() bool {
	r := l.replica
	switch {
	case l.prepare != nil:
		return r.isAttemptCurrent(l.prepare.Next.Attempt)
	case l.standby != nil:
		return l.standby.queuedAppend == l
	}
	return r.owner != nil && l.follower.queuedAppend == l && slices.Contains(r.owner.followers, l.follower)
}

func (h *Host) getUrgency(l *outgoingLog) wire.Urgency {
	r := l.replica
	// A large input that no standby has yet must not delay the streams that were flowing.
	hasLargeInput := min(l.size, len(r.log.data)-r.log.generatedLength) > 2*h.budget.tailSize
	switch {
	case l.standby != nil:
		return h.getStandbyUrgency(r, l.standby)
	case !r.isUrgent() || l.prepare != nil && l.prepare.Learner || l.follower != nil && l.follower.isLearner:
		return wire.UrgencyBackground
	case l.prepare != nil && l.prepare.Base.Exists() && !hasLargeInput || r.log.isRunning() && r.log.getOutputCount() > 0:
		return wire.UrgencyPaused
	}
	return wire.UrgencyRequest
}

// sendLogs sends what has room, by urgency and then in order, and returns when to
// continue.
func (h *Host) sendLogs() wire.Instant {
	h.budget.sent.startLogPass(len(h.transfers.requesters) > 0)
	if len(h.outgoingLogs) == 0 {
		return never
	}
	h.outgoingLogs = slices.DeleteFunc(h.outgoingLogs, func(queued *outgoingLog) bool {
		isNeeded := queued.isNeeded()
		if !isNeeded {
			h.restartLog(queued)
		}
		return !isNeeded
	})
	for _, queued := range h.outgoingLogs {
		queued.urgency = h.getUrgency(queued)
	}
	for _, urgency := range wire.Urgencies {
		h.outgoingLogs = slices.DeleteFunc(h.outgoingLogs, func(queued *outgoingLog) bool {
			return queued.urgency == urgency && h.advanceLog(queued)
		})
	}
	return h.now + logRetryInterval
}

// advanceLog offers or sends queued's next fragment, and reports whether all of it
// has been sent.
func (h *Host) advanceLog(queued *outgoingLog) bool {
	target, b, urgency := h.links.GetPeer(queued.target), &h.budget, queued.urgency
	size := min(queued.size-queued.sentSize, b.fragmentSize)
	switch {
	case target.BlockEcho < queued.blockSequence:
		return false
	case queued.size > b.fragmentSize && !h.claimAssembler(queued, target):
		return false
	case !h.hasRoomForLog(&b.sent, size, urgency):
		if queued.grantedUntil != 0 {
			h.withdrawOffer(queued)
		}
		return false
	case queued.size >= b.offerSize && h.now >= queued.grantedUntil:
		if queued.offerID == 0 || queued.grantedUntil != 0 || urgency > queued.offerUrgency {
			h.withdrawOffer(queued)
			queued.offerID, queued.offerUrgency = h.allocateID(), urgency
			target.Send(&wire.Offer{ID: queued.offerID, Size: uint32(size), Urgency: urgency, LateGrantCount: queued.lateGrantCount})
		}
		return false
	}
	chargedBefore := h.counters.BytesSent
	isComplete := h.sendFragment(queued, target, size)
	if h.admitLog(&b.sent, size, urgency); h.counters.BytesSent-chargedBefore >= uint64(size) {
		b.sent.pendingBytes -= size // its frame was large enough to be sent at once
	}
	if h.withdrawOffer(queued); !isComplete {
		return h.advanceLog(queued)
	}
	if f := queued.follower; f != nil {
		f.queuedAppend, f.appendQueuedUntil, f.needsFullAppend = nil, h.getRunTime(), true
		h.markUnsent(queued.replica)
	} else if s := queued.standby; s != nil {
		s.queuedAppend, s.sentLength = nil, s.sentLength+size
	}
	return true
}

// claimAssembler reports whether queued is the one log that target receives in
// fragments. The others make no offer, because their grants would go unused.
func (h *Host) claimAssembler(queued *outgoingLog, target *peer) bool {
	if current := target.State.fragmentedLog; current != nil && current != queued {
		if current.urgency >= queued.urgency {
			return false
		}
		h.restartLog(current)
	}
	target.State.fragmentedLog = queued
	return true
}

// sendFragment sends up to size bytes of queued, and reports whether they were the last.
func (h *Host) sendFragment(queued *outgoingLog, target *peer, size int) bool {
	if queued.sentSize == 0 && size == queued.size {
		target.Send(queued.message)
		return true
	}
	if queued.sentSize == 0 {
		queued.encoded = wire.EncodeMessage(nil, queued.message)
		queued.size = len(queued.encoded)
	}
	end := min(queued.sentSize+size, queued.size)
	target.Send(&wire.Fragment{Offset: queued.sentSize, IsLast: end == queued.size, Data: queued.encoded[queued.sentSize:end]})
	if queued.sentSize = end; end == queued.size {
		target.State.fragmentedLog = nil
	}
	return end == queued.size
}

// withdrawOffer frees the room that the receiver keeps for queued, if any.
func (h *Host) withdrawOffer(queued *outgoingLog) {
	if queued.offerID != 0 {
		h.links.GetPeer(queued.target).Send(&wire.Offer{ID: queued.offerID})
		queued.offerID, queued.grantedUntil = 0, 0
	}
}

// restartLog makes the receiver forget queued's offer and fragments.
func (h *Host) restartLog(queued *outgoingLog) {
	target := h.links.GetPeer(queued.target)
	if h.withdrawOffer(queued); queued.sentSize > 0 {
		target.Send(&wire.Fragment{})
		queued.sentSize, queued.encoded = 0, nil
	}
	if target.State.fragmentedLog == queued {
		target.State.fragmentedLog = nil
	}
}

// handleGrant counts the grant's duration from a time before it was sent.
func (h *Host) handleGrant(from *peer, grant *wire.Grant) {
	for _, queued := range h.outgoingLogs {
		if queued.target == from.ID && queued.offerID == grant.ID {
			if queued.grantedUntil = from.GetEcho() + h.getGrantDuration(queued.lateGrantCount); queued.grantedUntil <= h.now {
				queued.lateGrantCount = min(queued.lateGrantCount+1, maxLateGrantCount)
			}
		}
	}
}

// restartLogs follows a loss of frames to or from target.
func (h *Host) restartLogs(target *peer) {
	for _, queued := range h.outgoingLogs {
		if queued.target == target.ID {
			h.restartLog(queued)
		}
	}
}
