package mover

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// searchSpread is the time over which a node's sessions repeat their searches. Each log
	// occupies its new standby for milliseconds, so many at once would pause its streams.
	searchSpread = 500 * time.Millisecond
	// A drain with complete standbys is over before the delay of a search has reached drainRetryDelay.
	drainRetryDelay = time.Second
)

// standbySearch is the session's standby, and what is known about candidates for the next.
type standbySearch struct {
	id          wire.MemberID
	nextBatchAt clock.Monotonic
	// holders are likely to have much of the session, so the next standby is preferably one of them.
	holders []wire.MemberID
	// former lost its role to a suspicion, and has most of the session if it returns.
	former wire.MemberID
	// replacement is about to become the standby.
	replacement wire.MemberID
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
	if replaced := previous.move.Replaced; replaced != 0 && m.services.Peers.IsUsable(replaced) {
		m.standby.retry = backoff{} // it needs no copy
	}
}

// SetHolders names the nodes that the next search for a standby prefers.
func (m *Mover) SetHolders(holders []wire.MemberID) { m.standby.holders = holders }

// NoteFailover names the member that the epoch has replaced. If it returns, it becomes the standby.
func (m *Mover) NoteFailover(failed wire.MemberID) { m.standby.former = failed }

// ReviewStandby dismisses a standby that has failed or has a better replacement. No change of the
// record may be in progress.
func (m *Mover) ReviewStandby(session *Session) {
	search := &m.standby
	if standby := m.followers.FindFollower(search.id); standby != nil && !m.shouldKeepStandby(session, standby) {
		if m.GetLearner() == standby.ID {
			m.CancelMove()
		}
		if !standby.HasRejected && search.replacement == 0 {
			m.postponeStandby()
		}
		m.setRole(standby.ID, wire.RoleNone)
		search.id = 0
	}
}

// GetSearchTime returns when SelectStandby is due. A second buddy makes a standby unnecessary.
func (m *Mover) GetSearchTime() clock.Monotonic {
	if m.standby.id != 0 || len(m.record.Buddies) > 1 {
		return clock.Never
	}
	if m.standby.retry.delay == 0 {
		return 0
	}
	return m.standby.retry.getRetryTime(m.services, false).Add(m.record.UID.GetJitter(searchSpread))
}

// postponeStandby follows the loss of a node. Copies for new standbys would compete with
// the failovers of the other sessions.
func (m *Mover) postponeStandby() { m.standby.retry.recordFailure(m.services) }

func (m *Mover) shouldKeepStandby(session *Session, standby *replica.Progress) bool {
	search, nodes := &m.standby, m.services.Peers
	if standby.HasRejected {
		// Each attempt can cost a whole log, so the delay doubles with each refusal.
		search.refusers = append(search.refusers, standby.ID)
		search.retry = backoff{}
		for range search.refusers {
			search.retry.recordFailure(m.services)
		}
		return false
	}
	if !nodes.IsUsable(standby.ID) {
		search.former = cmp.Or(search.former, standby.ID)
		// If the buddy has failed too, the node may be the one that is cut off.
		return m.followers.FindFailedBuddy() != 0
	}
	if search.former == 0 {
		// The session lacks a complete standby during the copy, so the node replaces one at a time.
		if totals := m.services.Totals; session.IsUrgent && totals.StandbyIncomplete+totals.Moves == 0 {
			search.replacement = m.services.Planner.SelectBetterStandby(m.describeSearch(session), standby.ID)
		}
		return search.replacement == 0
	}
	former := nodes.GetPeer(search.former)
	if former.IsRefused() || m.followers.FindFollower(former.ID) != nil || m.followers.HasAllAvailable(standby) {
		search.former = 0
		return true
	}
	if standby.Ack.Epoch == 0 || !former.IsReachable() || former.IsFlapping() || !nodes.IsUsable(former.ID) {
		return true
	}
	search.replacement = search.former
	search.former = 0
	return false
}

// SelectStandby assigns the role of standby, or else postpones the next search.
func (m *Mover) SelectStandby(session *Session) {
	search := &m.standby
	isReplacement := search.retry.delay > 0
	if isReplacement && search.retry.delay < drainRetryDelay && m.services.Peers.GetCounts().DrainingPartners > 0 {
		m.postponeStandby()
		return
	}
	search.id = search.replacement
	if search.id == 0 || search.id == m.GetLearner() {
		search.id = m.services.Planner.SelectStandby(m.describeSearch(session))
	}
	search.holders = nil
	search.replacement = 0
	if search.id == 0 {
		search.refusers = nil
		search.retry.recordFailure(m.services)
		return
	}
	m.setRole(search.id, wire.RoleStandby)
}

func (m *Mover) describeSearch(session *Session) *planner.Search {
	return &planner.Search{
		Blocks: session.Size.Blocks, Streams: session.Size.Streams,
		Buddies: m.record.Buddies, Excluded: append(slices.Clip(m.standby.refusers), m.GetLearner()), Holders: m.standby.holders,
	}
}

// SendBatch sends the standby at most one batch in each nodeconfig.BatchInterval, and returns
// when to look again. The batches of a stream leave with its Appends instead.
func (m *Mover) SendBatch() clock.Monotonic {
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
	if now < search.nextBatchAt {
		return search.nextBatchAt
	}
	search.nextBatchAt = now.GetNextMultiple(nodeconfig.BatchInterval)
	m.followers.AnnounceBatch(standby)
	return clock.Never
}
