package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// Values of Config.APIs.
const (
	APISession = "session"
	// APIChat resends the whole history in each turn.
	APIChat = "chat"
	// APIResponses continues with previous_response_id.
	APIResponses = "responses"
	// APIResponsesHistory resends the whole history with "store": false.
	APIResponsesHistory = "responses-history"
	// APIResponsesStored resends it with "store": true.
	APIResponsesStored = "responses-stored"
)

// errTurnDone is the result of a turn's last event.
var errTurnDone = errors.New("turn is done")

// protocol adapts turns to one HTTP API.
type protocol interface {
	// buildRequest returns the POST that starts plan. It leaves s.verifier at the
	// context to which the request's input is appended.
	buildRequest(s *session, plan workload.Turn) turnRequest
	// checkEvent verifies an event other than an error, and advances t.
	checkEvent(t *turn, event sse.Event) error
}

type turnRequest struct {
	path string
	body any // encoded as JSON
	// input is what the engine receives. Its first repeatedBytes were sent before.
	input         string
	repeatedBytes int
	// isStored is set if the session outlives the request.
	isStored bool
}

var protocols = map[string]protocol{
	APISession:          sessionProtocol{},
	APIChat:             chatProtocol{},
	APIResponses:        responsesProtocol{isStored: true},
	APIResponsesHistory: responsesProtocol{resendsHistory: true},
	APIResponsesStored:  responsesProtocol{resendsHistory: true, isStored: true},
}

// ListAPIs returns the values of Config.APIs.
func ListAPIs() []string { return slices.Sorted(maps.Keys(protocols)) }

// sessionProtocol is the session API.
type sessionProtocol struct{}

func (sessionProtocol) buildRequest(s *session, plan workload.Turn) turnRequest {
	request := turnRequest{path: "/v1/sessions", input: plan.Input.Generate(), isStored: true}
	if plan.Kind == workload.First {
		request.input = s.plan.System.Generate() + request.input
		request.body = client.CreateRequest{ID: s.id, Model: s.model, Prompt: request.input, MaxTokens: plan.MaxTokens, Seed: s.plan.Seed}
	} else {
		request.path += "/" + s.id + "/turns"
		request.body = client.TurnRequest{After: s.lastEventID, Input: request.input, MaxTokens: plan.MaxTokens}
	}
	return request
}

func (sessionProtocol) checkEvent(t *turn, event sse.Event) error {
	if id, _ := strconv.ParseUint(string(event.ID), 10, 64); id != t.lastEventID+1 {
		return fmt.Errorf("event ID is %.32q, expected %d", event.ID, t.lastEventID+1)
	}
	t.lastEventID++
	switch string(event.Name) {
	case "token":
		token, text, err := parseTokenData(event.Data)
		if err != nil {
			return err
		}
		return t.checkToken(token, text)
	case "done":
		var done client.Done
		expected := client.Done{FinishReason: "length", InputTokens: t.inputTokens, OutputTokens: t.maxTokens, ContextTokens: t.verifier.CountTokens()}
		if json.Unmarshal(event.Data, &done) != nil || done != expected {
			return fmt.Errorf("done event is %.200q, expected %+v", event.Data, expected)
		}
		return t.checkEnd()
	}
	return fmt.Errorf("unknown event type %.32q", event.Name)
}

// parseTokenData accepts only the exact bytes that the session API specifies.
func parseTokenData(data []byte) (token uint32, text []byte, err error) {
	rest, hasPrefix := bytes.CutPrefix(data, []byte(`{"token":`))
	rest, hasSuffix := bytes.CutSuffix(rest, []byte(`}`))
	digits, quoted, _ := bytes.Cut(rest, []byte(`,"text":`))
	value, err := strconv.ParseUint(string(digits), 10, 32)
	text, rest, isString := cutJSONString(quoted)
	if !hasPrefix || !hasSuffix || err != nil || len(digits) > 1 && digits[0] == '0' || !isString || len(rest) > 0 {
		return 0, nil, fmt.Errorf("token event has the malformed data %.200q", data)
	}
	return uint32(value), text, nil
}

// cutJSONString decodes the JSON string at the start of data. It allocates only
// for a string with escape sequences.
func cutJSONString(data []byte) (text, rest []byte, isString bool) {
	if len(data) == 0 || data[0] != '"' {
		return nil, nil, false
	}
	isEscaped := false
	for index := 1; index < len(data) && data[index] >= ' '; index++ {
		switch {
		case data[index] == '\\':
			isEscaped = true
			index++
		case data[index] == '"' && isEscaped:
			var decoded string
			err := json.Unmarshal(data[:index+1], &decoded)
			return []byte(decoded), data[index+1:], err == nil
		case data[index] == '"':
			return data[1:index], data[index+1:], true
		}
	}
	return nil, nil, false
}
