package api

import (
	"crypto/rand"
	"net/http"
	"regexp"
)

// RequestIDHeader is the header that identifies a request and its response.
const RequestIDHeader = "X-Request-Id"

const maxRequestIDSize = 200

var requestIDPattern = regexp.MustCompile(`^[ -~]+$`)

// SetRequestID gives the response the ID that the client or a proxy has sent, or a new
// one if that is absent, too long or not printable ASCII.
func SetRequestID(response http.Header, request *http.Request) {
	id := request.Header.Get(RequestIDHeader)
	if len(id) > maxRequestIDSize || !requestIDPattern.MatchString(id) {
		id = "req_" + rand.Text()
	}
	response.Set(RequestIDHeader, id)
	response.Set("Request-Id", id) // Anthropic's SDKs read this name.
}
