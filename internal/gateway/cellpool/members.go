package cellpool

import (
	"maps"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// memberTable combines the memberships of all cells.
type memberTable struct {
	mutex  sync.Mutex
	byCell map[wire.CellID][]*wire.Member
}

// setMembers replaces the members of the cell id. It calls publish, in the order of the
// changes, with the members of all cells and the size of the largest membership.
func (t *memberTable) setMembers(id wire.CellID, members []*wire.Member, publish func(all []*wire.Member, largestCount int)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byCell[id] = members
	largestCount := 0
	for _, members := range t.byCell {
		largestCount = max(largestCount, len(members))
	}
	publish(slices.Concat(slices.Collect(maps.Values(t.byCell))...), largestCount)
}

// getMembers returns the members of the cell id. The caller must not modify them.
func (t *memberTable) getMembers(id wire.CellID) []*wire.Member {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byCell[id]
}
