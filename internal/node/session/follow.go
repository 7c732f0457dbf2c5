package session

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxPendingAppends bounds the appends that a buddy keeps unapplied. Beyond it,
// new ones are merged into the last.
const maxPendingAppends = 2 * maxUnsavedAppends

// following is the state of a buddy or learner in one epoch.
type following struct {
	owner *peer
	// learnerAttempt identifies the planned move of a learner; 0 for a buddy.
	learnerAttempt  uint64
	learnerPriority wire.Priority

	appliedIndex uint64
	// pending holds the appends that wait for a block or for the end of a seal.
	// They are not acknowledged, so a takeover discards them.
	pending      []wire.Append
	pendingSince wire.Instant
	// checkAt is when a follower that has had no Append reads the record.
	checkAt wire.Instant
	// receivedIndex and receivedLength include pending.
	receivedIndex  uint64
	receivedLength int

	// The first baseBlocks blocks date from before the epoch, and missingBlocks of
	// them are absent. frontier is the first absent block after them.
	baseBlocks, missingBlocks, frontier int
	pull                                pullState
	ownerRebuilding                     bool
	// baseTokens is the length of the context at the start of the epoch.
	baseTokens int

	reservation reservation
}

// isOptional reports whether the node copies the session only to improve placement.
func (f *following) isOptional() bool {
	return f.learnerAttempt != 0 && f.learnerPriority != wire.PriorityRepair
}

// startFollowing makes the node a buddy, or a learner, of r.record's owner.
func (h *Host) startFollowing(r *replica, learnerAttempt uint64) {
	f := &following{
		owner: h.links.GetPeer(r.record.Owner), learnerAttempt: learnerAttempt, baseTokens: r.log.contextTokens,
		receivedLength: len(r.log.data), baseBlocks: r.log.requiredBlocks, checkAt: h.getRunTime() + maxProposalCheckInterval,
	}
	r.following, f.pull.repairAt = f, h.now+repairDelay
	for index := range f.baseBlocks {
		if !r.hasBlock(index) {
			f.missingBlocks++
		}
	}
	f.frontier = r.findMissingBlock(f.baseBlocks, len(r.blocks))
}

func (h *Host) handleAppend(from *peer, message *wire.Append) error {
	from.State.expectedAppends.prefetchOnce()
	r := h.replicas[message.UID]
	if r == nil || r.following == nil || r.following.owner != from || message.Epoch != r.record.Epoch {
		h.rejectAppend(from, r, message)
		return nil
	}
	f := r.following
	overlap := f.receivedLength - message.Offset
	if message.Index <= f.receivedIndex || overlap < 0 || overlap > len(message.Entries) ||
		!message.HasGateways && message.Index != f.receivedIndex+1 || message.Offset+len(message.Entries) > wire.MaxLogSize {
		return nil // an earlier Append was lost; the owner learns of that and repeats it
	}
	isFirst := f.receivedIndex == 0
	message.Entries = message.Entries[overlap:]
	f.receivedIndex, f.receivedLength = message.Index, f.receivedLength+len(message.Entries)
	f.ownerRebuilding = message.Rebuilding
	if len(f.pending) == 0 && r.canApply(message) {
		err := h.applyAppend(r, message)
		h.sendAck(r)
		return err
	}
	h.postponeAppend(f, message)
	if isFirst {
		h.sendAck(r) // the owner sends no block before it knows the frontier
	}
	return nil
}

func (h *Host) rejectAppend(from *peer, r *replica, message *wire.Append) {
	switch {
	case r != nil && message.Epoch < r.record.Epoch:
		h.counters.StaleRejected++
		from.Send(&wire.Notice{Record: r.record})
	case r != nil && r.change != nil && r.change.next.Epoch == message.Epoch,
		r != nil && slices.ContainsFunc(r.proposals, func(p *proposal) bool { return p.next.Epoch == message.Epoch }):
		h.readRecord(r)
	default:
		from.Send(&wire.Reject{UID: message.UID, Epoch: message.Epoch})
	}
}

// canApply reports whether the node could continue the session from message.
// Nothing is saved on a learner's acknowledgement, so a learner does not wait.
func (r *replica) canApply(message *wire.Append) bool {
	if r.isSealed() {
		return false // rule 1
	}
	return r.following.frontier >= message.RequiredBlocks || !r.isBuddy()
}

func (h *Host) postponeAppend(f *following, message *wire.Append) {
	kept := *message
	kept.Checkpoint.State = bytes.Clone(message.Checkpoint.State)
	if len(f.pending) == 0 {
		f.pendingSince = h.getRunTime()
	}
	if len(f.pending) < maxPendingAppends {
		kept.Entries = bytes.Clone(message.Entries)
		f.pending = append(f.pending, kept)
		return
	}
	last := &f.pending[len(f.pending)-1]
	kept.Entries = slices.Concat(last.Entries, message.Entries)
	if !kept.HasGateways {
		kept.HasGateways, kept.Checkpoint.Gateways = last.HasGateways, last.Checkpoint.Gateways
	}
	*last = kept
}

func (h *Host) applyAppend(r *replica, message *wire.Append) error {
	f := r.following
	wasRunning, turnCount := r.log.isRunning(), len(r.log.turns)
	firstBlock, err := r.log.extend(message.Entries, &message.Checkpoint, h.config.Engine.TokensPerBlock)
	if err != nil {
		h.stopFollowing(r)
		return err
	}
	f.appliedIndex = message.Index
	if message.HasGateways {
		r.log.checkpoint.Gateways = message.Checkpoint.Gateways
	}
	if firstBlock < len(r.log.checksums) {
		h.dropMismatchedBlocks(r, firstBlock)
		f.frontier = r.findMissingBlock(min(f.frontier, firstBlock), len(r.blocks))
	}
	if len(r.log.turns) != turnCount {
		f.reservation, r.idleSince = reservation{}, h.now
		// A learner was not asked to reserve capacity for the turn.
		if !r.isBuddy() && h.claimCapacity(r, f.learnerPriority) != "" {
			h.stopFollowing(r)
			return nil
		}
	}
	if len(r.log.turns) != turnCount || r.log.isRunning() != wasRunning {
		h.updateUsage(r)
	}
	h.schedulePull(r)
	return nil
}

// applyPendingAppends reports whether it applied any.
func (h *Host) applyPendingAppends(r *replica) bool {
	f, appliedCount := r.following, 0
	for ; appliedCount < len(f.pending) && r.canApply(&f.pending[appliedCount]); appliedCount++ {
		if h.applyAppend(r, &f.pending[appliedCount]) != nil {
			return false // the node has left the epoch and rejects the next Append
		}
		f.pendingSince = h.getRunTime()
	}
	f.pending = slices.Delete(f.pending, 0, appliedCount)
	return appliedCount > 0
}

func (h *Host) sendAck(r *replica) {
	if f := r.following; f != nil {
		h.ackMessage = wire.Ack{UID: r.uid, Epoch: r.record.Epoch, Index: f.appliedIndex, MissingBlocks: f.missingBlocks, Frontier: f.frontier}
		f.owner.Send(&h.ackMessage)
	}
}

func (h *Host) tickFollowing(r *replica) {
	f := r.following
	f.owner.Watch(h.getPolicy(r.isUrgent()))
	h.watchStandbys(r)
	f.owner.State.expectedAppends.addIfRunning(r)
	if f.reservation.blockCount > 0 && h.getRunTime() >= f.reservation.expiresAt {
		f.reservation = reservation{}
		h.updateUsage(r)
	}
	// An owner that never learned of its epoch does not announce the end of it.
	if f.receivedIndex == 0 && h.getRunTime() >= f.checkAt {
		r.needsRead, f.checkAt = true, h.getRunTime()+maxProposalCheckInterval
	}
	if r.requested && r.change == nil && f.owner.GetSilence() < activePingInterval {
		r.requested = false
	}
	if !r.isBuddy() && f.owner.IsSuspected() {
		h.stopFollowing(r)
	}
}

// stopFollowing discards the log. The owner's next Append gets a Reject.
func (h *Host) stopFollowing(r *replica) {
	r.following, r.log = nil, nil
	h.updateUsage(r)
}
