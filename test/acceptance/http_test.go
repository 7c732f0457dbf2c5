package acceptance

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"time"
)

// silenceTimeout is the client's timeout: three keep-alive intervals.
const silenceTimeout = 15 * time.Second

// outputPattern matches an event with a token. The OpenAI endpoints send other
// events before the prefill.
var outputPattern = regexp.MustCompile(`event: token\n|event: content_block_delta\n|event: response.output_text.delta\n|"delta":\{"content"`)

var sessionPathPattern = regexp.MustCompile(`^/v1/sessions/([^/?]+)`)

type object = map[string]any

type request struct {
	method, path, body string
	apiKey             string
	header             map[string]string
	gateway            *member // nil selects a random gateway.
	// handleEvent receives the bytes of each event except "error", and
	// returns false to close the connection. Without it they go to the body.
	handleEvent func(event string) bool
}

type apiError struct {
	Code, Message string
	Retryable     bool
}

// exchange is the recorded part of one request and its response.
type exchange struct {
	Gateway, Request                              string
	SessionID                                     string `json:",omitzero"`
	Start, End                                    time.Time
	BodyBytes, Status, EventCount, KeepAliveCount int
	HeaderDelay, FirstTokenDelay, LongestGap      time.Duration
	LongestGapEnd                                 time.Time `json:",omitzero"`
	Error                                         apiError  `json:",omitzero"`
	TransportError                                string    `json:",omitzero"`
}

type response struct {
	exchange
	header http.Header
	body   string
}

func (r *response) isRetryable() bool {
	return r.TransportError != "" || r.Error.Retryable || r.Status == 429 || r.Status == 503
}

func encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}

func decodeJSON[T any](c *cluster, text string) (value T) {
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		c.t.Errorf("invalid JSON %.200q: %v", text, err)
	}
	return value
}

// sendRequest performs and records one exchange, without retries.
func (c *cluster) sendRequest(q request) *response {
	if q.gateway == nil {
		q.gateway = c.Gateways[rand.IntN(len(c.Gateways))]
	}
	r := &response{exchange: exchange{Gateway: q.gateway.Name, Request: fmt.Sprintf("%s %s %.160s", q.method, q.path, q.body), BodyBytes: len(q.body), Start: time.Now()}}
	if err := c.receiveResponse(q, r); err != nil {
		r.TransportError = err.Error()
	}
	r.End, r.SessionID = time.Now(), r.header.Get("Tandem-Session-Id")
	if match := sessionPathPattern.FindStringSubmatch(q.path); match != nil {
		r.SessionID = match[1]
	}
	c.addExchange(r.exchange)
	return r
}

// retryRequest repeats q until its outcome is not retryable, for up to 30 s.
func (c *cluster) retryRequest(q request) *response {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(retryInterval) {
		if r := c.sendRequest(q); !r.isRetryable() || time.Now().After(deadline) {
			return r
		}
	}
}

func (c *cluster) getAPIKey(q request) string { return cmp.Or(q.apiKey, c.defaultAPIKey) }

func (c *cluster) getStatusTimeout(bodyBytes int) time.Duration {
	if bodyBytes >= 64<<10 {
		return c.queueTimeout + c.largeInputTimeout
	}
	return c.queueTimeout + pauseLimit
}

func (c *cluster) receiveResponse(q request, r *response) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	watchdog := time.AfterFunc(silenceTimeout+c.getStatusTimeout(len(q.body))-pauseLimit, cancel)
	defer watchdog.Stop()
	httpRequest, err := http.NewRequestWithContext(ctx, q.method, q.gateway.URL+q.path, strings.NewReader(q.body))
	if err != nil {
		return err
	}
	if apiKey := c.getAPIKey(q); apiKey != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+apiKey)
	}
	for name, value := range q.header {
		httpRequest.Header.Set(name, value)
	}
	httpResponse, err := c.client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	r.Status, r.header, r.HeaderDelay = httpResponse.StatusCode, httpResponse.Header, time.Since(r.Start)
	if strings.HasPrefix(r.header.Get("Content-Type"), "text/event-stream") {
		return c.readEvents(bufio.NewReader(httpResponse.Body), watchdog, q, r)
	}
	body, err := io.ReadAll(httpResponse.Body)
	r.body = string(body)
	if err == nil && r.Status >= 400 && r.Status != 431 {
		r.Error = c.parseError(r.body)
		if (r.Status == 429 || r.Status == 503) && r.header.Get("Retry-After") == "" {
			c.t.Errorf("%s: status %d without Retry-After", r.Request, r.Status)
		}
	}
	return err
}

func (c *cluster) parseError(text string) apiError {
	parsed := decodeJSON[struct{ Error apiError }](c, text).Error
	if parsed.Code == "" || parsed.Message == "" {
		c.t.Errorf("error object %q lacks code or message", text)
	}
	return parsed
}

func (c *cluster) readEvents(reader *bufio.Reader, watchdog *time.Timer, q request, r *response) error {
	var body strings.Builder
	defer func() { r.body = body.String() }()
	event, waitStart, hasOutput := "", time.Now(), false
	for {
		watchdog.Reset(silenceTimeout)
		line, err := reader.ReadString('\n')
		watchdog.Stop()
		switch {
		case errors.Is(err, io.EOF) && event+line == "":
			return nil
		case err != nil:
			return err
		case line == ": keep-alive\n" && event == "":
			r.KeepAliveCount++
			continue
		case r.Error.Code != "" && !strings.HasPrefix(event+line, "event: response.failed\n") || event+line == "\n":
			c.t.Errorf("%s: line %q follows an error or is outside an event", r.Request, line)
		}
		if event += line; line != "\n" {
			continue
		}
		if data := strings.TrimPrefix(event, "event: error\n"); data != event || strings.HasPrefix(data, `data: {"error"`) {
			r.Error, event = c.parseError(strings.TrimPrefix(data, "data: ")), ""
			continue
		}
		if wait := time.Since(waitStart); !hasOutput {
			r.FirstTokenDelay += wait
		} else if wait > r.LongestGap {
			r.LongestGap, r.LongestGapEnd = wait, time.Now()
		}
		r.EventCount++
		hasOutput = hasOutput || outputPattern.MatchString(event)
		if q.handleEvent == nil {
			body.WriteString(event)
		} else if !q.handleEvent(event) {
			return nil
		}
		event, waitStart = "", time.Now()
	}
}

// expectResponse checks the status and the error code, which may be empty.
func (c *cluster) expectResponse(r *response, status int, code string) {
	c.t.Helper()
	if r.Status != status || r.Error.Code != code || r.TransportError != "" {
		c.t.Errorf("expected status %d and code %q: %s", status, code, encodeJSON(r.exchange))
	}
}
