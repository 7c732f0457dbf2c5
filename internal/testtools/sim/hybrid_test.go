package sim

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	hybridStateBlocks    = 4
	hybridSnapshotBlocks = hybridStateBlocks + fake.WindowObjects
	hybridPromptTokens   = 2000
)

// runHybridScript runs script on idle nodes with fast links, whose buddies permit a lag of about 300 tokens.
func runHybridScript(t *testing.T, script func(w *world)) {
	t.Helper()
	runHybridScriptOnLink(t, 10, script)
}

func runHybridScriptOnLink(t *testing.T, linkGbps float64, script func(w *world)) {
	t.Helper()
	t.Parallel()
	w := newSlowLinkWorld(0, 40)
	w.config.LinkGbps, w.unreliableShare, w.workload.isStopped, w.isScripted = linkGbps, 0, false, true
	w.config.PauseLimit = restorelimit.TakeoverDuration + 50*time.Millisecond
	w.useHybridLayout(hybridStateBlocks)
	result := w.execute(func() {
		w.startCluster()
		script(w)
		w.workload.isStopped = true
		w.checkLiveness()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func startHybridTurn(w *world, maxTokens uint64) *clientCall {
	input := bytes.Repeat([]byte("a"), hybridPromptTokens*wire.TokenSize)
	return w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: maxTokens, Input: input})
}

// requireRecomputed fails unless the engines have computed from minCount to maxCount tokens again, since the last call.
func requireRecomputed(w *world, description string, minCount, maxCount int) {
	count := w.counts["tokens after restore points"]
	if w.counts["tokens after restore points"] = 0; count < minCount || count > maxCount {
		w.failCheck("recomputed tokens", "%s: %d tokens, expected %d to %d", description, count, minCount, maxCount)
	}
}

// TestLateSnapshotStopsTokens withholds the blocks of snapshots, but not those of the context.
// The stream must stop where the followers can still restore it in time.
func TestLateSnapshotStopsTokens(t *testing.T) {
	runHybridScript(t, func(w *world) {
		call := startHybridTurn(w, 2000)
		w.runFor(10 * time.Second)
		start := call.cursor
		w.mode, w.dropsSnapshots = modeMultiple, true
		w.runFor(20 * time.Second)
		if call.cursor > start+uint64(w.highestLag) {
			w.failCheck("block lag", "the stream has reached event %d without a snapshot", call.cursor)
		}
		w.dropsSnapshots = false
		requireRecomputed(w, "prefill", hybridPromptTokens, hybridPromptTokens)
		w.faults.count++
		crashAndRestart(getOwnerNode(w))
		w.runFor(3 * time.Second)
		requireRecomputed(w, "takeover", 1, w.highestLag)
		w.runFor(time.Minute)
	})
}

// A new standby can start with the snapshot of the turn's input, depending on where the chunks of its log end.
// Once it is the buddy, that snapshot is beyond its lag, and complete only with all older blocks.
func TestPromotedStandbyDropsOutdatedSnapshot(t *testing.T) {
	const pollInterval = 400 * time.Millisecond
	for promptTokens := 3600; promptTokens <= 4200; promptTokens += 150 {
		t.Run(strconv.Itoa(promptTokens), func(t *testing.T) {
			runHybridScriptOnLink(t, 0.3, func(w *world) {
				w.mode = modeMultiple
				input := bytes.Repeat([]byte("a"), promptTokens*wire.TokenSize)
				call := w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1000, Input: input})
				for call.cursor < 400 {
					w.runFor(time.Second)
				}
				for _, pollCount := range []int{1, 15} {
					w.faults.count++
					crashAndRestart(getOwnerNode(w))
					for range pollCount {
						cursor := call.cursor
						if w.runFor(pollInterval); call.cursor == cursor {
							w.failCheck("pause", "the stream has stayed at event %d for %v", cursor, pollInterval)
						}
					}
				}
				w.runFor(time.Minute)
			})
		})
	}
}

func TestFirstTokenWaitsForSnapshot(t *testing.T) {
	runHybridScript(t, func(w *world) {
		w.dropsSnapshots = true
		call := startHybridTurn(w, 10)
		if w.runFor(2 * time.Second); call.cursor > 0 {
			w.failCheck("block lag", "the stream has reached event %d without a snapshot", call.cursor)
		}
		w.dropsSnapshots = false
	})
}

func TestSnapshotsAreCopiedOnceAndFreed(t *testing.T) {
	runHybridScript(t, func(w *world) {
		const maxTokens = 1000
		startHybridTurn(w, maxTokens)
		w.runFor(time.Second)
		contextBlocks := (hybridPromptTokens + maxTokens) / fake.TokensPerBlock
		for _, n := range []*node{getOwnerNode(w), getBuddyNode(w)} {
			stats := n.host.GetStats()
			if count := int((stats.ReservedBytes - stats.LogBytes) / nominalBlockSize); count < contextBlocks+2*hybridSnapshotBlocks || count >= contextBlocks+3*hybridSnapshotBlocks {
				w.failCheck("reserve", "%s reserves %d blocks, expected %d and two snapshots", n.member.Name, count, contextBlocks)
			}
		}
		w.runFor(30 * time.Second)
		savedCount := int(getOwnerNode(w).host.GetStats().SnapshotsSaved)
		if receivedCount := int(getBuddyNode(w).host.GetStats().BlocksReceived); savedCount == 0 || savedCount > 1+maxTokens/100 || receivedCount > contextBlocks+savedCount*hybridSnapshotBlocks {
			w.failCheck("snapshot traffic", "%d snapshots were saved, and the buddy has received %d blocks", savedCount, receivedCount)
		}
		for _, n := range []*node{getOwnerNode(w), getBuddyNode(w)} {
			if expected := contextBlocks + 2*hybridSnapshotBlocks; n.heldCount != expected {
				w.failCheck("leak", "%s holds %d blocks, expected %d with the snapshots of the input and the end", n.member.Name, n.heldCount, expected)
			}
		}
	})
}

// The snapshots of two short turns overlap in all but one object of their windows.
func TestOverlappingWindowIsCopiedOnce(t *testing.T) {
	runHybridScript(t, func(w *world) {
		startHybridTurn(w, 1)
		w.runFor(time.Second)
		before := getBuddyNode(w).host.GetStats().BlocksReceived
		w.startCall(wire.Request{Operation: wire.OperationTurn, Key: "key", After: 2, MaxTokens: 1, Input: []byte("next")})
		w.runFor(time.Second)
		if count := getBuddyNode(w).host.GetStats().BlocksReceived - before; count != 1+hybridStateBlocks {
			w.failCheck("snapshot traffic", "the buddy has received %d blocks, expected one object of the window and the state", count)
		}
	})
}

// The random model's answer has other tokens when its text is sent again, as when a template removes reasoning.
func TestReplacedAnswerKeepsInputSnapshot(t *testing.T) {
	runHybridScript(t, func(w *world) {
		spec := workload.Spec{SystemTokens: hybridPromptTokens, TurnCount: 1, TenantCount: 1}
		plan := spec.PlanSession(w.random)
		plan.Turns = []workload.Turn{{MaxTokens: 600}, {HistoryLength: 1, MaxTokens: 1}}
		w.newConversation(plan, fake.RandomModel).startTurn()
		w.runFor(4 * time.Second)
		for _, id := range w.workload.calls[0].history.record.ListMembers() { // These got the snapshot during the prefill.
			w.faults.count++
			drainAndRestart(w.processes[id].node)
			w.runFor(3 * time.Second)
		}
		requireRecomputed(w, "first turn", hybridPromptTokens, 2*hybridPromptTokens)
		w.runFor(10 * time.Second)
		requireRecomputed(w, "second turn", 1, hybridPromptTokens-1)
	})
}

// TestSharedPrefixGetsSnapshot starts conversations with one system prompt. The first has no snapshot at its end.
// The second saves one, from which the others start, whether on the same node or with a copy.
func TestSharedPrefixGetsSnapshot(t *testing.T) {
	t.Parallel()
	const systemTokens, burstCount = 20_000, 24
	f := newFleet(0, 8, 4)
	f.useHybridLayout(hybridStateBlocks)
	spec := workload.Spec{SystemTokens: systemTokens, PromptTokens: 100, MaxTokens: 1000, TurnCount: 1, TenantCount: 1}
	result := f.execute(func() {
		f.startCluster()
		for _, count := range []int{1, 1, burstCount} {
			f.counts["tokens after restore points"] = 0
			for range count {
				f.newConversation(spec.PlanSession(f.random), fake.Model).startTurn()
			}
			f.runFor(2 * time.Second)
		}
		requireRecomputed(f.world, "later conversations", 1, systemTokens)
	})
	ownerCount := len(slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.host.GetStats().Generating == 0 }))
	if result.Violation != nil || len(f.firstTokenWaits) != 2+burstCount || ownerCount <= 3 {
		t.Fatalf("%d turns on %d nodes have a token: %v", len(f.firstTokenWaits), ownerCount, result.Violation)
	}
}

func TestHybridResumesFromDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	w := newDiskWorld(0)
	w.useHybridLayout(hybridStateBlocks)
	result := w.execute(func() {
		w.startCluster()
		w.runDiskTurns(wire.OperationCreate, 0, diskContextTokens)
		requireRecomputed(w, "first turns", 30*diskContextTokens, 30*diskContextTokens)
		w.runDiskTurns(wire.OperationTurn, 3, 1)
		requireRecomputed(w, "second turns", 30, 30*2*fake.TokensPerBlock)
		w.checkLiveness()
	})
	if result.Violation != nil || result.Counts["disk blocks read"] == 0 {
		t.Errorf("%d blocks were read: %v", result.Counts["disk blocks read"], result.Violation)
	}
}
