package enginetest

import (
	"testing"
	"time"
)

// SetEventTimeout applies until the end of t.
func SetEventTimeout(t *testing.T, timeout time.Duration) {
	previous := minEventTimeout
	minEventTimeout = timeout
	t.Cleanup(func() { minEventTimeout = previous })
}
