package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

var capacitySeedCount = flag.Uint64("capacity-seeds", 2, "seeds for each case of TestAdmittedTurnsSurviveCrash")

// startTurns requests count sessions, one after the other, and returns the calls of the admitted ones.
func (w *world) startTurns(count, inputTokens int, maxTokens uint64) []*clientCall {
	for range count {
		input := workload.Text{Seed: w.random.Uint64(), TokenCount: inputTokens}
		w.startCallAt(w.gateways[0], wire.Request{
			Operation: wire.OperationCreate, Key: fmt.Sprint(input.Seed), Model: fake.RandomModel, Input: []byte(input.Generate()), MaxTokens: maxTokens,
		})
		w.runFor(100 * time.Millisecond)
	}
	w.runFor(time.Second)
	calls := w.listOpenCalls()
	if len(calls) == 0 {
		w.failCheck("test setup", "none of %d turns was admitted", count)
	}
	return calls
}

// crashNodes ends nodes without restarting them.
func (w *world) crashNodes(nodes ...*node) {
	w.faults.count++
	for _, n := range nodes {
		n.terminate(false)
	}
}

// requireStreaming runs for duration, in which each of calls must stay open and pause for at most maxPause.
func (w *world) requireStreaming(calls []*clientCall, duration time.Duration) {
	for deadline := w.now + duration; w.now < deadline; w.runFor(checkInterval) {
		for _, call := range calls {
			if call.hasEnded || w.now-call.progressAt > maxPause {
				w.failCheck("stopped stream", "client-%d of %d (ended: %t) is at event %d of %+v",
					call.index, len(calls), call.hasEnded, call.cursor, w.directory.records[call.request.Key])
			}
		}
	}
}

func requireNoViolation(t *testing.T, w *world, run func()) {
	t.Helper()
	if result := w.execute(run); result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestTurnsBeyondEngineSlotsContinue(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 4)
	w.mode, w.allowsRefusals, w.config.Engine.MaxSequences = modeMultiple, true, 4
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(20, 20, 1000)
		if len(calls) <= 2*w.config.Engine.MaxSequences {
			w.failCheck("test setup", "the %d admitted turns fit the slots of two nodes", len(calls))
		}
		for _, n := range w.nodes[:2] {
			w.crashNodes(n)
			w.requireStreaming(calls, 10*time.Second)
		}
	})
}

// TestIdenticalTurnsStayWithinMemory generates equal blocks in many sequences, beside idle contexts that fill the memory.
func TestIdenticalTurnsStayWithinMemory(t *testing.T) {
	t.Parallel()
	const memoryBlocks, turnCount = 600, 6
	w := newSpaciousWorld(0, 2)
	w.config.MemoryBytes = memoryBlocks * nominalBlockSize
	requireNoViolation(t, w, func() {
		w.startCluster()
		for range 10 {
			w.startTurns(1, 1000, 20)
		}
		w.waitUntil("call hangs", w.findOpenCall)
		for index := range turnCount {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: formatKey(0, fmt.Sprint(index)), Model: fake.Model, MaxTokens: 500})
		}
		w.requireStreaming(w.listOpenCalls(), 45*time.Second)
		for _, n := range w.nodes {
			// Each sequence may have a block that no reconcile has counted yet.
			if count := n.store.CountReferenced(); count > memoryBlocks+turnCount {
				t.Errorf("%s stores %d blocks, but has memory for %d", n.member.Name, count, memoryBlocks)
			}
		}
	})
}

// addNodes starts count further nodes, with the present w.config and each on a new rack.
func (w *world) addNodes(count int) {
	for range count {
		w.nodes = append(w.nodes, nil)
		w.rackCount = len(w.nodes)
		w.startNode(len(w.nodes) - 1)
	}
	w.runFor(time.Second)
}

// startSmallNode starts the node at index with memoryBlocks of memory, which is less than the others have.
func (w *world) startSmallNode(index int, memoryBlocks int64) {
	memoryBytes := w.config.MemoryBytes
	w.config.MemoryBytes = memoryBlocks * nominalBlockSize
	w.startNode(index)
	w.config.MemoryBytes = memoryBytes
}

func newCapacityWorld(seed uint64, nodeCount int, memoryBlocks int64) *world {
	w := newSpaciousWorld(seed, nodeCount)
	w.mode, w.allowsRefusals = modeMultiple, true
	w.config.ScatterWidth, w.config.MemoryBytes = 16, memoryBlocks*nominalBlockSize
	w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate
	return w
}

func TestFollowersCanRunTheirSessions(t *testing.T) {
	t.Parallel()
	for name, modify := range map[string]func(*nodeconfig.Config){
		"other model":     func(c *nodeconfig.Config) { c.Engine.Models = []string{"other"} },
		"fewer models":    func(c *nodeconfig.Config) { c.Engine.Models = []string{fake.Model} },
		"smaller context": func(c *nodeconfig.Config) { c.Engine.MaxContextTokens = 500 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newCapacityWorld(0, 4, maxMemoryBlocks)
			requireNoViolation(t, w, func() {
				w.startCluster()
				calls := w.startTurns(12, 20, 1000)
				modify(&w.config)
				w.addNodes(4)
				for _, n := range w.nodes[:2] {
					w.crashNodes(n)
					w.requireStreaming(calls, 4*time.Second)
				}
				for _, call := range calls {
					record := w.directory.records[call.request.Key]
					if hasAnyMember(record, w.nodes[4:]) {
						t.Errorf("%+v has a member that cannot run the session", record)
					}
				}
			})
		})
	}
}

func TestSmallerContextIsTheLastChoiceOfAFailover(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(6, 20, 1000)
		w.config.Engine.MaxContextTokens = 500
		w.addNodes(2)
		w.crashNodes(w.nodes[0])
		w.requireStreaming(calls, 10*time.Second)
		if stats := w.nodes[1].host.GetStats(); stats.Repairing != len(calls) {
			t.Errorf("%d sessions report that they lack full protection, expected %d", stats.Repairing, len(calls))
		}
	})
}

func TestTurnFitsTheSmallestContext(t *testing.T) {
	t.Parallel()
	const inputTokens, contextTokens = 20, 60
	w := newCapacityWorld(0, 2, maxMemoryBlocks)
	requireNoViolation(t, w, func() {
		w.config.Engine.MaxContextTokens = 2 * contextTokens
		w.startCluster()
		w.config.Engine.MaxContextTokens = contextTokens
		w.addNodes(1)
		calls := w.startTurns(6, inputTokens, 0)
		w.waitUntil("call hangs", w.findOpenCall)
		for _, call := range calls {
			if expected := uint64(contextTokens - inputTokens + 1); call.cursor != expected {
				t.Errorf("client-%d ended at event %d, expected %d", call.index, call.cursor, expected)
			}
		}
	})
}

// TestAdmittedTurnsSurviveCrash fills the cluster with turns of each of inputTokens, and crashes its first nodes.
func TestAdmittedTurnsSurviveCrash(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, test := range map[string]struct {
		memoryBlocks []int64
		inputTokens  []int
		buddyCount   int
	}{
		"unequal memory":              {[]int64{800, 800, 400, 400}, []int{100}, 1},
		"one small node":              {[]int64{800, 800, 250}, []int{100}, 1},
		"large turns":                 {slices.Repeat([]int64{400}, 6), []int{1450}, 1},
		"large turns, then small":     {slices.Repeat([]int64{400}, 6), []int{3300, 100}, 1},
		"two buddies":                 {slices.Repeat([]int64{400}, 5), []int{100}, 2},
		"two buddies, unequal memory": {[]int64{800, 800, 400, 400}, []int{100}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *capacitySeedCount {
				w := newCapacityWorld(seed, 1, test.memoryBlocks[0])
				w.config.BuddyCount = test.buddyCount
				w.config.TokenRate = 4
				requireNoViolation(t, w, func() {
					w.startCluster()
					for _, blockCount := range test.memoryBlocks[1:] {
						w.config.MemoryBytes = blockCount * nominalBlockSize
						w.addNodes(1)
					}
					for _, tokenCount := range test.inputTokens {
						w.startTurns(60, tokenCount, 200)
					}
					w.crashNodes(w.nodes[:test.buddyCount]...)
					w.requireStreaming(w.listOpenCalls(), 4*time.Second)
				})
			}
		})
	}
}

func TestAdmittedTurnsHaveMemoryForMaxTokens(t *testing.T) {
	t.Parallel()
	const maxTokens = 24_000
	w := newCapacityWorld(0, 2, 4000)
	w.config.TokenRate = 0
	requireNoViolation(t, w, func() {
		w.startCluster()
		calls := w.startTurns(4, 20, maxTokens)
		if neededBytes := int64(len(calls)) * maxTokens / fake.TokensPerBlock * nominalBlockSize; neededBytes > w.config.MemoryBytes {
			t.Errorf("the %d admitted turns need %d of %d bytes", len(calls), neededBytes, w.config.MemoryBytes)
		}
	})
}

// TestTurnsThatOutgrowTheirNodes starts turns without max_tokens on two nodes. They pause only once an owner lacks the memory for its own.
func TestTurnsThatOutgrowTheirNodes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	startTurns := func(w *world, turnCount, contextTokens int) []*clientCall {
		w.config.TokenRate, w.config.MaxContextTokens = 0, contextTokens
		w.startCluster()
		return w.startTurns(turnCount, 20, 0)
	}
	t.Run("move to new nodes", func(t *testing.T) {
		t.Parallel()
		const contextTokens = 24_000
		w := newCapacityWorld(0, 2, 3400)
		requireNoViolation(t, w, func() {
			calls := startTurns(w, 3, contextTokens)
			w.addNodes(2)
			for calls[0].cursor < contextTokens*9/10 {
				w.requireStreaming(calls, time.Second)
			}
		})
	})
	t.Run("report the pause", func(t *testing.T) {
		t.Parallel()
		const maxSilence = 12 * time.Second
		w := newCapacityWorld(0, 2, 5700)
		requireNoViolation(t, w, func() {
			calls := startTurns(w, 5, 34_000)
			w.faults.count++ // permits session_unavailable
			for ; w.findOpenCall() != nil; w.runFor(time.Second) {
				for _, call := range w.listOpenCalls() {
					if w.now-call.progressAt > maxSilence {
						w.failCheck("stopped stream", "client-%d has no event and no error after event %d", call.index, call.cursor)
					}
				}
			}
			if w.counts["stream error session_unavailable"] == 0 {
				w.failCheck("test setup", "no turn was suspended")
			}
			for _, call := range calls {
				if record := w.directory.records[call.request.Key]; record.Failure != "" {
					t.Errorf("a session has ended: %+v", record)
				}
			}
		})
	})
}

// TestFullProtectionWaitsForStandbyLogs crashes a node as soon as all sessions report full protection
// after a drain. Their logs take several seconds of each survivor's link budget.
func TestFullProtectionWaitsForStandbyLogs(t *testing.T) {
	t.Parallel()
	w := newCapacityWorld(0, 4, 100*maxMemoryBlocks)
	w.config.LinkGbps, w.config.TokenRate, w.config.Engine.BlockSize = 0.05, 4, storedBlockSize
	w.minPadding = int(w.config.GetLinkBudget() / 4)
	requireNoViolation(t, w, func() {
		waitUntilZero := func(count func(host.Stats) int) {
			w.waitUntil("no recovery", func() error {
				for _, n := range w.nodes {
					if stats := n.host.GetStats(); !n.isDead && count(stats) > 0 {
						return fmt.Errorf("%s has %+v", n.member.Name, stats)
					}
				}
				return nil
			})
		}
		w.startCluster()
		for range 20 {
			w.startTurns(3, 20, 1000)
		}
		waitUntilZero(func(stats host.Stats) int { return stats.StandbyIncomplete })
		w.faults.count++
		for w.nodes[0].startDrain(time.Minute, func() {}); !w.nodes[0].isDead; {
			w.runFor(checkInterval)
		}
		waitUntilZero(func(stats host.Stats) int { return stats.Repairing })
		w.crashNodes(w.nodes[1])
		w.requireStreaming(w.listOpenCalls(), 5*time.Second)
	})
}
