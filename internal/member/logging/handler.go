package logging

import (
	"context"
	"log/slog"
)

type blockingKey struct{}

// WithBlocking returns a context for a record that must not be dropped. The Handle method of
// NewHandler's result then waits for the log without limit, and returns its error.
func WithBlocking(ctx context.Context) context.Context {
	return context.WithValue(ctx, blockingKey{}, true)
}

// handler writes a record through a Writer, or directly to its target.
type handler struct{ queued, blocking slog.Handler }

// NewHandler returns a handler that writes JSON lines to writer.
func NewHandler(writer *Writer, options *slog.HandlerOptions) slog.Handler {
	return handler{slog.NewJSONHandler(writer, options), slog.NewJSONHandler(writer.target, options)}
}

func (h handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.queued.Enabled(ctx, level)
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if ctx.Value(blockingKey{}) != nil {
		return h.blocking.Handle(ctx, record)
	}
	return h.queued.Handle(ctx, record)
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.queued.WithAttrs(attributes), h.blocking.WithAttrs(attributes)}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.queued.WithGroup(name), h.blocking.WithGroup(name)}
}
