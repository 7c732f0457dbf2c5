package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestSlowGatewayLinkIsRelayed delays one or both directions between a gateway and an owner. It relies
// on the checks that no client waits for 3 s or gets an error.
func TestSlowGatewayLinkIsRelayed(t *testing.T) {
	t.Parallel()
	for _, maxDelay := range []time.Duration{450 * time.Millisecond, 500 * time.Millisecond, time.Second, 3 * time.Second} {
		for seed := range uint64(12) {
			w := newSpaciousWorld(seed, 4)
			result := w.execute(func() {
				w.startCluster()
				owner, gateway := w.startStreams(1)[0].Owner, w.gateways[0].member.ID
				w.faults.count++
				f := &fault{world: w, duration: 12 * time.Second}
				f.addNetworkFault(networkFault{maxDelay: maxDelay, matches: func(from, to *wire.Member, _ channel) bool {
					return (from.ID == owner && to.ID == gateway && seed%3 != 1) || (from.ID == gateway && to.ID == owner && seed%3 != 2)
				}})
				w.runFor(f.duration + maxPause)
			})
			if result.Violation != nil {
				t.Errorf("maxDelay %v, seed %d: %v", maxDelay, seed, result.Violation)
			}
		}
	}
}
