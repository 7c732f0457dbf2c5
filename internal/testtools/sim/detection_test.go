package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// startStreams creates count sessions and returns their records.
func (w *world) startStreams(count int) (records []wire.Record) {
	for index := range count {
		request := wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint("key-", index), Model: fake.Model, MaxTokens: 200}
		w.startCallAt(w.gateways[index%w.gatewayCount], request)
	}
	w.runFor(2 * time.Second)
	for index := range count {
		records = append(records, w.directory.records[fmt.Sprint("key-", index)])
	}
	return records
}

// TestSplitWithBridge divides the members into two sides, which only one node joins.
// No client may wait for 3 s.
func TestSplitWithBridge(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(20) {
		w := newSlowLinkWorld(seed, 10)
		w.nodeCount, w.rackCount, w.gatewayCount = 9, 9, 2
		w.config.ScatterWidth = 8
		result := w.execute(func() {
			w.startCluster()
			w.startStreams(20)
			sides := map[wire.MemberID]int{w.gateways[0].member.ID: -1, w.gateways[1].member.ID: 1}
			for index, n := range w.nodes[1:] {
				sides[n.member.ID] = index%2*2 - 1
			}
			crossesSides := func(from, to *wire.Member, _ channel) bool { return sides[from.ID]*sides[to.ID] < 0 }
			w.faults.count++
			w.network.faults = append(w.network.faults, networkFault{matches: crossesSides, end: w.now + time.Minute, loss: 1})
			w.runFor(2 * maxPause)
		})
		if result.Violation != nil || len(w.listOpenCalls()) != 20 {
			t.Errorf("seed %d: %d open streams, and violation %v", seed, len(w.listOpenCalls()), result.Violation)
		}
	}
}

// TestSlowPathIsAvoided delays only the path between the gateway and one node, which
// therefore stays ready.
func TestSlowPathIsAvoided(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	w.gatewayCount = 1
	result := w.execute(func() {
		w.startCluster()
		slowID := w.nodes[0].member.ID
		isSlowPath := func(from, to *wire.Member, _ channel) bool { return from.ID == slowID && to.Kind == wire.KindGateway }
		w.faults.count++
		w.network.faults = append(w.network.faults, networkFault{matches: isSlowPath, end: w.now + time.Minute, maxDelay: 400 * time.Millisecond})
		w.runFor(10 * time.Second)
		for _, record := range w.startStreams(20) {
			// The other nodes reach it well, so they may move sessions there in a later epoch.
			if !record.Exists() || record.Epoch == 1 && record.Owner == slowID {
				t.Errorf("record is %+v, expected a first owner other than %d", record, slowID)
			}
		}
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// TestReplacedOwnerReportsNoUsage deletes sessions while their former owner is cut off.
func TestReplacedOwnerReportsNoUsage(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	result := w.execute(func() {
		w.startCluster()
		ownerID := w.startStreams(20)[0].Owner
		involvesOwner := func(from, to *wire.Member, _ channel) bool { return from.ID == ownerID || to.ID == ownerID }
		w.faults.count++
		w.network.faults = append(w.network.faults, networkFault{matches: involvesOwner, end: w.now + 4*time.Second, loss: 1})
		w.runFor(2 * time.Second)
		for index := range 20 {
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: fmt.Sprint("key-", index)})
		}
		w.runFor(10 * time.Second)
	})
	recordCount := w.counts["event turn_finished "]
	if result.Violation != nil || recordCount != 20 {
		t.Errorf("%d usage records, expected 20; violation %v", recordCount, result.Violation)
	}
}

// TestDeletedTurnIsBilledDespiteCrash crashes an owner before it learns that its deletion has succeeded.
func TestDeletedTurnIsBilledDespiteCrash(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	result := w.execute(func() {
		w.startCluster()
		owner := w.processes[w.startStreams(1)[0].Owner].node
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationDelete, Key: "key-0"})
		for w.directory.records["key-0"].UID != 0 {
			w.runFor(time.Microsecond)
		}
		w.faults.count++
		owner.terminate(false)
		w.runFor(10 * time.Second)
	})
	recordCount := w.counts["event turn_finished "]
	if result.Violation != nil || recordCount != 1 {
		t.Errorf("%d usage records, expected 1; violation %v", recordCount, result.Violation)
	}
}
