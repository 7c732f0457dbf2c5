package api

import (
	"context"
	"net/http"
	"slices"
)

// mergedQueueLength is the number of writes that a MergedStream buffers.
const mergedQueueLength = 256

// MergedStream is a 200 response to which several goroutines write whole events.
type MergedStream struct {
	deferred *DeferredStream
	source   *mergedSource
	// ended is closed when the client has left.
	ended <-chan struct{}
}

// StartMergedStream is StartDeferredStream for a stream that sends keepAlive during a silence. The handler must call Finish.
// onEnd follows that call and the stream's end. It may block, and the gateway's shutdown waits for it.
func (s *Service) StartMergedStream(writer http.ResponseWriter, request *Request, keepAlive []byte, onEnd func()) (*MergedStream, context.Context) {
	deferred, ctx := s.StartDeferredStream(writer, request)
	source := &mergedSource{notify: deferred.stream.Notify, writes: make(chan []byte, mergedQueueLength), keepAlive: keepAlive, finished: make(chan struct{}), onEnd: onEnd}
	go deferred.attachSource(source) // If the stream has already ended, this waits for Finish.
	return &MergedStream{deferred, source, ctx.Done()}, ctx
}

// Write sends a copy of events, which are those of call. It waits for a slow client, and drops nothing before that has left.
func (m *MergedStream) Write(call *Call, events []byte) {
	if len(events) == 0 {
		return
	}
	if len(m.source.writes) == mergedQueueLength {
		call.pauseEvents()
	}
	select {
	case m.source.writes <- slices.Clone(events):
		m.deferred.flush()
	case <-m.ended:
	}
}

// Finish ends the response with events. It must follow all calls of Write.
func (m *MergedStream) Finish(events []byte) {
	m.source.last = events
	close(m.source.writes)
	close(m.source.finished)
	m.deferred.flush()
}

// mergedSource is the httpstream.Source of a MergedStream.
type mergedSource struct {
	notify, onEnd func()
	keepAlive     []byte
	// last is valid once writes is closed.
	writes   chan []byte
	last     []byte
	finished chan struct{}
}

func (s *mergedSource) AppendOutput(buffer []byte) (output []byte, finished bool) {
	buffer, isClosed := appendQueuedWrites(buffer, s.writes)
	if isClosed {
		return append(buffer, s.last...), true
	}
	if len(buffer) >= maxWriteSize {
		s.notify()
	}
	return buffer, false
}

func (s *mergedSource) AppendKeepAlive(buffer []byte) []byte { return append(buffer, s.keepAlive...) }

func (*mergedSource) HandleBlocked() {}

func (s *mergedSource) HandleEnd() {
	<-s.finished
	s.onEnd()
}
