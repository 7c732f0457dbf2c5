package memory

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A node suspends running turns if repairs, logs or the growth of turns that are not fully reserved exceed
// its memory. That pauses an owned turn. A backed one continues without this node's copy of its blocks.

// getRank orders running turns. A lower rank keeps its memory longer.
func (c *Context) getRank() (rank int) {
	turn, isOwner := c.log.GetLastTurn(), c.session.GetRole() == wire.RoleOwner
	for _, isPreferred := range [...]bool{isOwner, turn.Tier != wire.TierFlex, isOwner || !c.NeedsRebuild(), turn.IsReserved || turn.MaxTokens <= nodeconfig.GrowthHorizon} {
		if rank *= 2; !isPreferred {
			rank++
		}
	}
	return rank
}

func compareTurns(a, b *Context) int {
	return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), cmp.Compare(a.uid, b.uid))
}

// selectTurn returns the running turn to suspend, or nil.
func (m *Manager) selectTurn() *Context {
	turns := slices.DeleteFunc(slices.Collect(m.active), func(c *Context) bool { return !c.log.IsRunning() || !c.isNeeded() })
	if len(turns) > 0 {
		return slices.MaxFunc(turns, compareTurns)
	}
	return nil
}

// canResume reports whether the suspended turn of c fits. An owned one may take the memory of the turns after it.
func (m *Manager) canResume(c *Context) bool {
	freeBytes := m.settings.MemoryBytes - c.getTurnBytes()
	if isFree := m.ledger.GetReservedBytes() <= freeBytes; isFree || c.session.GetRole() != wire.RoleOwner {
		return isFree
	}
	for other := range m.active {
		// A turn that is being admitted has its memory, but cannot be suspended.
		if other.isNeeded() && (!other.log.IsRunning() || compareTurns(other, c) < 0) {
			freeBytes -= other.getTurnBytes() + other.usage.DuplicateBytes
		}
	}
	return m.ledger.GetKeptLogBytes() <= freeBytes
}
