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
					if w.directory.records[key].UID != 0 {
						protectedKeys = append(protectedKeys, key)
					}
				}
				oldest := w.directory.records[protectedKeys[0]]
				victims := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !hasOwnerOrBuddy(&oldest, n.member.ID) })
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
				t.Errorf("of %d idle sessions, %v have failed; violation %v", len(protectedKeys), lostKeys, result.Violation)
			}
		})
	}
}

// TestStandbyKeepsTheLogOfASilentOwner cuts the link between the two for longer than a spare would wait,
// while no swap can drop the standby. The other two members then crash.
func TestStandbyKeepsTheLogOfASilentOwner(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 5)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(1)
		w.runFor(2 * time.Second)
		key, getNode := formatIdleKey(0), func(id wire.MemberID) *node { return w.processes[id].node }
		record := w.directory.records[key]
		f := &fault{world: w, target: getNode(record.Owner), other: getNode(record.Buddies[1]).process, duration: 15 * time.Second}
		w.faults.count++
		f.addDirectoryFault("", false)
		f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool { return f.isTargetLink(from, to) }})
		w.runFor(f.duration - time.Second)
		w.crashNodes(f.target, getNode(record.Buddies[0]))
		w.runFor(15 * time.Second)
		w.sweepRecords()
		w.runFor(5 * time.Second)
		if next := w.directory.records[key]; next.Owner != record.Buddies[1] {
			t.Errorf("the record is %+v, expected the standby of %+v as its owner", next, record)
		}
	})
}
