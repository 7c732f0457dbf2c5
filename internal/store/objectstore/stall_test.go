package objectstore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// slowReader returns progressSize bytes after each delay.
type slowReader struct {
	ctx   context.Context
	delay time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	select {
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	case <-time.After(r.delay):
		return min(len(buffer), progressSize), nil
	}
}

func TestOnlyAStalledReadTimesOut(t *testing.T) {
	for delay, expected := range map[time.Duration]error{time.Second: nil, 3 * time.Second: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			parent, cancel := WithStallTimeout(t.Context(), 2*time.Second)
			defer cancel()
			ctx, cancelChild := context.WithCancel(parent)
			defer cancelChild()
			if _, err := ReadWithProgress(ctx, slowReader{ctx, delay}, 100*progressSize); !errors.Is(err, expected) {
				t.Errorf("a read with a delay of %v ends with %v, expected %v", delay, err, expected)
			}
		})
	}
}

func TestAllowedDelayEndsWithItsStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WithStallTimeout(t.Context(), time.Second)
		defer cancel()
		start, finish := time.Now(), AllowDelay(ctx, time.Minute)
		ReportProgress(ctx)
		time.Sleep(30 * time.Second)
		finish()
		if <-ctx.Done(); time.Since(start) != 31*time.Second {
			t.Errorf("the context ends after %v, expected 31s", time.Since(start))
		}
	})
}
