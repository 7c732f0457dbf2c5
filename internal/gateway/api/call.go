package api

import (
	"context"
	"sync"

	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// errDisconnected ends a call whose context has ended.
var errDisconnected = NewError(wire.CodeSessionUnavailable, "the client closed the connection")

// Call is an operation in progress.
//
// The router appends its events, still in their compact log encoding, to a
// queue. One consumer decodes and formats them outside the router's lock.
type Call struct {
	// Reply is the node's answer to the operation. It must not be modified.
	Reply *wire.Reply

	service *Service
	// requestedKey differs from Reply.Key if a create has continued another session.
	requestedKey string
	hasEvents    bool
	// share is set if the call counts as a reader, and admission if it was also charged
	// for a turn.
	share     *share
	hasQuota  bool
	admission *tenant.Admission
	// Config.RunLocked guards the next four fields. turn is nil unless the turn runs.
	routerCall  *router.Call
	turn        *observedTurn
	lastTokenID uint64
	meter       tokenMeter
	// changed signals the reply and, while stream is nil, changes of queue.
	changed chan struct{}

	mutex  sync.Mutex
	queue  eventBatch
	stream *httpstream.Stream
	// paused reports that the router delivers nothing until it is resumed.
	paused bool

	// batch holds the events that the consumer has taken from queue.
	batch eventBatch
	// fetched, if not nil, is closed when the consumer takes the next events.
	fetched chan struct{}
}

func (s *Service) newCall(operation wire.Request) *Call {
	return &Call{service: s, requestedKey: operation.Key, hasEvents: operation.Operation.HasEvents(), changed: make(chan struct{}, 1)}
}

// start passes operation to the router and waits for the reply.
func (c *Call) start(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	operation.EncodePayload()
	c.service.config.RunLocked(func(now clock.Monotonic) {
		if c.service.aborted && c.hasEvents {
			c.abort()
			return
		}
		c.service.calls[c] = struct{}{}
		c.routerCall = c.service.config.Router.Start(now, operation, (*callHandler)(c))
	})
	select {
	case <-c.changed:
	case <-ctx.Done():
		c.Close()
		return &wire.Reply{Code: errDisconnected.Code}, errDisconnected
	}
	if c.Reply.Code != wire.CodeOK {
		return c.Reply, NewError(c.Reply.Code, c.Reply.Message)
	}
	return c.Reply, nil
}

// Close stops the delivery of events. The turn itself continues.
func (c *Call) Close() {
	c.service.config.RunLocked(func(now clock.Monotonic) {
		if _, active := c.service.calls[c]; active {
			c.service.config.Router.Close(now, c.routerCall)
			c.unregister()
		}
	})
}

// abort ends the call with gateway_draining. The router's lock must be held.
func (c *Call) abort() {
	if c.Reply == nil {
		(*callHandler)(c).HandleReply(&wire.Reply{Code: CodeGatewayDraining})
	} else {
		(*callHandler)(c).HandleError(CodeGatewayDraining, "")
	}
}

// unregister runs once, under the router's lock, when the call ends.
func (c *Call) unregister() {
	delete(c.service.calls, c)
	c.releaseQuota()
	if c.turn != nil {
		c.service.detached.addTurn(c.takeTurn())
	}
}

// observeReply starts the accounting of a call whose events follow.
func (c *Call) observeReply() {
	c.meter.selectSeries(c.service.tokens, c.Reply)
	if c.Reply.Turn.DoneID != 0 {
		return
	}
	c.turn = newObservedTurn(c.Reply, c.hasQuota)
	c.lastTokenID = c.Reply.Turn.After
	if c.admission != nil {
		c.admission.Accept(c.Reply)
	}
}

// takeTurn returns the running turn with its output so far, and forgets it.
func (c *Call) takeTurn() *observedTurn {
	turn := c.turn
	turn.observeToken(c.lastTokenID)
	c.turn = nil
	return turn
}

// notifyConsumer reports a change of queue. c.mutex must be held.
func (c *Call) notifyConsumer() {
	if c.stream != nil {
		c.stream.Notify()
		return
	}
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// callHandler is the router.Handler of a Call. It frees quota before it queues
// a last event, so a client that has seen that event can start its next turn.
type callHandler Call

func (h *callHandler) HandleReply(reply *wire.Reply) {
	h.Reply = reply
	if reply.Code != wire.CodeOK || !h.hasEvents {
		(*Call)(h).unregister()
	} else {
		(*Call)(h).observeReply()
	}
	h.changed <- struct{}{}
}

func (h *callHandler) HandleEvent(id uint64, entry *wire.Entry) {
	if entry.Kind == wire.EntryDone {
		if h.turn != nil {
			h.service.finishTurn(h.turn, id)
			h.turn = nil
		}
		(*Call)(h).unregister()
	} else {
		h.lastTokenID = id
		h.meter.countToken()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.queue.entries) == 0 {
		h.queue.nextID = id
	}
	h.queue.entries = entry.Encode(h.queue.entries)
	(*Call)(h).notifyConsumer()
}

func (h *callHandler) HandleError(code wire.Code, message string) {
	err := NewError(code, message)
	h.service.streamErrors.WithLabelValues(string(code)).Inc()
	if h.turn != nil && !err.Retryable {
		h.service.failTurn((*Call)(h).takeTurn(), err)
	}
	(*Call)(h).unregister()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.queue.err = err
	(*Call)(h).notifyConsumer()
}

func (h *callHandler) HandleBacklog() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.paused = true
	(*Call)(h).notifyConsumer()
}
