package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/openai/prompt"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

// textProtocol is what the OpenAI-compatible APIs share. They carry one delta for each
// token with text, and no token IDs, so the verifier predicts the tokens.
type textProtocol struct{}

func (textProtocol) renderInput(input string) string {
	return string(prompt.Render([]prompt.Segment{{Role: prompt.RoleUser, Text: input}}))
}

// checkDelta verifies the JSON string at the start of data.
func (textProtocol) checkDelta(t *turn, data []byte) error {
	text, _, isString := cutJSONString(data)
	if !isString {
		return fmt.Errorf("delta %.200q is not a string", data)
	}
	if len(text) == 0 {
		return nil
	}
	return t.checkToken(skipEmptyTokens(t), text)
}

// skipEmptyTokens advances t past tokens without text, and returns the next token.
func skipEmptyTokens(t *turn) uint32 {
	for {
		token := t.verifier.PredictToken()
		if t.tokenCount == t.maxTokens || len(fake.AppendText(make([]byte, 0, 32), token)) > 0 {
			return token
		}
		_ = t.checkToken(token, nil) // The token is the verifier's own.
	}
}

type chatProtocol struct{ textProtocol }

func (chatProtocol) buildRequest(t *turn, input string) (string, any) {
	return "/v1/chat/completions", map[string]any{
		"model": t.model, "seed": t.seed, "stream": true, "max_completion_tokens": t.maxTokens,
		"messages": []map[string]string{{"role": "user", "content": input}},
	}
}

func (p chatProtocol) checkEvent(t *turn, event sse.Event) error {
	if _, content, hasContent := bytes.Cut(event.Data, []byte(`"content":`)); hasContent {
		return p.checkDelta(t, content)
	}
	if !bytes.Contains(event.Data, []byte(`"finish_reason":"length"`)) {
		return fmt.Errorf("chunk %.200q has neither content nor the finish_reason length", event.Data)
	}
	t.exists = false // The gateway deletes the session of a finished completion.
	skipEmptyTokens(t)
	return t.checkEnd()
}

type responsesProtocol struct{ textProtocol }

func (responsesProtocol) buildRequest(t *turn, input string) (string, any) {
	body := map[string]any{"model": t.model, "seed": t.seed, "stream": true, "max_output_tokens": t.maxTokens, "input": input}
	if t.responseID != "" {
		body["previous_response_id"] = t.responseID
	}
	return "/v1/responses", body
}

func (p responsesProtocol) checkEvent(t *turn, event sse.Event) error {
	expected := append(strconv.AppendInt(append(make([]byte, 0, 48), `"sequence_number":`...), t.sequenceNumber, 10), ',')
	if !bytes.Contains(event.Data, expected) {
		return fmt.Errorf("event %.200q lacks the sequence_number %d", event.Data, t.sequenceNumber)
	}
	t.sequenceNumber++
	switch string(event.Name) {
	case "response.output_text.delta":
		_, delta, _ := bytes.Cut(event.Data, []byte(`"delta":`))
		return p.checkDelta(t, delta)
	case "response.incomplete", "response.completed", "response.failed":
		var last struct {
			Response struct {
				ID     string `json:"id"`
				Status string `json:"status"`
			} `json:"response"`
		}
		if json.Unmarshal(event.Data, &last) != nil || last.Response.Status != "incomplete" {
			return fmt.Errorf("the response ended with the status %q, expected incomplete", last.Response.Status)
		}
		t.responseID = last.Response.ID
		skipEmptyTokens(t)
		return t.checkEnd()
	}
	return nil
}
