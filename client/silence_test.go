package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func newClient(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// droppingConn discards its output once isDropping is set.
type droppingConn struct {
	net.Conn
	isDropping atomic.Bool
}

func (c *droppingConn) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// startHTTP2Server returns the settings of a client, and the connections that it dials.
func startHTTP2Server(t *testing.T, handler http.HandlerFunc) (client.Config, <-chan *droppingConn) {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	conns := make(chan *droppingConn, 100)
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		dropping := &droppingConn{Conn: conn}
		conns <- dropping
		return dropping, nil
	}
	return client.Config{Gateways: []string{server.URL}, HTTPClient: server.Client(), SilenceTimeout: 2 * time.Second}, conns
}

func TestStreamLeavesSilentHTTP2Connection(t *testing.T) {
	t.Parallel()
	config, conns := startHTTP2Server(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("after") == "0" {
			sendEventsAndHang(formatToken(1))(writer, request)
		} else {
			sendEvents(formatDone(2))(writer, request)
		}
	})
	config.RetryTimeout = 3 * config.SilenceTimeout
	config.OnRetry = func(err error) { t.Log(err) }
	stream, err := newClient(t, config).ReadEvents(t.Context(), "s", 0)
	for range len(conns) {
		(<-conns).isDropping.Store(true)
	}
	if text, err := readText(stream, err); text != "t1 length" || err != nil {
		t.Errorf("text %q and error %v, expected one token and the done event", text, err)
	}
}

func TestSilentRequestKeepsWorkingHTTP2Connection(t *testing.T) {
	t.Parallel()
	var hasTimedOut atomic.Bool
	config, _ := startHTTP2Server(t, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/events") {
			<-request.Context().Done()
			return
		}
		for ; !hasTimedOut.Load() && request.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			sendEvents(": keep-alive\n")(writer, request)
		}
		sendEvents(formatDone(1))(writer, request)
	})
	config.RetryTimeout = -1
	c := newClient(t, config)
	stream, err := c.ReadEvents(t.Context(), "s", 0)
	statusErrors := make(chan error, 1)
	go func() {
		_, err := c.GetStatus(t.Context(), "s")
		hasTimedOut.Store(true)
		statusErrors <- err
	}()
	if _, err := readText(stream, err); err != nil {
		t.Errorf("the working stream has failed: %v", err)
	}
	if err := <-statusErrors; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the silent request's error is %v, expected os.ErrDeadlineExceeded", err)
	}
}

// TestUploadIsNoSilence sends a body that takes 4 s or more, of which the kernel accepts much at once.
func TestUploadIsNoSilence(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const partSize, partCount = 8 << 10, 400
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = io.CopyN(io.Discard, request.Body, partSize)
		}
		sendEvents(formatDone(1))(writer, request)
	}))
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if err := conn.(*net.TCPConn).SetReadBuffer(64 << 10); err != nil {
			t.Error(err)
		}
		return ctx
	}
	server.Start()
	t.Cleanup(server.Close)
	c := newClient(t, client.Config{Gateways: []string{server.URL}, HTTPClient: server.Client(), SilenceTimeout: 2 * time.Second, RetryTimeout: -1})
	if _, err := readText(c.CreateSession(t.Context(), client.CreateRequest{Prompt: strings.Repeat("x", partSize*partCount)})); err != nil {
		t.Error(err)
	}
}

func TestStalledUploadIsSilence(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := newClient(t, client.Config{Gateways: []string{"http://" + listener.Addr().String()}, SilenceTimeout: 200 * time.Millisecond, RetryTimeout: -1})
	if _, err := c.CreateSession(t.Context(), client.CreateRequest{Prompt: strings.Repeat("x", 8<<20)}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected os.ErrDeadlineExceeded", err)
	}
}
