package client_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/client"
)

// fixedResponse is an http.RoundTripper that opens no connection.
type fixedResponse struct {
	status     int
	retryAfter string
	body       []byte
}

func (f fixedResponse) RoundTrip(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"text/event-stream"}, "Retry-After": {f.retryAfter}}
	return &http.Response{StatusCode: f.status, Header: header, Body: io.NopCloser(bytes.NewReader(f.body))}, nil
}

func FuzzReadResponse(f *testing.F) {
	const failure = `{"error":{"code":"session_lost","retryable":false}}`
	f.Add(uint16(0), "", []byte(formatToken(1)+": comment\n"+"id: 2\nevent: done\ndata: {\"output_tokens\":1}\n\n"))
	f.Add(uint16(0), "", []byte(formatToken(1)+formatToken(1)))
	f.Add(uint16(0), "", []byte(`id: 1`+"\nevent: token\n"+`data: {"id":7,"done":{}}`+"\n\n"))
	f.Add(uint16(0), "", []byte("event: error\ndata: "+failure+"\n\n"))
	f.Add(uint16(303), "99999999999", []byte(failure))
	f.Fuzz(func(t *testing.T, statusOffset uint16, retryAfter string, body []byte) {
		transport := fixedResponse{http.StatusOK + int(statusOffset%400), retryAfter, body}
		c, err := client.New(client.Config{Gateways: []string{"http://127.0.0.1"}, HTTPClient: &http.Client{Transport: transport}, RetryTimeout: -1})
		if err != nil {
			t.Fatal(err)
		}
		_, _ = c.GetStatus(t.Context(), "s") // It must not panic.
		stream, err := c.ReadEvents(t.Context(), "s", 0)
		if err != nil {
			return
		}
		var lastID uint64
		hasEnded := transport.status == http.StatusNoContent
		for event, err := range stream.Events() {
			if lastID++; hasEnded || err == nil && event.ID != lastID {
				t.Fatalf("result %d is %+v with error %v; the stream had ended: %t", lastID, event, err, hasEnded)
			}
			hasEnded = err != nil || event.Done != nil
		}
		if !hasEnded {
			t.Fatal("the stream ended without a done event or an error")
		}
	})
}
