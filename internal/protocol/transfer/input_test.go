package transfer

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestInputBlocksInTransitFollowTheLink(t *testing.T) {
	now := clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)}
	for limit, expected := range map[float64]int{125e6: 2, 5e9: 8} {
		budget, blockCount := NewBudget(limit, 2<<20), 0
		f := NewFetcher(budget)
		f.AddDemand(Demand{UID: 1, Source: 2, Priority: wire.TransferInput})
		f.SendRequests(now, func(_ Demand, _ uint64, maxBytes int) (wire.Object, int) {
			blockCount += maxBytes / budget.BlockBytes
			return wire.ObjectBlocks, maxBytes / budget.BlockBytes * budget.BlockBytes
		})
		if blockCount != expected {
			t.Errorf("%d blocks are requested with a budget of %g bytes a second, expected %d", blockCount, limit, expected)
		}
	}
}
