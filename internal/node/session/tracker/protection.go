package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ackTimeoutFactor extends the suspect timeout for a follower that answers pings but not
// appends. It allows one TCP retransmission timeout.
const ackTimeoutFactor = 3

// HasFailed reports whether follower has to be replaced.
func (t *Tracker) HasFailed(follower *replica.Progress) bool {
	services := t.services
	peer := services.Peers.GetPeer(follower.ID)
	// An Append that the follower has not echoed may still wait in a queue, which is for the detector to judge.
	ackDelay := follower.GetAckDelay(services.Now.Running)
	isUnanswered := ackDelay > max(ackTimeoutFactor*services.Settings.SuspectTimeout, peer.GetAdaptiveTimeout()) && services.Now.Monotonic.Sub(peer.GetEcho()) <= ackDelay
	return follower.HasRejected || peer.IsSuspected() || isUnanswered
}

// FindFailedMember returns the first follower in the record that has failed, or 0.
func (t *Tracker) FindFailedMember() wire.MemberID {
	if index := slices.IndexFunc(t.ListMembers(), t.HasFailed); index >= 0 {
		return t.ListMembers()[index].ID
	}
	return 0
}

// HasLog reports whether follower has the log, except for what is in transit.
func (t *Tracker) HasLog(follower *replica.Progress) bool {
	ack := &follower.Ack
	return ack.Epoch != 0 && ack.Length > 0 && ack.Length+t.services.Settings.Budget.PushBytes >= t.GetCommitted().Checkpoint.Length
}

// IsComplete reports whether follower has all that the session's protection copies, except for what is in transit.
func (t *Tracker) IsComplete(follower *replica.Progress) bool {
	if t.log.IsLogOnly() {
		return t.HasLog(follower)
	}
	blocks, blockCount := &follower.Ack.Blocks, max(t.log.CountSettledBlocks(), t.blocks.CountHeld())
	return t.HasLog(follower) && blocks.Missing == 0 && blocks.Frontier+t.services.Settings.CountTransitBlocks() >= blockCount && t.hasRecentSnapshot(follower)
}

// HasTurnOfOtherEngine reports whether the owner cannot continue the running turn, and so has no blocks.
func (t *Tracker) HasTurnOfOtherEngine() bool {
	return t.log.IsRunning() && t.log.HasOtherFingerprint(t.services.Settings.Fingerprint)
}

// ListTurnNodes returns the nodes with the last turn's engine that are registered or may return.
func (t *Tracker) ListTurnNodes() []wire.MemberID {
	model, fingerprint := t.log.GetModel(), t.log.GetLastTurn().Fingerprint
	return t.services.Peers.FindNodes(func(node *wire.Member) bool {
		return node.HashFingerprint() == fingerprint && wire.Requirement{Model: model}.IsMetBy(node)
	})
}

// needsBlocks reports whether a turn is running on the owner's engine, and its blocks are copied.
func (t *Tracker) needsBlocks() bool {
	return t.log.IsRunning() && !t.HasTurnOfOtherEngine() && !t.log.IsLogOnly()
}

// lacksOnlyEvicted reports whether a follower of an idle session will get no more blocks,
// because it or the owner has evicted them. The next turn recomputes them.
func (t *Tracker) lacksOnlyEvicted(follower *replica.Progress) bool {
	if t.needsBlocks() || !t.HasLog(follower) {
		return false
	}
	// Another session may have brought shared blocks, of which the follower knows nothing.
	ownerMissing := t.log.CountSettledBlocks() - min(t.blocks.CountHeld(), t.announcedBlocks)
	blocks := &follower.Ack.Blocks
	return blocks.IsEvicted || (ownerMissing > t.services.Settings.CountTransitBlocks() && blocks.Missing <= ownerMissing && t.hasRecentSnapshot(follower))
}

func (t *Tracker) hasOtherEngine(follower *replica.Progress) bool {
	return t.services.Peers.HasOtherEngine(follower.ID)
}

func (t *Tracker) cannotFinishTurn(follower *replica.Progress) bool {
	limit := t.services.Peers.GetPeer(follower.ID).Member.MaxContextTokens
	return t.hasOtherEngine(follower) || (limit != 0 && limit < t.log.GetRequirement().ContextTokens)
}

// HasAllAvailable reports whether no copy to follower is in progress.
func (t *Tracker) HasAllAvailable(follower *replica.Progress) bool {
	return t.IsComplete(follower) || t.lacksOnlyEvicted(follower)
}

// AwaitsRepair reports whether buddy is being sent older blocks.
func (t *Tracker) AwaitsRepair(buddy *replica.Progress) bool {
	if buddy.Ack.Epoch == 0 {
		return t.repairingSince != 0
	}
	return buddy.Ack.Blocks.Missing > 0 && !t.log.IsLogOnly() && !t.lacksOnlyEvicted(buddy)
}

// IsDelayedByPath reports whether the running turn waits for blocks on a slow path to buddy (rule 22).
func (t *Tracker) IsDelayedByPath(buddy *replica.Progress) bool {
	return t.needsBlocks() && t.HasLog(buddy) && !t.KeepsLagBound(buddy, len(t.log.GetTokens())+1) && t.services.Peers.GetPeer(buddy.ID).IsSlow()
}

// IsRepairing reports whether the session lacks full protection.
func (t *Tracker) IsRepairing() bool { return t.LacksVoter() || t.HasIncompleteMember() }

// IsRebuilding reports whether the owner lacks blocks that the session's protection should have kept.
func (t *Tracker) IsRebuilding() bool { return t.blocks.NeedsRebuild() && !t.log.IsLogOnly() }

// HasIncompleteMember reports whether a member has failed, or the owner or a buddy lacks blocks.
func (t *Tracker) HasIncompleteMember() bool {
	lacksBlocks := t.log.IsRunning() && (t.IsRebuilding() || t.HasTurnOfOtherEngine() || slices.ContainsFunc(t.ListBuddies(), t.cannotFinishTurn))
	return lacksBlocks || slices.ContainsFunc(t.ListBuddies(), t.AwaitsRepair) || t.FindFailedMember() != 0
}

// LacksVoter reports whether the session has only two voters, unless one buddy is all that it needs and can get.
func (t *Tracker) LacksVoter() bool {
	members := t.ListMembers()
	return len(members) == 1 && (t.services.Settings.BuddyCount > 1 || t.services.Planner.HasThirdNode(members[0].ID, t.log.GetRequirement()))
}

// StartRepair makes the buddies count as incomplete until they report otherwise.
func (t *Tracker) StartRepair() {
	t.repairingSince = cmp.Or(t.repairingSince, t.services.Now.Monotonic)
}

// ContinueRepair takes over the repair, if any, of the Tracker of the previous epoch.
func (t *Tracker) ContinueRepair(previous *Tracker) { t.repairingSince = previous.repairingSince }

// ReconcileRepair reports whether a repair has ended since the last call, and its duration.
func (t *Tracker) ReconcileRepair() (duration time.Duration, hasEnded bool) {
	if t.IsRepairing() {
		t.StartRepair()
		return 0, false
	}
	startedAt := t.repairingSince
	t.repairingSince = 0
	return t.services.Now.Monotonic.Sub(startedAt), startedAt != 0
}

// CountCompleteCopies includes the owner's copy. Only a running turn's copy may lack blocks, and only
// those of its output that are in transit.
func (t *Tracker) CountCompleteCopies() (count int) {
	requiredBlocks := min(t.log.CountSettledBlocks(), t.blocks.CountHeld())
	if t.log.IsRunning() {
		requiredBlocks = min(requiredBlocks, t.services.Settings.CountBlocks(t.log.GetLastTurn().OutputStart))
	}
	if !t.blocks.NeedsRebuild() && !t.blocks.IsEvicted() {
		count++
	}
	for _, follower := range t.ListMembers() {
		blocks := &follower.Ack.Blocks
		if !t.log.IsLogOnly() && t.IsComplete(follower) && !t.HasFailed(follower) && !blocks.IsEvicted && blocks.Frontier >= requiredBlocks {
			count++
		}
	}
	return count
}

// IsOnOneRack reports whether every buddy is on the owner's rack.
func (t *Tracker) IsOnOneRack() bool {
	return !slices.ContainsFunc(t.ListBuddies(), func(buddy *replica.Progress) bool {
		return t.services.Peers.GetPeer(buddy.ID).Member.Rack != t.services.Settings.Self.Rack
	})
}

// MayRelease implements nodeconfig.Config.HoldUntilCopied.
func (t *Tracker) MayRelease() bool {
	hasOlderBlocks := func(buddy *replica.Progress) bool { return buddy.Ack.Epoch != 0 && buddy.Ack.Blocks.Missing == 0 }
	return !t.services.Settings.HoldUntilCopied || !t.log.IsRunning() || t.log.IsLogOnly() || slices.ContainsFunc(t.ListBuddies(), hasOlderBlocks)
}
