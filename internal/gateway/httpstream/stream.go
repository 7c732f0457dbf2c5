package httpstream

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const lastChunk = "0\r\n\r\n"

// Source produces the body of a Stream. Its methods are called one at a time.
type Source interface {
	// AppendOutput appends whole events, if it has any, or a part of a large one, and reports whether the
	// body ends with them. It must not block or retain buffer.
	AppendOutput(buffer []byte) (output []byte, finished bool)
	// AppendKeepAlive appends what the stream sends after keepAliveInterval of silence.
	AppendKeepAlive(buffer []byte) []byte
	// HandleBlocked reports that the client has not taken all of the output.
	// AppendOutput is not called until it has, and is called then.
	HandleBlocked()
	// HandleEnd is called once and last, when the body has been sent or the client
	// is gone. It may block.
	HandleEnd()
}

type streamState uint8

const (
	stateNew      streamState = iota
	stateOpen                 // the source may have more output
	stateFinished             // the last output is written, but still buffered
	stateEnded
)

// Stream is one response of type text/event-stream.
//
// Its body is chunked even for HTTP/1.0. nginx and HAProxy can declare that version, and report
// a truncated body only if it has chunks. A chunk holds whole events unless one is very large, so a parser that cannot
// decode chunks skips their size lines as unknown fields. See journal/bug-proxy-chain.md.
type Stream struct {
	server *Server
	// queued reports that the stream is in the writers' queue.
	queued atomic.Bool
	// silence is the time.Duration since the last write, in steps of tickInterval.
	silence atomic.Int64
	// watchTicks is the number of ticks for which needsWatch still holds.
	watchTicks atomic.Int32
	// isWatched reports that watchConnection runs, or has received a pipelined request.
	// It changes only under mutex.
	isWatched atomic.Bool
	// ended is closed in stateEnded.
	ended chan struct{}

	mutex  sync.Mutex
	state  streamState
	source Source
	conn   *hijackedConn
	// reusable reports that the connection may carry another request.
	reusable bool
	// blocked reports that the socket has buffered output.
	blocked bool
	// idleDeadline is set once the response is complete.
	idleDeadline time.Time
}

// SetHeaders sets the response headers of an event stream.
func SetHeaders(header http.Header) {
	header.Set("Content-Type", "text/event-stream; charset=utf-8")
	header.Set("Cache-Control", "no-store, no-transform")
	header.Set("X-Accel-Buffering", "no") // nginx buffers responses by default.
}

// NewStream returns a Stream of the output of source. The caller must start it.
func (s *Server) NewStream(source Source) *Stream {
	s.activeCount.Add(1)
	return &Stream{server: s, source: source, ended: make(chan struct{})}
}

// Notify reports that the source has output, which is written after the next
// Server.Flush. It does not block, and does not call the source.
func (s *Stream) Notify() {
	if !s.queued.Swap(true) {
		s.server.writers.enqueueStream(s)
	}
}

// Start sends a 200 response with the headers of writer, and takes over its
// connection. The handler must then return without using writer. The body of
// request must have been read.
func (s *Stream) Start(writer http.ResponseWriter, request *http.Request) {
	defer s.server.Flush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	SetHeaders(writer.Header())
	if request.Method == http.MethodHead {
		s.endSource()
		return
	}
	conn, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		s.endSource()
		panic(http.ErrAbortHandler)
	}
	pipelined, _ := buffers.Peek(buffers.Reader.Buffered()) // Buffered bytes cannot fail.
	s.conn = adoptConnection(conn, pipelined)
	s.conn.socket.streaming.Store(true)
	s.state = stateOpen
	s.reusable = request.ProtoAtLeast(1, 1) && !request.Close
	if !request.ProtoAtLeast(1, 1) {
		s.conn.socket.setResetOnClose(true) // for a client that does not decode chunks
	}
	if !s.server.addStream(s) {
		s.abortLocked()
		return
	}
	output := s.appendOutput(make([]byte, 0, 512))
	s.sendOutput(slices.Insert(output, 0, s.formatHead(writer.Header())...))
}

func (s *Stream) formatHead(header http.Header) []byte {
	header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	header.Set("Transfer-Encoding", "chunked")
	if !s.reusable {
		header.Set("Connection", "close")
	}
	head := bytes.NewBufferString("HTTP/1.1 200 OK\r\n")
	_ = header.Write(head) // A bytes.Buffer cannot fail.
	head.WriteString("\r\n")
	return head.Bytes()
}

// writeOutput serves a notification. It returns its scratch buffer for reuse.
func (s *Stream) writeOutput(buffer []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queued.Store(false)
	if s.state == stateNew || s.state == stateEnded {
		return buffer
	}
	s.updateWatch()
	if !s.blocked {
		if buffer = s.appendOutput(buffer[:0]); len(buffer) > 0 || s.state == stateFinished {
			s.sendOutput(buffer)
		}
	}
	return buffer
}

// appendOutput fills the empty buffer with the source's framed output.
func (s *Stream) appendOutput(buffer []byte) []byte {
	buffer, finished := s.source.AppendOutput(buffer)
	if len(buffer) == 0 && time.Duration(s.silence.Load()) > keepAliveInterval {
		buffer = s.source.AppendKeepAlive(buffer)
	}
	if len(buffer) > 0 {
		sizeLine := append(strconv.AppendInt(make([]byte, 0, 18), int64(len(buffer)), 16), "\r\n"...)
		buffer = append(slices.Insert(buffer, 0, sizeLine...), "\r\n"...)
	}
	if finished {
		s.state = stateFinished
		buffer = append(buffer, lastChunk...)
	}
	return buffer
}

func (s *Stream) sendOutput(output []byte) {
	s.silence.Store(0)
	buffered := s.conn.socket.buffered
	switch _, err := s.conn.Write(output); {
	case err != nil:
		s.abortLocked()
	// The first condition avoids the allocation of the method value.
	case buffered.GetBufferedSize() > 0 && buffered.NotifyWhenDrained(s.handleDrained):
		s.blocked = true
		s.source.HandleBlocked()
	case s.state == stateFinished:
		s.completeResponse()
	}
}

func (s *Stream) handleDrained() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.conn.socket.buffered.Write(nil); err != nil { // The client has stalled or left.
		s.abortLocked()
		return
	}
	s.blocked = false
	s.silence.Store(0)
	if s.state == stateFinished {
		s.completeResponse()
		return
	}
	s.Notify()
	s.server.Flush()
}

// completeResponse ends a stream whose whole body the kernel has accepted.
func (s *Stream) completeResponse() {
	s.idleDeadline = time.Now().Add(idleTimeout)
	if !s.reusable || s.conn.SetReadDeadline(s.idleDeadline) != nil {
		s.reusable = false
		s.conn.socket.setResetOnClose(false)
		s.conn.Close()
		s.server.removeStream(s)
	} else {
		s.startWatch()
	}
	s.endSource()
}

// abort closes the connection without ending the body.
func (s *Stream) abort() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.abortLocked()
}

// closeIfIdle closes a connection that is kept only for another request.
func (s *Stream) closeIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state == stateEnded && s.reusable {
		s.abortLocked()
	}
}

func (s *Stream) abortLocked() {
	s.reusable = false
	s.conn.socket.buffered.Abort()
	s.server.removeStream(s)
	if s.state != stateEnded {
		s.endSource()
	}
}

func (s *Stream) endSource() {
	source := s.source
	s.state, s.source = stateEnded, nil
	close(s.ended)
	go func() {
		defer s.server.activeCount.Add(-1)
		source.HandleEnd()
	}()
}
