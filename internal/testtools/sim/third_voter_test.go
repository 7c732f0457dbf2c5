package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestRackLossOnFullLinkIsRepaired loses a rack while the link limits the streams. A survivor then backs so many
// that their new blocks take its whole budget, which must starve neither a spare's log nor a buddy's older blocks.
func TestRackLossOnFullLinkIsRepaired(t *testing.T) {
	t.Parallel()
	const requestCount, repairDuration = 60, 3 * time.Second
	for buddyCount, seeds := range map[int][]uint64{1: {8, 9, 83, 97}, 2: {136}} {
		for _, seed := range seeds {
			t.Run(fmt.Sprintf("buddies=%d/seed=%d", buddyCount, seed), func(t *testing.T) {
				w := newCapacityWorld(seed, 6, 4*maxMemoryBlocks)
				w.rackCount, w.config.BuddyCount, w.config.MemoryBytes = 3, buddyCount, 1<<30
				w.config.LinkGbps, w.config.TokenRate, w.config.Engine.BlockSize = 0.064, 40, fake.DefaultBlockSize
				requireNoViolation(t, w, func() {
					w.startCluster()
					for index := range requestCount {
						w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.RandomModel, MaxTokens: 1600})
					}
					w.runFor(time.Second)
					calls := w.listOpenCalls()
					w.crashNodes(w.listRackNodes("rack-0")...)
					w.requireStreaming(calls, repairDuration)
					if err := w.findNode(func(stats host.Stats) bool { return stats.Repairing > 0 }); err != nil {
						w.failCheck("no recovery", "after %v, %v", repairDuration, err)
					}
					w.requireStreaming(calls, 2*maxPause)
				})
			})
		}
	}
}
