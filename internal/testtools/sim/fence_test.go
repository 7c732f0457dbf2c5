package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestFormerOwnerIsFenced builds what random faults rarely do: a former owner
// whose events reach one gateway late, while its successor serves another. From seed 100 on,
// that gateway's other links refuse connections.
func TestFormerOwnerIsFenced(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(140) {
		w := newWorld(seed, nil)
		w.mode, w.config.TokenRate, w.config.AbandonTimeout, w.workload.isStopped = modeMultiple, 40, time.Minute, true
		w.config.MemoryBytes = maxMemoryBlocks * nominalBlockSize
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.RandomModel, MaxTokens: 200})
			w.runFor(500 * time.Millisecond)
			w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationRead, Key: "key"})
			w.runFor(500 * time.Millisecond)

			g, call, owner := w.gateways[0], w.workload.calls[0], w.processes[w.directory.records["key"].Owner]
			f := &fault{world: w, duration: w.drawDuration(400*time.Millisecond, 3*time.Second)}
			if seed%2 == 0 {
				// The events are sent in time, and wait in the network.
				f.addNetworkFault(networkFault{isStalled: true, matches: func(from, to *wire.Member, _ channel) bool {
					return from == &owner.member && to == &g.member
				}})
			} else {
				// The events wait at the owner for a slow client.
				g.scheduleInput(0, localSource, func(now clock.Monotonic) { g.Pause(now, call.routerCall) })
				g.scheduleInput(f.duration, localSource, func(now clock.Monotonic) { g.Resume(now, call.routerCall, false) })
			}
			w.runFor(50 * time.Millisecond)
			owner.pauseFor(f.duration)

			f.duration += time.Second
			f.addDirectoryFault(g.member.Name, false)
			cut := networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
				return from == &g.member && to != &owner.member || seed%3 > 0 && to == &g.member && from != &owner.member
			}}
			if seed >= 100 {
				cut.loss, cut.isRefusing = 0, true
			}
			f.addNetworkFault(cut)
			w.runFor(f.duration)
			w.checkLiveness()
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestGatewayIsConnectedToBuddies has more nodes than one gateway prefers.
func TestGatewayIsConnectedToBuddies(t *testing.T) {
	t.Parallel()
	f := newFleet(0, 32, 8)
	f.gatewayCount = 8
	result := f.execute(func() {
		f.startCluster()
		f.startSessions(workload.Spec{PromptTokens: 16, MaxTokens: 1000, TurnCount: 1, TenantCount: 1}, 16, 3)
		for _, call := range f.listOpenCalls() {
			if buddy := call.history.record.Buddies[0]; call.gateway.connections[buddy] == nil {
				t.Errorf("%s has no connection to the buddy of session %s", call.gateway.member.Name, call.request.Key)
			}
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
