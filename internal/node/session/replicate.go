package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxUnsavedAppends stops generation while a buddy lags.
	maxUnsavedAppends = 16
	// pushRetryInterval is how long an Append stays unacknowledged before the
	// blocks that it requires are sent again.
	pushRetryInterval = 150 * time.Millisecond
)

// sentAppend is the state of the log at one Append.
type sentAppend struct {
	index      uint64
	logLength  int
	eventCount uint64
	// sentAt extends the lease; runTime times the acknowledgement.
	sentAt, runTime wire.Instant
}

// markUnsent makes the next Flush send an Append, even one without entries.
func (h *Host) markUnsent(r *replica) {
	if !r.owner.isUnsent {
		r.owner.isUnsent = true
		h.unsent = append(h.unsent, r)
	}
}

func (h *Host) sendAppends() {
	for _, r := range h.unsent {
		o := r.owner
		if o == nil || !o.isUnsent {
			continue
		}
		o.lastIndex++
		o.unsaved = append(o.unsaved, sentAppend{o.lastIndex, len(r.log.data), r.log.getEventCount(), h.now, h.getRunTime()})
		for _, f := range o.followers {
			if f.queuedAppend != nil {
				continue
			}
			h.appendMessage = wire.Append{
				UID: r.uid, Epoch: r.record.Epoch, Index: o.lastIndex, Offset: f.sentLength, Entries: r.log.data[f.sentLength:],
				RequiredBlocks: r.log.requiredBlocks, Rebuilding: r.isRebuilding(),
				HasGateways: f.needsFullAppend || o.gatewaysChanged, Checkpoint: r.log.checkpoint,
			}
			if len(h.appendMessage.Entries) >= h.budget.offerSize {
				h.queueAppend(r, f, h.appendMessage)
			} else {
				h.pushBlocks(r, f)
				f.peer.Send(&h.appendMessage)
			}
			f.sentLength, f.needsFullAppend = len(r.log.data), false
		}
		o.isUnsent, o.gatewaysChanged = false, false
	}
	clear(h.unsent)
	h.unsent, h.appendMessage = h.unsent[:0], wire.Append{}
}

// pushBlocks sends or offers a buddy the blocks that generated tokens have completed.
// Followers request all other blocks themselves.
func (h *Host) pushBlocks(r *replica, f *follower) {
	if f.isLearner || f.ack.Epoch == 0 || f.queuedAppend != nil {
		return
	}
	for index := max(f.pushedBlocks, f.offeredBlocks, f.ack.Frontier); index < r.log.requiredBlocks && r.hasBlock(index); index++ {
		if f.hasOpenOffer() || !h.canPush(f.peer) {
			h.offerBlocks(r, f)
			return
		}
		h.sendBlock(f.peer, r, index, 0)
		f.pushedBlocks, f.pushedAt = index+1, h.getRunTime()
	}
}

// findOwned returns the replica with uid if the node owns it in epoch.
func (h *Host) findOwned(uid wire.UID, epoch uint64) *replica {
	if r := h.replicas[uid]; r != nil && r.owner != nil && r.record.Epoch == epoch {
		return r
	}
	return nil
}

func (h *Host) handleAck(from *peer, ack *wire.Ack) {
	from.State.expectedAcks.prefetchOnce()
	r := h.findOwned(ack.UID, ack.Epoch)
	if r == nil {
		return
	}
	o := r.owner
	f := o.findFollower(from)
	if f == nil || ack.Index < f.ack.Index || ack.Index > o.lastIndex {
		return
	}
	f.ack = *ack
	if sent := o.findUnsaved(ack.Index); sent != nil {
		f.ackedLength = sent.logLength
	}
	h.pushBlocks(r, f)
	h.advanceSaved(r)
	if o.move != nil {
		h.advanceMove(r)
	}
}

func (o *ownership) findUnsaved(index uint64) *sentAppend {
	if len(o.unsaved) == 0 || index < o.unsaved[0].index || index > o.lastIndex {
		return nil
	}
	return &o.unsaved[index-o.unsaved[0].index]
}

// advanceSaved releases the events and replies that every buddy has acknowledged.
func (h *Host) advanceSaved(r *replica) {
	if r.isSealed() {
		return // rule 2
	}
	o := r.owner
	savedIndex := o.lastIndex
	for _, f := range r.listBuddies() {
		savedIndex = min(savedIndex, f.ack.Index)
	}
	if saved := o.findUnsaved(savedIndex); saved != nil {
		savedCount := int(savedIndex-o.unsaved[0].index) + 1
		h.noteSaved(o.unsaved[:savedCount], o.savedEvents)
		o.savedEvents, o.savedLength, o.leaseUntil = saved.eventCount, saved.logLength, saved.sentAt+wire.OwnerLease
		o.unsaved = slices.Delete(o.unsaved, 0, savedCount)
		h.sendSavedReplies(r, savedIndex)
	}
	h.deliverEvents(r)
	h.scheduleStep(r)
}

func (h *Host) handleReject(from *peer, reject *wire.Reject) {
	if r := h.findOwned(reject.UID, reject.Epoch); r != nil {
		if f := r.owner.findFollower(from); f != nil && !f.rejected {
			f.rejected, h.activity.suspicionChanged = true, true
		}
	}
}

// getAckDelay returns the age of the oldest Append that a buddy has not
// acknowledged, without the wait for the link budget.
func (h *Host) getAckDelay(o *ownership, f *follower) time.Duration {
	if sent := o.findUnsaved(f.ack.Index + 1); sent != nil && f.queuedAppend == nil && !f.hasOpenOffer() {
		return h.getRunTime() - max(sent.runTime, f.appendQueuedUntil)
	}
	return 0
}

func (h *Host) tickFollowers(r *replica) {
	o := r.owner
	policy := h.getPolicy(r.isUrgent() || len(o.unsaved) > 0)
	for _, f := range o.followers {
		f.peer.Watch(policy)
		f.peer.State.expectedAcks.addIfRunning(r)
		// The buddy must keep the capacity for a turn whose input waits for the budget.
		if f.queuedAppend != nil && r.log.isRunning() && h.getRunTime()-f.reservedAt >= reservationDuration/4 {
			f.reservedAt = h.getRunTime()
			f.peer.Send(&wire.Reserve{UID: r.uid, BlockCount: uint32(h.countBlocks(r.log.getFinalTokenCount()))})
		}
		if f.pushedBlocks > f.ack.Frontier && h.getRunTime()-f.pushedAt >= pushRetryInterval && !f.peer.State.outbound.isInTransit(f.peer) {
			f.pushedBlocks = min(f.pushedBlocks, f.offeredBlocks) // the buddy repeats its own requests
			h.pushBlocks(r, f)
		}
	}
}
