// Package httpstream is an HTTP/1.1 server for many long event streams.
//
// net/http parses requests and writes ordinary responses. A Stream takes its
// connection over, so that an event costs one non-blocking write and no
// goroutine switch, timer or allocation, and returns the connection afterwards.
// journal/client-writes.md compares this with flushing a ResponseWriter.
package httpstream

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	headerTimeout = 10 * time.Second
	maxHeaderSize = 32 << 10
	// idleTimeout closes a connection between requests. It exceeds the usual idle
	// timeouts of clients and proxies, so that they close first.
	idleTimeout = 2 * time.Minute
	// keepAliveInterval is the silence after which a stream sends a keep-alive.
	keepAliveInterval = 5 * time.Second
	// tickInterval is the resolution of keepAliveInterval.
	tickInterval = 250 * time.Millisecond
	// minStall is the shortest pause of the process after which a client may have timed out.
	minStall = time.Second
)

// Config holds a Server's settings.
type Config struct {
	// Listener accepts plain connections. The Server closes it.
	Listener net.Listener
	// TLS enables HTTPS if it is not nil.
	TLS *tls.Config
	// RequestTimeout limits the arrival of a request's headers and body.
	RequestTimeout time.Duration
	Logger         *slog.Logger
}

// Server serves HTTP requests and writes Streams. It is safe for concurrent use.
type Server struct {
	httpServer *http.Server
	listener   *listener
	writers    *writerPool
	// activeCount counts the streams whose Source.HandleEnd has not returned.
	activeCount atomic.Int64
	// tickTime is that of the last tick, and stallEnd that of the last one that followed a stall. Both may be nil.
	tickTime, stallEnd atomic.Pointer[time.Time]

	mutex sync.Mutex
	// streams holds the streams that own a connection, and is nil after Shutdown.
	streams map[*Stream]struct{}
}

// NewServer returns a Server that is not serving yet.
func NewServer(config Config) *Server {
	return &Server{
		httpServer: &http.Server{
			ReadHeaderTimeout: headerTimeout,
			ReadTimeout:       config.RequestTimeout,
			IdleTimeout:       idleTimeout,
			MaxHeaderBytes:    maxHeaderSize,
			ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		},
		listener: newListener(config.Listener, config.TLS),
		writers:  newWriterPool(),
		streams:  map[*Stream]struct{}{},
	}
}

// Serve passes requests to handler until Shutdown has returned, and then returns
// nil. If the listener fails, it returns that error at once.
func (s *Server) Serve(handler http.Handler) error {
	s.httpServer.Handler = handler
	var group sync.WaitGroup
	group.Go(func() { s.listener.acceptConnections(s.closeIdleConnections) })
	group.Go(s.countSilence)
	for range runtime.NumCPU() {
		group.Go(s.writers.runWriter)
	}
	if err := s.httpServer.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	group.Wait()
	return nil
}

// Flush starts the writes of all notified streams. It does not block.
func (s *Server) Flush() { s.writers.wakeWriters() }

// CountStreams returns the number of streams that have not ended.
func (s *Server) CountStreams() int { return int(s.activeCount.Load()) }

// HasJustStalled reports whether the client of a request with arrivalTime may have left while the process did not run.
// Within minStall after that, it has read the waiting requests, and within keepAliveInterval it has detected each disconnect.
func (s *Server) HasJustStalled(arrivalTime time.Time) bool {
	isLate, stallEnd := s.isTickLate(), s.stallEnd.Load()
	return isLate || (stallEnd != nil && time.Since(*stallEnd) < keepAliveInterval && arrivalTime.Sub(*stallEnd) < minStall)
}

func (s *Server) isTickLate() bool {
	tickTime := s.tickTime.Load()
	return tickTime != nil && time.Since(*tickTime) >= tickInterval+minStall
}

func (s *Server) recordTick() {
	now := time.Now()
	if s.isTickLate() {
		s.stallEnd.Store(&now)
	}
	s.tickTime.Store(&now)
}

// Shutdown stops accepting requests, waits for handlers and streams until ctx
// ends, and closes every connection. It must be called once.
func (s *Server) Shutdown(ctx context.Context) {
	// The only errors are the end of ctx and a listener that is already closed.
	_ = s.httpServer.Shutdown(ctx)
	for s.CountStreams() > 0 && ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
	_ = s.httpServer.Close()
	s.mutex.Lock()
	streams := slices.Collect(maps.Keys(s.streams))
	s.streams = nil
	s.mutex.Unlock()
	for _, stream := range streams {
		stream.abort()
	}
	s.writers.stop()
}

// closeIdleConnections closes the connections that wait for their next request. They
// belong to no tenant, so no tenant's limit covers them.
func (s *Server) closeIdleConnections() {
	s.httpServer.SetKeepAlivesEnabled(false) // This closes those of net/http.
	s.httpServer.SetKeepAlivesEnabled(true)
	s.mutex.Lock()
	streams := slices.Collect(maps.Keys(s.streams))
	s.mutex.Unlock()
	for _, stream := range streams {
		stream.closeIfIdle()
	}
}

// addStream registers stream, and reports false after Shutdown.
func (s *Server) addStream(stream *Stream) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streams != nil {
		s.streams[stream] = struct{}{}
	}
	return s.streams != nil
}

func (s *Server) removeStream(stream *Stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.streams, stream)
}

// countSilence is the one timer of all streams.
func (s *Server) countSilence() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.listener.closed:
			s.tickTime.Store(nil)
			return
		case <-ticker.C:
		}
		s.recordTick()
		s.mutex.Lock()
		for stream := range s.streams {
			if needsWriter := stream.countTick(); needsWriter {
				stream.Notify()
			}
		}
		s.mutex.Unlock()
		s.Flush()
	}
}
