package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	activePingInterval = 2 * link.TickInterval
	idlePingInterval   = 750 * time.Millisecond
	// progressFactor extends Config.SuspectTimeout for a peer that answers pings
	// but not appends or blocks. It allows one TCP retransmission timeout.
	progressFactor = 3
	// incompleteTakeoverDelay holds back a buddy that would have to rebuild.
	incompleteTakeoverDelay = 1300 * time.Millisecond
	// secondTakeoverDelay lets the first of two buddies take over uncontested.
	secondTakeoverDelay = 100 * time.Millisecond
	// idleRecoveryDelay keeps the directory and the links free for the sessions
	// that are generating, on all survivors.
	idleRecoveryDelay = 150 * time.Millisecond
	// maxBackgroundChanges limits the reconfigurations of idle sessions in progress.
	maxBackgroundChanges = 32
)

// activity counts work in progress; each tick counts it anew.
type activity struct {
	backgroundChanges int
	// handovers counts the moves that give away a running turn.
	moves, handovers int
	// repairs counts the owned sessions without full protection, and unsentBlocks the
	// older blocks that buddies and learners lack.
	repairs, unsentBlocks int
	// exposedBytes sums countExposedBytes, and lastExposedBytes is the last tick's sum.
	exposedBytes, lastExposedBytes int
	// withdrawnCreations counts creations that the directory has left unresolved.
	withdrawnCreations int
	// suspicionChanged makes the next Flush look for failed members.
	suspicionChanged bool
	plans            link.Schedule
}

func (a *activity) startTick() {
	*a = activity{suspicionChanged: a.suspicionChanged, plans: a.plans, lastExposedBytes: a.exposedBytes}
}

func (a *activity) admitBackgroundChange() bool {
	a.backgroundChanges++
	return a.backgroundChanges <= maxBackgroundChanges
}

// getPolicy returns how closely to watch a peer, depending on whether a client
// would notice its failure.
func (h *Host) getPolicy(isUrgent bool) link.Policy {
	if isUrgent {
		return link.Policy{PingInterval: activePingInterval, Timeout: h.config.SuspectTimeout}
	}
	return link.Policy{PingInterval: idlePingInterval, Timeout: idlePingInterval + h.config.SuspectTimeout}
}

// isUnusable reports whether frames or blocks fail to reach p.
func (h *Host) isUnusable(p *peer) bool {
	return p.IsSuspected() || h.getBlockStall(p) > progressFactor*h.config.SuspectTimeout
}

// hasFollowerFailed ignores a dead block connection until the follower needs a
// block. Only then does a buddy notice too, and take over if the owner is at fault.
func (h *Host) hasFollowerFailed(r *replica, f *follower) bool {
	needsBlock := f.ack.MissingBlocks > 0 || f.ack.Frontier < len(r.log.checksums)
	return f.rejected || f.peer.IsSuspected() || needsBlock && h.isUnusable(f.peer) ||
		h.getAckDelay(r.owner, f) > progressFactor*h.config.SuspectTimeout
}

// findFailedMember returns the peer that a member of the session has to replace.
func (h *Host) findFailedMember(r *replica) *peer {
	if r.owner != nil {
		for _, f := range r.listBuddies() {
			if h.hasFollowerFailed(r, f) {
				return f.peer
			}
		}
		return nil
	}
	// An owner whose blocks reach nobody cannot replace its buddy.
	f := r.following
	timeout := (progressFactor - 1) * h.config.SuspectTimeout
	if f.missingBlocks > 0 {
		timeout += incompleteTakeoverDelay
	}
	if f.owner.IsSuspected() || h.getBlockWait(r) > timeout {
		return f.owner
	}
	return nil
}

// getBlockWait returns for how long a buddy has waited without receiving a block.
func (h *Host) getBlockWait(r *replica) time.Duration {
	f := r.following
	switch receiver := &f.owner.State.inbound; {
	case len(f.pending) > 0 && f.frontier < f.pending[0].RequiredBlocks && f.frontier >= f.pull.offeredBlocks:
		return h.getRunTime() - f.pendingSince
	case r.lacksBlocksFrom(f.owner) && receiver.receivedTicket < receiver.issuedTicket:
		return h.getRunTime() - receiver.heardAt
	}
	return 0
}

// getRecoveryDelay returns how long after the suspicion of failed the node waits.
func (h *Host) getRecoveryDelay(r *replica, failed *peer) time.Duration {
	var delay time.Duration
	if !r.isUrgent() {
		delay = idleRecoveryDelay
	}
	switch {
	case r.owner != nil:
	case r.following.missingBlocks > 0 && (!failed.IsRefused() || len(r.record.Buddies) > 1):
		delay += incompleteTakeoverDelay
	case r.record.Buddies[0] != h.self || len(r.proposals) > 0:
		delay += secondTakeoverDelay
	}
	return delay
}

// detectFailures starts a reconfiguration for each session that has lost a member.
func (h *Host) detectFailures() {
	h.activity.suspicionChanged = false
	for _, r := range h.replicaList {
		if r.change != nil {
			h.checkReconfiguration(r)
		}
		if r.change != nil || !r.isMember() {
			continue
		}
		failed := h.findFailedMember(r)
		if failed == nil || failed.IsSuspected() && failed.GetSuspicionAge() < h.getRecoveryDelay(r, failed) {
			continue
		}
		if r.isUrgent() || h.activity.admitBackgroundChange() {
			h.replaceMember(r, failed)
		}
	}
}

func (h *Host) replaceMember(r *replica, failed *peer) {
	cause := CauseOwnerSilent
	switch {
	case r.owner != nil && failed.IsRefused():
		cause = CauseBuddyCrashed
	case r.owner != nil:
		cause = CauseBuddySilent
	case failed.IsRefused():
		cause = CauseOwnerCrashed
	}
	change := &reconfiguration{
		cause: cause, priority: wire.PriorityRepair, failed: failed.Member, probesCandidates: !failed.IsSuspected(),
		failedAt: h.now - failed.GetSilence(), rejected: []wire.MemberID{failed.ID},
	}
	h.startReconfiguration(r, change, h.self, removeMember(slices.Clone(r.record.Buddies), h.self))
}
