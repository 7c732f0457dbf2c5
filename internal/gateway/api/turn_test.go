package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestOnlyRetryableErrorsAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unavailable := NewError(wire.CodeSessionUnavailable, "")
		for laterErr, expected := range map[*Error]int{nil: 3, NewError(wire.CodeSessionLost, ""): 3, unavailable: 5} {
			ctx, cancel := context.WithTimeout(t.Context(), detachedPollInterval*9/2)
			attemptCount := 0
			repeatWhileRetryable(ctx, func() *Error {
				attemptCount++
				if attemptCount < 3 {
					return unavailable
				}
				return laterErr
			})
			cancel()
			if attemptCount != expected {
				t.Errorf("with %v from the third attempt on there are %d attempts, expected %d", laterErr, attemptCount, expected)
			}
		}
	})
}
