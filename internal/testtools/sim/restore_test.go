package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// newRestoreWorld has three nodes whose link carries linkTokens of blocks a second, and whose engines prefill 10,000.
func newRestoreWorld(linkTokens float64) *world {
	w := newCapacityWorld(0, 3, 1<<16)
	w.config.TokenRate, w.batchesBlocks = 40, true
	w.config.LinkGbps = linkTokens * nominalBlockSize / fake.TokensPerBlock * 8 / 1e9 / w.config.LinkShare / 0.87
	return w
}

func (w *world) startPrompt(tokenCount int) *clientCall {
	input := workload.Text{Seed: w.random.Uint64(), TokenCount: tokenCount}
	return w.startCallAt(w.gateways[0], wire.Request{
		Operation: wire.OperationCreate, Key: fmt.Sprint(input.Seed), Model: fake.RandomModel, Input: []byte(input.Generate()), MaxTokens: 2000,
	})
}

// waitForTokens returns the time until each of calls that is still open has a further token.
func (w *world) waitForTokens(calls ...*clientCall) time.Duration {
	start, cursors := w.now, map[*clientCall]uint64{}
	for _, call := range calls {
		cursors[call] = call.cursor
	}
	for _, call := range calls {
		for !call.hasEnded && call.cursor == cursors[call] {
			if w.runFor(time.Millisecond); w.now-start > w.recoveryTimeout {
				w.failCheck("stopped stream", "client-%d has no token after event %d", call.index, call.cursor)
			}
		}
	}
	return w.now - start
}

func (w *world) findOwner(call *clientCall) *node {
	return w.processes[w.directory.records[call.request.Key].Owner].node
}

// TestFirstTokenWaitsOnlyForTheLimit copies for 4 s what takes 2 s to prefill. The last 7,500 tokens need no copy.
func TestFirstTokenWaitsOnlyForTheLimit(t *testing.T) {
	t.Parallel()
	for _, hidesPrefillRate := range []bool{false, true} {
		w := newRestoreWorld(5000)
		w.hidesPrefillRate = hidesPrefillRate
		requireNoViolation(t, w, func() {
			w.startCluster()
			call := w.startPrompt(20_000)
			if delay := w.waitForTokens(call); delay < 2400*time.Millisecond || delay > 3*time.Second {
				t.Errorf("the first token took %v, expected about 2.6 s", delay)
			}
			w.crashNodes(w.findOwner(call))
			w.runFor(100 * time.Millisecond)
			if pause := w.waitForTokens(call); pause < 500*time.Millisecond || pause > time.Second {
				t.Errorf("the pause is %v, expected the prefill of 7,500 tokens", pause)
			}
		})
	}
}

// TestStreamsOfOneRackShareTheLimit starts prompts faster than the hosts carry them, which is a tenth of the link
// budget. Each alone could be prefilled in time.
func TestStreamsOfOneRackShareTheLimit(t *testing.T) {
	t.Parallel()
	w := newRestoreWorld(50_000)
	w.nodeCount, w.rackCount = 2, 2
	requireNoViolation(t, w, func() {
		w.startCluster()
		for _, n := range w.nodes {
			n.byteRate = w.config.GetLinkBudget() / 10
		}
		var calls []*clientCall
		for range 12 {
			calls = append(calls, w.startPrompt(6000))
			w.runFor(300 * time.Millisecond)
		}
		w.waitForTokens(calls...)
		if count := len(w.listOpenCalls()); count != len(calls) {
			t.Errorf("%d of %d turns are running", count, len(calls))
		}
		w.requireStreaming(calls, 3*time.Second)
	})
}

func TestPromptThatTheLinkCannotCarryIsRefused(t *testing.T) {
	t.Parallel()
	w := newRestoreWorld(1000)
	requireNoViolation(t, w, func() {
		w.startCluster()
		tooLong, fitting := w.startPrompt(80_000), w.startPrompt(50_000)
		w.runFor(5 * time.Second)
		if !tooLong.hasEnded || fitting.hasEnded || w.counts["refusal "+string(wire.ResourceLink)] != 1 {
			t.Errorf("the prompt of 80 s has ended: %t, and that of 50 s: %t; counts: %v", tooLong.hasEnded, fitting.hasEnded, w.counts)
		}
	})
}

// TestLogProtectionCopiesNoBlocks has a link that would need 100 s for the prompt's blocks.
func TestLogProtectionCopiesNoBlocks(t *testing.T) {
	t.Parallel()
	const promptTokens, prefillDuration = 100_000, 10 * time.Second
	w := newRestoreWorld(1000)
	w.logOnlyTenantCount = maxTenantCount
	requireNoViolation(t, w, func() {
		w.startCluster()
		call := w.startPrompt(promptTokens)
		if delay := w.waitForTokens(call); delay > prefillDuration+2*time.Second || call.hasEnded {
			t.Fatalf("the first token took %v, and the call has ended: %t", delay, call.hasEnded)
		}
		owner := w.findOwner(call)
		for _, n := range w.nodes {
			if stats := n.host.GetStats(); n != owner && (stats.HeldBytes > 0 || stats.ReservedBytes > 2*stats.LogBytes) {
				t.Errorf("%s holds %d bytes of blocks, and reserves %d for a log of %d", n.member.Name, stats.HeldBytes, stats.ReservedBytes, stats.LogBytes)
			}
		}
		if summary, _ := owner.host.GetSession(call.request.Key); !summary.IsLogOnly || summary.Repairing || summary.CompleteCopies != 1 {
			t.Errorf("the status is %+v", summary)
		}
		w.crashNodes(owner)
		w.runFor(100 * time.Millisecond)
		if pause := w.waitForTokens(call); pause > prefillDuration+time.Second || call.hasEnded {
			t.Errorf("the pause is %v, and the call has ended: %t", pause, call.hasEnded)
		}
		if count := w.sumStats(func(stats host.Stats) int { return int(stats.BlocksReceived) + stats.Repairing }); count > 0 {
			t.Errorf("%d blocks were copied or sessions are repairing", count)
		}
	})
}

// TestAdmittedLogProtectedTurnsSurviveACrash admits turns of over a third of a node's memory until they are refused.
// Drains then place some without that admission.
func TestAdmittedLogProtectedTurnsSurviveACrash(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for drainCount := range 3 {
		for crashedIndex := range 6 {
			t.Run(fmt.Sprint(drainCount, " drains, node ", crashedIndex), func(t *testing.T) { crashAmongLogProtectedTurns(t, drainCount, crashedIndex) })
		}
	}
}

func crashAmongLogProtectedTurns(t *testing.T, drainCount, crashedIndex int) {
	const promptTokens = 10_000
	w := newRestoreWorld(1000)
	w.nodeCount, w.rackCount, w.config.ScatterWidth, w.logOnlyTenantCount, w.allowsRefusals = 6, 6, 6, maxTenantCount, true
	w.config.MemoryBytes = promptTokens / fake.TokensPerBlock * int64(w.config.Engine.BlockSize) * 33 / 10
	requireNoViolation(t, w, func() {
		w.startCluster()
		var admitted []*clientCall
		for index := range 4 * w.nodeCount {
			input := bytes.Repeat([]byte{byte(index + 1)}, promptTokens*wire.TokenSize)
			call := w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint("key-", index), Model: fake.Model, MaxTokens: 1500, Input: input, IsLogOnly: true})
			if w.runFor(200 * time.Millisecond); !call.hasEnded {
				admitted = append(admitted, call)
			}
		}
		for index := range drainCount {
			w.faults.count++
			w.nodes[index].startDrain(15*time.Second, func() { w.startNode(index) })
			w.runFor(10 * time.Second)
		}
		w.crashNodes(w.nodes[crashedIndex])
		w.runFor(3 * time.Second)
		if count := w.sumStats(func(stats host.Stats) int { return stats.AwaitingMemory }); count > 0 || len(admitted) < w.nodeCount {
			t.Errorf("%d of %d admitted turns wait for memory, expected 0 of at least %d", count, len(admitted), w.nodeCount)
		}
	})
}

// TestLateOwnerLosesNoTurnToALongRebuild holds an owner's input back, while its output flows. One that stays late is replaced.
func TestLateOwnerLosesNoTurnToALongRebuild(t *testing.T) {
	t.Parallel()
	for duration, expectsTakeover := range map[time.Duration]bool{2500 * time.Millisecond: false, time.Minute: true} {
		w := newRestoreWorld(1000)
		w.logOnlyTenantCount = maxTenantCount
		requireNoViolation(t, w, func() {
			w.startCluster()
			call := w.startPrompt(100_000)
			w.waitForTokens(call)
			owner := w.findOwner(call)
			w.faults.count++
			isInput := func(_, to *wire.Member, _ channel) bool { return to.ID == owner.member.ID }
			w.network.faults = append(w.network.faults, networkFault{matches: isInput, end: w.now + duration, isStalled: true})
			w.runFor(500 * time.Millisecond)
			if pause := w.waitForTokens(call); call.hasEnded || (w.findOwner(call) != owner) != expectsTakeover {
				t.Errorf("after a delay of %v, the pause is %v, the owner %s and hasEnded %t", duration, pause, w.findOwner(call).member.Name, call.hasEnded)
			}
		})
	}
}
