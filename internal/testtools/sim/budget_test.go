package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// newSlowLinkWorld returns a world without a workload in which no second may exceed
// the link budget, which is 38 blocks, and no client may wait for 3 s.
func newSlowLinkWorld(seed uint64, tokenRate float64) *world {
	w := newWorld(seed, nil)
	w.mode, w.isConstrained, w.maxPadding, w.workload.isStopped = modeSingle, false, 0, true
	w.nodeCount, w.rackCount, w.networkDelay = 4, 4, time.Millisecond
	w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate // as in every scenario of that mode
	c := &w.config
	c.BuddyCount, c.Engine.IsExact, c.HoldUntilCopied, c.ScatterWidth = 1, true, false, 3
	c.LinkGbps, c.TokenRate, c.MaxStreams, c.MemoryBytes = 0.05, tokenRate, 192, storeBlocks/2*nominalBlockSize
	c.AbandonTimeout, c.IdleTimeout = time.Minute, time.Hour
	c.Engine.MaxSequences = 0
	c.LogOnlyStandbys = false
	return w
}

// TestShortCreateDuringFailover starts sessions while a failover's log fills the
// budget between the two remaining nodes.
func TestShortCreateDuringFailover(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	w.nodeCount, w.rackCount, w.minPadding = 2, 2, int(2*w.config.GetLinkBudget())
	result := w.execute(func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "long", Model: fake.Model, MaxTokens: 200})
		w.runFor(2600 * time.Millisecond)
		w.addNodes(1) // it does not have the log yet
		w.faults.count++
		w.processes[w.directory.records["long"].Owner].terminate(false)
		w.runFor(200 * time.Millisecond)
		w.minPadding = 200 // as 40 KB are at 10 Gbit/s
		for index := range 6 {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 1})
		}
		if w.runFor(700 * time.Millisecond); len(w.directory.records) != 7 || w.directory.records["long"].Epoch != 1 {
			w.failCheck("long pause", "expected six new sessions and an unfinished failover: %+v", w.directory.records)
		}
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

func TestLargeLogsKeepBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// Each log is larger than a second's budget, or all of them together are.
	for _, logs := range []struct {
		count int
		share float64
	}{{1, 1.3}, {8, 0.3}} {
		for seed := range uint64(10) {
			w := newSlowLinkWorld(seed, 10)
			w.minPadding = int(logs.share * w.config.GetLinkBudget())
			result := w.execute(func() {
				w.startCluster()
				w.mode = modeMultiple // a first token waits for two copies of its log
				for index := range logs.count {
					w.startCallAt(w.gateways[0], wire.Request{
						Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.RandomModel, MaxTokens: 250,
					})
					w.runFor(time.Second)
				}
				w.runFor(3 * time.Second)
				if slices.ContainsFunc(w.workload.calls, func(call *clientCall) bool { return call.cursor == 0 }) {
					w.failCheck("long pause", "a session has no token 4 s after the last create")
				}
				w.mode = modeSingle
				owner := w.processes[w.directory.records["0"].Owner].node
				w.faults.count++
				owner.terminate(false)
				owner.restartAfter(5 * time.Second)
				w.runFor(6 * time.Second)
				if w.directory.records["0"].Epoch < 2 {
					w.failCheck("no recovery", "session 0 is still in its first epoch")
				}
				w.checkLiveness()
			})
			if result.Violation != nil {
				t.Errorf("%+v, seed %d: %v", logs, seed, result.Violation)
			}
		}
	}
}

// TestQueuedLogsUseBudget queues 20 fragmented logs in each direction between two
// nodes. Grants for the logs that wait behind the first must not use up the budget.
func TestQueuedLogsUseBudget(t *testing.T) {
	t.Parallel()
	const logCount, logShare = 40, 0.1
	for seed := range uint64(5) {
		w := newSlowLinkWorld(seed, 1)
		w.mode, w.nodeCount, w.minPadding = modeMultiple, 2, int(logShare*w.config.GetLinkBudget())
		result := w.execute(func() {
			w.startCluster()
			for index := range logCount {
				w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 1})
			}
			if w.runFor(4 * time.Second); len(w.directory.records) < logCount {
				w.failCheck("call hangs", "%d of %d logs passed in twice the time that the budget needs", len(w.directory.records), logCount)
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestLogsPassSlowNetwork has a round trip that exceeds the suspect timeout. Echoes
// still advance, so no node is suspected, and a failover must not wait for ever.
func TestLogsPassSlowNetwork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newSlowLinkWorld(seed, 10)
		w.mode, w.nodeCount, w.minPadding = modeMultiple, 3, int(0.01*w.config.GetLinkBudget())
		result := w.execute(func() {
			w.startCluster()
			for index := range 18 {
				w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 250})
			}
			for w.runFor(time.Second); w.networkDelay < w.config.SuspectTimeout/2; w.networkDelay += 5 * time.Millisecond {
				w.runFor(100 * time.Millisecond)
			}
			w.faults.count++
			w.nodes[0].terminate(false)
			w.runFor(maxPause)
			for key, record := range w.directory.records {
				if record.HasMember(w.nodes[0].member.ID) {
					w.failCheck("long pause", "the record of %s is still %+v", key, record)
				}
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// TestStalledRelayKeepsBudget relays large requests to a node whose own copies fill its link, and
// stalls the relay's connection. The node cannot count what it has not received.
func TestStalledRelayKeepsBudget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(60) {
		w := newSlowLinkWorld(seed, 10)
		w.mode = modeMultiple
		w.nodeCount = 3
		result := w.execute(func() {
			w.startCluster()
			w.startIdleSessions(24)
			target, gateway := w.nodes[0], w.gateways[0]
			w.faults.count++
			f := &fault{world: w, duration: 5 * time.Second}
			f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
				return from.ID == gateway.member.ID && to.ID == target.member.ID
			}})
			w.minPadding = int(0.1 * w.config.GetLinkBudget())
			for index := range 30 {
				w.startCallAt(w.gateways[1], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 1})
			}
			w.runFor(time.Second)
			w.continueIdleSessions(gateway, 24)
			w.runFor(w.drawOffset(time.Second))
			relay := drawElement(w, w.nodes[1:]...)
			f.duration = time.Second
			f.addNetworkFault(networkFault{isStalled: true, matches: func(from, to *wire.Member, _ channel) bool {
				return from.ID == relay.member.ID && to.ID == target.member.ID
			}})
			w.runFor(3 * time.Second)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
