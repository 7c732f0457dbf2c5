package upstream

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// The delay before a request is repeated doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, time.Second
	// maxRetryAfter limits the delay that a Retry-After header can ask for.
	maxRetryAfter = time.Minute
)

// busyObserver is told of each refusal by a busy server, and of the delay before the next attempt.
type busyObserver func(refusal error, delay time.Duration)

type busyObserverKey struct{}

func withBusyObserver(ctx context.Context, observer busyObserver) context.Context {
	return context.WithValue(ctx, busyObserverKey{}, observer)
}

// retryWhileBusy repeats sendRequest until ctx ends, while that returns status 429 or 503 before any output.
func retryWhileBusy(ctx context.Context, sendRequest func() (hasOutput bool, err error)) error {
	for backoff := minRetryDelay; ; backoff = min(2*backoff, maxRetryDelay) {
		hasOutput, err := sendRequest()
		status, _ := errors.AsType[*StatusError](err)
		if hasOutput || status == nil || status.Status != http.StatusTooManyRequests && status.Status != http.StatusServiceUnavailable {
			return err
		}
		delay := min(status.retryAfter, maxRetryAfter) + backoff/2 + rand.N(backoff/2)
		if observer, isObserved := ctx.Value(busyObserverKey{}).(busyObserver); isObserved {
			observer(err, delay)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return err
		}
	}
}

// CheckHealth sends one GET for path. A server that limits the rate of requests is healthy.
func (c *Client) CheckHealth(ctx context.Context, path string) error {
	err := c.exchangeJSON(ctx, path, nil, nil)
	if status, _ := errors.AsType[*StatusError](err); status != nil && status.Status == http.StatusTooManyRequests {
		return nil
	}
	return err
}
