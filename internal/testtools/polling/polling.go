// Package polling lets tests on real time wait for a condition.
package polling

import (
	"testing"
	"time"
)

// NewWaiter returns a function that polls condition, and ends the test if it is still false after timeout.
func NewWaiter(timeout time.Duration) func(t testing.TB, description string, condition func() bool) {
	return func(t testing.TB, description string, condition func() bool) {
		t.Helper()
		for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout after %v waiting until %s", timeout, description)
			}
		}
	}
}
