package anthropic

import (
	"cmp"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// errThreadNotFound refuses a request with only the new messages of a conversation. The
// SDKs' tool runners send one by default, and answer this code with the whole history.
var errThreadNotFound = &api.Error{
	Code: "thread_not_found", Status: http.StatusNotFound, Param: "thread",
	Message: "thread cannot be continued, because threads are not stored; send all messages",
}

var errorTypes = map[int]string{
	http.StatusBadRequest:            "invalid_request_error",
	http.StatusUnauthorized:          "authentication_error",
	http.StatusForbidden:             "permission_error",
	http.StatusNotFound:              "not_found_error",
	http.StatusRequestTimeout:        "timeout_error",
	http.StatusRequestEntityTooLarge: "request_too_large",
	http.StatusUnsupportedMediaType:  "invalid_request_error",
	http.StatusTooManyRequests:       "rate_limit_error",
	http.StatusServiceUnavailable:    "overloaded_error",
}

type errorBody struct {
	Type  string      `json:"type"`
	Error errorObject `json:"error"`
}

// errorObject adds the Code, Param and Resource of Tandem's other APIs to Anthropic's fields.
type errorObject struct {
	Type     string               `json:"type"`
	Message  string               `json:"message"`
	Code     wire.Code            `json:"code"`
	Param    string               `json:"param,omitempty"`
	Resource wire.Resource        `json:"resource,omitempty"`
	Details  map[string]wire.Code `json:"details,omitempty"`
}

// appendErrorBody is the api.ErrorFormat of the Messages API.
func appendErrorBody(err *api.Error, buffer []byte) []byte {
	object := errorObject{Type: cmp.Or(errorTypes[err.Status], "api_error"), Message: err.Message, Code: err.Code, Param: err.Param, Resource: err.Resource}
	if err.Code == wire.CodeContextTooLarge {
		// Agents compact their history when they find this phrase.
		object.Message = "prompt is too long: " + err.Message
		object.Code = "context_length_exceeded"
	}
	if err == errThreadNotFound {
		object.Details = map[string]wire.Code{"error_code": err.Code}
	}
	return jsonbody.Append(buffer, errorBody{Type: "error", Error: object})
}
