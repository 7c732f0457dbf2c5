package storesweep

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pollInterval is the period at which a gateway reads the Summary, and the least between two sweeps.
	pollInterval = 5 * time.Second
	// The pause after a sweep is pauseFactor times its duration, which bounds its share of a core and of the requests.
	pauseFactor = 10
)

// Runner does one gateway's part. It is safe for concurrent use.
type Runner struct {
	config Config
	usage  *Usage
	// isElected makes this gateway the one that sweeps, and needsResidencyCheck is an argument of its next Sweep.
	isElected, needsResidencyCheck atomic.Bool

	summary               atomic.Pointer[Summary]
	readError, sweepError atomic.Pointer[error]
}

// NewRunner returns a Runner that keeps usage current. The caller must call Run.
func NewRunner(config Config, usage *Usage) *Runner {
	r := &Runner{config: config, usage: usage}
	r.summary.Store(new(Summary))
	r.readError.Store(new(error))
	r.sweepError.Store(new(error))
	return r
}

// SetElected decides whether this gateway is the one that sweeps.
func (r *Runner) SetElected(isElected bool) {
	if wasElected := r.isElected.Swap(isElected); !wasElected {
		r.RequestResidencyCheck() // The previous sweeper may have ended together with the directory.
	}
}

// RequestResidencyCheck reports that a directory may have lost records.
func (r *Runner) RequestResidencyCheck() { r.needsResidencyCheck.Store(true) }

// Run returns when ctx ends.
func (r *Runner) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { repeatUntilDone(ctx, r.pollSummary) })
	repeatUntilDone(ctx, r.sweepIfElected)
	group.Wait()
}

func repeatUntilDone(ctx context.Context, task func(context.Context) (pause time.Duration)) {
	for {
		select {
		case <-time.After(task(ctx)):
		case <-ctx.Done():
			return
		}
	}
}

func (r *Runner) pollSummary(parent context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(parent, pollInterval)
	defer cancel()
	summary, err := ReadSummary(ctx, r.config.Bucket)
	if err == nil {
		summary.LastUses = nil // Only a sweep needs them, and reads them itself.
		r.summary.Store(summary)
		r.usage.applySummary(summary)
	}
	r.recordError(parent, &r.readError, "the store does not answer", err)
	return pollInterval
}

func (r *Runner) sweepIfElected(parent context.Context) time.Duration {
	if !r.isElected.Load() || !r.IsStoreAvailable() {
		r.sweepError.Store(new(error))
		return pollInterval
	}
	start, checksResidencies := time.Now(), r.needsResidencyCheck.Swap(false)
	hasSummary, err := Sweep(parent, r.config, start, checksResidencies)
	if checksResidencies && !hasSummary {
		r.RequestResidencyCheck()
	}
	r.recordError(parent, &r.sweepError, "the sweep of the store is incomplete and will be repeated", err)
	workDuration := time.Since(start)
	if errors.Is(err, context.DeadlineExceeded) {
		workDuration -= inspectionTimeout // The wait for a stalled request has loaded nothing.
	}
	return max(pauseFactor*workDuration, pollInterval)
}

// recordError logs err only if the previous result was none.
func (r *Runner) recordError(ctx context.Context, latest *atomic.Pointer[error], message string, err error) {
	if ctx.Err() == nil && *latest.Swap(&err) == nil && err != nil {
		r.config.Logger.Warn(message, "error", err)
	}
}

// GetSummary returns the latest that the gateway has read. It must not be modified.
func (r *Runner) GetSummary() *Summary { return r.summary.Load() }

// IsStoreAvailable reports whether the store has answered the last poll.
func (r *Runner) IsStoreAvailable() bool { return *r.readError.Load() == nil }

// ListProblems describes the store's faults for an operator.
func (r *Runner) ListProblems() []string {
	if err := *r.readError.Load(); err != nil {
		return []string{fmt.Sprintf("the store does not answer, so stored turns are refused: %.300v", err)}
	}
	if err := *r.sweepError.Load(); err != nil {
		return []string{fmt.Sprintf("the sweep of the store fails, so expired sessions stay in it: %.300v", err)}
	}
	return nil
}
