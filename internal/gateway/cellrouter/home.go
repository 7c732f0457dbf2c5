package cellrouter

import (
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sendToSession passes the request to the cell that has its session. At most one cell has a
// live session with the key, so its answer is final. A failed record counts only in a home, or
// under a home's pointer (rule C6).
func (r *round) sendToSession(ctx context.Context) *wire.Reply {
	key := r.request.Key
	homes := r.table.ListHomes(key)
	if id, isCached := r.router.locations.Get(key); isCached && r.table.HasCell(id) {
		if reply := r.sendWithGrant(ctx, target{id: id}, wire.Grant{}); !isAbsence(reply) && !isFailedSession(reply.Record) {
			return reply
		}
	}
	var outage *wire.Reply
	for _, home := range homes {
		reply := r.sendWithGrant(ctx, target{id: home}, wire.Grant{})
		if pointer := reply.Record.Pointer; pointer != nil && r.table.HasCell(pointer.Cell) {
			reply = r.sendWithGrant(ctx, target{id: pointer.Cell}, wire.Grant{})
		}
		if reply.Code == wire.CodeDirectoryUnavailable {
			outage = reply
		} else if !isAbsence(reply) {
			return reply
		}
	}
	if outage != nil {
		return outage
	}
	// By a later table, the key may have another home (rule C4).
	version, err := r.getPointers().readTableVersion(ctx, homes[len(homes)-1])
	if err != nil || version > r.table.Version {
		return describeRetry(err)
	}
	return &wire.Reply{Code: wire.CodeNotFound}
}

// locateWithoutHome looks in all other cells for a live session whose home is unavailable, and
// remembers its cell. Even a key that names its cell can have been restored from the store into another.
func (r *round) locateWithoutHome(ctx context.Context) {
	key, balancer := r.request.Key, r.router.Balancer
	if r.router.locations.Contains(key) || balancer.IsAvailable(r.guessCell(key)) {
		return
	}
	for _, entry := range r.table.Entries {
		if !balancer.IsAvailable(entry.ID) {
			continue
		}
		if record, _ := r.getPointers().readRecord(ctx, entry.ID, key); isLiveSession(record) {
			r.router.locations.Add(key, entry.ID)
			r.hasLocatedSession = true
			return
		}
	}
}

// sendWithGrant makes one attempt, and remembers a live session that it finds outside its home.
func (r *round) sendWithGrant(ctx context.Context, to target, grant wire.Grant) *wire.Reply {
	attempt := r.newAttempt(to.id, grant)
	attempt.Search = to.search
	reply := r.environment.SendAttempt(ctx, attempt)
	if key := r.request.Key; isLiveSession(reply.Record) && r.table.ListHomes(key)[0] != to.id {
		r.router.locations.Add(key, to.id)
	} else {
		r.router.locations.Remove(key)
	}
	return reply
}

// isAbsence reports whether the cell's directory has no session with the key.
func isAbsence(reply *wire.Reply) bool {
	return reply.Code == wire.CodeOtherCell || reply.Code == wire.CodeNotFound && !reply.Record.Exists()
}

// describeRetry returns the reply that starts another round, unless the directory of a listed
// cell has failed with err.
func describeRetry(err error) *wire.Reply {
	if err != nil && !errors.Is(err, cell.ErrUnlisted) {
		return &wire.Reply{Code: wire.CodeDirectoryUnavailable}
	}
	return &wire.Reply{Code: wire.CodeRetry}
}

// createWithReplaceableKey asks the client for another key instead of waiting for a cell.
func (r *round) createWithReplaceableKey(ctx context.Context) *wire.Reply {
	homes := r.table.ListHomes(r.request.Key)
	isAvoided := func(id wire.CellID) bool { return r.router.Balancer.IsAvoided(id, r.request.Model) }
	if !slices.ContainsFunc(homes, isAvoided) {
		reply := r.createWithClientKey(ctx)
		if !isOutage(reply) || !slices.ContainsFunc(append(homes, reply.Cell), isAvoided) {
			return reply
		}
	}
	return &wire.Reply{Code: wire.CodeIDUnavailable}
}

// createWithClientKey creates the session in its home, or under a pointer there. The home's
// directory has room for only one of them, which makes the key unique in the cluster (rule C1).
func (r *round) createWithClientKey(ctx context.Context) (reply *wire.Reply) {
	homes := r.table.ListHomes(r.request.Key)
	home := homes[len(homes)-1]
	if r.router.Balancer.copyState(home).lacksQuorum {
		r.locateWithoutHome(ctx)
		if id := r.guessCell(r.request.Key); id != home {
			if reply := r.sendWithGrant(ctx, target{id: id}, wire.RevokedGrant); isLiveSession(reply.Record) {
				return reply // A replay needs only the cell that runs the session.
			}
		}
	}
	for _, former := range homes[:len(homes)-1] {
		if reply := r.checkFormerHome(ctx, former); reply != nil {
			return reply
		}
	}
	holder := r.findHolder(ctx, r.rankCells(r.hashInput()))
	if holder != nil && holder.canOnlyContinue {
		holder = nil
	}
	ranked := r.rankCells(xxh3.HashString(r.request.Key))
	if r.router.Balancer.copyState(home).lacksQuorum && r.isActive(home) {
		ranked, holder = []wire.CellID{home}, nil // Its nodes can still replay the session.
	}
	for target := range r.listTargets(ranked, holder) {
		reply = r.createInCell(ctx, home, target)
		if !isRefusal(reply) {
			break
		}
	}
	return reply
}

// checkFormerHome returns nil if former knows of no session with the key, and never will (rule C3).
func (r *round) checkFormerHome(ctx context.Context, former wire.CellID) *wire.Reply {
	key, pointers := r.request.Key, r.getPointers()
	version, err := pointers.readTableVersion(ctx, former)
	if err != nil || version < r.table.Version {
		return describeRetry(err)
	}
	record, err := pointers.readRecord(ctx, former, key)
	switch {
	case err != nil:
		return describeRetry(err)
	case record.Pointer != nil:
		return r.followPointer(ctx, former, record, wire.RevokedGrant)
	case record.Exists():
		return r.replayCreate(ctx, former)
	default:
		return r.verifyAbsence(ctx, former)
	}
}

func (r *round) replayCreate(ctx context.Context, id wire.CellID) *wire.Reply {
	reply := r.sendWithGrant(ctx, target{id: id}, wire.RevokedGrant)
	if isAbsence(reply) {
		return describeRetry(nil)
	}
	return reply
}

// createInCell creates the session in the cell of to, unless home has it or a pointer to it.
func (r *round) createInCell(ctx context.Context, home wire.CellID, to target) *wire.Reply {
	if to.id == home {
		reply := r.sendWithGrant(ctx, to, wire.Grant{})
		if reply.Record.Pointer != nil {
			return r.followPointer(ctx, home, reply.Record, reply.Record.Pointer.Grant)
		}
		return reply
	}
	key, pointers := r.request.Key, r.getPointers()
	pointer := wire.Pointer{Cell: to.id, Grant: r.environment.IssueGrant(to.id)}
	record, err := pointers.insertPointer(ctx, home, key, pointer)
	switch {
	case err != nil || !record.Exists():
		return describeRetry(err)
	case record.Pointer == nil:
		return r.replayCreate(ctx, home)
	case *record.Pointer != pointer:
		return r.followPointer(ctx, home, record, record.Pointer.Grant)
	}
	reply := r.sendWithGrant(ctx, to, pointer.Grant)
	if isAbsence(reply) {
		reply = &wire.Reply{Code: wire.CodeNoCapacity} // A restore has left an outdated pointer there.
	}
	if isRefusal(reply) {
		if isDeleted, err := pointers.releasePointer(ctx, home, key, record); !isDeleted {
			return describeRetry(err)
		}
	}
	return reply
}

// followPointer replays or creates the session in the cell that record, which is in home,
// points to. If that cell can do neither, it frees the key for the next round.
func (r *round) followPointer(ctx context.Context, home wire.CellID, record wire.Record, grant wire.Grant) *wire.Reply {
	id := record.Pointer.Cell
	if !r.isActive(id) {
		grant = wire.RevokedGrant
	}
	if r.table.HasCell(id) {
		reply := r.sendWithGrant(ctx, target{id: id}, grant)
		if !isRefusal(reply) && !isAbsence(reply) && reply.Code != wire.CodeRetry {
			return reply
		}
	}
	_, err := r.getPointers().releasePointer(ctx, home, r.request.Key, record)
	return describeRetry(err)
}
