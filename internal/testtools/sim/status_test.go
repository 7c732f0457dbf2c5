package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// repairCounts sums the fields of host.Stats from which the status derives its warnings.
type repairCounts struct{ Repairing, RepairingIdle, Deferred, Ownerless, StandbyIncomplete int }

func (w *world) sumRepairCounts() (sum repairCounts) {
	for _, n := range w.nodes {
		if !n.isDead {
			stats := n.host.GetStats()
			sum.Repairing += stats.Repairing
			sum.RepairingIdle += stats.RepairingIdle
			sum.Deferred += stats.Deferred
			sum.Ownerless += stats.Ownerless
			sum.StandbyIncomplete += stats.StandbyIncomplete
		}
	}
	return sum
}

// TestIdleSessionCountsSilentReplicas reads the statistics while an idle session still waits for
// its silent replicas, and again after its repair.
func TestIdleSessionCountsSilentReplicas(t *testing.T) {
	t.Parallel()
	const owner, buddy, standby = 0, 1, 2 // indexes into wire.Record.ListMembers
	for name, c := range map[string]struct {
		silentIndexes []int
		expected      repairCounts
	}{
		"owner":             {[]int{owner}, repairCounts{Repairing: 1, RepairingIdle: 1, Deferred: 1, Ownerless: 1}},
		"buddy":             {[]int{buddy}, repairCounts{Repairing: 1, RepairingIdle: 1, Deferred: 1}},
		"standby":           {[]int{standby}, repairCounts{Repairing: 1, RepairingIdle: 1, Deferred: 1, StandbyIncomplete: 1}},
		"owner_and_buddy":   {[]int{owner, buddy}, repairCounts{Repairing: 1, RepairingIdle: 1, Ownerless: 1}},
		"owner_and_standby": {[]int{owner, standby}, repairCounts{Repairing: 1, RepairingIdle: 1, Ownerless: 1}},
		"buddy_and_standby": {[]int{buddy, standby}, repairCounts{Repairing: 1, RepairingIdle: 1, StandbyIncomplete: 1}},
	} {
		w := newSpaciousWorld(0, 6)
		result := w.execute(func() {
			w.startCluster()
			w.startIdleSessions(1)
			record := w.directory.records[formatIdleKey(0)]
			w.faults.count++
			for _, index := range c.silentIndexes {
				(&fault{world: w, target: w.processes[record.ListMembers()[index]].node, duration: time.Hour}).powerOffNode()
			}
			w.runFor(3 * time.Second)
			if actual := w.sumRepairCounts(); actual != c.expected {
				t.Errorf("%s: %+v during the silence, expected %+v", name, actual, c.expected)
			}
			w.runFor(wire.RegistrationTTL)
			if actual := w.sumRepairCounts(); actual != (repairCounts{}) {
				t.Errorf("%s: %+v after the repair, expected zeros", name, actual)
			}
		})
		if result.Violation != nil {
			t.Errorf("%s: %v", name, result.Violation)
		}
	}
}
