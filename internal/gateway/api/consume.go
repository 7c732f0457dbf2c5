package api

import (
	"context"
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxWriteSize ends one write to a client, so that a replay of a long stream
	// alternates with the tokens of other streams.
	maxWriteSize = 32 << 10
	// maxRetainedQueueSize is the largest event buffer that a call reuses.
	maxRetainedQueueSize = 512
	// backlogFetchTimeout frees the backlog window of a call that has no further event
	// yet, or whose node does not answer.
	backlogFetchTimeout = 20 * time.Millisecond
)

// Encoder formats the events of one call as server-sent events. Its methods are
// called one at a time and must not block. They append to buffer, and do not
// retain it. An Encoder lives as long as its stream, so it should not refer to
// the request or its input.
type Encoder interface {
	// AppendBegin appends what precedes the first event.
	AppendBegin(buffer []byte) []byte
	// AppendEvent appends a token, or the done event that ends the stream. entry
	// is valid only during the call.
	AppendEvent(buffer []byte, id uint64, entry *wire.Entry) []byte
	// AppendError appends the error that ends the stream.
	AppendError(buffer []byte, err *Error) []byte
}

// KeepAliveEncoder is an Encoder whose format has an event without effect. Such an
// event suits every reader. A comment does not: with an empty line after it some SDKs
// fail, and without one, readers that skip comment blocks lose the next event.
type KeepAliveEncoder interface {
	// AppendKeepAlive appends one whole event.
	AppendKeepAlive(buffer []byte) []byte
}

// keepAliveComment serves the other Encoders.
const keepAliveComment = ": keep-alive\n"

// Outcome is the way in which a stream ended.
type Outcome int

// The outcomes.
const (
	OutcomeDisconnected Outcome = iota // the client left or stalled before the last event
	OutcomeDone                        // the done event was encoded
	OutcomeError                       // an error event was encoded
	OutcomeOverLimit                   // that error is the tenant's own, whose streams hold too much output
)

// eventStream is a cellpool.Stream.
type eventStream interface {
	Pause()
	Resume(isBulk bool, isOutdated func() bool)
	Close(onClose func())
}

// eventBatch is a sequence of consecutive events.
type eventBatch struct {
	// entries[offset:] holds the unread events, of which the first has nextID.
	entries []byte
	offset  int
	nextID  uint64
	// previousOffset is that of the event before.
	previousOffset int
	// err, if set, follows the events.
	err *Error
}

// readEvent decodes the next event into entry. If there is none, it returns ID 0
// and the error that ended the call, if any.
func (c *Call) readEvent(entry *wire.Entry) (uint64, *Error) {
	if c.batch.offset == len(c.batch.entries) && c.batch.err == nil {
		c.takeBatch()
	}
	batch := &c.batch
	if batch.offset == len(batch.entries) {
		if batch.err != nil {
			c.service.config.Logger.Info("stream ended with an error", tenant.DescribeKey(c.Reply.Key), "code", batch.err.Code)
		}
		return 0, batch.err
	}
	remainder, _ := entry.Decode(batch.entries[batch.offset:]) // The router has decoded it.
	for !entry.IsEvent() {
		remainder, _ = entry.Decode(remainder) // An event is always last.
	}
	batch.previousOffset, batch.offset = batch.offset, len(batch.entries)-len(remainder)
	batch.nextID++
	return batch.nextID - 1, nil
}

// takeBatch exchanges the consumed batch for the queue. It resumes a paused call
// only when both are empty, which bounds the call's memory.
func (c *Call) takeBatch() {
	spare := c.batch.entries[:0]
	if cap(spare) > maxRetainedQueueSize {
		spare = nil
	}
	c.mutex.Lock()
	c.batch, c.queue = c.queue, eventBatch{entries: spare}
	resume, isBulk := c.paused && len(c.batch.entries) == 0, c.stream == nil
	if resume {
		c.paused = false
	}
	c.mutex.Unlock()
	if c.fetched != nil && len(c.batch.entries) > 0 {
		close(c.fetched)
		c.fetched = nil
	}
	if resume {
		c.fetched = make(chan struct{})
		go c.fetchBacklog(isBulk, c.fetched)
	}
}

// fetchBacklog resumes the call within its tenant's backlog window, unless it has been paused again meanwhile.
func (c *Call) fetchBacklog(isBulk bool, fetched <-chan struct{}) {
	c.share.backlogWindow <- struct{}{}
	defer func() { <-c.share.backlogWindow }()
	c.events.Resume(isBulk, c.isPaused)
	select {
	case <-fetched:
	case <-time.After(backlogFetchTimeout):
	}
}

// pauseEvents leaves further events on the node until the consumer has read the queued ones.
func (c *Call) pauseEvents() {
	c.mutex.Lock()
	c.paused = true // before Pause, which a pending fetchBacklog would otherwise undo
	c.mutex.Unlock()
	c.events.Pause()
}

func (c *Call) isPaused() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.paused
}

// Collect passes each event to visit, on the calling goroutine, and returns nil
// after the done event. entry is valid only during that call of visit. If ctx
// ends first, Collect closes the call and returns an Error.
func (c *Call) Collect(ctx context.Context, visit func(id uint64, entry *wire.Entry)) *Error {
	return c.ReadUntil(ctx, func(id uint64, entry *wire.Entry) bool {
		visit(id, entry)
		return false
	})
}

// ReadUntil is Collect, but also ends at the first event for which isLast returns true. Stream may
// follow, and starts with the last event that isLast has had.
func (c *Call) ReadUntil(ctx context.Context, isLast func(id uint64, entry *wire.Entry) bool) *Error {
	var entry wire.Entry
	for {
		switch id, err := c.readEvent(&entry); {
		case err != nil:
			return err
		case id == 0:
			select {
			case <-c.changed:
			case <-ctx.Done():
				c.Close()
				return errDisconnected
			}
		case isLast(id, &entry) || entry.Kind == wire.EntryDone:
			c.batch.offset, c.batch.nextID = c.batch.previousOffset, id
			return nil
		}
	}
}

// Stream sends the call's events as a 200 response, with the headers already set
// on writer and SessionIDHeader. It returns at once, and the handler must then
// return without using writer. onEnd may be nil. It is called once, on a
// goroutine on which it may block, and the gateway's shutdown waits for it.
func (c *Call) Stream(writer http.ResponseWriter, request *Request, encoder Encoder, onEnd func(Outcome)) {
	_, sessionID := tenant.SplitKey(c.Reply.Key)
	writer.Header().Set(SessionIDHeader, sessionID)
	c.ReportProtection(writer.Header())
	stream := c.service.config.Streams.NewStream(c.newStreamSource(encoder, onEnd))
	c.setStream(stream)
	stream.Start(writer, request.Request)
}

// ReportProtection sets ProtectionHeader, unless the session's blocks are protected too.
func (c *Call) ReportProtection(header http.Header) {
	if c.Reply.IsLogOnly {
		header.Set(ProtectionHeader, string(wire.ProtectionLog))
	}
}

func (c *Call) setStream(stream *httpstream.Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = stream
}
