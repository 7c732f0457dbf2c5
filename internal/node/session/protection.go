package session

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// hasFailed reports whether a follower has to be replaced.
func (o *owner) hasFailed(progress *replica.Progress) bool {
	n := o.session.node
	return progress.HasRejected || n.peers.isSuspected(progress.ID) || progress.GetAckDelay(n.now.Running) > ackTimeoutFactor*n.config.SuspectTimeout
}

func (o *owner) findFailedBuddy() *peer {
	for _, buddy := range o.leader.ListBuddies() {
		if o.hasFailed(buddy) {
			return o.session.node.peers.GetPeer(buddy.ID)
		}
	}
	return nil
}

// hasLog reports whether a follower has the log, except for what is in transit.
func (o *owner) hasLog(progress *replica.Progress) bool {
	s := o.session
	return progress.Ack.Epoch != 0 && progress.Ack.Length > 0 && progress.Ack.Length+s.node.budget.PushBytes >= s.committedLength
}

// isComplete reports whether a follower could continue without computing more than maxLagTokens again.
func (o *owner) isComplete(progress *replica.Progress) bool {
	s, blocks := o.session, &progress.Ack.Blocks
	blockCount := max(s.log.CountSettledBlocks(), s.blocks.countHeld())
	return o.hasLog(progress) && blocks.Missing == 0 && blocks.Frontier+s.node.countBlocks(maxLagTokens) >= blockCount
}

// lacksOnlyEvicted reports whether a follower of an idle session will get no more blocks,
// because it or the owner has evicted them. The next turn recomputes them.
func (o *owner) lacksOnlyEvicted(progress *replica.Progress) bool {
	s := o.session
	if s.log.IsRunning() || !o.hasLog(progress) {
		return false
	}
	// Another session may have brought shared blocks, of which the follower knows nothing.
	ownerMissing := s.log.CountSettledBlocks() - min(s.blocks.countHeld(), o.announcedBlocks)
	return progress.Ack.Blocks.IsEvicted || (ownerMissing > s.node.countBlocks(maxLagTokens) && progress.Ack.Blocks.Missing <= ownerMissing)
}

// hasAllAvailable reports whether no copy to a follower is in progress.
func (o *owner) hasAllAvailable(progress *replica.Progress) bool {
	return o.isComplete(progress) || o.lacksOnlyEvicted(progress)
}

// awaitsRepair reports whether a buddy has failed or is being sent older blocks.
func (o *owner) awaitsRepair(buddy *replica.Progress) bool {
	if buddy.Ack.Epoch == 0 {
		return o.repairingSince != 0
	}
	return buddy.Ack.Blocks.Missing > 0 && !o.lacksOnlyEvicted(buddy)
}

// isRepairing reports whether the session lacks full protection.
func (o *owner) isRepairing() bool {
	s := o.session
	return len(s.record.Buddies) < s.node.config.BuddyCount || (s.log.IsRunning() && s.blocks.needsRebuild()) ||
		slices.ContainsFunc(o.leader.ListBuddies(), o.awaitsRepair) || o.findFailedBuddy() != nil
}

func (o *owner) reviewRepair() {
	s, now := o.session, o.session.node.now.Monotonic
	if o.isRepairing() {
		o.repairingSince = cmp.Or(o.repairingSince, now)
	} else if o.repairingSince != 0 {
		event := s.newEvent(EventRepaired, "")
		event.Duration = now.Sub(o.repairingSince)
		s.node.environment.Report(event)
		o.repairingSince = 0
	}
}

func (o *owner) countCompleteCopies() (count int) {
	if !o.session.blocks.needsRebuild() {
		count++
	}
	for _, progress := range o.leader.ListFollowers() {
		if o.isComplete(progress) && !o.hasFailed(progress) {
			count++
		}
	}
	return count
}

func (o *owner) isOnOneRack() bool {
	n := o.session.node
	return !slices.ContainsFunc(o.session.record.Buddies, func(id wire.MemberID) bool { return n.peers.GetPeer(id).Member.Rack != n.config.Self.Rack })
}

// mayRelease implements Config.HoldUntilCopied.
func (o *owner) mayRelease() bool {
	hasOlderBlocks := func(buddy *replica.Progress) bool { return buddy.Ack.Epoch != 0 && buddy.Ack.Blocks.Missing == 0 }
	return !o.session.node.config.HoldUntilCopied || !o.session.log.IsRunning() || slices.ContainsFunc(o.leader.ListBuddies(), hasOlderBlocks)
}
