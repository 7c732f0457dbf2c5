package mover

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// standbySearch is the session's standby, and what is known about candidates for the next.
type standbySearch struct {
	id          wire.MemberID
	nextBatchAt clock.Monotonic
	// holders are likely to have much of the session, so the next standby is preferably one of them.
	holders []wire.MemberID
	// former lost its role to a suspicion, and has most of the session if it returns.
	former wire.MemberID
	// isReplacement reports that SelectStandby has started the standby.
	isReplacement bool
	// refusers have refused to be the standby.
	refusers []wire.MemberID
	retry    backoff
}

// GetStandby returns the standby, or 0.
func (m *Mover) GetStandby() wire.MemberID { return m.standby.id }

// ContinueFrom takes what the Mover of the previous epoch knew about candidates for standby.
func (m *Mover) ContinueFrom(previous *Mover) {
	m.standby.former = previous.standby.former
	m.standby.holders = append(m.standby.holders, previous.move.Replaced)
	if m.record.Standby == previous.move.Replaced {
		m.startRecordedStandby()
	}
}

// SetHolders names the nodes that the next search for a standby prefers.
func (m *Mover) SetHolders(holders []wire.MemberID) { m.standby.holders = holders }

// NoteFailover names the member that the epoch has replaced. If it returns, it becomes the standby.
func (m *Mover) NoteFailover(failed wire.MemberID) { m.standby.former = failed }

// startRecordedStandby bypasses the background queue, for a new session or a node that has a copy already.
func (m *Mover) startRecordedStandby() {
	if m.record.Standby != 0 && m.services.Peers.IsUsable(m.record.Standby) {
		m.standby.id = m.record.Standby
		m.setRole(m.standby.id, wire.RoleStandby)
	}
}

// ReconcileStandby dismisses a standby that is unusable or has a better replacement. It reports whether an
// Append has to end the standby's vote first (rule 24). No change of the record may be in progress.
func (m *Mover) ReconcileStandby() (needsAppend bool) {
	search := &m.standby
	standby := m.followers.FindFollower(search.id)
	if standby == nil || m.shouldKeepStandby(standby) {
		return false
	}
	if standby.MayHoldVote() { // rule 24
		return m.followers.RevokeVote()
	}
	if m.move.Target == standby.ID {
		m.CancelMove()
	}
	if standby.HasRejected {
		// Each attempt can cost a whole log, so the delay doubles with each refusal.
		search.refusers = append(search.refusers, standby.ID)
		search.retry = backoff{}
		for range search.refusers {
			search.retry.recordFailure(m.services)
		}
	}
	search.holders = []wire.MemberID{search.former}
	if m.services.Peers.IsSuspected(standby.ID) {
		search.former = cmp.Or(search.former, standby.ID)
	} else {
		search.former = 0
	}
	m.setRole(standby.ID, wire.RoleNone)
	search.id = 0
	return false
}

// isEligibleForVote reports whether standby lacks at most the log and its name in the record for a
// vote in the idle session.
func (m *Mover) isEligibleForVote(standby *replica.Progress) bool {
	return standby.ID == m.standby.id && m.services.Peers.IsUsable(standby.ID)
}

// canVote reports whether standby lacks nothing for a vote but its name in the record.
func (m *Mover) canVote(standby *replica.Progress) bool {
	return !m.log.IsRunning() && m.isEligibleForVote(standby) && m.followers.HasLog(standby)
}

// needsRecord reports whether the record should name standby instead of its predecessor. A running turn
// needs no vote, but its loss could not be reported while that predecessor is silent (rule 25).
func (m *Mover) needsRecord(standby *replica.Progress) bool {
	return standby.ID != m.record.Standby && (m.canVote(standby) || (m.isRecordedStandbySilent() && m.followers.HasLog(standby)))
}

func (m *Mover) isRecordedStandbySilent() bool {
	if m.record.Standby == 0 {
		return false
	}
	m.services.Peers.VerifyEnd(m.record.Standby) // a crashed standby's machine may stop refusing connections
	peer := m.services.Peers.GetPeer(m.record.Standby)
	return peers.IsDown(peer) && !peer.IsRefusing()
}

// FindUnconfirmedStandby returns the standby if it is eligible for a vote, has not failed, and
// has not acknowledged one. Otherwise it returns nil.
func (m *Mover) FindUnconfirmedStandby() *replica.Progress {
	standby := m.followers.FindFollower(m.standby.id)
	if standby == nil || standby.HasConfirmedVote() || !m.isEligibleForVote(standby) || m.followers.HasFailed(standby) {
		return nil
	}
	return standby
}

// OfferVote lets the recorded standby of an idle session take over if all members fail (rule 23).
func (m *Mover) OfferVote() (needsAppend bool) {
	standby := m.followers.FindFollower(m.record.Standby)
	return standby != nil && m.canVote(standby) && m.followers.OfferVote(standby)
}

// IsCopyingLog reports whether a follower that the background queue has admitted still lacks the log.
func (m *Mover) IsCopyingLog() bool {
	return slices.ContainsFunc(m.followers.ListFollowers(), func(follower *replica.Progress) bool {
		isAdmitted := follower.Role == wire.RoleLearner || (follower.Role == wire.RoleStandby && m.standby.isReplacement)
		return isAdmitted && !m.followers.HasLog(follower)
	})
}

// GetSearchTime returns when SelectStandby is due. A second buddy makes a standby unnecessary.
func (m *Mover) GetSearchTime() clock.Monotonic {
	if m.standby.id != 0 || len(m.record.Buddies) > 1 {
		return clock.Never
	}
	return m.standby.retry.getRetryTime(m.services, false)
}

func (m *Mover) shouldKeepStandby(standby *replica.Progress) bool {
	former, nodes := m.standby.former, m.services.Peers
	switch {
	case standby.HasRejected:
		return false
	case nodes.IsSuspected(standby.ID):
		// If a voter has failed too, this node may be the one that is cut off.
		return m.followers.FindFailedVoter() != 0 || (!m.log.IsRunning() && !peers.IsDown(nodes.GetPeer(standby.ID)))
	case !nodes.IsUsable(standby.ID):
		return false
	case former == 0 || m.followers.FindFollower(former) != nil || m.followers.HasAllAvailable(standby):
		m.standby.former = 0
		return true
	}
	returned := nodes.GetPeer(former)
	return standby.Ack.Epoch == 0 || !returned.IsReachable() || returned.IsFlapping() || !nodes.IsUsable(former)
}

// SelectStandby assigns the role of standby, or else postpones the next search.
func (m *Mover) SelectStandby(session *Session) {
	search := &m.standby
	search.id = m.services.Planner.SelectStandby(m.describeSearch(session))
	search.holders = nil
	search.isReplacement = true
	if search.id == 0 {
		search.refusers = nil
		search.retry.recordFailure(m.services)
		return
	}
	m.startCopy(search.id, wire.RoleStandby)
}

func (m *Mover) describeSearch(session *Session) *planner.Search {
	return &planner.Search{
		Blocks: session.Size.Blocks, Streams: session.Size.Streams, Requirement: m.log.GetRequirement(),
		Buddies: m.record.Buddies, Excluded: append(slices.Clip(m.standby.refusers), m.GetLearner()), Holders: m.standby.holders,
	}
}

// SendBatch sends the standby at most one batch in each nodeconfig.BatchInterval, unless isUrgent is
// set, and returns when to look again. The batches of a stream leave with its Appends instead.
func (m *Mover) SendBatch(isUrgent bool) clock.Monotonic {
	search, now := &m.standby, m.services.Now.Monotonic
	standby := m.followers.FindFollower(search.id)
	if standby == nil || standby.Role != wire.RoleStandby {
		return clock.Never
	}
	if m.followers.HasLog(standby) {
		search.retry = backoff{}
	}
	if !m.followers.IsBatchDue(standby) {
		return clock.Never
	}
	if now < search.nextBatchAt && !isUrgent {
		return search.nextBatchAt
	}
	search.nextBatchAt = now.GetNextMultiple(nodeconfig.BatchInterval)
	m.followers.AnnounceBatch(standby)
	return clock.Never
}
