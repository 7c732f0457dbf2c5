package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// voteTimeout is the longest time after the end of a turn for which its done event waits for the
	// standby's vote.
	voteTimeout = 500 * time.Millisecond
	// recordTimeout replaces it until the record names the standby, because the directory may have no quorum.
	recordTimeout = 250 * time.Millisecond
)

// getVoteDeadline returns the time until which the done event of the last turn waits for the
// standby's vote (rule 26), or 0 if it does not wait.
func (o *owner) getVoteDeadline() clock.Monotonic {
	log := &o.session.log
	if log.IsRunning() || log.GetLastTurn().Lifetime == wire.LifetimeEphemeral {
		return 0
	}
	standby := o.mover.FindUnconfirmedStandby()
	if standby == nil {
		return 0
	}
	deadline := o.turnEndedAt.Add(voteTimeout)
	if standby.ID != o.session.record.Standby {
		deadline = o.turnEndedAt.Add(recordTimeout)
	} else if standby.MayHoldVote() {
		// After the grant, a silent standby prevents the renewal of the lease that the event needs.
		deadline = min(deadline, o.followers.GetCommitted().SentAt.Add(wire.OwnerLease/2))
	}
	if o.session.node.Now.Monotonic >= deadline {
		return 0
	}
	return deadline
}

// countReleasableEvents returns the number of leading events that readers may receive.
func (o *owner) countReleasableEvents() uint64 {
	committedEvents := o.followers.GetCommitted().EventCount
	if o.getVoteDeadline() != 0 { // rule 26
		return min(committedEvents, o.session.log.CountEvents()-1)
	}
	return committedEvents
}
