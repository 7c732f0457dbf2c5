// Package logging keeps a log that accepts nothing, such as a full pipe, from blocking a member.
package logging

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes limits the lines that wait for a stalled log.
const maxQueuedBytes = 1 << 20

// ExitTimeout is how long an exiting process waits for its last lines.
const ExitTimeout = time.Second

var errQueueFull = errors.New("the log is stalled, and its queue is full")

// Writer passes each Write to its target, in order. It waits for the target, so that a crash loses
// no line, unless that has exceeded the timeout and not caught up since. It is safe for concurrent use.
type Writer struct {
	target  io.Writer
	timeout time.Duration

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
	isStalled   bool
	// written is nil unless writeQueue runs, which closes it when queue is empty.
	written chan struct{}
}

// NewWriter returns a Writer whose Write blocks for at most timeout.
func NewWriter(target io.Writer, timeout time.Duration) *Writer {
	return &Writer{target: target, timeout: timeout}
}

// Write drops line if maxQueuedBytes are queued. It does not report the target's errors.
func (w *Writer) Write(line []byte) (int, error) {
	isStalled, err := w.enqueueLine(line)
	if err != nil {
		return 0, err
	}
	if !isStalled {
		w.Flush(w.timeout)
	}
	return len(line), nil
}

// Flush waits until the queued lines are written, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	written := w.written
	w.mutex.Unlock()
	if written == nil {
		return
	}
	select {
	case <-written:
	case <-time.After(timeout):
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isStalled = w.written != nil
	}
}

func (w *Writer) enqueueLine(line []byte) (isStalled bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		return true, errQueueFull
	}
	w.queue = append(w.queue, bytes.Clone(line))
	w.queuedBytes += len(line)
	if w.written == nil {
		w.written = make(chan struct{})
		go w.writeQueue()
	}
	return w.isStalled, nil
}

func (w *Writer) writeQueue() {
	for lines := w.takeQueue(); len(lines) > 0; lines = w.takeQueue() {
		for _, line := range lines {
			_, _ = w.target.Write(line) // There is no other log for the error.
		}
	}
}

func (w *Writer) takeQueue() [][]byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.queue
	w.queue, w.queuedBytes = nil, 0
	if len(lines) == 0 {
		close(w.written)
		w.written, w.isStalled = nil, false
	}
	return lines
}
