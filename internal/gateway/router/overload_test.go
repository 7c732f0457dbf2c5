package router

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The store router repeats a create with the ID of a deleted session, once a node has found that session's objects.
func TestRepeatedCreateDoesNotWaitForCPUAgain(t *testing.T) {
	for storeSequence, expectedCount := range map[uint64]int{0: 0, 1: 0, 5: 1} {
		f := startLookup(t)
		f.router.calls.overload = overloadLimiter{callCount: minOverloadCalls, isOverloaded: true}
		f.router.Start(f.now, wire.Request{Operation: wire.OperationCreate, Key: "a/reused", KeyIsNew: true, Nonce: 2, Model: "model", StoreSequence: storeSequence}, f)
		f.router.Flush(f.now)
		if len(f.requests) != expectedCount {
			t.Errorf("with StoreSequence %d, %d requests were sent, expected %d", storeSequence, len(f.requests), expectedCount)
		}
	}
}
