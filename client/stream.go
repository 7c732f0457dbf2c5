package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

// Stream delivers the events of one turn, across as many connections as it
// takes. It is not safe for concurrent use; to interrupt it from another
// goroutine, cancel the context with which it was opened.
type Stream struct {
	ctx         context.Context
	retrier     retrier
	sessionID   string
	sessionUID  string
	lastEventID uint64
	err         error // ends the stream; io.EOF after the done event
	// mayBeQueued is that of the next request.
	mayBeQueued bool

	body    io.Closer
	scanner *bufio.Scanner
	parsed  sse.Event // set by each scanner.Scan
}

func (c *Client) newStream(ctx context.Context, sessionID string, after uint64) *Stream {
	return &Stream{ctx: ctx, retrier: retrier{client: c}, sessionID: sessionID, sessionUID: c.sessionUID, lastEventID: after}
}

// SessionID returns the ID of the stream's session.
func (s *Stream) SessionID() string { return s.sessionID }

// SessionUID returns the argument for [Client.BindSession]. It is empty until a gateway has stated it.
func (s *Stream) SessionUID() string { return s.sessionUID }

// LastEventID returns the ID of the last event that the stream delivered. After
// the done event, it is the next turn's TurnRequest.After.
func (s *Stream) LastEventID() uint64 { return s.lastEventID }

// Events iterates over the remaining events. The last one is the done event or
// an error. The stream is closed when the loop ends.
func (s *Stream) Events() iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		defer s.Close()
		for {
			event, err := s.Next()
			if err == io.EOF || !yield(event, err) || err != nil { //nolint:errorlint // A wrapped io.EOF is a broken connection.
				return
			}
		}
	}
}

// Next waits for the next event. After the done event it returns io.EOF itself,
// never wrapped.
func (s *Stream) Next() (Event, error) {
	for s.err == nil {
		event, err := s.readEvent()
		if err == nil {
			s.lastEventID = event.ID
			s.retrier.recordProgress()
			if event.Done != nil {
				s.finish(io.EOF)
			}
			return event, nil
		}
		_ = s.body.Close()
		if err = s.retrier.waitForRetry(s.ctx, err); err == nil {
			err = s.connect(newReadRequest(s.sessionID, s.lastEventID))
		}
		if err != nil {
			s.err = err
		}
	}
	return Event{}, s.err
}

// Close releases the connection. The turn continues until it finishes, is
// cancelled or reaches the cluster's abandon timeout.
func (s *Stream) Close() { s.finish(http.ErrBodyReadAfterClose) }

func (s *Stream) finish(err error) {
	if s.err == nil {
		s.err = err
		_ = s.body.Close()
	}
}

func (s *Stream) connect(request request) error {
	return s.retrier.run(s.ctx, func(gateway string) error { return s.openResponse(gateway, request) })
}

// openResponse makes one attempt to connect.
func (s *Stream) openResponse(gateway string, request request) error {
	request.mayBeQueued = s.mayBeQueued
	response, err := s.retrier.client.send(s.ctx, gateway, &s.sessionUID, request)
	s.mayBeQueued = err != nil && (s.mayBeQueued || (request.method == http.MethodPost && errors.Is(err, os.ErrDeadlineExceeded)))
	if err != nil {
		return err
	}
	s.body = response.Body
	if response.StatusCode == http.StatusNoContent {
		s.finish(io.EOF)
		return nil
	}
	if contentType := response.Header.Get("Content-Type"); !strings.HasPrefix(strings.ToLower(contentType), "text/event-stream") {
		_ = response.Body.Close()
		return fmt.Errorf("%w: Content-Type is %q, expected text/event-stream", ErrProtocol, contentType)
	}
	s.scanner = bufio.NewScanner(response.Body)
	s.scanner.Buffer(nil, maxMessageSize)
	s.scanner.Split(s.splitEvent)
	return nil
}

// splitEvent is a bufio.SplitFunc that drops an event truncated by a disconnect.
func (s *Stream) splitEvent(buffer []byte, _ bool) (size int, token []byte, err error) {
	if s.parsed, size = sse.ParseEvent(buffer); size == 0 {
		return 0, nil, nil
	}
	return size, buffer[:size], nil
}

// readEvent returns the next event of the current connection.
func (s *Stream) readEvent() (Event, error) {
	for s.scanner.Scan() {
		if s.parsed.Data == nil {
			continue
		}
		event := Event{ID: s.lastEventID + 1}
		var target any = &event
		switch string(s.parsed.Name) {
		case "token":
		case "done":
			event.Done = new(Done)
			target = event.Done
		case "error":
			if failure := decodeError(s.parsed.Data); failure != nil {
				return Event{}, failure
			}
			return Event{}, fmt.Errorf("%w: error event has no error object", ErrProtocol)
		default:
			continue
		}
		if string(s.parsed.ID) != strconv.FormatUint(event.ID, 10) {
			return Event{}, fmt.Errorf("%w: event ID is %.32q, expected %d", ErrProtocol, s.parsed.ID, event.ID)
		}
		if err := json.Unmarshal(s.parsed.Data, target); err != nil {
			return Event{}, fmt.Errorf("%w: data of event %d: %w", ErrProtocol, event.ID, err)
		}
		return event, nil
	}
	if errors.Is(s.scanner.Err(), bufio.ErrTooLong) {
		return Event{}, fmt.Errorf("%w: event exceeds %d bytes", ErrProtocol, maxMessageSize)
	}
	return Event{}, fmt.Errorf("read event %d: %w", s.lastEventID+1, cmp.Or(s.scanner.Err(), io.ErrUnexpectedEOF))
}
