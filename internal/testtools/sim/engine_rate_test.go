package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestLinkIsSizedByTheEnginesRate starts streams until one is refused. Without pacing, the simulated engine
// generates about 200 tokens a second, which is five times the default rate.
func TestLinkIsSizedByTheEnginesRate(t *testing.T) {
	t.Parallel()
	const maxStreamCount = 40
	for _, test := range []struct {
		needsPacing        bool
		minCount, maxCount int
	}{{true, 21, 30}, {false, 3, 6}} {
		for seed := range uint64(3) {
			w := newSlowLinkWorld(seed, 40)
			w.nodeCount, w.allowsRefusals, w.config.LinkGbps, w.config.Engine.NeedsPacing = 2, true, 0.14, test.needsPacing
			result := w.execute(func() {
				w.startCluster()
				for index := 0; index < maxStreamCount && len(w.directory.records) == index; index++ {
					w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 1000})
					w.runFor(500 * time.Millisecond)
				}
			})
			streamCount, refusalCount := len(w.directory.records), w.counts["refusal "+string(wire.ResourceLink)]
			if result.Violation != nil || refusalCount != 1 || streamCount < test.minCount || streamCount > test.maxCount {
				t.Errorf("%+v, seed %d: %d streams were admitted and %d refused for the link; violation %v", test, seed, streamCount, refusalCount, result.Violation)
			}
		}
	}
}
