package bench

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// session is the client's side of one conversation. One goroutine uses it at a time.
type session struct {
	*worker
	plan         workload.Session
	api          string
	model        string
	gatewayIndex int // modulo the number of gateways
	// openingGateway is set during the turn of openConversation.
	openingGateway *gateway
	verifier       *fake.Verifier

	id string
	// exists is set once a gateway has accepted the first turn.
	exists bool
	// storedIDs lists the sessions that the cluster keeps for this conversation.
	storedIDs []string
	hasFailed bool
	// lastEventID belongs to the session API, and history to the others.
	lastEventID uint64
	history     history
}

func (w *worker) newSession(spec *workload.Spec, api string) *session {
	s := &session{
		worker:       w,
		plan:         spec.PlanSession(w.random),
		api:          api,
		id:           generateSessionID(),
		model:        w.config.Models[w.random.IntN(len(w.config.Models))],
		gatewayIndex: w.index,
	}
	if api != APISession {
		s.model = fake.Model // Only the session API carries the token IDs that verify the other one.
	}
	s.drawGateway()
	s.resetVerifier()
	return s
}

func generateSessionID() string { return "bench-" + cryptorand.Text() }

func (s *session) resetVerifier() {
	s.verifier = fake.NewVerifier(s.model, s.plan.Seed, s.config.BlockSize)
	s.verifier.SetLayout(s.config.Layout)
}

// drawGateway keeps the worker's own gateway if the load is even.
func (s *session) drawGateway() {
	if skew := s.config.Workload.Skew; skew > 0 {
		s.gatewayIndex = workload.DrawZipfIndex(s.random, len(s.gateways), skew)
	}
}

// selectGateway skips gateways that a fault has stopped.
func (s *session) selectGateway() *gateway {
	if s.openingGateway != nil {
		return s.openingGateway
	}
	for range s.gateways {
		if s.gateways[s.gatewayIndex%len(s.gateways)].isDown.Load() {
			s.gatewayIndex++
		}
	}
	return s.gateways[s.gatewayIndex%len(s.gateways)]
}

// getKeyIndex lets tenants share API keys if there are too few.
func (s *session) getKeyIndex() int { return s.plan.TenantIndex % len(s.config.APIKeys) }

// runTurns stops at the first turn that is not verified to its end.
func (s *session) runTurns(ctx context.Context) {
	if !s.openConversation(ctx) {
		return
	}
	for _, plan := range s.plan.Turns {
		if !sleep(ctx, plan.ThinkTime) || !s.prepareTurn(plan).streamEvents(ctx) {
			return
		}
		if s.api != APISession {
			// A load balancer sends each request to any gateway.
			s.gatewayIndex++
			s.drawGateway()
		}
	}
}

// prepareTurn does all work that grows with the input, so none of it is timed or
// runs in a polling loop.
func (s *session) prepareTurn(plan workload.Turn) *turn {
	s.setupSlots <- struct{}{}
	defer func() { <-s.setupSlots }()
	request := protocols[s.api].buildRequest(s, plan)
	t := &turn{session: s, maxTokens: plan.MaxTokens, path: request.path, isStored: request.isStored, isIDReplaceable: s.api == APISession && !s.exists}
	t.body, _ = json.Marshal(request.body) // Strings and numbers always encode.
	t.inputTokens = s.verifier.AppendInput(request.input)

	knownTokens := request.repeatedBytes / workload.BytesPerToken
	if plan.Kind == workload.First {
		if _, wasSent := s.sentSystemPrompts.LoadOrStore(s.plan.System, true); wasSent {
			knownTokens = s.plan.System.TokenCount
		}
	}
	t.timing.newTokens = t.inputTokens - knownTokens
	t.timing.contextTokens = s.verifier.CountTokens()
	t.timing.kind = plan.Kind
	t.timing.isFlood = s.isFlood
	t.timing.isIdle = s.isIdle
	return t
}

// replayFirstTurn reads and verifies again what the session has received of its
// first turn.
func (s *session) replayFirstTurn(ctx context.Context) {
	plan := s.plan.Turns[0]
	tokenCount := min(int(s.lastEventID), plan.MaxTokens)
	s.resetVerifier()
	s.lastEventID = 0
	t := s.prepareTurn(plan)
	t.body = nil
	t.stopAfter = tokenCount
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
		err := fmt.Errorf("the turn did not end within wait-timeout %v", s.config.WaitTimeout)
		s.recordFailure(failureLostSession, err)
		s.abort(err) // Every remaining session could wait for its own timeout.
	}
	return isComplete
}

// recordFailure records the failure that ends the session.
func (s *session) recordFailure(kind failureKind, err error) {
	s.hasFailed = true
	s.recorder.recordFailure(kind, fmt.Errorf("session %s of model %s: %w", s.id, s.model, err))
	s.markStarted()
}

// deleteStored frees what the cluster keeps of the conversation.
func (s *session) deleteStored(load context.Context) {
	for _, id := range s.storedIDs {
		s.deleteSlots <- struct{}{}
		err := s.selectGateway().clients[s.getKeyIndex()].DeleteSession(s.cleanupContext, id)
		<-s.deleteSlots
		isAbsent := errors.Is(err, client.ErrNotFound)
		// A gateway may free a response's session itself.
		if err == nil || s.hasFailed || s.cleanupContext.Err() != nil || isAbsent && s.api != APISession {
			continue
		}
		switch {
		case isAbsent:
			s.recordFailure(failureLostSession, fmt.Errorf("delete: %w", err))
		case load.Err() != nil:
			// Every remaining delete would wait for its own timeout.
			s.abort(fmt.Errorf("delete session %s: %w", id, err))
		default:
			s.recordFailure(failureInvalidResponse, fmt.Errorf("delete: %w", err))
		}
	}
}
