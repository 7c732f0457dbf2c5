package httpstream

import (
	"errors"
	"os"
	"time"
)

// watchTickCount ticks without a silence end the watch, so that a slow stream keeps one goroutine.
const watchTickCount = 8

// needsWatch reports that the stream has been silent within watchTickCount ticks. While events flow, their
// writes detect a disconnect, and the stream needs no goroutine.
func (s *Stream) needsWatch() bool { return s.watchTicks.Load() > 0 }

// countTick must run once in each tickInterval. It reports whether the stream needs a writer.
func (s *Stream) countTick() bool {
	silence := time.Duration(s.silence.Add(int64(tickInterval)))
	if silence > tickInterval {
		s.watchTicks.Store(watchTickCount)
	} else if s.needsWatch() {
		s.watchTicks.Add(-1)
	}
	return silence > keepAliveInterval || (s.needsWatch() && !s.isWatched.Load())
}

// updateWatch starts or interrupts watchConnection during the response.
func (s *Stream) updateWatch() {
	if s.needsWatch() {
		s.startWatch()
	} else if s.isWatched.Load() {
		_ = s.conn.SetReadDeadline(time.Now()) // The read reports a broken connection.
	}
}

func (s *Stream) startWatch() {
	if !s.isWatched.Swap(true) {
		go s.watchConnection()
	}
}

// watchConnection sleeps in a read, which fails if the client disconnects. It otherwise
// returns the start of the next request, for which the connection goes back to net/http.
// If that request was pipelined, only a write can detect a disconnect.
func (s *Stream) watchConnection() {
	if len(s.conn.unread) == 0 {
		received := make([]byte, 1)
		if _, err := s.conn.Read(received); err != nil {
			s.handleReadError(err)
			return
		}
		s.conn.unread = received
	}
	<-s.ended
	s.mutex.Lock()
	reusable := s.reusable
	s.mutex.Unlock()
	if reusable {
		s.conn.socket.streaming.Store(false)
		s.server.listener.deliverResult(acceptResult{conn: s.conn})
		s.server.removeStream(s)
	}
}

func (s *Stream) handleReadError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isInterruption := errors.Is(err, os.ErrDeadlineExceeded) && (s.state != stateEnded || time.Now().Before(s.idleDeadline))
	if !isInterruption || s.conn.SetReadDeadline(s.idleDeadline) != nil {
		s.abortLocked()
		return
	}
	s.isWatched.Store(false)
	if s.state == stateEnded {
		s.startWatch()
	}
}
