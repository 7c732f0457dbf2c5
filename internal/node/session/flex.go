package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A turn of wire.TierFlex is paused by its owner alone, whenever higher tiers need its capacity there. It closes
// its sequence and keeps its blocks, its readers and its followers. No log or record has that state, so after a
// failover or a move the next owner decides again.

// resumeDelay follows a time without capacity for a paused turn. A slot that a higher tier frees is often taken again
// at once, and each resumption imports the turn's blocks.
const resumeDelay = 250 * time.Millisecond

// getTier returns that of the turn for which hasTurn holds, or wire.TierDefault without one.
func (s *Session) getTier() wire.Tier {
	switch {
	case s.owner != nil && s.owner.pending != nil:
		return s.owner.pending.reserve.Tier
	case s.follower != nil && s.follower.reservedUntil != 0:
		return s.follower.reservedTier
	case s.log.IsRunning():
		return s.log.GetLastTurn().Tier
	}
	return wire.TierDefault
}

// flexScheduler is the state of Services.ScheduleFlexTurns.
type flexScheduler struct {
	resumesAt clock.Running
	turns     []*Session
}

// compareFlexTurns puts the running turns first, and among them the longest contexts, whose import takes longest. The
// paused ones follow in the order of their pauses.
func compareFlexTurns(a, b *Session) int {
	first, second := a.owner.runner.GetPauseTime(), b.owner.runner.GetPauseTime()
	return cmp.Or(cmp.Compare(first, second), cmp.Compare(len(b.log.GetTokens()), len(a.log.GetTokens())), cmp.Compare(a.uid, b.uid))
}

// ScheduleFlexTurns pauses and resumes the owned turns of wire.TierFlex. It must run at each tick.
func (n *Services) ScheduleFlexTurns() {
	if n.Ledger.CountOwnedFlexTurns() == 0 {
		return
	}
	f := &n.flex
	var otherCount, otherBlocks int
	for _, s := range n.Sessions.ListActive() {
		switch {
		case s.owner == nil || !s.log.IsRunning():
		case s.log.GetLastTurn().Tier == wire.TierFlex:
			f.turns = append(f.turns, s)
		default:
			otherCount++
			otherBlocks += s.blocks.GetUsage().TurnBlocks
		}
	}
	slices.SortFunc(f.turns, compareFlexTurns)
	count, blockCount := n.Ledger.GetFlexLimits(otherCount, otherBlocks)
	var hasResumable, hasUnfitting bool
	for _, s := range f.turns {
		turnBlocks, isPaused := s.blocks.GetUsage().TurnBlocks, s.owner.runner.IsPaused()
		fits := count > 0 && turnBlocks <= blockCount
		if fits {
			count, blockCount = count-1, blockCount-turnBlocks
		}
		hasResumable, hasUnfitting = hasResumable || (fits && isPaused), hasUnfitting || !fits
		if mayRun := fits && (!isPaused || n.Now.Running >= f.resumesAt); mayRun == isPaused {
			s.owner.runner.SetPaused(!mayRun)
			s.QueueReconcile()
		}
		if !fits {
			s.owner.pausedAt = 0 // The failover has not caused the rest of this pause.
		}
	}
	if hasUnfitting && !hasResumable {
		f.resumesAt = n.Now.Running.Add(resumeDelay)
	}
	clear(f.turns)
	f.turns = f.turns[:0]
}
