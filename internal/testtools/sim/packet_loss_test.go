package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// addPacketLoss makes TCP retransmit a share of the packets that n sends, or that it receives.
func (w *world) addPacketLoss(n *node, share float64, isOutgoing bool) {
	matches := func(from, to *wire.Member, _ channel) bool {
		if isOutgoing {
			return from.ID == n.member.ID
		}
		return to.ID == n.member.ID
	}
	w.faults.count++
	w.network.faults = append(w.network.faults, networkFault{matches: matches, end: w.now + time.Minute, retransmission: share})
}

// TestLossyNodeIsReplaced also stalls the node's connection to the directory, so that
// it can complete no handover, create or delete.
func TestLossyNodeIsReplaced(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, share := range []float64{0.05, 0.1, 0.2, 0.3, 0.5, 0.8} {
		for seed := range uint64(10) {
			w := newSlowLinkWorld(seed, 10)
			result := w.execute(func() {
				w.startCluster()
				w.startStreams(20)
				lossy := w.nodes[0]
				w.addPacketLoss(lossy, share, seed%2 == 0)
				w.directory.faults = append(w.directory.faults, directoryFault{memberName: lossy.member.Name, end: w.now + time.Minute})
				for index := range 10 {
					w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: fmt.Sprint("key-", index)})
					w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint("new-", index), Model: fake.Model, MaxTokens: 200})
				}
				w.runFor(2 * time.Second)
				for key, record := range w.directory.records {
					if record.Owner == lossy.member.ID {
						t.Errorf("share %v, seed %d: the lossy node owns %s after 2 s", share, seed, key)
					}
				}
				w.runFor(maxPause)
			})
			if result.Violation != nil || len(w.listOpenCalls()) != 20 {
				t.Errorf("share %v, seed %d: %d open calls, expected 20; violation %v", share, seed, len(w.listOpenCalls()), result.Violation)
			}
		}
	}
}

// TestLossyOwnerContinuesWithoutDirectory expects the buddies to abandon their takeovers.
func TestLossyOwnerContinuesWithoutDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(10) {
		w := newSlowLinkWorld(seed, 10)
		result := w.execute(func() {
			w.startCluster()
			w.startStreams(12)
			w.addPacketLoss(w.nodes[0], 0.05, true)
			w.directory.faults = append(w.directory.faults, directoryFault{end: w.now + time.Minute})
			w.runFor(4 * maxPause)
		})
		if result.Violation != nil || len(w.listOpenCalls()) != 12 {
			t.Errorf("seed %d: %d open streams, expected 12; violation %v", seed, len(w.listOpenCalls()), result.Violation)
		}
	}
}

func newLossyRackWorld(seed uint64, rackCount int) *world {
	w := newSlowLinkWorld(seed, 10)
	w.nodeCount, w.rackCount, w.config.ScatterWidth = 6, rackCount, 4
	return w
}

// startLossyRack starts streams, and then loses packets on the uplink of the rack that it returns. It loses
// none between the nodes of that rack, so they are each other's best candidates.
func (w *world) startLossyRack() (rack string) {
	w.startCluster()
	w.startStreams(20)
	rack = w.nodes[0].member.Rack
	crossesUplink := func(from, to *wire.Member, _ channel) bool { return (from.Rack == rack) != (to.Rack == rack) }
	w.faults.count++
	w.network.faults = append(w.network.faults, networkFault{matches: crossesUplink, end: w.now + time.Minute, retransmission: 0.5})
	return rack
}

// requireRackLosesSessions expects no owner in rack after 2*maxPause, and then waits for the streams' ends.
func (w *world) requireRackLosesSessions(rack string) {
	w.runFor(2 * maxPause)
	for key, record := range w.directory.records {
		if w.processes[record.Owner].member.Rack == rack {
			w.failCheck("lossy owner", "the owner of %s is in the lossy rack", key)
		}
	}
	w.waitUntil("call hangs", w.findOpenCall)
}

// TestLossyRackKeepsNoSession includes two racks, whose nodes differ only in their paths to the gateways.
func TestLossyRackKeepsNoSession(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](2, 20) {
		for _, rackCount := range []int{2, 3} {
			w := newLossyRackWorld(seed, rackCount)
			if result := w.execute(func() { w.requireRackLosesSessions(w.startLossyRack()) }); result.Violation != nil {
				t.Errorf("seed %d, %d racks: %v", seed, rackCount, result.Violation)
			}
		}
	}
}

// TestLossyRackAwaitsSlowerMembers stalls the other nodes, so that those of the lossy rack propose first.
func TestLossyRackAwaitsSlowerMembers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newLossyRackWorld(seed, 3)
		requireNoViolation(t, w, func() {
			rack := w.startLossyRack()
			for _, n := range w.nodes {
				if n.member.Rack != rack {
					n.pauseFor(2 * time.Second)
				}
			}
			w.mode = modeMultiple
			w.requireRackLosesSessions(rack)
		})
	}
}

// TestLossyRackKeepsPauses has a rare seed of two racks. Any change of the protocol can shift its run.
func TestLossyRackKeepsPauses(t *testing.T) {
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{
		20352: {},
		20367: {},
		20418: {},
		20024: {toleratedPause: 6100 * time.Millisecond, violation: "^lossy owner "},
	}, func(seed uint64, toleratedPause time.Duration) Result {
		w := newLossyRackWorld(seed, 2)
		w.toleratedPause = toleratedPause
		return w.execute(func() { w.requireRackLosesSessions(w.startLossyRack()) })
	})
}

// TestDeleteAvoidsLossyDirectoryPath lets half of the owner's directory requests time out.
func TestDeleteAvoidsLossyDirectoryPath(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newSlowLinkWorld(seed, 10)
		result := w.execute(func() {
			w.startCluster()
			w.startStreams(20)
			w.faults.count++
			w.directory.faults = append(w.directory.faults, directoryFault{memberName: w.nodes[0].member.Name, end: w.now + time.Minute, isPartial: true})
			for index := range 20 {
				w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: fmt.Sprint("key-", index)})
			}
			w.runFor(directoryTimeout * 3 / 2)
		})
		if result.Violation != nil || len(w.listOpenCalls()) > 0 {
			t.Errorf("seed %d: %d open calls, expected 0; violation %v", seed, len(w.listOpenCalls()), result.Violation)
		}
	}
}
