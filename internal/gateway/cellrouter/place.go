package cellrouter

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxCellAttempts bounds the work of a create in a cluster that is full.
	maxCellAttempts = 3
	// likelyCellCount is the number of cells that Balancer.selectCell takes by their rank.
	likelyCellCount = 2
	// minBranchSlack, in running turns for each node, keeps short branches together in a quiet cluster.
	minBranchSlack = 2
)

// target is a cell to which a create is sent.
type target struct {
	id     wire.CellID
	search *prefix.Search
	// canOnlyContinue marks a cell that has the conversation, but gets no new session.
	canOnlyContinue bool
}

// createWithNewKey tries one cell after another. Each gets another key, so a session that a
// failed attempt creates later has no client, and its owner deletes it.
func (r *round) createWithNewKey(ctx context.Context) (reply *wire.Reply) {
	ranked := r.rankCells(r.hashInput())
	for target := range r.listTargets(ranked, r.findHolder(ctx, ranked)) {
		attempt := r.newAttempt(target.id, wire.Grant{})
		attempt.Request.Key = cell.FormatKey(r.request.Key, target.id)
		attempt.Search = target.search
		attempt.IsReplaceable = !target.canOnlyContinue && len(ranked) > 1
		if target.canOnlyContinue {
			attempt.Request.Permit.Grant = wire.RevokedGrant
		}
		reply = r.environment.SendAttempt(ctx, attempt)
		wasNotContinued := target.canOnlyContinue && reply.Code == wire.CodeRetry
		if ctx.Err() != nil || !isRefusal(reply) && !isOutage(reply) && !wasNotContinued {
			break
		}
	}
	return reply
}

// isRefusal reports whether a cell has neither found nor created the session, and another may.
func isRefusal(reply *wire.Reply) bool {
	return (reply.Code == wire.CodeNoCapacity || reply.Code == wire.CodeModelNotFound) && !reply.Record.Exists()
}

// isOutage reports whether a cell's directory or nodes have not answered.
func isOutage(reply *wire.Reply) bool {
	return reply.Code == wire.CodeDirectoryUnavailable || reply.Code == wire.CodeSessionUnavailable && !reply.IsInputRefused
}

// hashInput returns a hash that is equal in all turns of a conversation.
func (r *round) hashInput() uint64 {
	signature := &r.request.Signature
	switch {
	case signature.IsZero():
		return r.environment.DrawRandom()
	case signature.ConversationAnchor != 0 || signature.IsContinuable:
		return cmp.Or(signature.ConversationAnchor, signature.RootAnchor)
	default:
		return signature.Hashes[len(signature.Hashes)-1]
	}
}

// rankCells returns the cells that can have sessions, in the order that hash prefers.
func (r *round) rankCells(hash uint64) []wire.CellID {
	ids := r.table.ListCells(cell.Active, cell.Leaving, cell.Draining)
	slices.SortFunc(ids, cell.NewOrder(hash))
	return ids
}

// listTargets yields holder, unless it is nil, and then active cells of ranked. The caller
// continues only after a refusal.
func (r *round) listTargets(ranked []wire.CellID, holder *target) iter.Seq[target] {
	balancer := r.router.Balancer
	remaining := slices.DeleteFunc(slices.Clone(ranked), func(id wire.CellID) bool { return !r.isActive(id) })
	return func(yield func(target) bool) {
		refusalCount := 0
		tryTarget := func(next target) (isRefused bool) {
			balancer.updateState(next.id, func(state *cellState) { state.unseenCount++ })
			isRefused = yield(next)
			if isRefused && !next.canOnlyContinue {
				balancer.updateState(next.id, func(state *cellState) { state.recordRefusal(r.request.Model) })
				remaining = slices.DeleteFunc(remaining, func(id wire.CellID) bool { return id == next.id })
				refusalCount++
			}
			return isRefused
		}
		if holder != nil && !tryTarget(*holder) {
			return
		}
		if offerer := r.request.Offerer; offerer.Node != 0 && slices.Contains(remaining, offerer.Cell) && !tryTarget(target{id: offerer.Cell}) {
			return
		}
		for len(remaining) > 0 && refusalCount < maxCellAttempts {
			id, fitness := balancer.selectCell(remaining, r.request.Model, r.environment.DrawRandom)
			if fitness == isFull && r.request.Tier != wire.TierFlex {
				hasFlex := func(id wire.CellID) bool {
					state := balancer.copyState(id)
					return state.HasFlexCapacity && state.getFitness(r.request.Model) == isFull
				}
				if index := slices.IndexFunc(remaining, hasFlex); index >= 0 {
					id, fitness = remaining[index], hasCapacity
				}
			}
			if refusalCount > 0 && fitness <= isFull || !tryTarget(target{id: id}) {
				return
			}
		}
	}
}

func (r *round) isActive(id wire.CellID) bool {
	entry, _ := r.table.FindEntry(id)
	return entry.State == cell.Active
}

// findHolder returns the cell that has an earlier turn of the request's conversation, or nil.
func (r *round) findHolder(ctx context.Context, ranked []wire.CellID) *target {
	var holder *target
	switch signature := &r.request.Signature; {
	case len(ranked) == 1:
	case r.request.PreviousKey != "":
		holder = &target{id: r.guessCell(r.request.PreviousKey)}
	case signature.LastTurnLength > 0 || signature.IsContinuable && signature.ConversationAnchor == 0:
		holder = r.searchHolder(ctx, ranked)
	}
	if holder == nil {
		return nil
	}
	state := r.router.Balancer.copyState(holder.id)
	if state.NodeCount == 0 || state.getFitness(r.request.Model) == lacksModel {
		return nil
	}
	holder.canOnlyContinue = state.lacksQuorum || !r.isActive(holder.id)
	return holder
}

// searchHolder asks the cells in which the conversation has most likely started, and then all
// others. A branch stays in the cell of its parent only while that is not too busy, because
// any number of conversations can begin with the same turns.
func (r *round) searchHolder(ctx context.Context, ranked []wire.CellID) *target {
	balancer, signature := r.router.Balancer, r.request.Signature
	if signature.ConversationAnchor != 0 {
		signature.RootAnchor = 0 // Every cell has the system prompt.
	}
	var ids []wire.CellID
	totalLoad := 0.0
	for _, id := range ranked {
		if state := balancer.copyState(id); state.NodeCount > 0 && state.getFitness(r.request.Model) != lacksModel {
			ids = append(ids, id)
			totalLoad += state.getLoad()
		}
	}
	// parents lists the cells that share sharedBytes with a branch.
	var parents []wire.CellID
	searches := map[wire.CellID]*prefix.Search{}
	likelyCount, sharedBytes := min(likelyCellCount, len(ids)), 0
	for _, group := range [][]wire.CellID{ids[:likelyCount], ids[likelyCount:]} {
		for index, search := range r.environment.SearchCells(ctx, group, r.request.Key, signature) {
			if search == nil || len(search.Candidates) == 0 {
				continue
			}
			id, best := group[index], &search.Candidates[0]
			if search.HasLastTurn() {
				return &target{id: id, search: search}
			}
			state := balancer.copyState(id) // The search has renewed it.
			isTooBusy := isBusier(state.getLoad()-max(router.ComputeCopyCost(best), minBranchSlack), totalLoad/float64(len(ids)))
			if !best.IsParent || best.SharedBytes < sharedBytes || isTooBusy {
				continue
			}
			if best.SharedBytes > sharedBytes {
				parents, sharedBytes = nil, best.SharedBytes
			}
			parents = append(parents, id)
			searches[id] = search
		}
	}
	if len(parents) == 0 {
		return nil
	}
	id, _ := balancer.selectCell(parents, r.request.Model, r.environment.DrawRandom)
	return &target{id: id, search: searches[id]}
}
