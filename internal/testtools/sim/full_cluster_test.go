package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// sumStats adds up one figure of the running nodes.
func (w *world) sumStats(getCount func(host.Stats) int) (sum int) {
	for _, n := range w.nodes {
		if !n.isDead {
			sum += getCount(n.host.GetStats())
		}
	}
	return sum
}

func (w *world) countAwaitingMemory() int {
	return w.sumStats(func(stats host.Stats) int { return stats.AwaitingMemory })
}

// TestFullClusterSurvivesTwoCrashes leaves memory for one copy of each turn's blocks, but not for two. All streams
// must continue, those without a second copy as repairing, and no turn may be admitted before new nodes hold their blocks.
func TestFullClusterSurvivesTwoCrashes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range longtest.Choose[uint64](1, 4) {
		w := newCapacityWorld(seed, 5, 2000)
		w.config.TokenRate = 4
		requireNoViolation(t, w, func() {
			w.startCluster()
			calls := w.startTurns(90, 700, 150)
			w.crashNodes(w.nodes[0])
			w.requireStreaming(calls, 2*time.Second)
			w.crashNodes(w.nodes[1])
			w.requireStreaming(calls, 2*wire.RegistrationTTL)
			awaitingCount := w.countAwaitingMemory()
			w.requireStreaming(calls, time.Second)
			repairingCount := w.sumStats(func(stats host.Stats) int { return stats.Repairing })
			if awaitingCount == 0 || repairingCount < awaitingCount || repairingCount > len(calls)/2 {
				t.Errorf("seed %d: of %d turns, %d await memory and %d are repairing", seed, len(calls), awaitingCount, repairingCount)
			}
			if openCount := len(w.startTurns(3, 1, 100)); openCount != len(calls) {
				t.Errorf("seed %d: %d turns were admitted ahead of the repairs", seed, openCount-len(calls))
			}
			w.addNodes(2)
			w.requireStreaming(calls, 3*time.Second)
			if count := w.sumStats(func(stats host.Stats) int { return stats.AwaitingMemory + stats.Repairing }); count > 0 {
				t.Errorf("seed %d: %d turns await memory or are repairing beside two new nodes", seed, count)
			}
		})
	}
}

// TestSimultaneousLargeTurnsSurviveCrash starts two turns at the same moment, of which four nodes can repair only one.
func TestSimultaneousLargeTurnsSurviveCrash(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const inputTokens, maxTokens = 3400, 200
	for _, operation := range []wire.Operation{wire.OperationCreate, wire.OperationTurn} {
		t.Run(fmt.Sprint("operation ", operation), func(t *testing.T) {
			admittedCount := 0
			for seed := range uint64(30) {
				w := newCapacityWorld(seed, 4, 400)
				w.config.TokenRate = 4
				requireNoViolation(t, w, func() {
					w.startCluster()
					w.startIdleSessions(2)
					for index := range 2 {
						input := workload.Text{Seed: w.random.Uint64(), TokenCount: inputTokens}
						request := wire.Request{Operation: operation, Key: fmt.Sprint(index), Model: fake.RandomModel, Input: []byte(input.Generate()), MaxTokens: maxTokens}
						if operation == wire.OperationTurn {
							request.Key, request.Model, request.After = formatIdleKey(index), "", 2
						}
						w.startCall(request)
						w.runFor(time.Duration(seed%10) * 3 * time.Millisecond)
					}
					w.runFor(2 * time.Second)
					calls := w.listOpenCalls()
					admittedCount += len(calls)
					w.crashNodes(w.nodes[0])
					w.requireStreaming(calls, 4*time.Second)
				})
			}
			if admittedCount < 15 {
				t.Errorf("%d turns were admitted in 30 runs, expected at least 15", admittedCount)
			}
		})
	}
}
