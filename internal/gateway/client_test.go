package gateway_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// testClient sends requests as curl does, with the headers of header.
type testClient struct {
	t      *testing.T
	url    string
	header http.Header
}

type testResponse struct {
	*http.Response
	t      *testing.T
	reader *bufio.Reader
}

type sessionStatus struct {
	ID, State, Owner, Protection string
	Buddies                      []string
	Epoch                        int
	SameRack                     bool `json:"same_rack"`
	LastEventID                  int  `json:"last_event_id"`
	ContextTokens                int  `json:"context_tokens"`
}

func newClient(t *testing.T, gateway *gatewaytest.Gateway) testClient {
	return testClient{t, gateway.URL, http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}}
}

func (c testClient) withHeader(name, value string) testClient {
	c.header = c.header.Clone()
	c.header.Set(name, value)
	return c
}

// sendRequest takes a route such as "GET /healthz".
func (c testClient) sendRequest(route, body string) *testResponse {
	c.t.Helper()
	response := gatewaytest.SendRequest(c.t, c.url, route, body, c.header)
	return &testResponse{response, c.t, bufio.NewReader(response.Body)}
}

// testPrompt has two tokens.
const testPrompt = "12345678"

func (c testClient) createSession(id string, maxTokens int) *testResponse {
	c.t.Helper()
	return c.sendRequest("POST /v1/sessions", fmt.Sprintf(`{"id":%q,"model":"fake","prompt":%q,"max_tokens":%d}`, id, testPrompt, maxTokens))
}

func (c testClient) startTurn(id string, after, maxTokens int) *testResponse {
	c.t.Helper()
	return c.sendRequest("POST /v1/sessions/"+id+"/turns", fmt.Sprintf(`{"after":%d,"input":%q,"max_tokens":%d}`, after, testPrompt, maxTokens))
}

func (c testClient) getStatus(id string) (status sessionStatus) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.sendRequest("GET /v1/sessions/"+id, "").expectStatus(200).readBody()), &status); err != nil {
		c.t.Fatal(err)
	}
	return status
}

func (r *testResponse) readBody() string {
	r.t.Helper()
	defer r.Body.Close()
	body, err := io.ReadAll(r.reader)
	if err != nil {
		r.t.Fatal(err)
	}
	return string(body)
}

func (r *testResponse) readEvent() (event string) {
	r.t.Helper()
	for r.expectStatus(200); !strings.HasSuffix(event, "\n\n"); {
		line, err := r.reader.ReadString('\n')
		if err != nil {
			r.t.Fatal(err)
		}
		event += line
	}
	return event
}

func (r *testResponse) expectStatus(expected int) *testResponse {
	r.t.Helper()
	if r.StatusCode != expected {
		r.t.Fatalf("%s %s: status is %d, expected %d: %.300s", r.Request.Method, r.Request.URL, r.StatusCode, expected, r.readBody())
	}
	return r
}

func (r *testResponse) expectEvents(expected string) {
	r.t.Helper()
	expectEqualText(r.t, r.expectStatus(200).readBody(), expected)
	if contentType := r.Header.Get("Content-Type"); !strings.HasPrefix(contentType, "text/event-stream") {
		r.t.Errorf("Content-Type is %q", contentType)
	}
}

// expectErrorEvent reads the rest of the stream, and returns what precedes its error event.
func (r *testResponse) expectErrorEvent(code string, retryable bool) string {
	r.t.Helper()
	events, data, _ := strings.Cut(strings.ReplaceAll(r.expectStatus(200).readBody(), ": keep-alive\n", ""), "event: error\ndata: ")
	if !strings.HasPrefix(data, fmt.Sprintf(`{"error":{"code":%q,"message":"`, code)) ||
		!strings.HasSuffix(data, fmt.Sprintf("\"retryable\":%t}}\n\n", retryable)) || events != "" && !strings.HasSuffix(events, "\n\n") {
		r.t.Fatalf("error event is %q, expected code %s and retryable %t, without an ID", data, code, retryable)
	}
	return events
}

func (r *testResponse) expectRefusal(status int, code string) {
	r.t.Helper()
	var body struct {
		Error struct {
			Code, Message string
			Retryable     bool
		}
	}
	text, retryable := r.expectStatus(status).readBody(), status == 429 || status == 503
	if err := json.Unmarshal([]byte(text), &body); err != nil || body.Error.Code != code || body.Error.Message == "" ||
		body.Error.Retryable != retryable || (r.Header.Get("Retry-After") != "") != retryable {
		r.t.Fatalf("%s: refusal is %s with headers %v, expected code %s", r.Request.URL, text, r.Header, code)
	}
}

func expectEqualText(t *testing.T, actual, expected string) {
	t.Helper()
	actual = strings.ReplaceAll(actual, ": keep-alive\n", "")
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	if actual != expected {
		t.Fatalf("text at byte offset %d is %.200q, expected %.200q", offset, actual[offset:], expected[offset:])
	}
}

// predictEvents returns the events of a session with seed 0 whose turns each
// have input and generate the given numbers of tokens.
func predictEvents(t *testing.T, input string, tokenCounts ...int) (events []string) {
	verifier := fake.NewVerifier(fake.Model, 0, gatewaytest.BlockSize)
	for _, tokenCount := range tokenCounts {
		inputTokens := verifier.AppendInput(input)
		for range tokenCount {
			token, text := gatewaytest.GenerateToken(t, verifier)
			quoted, _ := json.Marshal(text)
			events = append(events, fmt.Sprintf("id: %d\nevent: token\ndata: {\"token\":%d,\"text\":%s}\n\n", len(events)+1, token, quoted))
		}
		events = append(events, fmt.Sprintf(
			"id: %d\nevent: done\ndata: {\"finish_reason\":\"length\",\"input_tokens\":%d,\"output_tokens\":%d,\"context_tokens\":%d}\n\n",
			len(events)+1, inputTokens, tokenCount, verifier.CountTokens()))
	}
	return events
}

func joinEvents(events []string) string { return strings.Join(events, "") }
