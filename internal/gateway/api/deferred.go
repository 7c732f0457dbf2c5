package api

import (
	"context"
	"net/http"
	"sync"

	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
)

// DeferredStream is a 200 response whose call has not been opened yet. It sends keep-alive
// comments until exactly one of AttachCall and Fail is called.
type DeferredStream struct {
	streams *httpstream.Server
	stream  *httpstream.Stream
	source  *deferredSource
}

// StartDeferredStream sends the headers of writer, which the handler must not use afterwards.
// The returned context ends with the stream or the handler.
func (s *Service) StartDeferredStream(writer http.ResponseWriter, request *Request) (*DeferredStream, context.Context) {
	ctx, cancel := context.WithCancel(request.Context())
	request.SetClient(ctx)
	d := &DeferredStream{streams: s.config.Streams, source: &deferredSource{cancel: cancel}}
	d.stream = d.streams.NewStream(d.source)
	d.stream.Start(writer, request.Request)
	return d, ctx
}

// AttachCall is Call.Stream on the deferred response.
func (d *DeferredStream) AttachCall(call *Call, encoder Encoder, onEnd func(Outcome)) {
	call.setStream(d.stream)
	d.attachSource(call.newStreamSource(encoder, onEnd))
}

// Fail ends the response with errorEvent.
func (d *DeferredStream) Fail(errorEvent []byte) { d.attachSource(finalSource(errorEvent)) }

func (d *DeferredStream) attachSource(source httpstream.Source) {
	d.source.mutex.Lock()
	d.source.attached = source
	hasEnded := d.source.hasEnded
	d.source.mutex.Unlock()
	if hasEnded {
		source.HandleEnd()
		return
	}
	d.flush()
}

func (d *DeferredStream) flush() {
	d.stream.Notify()
	d.streams.Flush()
}

// deferredSource forwards to attached, once that is set.
type deferredSource struct {
	cancel context.CancelFunc

	mutex    sync.Mutex
	attached httpstream.Source
	hasEnded bool
}

func (s *deferredSource) getAttached() httpstream.Source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attached
}

func (s *deferredSource) AppendOutput(buffer []byte) (output []byte, finished bool) {
	if attached := s.getAttached(); attached != nil {
		return attached.AppendOutput(buffer)
	}
	return buffer, false
}

func (s *deferredSource) AppendKeepAlive(buffer []byte) []byte {
	if attached := s.getAttached(); attached != nil {
		return attached.AppendKeepAlive(buffer)
	}
	return append(buffer, keepAliveComment...)
}

func (s *deferredSource) HandleBlocked() {
	if attached := s.getAttached(); attached != nil {
		attached.HandleBlocked()
	}
}

func (s *deferredSource) HandleEnd() {
	s.mutex.Lock()
	s.hasEnded = true
	attached := s.attached
	s.mutex.Unlock()
	s.cancel()
	if attached != nil {
		attached.HandleEnd()
	}
}

// finalSource is the httpstream.Source of a last event.
type finalSource []byte

func (s finalSource) AppendOutput(buffer []byte) (output []byte, finished bool) {
	return append(buffer, s...), true
}

func (finalSource) AppendKeepAlive(buffer []byte) []byte { return buffer }
func (finalSource) HandleBlocked()                       {}
func (finalSource) HandleEnd()                           {}
