// Package admin serves a member's health checks, metrics and operator endpoints.
//
// Health checks, and metrics without their tenants, are open to whoever can reach the
// listener. All else is restricted: on loopback, which serves plain HTTP, to local callers
// other than foreign web pages; on any other address, which serves HTTPS, to
// callers with a member certificate.
package admin

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/caldera-inference/tandem/internal/member/address"
	"github.com/caldera-inference/tandem/internal/member/certs"
)

const (
	readTimeout   = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	maxHeaderSize = 64 << 10
	// shutdownTimeout is the time that running requests get to finish in Close.
	shutdownTimeout = 500 * time.Millisecond
)

// Config holds a Server's settings.
type Config struct {
	// Address is the host:port to listen on.
	Address string
	// OpenListener, if not nil, replaces address.Listen.
	OpenListener func(hostPort string) (net.Listener, error)
	// Identity is required unless Address is on loopback.
	Identity *certs.Identity
	Gatherer prometheus.Gatherer
	Logger   *slog.Logger
}

// Server is the HTTP server on a member's admin address.
type Server struct {
	listener net.Listener
	identity *certs.Identity // nil on loopback
	mux      *http.ServeMux
	server   *http.Server
	// isStarting is true until Serve. result is that of the http.Server.
	isStarting atomic.Bool
	startOnce  sync.Once
	result     chan error
}

// Listen binds config.Address. Connections wait until Start or Serve is called.
func Listen(config Config) (*Server, error) {
	if config.OpenListener == nil {
		config.OpenListener = address.Listen
	}
	listener, err := config.OpenListener(config.Address)
	if err != nil {
		return nil, err
	}
	s := &Server{listener: listener, mux: http.NewServeMux(), result: make(chan error, 1)}
	s.isStarting.Store(true)
	if !s.Addr().IP.IsLoopback() {
		if config.Identity == nil {
			listener.Close()
			return nil, fmt.Errorf("address %s is not on loopback, so it requires a TLS identity", config.Address)
		}
		s.identity = config.Identity
		tlsConfig := s.identity.NewServerConfig()
		// Probes have no certificate; authorize verifies those of other callers.
		tlsConfig.ClientAuth, tlsConfig.VerifyConnection = tls.RequestClientCert, nil
		s.listener = tls.NewListener(listener, tlsConfig)
	}
	s.server = &http.Server{
		Handler:        http.HandlerFunc(s.routeRequest),
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderSize,
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}

	gatherer := &inheritingGatherer{own: config.Gatherer, increases: familySet{}}
	s.mux.Handle("GET /metrics", s.newMetricsHandler(gatherer))
	s.Handle("POST "+increasesPath, gatherer)
	s.mux.Handle("GET /healthz", newProbeHandler(func() bool { return true }))
	s.Handle("/debug/pprof/", http.HandlerFunc(pprof.Index))
	s.Handle("/debug/pprof/cmdline", http.HandlerFunc(pprof.Cmdline))
	s.Handle("/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	s.Handle("/debug/pprof/symbol", http.HandlerFunc(pprof.Symbol))
	s.Handle("/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	return s, nil
}

// Addr returns the bound address.
func (s *Server) Addr() *net.TCPAddr { return s.listener.Addr().(*net.TCPAddr) }

// FormatURL returns the server's base URL. It contains advertisedHost if the
// server listens on all interfaces.
func (s *Server) FormatURL(advertisedHost string) string {
	switch bound := s.Addr(); {
	case s.identity == nil:
		return "http://" + bound.String()
	case bound.IP.IsUnspecified():
		return "https://" + net.JoinHostPort(advertisedHost, fmt.Sprint(bound.Port))
	default:
		return "https://" + bound.String()
	}
}

// Handle adds a restricted endpoint. pattern has the syntax of http.ServeMux.
func (s *Server) Handle(pattern string, handler http.Handler) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if err := s.authorizeRequest(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		handler.ServeHTTP(writer, request)
	})
}

// HandleJSON adds a restricted endpoint that responds with the result of getValue.
func (s *Server) HandleJSON(pattern string, getValue func() any) {
	s.HandleQuery(pattern, func(*http.Request) any { return getValue() })
}

// HandleQuery is HandleJSON for a result that depends on the request.
func (s *Server) HandleQuery(pattern string, getValue func(*http.Request) any) {
	s.Handle(pattern, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getValue(request)) // Fails only if the caller has gone.
	}))
}

// Start accepts connections before Serve. Until then, every path but /healthz gets status 503.
func (s *Server) Start() {
	s.startOnce.Do(func() { go func() { s.result <- s.server.Serve(s.listener) }() })
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if s.isStarting.Load() && request.URL.Path != "/healthz" {
		http.Error(writer, "not ready: the member is starting", http.StatusServiceUnavailable)
		return
	}
	s.mux.ServeHTTP(writer, request)
}

// Serve blocks until Close. isReady answers /readyz.
func (s *Server) Serve(isReady func() bool) error {
	s.mux.Handle("GET /readyz", newProbeHandler(isReady))
	s.isStarting.Store(false)
	s.Start()
	if err := <-s.result; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close releases the address and ends all requests within shutdownTimeout.
func (s *Server) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		s.server.Close()
	}
	s.listener.Close()
}

func newProbeHandler(isPassing func() bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if !isPassing() {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}
