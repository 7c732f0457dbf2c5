package queue

import (
	"context"
	"errors"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/member/driver"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// attemptGrace lets an attempt end that has started just before Config.Timeout. Under overload, most start then.
	attemptGrace = 2 * time.Second
	// minStatusTimeout lets a first attempt outlast a failover and an election of etcd, however short Config.Timeout is.
	minStatusTimeout = 10 * time.Second
)

// Runner runs a Queue in real time, and implements router.Queue. It is safe for concurrent use. It takes no
// router's lock, so a router may call it under its own.
type Runner struct {
	driver *driver.Driver // guards queue
	queue  *Queue
}

// NewRunner returns a Runner with an empty Queue. The caller must call Close.
func NewRunner(config Config) *Runner {
	queue := New(config)
	return &Runner{driver: driver.New(queue.Flush, func(time.Duration) {}), queue: queue}
}

// Close stops the timers.
func (r *Runner) Close() { r.driver.Close() }

// LimitAttempts returns the context for all attempts of a turn that arrives now with that Turn.EarlierWait. Unless Config.Timeout is 0, its deadline
// bounds the time to the turn's status.
func (r *Runner) LimitAttempts(ctx context.Context, earlierWait time.Duration) (context.Context, context.CancelFunc) {
	timeout := r.queue.config.Timeout
	if timeout == 0 {
		return ctx, func() {}
	}
	timeout -= earlierWait
	return context.WithTimeoutCause(ctx, max(timeout+attemptGrace, timeout, minStatusTimeout), ErrTimeout) // The sum can overflow.
}

// ErrTimeout is the cause of the end of a context from LimitAttempts.
var ErrTimeout = errors.New("no node has started the turn within the gateway's --queue-timeout")

// Turn is a request that starts a turn.
type Turn struct {
	Request wire.Request
	// Size is the memory that the request occupies while it waits.
	Size int64
	// EarlierWait is that of the refused turns that this one replaces. It counts against Config.Timeout.
	EarlierWait time.Duration
	// Send makes one attempt.
	Send func(request wire.Request) *wire.Reply
	// OnWait is called before the request first waits.
	OnWait func()
}

// outcome is the argument of one call of a Handler.
type outcome struct {
	offerer wire.Offerer
	refusal *wire.Reply
}

// channelHandler has space for the one outcome that an Entry can have pending.
type channelHandler chan outcome

func (h channelHandler) StartAttempt(offerer wire.Offerer) { h <- outcome{offerer: offerer} }
func (h channelHandler) Refuse(refusal *wire.Reply)        { h <- outcome{refusal: refusal} }

// Admit returns the final reply to turn, or nil if ctx has ended while the turn was queued. wait is the
// time before its last attempt, and 0 if it was never queued.
func (r *Runner) Admit(ctx context.Context, turn Turn) (reply *wire.Reply, wait time.Duration) {
	var entry *Entry
	var isQueued, isFinal bool
	outcomes, startTime := make(channelHandler, 1), time.Now()
	r.driver.Update(func(now clock.Monotonic) {
		entry = r.queue.Start(now.Add(-turn.EarlierWait), &turn.Request, turn.Size, outcomes)
		isQueued = entry.attempt != attemptFirst
	})
	if !isQueued {
		<-outcomes
		if reply, isFinal = r.sendAttempt(&turn, entry); isFinal {
			return reply, 0
		}
	}
	turn.OnWait()
	for !isFinal {
		var next outcome
		select {
		case next = <-outcomes:
		case <-ctx.Done():
		}
		if wait = time.Since(startTime); ctx.Err() != nil {
			r.driver.Update(func(now clock.Monotonic) { r.queue.Remove(now, entry) })
			return nil, wait
		}
		if next.refusal != nil {
			return next.refusal, wait
		}
		turn.Request.Offerer = next.offerer
		reply, isFinal = r.sendAttempt(&turn, entry)
	}
	return reply, wait
}

func (r *Runner) sendAttempt(turn *Turn, entry *Entry) (reply *wire.Reply, isFinal bool) {
	reply = turn.Send(turn.Request)
	r.driver.Update(func(now clock.Monotonic) { isFinal = r.queue.HandleReply(now, entry, reply) })
	return reply, isFinal
}

// HandleOffer is Queue.HandleOffer.
func (r *Runner) HandleOffer(node *wire.Member) (isUsed bool) {
	r.driver.Update(func(now clock.Monotonic) { isUsed = r.queue.HandleOffer(now, node) })
	return isUsed
}

// ListDemands is Queue.ListDemands.
func (r *Runner) ListDemands() (demands []router.Demand) {
	r.driver.Update(func(now clock.Monotonic) { demands = r.queue.ListDemands(now) })
	return demands
}

// ListStats is Queue.ListStats.
func (r *Runner) ListStats() (stats []Stats, byteCount int64) {
	r.driver.Update(func(now clock.Monotonic) { stats, byteCount = r.queue.ListStats(now) })
	return stats, byteCount
}
