package api

import (
	"io"
	"slices"
)

// remainderQueueLength is the number of writes of maxWriteSize by which a remainder may be ahead of its client.
const remainderQueueLength = 4

// RetainingEncoder is an Encoder whose later events repeat the earlier ones. They can be too large for a
// buffer, and take too long for a writer that all streams share.
type RetainingEncoder interface {
	// GetRetainedSize returns the bytes that the encoder holds for log probabilities.
	GetRetainedSize() int
	// SplitOutput follows each Append method, and takes its result. If writeRemainder is not nil, it writes what follows
	// output. It runs on its own goroutine, and no other method is called meanwhile.
	SplitOutput(buffer []byte) (output []byte, writeRemainder func(io.Writer))
}

// remainder passes the writes of a RetainingEncoder's goroutine to a stream.
type remainder struct {
	writes chan []byte
	// ended is closed if the stream ends first.
	ended chan struct{}
	flush func()
}

// startRemainder runs write, and calls flush whenever appendOutput has something new.
func startRemainder(write func(io.Writer), flush func()) *remainder {
	r := &remainder{writes: make(chan []byte, remainderQueueLength), ended: make(chan struct{}), flush: flush}
	go func() {
		write(r)
		close(r.writes)
		flush()
	}()
	return r
}

func (r *remainder) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, maxWriteSize) {
		select {
		case r.writes <- slices.Clone(part):
			r.flush()
		case <-r.ended:
			return 0, io.ErrClosedPipe
		}
	}
	return len(data), nil
}

// appendQueuedWrites appends elements of writes until buffer has maxWriteSize bytes, without waiting for one.
func appendQueuedWrites(buffer []byte, writes <-chan []byte) (output []byte, isClosed bool) {
	for len(buffer) < maxWriteSize {
		select {
		case data, isOpen := <-writes:
			if !isOpen {
				return buffer, true
			}
			buffer = append(buffer, data...)
		default:
			return buffer, false
		}
	}
	return buffer, false
}
