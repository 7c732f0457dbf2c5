package cellrouter

import (
	"cmp"
	"context"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sendWithoutPointer looks in all cells for a live session whose home may have lost its pointer
// (rule C7). It returns nil if the homes can be believed.
func (r *round) sendWithoutPointer(ctx context.Context) *wire.Reply {
	if len(r.table.Entries) == 1 {
		return nil
	}
	key := r.request.Key
	homes := r.table.ListHomes(key)
	needsRepair := func(id wire.CellID) bool {
		state := r.router.Balancer.copyState(id)
		return state.needsRepair && !state.lacksQuorum // locateWithoutHome covers an outage.
	}
	if !slices.ContainsFunc(homes, needsRepair) {
		return nil
	}
	ids := []wire.CellID{r.guessCell(key)}
	for _, entry := range r.table.Entries {
		if entry.ID != ids[0] {
			ids = append(ids, entry.ID)
		}
	}
	var failure error
	for _, id := range ids {
		record, err := r.getPointers().readRecord(ctx, id, key)
		if err == nil && isLiveSession(record) {
			return r.replayCreate(ctx, id)
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil && slices.ContainsFunc(homes, needsRepair) {
		return describeRetry(failure)
	}
	return nil
}
