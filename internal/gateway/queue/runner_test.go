package queue

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestAttemptsHaveADeadline(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{
		0: 0, time.Second: 10 * time.Second, DefaultTimeout: 32 * time.Second, math.MaxInt64: math.MaxInt64,
	} {
		synctest.Test(t, func(t *testing.T) {
			runner := Runner{queue: New(Config{Timeout: timeout})}
			ctx, cancel := runner.LimitAttempts(t.Context(), 0)
			defer cancel()
			if deadline, hasDeadline := ctx.Deadline(); hasDeadline != (expected > 0) || hasDeadline && time.Until(deadline) != expected {
				t.Errorf("with the timeout %v, the deadline is %v, expected %v from now", timeout, deadline, expected)
			}
		})
	}
}
