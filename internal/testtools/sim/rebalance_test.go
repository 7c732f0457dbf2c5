package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

var loadedFleetSpec = workload.Spec{PromptTokens: 500, MaxTokens: 2000, TurnCount: 1, TenantCount: 1}

// runLoadedFleet runs script on a fleet whose nodes generate streamCount short streams each,
// in 48 slots.
func runLoadedFleet(t *testing.T, f *fleet, streamCount int, script func()) {
	f.config.MaxStreams = 48
	f.config.TokenRate = 2
	result := f.execute(func() {
		f.startCluster()
		f.startSessions(loadedFleetSpec, f.nodeCount*streamCount, 3)
		script()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	for _, violation := range f.checkSample() {
		t.Error(violation)
	}
}

// findNode returns an error that describes a node whose statistics match, or nil.
func (w *world) findNode(matches func(host.Stats) bool) error {
	for _, n := range w.nodes {
		if n.isDead {
			continue
		}
		if stats := n.host.GetStats(); matches(stats) {
			stats.Counters = telemetry.Counters{}
			return errors.New(formatText("%s has %v", n.member.Name, stats))
		}
	}
	return nil
}

func TestReturningRackRestoresTakeoverReserve(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkReturningRack(t, seed) })
	}
}

func checkReturningRack(t *testing.T, seed uint64) {
	const streamCount = 37
	f := newFleet(seed, 16, 8)
	runLoadedFleet(t, f, streamCount, func() {
		f.measureFault((*fault).powerOffNode, f.nodes[0], f.nodes[8])
		if f.findNode(func(stats host.Stats) bool { return stats.Headroom < 0 }) == nil {
			f.failCheck("test setup", "14 nodes have a reserve for the streams of 16")
		}
		f.runFor(faultInterval)
		f.waitUntil("no recovery", func() error {
			return f.findNode(func(stats host.Stats) bool { return stats.Headroom < 0 })
		})
	})
}

func TestOverloadedSuccessorsHandOverAtOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFleet(0, 16, 8)
	// With two partners, a successor inherits more than its reserve while others have free slots.
	f.config.ScatterWidth = 2
	countFreeSlots := func(id wire.MemberID) int {
		return f.config.MaxStreams - f.processes[id].node.host.GetStats().Generating
	}
	runLoadedFleet(t, f, 27, func() {
		for range 4 {
			f.scheduleEvent(500*time.Millisecond, func() {
				for key, record := range f.directory.records {
					if countFreeSlots(record.Owner) < 0 && countFreeSlots(record.Buddies[0]) > 0 {
						f.failCheck("overload", "the owner of %s lacks a slot, and its buddy has one", key)
					}
				}
			})
			f.measureFault((*fault).crashNode, f.processes[f.directory.records["0"].Owner].node)
		}
		if f.counts["event reconfigured overload"] == 0 {
			f.failCheck("test setup", "no successor was overloaded")
		}
	})
}

func TestRestartedNodeFillsWithNewSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const streamCount = 25
	f := newFleet(0, 30, 10)
	// As in a large fleet, most of a node's partners do not have it as a partner.
	f.config.ScatterWidth = 8
	runLoadedFleet(t, f, streamCount, func() {
		f.faults.count++
		f.mode = modePlanned
		(&fault{world: f.world, target: f.nodes[0], duration: 15 * time.Second}).drainNode()
		f.runFor(5 * time.Second)
		if count := f.nodes[0].host.GetStats().Owned; count > 0 {
			f.failCheck("needless move", "%d sessions have moved to the restarted node", count)
		}
		// A gateway takes the emptier of two nodes, so an empty one gets about twice the even share.
		const newCount = 300
		for index := range newCount {
			f.startStream(f.nodeCount*streamCount+index, loadedFleetSpec.PlanSession(f.random))
			f.runFor(20 * time.Millisecond)
		}
		if count := f.nodes[0].host.GetStats().Owned; count <= newCount/f.nodeCount {
			f.failCheck("uneven load", "the restarted node owns %d of %d new sessions", count, newCount)
		}
	})
}

func TestStandbysMoveToReturningRack(t *testing.T) {
	t.Parallel()
	f := newFleet(0, 6, 3)
	findSharedRack := func() error {
		racks := map[string]string{}
		for _, n := range f.nodes {
			racks[n.member.Name] = n.member.Rack
		}
		for key, record := range f.directory.records {
			s, _ := f.processes[record.Owner].node.host.GetSession(key)
			if s.CompleteCopies < 3 || racks[s.Standby] == racks[s.Owner] || racks[s.Standby] == racks[s.Buddies[0]] {
				return fmt.Errorf("%s lacks complete copies on three racks: %+v", key, s)
			}
		}
		return nil
	}
	runLoadedFleet(t, f, 20, func() {
		f.measureFault((*fault).powerOffNode, f.listRackNodes("rack-0")...)
		if findSharedRack() == nil {
			f.failCheck("test setup", "three racks have copies while one is powered off")
		}
		f.waitUntil("no recovery", findSharedRack)
	})
}
