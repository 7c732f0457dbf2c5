// Package cellrouter selects the cell that serves a request. Below it, one router.Router for
// each cell finds the node.
//
// It performs no I/O, starts no goroutine and reads no clock. Each request is a sequential
// procedure that waits only in its Environment, so a simulator can run it as a coroutine.
package cellrouter

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A request that has met a later table or another gateway's pointer is repeated up to
	// maxRoundCount times, after a random delay that grows by up to retryDelay each time.
	maxRoundCount = 16
	retryDelay    = 20 * time.Millisecond
	// locationCacheSize bounds the remembered cells of sessions that are not in their home.
	locationCacheSize = 1 << 16
)

// Directories gives access to the directory of each cell.
type Directories interface {
	CallDirectory(ctx context.Context, id wire.CellID, request wire.DirectoryRequest) wire.DirectoryResult
}

// Environment performs the effects of one request. Its methods block until they have a
// result, or ctx ends.
type Environment interface {
	Directories
	// SendAttempt returns the reply of the cell's router. No call follows a successful one.
	SendAttempt(ctx context.Context, attempt Attempt) *wire.Reply
	// SearchCells looks for the prefixes of signature in the cells ids, and returns their
	// results in that order. Once one HasLastTurn, the others may be nil.
	SearchCells(ctx context.Context, ids []wire.CellID, key string, signature wire.Signature) []*prefix.Search
	// IssueGrant returns a new permit of this gateway in the cell id.
	IssueGrant(id wire.CellID) wire.Grant
	Sleep(ctx context.Context, duration time.Duration)
	DrawRandom() uint64
}

// Attempt is a request to one cell.
type Attempt struct {
	Cell    wire.CellID
	Request wire.Request
	// Search, if not nil, is the cell's result of Environment.SearchCells.
	Search *prefix.Search
	// IsReplaceable reports that another cell can serve the request. The attempt then fails with
	// wire.CodeSessionUnavailable as soon as Balancer.IsAvoided reports its cell.
	IsReplaceable bool
}

// Router holds what a gateway's requests share. It is safe for concurrent use.
type Router struct {
	Balancer *Balancer

	table     atomic.Pointer[cell.Table]
	locations *lru.Cache[string, wire.CellID]
}

// New returns a Router that knows no cell yet.
func New() *Router {
	locations, _ := lru.New[string, wire.CellID](locationCacheSize) // The size is positive.
	r := &Router{Balancer: &Balancer{cells: map[wire.CellID]*cellState{}}, locations: locations}
	r.SetTable(&cell.Table{})
	return r
}

// SetTable replaces the list of cells.
func (r *Router) SetTable(table *cell.Table) { r.table.Store(table) }

// GetTable returns the argument of the last SetTable.
func (r *Router) GetTable() *cell.Table { return r.table.Load() }

// IsModelUnknown reports whether no node of any cell serves model, or may return
// with it. It skips excludedCells, whose own answers are more recent than their Health.
func (r *Router) IsModelUnknown(model string, excludedCells ...wire.CellID) bool {
	table := r.GetTable()
	return len(table.Entries) > 0 && !table.IsUnconfirmed && !slices.ContainsFunc(table.Entries, func(entry cell.Entry) bool {
		state := r.Balancer.copyState(entry.ID)
		return !slices.Contains(excludedCells, entry.ID) && state.getFitness(model) != lacksModel
	})
}

// AreHomesAvailable reports whether the cells that decide about key appear to work.
func (r *Router) AreHomesAvailable(key string) bool {
	table := r.GetTable()
	return len(table.ListCells(cell.Active)) > 0 && !slices.ContainsFunc(table.ListHomes(key), func(id wire.CellID) bool { return !r.Balancer.IsAvailable(id) })
}

// ListDepartedNodes returns the nodes of all cells that have no registration, but may return.
func (r *Router) ListDepartedNodes() (nodes []*wire.Member) {
	for _, entry := range r.GetTable().Entries {
		nodes = append(nodes, r.Balancer.copyState(entry.ID).Departed...)
	}
	return nodes
}

// round is one try to route a request, by one version of the table. Its procedures return
// wire.CodeRetry to ask for another.
type round struct {
	router      *Router
	environment Environment
	table       *cell.Table
	request     *wire.Request
	// hasSearchedAllCells reports that no cell had a live session with the key.
	hasSearchedAllCells bool
	// hasLocatedSession reports that locateWithoutHome has found a live session.
	hasLocatedSession bool
}

// Route passes request to the cell that has its session or can start it, and returns the reply.
// It extends a new key, as in cell.FormatKey.
func (r *Router) Route(ctx context.Context, environment Environment, request wire.Request) *wire.Reply {
	for roundCount := 1; roundCount <= maxRoundCount && ctx.Err() == nil; roundCount++ {
		current := round{router: r, environment: environment, table: r.GetTable(), request: &request}
		reply := current.routeRequest(ctx)
		if reply.Code == wire.CodeModelNotFound && !r.IsModelUnknown(request.Model, reply.Cell) {
			return &wire.Reply{Code: wire.CodeNoCapacity, Resource: wire.ResourceNodes, Cell: reply.Cell}
		}
		if reply.Code != wire.CodeRetry {
			return reply
		}
		environment.Sleep(ctx, time.Duration(environment.DrawRandom()%uint64(retryDelay))*time.Duration(roundCount))
	}
	return &wire.Reply{Code: wire.CodeDirectoryUnavailable, Message: "the cell of the session could not be determined"}
}

func (r *round) routeRequest(ctx context.Context) *wire.Reply {
	switch {
	case len(r.table.ListCells(cell.Active)) == 0:
		return &wire.Reply{Code: wire.CodeRetry}
	case r.request.KeyIsNew:
		return r.createWithNewKey(ctx)
	case r.table.IsUnconfirmed:
		return r.sendWithoutTable(ctx)
	}
	if reply := r.sendWithoutPointer(ctx); reply != nil {
		return reply
	}
	reply := r.sendThroughHomes(ctx)
	if r.deniesLiveSession(reply) {
		return cmp.Or(r.verifyAbsence(ctx, r.table.ListHomes(r.request.Key)...), reply)
	}
	return reply
}

func (r *round) sendThroughHomes(ctx context.Context) *wire.Reply {
	switch {
	case r.request.IsKeyReplaceable && r.request.BoundUID == 0:
		return r.createWithReplaceableKey(ctx)
	case r.request.Operation == wire.OperationCreate && r.request.BoundUID == 0:
		return r.createWithClientKey(ctx)
	default:
		if r.request.Operation == wire.OperationDelete && r.request.BoundUID == 0 {
			r.router.locations.Remove(r.request.Key) // It would succeed on any failed record there (rule C6).
		}
		r.locateWithoutHome(ctx)
		return r.sendToSession(ctx)
	}
}

func (r *round) newAttempt(id wire.CellID, grant wire.Grant) Attempt {
	attempt := Attempt{Cell: id, Request: *r.request, IsReplaceable: r.request.IsKeyReplaceable}
	if r.request.Operation == wire.OperationCreate || r.request.KeyIsNew {
		attempt.Request.Permit = wire.Permit{TableVersion: r.table.Version, Grant: grant, RequiresRepair: grant == (wire.Grant{}) && r.reliesOnPointers()}
	}
	return attempt
}

// guessCell returns the cell in which the session of key probably is.
func (r *round) guessCell(key string) wire.CellID {
	if id, isCached := r.router.locations.Get(key); isCached && r.table.HasCell(id) {
		return id
	}
	return r.table.ListHomes(key)[0]
}

func (r *round) getPointers() Pointers {
	return Pointers{Directories: r.environment, Table: r.table, DrawRandom: r.environment.DrawRandom, requiresRepair: r.reliesOnPointers()}
}
