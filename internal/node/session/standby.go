package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A stream resumes once its new buddy has the log. The owner copies a log that is too
// large to pass the budget in time to a standby beforehand, so that a failover sends
// only its tail. This file keeps those copies current; standby_plan.go selects the
// nodes, and standby_store.go is their side. See journal/standby.md.
const (
	standbyRenewalInterval = standbyLease / 3
	// standbyRefusalDuration is how long a node that refused a log is offered none.
	standbyRefusalDuration = 5 * time.Second
)

// standby is an owner's view of a node that holds a prefix of the log.
type standby struct {
	peer                    *peer
	sentLength, ackedLength int
	queuedAppend            *outgoingLog
	renewAt                 wire.Instant // run time
	// weight is the session's part of peerState.standbyWeight.
	weight int
	// isNeeded is set anew by each planStandbys.
	isNeeded bool
}

func (o *ownership) findStandby(id wire.MemberID) *standby {
	if index := slices.IndexFunc(o.standbys, func(s *standby) bool { return s.peer.ID == id }); index >= 0 {
		return o.standbys[index]
	}
	return nil
}

// getStandbyLength returns the length of the log that the node with id is known to
// hold as a standby.
func (r *replica) getStandbyLength(id wire.MemberID) int {
	if index := slices.IndexFunc(r.standbys, func(s wire.Standby) bool { return s.ID == id }); index >= 0 {
		return min(int(r.standbys[index].Length), len(r.log.data))
	}
	return 0
}

// hasLargeLog reports whether r's log is too large to be sent whole during a pause.
func (h *Host) hasLargeLog(r *replica) bool { return len(r.log.data) > h.budget.tailSize }

// countExposedBytes returns what a failover would send beyond the largest tail. As
// with blocks, input on which no token depends yet does not count.
func (h *Host) countExposedBytes(r *replica) int {
	return max(r.log.generatedLength-r.owner.standbyLength-2*h.budget.tailSize, 0)
}

// lacksStandby reports whether r's failover could wait too long for the budget.
func (h *Host) lacksStandby(r *replica) bool {
	exposedBytes := h.countExposedBytes(r)
	return exposedBytes > 0 && max(exposedBytes, h.activity.lastExposedBytes) > h.budget.maxExposedBytes
}

// awaitsStandby reports whether a turn's first token waits for the copy of its input.
// It does not after a failure, when the session is repairing in any case.
func (h *Host) awaitsStandby(r *replica) bool {
	log := r.log
	return len(log.data)-r.owner.standbyLength > h.budget.tailSize && log.isRunning() && log.getOutputCount() == 0 &&
		len(log.turns) > r.owner.recoveredTurnCount && h.countExposedBytes(r) == 0
}

// adoptStandbys continues with the standbys of the previous epoch, and with its
// members that have left the record and so retain the log.
func (h *Host) adoptStandbys(r, previous *replica) {
	for _, id := range previous.record.ListMembers() {
		if !r.record.HasMember(id) && previous.sharedLength > h.budget.tailSize {
			r.standbys = slices.DeleteFunc(r.standbys, func(known wire.Standby) bool { return known.ID == id })
			r.standbys = append(r.standbys, wire.Standby{ID: id, Length: uint32(previous.sharedLength)})
		}
	}
	for _, known := range r.standbys {
		length := min(r.getStandbyLength(known.ID), r.owner.savedLength)
		r.owner.standbys = append(r.owner.standbys, &standby{peer: h.links.GetPeer(known.ID), sentLength: length, ackedLength: length})
	}
	r.standbys = nil
	h.tickStandbys(r)
}

func (h *Host) tickStandbys(r *replica) {
	o := r.owner
	if len(o.standbys) == 0 && !h.hasLargeLog(r) {
		return
	}
	h.planStandbys(r)
	for _, s := range o.standbys {
		s.peer.Watch(h.getPolicy(h.awaitsStandby(r)))
		// Renewals at whole seconds share their frames.
		if runTime := h.getRunTime(); runTime >= s.renewAt {
			s.renewAt = (runTime + standbyRenewalInterval).Truncate(time.Second)
			s.peer.Send(&wire.StandbyAppend{UID: r.uid, Epoch: r.record.Epoch, Offset: uint32(s.sentLength)})
		}
		h.extendStandby(r, s)
	}
}

// getStandbyUrgency puts new input and tokens ahead of repair and planned moves, which
// would otherwise cost sessions their protection.
func (h *Host) getStandbyUrgency(r *replica, s *standby) wire.Urgency {
	if h.awaitsStandby(r) || r.owner.savedLength-s.sentLength <= 3*h.budget.tailSize {
		return wire.UrgencyRequest
	}
	return wire.UrgencyStandby
}

// extendStandby queues the next part of the saved log, if s lacks more than a tail.
func (h *Host) extendStandby(r *replica, s *standby) {
	savedLength := r.owner.savedLength
	// One older part at a time to each peer keeps the queue short.
	isForPeer := func(queued *outgoingLog) bool {
		return queued.standby != nil && queued.urgency == wire.UrgencyStandby && queued.target == s.peer.ID
	}
	if s.queuedAppend != nil || savedLength-s.sentLength <= h.budget.tailSize || s.peer.IsSuspected() ||
		h.getStandbyUrgency(r, s) == wire.UrgencyStandby && slices.ContainsFunc(h.outgoingLogs, isForPeer) {
		return
	}
	entries := r.log.data[s.sentLength:min(savedLength, s.sentLength+h.budget.fragmentSize)]
	s.queuedAppend = &outgoingLog{
		replica: r, target: s.peer.ID, standby: s, size: len(entries), urgency: h.getStandbyUrgency(r, s),
		message: &wire.StandbyAppend{UID: r.uid, Epoch: r.record.Epoch, Offset: uint32(s.sentLength), Entries: entries},
	}
	h.outgoingLogs = append(h.outgoingLogs, s.queuedAppend)
}

func (h *Host) handleStandbyAck(from *peer, ack *wire.StandbyAck) {
	r := h.findOwned(ack.UID, ack.Epoch)
	if r == nil {
		return
	}
	s := r.owner.findStandby(from.ID)
	switch {
	case s == nil:
		return
	case ack.Refused:
		from.State.refusesStandbyUntil = h.getRunTime() + standbyRefusalDuration
		h.releaseStandbys(r, func(other *standby) bool { return other == s })
	default:
		if s.ackedLength = min(int(ack.Length), r.owner.savedLength); ack.HasGap || s.ackedLength > s.sentLength {
			s.sentLength, s.queuedAppend = s.ackedLength, nil
		}
	}
	h.tickStandbys(r)
}

// releaseStandbys gives up the standbys that isReleased selects.
func (h *Host) releaseStandbys(r *replica, isReleased func(*standby) bool) {
	o := r.owner
	o.standbys = slices.DeleteFunc(o.standbys, func(s *standby) bool {
		if !isReleased(s) {
			return false
		}
		s.peer.State.standbyWeight, s.queuedAppend = s.peer.State.standbyWeight-s.weight, nil
		s.peer.Send(&wire.StandbyRelease{UID: r.uid, Epoch: o.epoch})
		return true
	})
}

// announceStandbys records any change of the standbys, and tells the buddies.
func (h *Host) announceStandbys(r *replica) {
	o := r.owner
	// Each of two buddies is the other's standby.
	hasGrown := len(r.record.Buddies) > 1 && o.savedLength-r.sharedLength > h.budget.tailSize
	if !hasGrown && slices.EqualFunc(r.standbys, o.standbys, func(known wire.Standby, s *standby) bool { return known == s.describe() }) {
		return
	}
	r.standbys, r.sharedLength = r.standbys[:0], o.savedLength
	for _, s := range o.standbys {
		r.standbys = append(r.standbys, s.describe())
	}
	for _, f := range r.listBuddies() {
		r.sendStandbyList(f.peer)
	}
}

func (s *standby) describe() wire.Standby {
	return wire.Standby{ID: s.peer.ID, Length: uint32(s.ackedLength)}
}

func (r *replica) sendStandbyList(buddy *peer) {
	buddy.Send(&wire.StandbyList{UID: r.uid, Epoch: r.record.Epoch, Standbys: r.standbys, SavedLength: uint32(r.sharedLength)})
}

func (h *Host) handleStandbyList(from *peer, list *wire.StandbyList) {
	if r := h.replicas[list.UID]; r != nil && r.isBuddy() && r.following.owner == from && r.record.Epoch == list.Epoch {
		r.sharedLength = min(int(list.SavedLength), len(r.log.data))
		r.standbys = slices.DeleteFunc(list.Standbys, func(s wire.Standby) bool { return s.ID == 0 || r.record.HasMember(s.ID) })
	}
}

// watchStandbys keeps the buddy of a running turn connected to the standbys, which need
// not be its partners. After a rack's loss, a handshake can outlast the suspect timeout.
func (h *Host) watchStandbys(r *replica) {
	if len(r.standbys) == 0 || !r.log.isRunning() {
		return
	}
	for _, known := range r.standbys {
		h.links.GetPeer(known.ID).Watch(h.getPolicy(false))
	}
}
