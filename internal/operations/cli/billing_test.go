package cli

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
)

// testTraceParent is the traceparent header of every eventReader's request.
const testTraceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

// eventReader counts the tokens of one session, whose request ID is "request-" and its ID.
type eventReader struct {
	t          *testing.T
	sessionID  string
	body       io.Closer
	lines      *bufio.Scanner
	tokenCount int
}

func startReader(t *testing.T, gateway *cluster.Member, sessionID string, maxTokens int) *eventReader {
	reader := &eventReader{t: t, sessionID: sessionID}
	reader.openStream(http.MethodPost, gateway.URL+"/v1/sessions",
		fmt.Sprintf(`{"id":%q,"model":"fake-random","prompt":"12345678","max_tokens":%d}`, sessionID, maxTokens))
	reader.readUntil(3)
	return reader
}

func (r *eventReader) sendRequest(method, url, body string) io.ReadCloser {
	r.t.Helper()
	request, err := http.NewRequestWithContext(r.t.Context(), method, url, strings.NewReader(body))
	requireNoError(r.t, err)
	request.Header = http.Header{"X-Api-Key": {testAPIKey}, "X-Request-Id": {"request-" + r.sessionID}, "Traceparent": {testTraceParent}}
	response, err := http.DefaultClient.Do(request)
	requireNoError(r.t, err)
	if response.StatusCode/100 != 2 {
		r.t.Fatalf("%s %s: status is %s", method, url, response.Status)
	}
	return response.Body
}

func (r *eventReader) openStream(method, url, body string) {
	stream := r.sendRequest(method, url, body)
	r.body = stream
	r.lines = bufio.NewScanner(stream)
}

// readUntil also returns at the end of the stream.
func (r *eventReader) readUntil(tokenCount int) {
	for r.tokenCount < tokenCount && r.lines.Scan() {
		if r.lines.Text() == "event: token" {
			r.tokenCount++
		}
	}
}

// listReplicas returns the owner, the buddies and the standby, in that order.
func (r *eventReader) listReplicas(local *cluster.Cluster) (members []*cluster.Member) {
	var status struct {
		Owner, Standby string
		Buddies        []string
	}
	requireNoError(r.t, json.NewDecoder(r.sendRequest(http.MethodGet, local.Gateways[0].URL+"/v1/sessions/"+r.sessionID, "")).Decode(&status))
	for _, name := range slices.Concat([]string{status.Owner}, status.Buddies, strings.Fields(status.Standby)) {
		member, err := local.FindMember(name)
		requireNoError(r.t, err)
		members = append(members, member)
	}
	return members
}

func fetchMetrics(t *testing.T, members ...*cluster.Member) (text string) {
	for _, member := range members {
		response, err := http.Get(member.AdminURL + "/metrics")
		requireNoError(t, err)
		content, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		text += string(content)
	}
	return text
}

func TestUsageMatchesDoneEvents(t *testing.T) {
	t.Parallel()
	const endless = 100_000
	keysPath := t.TempDir() + "/keys.txt"
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme\n"), 0o600))
	directory := t.TempDir()
	_, local := launchCluster(t, directory, "--nodes=4", "--gateways=2", "--block-size=16", "--log-level=error", "--api-keys", keysPath)
	gateway := local.Gateways[0]
	sessionsURL := gateway.URL + "/v1/sessions/"
	waitForRecord := func(reader *eventReader, outcome string) (outputTokens int) {
		t.Helper()
		line := waitForOnlyLine(t, directory, "request-"+reader.sessionID)
		if line.Tenant != "acme" || line.Session != reader.sessionID || line.Model != "fake-random" || line.Outcome != outcome || line.InputTokens != 2 {
			t.Errorf("the record of %s is %+v, expected the outcome %s and 2 input tokens of acme and fake-random", reader.sessionID, line, outcome)
		}
		return line.OutputTokens
	}
	expectExactRecord := func(reader *eventReader, outcome string) {
		t.Helper()
		reader.readUntil(endless)
		if outputTokens := waitForRecord(reader, outcome); outputTokens != reader.tokenCount {
			t.Errorf("the record of %s has %d output tokens, and its client received %d", reader.sessionID, outputTokens, reader.tokenCount)
		}
	}

	replayed := startReader(t, gateway, "replayed", 5)
	startReader(t, local.Gateways[1], "replayed", 5).readUntil(endless)
	expectExactRecord(replayed, "length")
	requireContains(t, fetchMetrics(t, local.Nodes...), `tandem_usage_tokens_total{model="fake-random",tenant="acme",type="output"} 5`)
	requireContains(t, fetchMetrics(t, gateway), `tandem_gateway_time_to_first_token_seconds_count{model="fake-random",tenant="acme"} 1`,
		`tandem_gateway_delivered_tokens_total{model="fake-random",tenant="acme"} 5`)

	cancelled := startReader(t, gateway, "cancelled", endless)
	cancelled.sendRequest(http.MethodPost, sessionsURL+"cancelled/cancel", "")
	expectExactRecord(cancelled, "cancelled")

	deleted := startReader(t, gateway, "deleted", endless)
	deleted.sendRequest(http.MethodDelete, sessionsURL+"deleted", "")
	deleted.readUntil(endless)
	if outputTokens := waitForRecord(deleted, "cancelled"); outputTokens < deleted.tokenCount {
		t.Errorf("the deleted turn's record has %d output tokens, and its client received %d", outputTokens, deleted.tokenCount)
	}

	resumed := startReader(t, local.Gateways[1], "resumed", 80)
	requireNoError(t, local.Signal(local.Gateways[1], syscall.SIGKILL))
	requireNoError(t, local.Signal(resumed.listReplicas(local)[0], syscall.SIGKILL))
	resumed.readUntil(endless)
	waitForRecord(resumed, "length") // It exists without any client.
	resumed.openStream(http.MethodGet, fmt.Sprint(sessionsURL, "resumed/events?after=", resumed.tokenCount), "")
	expectExactRecord(resumed, "length")

	lost := startReader(t, gateway, "lost", endless)
	abandoned := startReader(t, gateway, "abandoned", endless)
	abandoned.body.Close()
	lost.readUntil(10)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range local.Nodes {
			_ = local.Signal(node, signal) // One is dead already.
		}
	}
	lost.readUntil(endless)
	for _, requestID := range []string{"request-lost", "request-abandoned"} {
		if lines := listBilledLines(t, directory, requestID); len(lines) > 0 {
			t.Errorf("%s is billed as %+v, expected a lost turn to be free", requestID, lines)
		}
	}
	expectExactRecord(replayed, "length")
}

// startUnstreamedCompletion returns once the turn has a token. The channel receives the response's body.
func startUnstreamedCompletion(t *testing.T, c *observedCluster) <-chan string {
	bodies := make(chan string, 1)
	go func() {
		const request = `{"model":"fake","max_tokens":10000,"messages":[{"role":"user","content":"Hello"}]}`
		response, err := http.Post(c.Gateways[0].URL+"/v1/chat/completions", "application/json", strings.NewReader(request))
		if err != nil {
			bodies <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // A truncated body fails the comparison below.
		bodies <- string(body)
	}()
	waitUntil(t, "the gateway has received a token", func() bool {
		return !strings.Contains(fetchMetrics(t, c.Gateways[0]), "tandem_gateway_events_total 0\n")
	})
	return bodies
}

// expectNoUsage drains the running members, which write all their records before they exit.
func expectNoUsage(t *testing.T, c *observedCluster) {
	for _, member := range slices.Concat(c.Gateways, c.Nodes) {
		_ = c.Signal(member, syscall.SIGTERM) // It may be dead already.
		waitUntil(t, member.Name+" has exited", func() bool { return !c.IsRunning(member) })
		content, err := os.ReadFile(member.LogPath)
		requireNoError(t, err)
		if bytes.Contains(content, []byte(`"msg":"usage"`)) {
			t.Errorf("%s has written a usage record, expected none", member.Name)
		}
	}
}

// TestUnreachableTurnIsFree freezes the nodes until the client has got an error.
func TestUnreachableTurnIsFree(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	bodies := startUnstreamedCompletion(t, c)
	for _, node := range c.Nodes {
		requireNoError(t, c.Signal(node, syscall.SIGSTOP))
		t.Cleanup(func() { _ = c.Signal(node, syscall.SIGKILL) }) // It has exited unless the test failed.
	}
	stopwatch := hoststall.Start()
	requireContains(t, <-bodies, "session_unavailable")
	if delay, limit := stopwatch.Elapsed(), 2*7500*time.Millisecond; delay >= limit {
		t.Errorf("the error arrived after %v, expected less than two timeouts of %v together", delay, limit)
	}
	for _, node := range c.Nodes {
		requireNoError(t, c.Signal(node, syscall.SIGCONT))
	}
	waitUntil(t, "the turn has ended", func() bool {
		return strings.Count(fetchMetrics(t, c.Nodes...), "tandem_node_sessions_generating 0\n") == 2
	})
	expectNoUsage(t, c)
}

// TestUndeliveredOutputIsNotBilled ends a completion without a stream with protection_lost, so its
// client receives an error and no token.
func TestUndeliveredOutputIsNotBilled(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	bodies := startUnstreamedCompletion(t, c)
	requireNoError(t, c.Signal(c.Nodes[0], syscall.SIGKILL))
	requireContains(t, <-bodies, "protection_lost")
	expectNoUsage(t, c)
}

func TestFailoverIsTracedAndCounted(t *testing.T) {
	var spans sync.Map // by name
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var export collector.ExportTraceServiceRequest
		body, _ := io.ReadAll(request.Body)
		_ = proto.Unmarshal(body, &export) // A killed member may send a part.
		for _, resource := range export.ResourceSpans {
			for _, span := range resource.ScopeSpans[0].Spans {
				spans.Store(span.Name, span)
			}
		}
	}))
	t.Cleanup(endpoint.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", endpoint.URL)
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "20")
	expectSpan := func(name, parentID string) (spanID string) {
		t.Helper()
		var span *tracepb.Span
		waitUntil(t, "the span "+name+" has arrived", func() bool {
			stored, found := spans.Load(name)
			span, _ = stored.(*tracepb.Span)
			return found
		})
		if actual, expected := fmt.Sprintf("%x-%x", span.TraceId, span.ParentSpanId), strings.Split(testTraceParent, "-")[1]+"-"+parentID; actual != expected {
			t.Errorf("the parent of %s is %s, expected %s", name, actual, expected)
		}
		return hex.EncodeToString(span.SpanId)
	}

	_, local := launchCluster(t, t.TempDir(), "--nodes=3", "--block-size=16")
	replicas := startReader(t, local.Gateways[0], "traced", 100_000).listReplicas(local)
	admissionID := expectSpan("admission", strings.Split(testTraceParent, "-")[2])
	expectSpan("prefill", admissionID)
	requireContains(t, fetchMetrics(t, replicas[1]), fmt.Sprintf(`tandem_node_peer_failovers_total{cause="owner_crashed",peer=%q} 0`, replicas[0].Name))
	requireNoError(t, local.Signal(replicas[0], syscall.SIGKILL))
	expectSpan("failover", admissionID)
}
