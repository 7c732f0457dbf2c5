package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Codes that originate in the gateway. The others are declared in package wire.
const (
	CodeUnauthorized        wire.Code = "unauthorized"
	CodeForbiddenOrigin     wire.Code = "forbidden_origin"
	CodeMethodNotAllowed    wire.Code = "method_not_allowed"
	CodeRequestTimeout      wire.Code = "request_timeout"
	CodeRequestTooLarge     wire.Code = "request_too_large"
	CodeUnsupportedEncoding wire.Code = "unsupported_encoding"
	CodeQuotaExceeded                 = wire.CodeQuotaExceeded
	CodeGatewayDraining     wire.Code = "gateway_draining"
)

// codeProperties holds each code's HTTP status and default message.
var codeProperties = map[wire.Code]struct {
	status  int
	message string
}{
	wire.CodeNoEvents:             {http.StatusNoContent, "the session is idle and has no later event"},
	wire.CodeInvalidRequest:       {http.StatusBadRequest, "the request is not valid"},
	wire.CodeModelNotFound:        {http.StatusBadRequest, "no node serves the model"},
	CodeUnauthorized:              {http.StatusUnauthorized, "the API key is not valid"},
	CodeForbiddenOrigin:           {http.StatusForbidden, "the gateway does not admit the web page's origin"},
	wire.CodeNotFound:             {http.StatusNotFound, "the session does not exist"},
	wire.CodeSessionDeleted:       {http.StatusNotFound, "the session was deleted"},
	CodeMethodNotAllowed:          {http.StatusMethodNotAllowed, "the path does not support this method; see the Allow header"},
	CodeRequestTimeout:            {http.StatusRequestTimeout, fmt.Sprintf("the request did not arrive within %v", RequestTimeout)},
	wire.CodeConflict:             {http.StatusConflict, "the request conflicts with the state of the session"},
	wire.CodeSessionLost:          {http.StatusGone, "every replica of the session is lost"},
	wire.CodeProtectionLost:       {http.StatusGone, "no node has capacity for a second copy of the session"},
	wire.CodeRestoreFailed:        {http.StatusGone, "the engine could not restore the session"},
	CodeRequestTooLarge:           {http.StatusRequestEntityTooLarge, fmt.Sprintf("the request body exceeds the limit of %d bytes", MaxBodySize)},
	wire.CodeContextTooLarge:      {http.StatusRequestEntityTooLarge, "the input and max_tokens exceed the context limit"},
	CodeUnsupportedEncoding:       {http.StatusUnsupportedMediaType, "the Content-Encoding is not supported"},
	CodeQuotaExceeded:             {http.StatusTooManyRequests, "the tenant has reached a limit"},
	wire.CodeNoCapacity:           {http.StatusServiceUnavailable, "the cluster has no capacity for the request"},
	wire.CodeDirectoryUnavailable: {http.StatusServiceUnavailable, "the session directory is unavailable"},
	wire.CodeIDUnavailable:        {http.StatusServiceUnavailable, "the cell of this id is unavailable; repeat the request with another id"},
	wire.CodeSessionUnavailable:   {http.StatusServiceUnavailable, "no replica of the session is reachable"},
	wire.CodeStoreUnavailable:     {http.StatusServiceUnavailable, "the store of sessions is unavailable"},
	wire.CodeStoreCorrupt:         {http.StatusInternalServerError, "an object of the stored session is missing or damaged"},
	CodeGatewayDraining:           {http.StatusServiceUnavailable, "the gateway is shutting down; continue on another"},
}

// Error is a refusal, or the cause of a stream's end.
type Error struct {
	Code    wire.Code `json:"code"`
	Message string    `json:"message"`
	// Retryable reports that the same request may succeed later.
	Retryable bool `json:"retryable"`
	// Param names the field of the request that is at fault, if any.
	Param string `json:"param,omitempty"`
	// Resource may accompany wire.CodeNoCapacity.
	Resource wire.Resource `json:"resource,omitempty"`
	// Status is the HTTP status of a refusal.
	Status int `json:"-"`
	// IsInputRefused is wire.Reply.IsInputRefused.
	IsInputRefused bool `json:"-"`
	// RetryAfter is wire.Reply.RetryAfter.
	RetryAfter time.Duration `json:"-"`
}

// NewError returns the error for code. An empty message selects the default.
func NewError(code wire.Code, message string) *Error {
	properties, known := codeProperties[code]
	if !known {
		properties.status, properties.message = http.StatusInternalServerError, "a node sent an unknown error code"
	}
	if message == "" {
		message = properties.message
	}
	status := properties.status
	retryable := status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
	return &Error{Code: code, Message: message, Retryable: retryable, Status: status}
}

func newCapacityError(resource wire.Resource, message string) *Error {
	err := NewError(wire.CodeNoCapacity, message)
	err.Resource = resource
	return err
}

// NewFieldError returns an invalid_request error whose message starts with the
// name of field.
func NewFieldError(field, format string, arguments ...any) *Error {
	err := NewError(wire.CodeInvalidRequest, field+" "+fmt.Sprintf(format, arguments...))
	err.Param = field
	return err
}

// MakeRetryable gives the failure of a session a status that SDKs retry. It is for requests
// whose repetition gets another session. An input that fails engines would only fail further ones.
func (e *Error) MakeRetryable() *Error {
	if e.Status != http.StatusGone || e.Code == wire.CodeRestoreFailed {
		return e
	}
	retryable := *e
	retryable.Status, retryable.Retryable = http.StatusServiceUnavailable, true
	return &retryable
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// AppendJSON appends the error's representation in the session API.
func (e *Error) AppendJSON(buffer []byte) []byte {
	encoded, _ := json.Marshal(map[string]*Error{"error": e}) // Strings and booleans cannot fail.
	return append(buffer, encoded...)
}
