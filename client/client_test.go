package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/caldera-inference/tandem/client"
)

// script is a pair of gateways that answer requests with one handler each, in order. Its
// connections are in memory, so that a test can use synctest.
type script struct {
	mutex    sync.Mutex
	handlers []http.HandlerFunc
	requests []string // "GATEWAY METHOD URI BODY"
}

func startScript(t *testing.T, config client.Config, handlers ...http.HandlerFunc) (*client.Client, *script) {
	t.Helper()
	s, listeners := &script{handlers: handlers}, map[string]*bufconn.Listener{}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return listeners[address].DialContext(ctx)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	config.HTTPClient = &http.Client{Transport: transport}
	for index := range 2 {
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			s.mutex.Lock()
			handler := s.handlers[min(len(s.requests), len(s.handlers)-1)]
			s.requests = append(s.requests, strings.TrimSpace(fmt.Sprintf("%d %s %s %s", index, request.Method, request.RequestURI, body)))
			s.mutex.Unlock()
			handler(writer, request)
		})}
		address, listener := fmt.Sprintf("gateway-%d:80", index), bufconn.Listen(64<<10)
		listeners[address] = listener
		go func() { _ = server.Serve(listener) }() // It ends with the test.
		t.Cleanup(func() { server.Close() })
		config.Gateways = append(config.Gateways, "http://"+address+"/")
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c, s
}

func (s *script) expectRequests(t *testing.T, expected ...string) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(s.requests, expected) {
		t.Errorf("requests are %q, expected %q", s.requests, expected)
	}
}

func formatToken(id int) string {
	return fmt.Sprintf("id: %d\nevent: token\ndata: {\"token\":%d,\"text\":\"t%d \"}\n\n", id, id, id)
}

func formatDone(id int) string {
	return fmt.Sprintf("id: %d\nevent: done\ndata: {\"finish_reason\":\"length\"}\n\n", id)
}

func formatError(code string, retryable bool) string {
	return fmt.Sprintf(`{"error":{"code":%q,"message":"m","retryable":%t}}`, code, retryable)
}

func sendEvents(parts ...string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		_, _ = io.WriteString(writer, strings.Join(parts, ""))
		_ = http.NewResponseController(writer).Flush()
	}
}

func sendEventsAndHang(parts ...string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		sendEvents(parts...)(writer, request)
		<-request.Context().Done()
	}
}

func sendStatus(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if status == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", "1")
		}
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

// withUID makes handler answer for the session with the UID 7.
func withUID(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Tandem-Session-Uid", "7")
		handler(writer, request)
	}
}

var sendSessionStatus = withUID(sendStatus(http.StatusOK, "{}"))

func abortConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func readText(stream *client.Stream, err error) (string, error) {
	if err != nil {
		return "", err
	}
	var text strings.Builder
	for event, err := range stream.Events() {
		if err != nil {
			return text.String(), err
		}
		text.WriteString(event.Text)
		if event.Done != nil {
			text.WriteString(event.Done.FinishReason)
		}
	}
	return text.String(), nil
}

func TestStreamAcceptsStandardVariants(t *testing.T) {
	events := formatToken(1) + formatDone(2)
	for name, handler := range map[string]http.HandlerFunc{
		"byte order mark":    sendEvents("\uFEFF", events),
		"event without data": sendEvents("event: token\n\n", events),
		"mixed-case media type": func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "Text/Event-Stream; charset=UTF-8")
			_, _ = io.WriteString(writer, events)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startScript(t, client.Config{RetryTimeout: -1}, handler)
			if text, err := readText(c.ReadEvents(t.Context(), "a", 0)); text != "t1 length" || err != nil {
				t.Errorf("text %q and error %v, expected one token and the done event", text, err)
			}
		})
	}
}

func TestStreamResumesExactly(t *testing.T) { synctest.Test(t, checkExactResumption) }

func checkExactResumption(t *testing.T) {
	c, s := startScript(t, client.Config{SilenceTimeout: time.Second},
		abortConnection,
		sendEvents(formatToken(1), strings.TrimSuffix(formatToken(2), "\n")),
		sendEventsAndHang(": keep-alive\n", formatToken(2)),
		sendStatus(http.StatusBadGateway, "<html>"),
		sendEvents(formatToken(3), "event: error\ndata: "+formatError(client.CodeGatewayDraining, true)+"\n\n"),
		sendEvents(formatDone(4)))
	stream, err := c.CreateSession(t.Context(), client.CreateRequest{Model: "fake", Prompt: "<p>", MaxTokens: 3})
	if text, err := readText(stream, err); text != "t1 t2 t3 length" || err != nil {
		t.Fatalf("text %q, error %v", text, err)
	}
	create := fmt.Sprintf(`POST /v1/sessions {"id":%q,"model":"fake","prompt":"<p>","max_tokens":3}`, stream.SessionID())
	read := "GET /v1/sessions/" + stream.SessionID() + "/events?after="
	s.expectRequests(t, "0 "+create, "1 "+create, "0 "+read+"1", "1 "+read+"2", "0 "+read+"2", "1 "+read+"3")
	if stream.SessionID() == "" || stream.LastEventID() != 4 {
		t.Errorf("session ID %q, last event ID %d", stream.SessionID(), stream.LastEventID())
	}
}

// A gateway sends nothing while a turn is in its queue.
func TestQueuedTurnOutlastsSilenceTimeout(t *testing.T) {
	t.Parallel()
	const silenceTimeout = time.Second
	waitInQueue := func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-request.Context().Done():
		case <-time.After(2 * silenceTimeout):
			sendEvents(formatToken(1), formatDone(2))(writer, request)
		}
	}
	c, _ := startScript(t, client.Config{SilenceTimeout: silenceTimeout}, waitInQueue, waitInQueue)
	if _, err := readText(c.CreateSession(t.Context(), client.CreateRequest{ID: "s"})); err != nil {
		t.Error(err)
	}
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	for name, test := range map[string]struct {
		handler  http.HandlerFunc
		expected error
	}{
		"not found":       {sendStatus(http.StatusNotFound, formatError("not_found", false)), client.ErrNotFound},
		"conflict":        {sendStatus(http.StatusConflict, formatError("conflict", false)), client.ErrConflict},
		"gone":            {sendStatus(http.StatusGone, formatError(client.CodeSessionLost, false)), client.ErrSessionFailed},
		"error event":     {sendEvents("event: error\ndata: " + formatError(client.CodeSessionLost, false) + "\n\n"), client.ErrSessionFailed},
		"skipped event":   {sendEvents(formatToken(7)), client.ErrProtocol},
		"repeated event":  {sendEvents(formatToken(6), formatToken(6)), client.ErrProtocol},
		"oversized event": {sendEvents("data: " + strings.Repeat("x", 2<<20)), client.ErrProtocol},
		"not a stream":    {sendStatus(http.StatusOK, "<html>"), client.ErrProtocol},
	} {
		t.Run(name, func(t *testing.T) {
			c, s := startScript(t, client.Config{}, sendSessionStatus, test.handler)
			if _, err := readText(c.StartTurn(t.Context(), "s", client.TurnRequest{After: 5, MaxTokens: 1})); !errors.Is(err, test.expected) {
				t.Errorf("error is %v, expected %v", err, test.expected)
			}
			s.expectRequests(t, "0 GET /v1/sessions/s", `0 POST /v1/sessions/s/turns?uid=7 {"after":5,"input":"","max_tokens":1}`)
		})
	}
}

func TestRetriesHonourRetryAfterAndRetryTimeout(t *testing.T) { synctest.Test(t, checkRetryTimes) }

func checkRetryTimes(t *testing.T) {
	c, s := startScript(t, client.Config{RetryTimeout: 1900 * time.Millisecond}, sendSessionStatus,
		sendStatus(http.StatusServiceUnavailable, formatError(client.CodeNoCapacity, true)))
	start := time.Now()
	refusal, ok := errors.AsType[*client.Error](c.CancelTurn(t.Context(), "s", 3))
	if !ok || refusal.Code != client.CodeNoCapacity || refusal.RetryAfter != time.Second || time.Since(start) < time.Second {
		t.Errorf("refusal %+v after %v", refusal, time.Since(start))
	}
	s.expectRequests(t, "0 GET /v1/sessions/s", "0 POST /v1/sessions/s/cancel?after=3&uid=7", "1 POST /v1/sessions/s/cancel?after=3&uid=7")
}

func TestReadAtLastEventIsEmpty(t *testing.T) {
	c, _ := startScript(t, client.Config{}, sendStatus(http.StatusNoContent, ""))
	if text, err := readText(c.ReadEvents(t.Context(), "s", 9)); text != "" || err != nil {
		t.Errorf("text %q, error %v", text, err)
	}
}

func TestDeleteSucceedsAfterLostResponse(t *testing.T) {
	c, s := startScript(t, client.Config{}, sendSessionStatus, abortConnection, sendStatus(http.StatusNotFound, formatError("not_found", false)))
	if err := c.DeleteSession(t.Context(), "s"); err != nil {
		t.Errorf("first delete: %v", err)
	}
	if err := c.DeleteSession(t.Context(), "s"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("second delete: %v, expected ErrNotFound", err)
	}
	s.expectRequests(t, "0 GET /v1/sessions/s", "0 DELETE /v1/sessions/s?uid=7", "1 DELETE /v1/sessions/s?uid=7", "1 GET /v1/sessions/s")
}

func TestStreamResumesOnlyItsSession(t *testing.T) {
	c, s := startScript(t, client.Config{}, withUID(sendEvents(formatToken(1))), sendStatus(http.StatusNotFound, formatError("not_found", false)))
	if _, err := readText(c.ReadEvents(t.Context(), "s", 0)); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("error is %v, expected ErrNotFound", err)
	}
	s.expectRequests(t, "0 GET /v1/sessions/s/events?after=0", "1 GET /v1/sessions/s/events?after=1&uid=7")
}

func TestEncodingErrorIsNotRetried(t *testing.T) {
	c, s := startScript(t, client.Config{RetryTimeout: time.Second, OnRetry: func(err error) { t.Errorf("retry after %v", err) }})
	options := client.Options{Tools: []client.Tool{{Name: "list", Parameters: []byte("{,}")}}}
	if _, err := c.CreateSession(t.Context(), client.CreateRequest{Options: options}); err == nil {
		t.Error("invalid Parameters were accepted")
	}
	s.expectRequests(t)
	if _, err := client.New(client.Config{Gateways: []string{c.GetGatewayURL()}, APIKey: "a\nb"}); err == nil {
		t.Error("an APIKey that is no valid header value was accepted")
	}
}

func TestGetStatusSendsAPIKey(t *testing.T) {
	c, _ := startScript(t, client.Config{APIKey: "key\r\n"}, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprintf(writer, `{"owner":%q}`, request.Header.Get("Authorization"))
	})
	if status, err := c.GetStatus(t.Context(), "s"); status.Owner != "Bearer key" || err != nil {
		t.Errorf("status %+v, error %v", status, err)
	}
}

func TestContextInterruptsStream(t *testing.T) {
	c, _ := startScript(t, client.Config{}, sendEventsAndHang(formatToken(1)))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := readText(c.ReadEvents(ctx, "s", 0)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected context.DeadlineExceeded", err)
	}
}

func TestNewRejectsInvalidGateways(t *testing.T) {
	for _, gateways := range [][]string{nil, {"localhost:8080"}, {"ftp://localhost"}} {
		if _, err := client.New(client.Config{Gateways: gateways}); err == nil {
			t.Errorf("gateways %q were accepted", gateways)
		}
	}
}
