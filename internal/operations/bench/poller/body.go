package poller

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

// maxEventSize also limits a chunk. The last event of the Responses API repeats
// the text of the whole turn.
const maxEventSize = 64 << 20

// ErrMalformed reports a body that is not a valid chunked event stream.
var ErrMalformed = errors.New("malformed response body")

// bodyDecoder converts arbitrary pieces of a response body to events. Unlike
// net/http's reader, it never waits for the rest of a chunk.
type bodyDecoder struct {
	handler   Handler
	isChunked bool
	// pending is the start of an incomplete event; usually there is none.
	pending []byte

	state chunkState
	// chunkSize is the size parsed so far, and then the number of bytes left.
	chunkSize int
}

type chunkState uint8

const (
	inChunkSize chunkState = iota
	inChunkData
	afterChunkData
)

// decode calls the handler for each event that data completes. It overwrites data.
func (d *bodyDecoder) decode(data []byte, now time.Time) (err error) {
	if d.isChunked {
		data, err = d.removeChunkFraming(data)
	}
	if len(d.pending) > 0 {
		d.pending = append(d.pending, data...)
		data = d.pending
	}
	for {
		event, size := sse.ParseEvent(data)
		if size == 0 {
			break
		}
		if data = data[size:]; event.Data != nil {
			if err := d.handler(event, now); err != nil {
				return err
			}
		}
	}
	if len(data) > maxEventSize {
		return fmt.Errorf("%w: event exceeds %d bytes", ErrMalformed, maxEventSize)
	}
	d.pending = append(d.pending[:0], data...)
	return err
}

// removeChunkFraming moves the payload to the start of data and returns it, with
// io.EOF after the last chunk.
func (d *bodyDecoder) removeChunkFraming(data []byte) ([]byte, error) {
	payload := data[:0]
	for len(data) > 0 {
		if d.state == inChunkData {
			size := min(d.chunkSize, len(data))
			payload, data = append(payload, data[:size]...), data[size:]
			if d.chunkSize -= size; d.chunkSize == 0 {
				d.state = afterChunkData
			}
			continue
		}
		character := data[0]
		data = data[1:]
		switch {
		case character == '\r':
		case character == '\n' && d.state == afterChunkData:
			d.state = inChunkSize
		case character == '\n' && d.chunkSize == 0:
			return payload, io.EOF
		case character == '\n':
			d.state = inChunkData
		default:
			digit := strings.IndexByte("0123456789abcdef0123456789ABCDEF", character) % 16
			if d.chunkSize = d.chunkSize*16 + digit; digit < 0 || d.state == afterChunkData || d.chunkSize > maxEventSize {
				return payload, fmt.Errorf("%w: invalid chunk size at character %q", ErrMalformed, character)
			}
		}
	}
	return payload, nil
}
