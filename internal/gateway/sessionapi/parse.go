package sessionapi

import (
	"crypto/rand"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const maxSessionIDSize = 128

var sessionIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)

// newOperation returns an operation on the tenant's session with sessionID.
func newOperation(kind wire.Operation, request *api.Request, sessionID string) (wire.Request, *api.Error) {
	if len(sessionID) > maxSessionIDSize || !sessionIDPattern.MatchString(sessionID) {
		return wire.Request{}, api.NewFieldError("id", "must be 1 to %d of the characters A-Z a-z 0-9 _ -, got %.140q", maxSessionIDSize, sessionID)
	}
	return wire.Request{Operation: kind, Key: request.Tenant.MakeKey(sessionID)}, nil
}

// parseSessionOperation returns an operation on the session that the path and the parameter uid
// name, and the other parameters.
func parseSessionOperation(kind wire.Operation, request *api.Request) (wire.Request, url.Values, *api.Error) {
	operation, refusal := newOperation(kind, request, request.PathValue("id"))
	if refusal != nil {
		return operation, nil, refusal
	}
	// Ignoring a malformed query would apply the operation to the wrong session or turn.
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return operation, nil, api.NewError(wire.CodeInvalidRequest, "the query string is not valid: "+err.Error())
	}
	if query.Has("uid") {
		uid, err := strconv.ParseUint(query.Get("uid"), 16, 64)
		if err != nil || uid == 0 {
			return operation, nil, api.NewFieldError("uid", "must be the value of the header %s, got %.64q", sessionUIDHeader, query.Get("uid"))
		}
		operation.BoundUID = wire.UID(uid)
	}
	return operation, query, nil
}

// parseCreate returns an operation that still lacks the options.
func parseCreate(request *api.Request) (wire.Request, *completion.Options, *api.Error) {
	body := jsonbody.Parse(request.Content)
	options := new(completion.Options)
	options.ReadModel(body)
	if options.Model == "" {
		body.GetField("model").RecordRefusal("is required")
	}
	options.Seed = body.GetField("seed").GetUint()
	idField := body.GetField("id")
	sessionID := idField.GetString()
	if idField.IsNull() {
		sessionID = rand.Text()
	}
	input := readTurnFields(body, "prompt", options)
	if body.GetError() != nil {
		return wire.Request{}, nil, body.GetError()
	}
	operation, err := newOperation(wire.OperationCreate, request, sessionID)
	operation.KeyIsNew = idField.IsNull()
	operation.IsKeyReplaceable = !operation.KeyIsNew && strings.EqualFold(request.Header.Get("Tandem-Id-Replaceable"), "true")
	operation.Input = input
	return operation, options, err
}

// parseTurn returns an operation that still lacks the options.
func parseTurn(request *api.Request) (wire.Request, *completion.Options, *api.Error) {
	operation, _, err := parseSessionOperation(wire.OperationTurn, request)
	if err != nil {
		return operation, nil, err
	}
	body := jsonbody.Parse(request.Content)
	after := body.GetField("after")
	if after.IsNull() {
		after.RecordRefusal("is required: it is the ID of the previous done event")
	}
	operation.After, operation.HasAfter = after.GetUint(), true
	options := new(completion.Options)
	operation.Input = readTurnFields(body, "input", options)
	return operation, options, body.GetError()
}

// parseBranch returns an operation that names the last event to copy, and the key of the new session.
func parseBranch(request *api.Request, generatedID string) (source wire.Request, key string, err *api.Error) {
	if source, _, err = parseSessionOperation(wire.OperationStatus, request); err != nil {
		return source, "", err
	}
	body := jsonbody.Parse(request.Content)
	after := body.GetField("after")
	if source.After = after.GetUint(); source.After == 0 {
		after.RecordRefusal("is required: it is the ID of the done event from which the new session continues")
	}
	sessionID := generatedID
	if idField := body.GetField("id"); !idField.IsNull() {
		sessionID = idField.GetString()
	}
	for _, name := range []string{"input", "prompt"} {
		if field := body.GetField(name); !field.IsNull() {
			field.RecordRefusal("belongs in a POST to the new session's /turns, because a branch starts no turn")
		}
	}
	if body.GetError() != nil {
		return source, "", body.GetError()
	}
	target, err := newOperation(wire.OperationStatus, request, sessionID)
	return source, target.Key, err
}

// readTurnFields reads the rest of body into options, and returns the field inputName.
func readTurnFields(body *jsonbody.Object, inputName string, options *completion.Options) []byte {
	input := body.GetField(inputName).Require().GetString()
	options.ReadTokenLimit(body, "max_tokens")
	options.ReadStop(body.GetField("stop"))
	options.ReadSampling(body)
	options.ReadTier(body)
	options.ReadToolOptions(body)
	options.ReadFormat(body.GetField("response_format"))
	options.ReadEffort(body.GetField("reasoning_effort"))
	stream := body.GetField("stream")
	if !stream.GetBoolOrTrue() {
		stream.RecordRefusal("supports only true: the session API always streams")
	}
	options.CheckUnreadOptions(body)
	return []byte(input)
}

// parseCursorOperation parses a read or a cancel. A read takes its event ID from
// the Last-Event-ID header in preference to the query, because EventSource
// repeats its original URL when it reconnects.
func parseCursorOperation(kind wire.Operation, request *api.Request) (wire.Request, *api.Error) {
	operation, query, refusal := parseSessionOperation(kind, request)
	if refusal != nil {
		return operation, refusal
	}
	field, text := "Last-Event-ID", request.Header.Get("Last-Event-ID")
	if text == "" || kind != wire.OperationRead {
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
