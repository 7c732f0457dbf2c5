package completion

import (
	"net/http"
	"strconv"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// paddingInterval is the silence after which a request that is not streamed gets
// its status line or another space. It is below the 60 s of nginx and the 300 s of
// Node's fetch, and long enough for most failures to get an error status.
const paddingInterval = 20 * time.Second

// GetUnnamedSince returns the present wire.Request.UnnamedSince. A quarter of paddingInterval allows for the gateways' clocks.
func GetUnnamedSince() int64 { return time.Now().Add(-paddingInterval * 3 / 4).Unix() }

const maxBufferedSize = 256 << 10

// WriteWhenReady sends the result of produce as JSON, or returns its error.
//
// If produce is slow, the status 200 and leading spaces keep proxies and clients
// from timing out. A later error has no status to use, and SDKs return any valid
// JSON as a result. It is therefore sent without its last brace, in a body that is
// not terminated.
func WriteWhenReady(writer http.ResponseWriter, errorFormat api.ErrorFormat, produce func() (any, *api.Error)) *api.Error {
	var result, failure any
	produced := make(chan *api.Error)
	go func() {
		var err *api.Error
		defer func() {
			failure = recover()
			produced <- err
		}()
		result, err = produce()
	}()
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	for isPadded := false; ; isPadded = true {
		select {
		case <-time.After(paddingInterval):
			header.Set("X-Accel-Buffering", "no")
			writeAndFlush(writer, []byte(" "))
		case err := <-produced:
			if failure != nil {
				panic(failure) // net/http ends only this request.
			}
			if err == nil {
				writeResult(writer, result)
			} else if isPadded {
				body := errorFormat(err, nil)
				writeAndFlush(writer, body[:len(body)-1])
				panic(http.ErrAbortHandler)
			}
			return err
		}
	}
}

// writeResult sends a large result while it encodes it, and a small one with its length.
func writeResult(writer http.ResponseWriter, result any) {
	body := &resultWriter{writer: writer}
	jsonbody.Write(body, result)
	body.buffer = append(body.buffer, '\n')
	if !body.hasStarted {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body.buffer)))
	}
	writeAndFlush(writer, body.buffer)
}

// resultWriter buffers up to maxBufferedSize bytes.
type resultWriter struct {
	writer     http.ResponseWriter
	buffer     []byte
	hasStarted bool
}

func (w *resultWriter) Write(data []byte) (size int, err error) {
	if w.buffer = append(w.buffer, data...); len(w.buffer) > maxBufferedSize {
		_, err = w.writer.Write(w.buffer)
		w.buffer, w.hasStarted = w.buffer[:0], true
	}
	return len(data), err
}

// writeAndFlush ignores errors: a disconnect also ends the request's context.
func writeAndFlush(writer http.ResponseWriter, data []byte) {
	_, _ = writer.Write(data)
	_ = http.NewResponseController(writer).Flush()
}
