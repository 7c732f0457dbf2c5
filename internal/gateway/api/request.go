package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Limits on requests.
const (
	// MaxBodySize fits 4 MiB of text in which every byte is escaped as \u00XX.
	MaxBodySize = 25 << 20
	// RequestTimeout limits the arrival of a whole request.
	RequestTimeout = time.Minute

	// bodyBudget limits the bodies of all requests in progress. A body is charged
	// as it arrives, so announcing a large one reserves nothing, and its first
	// unchargedBodySize bytes are exempt, so large requests cannot block small
	// ones.
	bodyBudget        = 256 << 20
	unchargedBodySize = 16 << 10
	// largeBodySize takes about half a millisecond to parse.
	largeBodySize = 64 << 10
	// maxReadSize bounds one copy of a body's bytes, which Go cannot preempt.
	maxReadSize = 256 << 10
)

// Request is an authenticated HTTP request whose body has been read.
type Request struct {
	*http.Request
	Tenant tenant.Tenant
	// Content is the body. It must not be retained after the handler returns.
	Content []byte

	body chargedReader
}

// ReleaseContent drops Content and frees its share of the gateway's memory for
// bodies. A handler that runs for long should call it once Service.Open returns.
func (r *Request) ReleaseContent() {
	r.body.budget.Release(r.body.chargedBytes)
	r.Content, r.body.chargedBytes = nil, 0
}

// HandlerFunc serves a request. It either writes a response or returns an Error.
type HandlerFunc func(writer http.ResponseWriter, request *Request) *Error

// ErrorFormat appends the JSON body of a refusal to buffer.
type ErrorFormat func(err *Error, buffer []byte) []byte

// NewHandler returns a handler that authenticates a request, reads its body,
// calls handle, and sends any refusal in errorFormat.
func (s *Service) NewHandler(handle HandlerFunc, errorFormat ErrorFormat) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.serveRequest(writer, request, handle); err != nil {
			s.WriteRefusal(writer, request, err, errorFormat)
		}
	})
}

// WriteRefusal sends err as the response to request.
func (s *Service) WriteRefusal(writer http.ResponseWriter, request *http.Request, err *Error, errorFormat ErrorFormat) {
	s.CountRefusal(request, err)
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	if err.Retryable {
		header.Set("Retry-After", "1")
	}
	if err.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	writer.WriteHeader(err.Status)
	_, _ = writer.Write(append(errorFormat(err, nil), '\n')) // Fails only if the client has disconnected.
}

// CountRefusal records a refusal in the metrics and the debug log. It omits the
// message, which may quote the request.
func (s *Service) CountRefusal(request *http.Request, err *Error) {
	if err != errDisconnected {
		s.refusals.WithLabelValues(string(err.Code)).Inc()
		if s.config.OnRefusal != nil {
			s.config.OnRefusal(err)
		}
		owner, _ := s.authenticateRequest(request) // An unauthorized request has no tenant.
		s.config.Logger.Debug("request refused", "route", request.Pattern, tenant.DescribeKey(owner.MakeKey(request.PathValue("id"))), "code", err.Code)
	}
}

func (s *Service) serveRequest(writer http.ResponseWriter, httpRequest *http.Request, handle HandlerFunc) *Error {
	owner, refusal := s.authenticateRequest(httpRequest)
	if refusal != nil {
		return refusal
	}
	request := &Request{Request: httpRequest, Tenant: owner, body: chargedReader{budget: s.bodyBytes}}
	defer request.ReleaseContent()
	if request.ContentLength > MaxBodySize {
		return NewError(CodeRequestTooLarge, "")
	}
	if request.ContentLength != 0 {
		request.body.reader = http.MaxBytesReader(writer, request.Body, MaxBodySize)
		var err error
		if request.Content, err = io.ReadAll(chunkReader{&request.body}); err != nil {
			return describeReadError(err)
		}
	}
	return handle(writer, request)
}

func (s *Service) authenticateRequest(request *http.Request) (tenant.Tenant, *Error) {
	if s.config.Keys == nil {
		return tenant.Tenant{}, nil
	}
	scheme, apiKey, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return tenant.Tenant{}, NewError(CodeUnauthorized, "the request needs the header Authorization: Bearer API_KEY")
	}
	owner, found := s.config.Keys.FindTenant(strings.TrimSpace(apiKey))
	if !found {
		return tenant.Tenant{}, NewError(CodeUnauthorized, "")
	}
	return owner, nil
}

func describeReadError(err error) *Error {
	if refusal, matches := errors.AsType[*Error](err); matches {
		return refusal
	}
	if _, matches := errors.AsType[*http.MaxBytesError](err); matches {
		return NewError(CodeRequestTooLarge, "")
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return NewError(CodeRequestTimeout, "")
	}
	return newBodyError("could not be read: %v", err)
}

// chargedReader charges the bytes of one body to the Service's bodyBudget.
type chargedReader struct {
	budget                  *semaphore.Weighted
	reader                  io.Reader
	readBytes, chargedBytes int64
}

func (r *chargedReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	r.readBytes += int64(count)
	if r.readBytes > largeBodySize {
		processors.Reserve()
	}
	if charge := r.readBytes - unchargedBodySize - r.chargedBytes; charge > 0 {
		if !r.budget.TryAcquire(charge) {
			return 0, NewError(wire.CodeNoCapacity, "the gateway is receiving too many large request bodies")
		}
		r.chargedBytes += charge
	}
	return count, err
}
