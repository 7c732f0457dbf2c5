package sdk

import (
	"bufio"
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
)

// argumentsPattern matches a delta of a tool call's arguments in each streaming API.
var argumentsPattern = regexp.MustCompile(`^data: .*("function":\{"arguments"|"response.function_call_arguments.delta"|"input_json_delta")`)

// resultPattern matches a request with a tool's result in each API.
var resultPattern = regexp.MustCompile(`"tool_call_id"|"function_call_output"|"tool_result"`)

// killingProxy forwards a client's requests to a cluster without changing them. It
// kills the node that generates the first tool call, at that call's first arguments.
type killingProxy struct {
	URL     string
	cluster *testCluster

	hasKilled atomic.Bool
	// mutex guards bodies, which holds the body of each request.
	mutex  sync.Mutex
	bodies []string
}

func startKillingProxy(cluster *testCluster) *killingProxy {
	proxy := &killingProxy{cluster: cluster}
	server := httptest.NewServer(refuseOtherHosts(cluster.t, proxy))
	cluster.t.Cleanup(server.Close)
	proxy.URL = server.URL
	return proxy
}

// refuseOtherHosts fails the test if a request is for another host. Clients have the test's server
// as their HTTP proxy.
func refuseOtherHosts(t *testing.T, handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Host == "" {
			handler.ServeHTTP(writer, request)
			return
		}
		t.Errorf("the client tried to reach %s", request.URL.Host)
		writer.WriteHeader(http.StatusForbidden)
	}
}

func (p *killingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	t := p.cluster.t
	response, err := p.forwardRequest(request)
	if err != nil {
		t.Error(err)
		return
	}
	defer response.Body.Close()
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	for reader := bufio.NewReader(response.Body); err == nil; {
		var line []byte
		line, err = reader.ReadBytes('\n')
		if argumentsPattern.Match(line) {
			p.handleDelta(response.Header.Get("Tandem-Session-Id"))
		}
		_, _ = writer.Write(line) // A client may leave after the last event.
		_ = http.NewResponseController(writer).Flush()
	}
}

func (p *killingProxy) forwardRequest(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	forwarded, err := http.NewRequestWithContext(request.Context(), request.Method, p.cluster.Gateways[0].URL+request.RequestURI, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	forwarded.Header = request.Header
	// Anthropic's tool runners try to continue a thread before they resend the history.
	if len(body) > 0 && !bytes.Contains(body, []byte(`"previous_message_id"`)) {
		p.mutex.Lock()
		p.bodies = append(p.bodies, string(body))
		p.mutex.Unlock()
	}
	return http.DefaultClient.Do(forwarded)
}

func (p *killingProxy) handleDelta(sessionID string) {
	if p.hasKilled.CompareAndSwap(false, true) {
		p.cluster.killOwner(sessionID)
	}
}

// checkToolLoop fails unless the kill took place, the client then sent a tool's result,
// and it repeated no request.
func (p *killingProxy) checkToolLoop(t *testing.T) {
	t.Helper()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	expectEqual(t, "a node was killed", p.hasKilled.Load(), true)
	expectEqual(t, "request count", len(p.bodies), 2)
	expectEqual(t, "the second request has a tool result", resultPattern.MatchString(p.bodies[1]), true)
}
