package mover

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxLogCopyDuration is the part of a failover's 3 s in which a node can send whole logs to new
// followers. It may need as long again for the sessions that it takes over.
const maxLogCopyDuration = time.Second

// spareSearch is the session's spare, a follower without a vote, and what is known about candidates for the next.
type spareSearch struct {
	id        wire.MemberID
	isLogOnly bool
	// former was dropped by a failover, and has most of the blocks if it returns.
	former wire.MemberID
	// holders are likely to have much of the session, and refusers have refused to be the spare.
	holders, refusers []wire.MemberID
	retry             backoff
}

// SpareNeed is the reason for which a session needs a spare.
type SpareNeed uint8

// The reasons.
const (
	SpareUnneeded SpareNeed = iota
	// SpareForVote becomes the third voter, which is missing or unusable.
	SpareForVote
	// SpareForBlocks is a former member that has returned, and replaces a standby that is missing or lacks blocks.
	SpareForBlocks
	// SpareForRack replaces a standby that shares its rack with another voter.
	SpareForRack
	// SpareForLog keeps only the log, beside the voter that is alone on one of two racks. A stream
	// otherwise pauses for the copy of its whole log after the loss of the other rack.
	SpareForLog
)

// GetSpare returns the spare, or 0.
func (m *Mover) GetSpare() wire.MemberID { return m.spare.id }

// NoteFailover names the member that the epoch has dropped.
func (m *Mover) NoteFailover(failed wire.MemberID) { m.spare.former = failed }

// ContinueFrom takes over the result of NoteFailover from the Mover of the previous epoch.
func (m *Mover) ContinueFrom(previous *Mover) {
	if move := previous.move; move.Reason == planner.ReasonStandby && move.Replaced != 0 {
		m.spare.refusers = []wire.MemberID{move.Replaced}
	}
	m.spare.former = previous.spare.former
}

// FindStandby returns the voter that is no buddy, or nil.
func (m *Mover) FindStandby() *replica.Progress {
	if members := m.followers.ListMembers(); len(members) > len(m.followers.ListBuddies()) {
		return members[len(members)-1]
	}
	return nil
}

// findUnusableThird returns the node that would be the third voter after the move in progress, if
// it should be replaced, or 0.
func (m *Mover) findUnusableThird() wire.MemberID {
	standby := m.FindStandby()
	if standby == nil {
		return 0
	}
	third := standby.ID
	if third == m.move.Target {
		third = m.move.Replaced
	}
	if m.services.Peers.IsUsable(third) {
		return 0
	}
	return third
}

func (m *Mover) needsVoter() bool { return len(m.record.Buddies) == 1 || m.findUnusableThird() != 0 }

// findSharedRack reports whether the three voters are on two racks, and returns that of two and that of the third.
func (m *Mover) findSharedRack() (shared, other string, exists bool) {
	if len(m.record.Buddies) == 1 {
		return "", "", false
	}
	own, first, second := m.services.Settings.Self.Rack, m.getRack(m.record.Buddies[0]), m.getRack(m.record.Buddies[1])
	switch own {
	case first:
		return own, second, own != second
	case second:
		return own, first, true
	}
	return first, own, first == second
}

func (m *Mover) areVotersOnOneRack() bool {
	return !slices.ContainsFunc(m.record.Buddies, func(id wire.MemberID) bool { return m.getRack(id) != m.services.Settings.Self.Rack })
}

func (m *Mover) getRack(id wire.MemberID) string { return m.services.Peers.GetPeer(id).Member.Rack }

// hasFormerReturned forgets the former member once the standby has the blocks, or that member no longer has.
func (m *Mover) hasFormerReturned() bool {
	search, standby := &m.spare, m.FindStandby()
	if search.former == 0 || len(m.followers.ListBuddies()) > 1 || (standby != nil && standby.Ack.Epoch == 0) {
		return false
	}
	spare := m.followers.FindFollower(search.former)
	hasLostBlocks := spare != nil && spare.Ack.Blocks.IsEvicted && !m.followers.IsComplete(spare) && m.followers.HasLog(spare)
	isUseless := standby != nil && (hasLostBlocks || m.followers.HasAllAvailable(standby))
	if isUseless || m.record.HasMember(search.former) || slices.Contains(search.refusers, search.former) {
		search.former = 0
		return false
	}
	peer := m.services.Peers.GetPeer(search.former)
	return peer.IsReachable() && !peer.IsFlapping() && m.services.Peers.IsUsable(peer.ID) && m.move.Target != peer.ID
}

// findSpareNeed also returns the racks on which a spare would be useless.
func (m *Mover) findSpareNeed() (need SpareNeed, excludedRacks []string) {
	if m.hasFormerReturned() {
		return SpareForBlocks, nil
	}
	if m.needsVoter() {
		return SpareForVote, nil
	}
	shared, other, isShared := m.findSharedRack()
	// No other rack admits the blocks of a buddy, but one may have memory for the log.
	if m.areVotersOnOneRack() && m.HasFailedRecently() && m.FindStandby() != nil && m.services.Planner.HasPartnerOutside([]string{shared}, m.spare.refusers) {
		return SpareForRack, []string{shared}
	}
	if !isShared || (m.spare.id == 0 && !m.log.IsRunning()) {
		return SpareUnneeded, nil
	}
	racks, standby := []string{shared, other}, m.FindStandby()
	switch {
	case standby != nil && m.getRack(standby.ID) == shared && m.services.Planner.HasPartnerOutside(racks, m.spare.refusers):
		return SpareForRack, racks
	case (m.spare.id != 0 && m.spare.isLogOnly) || m.exceedsCopyDuration(maxLogCopyDuration/2):
		return SpareForLog, racks[:1]
	}
	return SpareUnneeded, nil
}

// exceedsCopyDuration reports whether the node's link needs more than limit for all its exposed logs.
func (m *Mover) exceedsCopyDuration(limit time.Duration) bool {
	return float64(m.services.Totals.ExposedLogBytes) > m.services.Settings.Budget.Rate*limit.Seconds()
}

// CountExposedLogBytes implements sessionstats.Counts.ExposedLogBytes for a session with three voters.
func (m *Mover) CountExposedLogBytes() int {
	if !m.log.IsRunning() {
		return 0
	}
	spare := m.followers.FindFollower(m.spare.id)
	if _, _, isShared := m.findSharedRack(); !isShared || (spare != nil && m.followers.HasLog(spare)) {
		return 0
	}
	return m.log.GetLength()
}

// IsFailoverSlow reports whether the loss of a rack could pause the running turn for too long, for
// the copy of its log behind those of the node's other turns.
func (m *Mover) IsFailoverSlow() bool {
	return m.exceedsCopyDuration(maxLogCopyDuration) && m.CountExposedLogBytes() > 0
}

// ReconcileSpare selects or dismisses the spare, and returns when to look again. requestStart is that
// of ReconcileMove. No change of the record may be in progress.
func (m *Mover) ReconcileSpare(session *Session, requestStart func(SpareNeed) bool) clock.Monotonic {
	search := &m.spare
	need, excludedRacks := m.findSpareNeed()
	if spare := m.followers.FindFollower(search.id); spare != nil && spare.ID != m.move.Target {
		isUseful := need != SpareUnneeded && !slices.Contains(excludedRacks, m.getRack(spare.ID)) && (need != SpareForBlocks || spare.ID == search.former)
		if !isUseful || m.followers.HasFailed(spare) || !m.services.Peers.IsUsable(spare.ID) {
			m.dismissSpare(spare)
		} else if search.isLogOnly != (need == SpareForLog) {
			search.isLogOnly, m.needsFollows = need == SpareForLog, true
		}
	}
	if need == SpareUnneeded {
		search.retry = backoff{}
	}
	if need == SpareUnneeded || search.id != 0 {
		return clock.Never
	}
	if retryAt := search.retry.getRetryTime(m.services, false); m.services.Now.Monotonic < retryAt {
		return retryAt
	}
	if !requestStart(need) {
		return clock.Never
	}
	if search.id = search.former; need != SpareForBlocks {
		search.id = m.selectSpare(session, excludedRacks)
	}
	search.holders, search.isLogOnly = nil, need == SpareForLog
	if search.id == 0 {
		search.refusers = nil
		search.retry.recordFailure(m.services)
		return search.retry.getRetryTime(m.services, false)
	}
	m.startCopy(search.id, wire.RoleStandby)
	return clock.Never
}

func (m *Mover) selectSpare(session *Session, excludedRacks []string) wire.MemberID {
	unusable := m.findUnusableThird()
	return m.services.Planner.SelectStandby(planner.Search{
		Blocks: session.Size.Blocks, Streams: session.Size.Streams, Requirement: m.log.GetRequirement(), Priority: wire.AdmissionRepair,
		Buddies: wire.RemoveMember(m.record.Buddies, unusable), Excluded: append(slices.Clip(m.spare.refusers), m.move.Target, unusable),
		ExcludedRacks: excludedRacks, Holders: m.spare.holders,
	})
}

func (m *Mover) dismissSpare(spare *replica.Progress) {
	search := &m.spare
	if spare.HasRejected { // Each attempt can cost a whole log.
		search.refusers = append(search.refusers, spare.ID)
		search.retry.recordFailure(m.services)
	}
	m.setRole(spare.ID, wire.RoleNone)
	search.id = 0
}

// isSpareReady implements planner.Session.IsSpareReady. A working standby's blocks are not given up.
func (m *Mover) isSpareReady(spare *replica.Progress) bool {
	if !spare.HasAckedInRole() || !m.followers.HasLog(spare) || m.followers.HasFailed(spare) {
		return false
	}
	standby := m.FindStandby()
	return standby == nil || m.needsVoter() || m.areVotersOnOneRack() || m.followers.HasAllAvailable(spare) || !m.followers.IsComplete(standby)
}

// awaitsSpare reports whether the third voter after the move in progress is about to get its replacement.
func (m *Mover) awaitsSpare() bool {
	spare := m.followers.FindFollower(m.spare.id)
	return m.findUnusableThird() != 0 && m.spare.retry.delay == 0 && (spare == nil || !m.isSpareReady(spare))
}

// IsCopyingLog reports whether a follower that the background queue has admitted still lacks the log.
func (m *Mover) IsCopyingLog() bool {
	return slices.ContainsFunc(m.followers.ListFollowers(), func(follower *replica.Progress) bool {
		return !follower.IsVoter && !m.followers.HasLog(follower)
	})
}
