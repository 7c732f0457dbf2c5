package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// Models lists the models of the fake engine.
var Models = []string{fake.RandomModel, fake.Model}

// sessionCount makes session IDs unique within the process.
var sessionCount atomic.Uint64

// Session is a session whose requests are recorded. Its methods must not overlap.
type Session struct {
	ID    string
	Model string
	// Client prefers Gateway, and retries and resumes on the other one.
	Client  *client.Client
	Gateway *cluster.Member
	// Prefix precedes the input of each turn that starts while it is set, and Options applies to them.
	Prefix  string
	Options client.Options
	// Turn is the latest result of StartTurn.
	Turn *Reader

	scenario *Scenario
	seed     uint64
}

// NewSession returns a session that its first turn creates.
func (s *Scenario) NewSession(model string) *Session {
	number := sessionCount.Add(1)
	// Callers alternate the model, so the gateway changes half as often.
	gateway, otherGateway := s.Gateways[number/2%2], s.Gateways[1-number/2%2]
	session := &Session{
		ID: fmt.Sprintf("session-%07d", number), Model: model, Client: s.NewClient(3*time.Minute, gateway, otherGateway), Gateway: gateway,
		scenario: s, seed: number,
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[session] = true
	return session
}

// NoRetry is the retryTimeout of a client that reports every error.
const NoRetry time.Duration = -1

// NewClient returns a client of gateways whose requests are recorded.
func (s *Scenario) NewClient(retryTimeout time.Duration, gateways ...*cluster.Member) *client.Client {
	config := client.Config{HTTPClient: s.httpClient, RetryTimeout: retryTimeout}
	for _, gateway := range gateways {
		config.Gateways = append(config.Gateways, gateway.URL)
	}
	result, err := client.New(config)
	if err != nil {
		panic(err) // The launcher's URLs are valid.
	}
	return result
}

// listSessions returns the sessions that have not been deleted.
func (s *Scenario) listSessions() []*Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.sessions))
}

// OpenTurn requests the turn that follows the event after, which is 0 for the first.
func (s *Session) OpenTurn(ctx context.Context, after uint64, inputTokens, maxTokens int) (*client.Stream, error) {
	input := s.Prefix + strings.Repeat(fmt.Sprintf("%04d", (s.seed+after)%10000), inputTokens)
	if after == 0 {
		return s.Client.CreateSession(ctx, client.CreateRequest{ID: s.ID, Model: s.Model, Seed: s.seed, Prompt: input, MaxTokens: maxTokens, Options: s.Options})
	}
	return s.Client.StartTurn(ctx, s.ID, client.TurnRequest{After: after, Input: input, MaxTokens: maxTokens, Options: s.Options})
}

// StartTurn starts the next turn and reads it in the background. The previous
// turn must have ended.
func (s *Session) StartTurn(inputTokens, maxTokens int) *Reader {
	var after uint64
	if s.Turn != nil {
		after = s.Turn.GetLastEventID()
	}
	s.Turn = s.startReader(after, func(ctx context.Context) (*client.Stream, error) {
		return s.OpenTurn(ctx, after, inputTokens, maxTokens)
	})
	return s.Turn
}

// RunTurn is like StartTurn, but waits for the done event. Any goroutine may call it.
func (s *Session) RunTurn(inputTokens, maxTokens int) error {
	s.StartTurn(inputTokens, maxTokens)
	defer time.AfterFunc(s.scenario.getWaitTimeout(), s.Turn.Disconnect).Stop()
	<-s.Turn.ended
	if s.Turn.err != nil {
		return fmt.Errorf("%s: %w", s.ID, s.Turn.err)
	}
	return nil
}

// DisableRetries makes the session's requests report every error.
func (s *Session) DisableRetries() { s.Client = s.scenario.NewClient(NoRetry, s.Gateway) }

// StartCreate starts the first turn through gateway, and reads it in the background.
// Calls with equal sizes send identical requests, and their turns may overlap.
func (s *Session) StartCreate(gateway *cluster.Member, promptTokens, maxTokens int) *Reader {
	duplicate := *s
	duplicate.Client, duplicate.Turn = s.scenario.NewClient(waitTimeout, gateway), nil
	s.Turn = duplicate.StartTurn(promptTokens, maxTokens)
	return s.Turn
}

// StartReader reads the events that follow after from gateway, in the background.
func (s *Session) StartReader(gateway *cluster.Member, after uint64) *Reader {
	return s.startReader(after, func(ctx context.Context) (*client.Stream, error) {
		return s.scenario.NewClient(NoRetry, gateway).ReadEvents(ctx, s.ID, after)
	})
}

// Cancel requests the end of s.Turn.
func (s *Session) Cancel() error { return s.Client.CancelTurn(s.scenario.ctx, s.ID, s.Turn.after) }

// Delete deletes the session.
func (s *Session) Delete() error {
	err := s.Client.DeleteSession(s.scenario.ctx, s.ID)
	if err == nil {
		s.Forget()
	}
	return err
}

// Forget exempts a session that does not exist from the end of the scenario.
func (s *Session) Forget() {
	s.scenario.mutex.Lock()
	defer s.scenario.mutex.Unlock()
	delete(s.scenario.sessions, s)
}

// WaitForStatus returns the first status that satisfies isExpected.
func (s *Session) WaitForStatus(isExpected func(client.Status) bool) (status client.Status) {
	s.scenario.T.Helper()
	s.scenario.WaitUntil(func(ctx context.Context) (err error) {
		if status, err = s.Client.GetStatus(ctx, s.ID); err == nil && !isExpected(status) {
			err = fmt.Errorf("unexpected status %+v", status)
		}
		return err
	})
	return status
}

// GetStatus returns the session's status.
func (s *Session) GetStatus() client.Status {
	s.scenario.T.Helper()
	return s.WaitForStatus(func(client.Status) bool { return true })
}

// WaitForProtection returns the owner, followed by the buddies, once the session
// has all its buddies, they have all its blocks, and no move is about to replace one.
func (s *Session) WaitForProtection() (members []*cluster.Member) {
	s.scenario.T.Helper()
	status := s.WaitForStatus(s.hasStableProtection)
	for _, name := range append([]string{status.Owner}, status.Buddies...) {
		members = append(members, s.scenario.GetMember(name))
	}
	return members
}

// WaitForThreeCopies returns the owner, the buddies and the standby, if any, once all have
// the session's blocks.
func (s *Session) WaitForThreeCopies() (holders []*cluster.Member) {
	s.scenario.T.Helper()
	status := s.WaitForStatus(func(status client.Status) bool {
		return s.hasStableProtection(status) && status.CompleteCopies == 3 && (status.Standby != "" || len(status.Buddies) == 2)
	})
	for _, name := range slices.Concat([]string{status.Owner}, status.Buddies, []string{status.Standby})[:3] {
		holders = append(holders, s.scenario.GetMember(name))
	}
	return holders
}

// hasStableProtection reports whether a fault that is injected now hits the members in status.
// A move that is not yet prepared needs all of them, so the fault stops it.
func (s *Session) hasStableProtection(status client.Status) bool {
	const maxMoveDuration = time.Second
	return s.scenario.isProtected(status) && !s.scenario.Recorder.HasRecentMove(s.ID, status.Epoch, maxMoveDuration)
}

func (s *Scenario) isProtected(status client.Status) bool {
	return status.Protection == client.ProtectionFull && len(status.Buddies) == s.Config.BuddyCount
}

// Reader reads one turn's events in the background. It is safe for concurrent use.
type Reader struct {
	// Disconnect closes the connection without cancelling the turn.
	Disconnect context.CancelFunc

	Session *Session

	after      uint64
	eventCount atomic.Uint64
	ended      chan struct{}
	// These are valid once ended is closed.
	done *client.Done
	err  error
}

func (s *Session) startReader(after uint64, openStream func(context.Context) (*client.Stream, error)) *Reader {
	ctx, cancel := context.WithCancel(s.scenario.ctx)
	r := &Reader{Disconnect: cancel, Session: s, after: after, ended: make(chan struct{})}
	s.scenario.clients.Go(func() {
		defer close(r.ended)
		defer cancel()
		var stream *client.Stream
		if stream, r.err = openStream(ctx); r.err != nil {
			return
		}
		for event, err := range stream.Events() {
			if r.done, r.err = event.Done, err; err == nil {
				r.eventCount.Add(1)
			}
		}
	})
	return r
}

// GetLastEventID returns the ID of the last event that has been read.
func (r *Reader) GetLastEventID() uint64 { return r.after + r.eventCount.Load() }

// HasEnded reports whether the stream has ended, with a done event or an error.
func (r *Reader) HasEnded() bool {
	select {
	case <-r.ended:
		return true
	default:
		return false
	}
}

// WaitForEvents waits until count more events have arrived on each of readers
// that has not ended.
func (s *Scenario) WaitForEvents(count uint64, readers ...*Reader) {
	s.T.Helper()
	expectedIDs := make([]uint64, len(readers))
	for index, reader := range readers {
		expectedIDs[index] = reader.GetLastEventID() + count
	}
	s.WaitUntil(func(context.Context) error {
		for index, reader := range readers {
			if id := reader.GetLastEventID(); id < expectedIDs[index] && !reader.HasEnded() {
				return fmt.Errorf("%s has no event after %d", reader.Session.ID, id)
			}
		}
		return nil
	})
}

// WaitForOutcome returns the finish reason or error code with which the stream
// ends, or the text of any other error.
func (r *Reader) WaitForOutcome() string {
	r.Session.scenario.T.Helper()
	for !r.HasEnded() {
		// Only an unpaced stream has this many events within the timeout.
		r.Session.scenario.WaitForEvents(EndlessTurn/2, r)
	}
	if failure, isFailure := errors.AsType[*client.Error](r.err); isFailure {
		return failure.Code
	} else if r.done == nil {
		return fmt.Sprint(r.err)
	}
	return r.done.FinishReason
}

// ExpectOutcome ends the test unless WaitForOutcome returns one of expected.
func (r *Reader) ExpectOutcome(expected ...string) {
	r.Session.scenario.T.Helper()
	if outcome := r.WaitForOutcome(); !slices.Contains(expected, outcome) {
		r.Session.scenario.T.Fatalf("%s ended with %q after event %d, expected %q", r.Session.ID, outcome, r.GetLastEventID(), expected)
	}
}
