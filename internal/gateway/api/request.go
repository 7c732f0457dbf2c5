package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// RequestTimeout limits the arrival of a whole request.
const RequestTimeout = time.Minute

// Request is an authenticated HTTP request whose body has been read. Its handler
// must derive the contexts for Service.Open and Service.Call from its Context.
type Request struct {
	*http.Request
	Tenant tenant.Tenant
	// ID is the response's RequestIDHeader.
	ID string
	// Content is the decompressed body. It must not be retained after the handler returns.
	Content []byte

	// client ends when the client has left.
	client      context.Context
	traceParent string
	// admissionCount is the next wire.Trace.Sequence.
	admissionCount int
	// queueWait is the time.Duration for which its refused turns have been queued.
	queueWait atomic.Int64
	// arrivalTime is when the body was complete.
	arrivalTime time.Time
	charge      bodyCharge
	output      outputCharge
	slot        processorSlot
	// storedSession is the last that the store has answered from.
	storedSession atomic.Pointer[sessionstore.Session]
	// reservation is set by Call.ReserveStream.
	reservation *tenant.Reservation
}

// requestKey is the context key of a *Request.
type requestKey struct{}

// getRequest returns the Request from which ctx is derived, or an empty one.
func getRequest(ctx context.Context) *Request {
	if request, found := ctx.Value(requestKey{}).(*Request); found {
		return request
	}
	return &Request{client: ctx}
}

// SetClient makes the later turns of r leave the queue when ctx ends, which it must when the client leaves.
func (r *Request) SetClient(ctx context.Context) { r.client = ctx }

// ReleaseContent drops Content and frees its share of the gateway's memory for
// bodies. A handler that runs for long should call it once Service.Open returns.
func (r *Request) ReleaseContent() {
	r.Content = nil
	r.storedSession.Store(nil)
	r.charge.release()
}

// decodeContent decompresses Content and charges its decoded values.
func (r *Request) decodeContent(maxSize int) *Error {
	if len(r.Content) == 0 {
		return nil
	}
	content, err := decompressBody(r.Content, strings.Join(r.Header.Values("Content-Encoding"), ", "), maxSize, &r.charge)
	if err != nil {
		return err
	}
	r.Content = content
	return r.charge.addBytes(estimateValueCount(content) * decodedValueSize)
}

// HandlerFunc serves a request. It either writes a response or returns an Error.
type HandlerFunc func(writer http.ResponseWriter, request *Request) *Error

// ErrorFormat appends the JSON body of a refusal to buffer.
type ErrorFormat func(err *Error, buffer []byte) []byte

// NewHandler returns a handler that authenticates a request, reads its body,
// calls handle, and sends any refusal in errorFormat. handle occupies one of its
// tenant's CPU slots until it calls Service.Open or writes, so it must not wait for
// anything else before, except Service.Call.
func (s *Service) NewHandler(handle HandlerFunc, errorFormat ErrorFormat) http.Handler {
	return s.newHandler(handle, errorFormat, MaxBodySize)
}

// NewImageHandler is NewHandler for a body that may have images. handle must call CheckImageBodySize.
func (s *Service) NewImageHandler(handle HandlerFunc, errorFormat ErrorFormat) http.Handler {
	return s.newHandler(handle, errorFormat, MaxImageBodySize)
}

func (s *Service) newHandler(handle HandlerFunc, errorFormat ErrorFormat, maxBodySize int) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := s.serveRequest(writer, request, handle, maxBodySize)
		if err == nil {
			return
		}
		s.WriteRefusal(writer, request, err, errorFormat)
		if err.Code == CodeRequestTooLarge {
			discardBody(writer, request)
		}
	})
}

// WriteRefusal sends err as the response to request.
func (s *Service) WriteRefusal(writer http.ResponseWriter, request *http.Request, err *Error, errorFormat ErrorFormat) {
	s.CountRefusal(request, err)
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	if err.Retryable {
		header.Set("Retry-After", strconv.Itoa(s.getRetrySeconds(request, err)))
	}
	if err.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	if err.Status == http.StatusUnsupportedMediaType {
		header.Set("Accept-Encoding", supportedEncodings)
	}
	body := append(errorFormat(err, nil), '\n')
	header.Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(err.Status)
	_, _ = writer.Write(body) // Fails only if the client has disconnected.
}

// CountRefusal records a refusal in the metrics and the debug log. It omits the
// message, which may quote the request.
func (s *Service) CountRefusal(request *http.Request, err *Error) {
	if err != errDisconnected {
		s.refusals.WithLabelValues(string(err.Code)).Inc()
		if err.Resource != "" {
			s.waits.refusals.WithLabelValues(string(err.Resource)).Inc()
		}
		owner, authenticationError := s.authenticateRequest(request)
		recordRefusal(s.config.History, request.Header.Get(RequestIDHeader), owner, authenticationError == nil, err)
		s.config.Logger.Debug("request refused", "route", request.Pattern, tenant.DescribeKey(owner.MakeKey(request.PathValue("id"))), "code", err.Code)
	}
}

func (s *Service) serveRequest(writer http.ResponseWriter, httpRequest *http.Request, handle HandlerFunc, maxBodySize int) *Error {
	owner, refusal := s.authenticateRequest(httpRequest)
	if refusal != nil {
		return refusal
	}
	s.setRateLimitHeaders(writer.Header(), owner)
	share := s.shares.getShare(owner.Name)
	if !share.connections.tryAcquire(1) {
		writer.Header().Set("Connection", "close")
		return newConnectionLimitError()
	}
	defer share.connections.release(1)
	request := &Request{
		Tenant: owner, client: httpRequest.Context(), ID: writer.Header().Get(RequestIDHeader), traceParent: httpRequest.Header.Get("Traceparent"),
		charge: bodyCharge{account: &share.bodyMemory}, output: outputCharge{account: &share.outputMemory}, slot: processorSlot{share: share},
	}
	request.Request = httpRequest.WithContext(context.WithValue(httpRequest.Context(), requestKey{}, request))
	defer request.ReleaseContent()
	defer request.output.release()
	if request.ContentLength > int64(maxBodySize) {
		writer.Header().Set("Connection", "close")
		return newBodySizeError(maxBodySize)
	}
	request.Content, refusal = request.charge.readAll(request.Body, maxBodySize, "could not be read")
	if refusal != nil {
		writer.Header().Set("Connection", "close") // net/http would otherwise wait for the rest.
		return refusal
	}
	request.arrivalTime = time.Now()
	if !request.slot.acquire(request.Context()) {
		return errDisconnected
	}
	defer request.slot.release()
	if refusal := request.decodeContent(maxBodySize); refusal != nil {
		return refusal
	}
	return handle(yieldingWriter{writer, &request.slot}, request)
}

// authenticateRequest accepts a valid key in either header, because Anthropic's SDKs
// send both if both of their environment variables are set.
func (s *Service) authenticateRequest(request *http.Request) (tenant.Tenant, *Error) {
	if s.config.Keys == nil {
		return tenant.Tenant{}, nil
	}
	var apiKeys []string
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		apiKeys = append(apiKeys, strings.TrimSpace(token))
	}
	if apiKey := request.Header.Get("X-Api-Key"); apiKey != "" {
		apiKeys = append(apiKeys, apiKey)
	}
	if len(apiKeys) == 0 {
		return tenant.Tenant{}, NewError(CodeUnauthorized, "the request needs the header Authorization: Bearer API_KEY, or X-Api-Key: API_KEY")
	}
	for _, apiKey := range apiKeys {
		if owner, found := s.config.Keys.FindTenant(apiKey); found {
			return owner, nil
		}
	}
	return tenant.Tenant{}, NewError(CodeUnauthorized, "")
}
