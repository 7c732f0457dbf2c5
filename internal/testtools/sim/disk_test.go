package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestDiskCacheSurvivesFaults runs the faults of TestSeeds on nodes that depend on their disks.
func TestDiskCacheSurvivesFaults(t *testing.T) {
	t.Parallel()
	readCount := 0
	for seed := range getSeedCount() / 20 {
		w := newWorld(seed, nil)
		w.keyCount, w.isConstrained, w.maxPadding = 16, true, 0
		w.config.MemoryBytes = int64(w.drawInt(40, 120)) * nominalBlockSize
		w.config.DiskBytes = drawElement[int64](w, 30, 1000) * nominalBlockSize
		w.disk = w.drawDiskBehavior()
		result := w.execute(w.runScenario)
		if result.Violation != nil {
			t.Errorf("seed %d (%s): %v", seed, result.Scenario, result.Violation)
		}
		readCount += result.Counts["disk blocks read"]
	}
	if readCount == 0 {
		t.Error("no block was read from a disk")
	}
	t.Logf("%d blocks were read", readCount)
}

// TestResumeFromDisk fills the disks with five times the memory, and then changes their behavior.
func TestResumeFromDisk(t *testing.T) {
	const sessionCount, contextBlocks, memoryBlocks = 30, 100, 300
	healthy := diskBehavior{maxDelay: time.Millisecond}
	for name, behavior := range map[string]diskBehavior{
		"healthy":    healthy,
		"slow":       {maxDelay: 20 * time.Second},
		"unreadable": {maxDelay: time.Millisecond, errorRate: 1},
		"corrupt":    {maxDelay: time.Millisecond, corruptionRate: 0.05},
	} {
		w := newSlowLinkWorld(0, 40)
		w.config.LinkGbps, w.disk = 10, healthy
		w.config.MemoryBytes, w.config.DiskBytes = memoryBlocks*nominalBlockSize, 10*memoryBlocks*nominalBlockSize
		runTurns := func(operation wire.Operation, after uint64, inputTokens int) {
			for index := range sessionCount {
				input := bytes.Repeat([]byte{byte('A' + index)}, inputTokens*wire.TokenSize)
				w.startCall(wire.Request{Operation: operation, Key: fmt.Sprint(index), After: after, Model: fake.Model, MaxTokens: 2, Input: input})
				w.waitUntil("call hangs", w.findOpenCall)
				if call := w.workload.calls[len(w.workload.calls)-1]; call.cursor != after+3 {
					w.failCheck("refused turns", "session %d is at event %d", index, call.cursor)
				}
			}
		}
		countReplacedBlocks := func() (count uint64) {
			for _, n := range w.nodes {
				stats := n.host.GetStats()
				count += stats.BlocksRebuilt + stats.BlocksReceived
			}
			return count
		}
		result := w.execute(func() {
			w.startCluster()
			runTurns(wire.OperationCreate, 0, contextBlocks*fake.TokensPerBlock)
			w.disk = behavior
			countBefore := countReplacedBlocks()
			runTurns(wire.OperationTurn, 3, 1)
			if count := countReplacedBlocks() - countBefore; (count == 0) != (behavior == healthy) {
				t.Errorf("%s disks: %d blocks were recomputed or copied", name, count)
			}
			w.checkLiveness()
		})
		if result.Violation != nil {
			t.Errorf("%s disks: %v", name, result.Violation)
		}
	}
}
