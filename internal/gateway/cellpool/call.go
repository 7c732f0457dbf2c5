package cellpool

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Handler receives the events of a call, under the lock of its cell. Unlike in a router.Handler,
// HandleReply gets only a reply that events follow.
type Handler interface {
	router.Handler
	// SetStream precedes HandleReply.
	SetStream(stream Stream)
}

// Stream controls a call that delivers events; see the methods of router.Router.
type Stream struct {
	cell *Cell
	call *router.Call
}

// Pause stops the delivery of events until Resume.
func (s Stream) Pause() {
	s.cell.driver.Update(func(now clock.Monotonic) { s.cell.router.Pause(now, s.call) })
}

// Resume continues after the last delivered event, unless isOutdated. That is called under the
// cell's lock, so no Pause can come between it and the resumption.
func (s Stream) Resume(isBulk bool, isOutdated func() bool) {
	s.cell.driver.Update(func(now clock.Monotonic) {
		if !isOutdated() {
			s.cell.router.Resume(now, s.call, isBulk)
		}
	})
}

// Close ends the call, unless it has ended, and then calls onClose under the cell's lock.
func (s Stream) Close(onClose func()) {
	s.cell.driver.Update(func(now clock.Monotonic) {
		s.cell.router.Close(now, s.call)
		onClose()
	})
}

// Call sends request to the right cell and waits for the reply, or until ctx ends. handler
// may be nil if the operation has no events.
func (p *Pool) Call(ctx context.Context, request wire.Request, handler Handler) *wire.Reply {
	return p.router.Route(ctx, &callEnvironment{Directories: p.config.Directories, pool: p, handler: handler}, request)
}

// CallDirectory is cellrouter.Directories.CallDirectory.
func (p *Pool) CallDirectory(ctx context.Context, id wire.CellID, request wire.DirectoryRequest) wire.DirectoryResult {
	return p.config.Directories.CallDirectory(ctx, id, request)
}

// Sleep returns after duration, or when ctx ends.
func (*Pool) Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// Call is like Pool.Call for an operation without events, and only in this cell.
func (c *Cell) Call(ctx context.Context, request wire.Request) *wire.Reply {
	return (&callEnvironment{pool: c.pool}).SendAttempt(ctx, cellrouter.Attempt{Cell: c.ID, Request: request})
}

// callEnvironment implements cellrouter.Environment.
type callEnvironment struct {
	cellrouter.Directories
	pool    *Pool
	handler Handler
}

// attemptHandler is the router.Handler of one attempt.
type attemptHandler struct {
	Handler
	stream    Stream
	hasEvents bool
	replies   chan *wire.Reply
}

func (h *attemptHandler) HandleReply(reply *wire.Reply) {
	reply.Cell = h.stream.cell.ID
	if reply.Code == wire.CodeOK && h.hasEvents {
		h.SetStream(h.stream)
		h.Handler.HandleReply(reply)
	}
	h.replies <- reply
}

// abandon ends the attempt with endCall, unless it has a reply, and returns the reply.
func (h *attemptHandler) abandon(endCall func(clock.Monotonic, *router.Call)) *wire.Reply {
	h.stream.cell.driver.Update(func(now clock.Monotonic) {
		if len(h.replies) == 0 {
			endCall(now, h.stream.call)
			h.HandleReply(&wire.Reply{Code: wire.CodeSessionUnavailable})
		}
	})
	return <-h.replies
}

func (e *callEnvironment) SendAttempt(ctx context.Context, attempt cellrouter.Attempt) *wire.Reply {
	target := e.pool.cells[attempt.Cell].Load()
	handler := &attemptHandler{Handler: e.handler, stream: Stream{cell: target}, hasEvents: attempt.Request.Operation.HasEvents(), replies: make(chan *wire.Reply, 1)}
	target.driver.Update(func(now clock.Monotonic) {
		switch {
		case target.isRemoved:
			handler.HandleReply(&wire.Reply{Code: wire.CodeRetry})
		case attempt.Search != nil:
			handler.stream.call = target.router.StartAfterSearch(now, attempt.Request, attempt.Search, handler)
		default:
			handler.stream.call = target.router.Start(now, attempt.Request, handler)
		}
	})
	var healthChecks <-chan time.Time
	if attempt.IsReplaceable {
		healthChecks = time.Tick(cellrouter.HealthInterval)
	}
	for wasAvoided := false; ; {
		select {
		case reply := <-handler.replies:
			return reply
		case <-healthChecks:
			// After a stall of this process, the cells become available again one by one.
			isAvoided := e.pool.router.Balancer.IsAvoided(attempt.Cell, attempt.Request.Model)
			if isAvoided && wasAvoided {
				return handler.abandon(target.router.Refuse)
			}
			wasAvoided = isAvoided
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) { // The client has not left, and gets an error.
				return handler.abandon(target.router.Refuse)
			}
			return handler.abandon(target.router.Close)
		}
	}
}

func (e *callEnvironment) SearchCells(ctx context.Context, ids []wire.CellID, key string, signature wire.Signature) []*prefix.Search {
	type result struct {
		index  int
		search *prefix.Search
	}
	results := make(chan result, len(ids))
	for index, id := range ids {
		target := e.pool.cells[id].Load()
		target.driver.Update(func(now clock.Monotonic) {
			if target.isRemoved {
				results <- result{index, &prefix.Search{}}
				return
			}
			target.router.StartSearch(now, key, signature, func(search *prefix.Search) {
				if len(search.Candidates) > 0 && !search.HasLastTurn() {
					target.reportHealth() // Its load decides whether the branch stays with its parent.
				}
				results <- result{index, search}
			})
		})
	}
	searches := make([]*prefix.Search, len(ids))
	for range ids {
		select {
		case <-ctx.Done():
			return searches
		case next := <-results:
			searches[next.index] = next.search
			if next.search.HasLastTurn() {
				return searches
			}
		}
	}
	return searches
}

func (e *callEnvironment) IssueGrant(id wire.CellID) (grant wire.Grant) {
	target := e.pool.cells[id].Load()
	target.driver.Update(func(clock.Monotonic) { grant = target.router.IssueGrant() })
	return grant
}

func (e *callEnvironment) Sleep(ctx context.Context, duration time.Duration) {
	e.pool.Sleep(ctx, duration)
}

func (*callEnvironment) DrawRandom() uint64 { return rand.Uint64() }
