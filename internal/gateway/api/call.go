package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/cellpool"
	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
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
	// Tier is the wire.Request.Tier of the operation, within its tenant's limit.
	Tier wire.Tier

	service *Service
	// requestedKey differs from Reply.Key if a create has continued another session.
	requestedKey string
	hasEvents    bool
	lifetime     wire.Lifetime
	// firstCursor is the wire.Request.After of the operation.
	firstCursor uint64
	// indexedRequest is set once the call of the request with requestID has a session.
	requestID      string
	indexedRequest *history.Request
	// isSelfContained reports that a repetition of the request needs none of this session.
	isSelfContained bool
	// share is set if the call counts as a reader, and admission if it was also charged
	// for a turn.
	share     *share
	hasQuota  bool
	admission *tenant.Admission
	// absenceError, if set, replaces not_found for a create that has no quota for a new session.
	absenceError *Error
	// events is set if events follow Reply.
	events eventStream
	// The lock of its cell guards the next four fields. turn is nil unless the turn runs.
	cancelAbort func() bool // nil once the call has ended
	turn        *observedTurn
	lastTokenID uint64
	meter       tokenMeter
	// changed signals changes of queue while stream is nil.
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
	return &Call{
		Tier: operation.Tier, service: s, requestedKey: operation.Key, hasEvents: operation.Operation.HasEvents(), lifetime: operation.Lifetime, firstCursor: operation.After,
		isSelfContained: operation.Nonce != 0, changed: make(chan struct{}, 1),
	}
}

// start passes operation to the router and waits for the reply.
func (c *Call) start(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	if operation.NeedsSource && operation.SourceLimit == 0 {
		return c.startWithSource(ctx, operation)
	}
	wait, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.hasEvents {
		defer context.AfterFunc(c.service.serving, cancel)()
	}
	reply := c.routeThroughQueue(wait, operation)
	hasLeftQueue := reply == nil
	if hasLeftQueue {
		reply = &wire.Reply{Code: wire.CodeSessionUnavailable}
	}
	if c.Reply != nil {
		return reply, nil // Its events follow.
	}
	c.Reply = reply
	c.releaseQuota()
	switch {
	case reply.Code == wire.CodeOK:
		return reply, nil
	case ctx.Err() != nil, hasLeftQueue && wait.Err() == nil:
		return &wire.Reply{Code: errDisconnected.Code}, errDisconnected
	case wait.Err() != nil:
		return &wire.Reply{Code: CodeGatewayDraining}, NewError(CodeGatewayDraining, "")
	case reply.Code == wire.CodeNotFound && c.absenceError != nil:
		return reply, c.absenceError
	default:
		err := NewError(reply.Code, reply.Message)
		err.IsInputRefused, err.RetryAfter, err.Resource = reply.IsInputRefused, reply.RetryAfter, reply.Resource
		return reply, err
	}
}

// Close stops the delivery of events. The turn itself continues.
func (c *Call) Close() { c.endEvents(c.unregister) }

// abort ends the call with gateway_draining.
func (c *Call) abort() {
	c.endEvents(func() { (*callHandler)(c).endWithError(CodeGatewayDraining, "") })
}

// endEvents calls onEnd under the cell's lock, unless the call has ended already.
func (c *Call) endEvents(onEnd func()) {
	if !c.hasEvents {
		return
	}
	c.events.Close(func() {
		if c.cancelAbort != nil {
			onEnd()
		}
	})
}

// unregister runs once, under the router's lock, when the call ends.
func (c *Call) unregister() {
	c.cancelAbort()
	c.cancelAbort = nil
	c.releaseQuota()
	if c.indexedRequest != nil {
		c.service.config.History.Requests.AddEnded(c.indexedRequest)
	}
	if c.turn != nil {
		c.service.detached.addTurn(c.takeTurn())
	}
}

// observeReply starts the accounting of a call whose events follow.
func (c *Call) observeReply() {
	c.meter.selectSeries(c.service.tokens, c.Reply)
	if c.requestID != "" {
		c.indexedRequest = &history.Request{ID: c.requestID, Time: time.Now(), Key: c.Reply.Key}
		c.service.config.History.Requests.AddRunning(c.indexedRequest)
	}
	if c.Reply.Turn.DoneID != 0 {
		if c.hasQuota {
			c.service.refundFinishedTurn(c.Reply)
		}
		return
	}
	c.turn = newObservedTurn(c.Reply, c.hasQuota)
	c.turn.lifetime = c.lifetime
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

func (c *Call) isStreamed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stream != nil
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

// callHandler is the cellpool.Handler of a Call. It frees quota before it queues
// a last event, so a client that has seen that event can start its next turn.
type callHandler Call

func (h *callHandler) SetStream(stream cellpool.Stream) { h.events = stream }

func (h *callHandler) HandleReply(reply *wire.Reply) {
	h.Reply = reply
	h.cancelAbort = context.AfterFunc(h.service.serving, (*Call)(h).abort)
	(*Call)(h).observeReply()
}

func (h *callHandler) HandleEvent(id uint64, entry *wire.Entry) {
	if entry.Kind == wire.EntryDone {
		if h.turn != nil {
			h.service.finishTurn(h.turn, id)
			h.turn = nil
		}
		if entry.Done.Abandonment == wire.AbandonmentRestoreFailed {
			h.endWithError(wire.CodeRestoreFailed, fmt.Sprintf("no engine could continue the turn, so it has ended with event %d", id))
			return
		}
		if entry.Done.Abandonment == wire.AbandonmentInvalidInput {
			h.endWithError(wire.CodeInvalidRequest, fmt.Sprintf("%s; the turn has ended with event %d", entry.Done.Refusal, id))
			return
		}
		if entry.Done.Abandonment == wire.AbandonmentEngineRemoved {
			code := wire.CodeRestoreFailed
			// A session with a later turn does not fail, so its idempotency key keeps this turn.
			isKeptByKey := wire.IsDerivedKey(h.Reply.Key) && h.Reply.Status.LastEventID > id
			if h.isSelfContained && !isKeptByKey {
				code = wire.CodeSessionUnavailable // A repetition runs on the new weights.
			}
			h.endWithError(code, fmt.Sprintf("no node has the weights of this turn any more, so it has ended with event %d; later turns use the new weights", id))
			return
		}
		if h.isSelfContained && entry.Done.Abandonment != wire.AbandonmentNone && entry.Done.Abandonment != wire.AbandonmentUnread {
			h.endWithError(wire.CodeSessionUnavailable, "the turn was cancelled while its node could not reach the gateway")
			return
		}
		(*Call)(h).unregister()
	} else {
		h.lastTokenID = id
		h.meter.countTokens(1)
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
	if h.service.config.Store != nil && h.Reply.StoredUID != 0 && endsResidency(code) {
		go (*Call)(h).finishFromStore(max(h.firstCursor, h.Reply.Turn.After, h.lastTokenID), code, message)
	} else {
		h.endWithError(code, message)
	}
}

func (h *callHandler) endWithError(code wire.Code, message string) {
	err := NewError(code, message)
	h.service.streamErrors.WithLabelValues(string(code)).Inc()
	recordStreamError(h.service.config.History, h.Reply.Key, code)
	if h.turn != nil {
		h.turn.isUnanswered = !(*Call)(h).isStreamed()
	}
	if h.turn != nil && !err.Retryable {
		h.service.failTurn((*Call)(h).takeTurn())
	} else if h.turn != nil && code == wire.CodeSessionUnavailable {
		h.turn.observeToken(h.lastTokenID)
		h.service.releaseUnreachableTurn(h.turn)
	}
	if h.isSelfContained {
		err = err.MakeRetryable()
	}
	if code == wire.CodeSessionDeleted && h.Reply.Key != h.requestedKey { // The router has selected that session, not the client.
		err.Status, err.Retryable = http.StatusServiceUnavailable, true
	}
	(*Call)(h).unregister()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.queue.err = err
	(*Call)(h).notifyConsumer()
}

func (h *callHandler) HandleBacklog(backlog router.Backlog) {
	if backlog.TokenCount > 0 {
		h.lastTokenID = backlog.FirstID + backlog.TokenCount - 1
		h.meter.countTokens(backlog.TokenCount)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.queue.entries) == 0 {
		h.queue.nextID = backlog.FirstID
	}
	h.queue.entries = append(h.queue.entries, backlog.Entries...)
	h.paused = true
	(*Call)(h).notifyConsumer()
}
