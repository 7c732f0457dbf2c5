package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const testBlockSize = 256

// mockGateway serves correct streams, unless a test intercepts them.
type mockGateway struct {
	// interceptRequest reports whether it has answered the request.
	interceptRequest func(http.ResponseWriter, *http.Request) bool
	// rewriteEvent returns what is sent instead of event 5 in the response to a POST.
	rewriteEvent func(event string) string

	mutex    sync.Mutex
	sessions map[string]*mockSession
}

type mockSession struct {
	model  *fake.Verifier
	events []string
}

func (s *mockSession) appendEvent(name string, data any) {
	encoded, _ := json.Marshal(data)
	s.events = append(s.events, fmt.Sprintf("id: %d\nevent: %s\ndata: %s\n\n", len(s.events)+1, name, encoded))
}

func (g *mockGateway) applyRequest(request *http.Request) (id string, events []string, exists bool) {
	body := struct {
		client.CreateRequest
		After int
		Input string
	}{}
	body.ID, _, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/sessions/"), "/")
	body.After, _ = strconv.Atoi(request.URL.Query().Get("after"))
	_ = json.NewDecoder(request.Body).Decode(&body)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if body.Model != "" {
		g.sessions[body.ID] = &mockSession{model: fake.NewVerifier(body.Model, body.Seed, testBlockSize)}
	}
	s := g.sessions[body.ID]
	switch {
	case s == nil:
		return "", nil, false
	case request.Method == http.MethodDelete:
		delete(g.sessions, body.ID)
		return "", nil, true
	case request.Method == http.MethodPost:
		inputTokens := s.model.AppendInput(body.Prompt + body.Input)
		for range body.MaxTokens {
			event := client.Event{Token: s.model.PredictToken()}
			event.Text = string(fake.AppendText(nil, event.Token))
			_ = s.model.CheckToken(event.Token, event.Text)
			s.appendEvent("token", event)
		}
		s.appendEvent("done", client.Done{FinishReason: "length", InputTokens: inputTokens, OutputTokens: body.MaxTokens, ContextTokens: s.model.CountTokens()})
	}
	return body.ID, s.events[body.After:], true
}

func (g *mockGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if g.interceptRequest != nil && g.interceptRequest(writer, request) {
		return
	}
	id, events, exists := g.applyRequest(request)
	if !exists {
		http.Error(writer, formatError("not_found", false), http.StatusNotFound)
		return
	}
	writer.Header().Set("Tandem-Session-Id", id)
	for _, event := range events {
		if g.rewriteEvent != nil && request.Method == http.MethodPost && strings.HasPrefix(event, "id: 5\n") {
			event = g.rewriteEvent(event)
		}
		_, _ = io.WriteString(writer, event)
		writer.(http.Flusher).Flush()
		if !sleep(request.Context(), time.Millisecond) {
			return
		}
	}
}

func formatError(code string, retryable bool) string {
	return fmt.Sprintf(`{"error":{"code":%q,"retryable":%t}}`, code, retryable)
}

func newTestConfig() Config {
	return Config{
		Workload: workload.Spec{Name: workload.Steady, PromptTokens: 100, MaxTokens: 8, TurnCount: 2, MaxContextTokens: 1 << 20, TenantCount: 1},
		APIs:     []string{APISession}, Models: []string{fake.Model, fake.RandomModel},
		BlockSize: testBlockSize, StreamCount: 3, FloodTokens: 1000, IdleTokens: 100,
		StartRate: 1000, Duration: 500 * time.Millisecond, WaitTimeout: 10 * time.Second, Progress: io.Discard,
	}
}

// runOnMock also checks that the run fails in exactly the expected ways and deletes its sessions.
func runOnMock(t *testing.T, gateway *mockGateway, config Config, expected ...failureKind) *report.Report {
	t.Helper()
	gateway.sessions = map[string]*mockSession{}
	server := httptest.NewServer(gateway)
	config.GatewayURLs = []string{server.URL}
	result, err := Run(t.Context(), config)
	server.Close()
	if err != nil {
		t.Fatal(err)
	}
	if actual := slices.Sorted(maps.Keys(result.Failures)); fmt.Sprint(actual) != fmt.Sprint(expected) || result.Summary.Passed != (len(expected) == 0) {
		t.Errorf("failures are %q, expected %v", result.FailureSamples, expected)
	}
	if len(gateway.sessions) > 0 {
		t.Errorf("%d sessions were not deleted", len(gateway.sessions))
	}
	return result
}

func TestCorrectStreamsPass(t *testing.T) {
	config := newTestConfig()
	config.Workload.IsHeavyTailed, config.Workload.TurnCount, config.IdleCount, config.FloodCount, config.Duration = true, 10, 2, 1, time.Second
	result := runOnMock(t, new(mockGateway), config)
	for name, histogram := range map[string]*report.Histogram{"gap": &result.Gap, "later turn": &result.TurnFirstToken, "flood": &result.FloodFirstToken} {
		if histogram.ComputePercentiles().Count == 0 {
			t.Errorf("no %s was measured", name)
		}
	}
}

func TestEveryDefectFailsTheRun(t *testing.T) {
	replaceText := func(old, replacement string) func(string) string {
		return func(event string) string { return strings.Replace(event, old, replacement, 1) }
	}
	sendError := func(code string, retryable bool) func(string) string {
		return func(string) string { return "event: error\ndata: " + formatError(code, retryable) + "\n\n" }
	}
	for name, test := range map[string]struct {
		rewrite   func(string) string
		maxTokens int
		expected  failureKind
	}{
		"missing event":   {func(string) string { return "" }, 8, failureWrongOutput},
		"repeated event":  {func(event string) string { return event + event }, 8, failureWrongOutput},
		"wrong text":      {replaceText(`"text":"`, `"text":"x`), 8, failureWrongOutput},
		"wrong token":     {func(string) string { return "id: 5\nevent: token\ndata: {\"token\":0,\"text\":\"\"}\n\n" }, 8, failureWrongOutput},
		"wrong usage":     {replaceText(`"input_tokens":`, `"input_tokens":1`), 4, failureWrongOutput},
		"cancelled turn":  {replaceText("length", "cancelled"), 4, failureWrongOutput},
		"final error":     {sendError(client.CodeSessionLost, false), 8, failureLostSession},
		"retryable error": {sendError(client.CodeSessionUnavailable, true), 8, failureBrokenConnection},
		"disconnect":      {func(string) string { panic(http.ErrAbortHandler) }, 8, failureBrokenConnection},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig()
			config.Workload.MaxTokens, config.Duration = test.maxTokens, time.Second
			runOnMock(t, &mockGateway{rewriteEvent: test.rewrite}, config, test.expected)
		})
	}
}

func TestResumptionIsCountedAndReplayIsVerified(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	config := newTestConfig()
	config.AllowResume, config.Workload.MaxTokens, config.ReplayCount = true, 5000, 1
	result := runOnMock(t, &mockGateway{rewriteEvent: func(string) string { panic(http.ErrAbortHandler) }}, config)
	if result.Resumptions != int64(config.StreamCount) || len(result.Replays) != 1 || result.Replays[0].TokenCount <= 5 {
		t.Errorf("%d resumptions and the replays %v", result.Resumptions, result.Replays)
	}
}

func TestStreamThatNeverResumesIsAPause(t *testing.T) {
	config := newTestConfig()
	config.MaxPause = 200 * time.Millisecond
	runOnMock(t, &mockGateway{rewriteEvent: func(event string) string { time.Sleep(time.Second); return event }}, config, failureLongPause)
}

func TestLostIdleSessionIsDetected(t *testing.T) {
	config := newTestConfig()
	config.Workload.TurnCount, config.IdleCount = 1, 1
	runOnMock(t, &mockGateway{interceptRequest: func(writer http.ResponseWriter, request *http.Request) bool {
		isTurn := strings.HasSuffix(request.URL.Path, "/turns")
		if isTurn {
			http.Error(writer, formatError(client.CodeSessionLost, false), http.StatusGone)
		}
		return isTurn
	}}, config, failureLostSession)
}

func TestRefusals(t *testing.T) {
	for name, test := range map[string]struct {
		status       int
		retryAfter   string
		refusalCount int64
		expected     []failureKind
	}{
		"overload":            {http.StatusServiceUnavailable, "1", 1, nil},
		"missing Retry-After": {http.StatusServiceUnavailable, "", 1, []failureKind{failureInvalidResponse}},
		"invalid workload":    {http.StatusRequestEntityTooLarge, "", 0, []failureKind{failureIncompleteRun}},
	} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig()
			config.AllowRefusals = true
			var hasRefused atomic.Bool
			result := runOnMock(t, &mockGateway{interceptRequest: func(writer http.ResponseWriter, request *http.Request) bool {
				if request.Method != http.MethodPost || hasRefused.Swap(true) {
					return false
				}
				writer.Header().Set("Retry-After", test.retryAfter)
				http.Error(writer, formatError("code", true), test.status)
				return true
			}}, config, test.expected...)
			if count := result.RefusalLatency.ComputePercentiles().Count; count != test.refusalCount || result.Refusals["code"] != count {
				t.Errorf("refusals are %v with %d latencies, expected %d", result.Refusals, count, test.refusalCount)
			}
		})
	}
}

func TestRefusedRequestsKeepStartRate(t *testing.T) {
	config := newTestConfig()
	config.AllowRefusals = true
	config.StreamCount = 1
	config.StartRate = 0.001
	config.Duration = time.Second
	result := runOnMock(t, &mockGateway{interceptRequest: func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodPost {
			return false
		}
		writer.Header().Set("Retry-After", "0")
		http.Error(writer, formatError("code", true), http.StatusServiceUnavailable)
		return true
	}}, config)
	if count := result.Refusals["code"]; count < 1 || count > attemptsPerCall {
		t.Errorf("one start led to %d requests, expected 1 to %d", count, attemptsPerCall)
	}
}
