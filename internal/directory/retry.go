package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/directory/priority"
)

const (
	// requestTimeout bounds a read, and the wait for the result of any Call.
	requestTimeout = time.Second
	// urgentTimeout replaces it for an urgent Call, which is repeated until it
	// succeeds. It exceeds an election and a rack's burst, whose reads would
	// otherwise be abandoned and sent again at the peak.
	urgentTimeout = 2 * time.Second
	// writeTimeout is longer, because etcd still applies a write that its client
	// has abandoned. Waiting for it keeps an overloaded etcd from getting more.
	writeTimeout = 5 * time.Second
	// hedgeDelay is how long the preferred endpoint may be silent before the
	// others are tried.
	hedgeDelay = 250 * time.Millisecond
	// slowHedgeDelay replaces hedgeDelay for slowPeriod after a request has
	// succeeded late, since hedging only adds load to an etcd that is slow. So the
	// swaps that follow a read which waited for an election send no probes.
	slowHedgeDelay = requestTimeout
	slowPeriod     = 2 * time.Second
	// urgentProbeDelay replaces hedgeDelay in the probes of an urgent write that is overdue. A member
	// that applies its log slowly still answers within hedgeDelay, because its writes wait outside that log.
	urgentProbeDelay = hedgeDelay / 4
	// retryDelay separates repeated failures.
	retryDelay = 50 * time.Millisecond
)

// errOnlyAttemptOverQuota marks a write that cannot be applied later. It may have been
// applied already: etcd applies the write that exceeds its quota, and then fails it.
var errOnlyAttemptOverQuota = errors.New("write exceeds the quota")

// sendFunc makes one attempt of a request.
type sendFunc[Response any] func(context.Context, *endpoint) (*Response, error)

type attemptResult[Response any] struct {
	target   *endpoint
	response *Response
	err      error
}

// runAttempt delivers the result of send to results, unless ctx ends first.
func runAttempt[Response any](ctx context.Context, target *endpoint, send sendFunc[Response], results chan<- attemptResult[Response]) error {
	response, err := send(ctx, target)
	select {
	case results <- attemptResult[Response]{target, response, err}:
	case <-ctx.Done():
	}
	return err
}

// sendHedged sends a request that does not enter the raft log: to the preferred
// endpoint and, if that fails or takes longer than delay, to all others too.
// The first endpoint to succeed becomes the preferred one.
func sendHedged[Response any](ctx context.Context, client *Client, delay, timeout time.Duration, send sendFunc[Response]) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan attemptResult[Response])
	repeatAttempts := func(target *endpoint) {
		// The first retry is immediate: a new leader fails all pending reads.
		for delay := time.Duration(0); runAttempt(ctx, target, send, results) != nil && sleepFor(ctx, delay); {
			delay = retryDelay
		}
	}
	first, start := client.preferred.Load(), time.Now()
	go repeatAttempts(first)
	hedge := time.AfterFunc(delay, func() {
		for _, target := range client.endpoints {
			if target != first {
				go repeatAttempts(target)
			}
		}
	})
	defer hedge.Stop()

	var lastErr error
	for {
		select {
		case result := <-results:
			if lastErr = result.err; lastErr == nil {
				client.preferred.CompareAndSwap(first, result.target)
				client.observeSuccess(start, delay)
			}
			if lastErr == nil || !isRetryable(lastErr) {
				return result.response, lastErr
			}
			if hedge.Stop() {
				hedge.Reset(0)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("etcd is unavailable: %w", cmp.Or(lastErr, ctx.Err()))
		}
	}
}

// sendWrite sends a request that enters the raft log. If an attempt fails or takes longer
// than delay, the next one waits for a successful probe. A write that only waits in a
// responsive endpoint's queue is repeated at growing intervals. An urgent one meanwhile keeps probing
// for a faster endpoint. Earlier attempts keep running.
//
// An attempt may be applied after sendWrite has returned, even without an error.
func sendWrite[Response any](ctx context.Context, client *Client, delay time.Duration, send sendFunc[Response]) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	results, permits := make(chan attemptResult[Response]), make(chan struct{}, 1)
	permits <- struct{}{}
	probeDelay, probeInterval := hedgeDelay, writeTimeout
	if priority.IsHigh(ctx) {
		probeDelay, probeInterval = urgentProbeDelay, delay
	}
	probe := time.AfterFunc(writeTimeout, func() {
		for client.probeEndpoints(ctx, probeDelay) != nil {
			if !sleepFor(ctx, retryDelay) {
				return
			}
		}
		permits <- struct{}{}
	})
	defer probe.Stop()

	var err error
	// pendingTarget has the latest attempt, which is not repeated there before repeatAt.
	var pendingTarget *endpoint
	var repeatAt time.Time
	for attemptCount := 0; ; {
		select {
		case <-permits:
			target := client.preferred.Load()
			start := time.Now()
			if target == pendingTarget && start.Before(repeatAt) {
				probe.Reset(min(repeatAt.Sub(start), probeInterval))
				continue
			}
			attemptCount++
			pendingTarget = target
			repeatAt = start.Add(time.Duration(attemptCount) * slowHedgeDelay)
			probe.Reset(time.Duration(attemptCount) * delay)
			go func() {
				if runAttempt(ctx, target, send, results) == nil {
					client.observeSuccess(start, hedgeDelay)
				}
			}()
		case result := <-results:
			if status.Code(result.err) == codes.ResourceExhausted {
				// Reads and lease renewals still succeed, so nothing else reports this.
				client.refusalLogLimiter.Do(func() { client.logger.Warn("etcd refuses writes", "error", result.err) })
			}
			if attemptCount == 1 && errors.Is(result.err, rpctypes.ErrGRPCNoSpace) {
				return nil, fmt.Errorf("%w: %w", errOnlyAttemptOverQuota, result.err)
			}
			if err = result.err; err == nil || !isRetryable(err) {
				return result.response, err
			}
			pendingTarget = nil
			if probe.Stop() {
				probe.Reset(time.Duration(attemptCount-1) * retryDelay)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("etcd is unavailable: %w", cmp.Or(err, ctx.Err()))
		}
	}
}

// observeSuccess starts a slowPeriod if more than delay has passed since start.
func (c *Client) observeSuccess(start time.Time, delay time.Duration) {
	if time.Since(start) > delay {
		c.slowUntil.Store(new(time.Now().Add(slowPeriod)))
	}
}

func (c *Client) getHedgeDelay() time.Duration {
	if end := c.slowUntil.Load(); end != nil && time.Now().Before(*end) {
		return slowHedgeDelay
	}
	return hedgeDelay
}

// probeEndpoints makes an endpoint that has caught up with a quorum the
// preferred one. delay is that of sendHedged.
func (c *Client) probeEndpoints(ctx context.Context, delay time.Duration) error {
	_, err := c.readRange(ctx, delay, &pb.RangeRequest{Key: []byte(memberPrefix)})
	return err
}

// isRetryable reports whether another endpoint could succeed where err
// occurred. ResourceExhausted means overload or a full database, which a retry
// would make worse.
func isRetryable(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.NotFound, codes.PermissionDenied, codes.Unauthenticated, codes.ResourceExhausted:
		return false
	default:
		return !errors.Is(err, errResetBeforeAttempt)
	}
}
