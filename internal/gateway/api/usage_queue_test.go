package api

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestStalledLogRefusesNewTurns(t *testing.T) {
	reader, writer := io.Pipe()
	service := NewService(Config{Logger: slog.New(slog.NewJSONHandler(writer, nil))})
	for range usage.MaxUnwrittenCount {
		service.usage.AddRecord(usage.Record{Outcome: usage.OutcomeUndelivered})
	}
	// An accepted turn gets as far as this check of its size.
	operation := wire.Request{Operation: wire.OperationTurn, MaxTokens: maxContextTokens + 1}
	expectCode := func(expected wire.Code) {
		t.Helper()
		if _, err := service.openCall(context.Background(), tenant.Tenant{}, operation, tokenMeter{}); err.Code != expected {
			t.Errorf("the error is %v, expected %s", err, expected)
		}
	}
	expectCode(wire.CodeNoCapacity)
	go func() { _, _ = io.Copy(io.Discard, reader) }() // It ends when writer is closed.
	defer writer.Close()
	if err := service.usage.Flush(); err != nil {
		t.Fatal(err)
	}
	expectCode(wire.CodeContextTooLarge)
}
