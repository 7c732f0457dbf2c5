package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestLostSessionStaysLost cuts a pair off until one gateway, whose connections a firewall refuses,
// has declared its session lost. The pair then reaches another gateway, which remembers the record, but not the directory.
func TestLostSessionStaysLost(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	w.mode = modeMultiple
	w.nodeCount = 2 // a standby would take over
	result := w.execute(func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
		w.runFor(time.Second)
		f, record := &fault{world: w, duration: 15 * time.Second}, w.directory.records["key"]
		w.faults.count++
		for _, id := range record.ListMembers() {
			f.addDirectoryFault(w.processes[id].member.Name, false)
		}
		f.duration = 8 * time.Second
		f.addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
			return record.HasMember(from.ID) != record.HasMember(to.ID)
		}})
		for _, id := range record.ListMembers() {
			w.processes[id].hasExitReport = true // It stands for ten minutes of silence.
			for delay := time.Duration(0); delay <= 6200*time.Millisecond; delay += 200 * time.Millisecond {
				w.gateways[1].scheduleInput(delay, localSource, func(now clock.Monotonic) { w.gateways[1].HandleRefused(now, id) })
			}
		}
		w.runFor(6 * time.Second)
		for _, g := range []*gateway{w.gateways[1], w.gateways[0]} {
			w.startCallAt(g, wire.Request{Operation: wire.OperationStatus, Key: "key"})
			w.runFor(maxPause)
		}
	})
	if count := w.counts["reply "+string(wire.CodeSessionLost)]; result.Violation != nil || count != 2 {
		t.Errorf("%d of 2 replies are session_lost, violation %v", count, result.Violation)
	}
}
