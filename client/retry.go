package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	minBackoff = 50 * time.Millisecond
	// maxBackoffDoublings limits the backoff to 1.6 s.
	maxBackoffDoublings = 5
)

// retrier holds the retry state of one request since its last progress.
type retrier struct {
	client       *Client
	gatewayIndex int64 // of the last attempt
	failureCount int
	lastFailure  time.Time
	elapsed      time.Duration // counted against Config.RetryTimeout
}

// run calls attempt until it succeeds or its error is not to be retried.
func (r *retrier) run(ctx context.Context, attempt func(gateway string) error) error {
	for {
		r.gatewayIndex = r.client.gatewayIndex.Load()
		err := attempt(r.client.config.Gateways[r.gatewayIndex])
		if err == nil {
			return nil
		}
		if err := r.waitForRetry(ctx, err); err != nil {
			return err
		}
	}
}

func (r *retrier) recordProgress() { r.failureCount, r.elapsed = 0, 0 }

// waitForRetry moves to the next gateway after failure and waits until another
// attempt is due. It returns the request's final error if there will be none.
func (r *retrier) waitForRetry(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if !isRetryable(failure) {
		return failure
	}
	config := &r.client.config
	// Concurrent requests that failed on the same gateway advance the index once.
	r.client.gatewayIndex.CompareAndSwap(r.gatewayIndex, (r.gatewayIndex+1)%int64(len(config.Gateways)))

	if r.failureCount > 0 {
		// An attempt that outlasted SilenceTimeout was receiving keep-alives, as in
		// a long prefill, so the rest of its duration was no outage.
		r.elapsed += min(time.Since(r.lastFailure), config.SilenceTimeout)
	}
	r.failureCount++
	delay := r.computeDelay(failure)
	if r.elapsed += delay; r.elapsed > config.RetryTimeout {
		return failure
	}
	if config.OnRetry != nil {
		config.OnRetry(failure)
	}
	select {
	case r.lastFailure = <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// computeDelay is zero until every gateway has failed once, and then grows
// exponentially, with jitter. Retry-After overrides it, unless it concerns only
// the gateway that sent it.
func (r *retrier) computeDelay(failure error) time.Duration {
	var delay time.Duration
	if doublings := r.failureCount - len(r.client.config.Gateways); doublings >= 0 {
		backoff := minBackoff << min(doublings, maxBackoffDoublings)
		delay = backoff/2 + rand.N(backoff/2)
	}
	if refusal, ok := errors.AsType[*Error](failure); ok && refusal.Code != CodeGatewayDraining {
		delay = max(delay, refusal.RetryAfter+rand.N(refusal.RetryAfter/4+1))
	}
	return delay
}

func isRetryable(err error) bool {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Retryable
	}
	var certificateError *tls.CertificateVerificationError
	return !errors.Is(err, ErrProtocol) && !errors.Is(err, errEncoding) && !errors.Is(err, http.ErrSchemeMismatch) && !errors.As(err, &certificateError)
}
