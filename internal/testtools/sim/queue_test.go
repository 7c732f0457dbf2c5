package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// queueSlotCount slots on each of four nodes and racks admit about queueCapacity turns.
const queueSlotCount, queueCapacity = 16, 48

func newQueueWorld(seed uint64) *world {
	w := newCapacityWorld(seed, 4, maxMemoryBlocks)
	w.gatewayCount, w.config.MaxStreams, w.config.TokenRate, w.queueTimeout = 2, queueSlotCount, 20, queue.DefaultTimeout
	w.networkDelay, w.directoryDelay, w.maxEventCount = 200*time.Microsecond, time.Millisecond, 20_000_000
	return w
}

// queueClient describes the requests of one kind of client.
type queueClient struct {
	gatewayIndex           int
	tenantIndex            uint64
	tier                   wire.Tier
	inputTokens, maxTokens int
	// continuesSession makes each further request the next turn of the first one's session.
	continuesSession bool
}

func (w *world) startQueuedTurn(client queueClient, previous *clientCall) *clientCall {
	request := wire.Request{Operation: wire.OperationTurn, Tier: client.tier, MaxTokens: uint64(client.maxTokens)}
	if client.continuesSession && previous != nil && previous.history != nil {
		request.Key, request.After = previous.request.Key, previous.cursor
		return w.startCallAt(w.gateways[client.gatewayIndex], request)
	}
	input := workload.Text{Seed: w.random.Uint64(), TokenCount: client.inputTokens}
	request.Operation, request.Model, request.Input = wire.OperationCreate, fake.RandomModel, []byte(input.Generate())
	request.Key = formatKey(int(client.tenantIndex), fmt.Sprint(input.Seed))
	request.Seed = w.drawSeed(request.Key)
	return w.startCallAt(w.gateways[client.gatewayIndex], request)
}

func (w *world) startQueuedTurns(count int, client queueClient) (calls []*clientCall) {
	for range count {
		calls = append(calls, w.startQueuedTurn(client, nil))
	}
	return calls
}

// startClosedLoop runs count clients, each of which starts a turn of about client.maxTokens whenever its last has ended.
// The result holds their current calls.
func (w *world) startClosedLoop(count int, client queueClient) []*clientCall {
	calls := make([]*clientCall, count)
	var renewCalls func()
	renewCalls = func() {
		for index, call := range calls {
			if call == nil || call.hasEnded {
				varied := client
				varied.maxTokens = w.drawInt(client.maxTokens/2, client.maxTokens*3/2)
				calls[index] = w.startQueuedTurn(varied, call)
			}
		}
		w.scheduleEvent(5*time.Millisecond, renewCalls)
	}
	renewCalls()
	return calls
}

func countAdmitted(calls []*clientCall) (count int) {
	for _, call := range calls {
		if call.history != nil && !call.hasEnded {
			count++
		}
	}
	return count
}

// measureAdmitted returns the mean number of calls that run during duration.
func (w *world) measureAdmitted(calls []*clientCall, duration time.Duration) float64 {
	sum := 0
	for range duration / checkInterval {
		w.runFor(checkInterval)
		sum += countAdmitted(calls)
	}
	return float64(sum) / float64(duration/checkInterval)
}

func (w *world) requireCompleted(calls []*clientCall) {
	w.waitUntil("call hangs", func() error {
		if index := slices.IndexFunc(calls, func(call *clientCall) bool { return !call.hasEnded }); index >= 0 {
			return fmt.Errorf("client-%d is at event %d", calls[index].index, calls[index].cursor)
		}
		return nil
	})
	for _, call := range calls {
		if call.cursor != call.request.After+call.request.MaxTokens+1 {
			w.failCheck("refused turn", "client-%d has ended at event %d", call.index, call.cursor)
		}
	}
}

func TestBurstCompletes(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*world){
		"slots":     func(*world) {},
		"memory":    func(w *world) { w.config.MemoryBytes = 150 * nominalBlockSize },
		"forwarder": func(w *world) { w.forwarderCount = 1 },
		"crash":     func(w *world) { w.scheduleEvent(2*time.Second, func() { w.crashNodes(w.nodes[0]) }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newQueueWorld(0)
			w.config.IdleTimeout = time.Second
			configure(w)
			requireNoViolation(t, w, func() {
				w.startCluster()
				client := queueClient{inputTokens: 100, maxTokens: 20}
				calls := w.startQueuedTurns(2*queueCapacity, client)
				client.gatewayIndex = 1
				w.requireCompleted(append(calls, w.startQueuedTurns(queueCapacity, client)...))
				if w.counts["queued replies "] < queueCapacity {
					t.Errorf("only %d turns have waited", w.counts["queued replies "])
				}
			})
		})
	}
}

// TestGoodputUnderOverload offers seven times the turns that the same cluster admits at once.
func TestGoodputUnderOverload(t *testing.T) {
	t.Parallel()
	for _, continuesSession := range []bool{false, true} {
		t.Run(fmt.Sprint("continuesSession=", continuesSession), func(t *testing.T) {
			t.Parallel()
			w := newQueueWorld(3)
			requireNoViolation(t, w, func() {
				w.startCluster()
				client := queueClient{maxTokens: 40, continuesSession: continuesSession}
				calls := w.startClosedLoop(7*queueCapacity, client)
				w.runFor(10 * time.Second)
				mean := w.measureAdmitted(calls, 10*time.Second)
				if mean < 0.95*queueCapacity {
					t.Errorf("%.1f turns run on average, of %d", mean, queueCapacity)
				}
			})
		})
	}
}

// TestWaitingCostsNoWork fills the cluster with turns that do not end, and queues new sessions and next turns.
func TestWaitingCostsNoWork(t *testing.T) {
	t.Parallel()
	w := newQueueWorld(0)
	w.config.TokenRate, w.config.IdleTimeout = 1, time.Hour
	requireNoViolation(t, w, func() {
		w.startCluster()
		idle := w.startQueuedTurns(200, queueClient{maxTokens: 1})
		w.requireCompleted(idle)
		for _, call := range idle {
			w.startQueuedTurn(queueClient{maxTokens: 1000, continuesSession: true}, call)
		}
		w.startQueuedTurns(200, queueClient{maxTokens: 1000})
		w.runFor(10 * time.Second)
		sumEpochs := func() (sum uint64) {
			for _, record := range w.directory.records {
				sum += record.Epoch
			}
			return sum
		}
		attemptCount, epochSum := w.counts["attempts"], sumEpochs()
		w.runFor(10 * time.Second)
		// The sessions' model has one queue, with four probes a second.
		if attemptCount, epochSum = w.counts["attempts"]-attemptCount, sumEpochs()-epochSum; attemptCount > 50 || epochSum > 5 {
			t.Errorf("350 waiting turns have caused %d attempts and %d epochs in 10 s", attemptCount, epochSum)
		}
	})
}

// TestFloodLeavesOtherTenantItsShare lets one tenant offer five times the capacity.
func TestFloodLeavesOtherTenantItsShare(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		gatewayIndex     int
		continuesSession bool
	}{{0, false}, {1, false}, {0, true}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			w := newQueueWorld(2)
			requireNoViolation(t, w, func() {
				w.startCluster()
				w.startClosedLoop(5*queueCapacity, queueClient{maxTokens: 20, continuesSession: test.continuesSession})
				w.runFor(8 * time.Second)
				client := queueClient{gatewayIndex: test.gatewayIndex, tenantIndex: 1, maxTokens: 20}
				single := w.startQueuedTurn(client, nil)
				if w.runFor(time.Second); single.history == nil {
					t.Error("the other tenant's only turn has not started within the mean duration of a turn")
				}
				calls := w.startClosedLoop(queueCapacity, client)
				w.runFor(3 * time.Second)
				mean := w.measureAdmitted(calls, 4*time.Second)
				if mean < 0.4*queueCapacity || mean > 0.6*queueCapacity {
					t.Errorf("the other tenant has %.1f of %d slots on average", mean, queueCapacity)
				}
			})
		})
	}
}

// TestTiersAreServedInOrder queues the lower tier first, and on the gateway whose turns end.
func TestTiersAreServedInOrder(t *testing.T) {
	t.Parallel()
	for gatewayIndex := range 2 {
		w := newQueueWorld(3)
		requireNoViolation(t, w, func() {
			w.startCluster()
			w.startClosedLoop(3*queueCapacity, queueClient{maxTokens: 40})
			w.runFor(4 * time.Second)
			calls := w.startQueuedTurns(queueCapacity/2, queueClient{gatewayIndex: gatewayIndex, tier: wire.TierPriority, maxTokens: 200})
			if w.runFor(2 * time.Second); countAdmitted(calls) < len(calls) {
				t.Errorf("%d of %d priority turns on gateway %d run after the mean duration of a turn", countAdmitted(calls), len(calls), gatewayIndex)
			}
		})
	}
}
