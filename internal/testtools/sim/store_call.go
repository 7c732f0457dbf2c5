package sim

import (
	"cmp"
	"context"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/gateway/storerouter"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// storeCall is one request of a client whose session may be in the store. It implements
// storerouter.Environment, and router.Handler for its current attempt.
type storeCall struct {
	*coroutine
	world              *world
	gateway            *gateway
	index              int
	request            wire.Request
	startedAt, endedAt time.Duration
	// onEnd, if set, follows the last event or the error.
	onEnd func(*storeCall)

	attempt      wire.Request
	routerCall   *router.Call
	attemptReply *wire.Reply

	// reply is the client's answer, and session is set if that is a success.
	reply   *wire.Reply
	session *sessionModel
	cursor  uint64
	// lastTokenAt is 0 before the first token.
	lastTokenAt time.Duration
	// code is the outcome, once hasEnded is set.
	code     wire.Code
	hasEnded bool
}

// startStoreCall sends request to g.
func (w *world) startStoreCall(g *gateway, request wire.Request, onEnd func(*storeCall)) *storeCall {
	c := &storeCall{world: w, gateway: g, index: len(w.store.calls), request: request, startedAt: w.now, onEnd: onEnd}
	w.store.calls = append(w.store.calls, c)
	w.writeTrace("store-client-%d>%s %v", c.index, g.member.Name, request)
	w.findKeyModel(request.Key).noteRequest(c)
	g.startCoroutine(func(routine *coroutine) {
		c.coroutine = routine
		if result := storerouter.Route(context.Background(), c, request); c.reply == nil {
			c.acceptResult(result)
		}
	})
	c.watchGateway()
	return c
}

func (c *storeCall) watchGateway() {
	if c.gateway.isDead {
		c.endCall(wire.CodeSessionUnavailable)
	} else if !c.hasEnded {
		c.world.scheduleEvent(pollInterval, c.watchGateway)
	}
}

func (c *storeCall) endCall(code wire.Code) {
	if c.hasEnded {
		return
	}
	c.code, c.hasEnded, c.endedAt = code, true, c.world.now
	c.world.writeTrace("store-client-%d ends with %q", c.index, code)
	c.world.counts["store outcome "+string(code)]++
	c.world.findKeyModel(c.request.Key).checkOutcome(c)
	if c.onEnd != nil {
		c.onEnd(c)
	}
}

// acceptResult passes on the answer, and any events that the store has supplied.
func (c *storeCall) acceptResult(result storerouter.Result) {
	c.reply = result.Reply
	c.world.writeTrace("store-client-%d gets %+v", c.index, c.reply)
	if c.reply.Code == wire.CodeOK && c.request.Operation != wire.OperationDelete && !c.request.IsSweep {
		c.session = c.world.findKeyModel(c.request.Key).checkAcceptance(c)
	}
	if c.reply.Code != wire.CodeOK || !c.request.Operation.HasEvents() {
		c.endCall(c.reply.Code)
		return
	}
	c.cursor = max(c.reply.Turn.After, c.request.After)
	for result.Session != nil && !c.hasEnded {
		c.world.counts["events from the store"]++
		c.HandleEvent(c.cursor+1, readEvent(result.Session, c.cursor+1))
	}
}

func readEvent(session *sessionstore.Session, id uint64) *wire.Entry {
	data, _ := session.Log.ReadEvents(id-1, id, 1)
	entry := new(wire.Entry)
	_, err := entry.Decode(data)
	requireNoError(err)
	return entry
}

// RouteToCell implements storerouter.Environment.
func (c *storeCall) RouteToCell(_ context.Context, request wire.Request) *wire.Reply {
	c.attempt, c.attemptReply = request, nil
	c.routerCall = c.gateway.Start(c.gateway.readClock(), request, c)
	c.suspend()
	return c.attemptReply
}

// CallDirectory implements storerouter.Environment.
func (c *storeCall) CallDirectory(_ context.Context, _ wire.CellID, request wire.DirectoryRequest) (result wire.DirectoryResult) {
	c.gateway.sendDirectoryRequest(request, func(_ clock.Monotonic, answer wire.DirectoryResult) {
		result = answer
		c.resumeAfter(0)
	})
	c.suspend()
	return result
}

// CallStore implements storerouter.Environment.
func (c *storeCall) CallStore(_ context.Context, call func(context.Context, sessionstore.Store) error) (err error) {
	c.callStore(storage.WaitTimeout, func(ctx context.Context, store sessionstore.Store) { err = call(ctx, store) })
	return err
}

// GetIdleTimeout implements storerouter.Environment.
func (c *storeCall) GetIdleTimeout(*sessionstore.Header) (timeout time.Duration, isKnown bool) {
	return cmp.Or(c.request.IdleTimeout, c.world.config.IdleTimeout), true
}

// ListPendingSessions implements storerouter.Environment.
func (c *storeCall) ListPendingSessions(*sessionstore.Header) []string { return nil }

// RecordUsage implements storerouter.Environment. The model's bills are those of the nodes.
func (*storeCall) RecordUsage(*sessionstore.Session) {}

// GetTime implements storerouter.Environment.
func (c *storeCall) GetTime() time.Time { return c.world.getWallTime() }

// Sleep implements storerouter.Environment.
func (c *storeCall) Sleep(_ context.Context, duration time.Duration) {
	c.resumeAfter(duration)
	c.suspend()
}

// HandleReply implements router.Handler.
func (c *storeCall) HandleReply(reply *wire.Reply) {
	c.attemptReply = new(*reply)
	if reply.Code == wire.CodeOK && c.attempt.Operation.HasEvents() {
		c.acceptResult(storerouter.Result{Reply: c.attemptReply})
	}
	c.resumeAfter(0)
}

// HandleEvent implements router.Handler.
func (c *storeCall) HandleEvent(id uint64, entry *wire.Entry) {
	if c.hasEnded || id != c.cursor+1 {
		c.world.failCheck("call order", "store-client-%d gets event %d after event %d", c.index, id, c.cursor)
	}
	c.session.checkEvent(c, id, entry)
	c.cursor, c.lastTokenAt = id, c.world.now
	if entry.Kind == wire.EntryDone {
		c.endCall(wire.CodeOK)
	}
}

// HandleBacklog implements router.Handler.
func (c *storeCall) HandleBacklog(backlog router.Backlog) {
	visitBacklog(backlog, c.HandleEvent)
	c.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { c.gateway.Resume(now, c.routerCall, true) })
}

// HandleError implements router.Handler.
func (c *storeCall) HandleError(code wire.Code, _ string) { c.endCall(code) }
