package httpstream

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
)

const streamRequest = "GET /stream HTTP/1.1\r\nHost: test\r\n\r\n"

func TestMain(m *testing.M) {
	runBenchmarkClient()
	goleak.VerifyTestMain(m)
}

// testSource is a Source whose output a test supplies.
type testSource struct {
	stream       *Stream
	ended        chan struct{}
	blockedCount atomic.Int32

	mutex    sync.Mutex
	output   []byte
	finished bool
}

func (s *testSource) sendText(text string, finished bool) {
	s.queueText(text, finished)
	s.stream.server.Flush()
}

func (s *testSource) queueText(text string, finished bool) {
	s.mutex.Lock()
	s.output, s.finished = append(s.output, text...), finished
	s.mutex.Unlock()
	s.stream.Notify()
}

func (s *testSource) AppendOutput(buffer []byte) ([]byte, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffer, s.output = append(buffer, s.output...), s.output[:0]
	return buffer, s.finished
}

func (s *testSource) AppendKeepAlive(buffer []byte) []byte {
	return append(buffer, ": keep-alive\n"...)
}

func (s *testSource) HandleBlocked() { s.blockedCount.Add(1) }
func (s *testSource) HandleEnd()     { close(s.ended) }

// startServer streams a new testSource for each request to /stream, and answers
// other requests with their path.
func startServer(t testing.TB, listener net.Listener, tlsConfig *tls.Config) <-chan *testSource {
	server := NewServer(Config{Listener: listener, TLS: tlsConfig, RequestTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)})
	sources, served := make(chan *testSource, 16), make(chan error)
	go func() {
		served <- server.Serve(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/stream" {
				_, _ = writer.Write([]byte(request.URL.Path))
				return
			}
			source := &testSource{ended: make(chan struct{})}
			source.stream = server.NewStream(source)
			source.stream.Start(writer, request)
			sources <- source
		}))
	}()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond)
		defer cancel()
		server.Shutdown(ctx)
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return sources
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func newTestTLSConfig() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS
}

type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func newClient(t *testing.T, conn net.Conn) *testClient {
	t.Cleanup(func() { conn.Close() })
	return &testClient{conn, t, bufio.NewReader(conn)}
}

func (c *testClient) sendText(text string) {
	c.t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testClient) readResponse() *http.Response {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return response
}

func (c *testClient) expectBody(expected string) *http.Response {
	c.t.Helper()
	response := c.readResponse()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected {
		c.t.Fatalf("body is %.80q of %d bytes (error %v), expected %.80q of %d bytes", body, len(body), err, expected, len(expected))
	}
	return response
}

// runOverTCP runs test with and without TLS.
func runOverTCP(t *testing.T, test func(t *testing.T, connect func() *testClient, sources <-chan *testSource)) {
	for name, tlsConfig := range map[string]*tls.Config{"plain": nil, "tls": newTestTLSConfig()} {
		t.Run(name, func(t *testing.T) {
			listener := listenOnLoopback(t)
			test(t, func() *testClient {
				conn, err := net.Dial("tcp", listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				if tlsConfig != nil {
					conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}})
				}
				return newClient(t, conn)
			}, startServer(t, listener, tlsConfig))
		})
	}
}

func TestConnectionIsReusedAfterStream(t *testing.T) {
	runOverTCP(t, func(_ *testing.T, connect func() *testClient, sources <-chan *testSource) {
		client := connect()
		for range 3 {
			client.sendText(streamRequest)
			source := <-sources
			source.sendText("a", false)
			source.sendText("b", true)
			client.expectBody("ab")
			client.sendText("GET /plain HTTP/1.1\r\nHost: test\r\n\r\n")
			client.expectBody("/plain")
		}
	})
}

func TestPipelinedRequestsFollowStream(t *testing.T) {
	runOverTCP(t, func(_ *testing.T, connect func() *testClient, sources <-chan *testSource) {
		client := connect()
		client.sendText(streamRequest + "\r\n" + streamRequest)
		(<-sources).sendText("first", true)
		second := <-sources
		client.sendText("GET /third HTTP/1.1\r\nHost: test\r\n\r\n")
		second.sendText("second", true)
		for _, expected := range []string{"first", "second", "/third"} {
			client.expectBody(expected)
		}
	})
}

func TestHTTP10BodyIsChunked(t *testing.T) {
	runOverTCP(t, func(t *testing.T, connect func() *testClient, sources <-chan *testSource) {
		for _, option := range []string{"keep-alive", "close", ""} {
			client := connect()
			client.sendText("GET /stream HTTP/1.0\r\nConnection: " + option + "\r\n\r\n")
			(<-sources).sendText("event", true)
			response := client.expectBody("event")
			if response.TransferEncoding == nil || !response.Close || response.Header.Get("X-Accel-Buffering") != "no" {
				t.Errorf("%s: unexpected transfer encoding %v or headers %v", option, response.TransferEncoding, response.Header)
			}
		}
	})
}

func TestDisconnectEndsSilentStream(t *testing.T) {
	runOverTCP(t, func(t *testing.T, connect func() *testClient, sources <-chan *testSource) {
		client := connect()
		client.sendText(streamRequest)
		client.readResponse()
		client.Close()
		select {
		case <-(<-sources).ended:
		case <-time.After(3 * time.Second):
			t.Fatal("the disconnect was not detected")
		}
	})
}

func TestAbortedBodyIsVisiblyTruncated(t *testing.T) {
	runOverTCP(t, func(t *testing.T, connect func() *testClient, sources <-chan *testSource) {
		for _, request := range []string{streamRequest, "GET /stream HTTP/1.0\r\n\r\n"} {
			client := connect()
			client.sendText(request)
			response := client.readResponse()
			(<-sources).stream.abort()
			if _, err := io.ReadAll(response.Body); err == nil {
				t.Errorf("the aborted response to %q looks complete", request)
			}
		}
	})
}

func TestBlockedClientDelaysNobodyAndLosesNothing(t *testing.T) {
	runOverTCP(t, func(_ *testing.T, connect func() *testClient, sources <-chan *testSource) {
		slowClient, fastClient := connect(), connect()
		slowClient.sendText(streamRequest)
		slowSource := <-sources
		var expected strings.Builder
		for index := 0; slowSource.blockedCount.Load() == 0; index++ {
			text := strings.Repeat(string(rune('a'+index%26)), 10_000)
			expected.WriteString(text)
			slowSource.sendText(text, false)
			time.Sleep(100 * time.Microsecond)
		}
		slowSource.sendText("end", true)
		fastClient.sendText(streamRequest)
		(<-sources).sendText("fast", true)
		fastClient.expectBody("fast")
		slowClient.expectBody(expected.String() + "end")
	})
}

// pipeListener accepts one in-memory connection, for tests in simulated time.
type pipeListener struct {
	conns     chan net.Conn
	closeOnce sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error   { l.closeOnce.Do(func() { close(l.conns) }); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// expectDuration runs test in simulated time and checks how long it took.
func expectDuration(t *testing.T, expected time.Duration, test func(t *testing.T, client *testClient, sources <-chan *testSource)) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		listener := &pipeListener{conns: make(chan net.Conn, 1)}
		listener.conns <- serverEnd
		startTime := time.Now()
		test(t, newClient(t, clientEnd), startServer(t, listener, nil))
		if actual := time.Since(startTime); actual < expected || actual > expected*21/20 {
			t.Errorf("took %v, expected %v", actual, expected)
		}
	})
}

func TestKeepAliveRepeatsBeyondRequestTimeout(t *testing.T) {
	const commentCount = 40
	expectDuration(t, commentCount*keepAliveInterval, func(t *testing.T, client *testClient, _ <-chan *testSource) {
		client.sendText(streamRequest)
		body := bufio.NewReader(client.readResponse().Body)
		for range commentCount {
			if line, err := body.ReadString('\n'); line != ": keep-alive\n" {
				t.Fatalf("line is %q (error %v)", line, err)
			}
		}
	})
}

func TestStalledClientIsDropped(t *testing.T) {
	expectDuration(t, stallTimeout, func(_ *testing.T, client *testClient, sources <-chan *testSource) {
		client.sendText(streamRequest)
		<-(<-sources).ended
	})
}

func TestSlowHeadersAreCutOff(t *testing.T) {
	expectDuration(t, headerTimeout, func(_ *testing.T, client *testClient, _ <-chan *testSource) {
		client.sendText("GET /stream HTTP/1.1\r\n")
		_, _ = io.Copy(io.Discard, client)
	})
}

func TestIdleTimeoutAppliesAfterStream(t *testing.T) {
	expectDuration(t, idleTimeout, func(_ *testing.T, client *testClient, sources <-chan *testSource) {
		client.sendText(streamRequest)
		(<-sources).sendText("event", true)
		client.expectBody("event")
		_, _ = io.Copy(io.Discard, client)
	})
}

// exhaustedListener reports the lack of descriptors while isExhausted is set.
type exhaustedListener struct {
	net.Listener
	isExhausted atomic.Bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.isExhausted.Load() {
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	}
	return l.Listener.Accept()
}

func TestIdleConnectionsYieldTheirDescriptors(t *testing.T) {
	listener := &exhaustedListener{Listener: listenOnLoopback(t)}
	sources := startServer(t, listener, nil)
	sendRequest := func(request string) *testClient {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		client := newClient(t, conn)
		client.sendText(request)
		return client
	}
	afterResponse := sendRequest("GET /plain HTTP/1.1\r\nHost: test\r\n\r\n")
	afterResponse.expectBody("/plain")
	afterStream := sendRequest(streamRequest)
	(<-sources).sendText("finished", true)
	afterStream.expectBody("finished")
	streaming := sendRequest(streamRequest)
	running := <-sources

	listener.isExhausted.Store(true)
	sendRequest("")
	for _, idle := range []*testClient{afterResponse, afterStream} {
		if _, err := idle.reader.ReadByte(); !errors.Is(err, io.EOF) {
			t.Errorf("a read from an idle connection returned %v, expected EOF", err)
		}
	}
	running.sendText("running", true)
	streaming.expectBody("running")
}

func TestListenerLeavesDescriptorsToTheProcess(t *testing.T) {
	limited := newListener(listenOnLoopback(t), nil)
	limited.maxOpenCount = 2
	isFull, stopped := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(stopped)
		limited.acceptConnections(func() {
			select {
			case isFull <- struct{}{}:
			default:
			}
		})
	}()
	defer func() { limited.Close(); <-stopped }()
	for range 3 {
		conn, err := net.Dial("tcp", limited.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	first, second := <-limited.results, <-limited.results
	defer second.conn.Close()
	select {
	case <-isFull:
	case third := <-limited.results:
		third.conn.Close()
		t.Fatal("the listener has accepted 3 connections, expected its limit of 2")
	}
	first.conn.Close()
	(<-limited.results).conn.Close()
}

func TestOnlyASlowStreamHasAGoroutine(t *testing.T) {
	const phaseDuration, fastGap, slowGap = 3 * time.Second, 25 * time.Millisecond, 600 * time.Millisecond
	gaps := []time.Duration{fastGap, slowGap, fastGap, slowGap}
	expectDuration(t, 4*phaseDuration, func(t *testing.T, client *testClient, sources <-chan *testSource) {
		client.sendText(streamRequest)
		source := <-sources
		var reader sync.WaitGroup
		reader.Go(func() { client.expectBody(strings.Repeat("a", int(2*(phaseDuration/fastGap+phaseDuration/slowGap)))) })
		for _, gap := range gaps {
			for elapsed := gap; elapsed <= phaseDuration; elapsed += gap {
				time.Sleep(gap)
				source.sendText("a", false)
				synctest.Wait()
				isSlow, isWatched := gap == slowGap, source.stream.isWatched.Load()
				if isWatched != isSlow && (isSlow || elapsed == phaseDuration) {
					t.Errorf("isWatched is %t after an event, %v into a phase with gaps of %v", isWatched, elapsed, gap)
				}
			}
		}
		source.sendText("", true)
		reader.Wait()
		client.sendText("GET /next HTTP/1.1\r\nHost: test\r\n\r\n")
		client.expectBody("/next")
	})
}

func TestDisconnectEndsFlowingStream(t *testing.T) {
	runOverTCP(t, func(t *testing.T, connect func() *testClient, sources <-chan *testSource) {
		client := connect()
		client.sendText(streamRequest)
		client.readResponse()
		client.Close()
		source, timeout := <-sources, time.After(20*time.Second)
		for {
			select {
			case <-source.ended:
				return
			case <-timeout:
				t.Fatal("the disconnect was not detected")
			case <-time.After(time.Millisecond):
				source.sendText("a", false)
			}
		}
	})
}
