package openai

import (
	"fmt"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// errCancelled ends a chat completion that was cancelled through the session API.
// Each finish_reason of that API would make the text look complete.
var errCancelled = &api.Error{Code: "cancelled", Message: "the completion was cancelled", Status: http.StatusGone}

// translateErrors gives the refusals of handle the statuses and codes on which
// OpenAI's clients act.
func translateErrors(handle api.HandlerFunc) api.HandlerFunc {
	return func(writer http.ResponseWriter, request *api.Request) *api.Error {
		err := handle(writer, request)
		switch {
		case err == nil:
		case err.Code == wire.CodeModelNotFound:
			err.Status, err.Param = http.StatusNotFound, "model"
		case err.Code == wire.CodeContextTooLarge:
			err.Status = http.StatusBadRequest
		}
		return err
	}
}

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
}

func newErrorObject(err *api.Error) errorObject {
	result := errorObject{Message: err.Message, Type: "invalid_request_error", Param: makeNullable(err.Param), Code: err.Code}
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
	return appendJSON(buffer, map[string]errorObject{"error": newErrorObject(err)})
}

// appendErrorEvent appends the event that ends a broken stream. It has the error
// twice: the Vercel AI SDK requires the flat fields, and the official Go SDK
// detects only the nested object.
func appendErrorEvent(buffer []byte, err *api.Error, sequenceNumber int64) []byte {
	event := struct {
		errorObject
		SequenceNumber int64       `json:"sequence_number"`
		Error          errorObject `json:"error"`
	}{newErrorObject(err), sequenceNumber, newErrorObject(err)}
	event.Type = "error"
	return fmt.Appendf(buffer, "event: error\ndata: %s\n\n", appendJSON(nil, event))
}
