// Package tracing exports OpenTelemetry spans, as the standard OTEL_* environment
// variables configure it, and converts W3C trace context.
package tracing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

const (
	parentField = "traceparent"
	// flushTimeout limits the export of the last spans at a member's exit.
	flushTimeout = 2 * time.Second
)

// StartExporter exports the process's spans until stop is called. Unless the
// environment names an endpoint or an exporter, spans cost nothing and go nowhere.
func StartExporter(serviceName, memberName string, logger *slog.Logger) (stop func(), err error) {
	ctx := context.Background()
	exporter, err := newExporter(ctx)
	if err != nil || exporter == nil {
		return func() {}, err
	}
	identity := resource.WithAttributes(attribute.String("service.name", serviceName), attribute.String("service.instance.id", memberName))
	description, err := resource.New(ctx, identity, resource.WithTelemetrySDK(), resource.WithFromEnv())
	if err != nil {
		return func() {}, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(description))
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("spans were not exported", "error", err) }))
	otel.SetTracerProvider(provider)
	return func() {
		ctx, cancel := context.WithTimeout(ctx, flushTimeout)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			otel.Handle(err)
		}
	}, nil
}

// newExporter returns nil if tracing is off.
func newExporter(ctx context.Context) (sdktrace.SpanExporter, error) {
	name := getSetting("OTEL_TRACES_EXPORTER")
	endpoint := cmp.Or(getSetting("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), getSetting("OTEL_EXPORTER_OTLP_ENDPOINT"))
	if getSetting("OTEL_SDK_DISABLED") == "true" || name == "none" || name == "" && endpoint == "" {
		return nil, nil
	}
	if name != "" && name != "otlp" {
		return nil, fmt.Errorf("OTEL_TRACES_EXPORTER must be otlp or none, got %q", name)
	}
	switch protocol := cmp.Or(getSetting("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL"), getSetting("OTEL_EXPORTER_OTLP_PROTOCOL")); protocol {
	case "", "http/protobuf":
		return otlptracehttp.New(ctx)
	case "grpc":
		return otlptracegrpc.New(ctx)
	default:
		return nil, fmt.Errorf("OTEL_EXPORTER_OTLP_PROTOCOL must be http/protobuf or grpc, got %q", protocol)
	}
}

func getSetting(name string) string { return strings.ToLower(strings.TrimSpace(os.Getenv(name))) }

// StartSpan starts a span of the session key that began at startTime.
func StartSpan(ctx context.Context, name, key string, startTime time.Time, attributes ...attribute.KeyValue) (context.Context, trace.Span) {
	return otel.Tracer("tandem").Start(ctx, name,
		trace.WithTimestamp(startTime), trace.WithAttributes(attributes...), trace.WithAttributes(DescribeKey(key)...))
}

// DescribeKey returns the attributes of a session's key.
func DescribeKey(key string) []attribute.KeyValue {
	tenantName, sessionID := tenant.SplitKey(key)
	return []attribute.KeyValue{attribute.String("tandem.tenant", tenantName), attribute.String("tandem.session", sessionID)}
}

// ParseParent returns a context whose span is the traceparent value parent. It ignores
// a malformed one.
func ParseParent(parent string) context.Context {
	return propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{parentField: parent})
}

// FormatParent returns the traceparent value of the span of ctx, or "".
func FormatParent(ctx context.Context) string {
	carrier := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(ctx, carrier)
	return carrier[parentField]
}
