package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestDiskCacheSurvivesFaults runs the faults of TestSeeds on nodes that depend on their disks.
func TestDiskCacheSurvivesFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	readCount := 0
	for seed := range getSeedCount() / 20 {
		w := newWorld(seed, nil)
		w.keyCount, w.isConstrained, w.maxPadding = 16, true, 0
		w.config.MemoryBytes = int64(w.drawInt(40, 120)) * nominalBlockSize
		w.config.DiskBytes = drawElement[int64](w, 30, 1000) * nominalBlockSize
		w.disk, w.isRandom = w.drawDiskBehavior(), true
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

const diskContextTokens = 100 * fake.TokensPerBlock

var healthyDisk = diskBehavior{maxDelay: time.Millisecond}

// newDiskWorld returns nodes whose memory holds a fifth of the contexts of runDiskTurns.
func newDiskWorld(seed uint64) *world {
	w := newSlowLinkWorld(seed, 40)
	w.disk = healthyDisk
	w.prefillTokenDuration = time.Second / fake.DefaultPrefillRate
	w.config.LinkGbps = 10
	w.config.MemoryBytes = 300 * nominalBlockSize
	w.config.DiskBytes = 10 * w.config.MemoryBytes
	return w
}

// runDiskTurns runs one turn of 3 events in each of 30 sessions.
func (w *world) runDiskTurns(operation wire.Operation, after uint64, inputTokens int) {
	for index := range 30 {
		input := bytes.Repeat([]byte{byte('A' + index)}, inputTokens*wire.TokenSize)
		w.startCall(wire.Request{Operation: operation, Key: fmt.Sprint(index), After: after, Model: fake.Model, MaxTokens: 2, Input: input})
		w.waitUntil("call hangs", w.findOpenCall)
		if call := w.workload.calls[len(w.workload.calls)-1]; call.cursor != after+3 {
			w.failCheck("refused turns", "session %d is at event %d", index, call.cursor)
		}
	}
}

// TestResumeFromDisk fills the disks with five times the memory, and then changes their behavior.
func TestResumeFromDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, behavior := range map[string]diskBehavior{
		"healthy":    healthyDisk,
		"slow":       {maxDelay: 20 * time.Second},
		"unreadable": {maxDelay: time.Millisecond, errorRate: 1},
		"corrupt":    {maxDelay: time.Millisecond, corruptionRate: 0.05},
	} {
		w := newDiskWorld(0)
		countReplacedBlocks := func() (count uint64) {
			for _, n := range w.nodes {
				stats := n.host.GetStats()
				count += stats.BlocksRebuilt + stats.BlocksReceived
			}
			return count
		}
		result := w.execute(func() {
			w.startCluster()
			w.runDiskTurns(wire.OperationCreate, 0, diskContextTokens)
			w.disk = behavior
			countBefore := countReplacedBlocks()
			w.runDiskTurns(wire.OperationTurn, 3, 1)
			if count := countReplacedBlocks() - countBefore; (count == 0) != (behavior == healthyDisk) {
				t.Errorf("%s disks: %d blocks were recomputed or copied", name, count)
			}
			w.checkLiveness()
		})
		if result.Violation != nil {
			t.Errorf("%s disks: %v", name, result.Violation)
		}
	}
}

// TestIdleBuddyPrefersItsDisk starts new epochs, in which buddies complete their copies again.
func TestIdleBuddyPrefersItsDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(10) {
		w := newDiskWorld(seed)
		result := w.execute(func() {
			w.startCluster()
			w.runDiskTurns(wire.OperationCreate, 0, diskContextTokens)
			drawElement(w, w.nodes...).startDrain(time.Minute, func() {})
			w.runFor(5 * time.Second)
		})
		if count := result.Counts["disk blocks fetched again"]; count > 0 || result.Violation != nil {
			t.Errorf("seed %d: %d blocks on disk were fetched again, violation %v", seed, count, result.Violation)
		}
	}
}
