package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

const (
	// resumeBudget is the number of tokens that resumed turns prefill at once, unless one alone has more.
	// Servers prefill in the order of arrival, so the others wait here, where the shortest goes first.
	resumeBudget = 8192
	// resumeDelay lets the other turns of a failed node arrive before one that exceeds resumeBudget starts.
	resumeDelay = 50 * time.Millisecond
)

// scheduler has the state of one Engine.Run.
type scheduler struct {
	engine    *Engine
	emit      func([]engine.Event)
	monitor   *monitor
	results   *queue.Queue[result]
	requests  sync.WaitGroup
	sequences map[engine.SequenceID]*sequence
	// waiting has the sequences in phaseWaiting, in the order in which they start.
	waiting []*sequence
	// requestCount requests are running, of at most slotCount unless that is 0.
	requestCount, slotCount int
	// resumedTokens sums the prefillTokens of the resumed sequences in phasePrefilling.
	resumedTokens int
	// outputAt is the last time at which the server sent output, ended a request or had none.
	outputAt time.Time
	events   []engine.Event
}

func newScheduler(e *Engine, slotCount int, emit func([]engine.Event)) *scheduler {
	return &scheduler{
		engine: e, emit: emit, slotCount: slotCount, monitor: &monitor{driver: e.driver, timeout: e.config.SilenceTimeout},
		results: queue.New[result](), sequences: map[engine.SequenceID]*sequence{},
	}
}

// run returns the reason for which the server has failed, or that of ctx.
func (s *scheduler) run(ctx context.Context) error {
	defer s.returnUnsentSequences()
	defer s.requests.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s.requests.Go(func() { fail(s.monitor.watchServer(ctx)) })
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()

	commands := s.engine.commands.PopAll(nil) // Those from before EventReady are ignored.
	s.emit([]engine.Event{{Kind: engine.EventReady}})
	var results []result
	var delayEnd <-chan time.Time
	for {
		select {
		case <-s.engine.commands.Ready():
		case <-s.results.Ready():
		case <-delayEnd:
		case <-ticker.C:
			s.reportProgress()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		commands = s.engine.commands.PopAll(commands)
		for _, command := range commands {
			s.applyCommand(command)
		}
		results = s.results.PopAll(results)
		for _, result := range results {
			s.applyResult(result)
		}
		delayEnd = s.startRequests(ctx, fail)
		s.flushEvents()
	}
}

// returnUnsentSequences follows a failure of the server, which the sequences that it has not got cannot have caused.
func (s *scheduler) returnUnsentSequences() {
	for _, command := range s.engine.commands.PopAll(nil) {
		s.applyCommand(command)
	}
	for _, current := range s.sequences {
		if !current.isSent.Load() {
			s.closeSequence(current, fmt.Errorf("%w: the server had failed before the request", engine.ErrUnavailable))
		}
	}
	s.flushEvents()
}

func (s *scheduler) flushEvents() {
	if len(s.events) > 0 {
		s.emit(s.events)
		clear(s.events)
		s.events = s.events[:0]
	}
}

func (s *scheduler) applyCommand(command engine.Command) {
	current := s.sequences[command.ID]
	switch {
	case command.Kind == engine.CommandStart:
		s.openSequence(command)
	case current == nil:
	case command.Kind == engine.CommandAllow:
		current.limit = command.Limit
		s.releaseTokens(current)
	case command.Kind == engine.CommandClose:
		s.closeSequence(current, nil)
	}
}

func (s *scheduler) openSequence(command engine.Command) {
	current, err := s.engine.newSequence(command)
	if err != nil {
		s.events = append(s.events, engine.Event{Kind: engine.EventClosed, ID: command.ID, Err: err})
		return
	}
	s.sequences[current.id] = current
	index := len(s.waiting)
	for current.isResumed && index > 0 && (!s.waiting[index-1].isResumed || s.waiting[index-1].prefillTokens > current.prefillTokens) {
		index--
	}
	s.waiting = slices.Insert(s.waiting, index, current)
}

func (s *scheduler) closeSequence(current *sequence, err error) {
	current.cancel()
	s.setPhase(current, phaseComplete)
	delete(s.sequences, current.id)
	s.events = append(s.events, engine.Event{Kind: engine.EventClosed, ID: current.id, Err: err})
}

func (s *scheduler) setPhase(current *sequence, next phase) {
	current.isPrefilling = current.isPrefilling && next != phaseComplete
	if current.phase == phaseWaiting {
		s.waiting = slices.DeleteFunc(s.waiting, func(other *sequence) bool { return other == current })
	}
	if current.isResumed && current.phase == phasePrefilling {
		s.resumedTokens -= current.prefillTokens
	}
	if current.phase = next; current.isResumed && next == phasePrefilling {
		s.resumedTokens += current.prefillTokens
	}
}

// startRequests starts the waiting sequences that may start. It returns a channel if one waits only for time.
func (s *scheduler) startRequests(ctx context.Context, fail context.CancelCauseFunc) <-chan time.Time {
	for len(s.waiting) > 0 && (s.slotCount == 0 || s.requestCount < s.slotCount) {
		current := s.waiting[0]
		if current.isResumed && s.resumedTokens+current.prefillTokens > resumeBudget {
			if s.resumedTokens > 0 {
				return nil
			}
			if delay := resumeDelay - time.Since(current.createdAt); delay > 0 {
				return time.After(delay)
			}
		}
		current.requestProgress = requestProgress{startedAt: time.Now(), isPrefilling: true}
		if s.requestCount++; s.requestCount == 1 {
			s.outputAt = current.startedAt
		}
		s.setPhase(current, phasePrefilling)
		requestContext, cancel := context.WithCancel(ctx)
		current.cancel = cancel
		s.requests.Go(func() {
			err := current.generateTurn(requestContext, s.engine.driver, func(result result) { s.results.Push(result) })
			if err != nil && requestContext.Err() == nil && !errors.Is(err, engine.ErrInvalidInput) {
				if cause := s.engine.driver.CheckHealth(ctx); cause != nil {
					fail(fmt.Errorf("%w, and then: %w", err, cause))
				}
			}
			if ctx.Err() == nil { // The failure of a whole server must not count against this turn's input.
				s.results.Push(result{sequence: current, isLast: true, err: err})
			}
		})
	}
	return nil
}

func (s *scheduler) applyResult(result result) {
	current := result.sequence
	if result.refusal != nil {
		s.recordRefusal(current, result.refusal, result.retryAt)
		return
	}
	if s.outputAt = time.Now(); result.isLast {
		s.requestCount--
	} else {
		s.monitor.recordOutput()
	}
	switch {
	case s.sequences[current.id] == nil:
	case result.err != nil:
		s.closeSequence(current, result.err)
	case !result.isLast:
		s.recordOutput(current, result.phase == phasePrefilling)
		s.setPhase(current, max(current.phase, result.phase))
		current.events = append(current.events, result.events...)
		if len(result.events) == 0 || current.length >= current.limit {
			s.events = append(s.events, engine.Event{Kind: engine.EventProgress, ID: current.id})
		}
		s.releaseTokens(current)
	}
}

// releaseTokens queues the events that the limit of current permits, and the blocks that they publish.
func (s *scheduler) releaseTokens(current *sequence) {
	for ; len(current.events) > 0 && current.length < current.limit; current.events = current.events[1:] {
		event := current.events[0]
		event.ID = current.id
		s.events = append(s.events, event)
		current.length += 1 + len(event.Preceding)
	}
	if current.phase >= phaseGenerating {
		if err := current.appendPlaceholders(); err != nil {
			s.closeSequence(current, err)
		}
	}
}
