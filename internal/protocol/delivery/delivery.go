// Package delivery releases a session's committed output to gateways: events to
// readers, and replies to requests. It also fences the gateways of earlier epochs.
package delivery

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxEventsSize bounds the entries of one Events message, and so a gateway's buffer
// for a client that reads a backlog. maxBulkEventsSize applies after wire.Flow.IsBulk.
const maxEventsSize, maxBulkEventsSize = 4 << 10, 48 << 10

// Call identifies a gateway's request.
type Call struct {
	Gateway wire.MemberID
	ID      uint64
}

// Window is the flow control of the events for each gateway.
type Window interface {
	// AdmitEvents reports whether a reader may get a message now. previousSentAt is the time of
	// its previous one, or 0.
	AdmitEvents(gateway wire.MemberID, previousSentAt clock.Monotonic) bool
}

// reader is a call that receives events.
type reader struct {
	Call
	// cursor is the ID of the last event sent, at sentAt.
	cursor   uint64
	sentAt   clock.Monotonic
	isPaused bool
	// batchSize bounds the entries of its next message.
	batchSize int
	// hasWaited reports that the reader has been paused, so that it may outlast its turn's timeout.
	hasWaited bool
}

// Reply is an answer that waits for a commit.
type Reply struct {
	Gateway wire.MemberID
	Message wire.Reply
	// StartsReader makes the call receive the events that follow After.
	StartsReader bool
	After        uint64
	// Index is that of an Append which is sent after the reply was made. Its commit also
	// proves that the node was still the owner then (rule 14).
	Index uint64
	// OnRemove, if not nil, is called when the reply is sent or dropped.
	OnRemove func()
}

func (r *Reply) notifyRemoval() {
	if r.OnRemove != nil {
		r.OnRemove()
	}
}

// Publisher is the output of one session's owner in one epoch.
type Publisher struct {
	key    string
	record wire.Record
	log    *sessionlog.Log
	sender wire.Sender

	readers []reader
	replies []Reply
	// attached lists the gateways that may accept events of this or an earlier epoch.
	attached []wire.MemberID
	// unfenced lists those that may accept an earlier epoch's, until fenceUntil at the latest.
	unfenced   []wire.MemberID
	fenceUntil clock.Monotonic
	// usedAt has, for each of attached, the time at which one of its calls last left, or the epoch began.
	usedAt []clock.Monotonic
	// interruptedAt is the result of GetInterruptionTime.
	interruptedAt clock.Monotonic
}

// NewPublisher fences the gateways that the previous epoch had attached.
func NewPublisher(now clock.Monotonic, key string, record wire.Record, log *sessionlog.Log, gateways []wire.MemberID, sender wire.Sender) Publisher {
	o := Publisher{
		key: key, record: record, log: log, sender: sender, usedAt: slices.Repeat([]clock.Monotonic{now}, len(gateways)),
		attached: slices.Clone(gateways), unfenced: slices.Clone(gateways), fenceUntil: now.Add(wire.FenceTimeout),
	}
	for _, gateway := range gateways {
		o.RepeatFence(gateway)
		o.interruptedAt = now
	}
	return o
}

// ContinueFence takes the Publisher of the node's last epoch as the owner. If that is the preceding epoch and
// was still fencing, it has released no event, so the leases of all released events end by its deadline.
func (o *Publisher) ContinueFence(previous *Publisher) {
	if previous.record.Epoch+1 == o.record.Epoch && previous.IsFencing() {
		o.fenceUntil = previous.fenceUntil
	}
}

// GetInterruptionTime returns the last time at which a reader that may not have finished was lost,
// or 0. The start of the epoch counts if the previous one may have had a reader.
func (o *Publisher) GetInterruptionTime() clock.Monotonic { return o.interruptedAt }

// ListAttached returns the gateways that the next checkpoint must name.
func (o *Publisher) ListAttached() []wire.MemberID { return o.attached }

// HasCalls reports whether a reader or a reply is waiting.
func (o *Publisher) HasCalls() bool { return len(o.readers)+len(o.replies) > 0 }

// ListCalls returns the calls that receive the events of the last turn, or will after their reply.
func (o *Publisher) ListCalls() (calls []Call) {
	after := o.log.GetLastTurn().After
	for _, r := range o.readers {
		if r.cursor >= after {
			calls = append(calls, r.Call)
		}
	}
	for _, reply := range o.replies {
		if reply.StartsReader && reply.After >= after {
			calls = append(calls, Call{reply.Gateway, reply.Message.CallID})
		}
	}
	return calls
}

// HasReader reports whether a call of gateway receives events.
func (o *Publisher) HasReader(gateway wire.MemberID) bool {
	return slices.ContainsFunc(o.readers, func(r reader) bool { return r.Gateway == gateway })
}

// AwaitsReader reports whether a call of gateway will receive events once its reply is released.
func (o *Publisher) AwaitsReader(gateway wire.MemberID) bool {
	return slices.ContainsFunc(o.replies, func(reply Reply) bool { return reply.StartsReader && reply.Gateway == gateway })
}

// QueueReply keeps reply until ReleaseReplies reaches its index.
func (o *Publisher) QueueReply(reply Reply) {
	reply.Message.Record = o.record
	o.replies = append(o.replies, reply)
	if reply.StartsReader && !slices.Contains(o.attached, reply.Gateway) {
		o.attached, o.usedAt = append(o.attached, reply.Gateway), append(o.usedAt, 0)
	}
}

// ReleaseReplies sends the replies up to committedIndex, after passing each to complete.
func (o *Publisher) ReleaseReplies(committedIndex uint64, complete func(*wire.Reply)) {
	for len(o.replies) > 0 && o.replies[0].Index <= committedIndex { // rule 14
		reply := &o.replies[0]
		o.replies = o.replies[1:]
		complete(&reply.Message)
		o.sender.Send(reply.Gateway, &reply.Message)
		reply.notifyRemoval()
		if reply.StartsReader {
			call := Call{reply.Gateway, reply.Message.CallID}
			o.readers = slices.DeleteFunc(o.readers, func(other reader) bool { return other.Call == call })
			o.readers = append(o.readers, reader{Call: call, cursor: reply.After, batchSize: maxEventsSize})
		}
		*reply = Reply{} // later replies keep the array alive
	}
	if len(o.replies) == 0 {
		o.replies = nil
	}
}

// HasUnsentEvents reports whether ReleaseEvents would send anything.
func (o *Publisher) HasUnsentEvents(committedEvents uint64) bool {
	if len(o.unfenced) > 0 {
		return false
	}
	return slices.ContainsFunc(o.readers, func(r reader) bool { return !r.isPaused && r.cursor < committedEvents })
}

// ReleaseEvents sends the readers the events up to committedEvents, if window admits them or
// their turn has ended. HasUnsentEvents must be true, and the owner must have its lease. scratch
// is overwritten.
func (o *Publisher) ReleaseEvents(now clock.Monotonic, committedEvents uint64, window Window, scratch *wire.Events) {
	if committedEvents > o.log.CountEvents() {
		panic(fmt.Sprintf("committedEvents %d exceeds the log's %d events", committedEvents, o.log.CountEvents()))
	}
	for index := len(o.readers) - 1; index >= 0; index-- {
		r := &o.readers[index]
		if r.isPaused || r.cursor >= committedEvents {
			continue
		}
		doneID, lastID := o.log.FindTurn(r.cursor).DoneID, committedEvents
		if doneID != 0 {
			lastID = min(lastID, doneID)
		}
		if lastID != doneID && !window.AdmitEvents(r.Gateway, r.sentAt) {
			continue
		}
		entries, endID := o.log.ReadEvents(r.cursor, lastID, r.batchSize)
		*scratch = wire.Events{CallID: r.ID, Epoch: o.record.Epoch, FirstID: r.cursor + 1, Backlog: endID < lastID, Entries: entries}
		o.sender.Send(r.Gateway, scratch)
		scratch.Entries = nil
		r.cursor, r.sentAt = endID, now
		r.isPaused = endID < lastID
		r.hasWaited = r.hasWaited || r.isPaused
		if endID != doneID {
			continue
		}
		if r.hasWaited {
			o.interruptedAt = now // Its gateway repeats the read if this message is lost.
		}
		o.removeReader(now, index)
	}
}

func (o *Publisher) removeReader(now clock.Monotonic, index int) {
	o.recordUse(now, o.readers[index].Gateway)
	o.readers = slices.Delete(o.readers, index, index+1)
}

func (o *Publisher) recordUse(now clock.Monotonic, gateway wire.MemberID) {
	if index := slices.Index(o.attached, gateway); index >= 0 {
		o.usedAt[index] = now
	}
}

// HandleFlow applies flow and reports whether its call is a reader.
func (o *Publisher) HandleFlow(now clock.Monotonic, from wire.MemberID, flow *wire.Flow) bool {
	index := slices.IndexFunc(o.readers, func(r reader) bool { return r.Call == Call{from, flow.CallID} })
	if index < 0 {
		return false
	}
	r := &o.readers[index]
	switch flow.Action {
	case wire.FlowPause:
		r.isPaused, r.hasWaited = true, true
	case wire.FlowResume:
		r.isPaused, r.batchSize, r.sentAt = false, maxEventsSize, 0 // the gateway has handled its previous message
		if flow.IsBulk {
			r.batchSize = maxBulkEventsSize
		}
		r.cursor = min(flow.After, o.log.CountEvents())
	default:
		o.removeReader(now, index)
	}
	return true
}

// RepeatFence sends the Fence to gateway, unless it is fenced.
func (o *Publisher) RepeatFence(gateway wire.MemberID) {
	if slices.Contains(o.unfenced, gateway) {
		o.sender.Send(gateway, &wire.Fence{Key: o.key, Record: o.record})
	}
}

// MarkFenced notes that gateway has acknowledged the epoch.
func (o *Publisher) MarkFenced(gateway wire.MemberID) {
	o.unfenced = slices.DeleteFunc(o.unfenced, func(id wire.MemberID) bool { return id == gateway })
}

// MarkEnded fences a gateway whose process has ended, and detaches it unless it is the last one.
// A node that starts later has no proof of that end, and would wait for the leases as the owner.
func (o *Publisher) MarkEnded(gateway wire.MemberID) {
	o.MarkFenced(gateway)
	if index := slices.Index(o.attached, gateway); index >= 0 && len(o.attached) > 1 {
		o.detachGateway(index)
	}
}

// detachGateway removes attached[index] unless it has a call. It replaces that slice, so a loop over it may continue.
func (o *Publisher) detachGateway(index int) {
	if gateway := o.attached[index]; !o.HasReader(gateway) && !o.AwaitsReader(gateway) {
		o.attached = slices.Concat(o.attached[:index], o.attached[index+1:])
		o.usedAt = slices.Delete(o.usedAt, index, index+1)
	}
}

// IsFencing reports whether a gateway may still accept an earlier epoch's events.
func (o *Publisher) IsFencing() bool { return len(o.unfenced) > 0 }

// ExpireGateways ends the wait for fences once the leases have run out, and detaches the
// gateways that can have no event in transit. It reports whether it detached any.
func (o *Publisher) ExpireGateways(now clock.Monotonic) bool {
	if now >= o.fenceUntil {
		o.unfenced = nil
	}
	count := len(o.attached)
	for index := count - 1; index >= 0 && !o.IsFencing(); index-- {
		if now.Sub(o.usedAt[index]) > wire.FenceTimeout {
			o.detachGateway(index)
		}
	}
	return len(o.attached) < count
}

// RedirectReaders asks gateway to repeat the calls that receive events.
func (o *Publisher) RedirectReaders(now clock.Monotonic, gateway wire.MemberID) {
	o.RedirectSilentReaders(now, gateway, 0)
}

// RedirectSilentReaders is RedirectReaders for a gateway whose readers were lost silence ago.
func (o *Publisher) RedirectSilentReaders(now clock.Monotonic, gateway wire.MemberID, silence time.Duration) {
	for index, r := range slices.Backward(o.readers) {
		if r.Gateway == gateway {
			o.sender.Send(gateway, &wire.Reply{CallID: r.ID, Code: wire.CodeRetry, Record: o.record})
			o.removeReader(now, index)
			o.interruptedAt = max(o.interruptedAt, now.Add(-silence))
		}
	}
}

// RefuseReaders ends the calls that have received the event with lastID, with refusal.
func (o *Publisher) RefuseReaders(now clock.Monotonic, lastID uint64, refusal wire.Reply) {
	for index, r := range slices.Backward(o.readers) {
		if r.cursor >= lastID {
			reply := refusal
			reply.CallID = r.ID
			o.sender.Send(r.Gateway, &reply)
			o.removeReader(now, index)
			o.interruptedAt = now
		}
	}
}

// RedirectCalls asks every gateway to repeat its calls at the owner in record.
func (o *Publisher) RedirectCalls(now clock.Monotonic, record wire.Record) {
	o.redirectSelectedCalls(now, record, 0, true)
	o.readers = nil
	o.replies = nil
}

// RedirectTurnCalls asks the gateways to repeat the calls for the events of the last turn, which follows event after.
func (o *Publisher) RedirectTurnCalls(now clock.Monotonic, after uint64) {
	o.redirectSelectedCalls(now, o.record, after, false)
}

// redirectSelectedCalls redirects the readers from event minCursor on, and the replies that would
// start one. With includesAllReplies, it also redirects the other replies.
func (o *Publisher) redirectSelectedCalls(now clock.Monotonic, record wire.Record, minCursor uint64, includesAllReplies bool) {
	o.readers = slices.DeleteFunc(o.readers, func(r reader) bool {
		if r.cursor < minCursor {
			return false
		}
		o.sender.Send(r.Gateway, &wire.Reply{CallID: r.ID, Code: wire.CodeRetry, Record: record})
		o.recordUse(now, r.Gateway)
		o.interruptedAt = now
		return true
	})
	o.replies = slices.DeleteFunc(o.replies, func(reply Reply) bool {
		if !includesAllReplies && (!reply.StartsReader || reply.After < minCursor) {
			return false
		}
		o.sender.Send(reply.Gateway, &wire.Reply{CallID: reply.Message.CallID, PermitNumber: reply.Message.PermitNumber, Code: wire.CodeRetry, Record: record})
		reply.notifyRemoval()
		o.recordUse(now, reply.Gateway)
		return true
	})
}

// Prefetch loads what the next event will touch into the CPU's cache.
func (o *Publisher) Prefetch() {
	prefetch.LoadEnd(o.readers)
	prefetch.LoadEnd(o.attached)
}
