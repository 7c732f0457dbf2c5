package openai

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// An ID is PREFIX_SESSION_AFTER, and names a turn or that turn's output message.
const (
	responsePrefix = "resp"
	messagePrefix  = "msg"
)

var idPattern = regexp.MustCompile(`^([a-z]+)_([A-Z2-7]{1,128})_(0|[1-9][0-9]{0,17})$`)

func (t turnID) formatID(prefix string) string {
	return fmt.Sprintf("%s_%s_%d", prefix, t.sessionID, t.after)
}

// parseID returns the turn of owner that id names.
func parseID(owner tenant.Tenant, prefix, id string) (turnID, *api.Error) {
	match := idPattern.FindStringSubmatch(id)
	if match == nil || match[1] != prefix {
		return turnID{}, newNotFoundError(id)
	}
	after, _ := strconv.ParseUint(match[3], 10, 64) // idPattern limits the digits.
	return turnID{owner, match[2], after}, nil
}

func newNotFoundError(id string) *api.Error {
	return api.NewError(wire.CodeNotFound, fmt.Sprintf("%.160q does not exist: it was not stored, was deleted, or has expired", id))
}

// Values of a response's status.
const (
	statusInProgress = "in_progress"
	statusCompleted  = "completed"
	statusIncomplete = "incomplete"
	statusCancelled  = "cancelled"
	statusFailed     = "failed"
)

// savedFields holds the fields of a response that never change. Its JSON encoding
// is the turn's metadata.
type savedFields struct {
	CreatedAt          int64             `json:"created_at"`
	Model              string            `json:"model"`
	Background         bool              `json:"background"`
	Store              bool              `json:"store"`
	Instructions       *string           `json:"instructions"`
	MaxOutputTokens    uint64            `json:"max_output_tokens"`
	Metadata           map[string]string `json:"metadata"`
	ParallelToolCalls  bool              `json:"parallel_tool_calls"`
	PreviousResponseID *string           `json:"previous_response_id"`
	ToolChoice         string            `json:"tool_choice"`
	Tools              json.RawMessage   `json:"tools"`
	Seed               uint64            `json:"seed"`
	Stop               []string          `json:"stop,omitempty"`
}

func (s *savedFields) getPreamble() preamble {
	if s.Instructions == nil {
		return newPreamble(s.Tools, s.ToolChoice, "")
	}
	return newPreamble(s.Tools, s.ToolChoice, *s.Instructions)
}

// decodeSavedFields returns the fields of the response at turn, given the reply to
// an operation on it. A turn of the session API is not a response.
func decodeSavedFields(turn turnID, reply *wire.Reply) (*savedFields, *api.Error) {
	var saved savedFields
	if reply.Turn.After != turn.after || json.Unmarshal(reply.Turn.Metadata, &saved) != nil {
		return nil, newNotFoundError(turn.formatID(responsePrefix))
	}
	return &saved, nil
}

// response is the JSON representation of a turn.
type response struct {
	ID                string            `json:"id"`
	Object            string            `json:"object"`
	Status            string            `json:"status"`
	Error             *errorObject      `json:"error"`
	IncompleteDetails map[string]string `json:"incomplete_details"`
	// AccessPrograms is always null. The official Go SDK declares the field as required.
	AccessPrograms *struct{} `json:"access_programs"`
	// savedFields is nil in a failed response, because it is lost with the session.
	*savedFields
	// Temperature and TopP are always null: the request's values are not applied.
	Temperature *float64        `json:"temperature"`
	TopP        *float64        `json:"top_p"`
	Output      []outputMessage `json:"output"`
	Usage       *responseUsage  `json:"usage"`
}

type outputMessage struct {
	ID      string       `json:"id"`
	Type    string       `json:"type"`
	Status  string       `json:"status"`
	Role    string       `json:"role"`
	Content []outputText `json:"content"`
}

type outputText struct {
	Type        string      `json:"type"`
	Text        string      `json:"text"`
	Annotations [0]struct{} `json:"annotations"`
	Logprobs    [0]struct{} `json:"logprobs"`
}

type responseUsage struct {
	InputTokens        int `json:"input_tokens"`
	InputTokensDetails struct {
		CachedTokens     int `json:"cached_tokens"`
		CacheWriteTokens int `json:"cache_write_tokens"`
	} `json:"input_tokens_details"`
	OutputTokens        int `json:"output_tokens"`
	OutputTokensDetails struct {
		ReasoningTokens int `json:"reasoning_tokens"`
	} `json:"output_tokens_details"`
	TotalTokens int `json:"total_tokens"`
}

func newRunningResponse(turn turnID, saved *savedFields) response {
	return response{ID: turn.formatID(responsePrefix), Object: "response", Status: statusInProgress, savedFields: saved, Output: []outputMessage{}}
}

func newFailedResponse(turn turnID, err *api.Error) response {
	result := newRunningResponse(turn, nil)
	result.Status, result.Error = statusFailed, new(newErrorObject(err))
	return result
}

func newFinishedResponse(turn turnID, saved *savedFields, output turnOutput) response {
	result, message := newRunningResponse(turn, saved), newOutputMessage(turn)
	message.Content = append(message.Content, newOutputText(output.text))
	switch output.done.Reason {
	case wire.FinishStop:
		result.Status, message.Status = statusCompleted, statusCompleted
	case wire.FinishLength:
		result.Status, message.Status = statusIncomplete, statusIncomplete
		result.IncompleteDetails = map[string]string{"reason": "max_output_tokens"}
	case wire.FinishCancelled:
		result.Status, message.Status = statusCancelled, statusIncomplete
		// Without a reason, the Vercel AI SDK reports the finish reason "stop".
		result.IncompleteDetails = map[string]string{"reason": statusCancelled}
	}
	result.Output, result.Usage = append(result.Output, message), newResponseUsage(output.done)
	return result
}

func newOutputMessage(turn turnID) outputMessage {
	return outputMessage{ID: turn.formatID(messagePrefix), Type: "message", Status: statusInProgress, Role: "assistant", Content: []outputText{}}
}

func newOutputText(text []byte) outputText {
	return outputText{Type: "output_text", Text: string(text)}
}

// newResponseUsage counts the earlier turns as cached input.
func newResponseUsage(done wire.Done) *responseUsage {
	usage := &responseUsage{InputTokens: done.ContextTokens - done.OutputTokens, OutputTokens: done.OutputTokens, TotalTokens: done.ContextTokens}
	usage.InputTokensDetails.CachedTokens = usage.InputTokens - done.InputTokens
	usage.InputTokensDetails.CacheWriteTokens = done.InputTokens
	return usage
}
