package openai

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// attributeError returns a copy of err that names the field that caused it.
func attributeError(err *api.Error, field string) *api.Error {
	attributed := *err
	attributed.Param, attributed.Message = field, field+": "+err.Message
	return &attributed
}

// errorObject is the JSON representation of an api.Error.
type errorObject struct {
	Message string    `json:"message"`
	Type    string    `json:"type"`
	Param   *string   `json:"param"`
	Code    wire.Code `json:"code"`
	// Resource is that of Tandem's session API.
	Resource wire.Resource `json:"resource,omitempty"`
}

func newErrorObject(err *api.Error) errorObject {
	result := errorObject{Message: err.Message, Type: "invalid_request_error", Param: jsonbody.MakeNullable(err.Param), Code: err.Code, Resource: err.Resource}
	switch {
	case err.Code == wire.CodeContextTooLarge:
		result.Code = "context_length_exceeded"
	case err.Status == http.StatusTooManyRequests:
		result.Type = "rate_limit_error"
	case err.Status == http.StatusGone || err.Status >= http.StatusInternalServerError:
		result.Type = "server_error"
	}
	return result
}

// appendErrorBody is the api.ErrorFormat of the OpenAI endpoints.
func appendErrorBody(err *api.Error, buffer []byte) []byte {
	return jsonbody.Append(buffer, map[string]errorObject{"error": newErrorObject(err)})
}
