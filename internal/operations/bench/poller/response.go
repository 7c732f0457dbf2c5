package poller

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Response is an HTTP/1.1 response on its own connection. The caller either reads
// Body or passes the response to Poller.ReadEvents, and then calls Close once.
type Response struct {
	StatusCode int
	Header     http.Header
	Body       io.Reader

	socket      socket
	connection  net.Conn // socket, or TLS over it
	reader      *bufio.Reader
	decoder     bodyDecoder
	hasReceived atomic.Bool
	result      chan error
}

// Send opens a connection, writes request and reads the response's header.
// tlsConfig applies to an https URL.
func Send(request *http.Request, tlsConfig *tls.Config) (*Response, error) {
	ctx, url := request.Context(), request.URL
	dialer := net.Dialer{Timeout: silenceTimeout, KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(url.Hostname(), cmp.Or(url.Port(), url.Scheme)))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()

	r := &Response{socket: socket{Conn: connection}, result: make(chan error, 1)}
	r.connection = &r.socket
	if url.Scheme == "https" {
		tlsConfig = cmp.Or(tlsConfig.Clone(), new(tls.Config))
		tlsConfig.ServerName = url.Hostname()
		r.connection = tls.Client(&r.socket, tlsConfig)
	}
	if err := r.sendRequest(request); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Response) sendRequest(request *http.Request) error {
	if err := r.connection.SetDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return err
	}
	// A server may refuse a request before it has read all of it.
	writeError := request.Write(r.connection)
	r.reader = bufio.NewReaderSize(io.LimitReader(r.connection, maxEventSize), 1024)
	response, err := http.ReadResponse(r.reader, request)
	if err != nil {
		return cmp.Or(writeError, err)
	}
	r.StatusCode, r.Header, r.Body = response.StatusCode, response.Header, response.Body
	r.decoder.isChunked = len(response.TransferEncoding) > 0
	return nil
}

// Close closes the connection.
func (r *Response) Close() { r.socket.Close() }

// beginPolling handles the bytes that were read together with the header.
func (r *Response) beginPolling(handler Handler) error {
	r.decoder.handler = handler
	buffered, _ := r.reader.Peek(r.reader.Buffered())
	r.reader, r.Body = nil, nil
	if err := r.decoder.decode(buffered, time.Now()); err != nil {
		return err
	}
	if err := r.socket.detach(); err != nil {
		return err
	}
	// TLS has its own buffer, of which the kernel would never report readiness.
	if err := r.readAvailable(make([]byte, 1024)); !errors.Is(err, errWouldBlock) {
		return err
	}
	return nil
}

// readAvailable returns errWouldBlock unless the stream has ended.
func (r *Response) readAvailable(buffer []byte) error {
	r.hasReceived.Store(true)
	for {
		size, err := r.connection.Read(buffer)
		if size > 0 {
			err = cmp.Or(r.decoder.decode(buffer[:size], time.Now()), err)
		}
		if err != nil {
			return err
		}
	}
}
