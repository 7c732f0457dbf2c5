package bench

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

// session is the client's side of one session. One goroutine uses it at a time.
type session struct {
	*worker
	id           string
	model        string
	seed         uint64
	tenantIndex  int
	gatewayIndex int // modulo the number of gateways
	verifier     *fake.Verifier
	// exists is set once a gateway has accepted the first turn.
	exists      bool
	hasFailed   bool
	lastEventID uint64
	// responseID names the last finished turn in the Responses API.
	responseID string
}

// worker runs one session after another on its own goroutine.
type worker struct {
	*run
	index  int
	random *rand.Rand
	// markStarted ends the worker's part of the ramp. It is idempotent.
	markStarted func()
}

// runStreams runs sessions of the main workload until the load ends.
func (w *worker) runStreams(ctx, load context.Context) {
	// Only the first session is shortened; the later ones keep its offset.
	for stagger := w.config.Stagger; load.Err() == nil; stagger = 0 {
		s, plans := w.newSession(), w.config.planSession(w.random)
		plans[0].maxTokens -= int(float64(plans[0].maxTokens) * stagger * w.random.Float64())
		firstToken := &w.recorder.report.FirstToken
		for _, plan := range plans {
			if !s.runTurn(load, plan, firstToken) {
				break
			}
			firstToken = &w.recorder.report.TurnFirstToken
		}
		if load.Err() != nil && w.index < w.config.ReplayCount && s.lastEventID > 0 && !s.hasFailed {
			s.replayFirstTurn(ctx, plans[0])
		}
		s.close(load)
	}
}

// runFlood sends one long prompt after another until the load ends.
func (w *worker) runFlood(_, load context.Context) {
	for load.Err() == nil {
		s := w.newSession()
		s.runTurn(load, turnPlan{inputTokens: w.config.FloodTokens, maxTokens: 1}, &w.recorder.report.FloodFirstToken)
		s.close(load)
	}
}

// runIdle keeps a session idle until the load ends, and then verifies with a second
// turn that its context survived.
func (w *worker) runIdle(ctx, load context.Context) {
	s := w.newSession()
	if s.runTurn(load, turnPlan{inputTokens: w.config.PromptTokens, maxTokens: 1}, &w.recorder.report.FirstToken) {
		<-load.Done()
		if w.startLimiter.Wait(ctx) == nil {
			s.runFinalTurn(ctx, s.prepareTurn(turnPlan{inputTokens: 1, maxTokens: 2}))
		}
	}
	s.close(load)
}

func (w *worker) newSession() *session {
	s := &session{
		worker:       w,
		id:           "bench-" + cryptorand.Text(),
		model:        w.config.Models[w.random.IntN(len(w.config.Models))],
		seed:         uint64(w.random.Int64()),
		tenantIndex:  drawZipfIndex(w.random, len(w.config.APIKeys), w.config.Skew),
		gatewayIndex: w.index,
	}
	if w.config.Skew > 0 {
		s.gatewayIndex = drawZipfIndex(w.random, len(w.gateways), w.config.Skew)
	}
	s.verifier = fake.NewVerifier(s.model, s.seed, w.config.BlockSize)
	return s
}

// selectGateway skips gateways that a fault has stopped.
func (s *session) selectGateway() *gateway {
	for range s.gateways {
		if s.gateways[s.gatewayIndex%len(s.gateways)].isDown.Load() {
			s.gatewayIndex++
		}
	}
	return s.gateways[s.gatewayIndex%len(s.gateways)]
}

// runTurn reports whether the turn was verified to its end.
func (s *session) runTurn(ctx context.Context, plan turnPlan, firstToken *report.Histogram) bool {
	if !sleep(ctx, plan.thinkTime) || !s.exists && s.startLimiter.Wait(ctx) != nil {
		return false
	}
	t := s.prepareTurn(plan)
	t.timing.firstToken = firstToken
	return t.streamEvents(ctx)
}

// prepareTurn does all work that grows with the input, so none of it is timed or
// runs in a polling loop.
func (s *session) prepareTurn(plan turnPlan) *turn {
	s.setupSlots <- struct{}{}
	defer func() { <-s.setupSlots }()
	input := generateText(s.seed+uint64(s.verifier.CountTokens()), plan.inputTokens)
	t := &turn{session: s, maxTokens: plan.maxTokens, inputTokens: s.verifier.AppendInput(s.protocol.renderInput(input))}
	path, body := s.protocol.buildRequest(t, input)
	t.path = path
	t.body, _ = json.Marshal(body) // Strings and numbers always encode.
	return t
}

// replayFirstTurn reads and verifies again what the session has received of its
// first turn.
func (s *session) replayFirstTurn(ctx context.Context, plan turnPlan) {
	tokenCount := min(int(s.lastEventID), plan.maxTokens)
	s.verifier, s.lastEventID = fake.NewVerifier(s.model, s.seed, s.config.BlockSize), 0
	t := s.prepareTurn(plan)
	t.body, t.stopAfter = nil, tokenCount
	if s.runFinalTurn(ctx, t) {
		replay := report.Replay{TokenCount: tokenCount, Duration: report.ToMilliseconds(t.timing.lastTokenAt.Sub(t.timing.sentAt))}
		s.recorder.updateReport(func(result *report.Report, _ *report.Second) { result.Replays = append(result.Replays, replay) })
	}
}

// runFinalTurn streams t after the measurement, where only a timeout can end it.
func (s *session) runFinalTurn(ctx context.Context, t *turn) bool {
	ctx, cancel := context.WithTimeout(ctx, s.config.WaitTimeout)
	defer cancel()
	isComplete := t.streamEvents(ctx)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		s.recordFailure(failureLostSession, fmt.Errorf("the turn did not end within wait-timeout %v", s.config.WaitTimeout))
	}
	return isComplete
}

// recordFailure records the failure that ends the session.
func (s *session) recordFailure(kind failureKind, err error) {
	s.hasFailed = true
	s.recorder.recordFailure(kind, fmt.Errorf("session %s of model %s: %w", s.id, s.model, err))
	s.markStarted()
}

// close deletes the session. After a failure it also delays the worker's next one.
func (s *session) close(load context.Context) {
	if s.exists {
		s.deleteSlots <- struct{}{}
		err := s.selectGateway().clients[s.tenantIndex].DeleteSession(s.cleanupContext, s.id)
		<-s.deleteSlots
		switch isAbsent := errors.Is(err, client.ErrNotFound); {
		case err == nil || s.hasFailed || s.cleanupContext.Err() != nil:
		case isAbsent && s.config.API != APISession: // The gateway frees such sessions itself.
		case isAbsent:
			s.recordFailure(failureLostSession, fmt.Errorf("delete: %w", err))
		case load.Err() != nil:
			// Every remaining delete would wait for its own timeout.
			s.abort(fmt.Errorf("delete session %s: %w", s.id, err))
		default:
			s.recordFailure(failureInvalidResponse, fmt.Errorf("delete: %w", err))
		}
	}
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
