package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// Targets for errors.Is. Use errors.As with [*Error] for the code and message.
var (
	// ErrNotFound means that the session does not exist for this tenant.
	ErrNotFound = errors.New("session not found")
	// ErrConflict means that the session ID or turn is taken by another request.
	ErrConflict = errors.New("conflicting request")
	// ErrSessionFailed means that the session has ended and cannot be resumed.
	ErrSessionFailed = errors.New("session failed")
	// ErrProtocol means that a response violated the API, for example by skipping
	// an event ID. It is never retried.
	ErrProtocol = errors.New("invalid response from gateway")
)

// Common values of Error.Code.
const (
	CodeSessionLost          = "session_lost"
	CodeProtectionLost       = "protection_lost"
	CodeRestoreFailed        = "restore_failed"
	CodeSessionDeleted       = "session_deleted"
	CodeSessionUnavailable   = "session_unavailable"
	CodeGatewayDraining      = "gateway_draining"
	CodeNoCapacity           = "no_capacity"
	CodeDirectoryUnavailable = "directory_unavailable"
	CodeStoreUnavailable     = "store_unavailable"
	CodeStoreCorrupt         = "store_corrupt"
	CodeIDUnavailable        = "id_unavailable"
)

// Error is a gateway's refusal of a request, or the error event of a stream.
type Error struct {
	// StatusCode is the HTTP status of a refusal, and 0 for an error event.
	StatusCode int `json:"-"`
	// Code is empty if the response did not come from a gateway, but from a proxy.
	Code      string `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
	// Resource names what is exhausted, with CodeNoCapacity.
	Resource string `json:"resource"`
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`
}

func (e *Error) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("HTTP status %d: %s", e.StatusCode, e.Message)
	}
	return e.Code + ": " + e.Message
}

// Is reports whether e belongs to the class of errors that target names.
func (e *Error) Is(target error) bool {
	switch target {
	case ErrNotFound:
		return e.StatusCode == http.StatusNotFound
	case ErrConflict:
		return e.StatusCode == http.StatusConflict
	case ErrSessionFailed:
		return e.StatusCode == http.StatusGone || e.StatusCode == 0 && !e.Retryable
	}
	return false
}

// isDeclined reports whether a gateway has refused the request, and so ends any turn that a node
// starts for it later. After any other failure of a create, its turn may be running.
func (e *Error) isDeclined() bool {
	return e.StatusCode != 0 && e.Code != "" && e.Code != CodeGatewayDraining
}

// decodeError returns the error in data, or nil if data has another format.
func decodeError(data []byte) *Error {
	var body struct {
		Error *Error `json:"error"`
	}
	if json.Unmarshal(data, &body) != nil {
		return nil
	}
	return body.Error
}

// readRefusal converts a response with an error status to an error.
func readRefusal(response *http.Response) error {
	data, err := io.ReadAll(io.LimitReader(response.Body, maxMessageSize))
	if err != nil {
		return err
	}
	refusal := decodeError(data)
	if refusal == nil {
		refusal = &Error{
			Message:   http.StatusText(response.StatusCode),
			Retryable: response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests,
		}
	}
	refusal.StatusCode = response.StatusCode
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		refusal.RetryAfter = time.Duration(seconds) * time.Second
	}
	return refusal
}
