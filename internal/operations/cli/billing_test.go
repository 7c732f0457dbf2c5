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

// listReplicas returns the owner and then the buddies.
func (r *eventReader) listReplicas(local *cluster.Cluster) (members []*cluster.Member) {
	var status struct {
		Owner   string
		Buddies []string
	}
	requireNoError(r.t, json.NewDecoder(r.sendRequest(http.MethodGet, local.Gateways[0].URL+"/v1/sessions/"+r.sessionID, "")).Decode(&status))
	for _, name := range append([]string{status.Owner}, status.Buddies...) {
		member, err := local.FindMember(name)
		requireNoError(r.t, err)
		members = append(members, member)
	}
	return members
}

type usageRecord struct {
	Msg, ID, Tenant, Session, Model, Outcome string
	RequestID                                string `json:"request_id"`
	InputTokens                              int    `json:"input_tokens"`
	OutputTokens                             int    `json:"output_tokens"`
}

// readUsage returns the records of sessionID in all logs, without duplicates.
func readUsage(t *testing.T, local *cluster.Cluster, sessionID string) (records []usageRecord) {
	for _, member := range local.ListMembers() {
		content, err := os.ReadFile(member.LogPath)
		requireNoError(t, err)
		for line := range bytes.Lines(content) {
			var record usageRecord
			if json.Unmarshal(line, &record) == nil && record.Msg == "usage" && record.Session == sessionID {
				records = append(records, record)
			}
		}
	}
	slices.SortFunc(records, func(a, b usageRecord) int { return b.OutputTokens - a.OutputTokens })
	return slices.CompactFunc(records, func(a, b usageRecord) bool { return a.ID == b.ID })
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

func TestUsageMatchesWhatClientsReceived(t *testing.T) {
	t.Parallel()
	const endless = 100_000
	keysPath := t.TempDir() + "/keys.txt"
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme\n"), 0o600))
	_, local := launchCluster(t, t.TempDir(), "--nodes=4", "--gateways=2", "--block-size=16", "--log-level=error", "--api-keys", keysPath)
	gateway := local.Gateways[0]
	sessionsURL := gateway.URL + "/v1/sessions/"
	waitForRecord := func(reader *eventReader, outcome string) (outputTokens int) {
		t.Helper()
		var records []usageRecord
		waitUntil(t, reader.sessionID+" has a usage record", func() bool {
			records = readUsage(t, local, reader.sessionID)
			return len(records) > 0
		})
		expected := usageRecord{"usage", records[0].ID, "acme", reader.sessionID, "fake-random", outcome, "request-" + reader.sessionID, 2, records[0].OutputTokens}
		if !slices.Equal(records, []usageRecord{expected}) {
			t.Errorf("the records are %+v, expected only %+v", records, expected)
		}
		return records[0].OutputTokens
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
	expectExactRecord(deleted, "session_deleted")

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
	expectExactRecord(lost, "session_lost")
	if outputTokens := waitForRecord(abandoned, "running"); outputTokens < abandoned.tokenCount {
		t.Errorf("the abandoned turn's record has %d output tokens, and its client received %d", outputTokens, abandoned.tokenCount)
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

// TestUnreachableTurnIsRetracted keeps the gateway from telling the owner that the client got only an error.
func TestUnreachableTurnIsRetracted(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	bodies := startUnstreamedCompletion(t, c)
	for _, node := range c.Nodes {
		requireNoError(t, c.Signal(node, syscall.SIGSTOP))
		t.Cleanup(func() { requireNoError(t, c.Signal(node, syscall.SIGKILL)) })
	}
	stoppedAt := time.Now()
	requireContains(t, <-bodies, "session_unavailable")
	if delay, limit := time.Since(stoppedAt), 2*7500*time.Millisecond; delay >= limit {
		t.Errorf("the error arrived after %v, expected less than two timeouts of %v together", delay, limit)
	}
	waitUntil(t, "the gateway has retracted the turn", func() bool {
		content, err := os.ReadFile(c.Gateways[0].LogPath)
		return err == nil && bytes.Contains(content, []byte(`"outcome":"undelivered","input_tokens":0,"cached_tokens":0,"output_tokens":0`))
	})
}

// TestUndeliveredOutputIsNotBilled ends a completion without a stream with protection_lost, so its
// client receives an error and no token.
func TestUndeliveredOutputIsNotBilled(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	bodies := startUnstreamedCompletion(t, c)
	requireNoError(t, c.Signal(c.Nodes[0], syscall.SIGKILL))
	requireContains(t, <-bodies, "protection_lost")
	// A member writes all its records before it exits.
	for _, member := range []*cluster.Member{c.Nodes[1], c.Gateways[0]} {
		requireNoError(t, c.Signal(member, syscall.SIGTERM))
		waitUntil(t, member.Name+" has exited", func() bool { return syscall.Kill(member.PID, 0) != nil })
		content, err := os.ReadFile(member.LogPath)
		requireNoError(t, err)
		retraction := []byte(`"outcome":"undelivered","input_tokens":0,"cached_tokens":0,"output_tokens":0`)
		if bytes.Count(content, []byte(`"msg":"usage"`)) != bytes.Count(content, retraction) {
			t.Errorf("%s has written a usage record that is no retraction, expected none", member.Name)
		}
	}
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
