package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSaturatedGateway slows a gateway until its streams need several times its CPU. No stream
// may end or pause for wire.MaxPause, and no session may leave its node.
func TestSaturatedGateway(t *testing.T) {
	const streamCount = 120
	for _, overloadFactor := range []float64{1.2, 2, 5} {
		t.Run(fmt.Sprint(overloadFactor), func(t *testing.T) {
			t.Parallel()
			f := newFleet(0, 12, 6)
			f.gatewayCount, f.mode = 1, modeSingle
			result := f.execute(func() {
				f.startCluster()
				for index := range streamCount {
					f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 10_000})
				}
				f.runFor(time.Second)
				f.gateways[0].messageDuration = time.Duration(overloadFactor * float64(time.Second) / streamCount / f.config.TokenRate)
				f.runFor(12 * time.Second)
			})
			t.Logf("longest gap %v, %d events, %d directory requests", f.longestGap, f.counts["events delivered"], f.counts["directory requests"])
			if result.Violation != nil || f.longestGap >= wire.MaxPause {
				t.Errorf("longest gap %v; violation %v", f.longestGap, result.Violation)
			}
		})
	}
}
