package gateway

import (
	"context"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestLossIsCountedOnceByTheGatewayWhoseSwapWasApplied(t *testing.T) {
	const self, other = 1, 2
	failed := wire.Record{Epoch: 2, Proposer: self, Failure: wire.CodeSessionLost}
	swap := wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "/a", Next: failed}
	read := wire.DirectoryRequest{Action: wire.DirectoryRead, Key: "/a"}
	var tracker lossTracker
	for index, step := range []struct {
		request  wire.DirectoryRequest
		result   wire.DirectoryResult
		expected bool
	}{
		{swap, wire.DirectoryResult{Record: wire.Record{Epoch: 2, Proposer: other, Failure: wire.CodeSessionLost}}, false},
		{swap, wire.DirectoryResult{Record: failed}, true},
		{read, wire.DirectoryResult{Record: failed}, false},
		{swap, wire.DirectoryResult{Err: context.DeadlineExceeded}, false},
		{read, wire.DirectoryResult{Record: failed}, true},
		{read, wire.DirectoryResult{Record: failed}, false},
	} {
		actual := tracker.observeResult(self, &step.request, &step.result)
		if actual != step.expected {
			t.Errorf("step %d: result is %v, expected %v", index, actual, step.expected)
		}
	}
}
