package sessionapi

import (
	"crypto/rand"
	"net/url"
	"regexp"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	maxSessionIDSize = 128
	maxModelSize     = 256
)

var sessionIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)

// newOperation returns an operation on the tenant's session with sessionID.
func newOperation(kind wire.Operation, request *api.Request, sessionID string) (wire.Request, *api.Error) {
	if len(sessionID) > maxSessionIDSize || !sessionIDPattern.MatchString(sessionID) {
		return wire.Request{}, api.NewFieldError("id", "must be 1 to %d of the characters A-Z a-z 0-9 _ -, got %.140q", maxSessionIDSize, sessionID)
	}
	return wire.Request{Operation: kind, Key: request.Tenant.MakeKey(sessionID)}, nil
}

func parseCreate(request *api.Request) (wire.Request, *api.Error) {
	var body struct {
		ID        *string `json:"id"`
		Model     string  `json:"model"`
		Prompt    *string `json:"prompt"`
		MaxTokens *int64  `json:"max_tokens"`
		Seed      uint64  `json:"seed"`
	}
	if err := api.DecodeJSON(request.Content, &body, api.RejectUnknownFields); err != nil {
		return wire.Request{}, err
	}
	if body.Model == "" {
		return wire.Request{}, api.NewFieldError("model", "is required")
	}
	if len(body.Model) > maxModelSize {
		return wire.Request{}, api.NewFieldError("model", "must be at most %d bytes, got %d", maxModelSize, len(body.Model))
	}
	generatesID := body.ID == nil
	if generatesID {
		body.ID = new(rand.Text())
	}
	operation, err := newOperation(wire.OperationCreate, request, *body.ID)
	if err != nil {
		return operation, err
	}
	operation.KeyIsNew, operation.Model, operation.Seed = generatesID, body.Model, body.Seed
	return addTurnFields(operation, "prompt", body.Prompt, body.MaxTokens)
}

func parseTurn(request *api.Request) (wire.Request, *api.Error) {
	operation, err := newOperation(wire.OperationTurn, request, request.PathValue("id"))
	if err != nil {
		return operation, err
	}
	var body struct {
		After     *uint64 `json:"after"`
		Input     *string `json:"input"`
		MaxTokens *int64  `json:"max_tokens"`
	}
	if err := api.DecodeJSON(request.Content, &body, api.RejectUnknownFields); err != nil {
		return operation, err
	}
	if body.After == nil {
		return operation, api.NewFieldError("after", "is required: it is the ID of the previous done event")
	}
	operation.After, operation.HasAfter = *body.After, true
	return addTurnFields(operation, "input", body.Input, body.MaxTokens)
}

func addTurnFields(operation wire.Request, inputField string, input *string, maxTokens *int64) (wire.Request, *api.Error) {
	switch {
	case input == nil:
		return operation, api.NewFieldError(inputField, "is required")
	case maxTokens == nil:
		return operation, api.NewFieldError("max_tokens", "is required")
	case *maxTokens <= 0:
		return operation, api.NewFieldError("max_tokens", "must be positive, got %d", *maxTokens)
	}
	operation.Input, operation.MaxTokens = []byte(*input), uint64(*maxTokens)
	return operation, nil
}

// parseCursorOperation parses a read or a cancel. A read takes its event ID from
// the Last-Event-ID header in preference to the query, because EventSource
// repeats its original URL when it reconnects.
func parseCursorOperation(kind wire.Operation, request *api.Request) (wire.Request, *api.Error) {
	operation, refusal := newOperation(kind, request, request.PathValue("id"))
	if refusal != nil {
		return operation, refusal
	}
	field, text := "Last-Event-ID", request.Header.Get("Last-Event-ID")
	if text == "" || kind != wire.OperationRead {
		// Ignoring a malformed query would make a cancel end the wrong turn.
		query, err := url.ParseQuery(request.URL.RawQuery)
		if err != nil {
			return operation, api.NewError(wire.CodeInvalidRequest, "the query string is not valid: "+err.Error())
		}
		if !query.Has("after") {
			return operation, nil
		}
		field, text = "after", query.Get("after")
	}
	after, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return operation, api.NewFieldError(field, "must be 0 or an event ID in decimal digits, got %.64q", text)
	}
	operation.After, operation.HasAfter = after, true
	return operation, nil
}
