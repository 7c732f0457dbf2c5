package admin

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var discardLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startServer returns a server that is never ready, and its URL on loopback.
func startServer(t *testing.T, address string, identity *certs.Identity) (*Server, string) {
	t.Helper()
	server, err := Listen(Config{Address: address, Identity: identity, Gatherer: prometheus.NewRegistry(), Logger: discardLogger})
	requireNoError(t, err)
	result := make(chan error)
	go func() { result <- server.Serve(func() bool { return false }) }()
	t.Cleanup(func() {
		server.Close()
		requireNoError(t, <-result)
	})
	return server, server.FormatURL("127.0.0.1")
}

func issueIdentity(t *testing.T) (string, *certs.Identity) {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, certs.Issue(directory, nil))
	identity, err := certs.LoadIdentity(directory, discardLogger)
	requireNoError(t, err)
	return directory, identity
}

func fetchStatus(t *testing.T, tlsConfig *tls.Config, method, url string, headers map[string]string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	requireNoError(t, err)
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	request.Host = cmp.Or(headers["Host"], request.Host)
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	requireNoError(t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestLoopbackRejectsForeignPages(t *testing.T) {
	_, identity := issueIdentity(t)
	server, url := startServer(t, "127.0.0.1:0", identity)
	server.HandleJSON("/restricted", func() any { return 1 })
	type headers = map[string]string
	navigation := headers{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document", "Sec-Fetch-User": "?1"}
	for _, test := range []struct {
		method   string
		headers  headers
		expected int
	}{
		{"POST", nil, 200},
		{"POST", headers{"Origin": url}, 200},
		{"POST", headers{"Sec-Fetch-Site": "same-origin", "Host": "localhost:9000"}, 200},
		{"GET", navigation, 200},
		{"POST", navigation, 403},
		{"POST", headers{"Origin": "https://site.example"}, 403},
		{"POST", headers{"Origin": "null"}, 403},
		{"GET", headers{"Sec-Fetch-Site": "same-site"}, 403},
		{"GET", headers{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "iframe", "Sec-Fetch-User": "?1"}, 403},
		{"GET", headers{"Host": "site.example"}, 403},
	} {
		if actual := fetchStatus(t, nil, test.method, url+"/restricted", test.headers); actual != test.expected {
			t.Errorf("%s with %v: status %d, expected %d", test.method, test.headers, actual, test.expected)
		}
	}
}

func TestOtherAddressesRequireMemberCertificate(t *testing.T) {
	if _, err := Listen(Config{Address: ":0"}); err == nil {
		t.Fatal("Listen on all interfaces succeeded without an identity")
	}
	directory, identity := issueIdentity(t)
	_, foreign := issueIdentity(t)
	foreignConfig := foreign.NewClientConfig()
	foreignConfig.VerifyConnection = nil
	httpsPair, err := tls.LoadX509KeyPair(filepath.Join(directory, certs.HTTPSFile), filepath.Join(directory, certs.HTTPSKeyFile))
	requireNoError(t, err)
	_, url := startServer(t, ":0", identity)

	for _, caller := range []struct {
		name             string
		config           *tls.Config
		restrictedStatus int
	}{
		{"member", identity.NewClientConfig(), 200},
		{"no certificate", &tls.Config{InsecureSkipVerify: true}, 403},
		{"HTTPS certificate", &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{httpsPair}}, 403},
		{"another CA's member", foreignConfig, 403},
	} {
		for path, expected := range map[string]int{"/healthz": 200, "/metrics": 200, "/readyz": 503, "/debug/pprof/heap": caller.restrictedStatus} {
			if actual := fetchStatus(t, caller.config, "GET", url+path, nil); actual != expected {
				t.Errorf("%s, GET %s: status %d, expected %d", caller.name, path, actual, expected)
			}
		}
	}
}

func TestDrainReportsOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		memberID      wire.MemberID
		onProgress    func(*Server, *DrainHandler)
		expectedError string
	}{
		"success":        {7, func(_ *Server, handler *DrainHandler) { handler.Finish(nil) }, ""},
		"failure":        {7, func(_ *Server, handler *DrainHandler) { handler.Finish(errors.New("timeout expired")) }, "timeout expired"},
		"crash":          {7, func(server *Server, _ *DrainHandler) { server.server.Close() }, "before the drain finished"},
		"another member": {8, nil, "another member"},
	} {
		t.Run(name, func(t *testing.T) {
			server, url := startServer(t, "127.0.0.1:0", nil)
			var started atomic.Bool
			var once sync.Once
			handler := NewDrainHandler(7, func() { started.Store(true) }, func() string { return "3 sessions" })
			server.Handle("POST /v1/drain", handler)

			err := NewClient(nil).Drain(t.Context(), &wire.Member{ID: test.memberID, AdminURL: url}, func(remaining string) {
				if remaining != "3 sessions" {
					t.Errorf("progress is %q", remaining)
				}
				once.Do(func() { test.onProgress(server, handler) })
			})
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("Drain returned %v, expected %q", err, test.expectedError)
			}
			if started.Load() != (test.memberID == 7) {
				t.Errorf("started is %v for member ID %d", started.Load(), test.memberID)
			}
		})
	}
}
