package admission

import (
	"math"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A pause of a turn of wire.TierFlex frees its slot, its part of the link and its space in the engine's cache. So
// a higher tier is admitted to these as if no such turn existed. A paused turn keeps its memory and its part of
// the restore limit, and is therefore admitted only up to maxFlexShare of those.
const maxFlexShare = 0.75

// flexShare has the fields of a Share that a pause frees.
type flexShare struct{ streams, logOnlyStreams, turnBlocks int }

func (s *flexShare) add(usage *Usage, sign int) {
	s.streams += sign * usage.Streams
	s.turnBlocks += sign * usage.TurnBlocks
	if usage.IsLogOnly {
		s.logOnlyStreams += sign * usage.Streams
	}
}

func (t Totals) removeFlex() Totals {
	for _, s := range [...]*Share{&t.Owned, &t.BuddyCount} {
		s.Streams -= s.flex.streams
		s.LogOnlyStreams -= s.flex.logOnlyStreams
		s.TurnBlocks -= s.flex.turnBlocks
		s.flex = flexShare{}
	}
	return t
}

// CountOwnedFlexTurns counts the owned running turns of wire.TierFlex, whether they are paused or not.
func (l *Ledger) CountOwnedFlexTurns() int { return l.totals.Owned.flex.streams }

// GetTierView returns the Ledger that decides about the slots, the link and the engine's cache for a turn of tier. It
// must not be changed, and is valid until l is.
func (l *Ledger) GetTierView(tier wire.Tier) *Ledger {
	if tier == wire.TierFlex || l.totals.Owned.flex.streams+l.totals.BuddyCount.flex.streams == 0 {
		return l
	}
	view := *l
	view.totals, view.domains = l.totals.removeFlex(), make(map[Domain]Totals, len(l.domains))
	for domain, totals := range l.domains {
		view.domains[domain] = totals.removeFlex()
	}
	view.updateInheritable()
	return &view
}

func (u *Usage) getTier() wire.Tier {
	if u.IsFlex {
		return wire.TierFlex
	}
	return wire.TierDefault
}

// getShare returns the part of the memory and of the restore limit up to which claim is admitted. otherCount further turns use these.
func (c *Claim) getShare(otherCount int) float64 {
	if c.After.IsFlex && c.Before.Streams == 0 && c.Priority < wire.AdmissionRepair && otherCount > 0 {
		return maxFlexShare
	}
	return 1
}

// GetFlexLimits returns the number of owned turns of wire.TierFlex that may run, and the sum of their TurnBlocks, beside
// otherCount turns of higher tiers with otherBlocks. They may use the slots that are reserved for a takeover, because that
// would pause them too. They leave the link's reserve, which also absorbs uneven traffic.
func (l *Ledger) GetFlexLimits(otherCount, otherBlocks int) (count, turnBlocks int) {
	count, turnBlocks = math.MaxInt, math.MaxInt
	if otherCount == 0 {
		return count, turnBlocks
	}
	count = min(l.capacity.Slots, int(math.Ceil(float64(l.countSentStreams())*l.capacity.SurvivorShare))) - otherCount
	if l.capacity.CacheBlocks > 0 {
		turnBlocks = l.capacity.CacheBlocks - otherBlocks
	}
	return count, turnBlocks
}
