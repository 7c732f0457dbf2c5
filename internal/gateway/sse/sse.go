// Package sse parses server-sent events from a buffer without allocating.
package sse

import (
	"bytes"
	"slices"
)

const byteOrderMark = "\uFEFF"

// Event is one server-sent event. Its fields point into the parsed buffer.
type Event struct {
	ID   []byte
	Name []byte
	// Data is nil for a comment or a blank line, which the caller skips.
	Data []byte
}

// ParseEvent returns the first event in buffer and its size in bytes, or size 0
// if the event is incomplete. Lines end with LF or CRLF.
//
// A comment between events is consumed by itself, so keep-alive lines never
// accumulate, and so is a byte order mark. Only a multi-line data field is copied.
func ParseEvent(buffer []byte) (event Event, size int) {
	if bytes.HasPrefix(buffer, []byte(byteOrderMark)) {
		return Event{}, len(byteOrderMark)
	}
	for rest := buffer; ; {
		line, next, isComplete := cutLine(rest)
		if !isComplete {
			return Event{}, 0
		}
		if len(line) == 0 || line[0] == ':' && len(rest) == len(buffer) {
			return event, len(buffer) - len(next)
		}
		switch name, value := splitField(line); string(name) {
		case "id":
			event.ID = value
		case "event":
			event.Name = value
		case "data":
			if event.Data == nil {
				event.Data = slices.Clip(value)
			} else {
				event.Data = append(append(event.Data, '\n'), value...)
			}
		}
		rest = next
	}
}

func cutLine(buffer []byte) (line, rest []byte, isComplete bool) {
	end := bytes.IndexByte(buffer, '\n')
	if end < 0 {
		return nil, nil, false
	}
	if end > 0 && buffer[end-1] == '\r' {
		return buffer[:end-1], buffer[end+1:], true
	}
	return buffer[:end], buffer[end+1:], true
}

func splitField(line []byte) (name, value []byte) {
	colon := bytes.IndexByte(line, ':')
	if colon < 0 {
		return line, line[len(line):]
	}
	value = line[colon+1:]
	if len(value) > 0 && value[0] == ' ' {
		value = value[1:]
	}
	return line[:colon], value
}
