package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Transport is an http.RoundTripper that records exchanges of the session API.
// It sits below any retry logic, so the History shows every connection.
type Transport struct {
	Recorder *Recorder
	Base     http.RoundTripper
	// GatewayNames maps each gateway's base URL to its name.
	GatewayNames map[string]string
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	exchange, err := parseRequest(request)
	if err != nil {
		return nil, err
	}
	recorder := t.Recorder
	exchange.Gateway = t.GatewayNames[request.URL.Scheme+"://"+request.URL.Host]
	recorder.mutex.Lock()
	exchange.SentAt = recorder.ReadClock()
	recorder.history.Exchanges = append(recorder.history.Exchanges, exchange)
	recorder.mutex.Unlock()

	response, err := t.Base.RoundTrip(request)
	exchange.RespondedAt = recorder.ReadClock()
	exchange.FinalWait = exchange.RespondedAt - exchange.SentAt
	if err != nil {
		if request.Context().Err() == nil {
			exchange.Err = err
		}
		return nil, err
	}
	exchange.Status, exchange.RetryAfter = response.StatusCode, response.Header.Get("Retry-After")
	response.Body = &recordingBody{response.Body, request, recorder, exchange}
	return response, nil
}

func parseRequest(request *http.Request) (*Exchange, error) {
	sessionID, action, _ := strings.Cut(strings.TrimPrefix(request.URL.Path+"/", "/v1/sessions/"), "/")
	exchange := &Exchange{Request: Request{SessionID: sessionID}}
	exchange.Operation = map[string]wire.Operation{
		"POST ":        wire.OperationCreate,
		"POST turns/":  wire.OperationTurn,
		"GET events/":  wire.OperationRead,
		"GET ":         wire.OperationStatus,
		"POST cancel/": wire.OperationCancel,
		"DELETE ":      wire.OperationDelete,
	}[request.Method+" "+action]
	exchange.Request.After, _ = strconv.ParseUint(request.URL.Query().Get("after"), 10, 64) // The default is 0.
	if request.ContentLength == 0 {
		return exchange, nil
	}
	body, err := request.GetBody()
	if err != nil {
		return nil, err
	}
	return exchange, json.NewDecoder(body).Decode(&exchange.Request)
}

type recordingBody struct {
	io.ReadCloser
	request  *http.Request
	recorder *Recorder
	exchange *Exchange
}

func (b *recordingBody) Read(buffer []byte) (int, error) {
	exchange, start := b.exchange, b.recorder.ReadClock()
	size, err := b.ReadCloser.Read(buffer)
	now := b.recorder.ReadClock()
	exchange.FinalWait += now - start
	exchange.Remainder = append(exchange.Remainder, buffer[:size]...)
	for {
		if _, rest, isLine := bytes.Cut(exchange.Remainder, []byte("\n")); isLine && exchange.Remainder[0] == ':' {
			exchange.Remainder = rest
			continue
		}
		text, rest, isEvent := bytes.Cut(exchange.Remainder, []byte("\n\n"))
		if !isEvent {
			break
		}
		exchange.Events = append(exchange.Events, Event{now, exchange.FinalWait, string(text)})
		exchange.Remainder, exchange.FinalWait = rest, 0
	}
	if errors.Is(err, io.EOF) {
		exchange.Complete = true
	} else if b.request.Context().Err() == nil {
		exchange.Err = err
	}
	return size, err
}

// eventFields is the content of an Event, or of the body of a refusal.
type eventFields struct {
	id           uint64
	kind         string
	Token        uint32
	Text         string
	FinishReason string `json:"finish_reason"`
	Error        struct {
		Code      wire.Code
		Retryable bool
	}
}

// The event kinds.
const (
	kindToken = "token"
	kindDone  = "done"
	kindError = "error"
)

// parseFields leaves malformed fields zero. The checkers compare e.Text with
// its expected encoding, which reports them.
func (e *Event) parseFields() (fields eventFields) {
	for line := range strings.SplitSeq(e.Text, "\n") {
		switch name, value, _ := strings.Cut(line, ": "); name {
		case "id":
			fields.id, _ = strconv.ParseUint(value, 10, 64)
		case "event":
			fields.kind = value
		case "data":
			_ = json.Unmarshal([]byte(value), &fields)
		}
	}
	return fields
}

// parseOutcome returns the refusal as an error event, or else the last event.
func (e *Exchange) parseOutcome() eventFields {
	if e.Status >= http.StatusBadRequest {
		return (&Event{Text: "event: error\ndata: " + string(e.Remainder)}).parseFields()
	}
	if len(e.Events) == 0 {
		return eventFields{}
	}
	return e.Events[len(e.Events)-1].parseFields()
}

// getEndTime returns the time of the last event, or else that of the response.
func (e *Exchange) getEndTime() time.Duration {
	if len(e.Events) == 0 {
		return e.RespondedAt
	}
	return e.Events[len(e.Events)-1].Time
}
