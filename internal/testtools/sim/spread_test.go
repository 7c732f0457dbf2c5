package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestAdmissionFillsTheEngineCaches has GPUs that hold 900,000 tokens of 128 KiB and import at the default
// rate. All numbers of tokens are divided by 50. No request is repeated.
func TestAdmissionFillsTheEngineCaches(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const tokenScale, cacheTokens, outputTokens, minShare = 50, 900_000, 8192, 0.8
	for _, c := range []struct{ nodeCount, rackCount, minTokens, maxTokens int }{
		{16, 8, 100_000, 100_000}, {16, 8, 25_000, 25_000}, {16, 8, 10_000, 150_000}, {16, 8, 60_000, 60_000},
		{32, 8, 100_000, 100_000}, {32, 16, 10_000, 150_000}, {48, 48, 100_000, 100_000},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			w := newCapacityWorld(0, c.nodeCount, 1<<16)
			w.rackCount, w.batchesBlocks, w.maxEventCount = c.rackCount, true, 1<<30
			w.prefillTokenDuration, w.maxPrefillBlocks = 10*time.Microsecond, 128
			w.config.TokenRate, w.config.LinkGbps, w.config.Engine.CacheTokens = 0.5, 100, cacheTokens/tokenScale
			w.config.RestoreRate = w.config.RestoreRate / (128 << 10) / tokenScale * nominalBlockSize / fake.TokensPerBlock
			survivorTokens := (c.nodeCount - c.nodeCount/c.rackCount) * cacheTokens
			requireNoViolation(t, w, func() {
				w.startCluster()
				admittedTokens, unrefusedTokens, hasRefusal := 0, 0, false
				for offeredTokens := 0; offeredTokens < survivorTokens; {
					input := workload.Text{Seed: w.random.Uint64(), TokenCount: w.drawInt(c.minTokens, c.maxTokens) / tokenScale}
					call := w.startCall(wire.Request{
						Operation: wire.OperationCreate, Key: fmt.Sprint(input.Seed), Model: fake.Model, Input: []byte(input.Generate()), MaxTokens: outputTokens / tokenScale,
					})
					for !call.hasEnded && call.history == nil {
						w.runFor(5 * time.Millisecond)
					}
					turnTokens := input.TokenCount*tokenScale + outputTokens
					if offeredTokens += turnTokens; !call.hasEnded {
						admittedTokens += turnTokens
					}
					if hasRefusal = hasRefusal || call.hasEnded; !hasRefusal {
						unrefusedTokens = admittedTokens
					}
				}
				share := float64(admittedTokens) / float64(survivorTokens)
				t.Logf("admitted %.2f of the survivors' caches, and %.2f before the first refusal", share, float64(unrefusedTokens)/float64(survivorTokens))
				if share < minShare {
					t.Errorf("expected at least %v: %v", minShare, w.counts)
				}
			})
		})
	}
}
