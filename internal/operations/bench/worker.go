package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// idleWorkerCount is the number of idle sessions that are created or checked at once.
const idleWorkerCount = 128

// worker runs one session after another on its own goroutine.
type worker struct {
	*run
	index   int
	random  *rand.Rand
	isFlood bool
	isIdle  bool
	// markStarted counts one session toward the ramp. It is idempotent.
	markStarted func()
}

// beginRampSession makes the next call of markStarted count.
func (w *worker) beginRampSession() {
	w.markStarted = sync.OnceFunc(func() { w.startedCount.Add(1) })
}

// runStreams runs sessions of the main workload until the load ends.
func (w *worker) runStreams(ctx, load context.Context) {
	// Only the first session is shortened; the later ones keep its offset.
	for stagger := w.config.Stagger; w.startLimiter.Wait(load) == nil; stagger = 0 {
		s := w.newSession(&w.config.Workload, w.config.APIs[w.index%len(w.config.APIs)])
		first := &s.plan.Turns[0]
		first.MaxTokens -= int(float64(first.MaxTokens) * stagger * w.random.Float64())
		s.runTurns(load)
		if load.Err() != nil && w.index < w.config.ReplayCount && s.lastEventID > 0 && !s.hasFailed {
			s.replayFirstTurn(ctx)
		}
		endSession(load, s)
	}
}

// runFlood sends one long prompt after another until the load ends.
func (w *worker) runFlood(_, load context.Context) {
	w.isFlood = true
	for w.startLimiter.Wait(load) == nil {
		s := w.newSession(&workload.Spec{PromptTokens: w.config.FloodTokens, MaxTokens: 1}, w.config.APIs[0])
		s.runTurns(load)
		endSession(load, s)
	}
}

// runIdle keeps the worker's share of the idle sessions until the load ends, and then
// verifies with a second turn that each context has survived.
func (w *worker) runIdle(ctx, load context.Context) {
	w.isIdle = true
	spec := workload.Spec{PromptTokens: w.config.IdleTokens, MaxTokens: 1, TenantCount: len(w.config.APIKeys)}
	var sessions []*session
	for index := w.index; index < w.config.IdleCount && load.Err() == nil; index += idleWorkerCount {
		w.beginRampSession()
		s := w.newSession(&spec, APISession)
		s.runTurns(load)
		if w.random.Float64() >= w.config.UncheckedIdleShare {
			sessions = append(sessions, s)
		}
	}
	<-load.Done()
	for _, s := range sessions {
		plan := workload.Turn{Kind: workload.Continuation, Input: workload.Text{Seed: s.plan.Seed, TokenCount: 1}, MaxTokens: 2}
		if !s.hasFailed && s.lastEventID > 1 && s.runFinalTurn(ctx, s.prepareTurn(plan)) {
			w.recorder.updateReport(func(result *report.Report, _ *report.Second) { result.ContinuedIdleCount++ })
		}
		s.deleteStored(load)
	}
}

// endSession deletes s. After a failure it also delays the worker's next session.
func endSession(load context.Context, s *session) {
	s.deleteStored(load)
	if s.hasFailed {
		sleep(load, time.Second)
	}
}

// sleep reports whether ctx outlasted duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
