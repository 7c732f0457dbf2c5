package remote

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// blockingEngine renders the text "block" until its ctx ends. It then refuses other inputs, with their date.
type blockingEngine struct {
	engine.Engine
	cancelled chan struct{}
}

func (e blockingEngine) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	if input.Text == "block" {
		<-ctx.Done()
		close(e.cancelled)
	}
	<-e.cancelled
	return nil, fmt.Errorf("%w: %v%s", engine.ErrContextTooLarge, input.Date, strings.Repeat("é", engine.MaxErrorSize))
}

func serveBlocking(blockSize string) error {
	instance, err := newFake(blockSize)
	if err != nil {
		return err
	}
	return Serve(context.Background(), blockingEngine{instance, make(chan struct{})})
}

func TestRenderPassesCancellationDateAndRefusal(t *testing.T) {
	instance := startEngine(t, "blocking", "16")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := instance.Render(ctx, engine.Input{Text: "block"})
	requireError(t, err, context.Canceled.Error())

	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = instance.Render(ctx, engine.Input{Date: time.Date(2026, time.March, 4, 0, 0, 0, 0, time.UTC)})
	requireError(t, err, "2026-03-04 00:00:00 +0000 UTC")
	if !errors.Is(err, engine.ErrContextTooLarge) || len(err.Error()) > engine.MaxErrorSize {
		t.Errorf("Render returned %.80q of %d bytes, expected a truncated ErrContextTooLarge", err, len(err.Error()))
	}
}
