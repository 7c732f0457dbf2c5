package cellrouter

import (
	"cmp"
	"context"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reliesOnPointers reports whether the round is only right if the homes need no repair (rule C7).
// The Balancer knows that with a delay, so the directories must confirm it.
func (r *round) reliesOnPointers() bool {
	return len(r.table.Entries) > 1 && !r.request.KeyIsNew && !r.hasSearchedAllCells
}

// sendWithoutPointer looks in all cells for a live session whose home is known to need a repair.
// It returns nil if the homes should be asked.
func (r *round) sendWithoutPointer(ctx context.Context) *wire.Reply {
	homes := r.table.ListHomes(r.request.Key)
	needsRepair := func(id wire.CellID) bool {
		state := r.router.Balancer.copyState(id)
		return state.needsRepair && !state.lacksQuorum // locateWithoutHome covers an outage.
	}
	if !r.reliesOnPointers() || !slices.ContainsFunc(homes, needsRepair) {
		return nil
	}
	reply, err := r.searchAllCells(ctx)
	if err != nil && slices.ContainsFunc(homes, needsRepair) {
		return describeRetry(err)
	}
	return reply
}

// sendWithoutTable serves only the live sessions of the known cell, whose directory may have lost
// the list of the others.
func (r *round) sendWithoutTable(ctx context.Context) *wire.Reply {
	id := r.table.Entries[0].ID
	if r.request.Operation == wire.OperationDelete {
		record, err := r.getPointers().readRecord(ctx, id, r.request.Key)
		if err != nil || !isLiveSession(record) {
			return describeRetry(err)
		}
	}
	reply := r.replayCreate(ctx, id)
	if isFailedSession(reply.Record) {
		return describeRetry(nil)
	}
	return reply
}

// deniesLiveSession reports whether reply would be wrong if another cell had a live session with the key.
func (r *round) deniesLiveSession(reply *wire.Reply) bool {
	if reply.Code == wire.CodeOK {
		return r.request.Operation == wire.OperationDelete && r.request.BoundUID == 0 && !isLiveSession(reply.Record) && !r.hasLocatedSession
	}
	return isAbsence(reply) || isFailedSession(reply.Record)
}

// verifyAbsence follows answers of homes that show no live session. It returns nil if they are right.
func (r *round) verifyAbsence(ctx context.Context, homes ...wire.CellID) *wire.Reply {
	for _, home := range homes {
		if !r.reliesOnPointers() {
			break
		}
		result := r.environment.CallDirectory(ctx, home, wire.DirectoryRequest{Action: wire.DirectoryReadTableVersion})
		reply, err := (*wire.Reply)(nil), result.Err
		if result.NeedsRepair {
			reply, err = r.searchAllCells(ctx)
		}
		if err != nil {
			return describeRetry(err)
		}
		if reply != nil {
			return reply
		}
	}
	return nil
}

// searchAllCells passes the request to the cell with a live session. It returns two nils if there is none.
func (r *round) searchAllCells(ctx context.Context) (reply *wire.Reply, failure error) {
	key := r.request.Key
	ids := []wire.CellID{r.guessCell(key)}
	for _, entry := range r.table.Entries {
		if entry.ID != ids[0] {
			ids = append(ids, entry.ID)
		}
	}
	for _, id := range ids {
		record, err := r.getPointers().readRecord(ctx, id, key)
		switch {
		case err != nil || !isLiveSession(record):
			failure = cmp.Or(failure, err)
		case !r.request.AcceptsSession(record.UID):
			return &wire.Reply{Code: wire.CodeNotFound}, nil
		default:
			return r.replayCreate(ctx, id), nil
		}
	}
	r.hasSearchedAllCells = failure == nil
	return nil, failure
}
