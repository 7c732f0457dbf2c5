package acceptance

import (
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestStatusCodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes 2 --gateways 2 --max-context-tokens 1000")
	const create, existing = "/v1/sessions", "/v1/sessions/a"
	buildBody := func(fields string) string { return `{"model":"fake","prompt":"Hello",` + fields + `}` }
	for _, step := range []struct {
		method, path, body, lastEventID string
		status                          int
		code                            string
		eventCount                      int
	}{
		{"POST", create, buildBody(`"id":"a","max_tokens":3`), "", 200, "", 4},
		{"POST", create, buildBody(`"max_tokens":3, "seed":0, "id":"a"`), "", 200, "", 4},
		{"POST", create, buildBody(`"id":"a","max_tokens":4`), "", 409, "conflict", 0},
		{"POST", create, buildBody(`"id":"a","max_tokens":3,"seed":1`), "", 409, "conflict", 0},
		{"POST", create, `{"id":"a","model":"fake","prompt":"Hello\u0000","max_tokens":3}`, "", 409, "conflict", 0},
		{"POST", create, `{"id":"a","model":"fake-random","prompt":"Hello","max_tokens":3}`, "", 409, "conflict", 0},
		{"POST", create, buildBody(`"id":null,"max_tokens":1,"seed":18446744073709551615`), "", 200, "", 2},
		{"POST", create, buildBody(`"max_tokens":1,"id":"` + strings.Repeat("-", 128) + `"`), "", 200, "", 2},
		{"POST", create, buildBody(`"max_tokens":1,"id":"` + strings.Repeat("-", 129) + `"`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":1,"id":""`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":1,"id":"a.b"`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":0`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":1.5`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":1,"seed":-1`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":1,"unknown":1`), "", 400, "invalid_request", 0},
		{"POST", create, buildBody(`"max_tokens":1`) + "{}", "", 400, "invalid_request", 0},
		{"POST", create, `{"model":"fake","max_tokens":1}`, "", 400, "invalid_request", 0},
		{"POST", create, "", "", 400, "invalid_request", 0},
		{"POST", create, `{"model":"other","prompt":"","max_tokens":1}`, "", 400, "model_not_found", 0},
		{"POST", create, buildBody(`"max_tokens":999`), "", 413, "context_too_large", 0},
		{"POST", create, buildBody(`"max_tokens":4294967297`), "", 413, "context_too_large", 0},
		{"POST", create, buildBody(`"max_tokens":9223372036854775807`), "", 413, "context_too_large", 0},
		{"POST", existing + "/turns", `{"after":3,"input":"","max_tokens":2}`, "", 409, "conflict", 0},
		{"POST", existing + "/turns", `{"after":5,"input":"","max_tokens":2}`, "", 409, "conflict", 0},
		{"POST", existing + "/turns", `{"after":0,"input":"Hello","max_tokens":3}`, "", 409, "conflict", 0},
		{"POST", existing + "/turns", `{"after":4,"max_tokens":2}`, "", 400, "invalid_request", 0},
		{"POST", existing + "/turns", `{"after":4,"input":"","max_tokens":996}`, "", 413, "context_too_large", 0},
		{"POST", existing + "/turns", `{"after":4,"input":"","max_tokens":2}`, "", 200, "", 3},
		{"POST", existing + "/turns", `{"after":4,"input":"","max_tokens":2}`, "", 200, "", 3},
		{"POST", existing + "/turns", `{"after":4,"input":"x","max_tokens":2}`, "", 409, "conflict", 0},
		{"GET", existing + "/events", "", "", 200, "", 4},
		{"GET", existing + "/events?after=3", "", "", 200, "", 1},
		{"GET", existing + "/events?after=99", "", "4", 200, "", 3},
		{"GET", existing + "/events?after=0", "", "7", 204, "", 0},
		{"GET", existing + "/events", "", "8", 400, "invalid_request", 0},
		{"GET", existing + "/events", "", "18446744073709551615", 400, "invalid_request", 0},
		{"GET", existing + "/events?after=-1", "", "", 400, "invalid_request", 0},
		{"POST", existing + "/cancel", "", "", 200, "", 0},
		{"POST", existing + "/cancel?after=x", "", "", 400, "invalid_request", 0},
		{"PUT", existing, "", "", 405, "method_not_allowed", 0},
		{"DELETE", existing, "", "", 204, "", 0},
		{"DELETE", existing, "", "", 404, "not_found", 0},
		{"GET", existing, "", "", 404, "not_found", 0},
		{"GET", existing + "/events", "", "", 404, "not_found", 0},
		{"POST", existing + "/cancel", "", "", 404, "not_found", 0},
		{"POST", existing + "/turns", `{"after":7,"input":"","max_tokens":2}`, "", 404, "not_found", 0},
		{"POST", create, buildBody(`"id":"a","max_tokens":4`), "", 200, "", 5},
		{"GET", "/v1/models/fake-random", "", "", 200, "", 0},
		{"POST", "/v1/responses", `{"model":"other","input":"x"}`, "", 404, "model_not_found", 0},
		{"POST", "/v1/responses", `{"model":"fake","input":"x"}`, "", 400, "context_length_exceeded", 0},
		{"POST", "/v1/responses", `{"model":"fake","input":"x","max_output_tokens":2}`, "", 200, "", 0},
		{"POST", "/v1/chat/completions", `{"model":"fake","messages":[{"role":"user","content":"x"}],"max_tokens":2}`, "", 200, "", 0},
		{"POST", "/v1/chat/completions", `{"model":"fake","messages":[{"role":"user","content":"x"}],"best_of":2}`, "", 400, "invalid_request", 0},
	} {
		q := request{method: step.method, path: step.path, body: step.body}
		if step.lastEventID != "" {
			q.header = map[string]string{"Last-Event-ID": step.lastEventID}
		}
		r := c.sendRequest(q)
		c.expectResponse(r, step.status, step.code)
		expectEqual(t, "event count of "+r.Request, r.EventCount, step.eventCount)
		if r.Status == 200 && q.body != "" && r.header.Get("Tandem-Session-Id") == "" {
			t.Errorf("%s: response lacks Tandem-Session-Id", r.Request)
		}
	}
	c.expectResponse(c.sendRequest(request{method: "GET", path: existing, header: map[string]string{"Origin": "https://example.com"}}), 403, "forbidden_origin")
}

// TestConflictingRequests sends different creates of one ID, and then different
// turns, to all gateways at once. Exactly one of each may succeed.
func TestConflictingRequests(t *testing.T) {
	requireLongRun(t)
	sendConflictingRequests := func(w *worker) {
		s := w.newSession()
		defer s.deleteSession()
		for _, template := range []request{
			{path: "/v1/sessions", body: `{"id":"` + s.id + `","model":"fake-random","prompt":"%d","max_tokens":3}`},
			{path: "/v1/sessions/" + s.id + "/turns", body: `{"after":4,"input":"%d","max_tokens":3}`},
		} {
			statuses := make(chan int)
			for index, gateway := range w.cluster.Gateways {
				go func() {
					statuses <- w.cluster.retryRequest(request{method: "POST", path: template.path, body: fmt.Sprintf(template.body, index), gateway: gateway}).Status
				}()
			}
			expectEqual(t, "sum of three statuses of "+s.id, <-statuses+<-statuses+<-statuses, 200+409+409)
		}
	}
	scenario{flags: "--gateways 3", clientCount: 20, workloads: []workload{sendConflictingRequests}, faults: rackFaults}.runScenario(t)
}

func TestSessionTimeouts(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--idle-timeout 5s")
	abandoned := c.newSession()
	u := abandoned.newTurn("", 4000)
	q := u.request
	q.handleEvent = func(string) bool { return false }
	disconnectTime := c.sendRequest(q).End

	idle := c.newSession()
	idle.runTurn("", 1)
	time.Sleep(4 * time.Second)
	expectEqual(t, "state before --idle-timeout", idle.getStatus().State, "idle")
	time.Sleep(3 * time.Second)
	c.expectResponse(idle.sendRequest("GET", ""), 404, "not_found")

	time.Sleep(time.Until(disconnectTime.Add(58 * time.Second)))
	expectEqual(t, "state after 58 s without a reader", abandoned.getStatus().State, "generating")
	time.Sleep(4 * time.Second)
	u.streamEvents()
	u.expectOutcome("cancelled")
}

func TestConnectionTimeouts(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 2")
	const head = "POST /v1/sessions HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
	for _, step := range []struct {
		sent, expectedPrefix string
		delay                time.Duration
	}{
		{"GET /readyz HTTP/1.0\r\n\r\n", "HTTP/1.0 200", 0},
		{head + "Padding: " + strings.Repeat("x", 40<<10) + "\r\n\r\n", "HTTP/1.1 431", 0},
		{head + "Content-Length: 26214401\r\n\r\n", "HTTP/1.1 413", 0},
		{head, "", 10 * time.Second},
		{head + "Content-Length: 10\r\n\r\n{", "HTTP/1.1 408", time.Minute},
	} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(c.Gateways[0].URL, "http://"))
		requireNoError(t, err)
		start := time.Now()
		requireNoError(t, connection.SetDeadline(start.Add(step.delay+5*time.Second)))
		_, err = io.WriteString(connection, step.sent)
		requireNoError(t, err)
		received, err := io.ReadAll(io.LimitReader(connection, int64(len("HTTP/1.1 200"))))
		requireNoError(t, err)
		connection.Close()
		expectEqual(t, "status line", string(received), step.expectedPrefix)
		expectEqual(t, "delay", time.Since(start).Round(5*time.Second), step.delay)
	}
}

func TestIdleConnection(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 2")
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.Gateways[0].URL, "http://"))
	requireNoError(t, err)
	defer connection.Close()
	start := time.Now()
	requireNoError(t, connection.SetDeadline(start.Add(130*time.Second)))
	_, err = io.WriteString(connection, "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	requireNoError(t, err)
	_, _ = io.Copy(io.Discard, connection)
	expectEqual(t, "lifetime of an idle connection", time.Since(start).Round(5*time.Second), 2*time.Minute)
}

// TestNextTurnPriority fills the stream slots with new sessions. An idle session's
// next turn must still be admitted.
func TestNextTurnPriority(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--queue-timeout 0 --nodes 3 --max-streams 64 --block-size 16")
	idleTurns := c.startStreams(20, 1)
	for admittedCount, refusalCount := 0, 0; refusalCount < 20; {
		q := c.newSession().newTurn("", 4000).request
		q.handleEvent = func(string) bool { return false }
		if r := c.sendRequest(q); r.Status != 200 {
			c.expectResponse(r, 503, "no_capacity")
			refusalCount++
		} else if admittedCount++; admittedCount > 3*64 {
			t.Fatalf("%d sessions were admitted with --max-streams 64", admittedCount)
		}
	}
	for _, u := range idleTurns {
		u.expectOutcome("length")
		c.expectResponse(c.sendRequest(u.session.newTurn("next", 1).request), 200, "")
	}
}

// TestFailureDuringPrefill kills the owner after 6 s of an 11 s prefill.
func TestFailureDuringPrefill(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3 --prefill-rate 100")
	s := c.newSession()
	u := s.newTurn(generatePrompt(1100), 20)
	go u.streamEvents()
	time.Sleep(6 * time.Second)
	c.sendSignal(syscall.SIGKILL, c.findNodes(s.getStatus().Owner)...)
	u.expectOutcome("length")
	e := c.exchanges[len(c.exchanges)-1]
	expectEqual(t, "keep-alive count", e.KeepAliveCount, 2)
	if e.FirstTokenDelay < 10*time.Second || e.FirstTokenDelay > 11*time.Second+pauseLimit {
		t.Errorf("first token after %v, expected 10 s to 14 s", e.FirstTokenDelay)
	}
	c.checkRecord()
}

// TestLargestContext fills a context with one prompt, whose status must meet pauseLimit.
func TestLargestContext(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{
		"one_buddy": "--block-size 4096", "two_buddies": "--block-size 1024 --buddies 2", "log_only_standbys": "--block-size 1024 --log-only-standbys",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--instant-prompts "+flags)
			stopMonitor := c.startMonitor()
			defer func() { c.checkLinkBudget("metrics", stopMonitor()) }()
			defer c.checkRecord("context_too_large")
			s := c.newSession()
			u := s.startTurn(strings.Repeat("\x01", 4*(1048576-400)), 400)
			c.sendSignal(syscall.SIGKILL, c.findNodes(s.getStatus().Owner)...)
			u.expectOutcome("length")
			expectEqual(t, "context_tokens", s.getStatus().ContextTokens, 1048576)
			c.expectResponse(c.sendRequest(s.newTurn("", 1).request), 413, "context_too_large")
		})
	}
}

// TestStalledReader stops reading until the socket's buffers are full.
func TestStalledReader(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--token-rate 0 --block-size 16")
	s := c.newSession()
	u := s.newTurn("", 300000)
	q := u.request
	q.handleEvent = func(event string) bool {
		if s.lastEventID.Load() == 1 {
			waitUntil(t, 55*time.Second, "the turn ends without its reader", func() bool { return s.getStatus().State == "idle" })
			c.sendSignal(syscall.SIGKILL, c.findNodes(s.getStatus().Owner)...)
		}
		return u.verifyEvent(event)
	}
	c.sendRequest(q)
	expectEqual(t, "outcome", u.outcome, "length")
	c.checkRecord()
}

// TestWriteTimeout stops reading for more than 60 s after the buffers have filled.
// The gateway must close the connection, and the client must be able to resume.
func TestWriteTimeout(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 2 --token-rate 0 --block-size 16")
	s := c.newSession()
	u := s.newTurn("", 200000)
	q := u.request
	q.handleEvent = func(event string) bool {
		if s.lastEventID.Load() == 1 {
			waitUntil(t, 55*time.Second, "the turn ends without its reader", func() bool { return s.getStatus().State == "idle" })
			time.Sleep(63 * time.Second)
		}
		return u.verifyEvent(event)
	}
	if r := c.sendRequest(q); r.TransportError == "" {
		t.Fatalf("expected a closed connection: %s", encodeJSON(r.exchange))
	}
	u.request = s.buildRequest("GET", fmt.Sprint("/events?after=", s.lastEventID.Load()))
	u.streamEvents()
	u.expectOutcome("length")
}
