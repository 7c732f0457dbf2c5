package acceptance

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	retryInterval = 200 * time.Millisecond
	retryTimeout  = 90 * time.Second
)

var (
	models         = []string{"fake", "fake-random"}
	sessionCounter atomic.Uint64
)

// session is a client's view of a session. It runs one turn at a time.
type session struct {
	cluster           *cluster
	id, model, apiKey string
	seed              uint64
	verifier          *verifier
	lastEventID       atomic.Int64
}

type sessionStatus struct {
	ID, State, Owner, Standby, Protection string
	CompleteCopies                        int `json:"complete_copies"`
	Buddies                               []string
	Epoch                                 int
	SameRack                              bool  `json:"same_rack"`
	LastEventID                           int64 `json:"last_event_id"`
	ContextTokens                         int   `json:"context_tokens"`
}

// turn verifies the events of one turn. Its results are valid once done closes.
type turn struct {
	session                              *session
	request                              request
	after                                int64
	inputTokens, outputTokens, maxTokens int
	readDelay                            time.Duration
	accepted, done                       chan struct{}
	body                                 strings.Builder
	outcome                              string // A finish reason, an error code or "invalid_event".
}

// newSession alternates between the two models.
func (c *cluster) newSession() *session {
	number := sessionCounter.Add(1)
	seed := number * 0x9e3779b97f4a7c15
	s := &session{
		cluster: c, id: fmt.Sprintf("session-%d", number), model: models[number%2], seed: seed,
		verifier: newVerifier(seed, int(c.getNumericFlag("--block-size", defaultBlockSize))),
	}
	s.verifier.isHybrid = slices.Contains(c.flags, "hybrid")
	return s
}

func (s *session) buildRequest(method, suffix string) request {
	return request{method: method, path: "/v1/sessions/" + s.id + suffix, apiKey: s.apiKey}
}

func (s *session) sendRequest(method, suffix string) *response {
	return s.cluster.retryRequest(s.buildRequest(method, suffix))
}

func (s *session) getStatus() sessionStatus {
	r := s.sendRequest("GET", "")
	s.cluster.expectResponse(r, 200, "")
	return decodeJSON[sessionStatus](s.cluster, r.body)
}

// deleteSession accepts 404, because an attempt that failed may have had effect.
func (s *session) deleteSession() {
	if r := s.sendRequest("DELETE", ""); r.Status != 404 {
		s.cluster.expectResponse(r, 204, "")
	}
	s.cluster.expectResponse(s.sendRequest("GET", ""), 404, "not_found")
}

func (s *session) newTurn(input string, maxTokens int) *turn {
	u := &turn{session: s, request: s.buildRequest("POST", "/turns"), after: s.lastEventID.Load(), maxTokens: maxTokens, accepted: make(chan struct{}), done: make(chan struct{})}
	u.request.assignRequestID()
	u.inputTokens = s.verifier.appendInput(input)
	if u.after == 0 {
		u.request.path = "/v1/sessions"
		u.request.body = encodeJSON(object{"id": s.id, "model": s.model, "prompt": input, "max_tokens": maxTokens, "seed": s.seed})
	} else {
		u.request.body = encodeJSON(object{"after": u.after, "input": input, "max_tokens": maxTokens})
	}
	return u
}

// runTurn streams a whole turn and expects it to reach maxTokens.
func (s *session) runTurn(input string, maxTokens int) *turn {
	s.cluster.t.Helper()
	u := s.startTurn(input, maxTokens)
	u.expectOutcome("length")
	return u
}

// startTurn returns after the turn's first event or its failure.
func (s *session) startTurn(input string, maxTokens int) *turn {
	u := s.newTurn(input, maxTokens)
	u.startStream()
	return u
}

func (u *turn) startStream() {
	go u.streamEvents()
	select {
	case <-u.accepted:
	case <-u.done:
	}
}

// startIfAdmitted sends the request once, and streams the turn unless it is refused.
func (u *turn) startIfAdmitted() bool {
	q := u.request
	q.handleEvent = func(string) bool { return false }
	if u.session.cluster.sendRequest(q).Status != 200 {
		return false
	}
	u.startStream()
	return true
}

// streamEvents repeats the POST until it succeeds, and then resumes by event ID.
func (u *turn) streamEvents() {
	defer close(u.done)
	defer u.recordUsage()
	s, q := u.session, u.request
	for deadline := time.Now().Add(retryTimeout); s.cluster.t.Context().Err() == nil; time.Sleep(retryInterval) {
		q.handleEvent = u.verifyEvent
		r := s.cluster.sendRequest(q)
		if r.EventCount > 0 {
			deadline = time.Now().Add(retryTimeout)
		}
		if u.outcome != "" {
			return
		}
		if !r.isRetryable() || time.Now().After(deadline) {
			u.outcome = r.Error.Code
			return
		}
		if r.Status == 200 {
			q = s.buildRequest("GET", "/events")
			q.header = map[string]string{"Last-Event-ID": strconv.FormatInt(s.lastEventID.Load(), 10)}
		}
	}
}

// recordUsage skips turns that may not have started.
func (u *turn) recordUsage() {
	isInterrupted := u.outputTokens > 0 && slices.Contains([]string{"session_lost", "protection_lost", "session_deleted"}, u.outcome)
	if u.request.method == "POST" && (u.outcome == "length" || u.outcome == "cancelled" || isInterrupted) {
		u.session.cluster.expectUsage(u.request, usageRecord{Outcome: u.outcome, InputTokens: u.inputTokens, CachedTokens: unknownCount, OutputTokens: u.outputTokens, maxTokens: u.maxTokens})
	}
}

// verifyEvent compares event with the only bytes that may come next.
func (u *turn) verifyEvent(event string) bool {
	s := u.session
	id, isAfterDone := s.lastEventID.Load()+1, u.outcome != ""
	var expected string
	if _, data, isToken := strings.Cut(event, `data: {"token":`); isToken {
		token := s.verifier.sampleToken()
		if s.model == "fake-random" {
			digits, _, _ := strings.Cut(data, ",")
			delivered, _ := strconv.ParseUint(digits, 10, 32)
			token = uint32(delivered)&0xffff0000 | token&0xffff
		}
		s.verifier.appendToken(token)
		u.outputTokens++
		expected = fmt.Sprintf("id: %d\nevent: token\ndata: {\"token\":%d,\"text\":%s}\n\n", id, token, encodeJSON(formatToken(token)))
	} else {
		if u.outcome = "length"; u.outputTokens < u.maxTokens {
			u.outcome = "cancelled"
		}
		expected = fmt.Sprintf("id: %d\nevent: done\ndata: {\"finish_reason\":%q,\"input_tokens\":%d,\"output_tokens\":%d,\"context_tokens\":%d}\n\n",
			id, u.outcome, u.inputTokens, u.outputTokens, s.verifier.tokenCount)
	}
	if event != expected || isAfterDone || u.outputTokens > u.maxTokens {
		s.cluster.t.Errorf("%s (%s, max_tokens %d): event is %q, expected %q", s.id, s.model, u.maxTokens, event, expected)
		u.outcome = "invalid_event"
		return false
	}
	u.body.WriteString(event)
	if s.lastEventID.Store(id); id == u.after+1 {
		close(u.accepted)
	}
	time.Sleep(u.readDelay)
	return true
}

// expectOutcome waits for the end of the turn.
func (u *turn) expectOutcome(outcomes ...string) bool {
	u.session.cluster.t.Helper()
	<-u.done
	for _, outcome := range outcomes {
		if u.outcome == outcome {
			return true
		}
	}
	u.session.cluster.t.Errorf("%s: turn after %d ended at event %d with %q, expected one of %q", u.session.id, u.after, u.session.lastEventID.Load(), u.outcome, outcomes)
	return false
}

// expectSameBytes compares another reader's response with the finished turn.
func (u *turn) expectSameBytes(r *response) {
	u.session.cluster.t.Helper()
	if <-u.done; r.body != u.body.String() {
		u.session.cluster.t.Errorf("%s: second reader's %d bytes differ from the first reader's %d: %s", u.session.id, len(r.body), u.body.Len(), encodeJSON(r.exchange))
	}
}

// waitForProgress waits for events that were not yet in transit.
func (s *session) waitForProgress() {
	s.cluster.t.Helper()
	target := s.lastEventID.Load() + 10
	waitUntil(s.cluster.t, 10*time.Second, s.id+" delivers 10 events", func() bool { return s.lastEventID.Load() >= target })
}
