package gatewaytest

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
)

// requestTimeout includes the time for which a test leaves a body unread.
const requestTimeout = 5 * time.Minute

// SendRequest sends a request for route, such as "GET /healthz", to baseURL. The
// caller closes the response's body.
func SendRequest(t testing.TB, baseURL, route, body string, header http.Header) *http.Response {
	t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, baseURL+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header = header
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// GenerateToken advances verifier by one token, and returns that token and its text.
func GenerateToken(t testing.TB, verifier *fake.Verifier) (token uint32, text string) {
	t.Helper()
	token = verifier.PredictToken()
	text = string(fake.AppendText(nil, token))
	if err := verifier.CheckToken(token, text); err != nil {
		t.Fatal(err)
	}
	return token, text
}
