package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestFailoversEvictNoLastLog cuts the power of two nodes whose running turns then fill the
// standbys' memory, before those suspect the members of their idle sessions.
func TestFailoversEvictNoLastLog(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const sessionCount = 300
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newSpaciousWorld(seed, 8)
			w.mode, w.isConstrained = modeMultiple, true
			w.config.MemoryBytes, w.config.DiskBytes, w.minPadding = 600*nominalBlockSize, 0, 6*nominalBlockSize
			var protectedKeys []string
			result := w.execute(func() {
				w.startCluster()
				w.startIdleSessions(sessionCount)
				w.minPadding = 0
				for index := range 100 {
					input := bytes.Repeat(fmt.Appendf(nil, "%4d", index), 600)
					w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint("key-", index), Model: fake.Model, Input: input, MaxTokens: 120})
					w.runFor(10 * time.Millisecond)
				}
				w.runFor(time.Second)
				w.faults.count++
				for index := range sessionCount {
					key := formatIdleKey(index)
					if w.directory.records[key].Standby != 0 {
						protectedKeys = append(protectedKeys, key)
					}
				}
				oldest := w.directory.records[protectedKeys[0]]
				victims := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !oldest.HasMember(n.member.ID) })
				for _, n := range victims {
					n.terminate(true)
				}
				w.runFor(2 * time.Second)
				for _, n := range victims {
					n.isPoweredOff = false
				}
				w.waitUntil("call hangs", w.findOpenCall)
				for range 10 {
					w.runFor(time.Second)
					w.sweepRecords()
				}
				w.waitUntil("call hangs", w.findOpenCall)
			})
			lostKeys := slices.DeleteFunc(slices.Clone(protectedKeys), func(key string) bool { return w.directory.records[key].Failure == "" })
			if result.Violation != nil || len(lostKeys) > 0 || len(protectedKeys) < sessionCount/3 {
				t.Errorf("of %d idle sessions with a standby, %v have failed; violation %v", len(protectedKeys), lostKeys, result.Violation)
			}
		})
	}
}

// TestStandbysThatFitRemain grows the logs of idle sessions until not all their third copies fit.
func TestStandbysThatFitRemain(t *testing.T) {
	t.Parallel()
	const sessionCount, nodeCount = 60, 4
	w := newSpaciousWorld(0, nodeCount)
	w.mode, w.isConstrained = modeMultiple, true
	w.config.MemoryBytes, w.config.DiskBytes = 300*nominalBlockSize, 0
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(sessionCount)
		w.minPadding = nominalBlockSize / 4
		getMemberShare := func() (share float64) {
			for _, n := range w.nodes {
				share += float64(n.host.GetStats().ReservedBytes) / float64(nodeCount*w.config.MemoryBytes)
			}
			return share
		}
		for round := 0; getMemberShare() < 0.65; round++ {
			if round == 100 {
				w.failCheck("test setup", "the members' logs take only %.2f of the memory", getMemberShare())
			}
			for index := range sessionCount {
				key := formatIdleKey(index)
				summary, _ := w.processes[w.directory.records[key].Owner].node.host.GetSession(key)
				w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationTurn, Key: key, After: summary.LastEventID, MaxTokens: 1})
				w.runFor(10 * time.Millisecond)
			}
			w.runFor(time.Second)
		}
		w.runFor(15 * time.Second)
		standbyCount, memberShare := 0, getMemberShare()
		for _, n := range w.nodes {
			standbyCount += n.host.GetStats().StandbyCount
		}
		if fittingCount := int(sessionCount * (31.0/32 - memberShare) / (memberShare / 2)); standbyCount < fittingCount*9/10 {
			t.Errorf("%d sessions have a standby, expected nine tenths of the %d that fit", standbyCount, fittingCount)
		}
	})
}
