package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/client"
)

const (
	// EndlessTurn is the max_tokens of a turn that outlasts its scenario.
	EndlessTurn = 8000
	// progressEventCount exceeds the events that can be in transit when a fault starts.
	progressEventCount = 4
)

// load is the state of a scenario's workers. Half of them read one long turn. The
// others create sessions, run a few short turns, cancel some, and delete them.
type load struct {
	stopping chan struct{}
	// readers holds the latest Reader of each worker.
	readers     []atomic.Pointer[Reader]
	activeCount atomic.Int64
}

// StartWorkers starts count clients, and waits until all receive events. Suite.Run
// calls it unless Config.WorkerCount is negative.
func (s *Scenario) StartWorkers(count int) {
	s.load.stopping = make(chan struct{})
	s.load.readers = make([]atomic.Pointer[Reader], count)
	for index := range s.load.readers {
		worker := worker{s, &s.load.readers[index], rand.New(rand.NewPCG(uint64(index), sessionCount.Load())), index/2%2 == 0}
		model := Models[index%len(Models)]
		session := worker.startSession(model)
		s.load.activeCount.Add(1)
		s.clients.Go(func() {
			defer s.load.activeCount.Add(-1)
			for worker.runSession(session) {
				session = worker.startSession(model)
			}
		})
	}
	s.WaitForProgress()
}

type worker struct {
	scenario     *Scenario
	reader       *atomic.Pointer[Reader]
	random       *rand.Rand
	hasLongTurns bool
}

func (w *worker) startSession(model string) *Session {
	session := w.scenario.NewSession(model)
	w.startTurn(session)
	return session
}

func (w *worker) startTurn(session *Session) {
	maxTokens := 1 + w.random.IntN(40)
	if w.hasLongTurns {
		maxTokens = EndlessTurn
	}
	w.reader.Store(session.StartTurn(1+w.random.IntN(200), maxTokens))
}

// runSession returns false once the load stops. It leaves errors that the cluster
// reported to the history check, which knows whether the scenario permits them.
func (w *worker) runSession(session *Session) bool {
	for remainingTurns := w.random.IntN(4); ; remainingTurns-- {
		if !w.hasLongTurns && w.random.IntN(4) == 0 {
			time.Sleep(time.Duration(w.random.IntN(300)) * time.Millisecond)
			if session.Turn.eventCount.Load() > 0 {
				w.reportError(session, session.Cancel())
			}
		}
		select {
		case <-session.Turn.ended:
		case <-w.scenario.load.stopping:
			return false
		}
		w.reportError(session, session.Turn.err)
		time.Sleep(time.Duration(w.random.IntN(100)) * time.Millisecond)
		if remainingTurns == 0 || session.Turn.err != nil {
			w.reportError(session, session.Delete())
			return w.scenario.ctx.Err() == nil
		}
		w.startTurn(session)
	}
}

func (w *worker) reportError(session *Session, err error) {
	if _, isReported := errors.AsType[*client.Error](err); err != nil && !isReported && w.scenario.ctx.Err() == nil {
		w.scenario.T.Errorf("%s: %v", session.ID, err)
	}
}

// WaitForProgress waits until the current turn of every worker, and each of
// readers, has delivered new events or ended.
func (s *Scenario) WaitForProgress(readers ...*Reader) {
	s.T.Helper()
	var all []*Reader
	for index := range s.load.readers {
		all = append(all, s.load.readers[index].Load())
	}
	s.WaitForEvents(progressEventCount, append(all, readers...)...)
}

// NewSessions returns count sessions that alternate the models.
func (s *Scenario) NewSessions(count int) (sessions []*Session) {
	for index := range count {
		sessions = append(sessions, s.NewSession(Models[index%len(Models)]))
	}
	return sessions
}

// StartStreams starts the first turn of count new sessions.
func (s *Scenario) StartStreams(count, promptTokens, maxTokens int) (sessions []*Session, turns []*Reader) {
	sessions = s.NewSessions(count)
	for _, session := range sessions {
		turns = append(turns, session.StartTurn(promptTokens, maxTokens))
	}
	return sessions, turns
}

// RunTurns runs one turn of each of sessions to its end, concurrency at a time.
func (s *Scenario) RunTurns(sessions []*Session, concurrency, inputTokens, maxTokens int) {
	s.T.Helper()
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(concurrency)
	for _, session := range sessions {
		if ctx.Err() == nil {
			group.Go(func() error { return session.RunTurn(inputTokens, maxTokens) })
		}
	}
	s.Require(group.Wait())
}

// EndSessions stops the workers, requires every session that has not failed to
// regain full protection, ends and deletes all sessions, and requires that
// neither etcd nor a node keeps one. Suite.Run calls it after each scenario.
func (s *Scenario) EndSessions() {
	s.T.Helper()
	if s.load.readers != nil {
		close(s.load.stopping)
		s.load.readers = nil
	}
	s.WaitUntil(func(context.Context) error {
		if count := s.load.activeCount.Load(); count > 0 {
			return fmt.Errorf("%d workers have no response to a request", count)
		}
		return nil
	})
	sessions := s.listSessions()
	var group errgroup.Group
	group.SetLimit(64)
	for _, session := range sessions {
		if session.Turn.eventCount.Load() == 0 {
			s.WaitForEvents(1, session.Turn)
		}
		status := session.WaitForStatus(func(status client.Status) bool {
			return status.State == client.StateFailed || status.Protection == client.ProtectionStored || s.isProtected(status)
		})
		if status.State == client.StateGenerating {
			group.Go(session.Cancel)
		}
	}
	s.Require(group.Wait())
	for _, session := range sessions {
		session.Turn.WaitForOutcome()
		group.Go(session.Delete)
	}
	s.Require(group.Wait())

	s.WaitUntil(func(ctx context.Context) error {
		sessionIDs, err := s.directory.listSessionIDs(ctx)
		if err == nil && len(sessionIDs) > 0 {
			err = fmt.Errorf("the directory still has records of %q", sessionIDs)
		}
		return err
	})
	s.WaitForZero("tandem_node_sessions_owned", s.Nodes...)
	s.WaitForZero("tandem_node_sessions_backed", s.Nodes...)
	s.WaitForZero("tandem_node_sessions_standing", s.Nodes...)
}
