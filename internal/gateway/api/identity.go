package api

import (
	"crypto/rand"
	"net/http"
	"regexp"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"

	"github.com/caldera-inference/tandem/internal/member/tracing"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// RequestIDHeader is the header that identifies a request and its response.
const RequestIDHeader = "X-Request-Id"

const maxRequestIDSize = 200

var requestIDPattern = regexp.MustCompile(`^[ -~]+$`)

// SetRequestID gives request and response the ID that the client or a proxy has sent, or a new
// one if that is absent, too long or not printable ASCII.
func SetRequestID(response http.Header, request *http.Request) {
	id := request.Header.Get(RequestIDHeader)
	if len(id) > maxRequestIDSize || !requestIDPattern.MatchString(id) {
		id = "req_" + rand.Text()
	}
	request.Header.Set(RequestIDHeader, id)
	response.Set(RequestIDHeader, id)
	response.Set("Request-Id", id) // Anthropic's SDKs read this name.
}

// GetArrivalTime returns when the body of r was complete.
func (r *Request) GetArrivalTime() time.Time { return r.arrivalTime }

// startAdmission starts the span that lasts from the arrival of r until a node has saved
// operation, and makes it the parent of the nodes' spans. The caller must call end with
// the result.
func (r *Request) startAdmission(operation *wire.Request) (end func(*Call, *Error)) {
	ctx, span := tracing.StartSpan(tracing.ParseParent(r.traceParent), "admission", operation.Key, r.arrivalTime, attribute.String("tandem.request_id", r.ID))
	operation.Trace = wire.Trace{RequestID: r.ID, Parent: tracing.FormatParent(ctx), ArrivalTime: r.arrivalTime.Unix(), Sequence: r.admissionCount, IsLaterChoice: operation.Trace.IsLaterChoice}
	r.admissionCount++
	return func(call *Call, err *Error) {
		if err != nil {
			span.SetStatus(codes.Error, string(err.Code)) // The message may quote the request.
		} else {
			span.SetAttributes(append(tracing.DescribeKey(call.Reply.Key), attribute.String("gen_ai.request.model", call.Reply.Status.Model))...)
		}
		span.End()
	}
}
