package sim

import (
	"fmt"
	"maps"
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

// runLossyRack loses no packets between the two nodes of the rack, so they are each other's
// best candidates.
func runLossyRack(seed uint64, toleratedPause time.Duration) Result {
	w := newSlowLinkWorld(seed, 10)
	w.toleratedPause = toleratedPause
	w.nodeCount = 6
	w.rackCount = 3
	w.config.ScatterWidth = 4
	return w.execute(func() {
		w.startCluster()
		w.startStreams(20)
		rack := w.nodes[0].member.Rack
		crossesUplink := func(from, to *wire.Member, _ channel) bool { return (from.Rack == rack) != (to.Rack == rack) }
		w.faults.count++
		w.network.faults = append(w.network.faults, networkFault{matches: crossesUplink, end: w.now + time.Minute, retransmission: 0.5})
		w.runFor(2 * maxPause)
		records := maps.Clone(w.directory.records)
		w.waitUntil("call hangs", w.findOpenCall)
		for key, record := range records {
			if w.processes[record.Owner].member.Rack == rack {
				w.failCheck("lossy owner", "the owner of %s was in the lossy rack after %v", key, 2*maxPause)
			}
		}
	})
}

func TestLossyRackKeepsNoSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(20) {
		if violation := runLossyRack(seed, 0).Violation; violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}

// TestLossyRackKeepsPauses lists the seeds below 800 that fail. Any change of the protocol can shift their runs.
func TestLossyRackKeepsPauses(t *testing.T) {
	t.Parallel()
	checkKnownSeeds(t, map[uint64]knownSeed{155: {}, 412: {}, 454: {}, 525: {}}, runLossyRack)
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
