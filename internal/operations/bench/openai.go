package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// textProtocol is what the OpenAI-compatible APIs share. They carry one delta for each
// token with text, and no token IDs, so the verifier predicts the tokens.
type textProtocol struct{}

// checkDelta verifies the JSON string at the start of data.
func (textProtocol) checkDelta(t *turn, data []byte) error {
	text, _, isString := cutJSONString(data)
	if !isString {
		return fmt.Errorf("delta %.200q is not a string", data)
	}
	if len(text) == 0 {
		return nil
	}
	latest := t.history.getLatest()
	latest.output = append(latest.output, text...)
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

func (chatProtocol) buildRequest(s *session, plan workload.Turn) turnRequest {
	s.history.beginTurn(s.plan.System, plan)
	s.resetVerifier()
	messages := s.history.listMessages()
	request := turnRequest{path: "/v1/chat/completions", body: map[string]any{
		"model": s.model, "seed": s.plan.Seed, "stream": true, "max_completion_tokens": plan.MaxTokens, "messages": messages,
	}}
	request.input, request.repeatedBytes = s.history.renderInput(messages)
	return request
}

func (p chatProtocol) checkEvent(t *turn, event sse.Event) error {
	if _, content, hasContent := bytes.Cut(event.Data, []byte(`"content":`)); hasContent {
		return p.checkDelta(t, content)
	}
	if bytes.Contains(event.Data, []byte(`"delta":{},"finish_reason":null`)) {
		return nil // A keep-alive.
	}
	if t.hasFinishReason && string(event.Data) == "[DONE]" {
		skipEmptyTokens(t)
		return t.checkEnd()
	}
	if !bytes.Contains(event.Data, []byte(`"finish_reason":"length"`)) {
		return fmt.Errorf("chunk %.200q has neither content nor the finish_reason length", event.Data)
	}
	t.hasFinishReason = true
	return nil
}

type responsesProtocol struct {
	textProtocol
	resendsHistory bool
	isStored       bool
}

func (p responsesProtocol) buildRequest(s *session, plan workload.Turn) turnRequest {
	s.history.beginTurn(s.plan.System, plan)
	s.resetVerifier()
	body := map[string]any{"model": s.model, "seed": s.plan.Seed, "stream": true, "max_output_tokens": plan.MaxTokens, "store": p.isStored}
	messages := s.history.getLatest().messages
	if p.resendsHistory {
		messages = s.history.listMessages()
	} else {
		if plan.HistoryLength > 0 {
			previous := s.history.exchanges[plan.HistoryLength-1]
			body["previous_response_id"] = previous.responseID
			s.verifier = previous.verifier.Clone()
		}
		s.history.getLatest().verifier = s.verifier
	}
	body["input"] = messages
	request := turnRequest{path: "/v1/responses", body: body, isStored: p.isStored}
	request.input, request.repeatedBytes = s.history.renderInput(messages)
	if !p.resendsHistory && plan.Kind != workload.Regeneration {
		request.repeatedBytes = 0 // The previous input was at another position.
	}
	return request
}

func (p responsesProtocol) checkEvent(t *turn, event sse.Event) error {
	expected := append(strconv.AppendInt(append(make([]byte, 0, 48), `"sequence_number":`...), t.sequenceNumber, 10), ',')
	isInSequence := bytes.Contains(event.Data, expected)
	if string(event.Name) == "keepalive" {
		return nil // A keep-alive repeats the last sequence_number.
	}
	if !isInSequence {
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
		t.history.getLatest().responseID = last.Response.ID
		skipEmptyTokens(t)
		return t.checkEnd()
	}
	return nil
}
