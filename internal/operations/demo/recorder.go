package demo

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"

	"github.com/caldera-inference/tandem/client"
)

// recorder is an http.RoundTripper that keeps the response body of a POST.
type recorder struct {
	body bytes.Buffer
}

// newRecordingClient returns a client that never reconnects, so a complete stream
// proves that one connection carried it.
func newRecordingClient(gatewayURL string) (*client.Client, *recorder, error) {
	transport := new(recorder)
	api, err := client.New(client.Config{Gateways: []string{gatewayURL}, HTTPClient: &http.Client{Transport: transport}, RetryTimeout: -1})
	return api, transport, err
}

func (r *recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && request.Method == http.MethodPost {
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(response.Body, &r.body), response.Body}
	}
	return response, err
}

// commentPattern matches the keep-alives of an event stream, which depend on timing.
var commentPattern = regexp.MustCompile(`(?m)^:.*\n`)

func compareBodies(output io.Writer, actual, expected []byte) error {
	actual, expected = commentPattern.ReplaceAll(actual, nil), commentPattern.ReplaceAll(expected, nil)
	fmt.Fprintf(output, "  with the kill:  %d bytes, SHA-256 %.8x\n", len(actual), sha256.Sum256(actual))
	fmt.Fprintf(output, "  uninterrupted:  %d bytes, SHA-256 %.8x\n", len(expected), sha256.Sum256(expected))
	if !bytes.Equal(actual, expected) {
		return errors.New("the two responses differ")
	}
	fmt.Fprintln(output, "The two responses are identical, byte for byte.")
	return nil
}
