package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// uploadChecksPerTimeout is the resolution with which an upload's progress is observed.
	uploadChecksPerTimeout = 10
	// queuedTimeoutFactor makes DefaultSilenceTimeout outlast a gateway's default --queue-timeout.
	queuedTimeoutFactor = 4
)

// silenceTimer ends one attempt once it has neither sent nor received a byte for timeout.
type silenceTimer struct {
	gateway     string
	timeout     time.Duration
	connections *connectionTable
	timer       *time.Timer
	cancel      context.CancelFunc
	hasExpired  atomic.Bool
	// connection is set from the time at which the transport has selected it until release.
	connection atomic.Pointer[connection]
	// readSize counts the bytes of the request's body that the transport has taken.
	readSize atomic.Int64
}

// roundTrip is HTTPClient.Do with the SilenceTimeout, which also applies to the response's body. A gateway sends
// nothing while a request is in its queue, so with mayBeQueued the response's header may take longer.
func (c *Client) roundTrip(gateway string, request *http.Request, mayBeQueued bool) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	t := &silenceTimer{gateway: gateway, timeout: c.config.SilenceTimeout, connections: c.connections, cancel: cancel}
	if mayBeQueued {
		t.timeout *= queuedTimeoutFactor
	}
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { t.setConnection(info.Conn) },
	}))
	t.timer = time.AfterFunc(t.timeout, t.expire)
	stopWatch := t.watchUpload(request)
	response, err := c.config.HTTPClient.Do(request)
	stopWatch()
	if err = t.endWait(err); err != nil {
		t.release()
		return nil, err
	}
	t.timeout = c.config.SilenceTimeout
	response.Body = &timedBody{body: response.Body, silence: t}
	return response, nil
}

func (t *silenceTimer) setConnection(conn net.Conn) {
	t.connections.removeUser(t.connection.Swap(t.connections.addUser(conn)))
}

func (t *silenceTimer) release() {
	t.connections.removeUser(t.connection.Swap(nil))
	t.cancel()
}

// expire also closes a connection that is silent as a whole. Cancelling an HTTP/2 request leaves
// its connection in the pool, from which the next attempt would take it.
func (t *silenceTimer) expire() {
	t.hasExpired.Store(true)
	if used := t.connection.Load(); used != nil {
		used.closeIfSilent(t.timeout)
	}
	t.cancel()
}

// endWait follows a wait for the gateway's bytes that has ended with err, and returns its cause.
func (t *silenceTimer) endWait(err error) error {
	t.timer.Stop()
	if err != nil && t.hasExpired.Load() {
		return fmt.Errorf("gateway %s sent nothing for %v: %w", t.gateway, t.timeout, os.ErrDeadlineExceeded)
	}
	if used := t.connection.Load(); err == nil && used != nil {
		used.recordReceipt()
	}
	return err
}

// watchUpload restarts the timer whenever more of request's body has been sent, until stop returns.
func (t *silenceTimer) watchUpload(request *http.Request) (stop func()) {
	if request.ContentLength == 0 {
		return func() {}
	}
	getBody := request.GetBody
	request.Body = &countingBody{request.Body, &t.readSize}
	request.GetBody = func() (io.ReadCloser, error) {
		body, err := getBody()
		return &countingBody{body, &t.readSize}, err
	}
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() { t.pollUpload(stopped) })
	return func() {
		close(stopped)
		group.Wait()
	}
}

// pollUpload subtracts the kernel's send queue, which can hold megabytes of the body.
func (t *silenceTimer) pollUpload(stopped <-chan struct{}) {
	var maxSentSize int64
	for checkCount := 0; ; checkCount++ {
		select {
		case <-stopped:
			return
		case <-time.After(t.timeout / uploadChecksPerTimeout):
		}
		sentSize := t.readSize.Load()
		if used := t.connection.Load(); used != nil {
			sentSize -= used.getUnsentSize()
		}
		if sentSize > maxSentSize && checkCount > 0 {
			t.timer.Reset(t.timeout)
		}
		maxSentSize = max(maxSentSize, sentSize)
	}
}

type countingBody struct {
	io.ReadCloser
	readSize *atomic.Int64
}

func (b *countingBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.readSize.Add(int64(size))
	return size, err
}

// timedBody runs the silence timer only during Read, so a slow consumer is not
// mistaken for a silent gateway.
type timedBody struct {
	body    io.ReadCloser
	silence *silenceTimer
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	b.silence.timer.Reset(b.silence.timeout)
	size, err := b.body.Read(buffer)
	return size, b.silence.endWait(err)
}

func (b *timedBody) Close() error {
	defer b.silence.release()
	return b.body.Close()
}
