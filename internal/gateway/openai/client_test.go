package openai_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// userInput is the session input of the user message "Hi".
const userInput = "\n<|user|>\nHi\n<|assistant|>\n"

// predictTexts appends a turn to verifier and returns the texts of its tokens.
func predictTexts(t *testing.T, verifier *fake.Verifier, input string, tokenCount int) []string {
	verifier.AppendInput(input)
	texts := make([]string, tokenCount)
	for index := range texts {
		_, texts[index] = gatewaytest.GenerateToken(t, verifier)
	}
	return texts
}

func predictText(t *testing.T, verifier *fake.Verifier, input string, tokenCount int) string {
	return strings.Join(predictTexts(t, verifier, input, tokenCount), "")
}

func newVerifier(seed uint64) *fake.Verifier {
	return fake.NewVerifier(fake.Model, seed, gatewaytest.BlockSize)
}

// result holds the fields of a response, a completion, an event or a refusal.
type result struct {
	ID, Type, Status, Delta string
	SequenceNumber          int  `json:"sequence_number"`
	InputTokens             int  `json:"input_tokens"`
	HasMore                 bool `json:"has_more"`
	Metadata                map[string]string
	Error                   struct{ Code, Param, Message string }
	Response                *result
	Data, Output            []item
	Choices                 []struct {
		Message, Delta chatMessage
		Text           string
		FinishReason   string `json:"finish_reason"`
	}
	Usage struct {
		InputTokens   int          `json:"input_tokens"`
		OutputTokens  int          `json:"output_tokens"`
		TotalTokens   int          `json:"total_tokens"`
		Details       inputDetails `json:"input_tokens_details"`
		PromptDetails inputDetails `json:"prompt_tokens_details"`
	}
}

type item struct {
	ID, Type, Arguments, Input string
	Role                       string
	EncryptedContent           string `json:"encrypted_content"`
	CallID                     string `json:"call_id"`
	Content                    []struct{ Text string }
}

type inputDetails struct {
	CachedTokens int `json:"cached_tokens"`
}

type chatMessage struct {
	Content   string
	Reasoning string     `json:"reasoning_content"`
	ToolCalls []toolCall `json:"tool_calls"`
}

type toolCall struct {
	Index    int
	ID       string
	Function struct{ Name, Arguments string }
}

func (r result) getText() string {
	switch {
	case len(r.Output) > 0:
		return r.Output[0].Content[0].Text
	case len(r.Choices) > 0:
		return r.Choices[0].Message.Content + r.Choices[0].Delta.Content + r.Choices[0].Text
	}
	return r.Delta
}

type testClient struct {
	t           *testing.T
	url, apiKey string
}

type testReply struct {
	*http.Response
	t      *testing.T
	reader *bufio.Reader
	// received is the part of the body that has been read.
	received string
}

// sendRequest takes a route such as "GET /v1/models".
func (c testClient) sendRequest(route, body string) *testReply {
	c.t.Helper()
	response := gatewaytest.SendRequest(c.t, c.url, route, body, http.Header{"Authorization": {"Bearer " + c.apiKey}})
	return newTestReply(c.t, response)
}

func newTestReply(t *testing.T, response *http.Response) *testReply {
	return &testReply{Response: response, t: t, reader: bufio.NewReader(response.Body)}
}

func formatChatBody(fields string) string {
	return `{"model":"fake","messages":[{"role":"user","content":"Hi"}],"max_tokens":20,` + fields + `}`
}

func formatResponseBody(fields string) string {
	return `{"model":"fake","input":"Hi","max_output_tokens":20,` + fields + `}`
}

// createChat sends the message "Hi" with a limit of 20 tokens, unless fields
// replaces them. So does createResponse.
func (c testClient) createChat(fields string) *testReply {
	return c.sendRequest("POST /v1/chat/completions", formatChatBody(fields))
}

func (c testClient) createResponse(fields string) *testReply {
	return c.sendRequest("POST /v1/responses", formatResponseBody(fields))
}

func (c testClient) waitForStatus(responseID, expected string) (response result) {
	c.t.Helper()
	gatewaytest.WaitUntil(c.t, responseID+" is "+expected, func() bool {
		response = c.sendRequest("GET /v1/responses/"+responseID, "").readResult(200)
		return response.Status == expected
	})
	return response
}

func (c testClient) waitForDeletion(reply *testReply) {
	c.t.Helper()
	gatewaytest.WaitUntil(c.t, "the session is deleted", func() bool {
		return strings.Contains(c.sendRequest("GET "+reply.getSessionPath(), "").readBody(), `"code":"not_found"`)
	})
}

func (r *testReply) getSessionPath() string {
	return "/v1/sessions/" + r.Header.Get(api.SessionIDHeader)
}

// readBody returns the whole body, including the events that were already read.
func (r *testReply) readBody() string {
	r.t.Helper()
	defer r.Body.Close()
	remainder, err := io.ReadAll(r.reader)
	if err != nil {
		r.t.Fatal(err)
	}
	return strings.ReplaceAll(r.received+string(remainder), ": keep-alive\n", "")
}

func (r *testReply) readResult(expectedStatus int) (decoded result) {
	r.t.Helper()
	if body := r.readBody(); r.StatusCode != expectedStatus || json.Unmarshal([]byte(body), &decoded) != nil {
		r.t.Fatalf("%s: status is %d, expected %d: %.300s", r.Request.URL.Path, r.StatusCode, expectedStatus, body)
	}
	return decoded
}

func (r *testReply) expectRefusal(status int, param string) {
	r.t.Helper()
	expectEqual(r.t, "param", r.readResult(status).Error.Param, param)
}

// readEvent returns nil at the end of the stream.
func (r *testReply) readEvent() (event *result) {
	r.t.Helper()
	for {
		line, err := r.reader.ReadString('\n')
		r.received += line
		if errors.Is(err, io.EOF) && r.StatusCode == 200 {
			return nil
		}
		if data, isData := strings.CutPrefix(line, "data: {"); isData && err == nil {
			err = json.Unmarshal([]byte("{"+data), &event)
		}
		if err != nil {
			r.t.Fatalf("status %d, body %.300q: %v", r.StatusCode, r.received, err)
		}
		if event != nil {
			return event
		}
	}
}

// readStream returns the text of the remaining events, and the last event.
func (r *testReply) readStream() (text string, last result) {
	r.t.Helper()
	for event := r.readEvent(); event != nil; event = r.readEvent() {
		text, last = text+event.getText(), *event
	}
	return text, last
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %#v, expected %#v", name, actual, expected)
	}
}
