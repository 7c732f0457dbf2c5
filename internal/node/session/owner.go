package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sealedReaderTimeout is how long a sealed owner keeps its readers. After that
// their gateways look for another owner, and eventually tell the clients.
const sealedReaderTimeout = time.Second

// ownership is the state of a session's owner in one epoch.
type ownership struct {
	epoch uint64
	// followers holds the buddies, then the learner of a planned move, if any.
	followers []*follower
	// lastIndex is that of the last Append, and unsaved lists the appends that
	// some buddy has not acknowledged.
	lastIndex uint64
	unsaved   []sentAppend
	// isUnsent reports that the replica is in Host.unsent.
	isUnsent        bool
	gatewaysChanged bool

	// savedEvents is the ID of the last event that every buddy has, and savedLength
	// the length of the log.
	savedEvents uint64
	savedLength int
	leaseUntil  wire.Instant
	// unfenced lists the gateways that may still accept an earlier epoch's
	// events, which they do until fenceUntil at the latest.
	unfenced   []wire.MemberID
	fenceUntil wire.Instant

	readers []*reader
	// readerLeftAt is the time at which a reader last left, or the epoch began.
	readerLeftAt wire.Instant
	replies      []pendingReply
	admission    *turnAdmission
	// servedOnlyCreation reports that the session's create has been its only call.
	servedOnlyCreation bool

	// After any single failure, a node besides the survivor has standbyLength of the log.
	standbys      []*standby
	standbyLength int
	// recoveredTurnCount is the number of turns at the failover that began the epoch, or 0.
	recoveredTurnCount int

	generation generation
	move       *move
	nextMoveAt wire.Instant
	// fullMember is the member that last lacked the capacity for a turn.
	fullMember wire.MemberID
	// former is a node that lost its role to suspicion and may have the blocks.
	former wire.MemberID

	// pausedAt and repairingSince time EventResumed and EventRepaired.
	pausedAt, repairingSince wire.Instant
}

// follower is an owner's view of a buddy or learner.
type follower struct {
	peer      *peer
	isLearner bool
	// ack is the latest; its Epoch is 0 until the first.
	ack wire.Ack
	// sentLength and ackedLength are positions in the log.
	sentLength, ackedLength int
	// needsFullAppend makes the next Append self-contained.
	needsFullAppend bool
	// queuedAppend waits for the link budget. The last such Append was sent at the
	// run time appendQueuedUntil.
	queuedAppend      *outgoingLog
	appendQueuedUntil wire.Instant
	reservedAt        wire.Instant
	// pushedBlocks and offeredBlocks are the indices after the last live block that
	// was sent, and after the last that was offered.
	pushedBlocks, offeredBlocks int
	pushedAt                    wire.Instant
	// rejected reports that the node does not follow this epoch.
	rejected bool
}

// isComplete reports whether the follower is known to have every block from
// before the epoch.
func (f *follower) isComplete() bool { return f.ack.Epoch > 0 && f.ack.MissingBlocks == 0 }

func (o *ownership) findFollower(p *peer) *follower {
	for _, f := range o.followers {
		if f.peer == p {
			return f
		}
	}
	return nil
}

func (r *replica) listBuddies() []*follower { return r.owner.followers[:len(r.record.Buddies)] }

// becomeOwner starts the epoch of r.record. Every buddy has been prepared with
// the first preparedLength bytes of the log.
func (h *Host) becomeOwner(r *replica, preparedLength int) {
	o := &ownership{
		epoch: r.record.Epoch, savedLength: preparedLength,
		unfenced: slices.Clone(r.log.checkpoint.Gateways), fenceUntil: h.now + wire.FenceTimeout,
		readerLeftAt: h.now, generation: generation{heldPrefix: r.findMissingBlock(0, len(r.log.checksums))},
	}
	r.owner = o
	for _, buddy := range r.record.Buddies {
		h.addFollower(r, buddy, preparedLength)
	}
	for _, gateway := range o.unfenced {
		h.sendFence(r, h.links.GetPeer(gateway))
	}
	h.scheduleGeneration(r)
}

func (h *Host) addFollower(r *replica, id wire.MemberID, preparedLength int) *follower {
	f := &follower{peer: h.links.GetPeer(id), sentLength: preparedLength, ackedLength: preparedLength, needsFullAppend: true}
	r.owner.followers = append(r.owner.followers, f)
	h.markUnsent(r)
	return f
}

// isRepairing reports whether an owned session is known to lack full protection.
func (h *Host) isRepairing(r *replica) bool { return h.lacksCompleteCopy(r) || h.lacksStandby(r) }

func (h *Host) lacksCompleteCopy(r *replica) bool {
	return len(r.record.Buddies) < h.config.BuddyCount || r.owner.generation.heldPrefix < r.log.requiredBlocks ||
		slices.ContainsFunc(r.listBuddies(), func(f *follower) bool { return f.ack.MissingBlocks > 0 })
}

func (h *Host) isOnOneRack(r *replica) bool {
	return !slices.ContainsFunc(r.listBuddies(), func(f *follower) bool { return f.peer.Member.Rack != h.config.Self.Rack })
}

func (h *Host) tickOwner(r *replica) {
	o := r.owner
	h.tickFollowers(r)
	h.tickGateways(r)
	h.tickStandbys(r)
	h.tickRepair(r)
	switch {
	case r.change != nil:
		if r.isSealed() && h.getRunTime()-r.change.startedAt >= sealedReaderTimeout {
			h.dismissCalls(r, nil)
		}
	case r.log.isRunning():
		needsReader := r.log.getLastTurn().lifetime != wire.LifetimeBackground
		if needsReader && len(o.readers) == 0 && h.now-o.readerLeftAt >= h.config.AbandonTimeout && !o.hasPendingReader() {
			h.finishTurn(r, wire.FinishCancelled)
		}
	case h.now-r.idleSince >= h.getIdleTimeout(r) && len(o.readers)+len(o.unsaved) == 0 && o.admission == nil && h.activity.admitBackgroundChange():
		h.endSession(r, wire.CodeSessionDeleted)
	}
	if o.move != nil {
		h.tickMove(r)
	}
}

func (h *Host) getIdleTimeout(r *replica) time.Duration {
	if r.log.getLastTurn().lifetime == wire.LifetimeEphemeral {
		return min(h.config.IdleTimeout, h.config.AbandonTimeout)
	}
	return h.config.IdleTimeout
}

func (h *Host) tickRepair(r *replica) {
	o, exposedBytes := r.owner, h.countExposedBytes(r)
	h.activity.exposedBytes += exposedBytes
	switch {
	case h.isRepairing(r):
		h.activity.repairs++
		for _, f := range r.listBuddies() {
			h.activity.unsentBlocks += f.ack.MissingBlocks
		}
		h.activity.unsentBlocks += exposedBytes / h.config.Engine.BlockSize
		if o.repairingSince == 0 {
			o.repairingSince = h.now
		}
	case o.repairingSince != 0 && o.leaseUntil != 0:
		event := r.newEvent(EventRepaired, "")
		event.Duration = h.now - o.repairingSince
		h.environment.Report(event)
		o.repairingSince, o.former = 0, 0
	}
}

// resynchronizePeer repeats an owner's messages to p after a loss of frames.
func (h *Host) resynchronizePeer(r *replica, p *peer) {
	o := r.owner
	if f := o.findFollower(p); f != nil {
		if p.Send(&wire.Notice{Record: r.record}); h.hasLargeLog(r) {
			r.sendStandbyList(p)
		}
		if f.sentLength, f.needsFullAppend = f.ackedLength, true; f.queuedAppend != nil {
			f.queuedAppend, f.appendQueuedUntil = nil, h.getRunTime()
		}
		if f.hasOpenOffer() {
			h.offerBlocks(r, f)
		}
		h.markUnsent(r)
	}
	if s := o.findStandby(p.ID); s != nil {
		s.renewAt = 0
	}
	if o.admission != nil && slices.Contains(o.admission.unanswered, p.ID) {
		p.Send(&o.admission.reserve)
	}
	if o.move != nil && o.move.target == p.ID && o.findFollower(p) == nil {
		h.cancelMove(r)
	}
	if slices.Contains(o.unfenced, p.ID) {
		h.sendFence(r, p)
	}
	h.dismissCalls(r, p)
}
