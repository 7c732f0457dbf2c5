package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSaturatedGateway slows a gateway until its streams need more than its CPU. No stream
// may end or pause for wire.MaxPause, and no session may leave its node.
func TestSaturatedGateway(t *testing.T) {
	const streamCount = 120
	for _, overloadFactor := range []float64{1.2, 2} {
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
				f.runFor(7 * time.Second)
			})
			if result.Violation != nil || f.longestGap >= wire.MaxPause {
				t.Errorf("longest gap %v; violation %v", f.longestGap, result.Violation)
			}
		})
	}
}

// TestSaturatedGatewayRefusesSessions offers a gateway more streams than it can serve even with
// flow control. It must refuse the excess, and serve the admitted ones.
func TestSaturatedGatewayRefusesSessions(t *testing.T) {
	const requestCount = 500
	f := newFleet(0, 12, 6)
	f.gatewayCount, f.mode, f.allowsRefusals = 1, modeSingle, true
	result := f.execute(func() {
		f.startCluster()
		f.gateways[0].messageDuration = time.Millisecond
		for index := range requestCount {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 10_000})
			f.runFor(25 * time.Millisecond)
		}
		f.runFor(wire.MaxPause)
	})
	t.Logf("%d of %d were admitted, with a longest gap of %v", len(f.firstTokenWaits), requestCount, f.longestGap)
	if result.Violation != nil || len(f.firstTokenWaits) < requestCount/10 {
		t.Errorf("%d admitted streams, expected at least %d; violation %v", len(f.firstTokenWaits), requestCount/10, result.Violation)
	}
}
