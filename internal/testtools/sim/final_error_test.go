package sim

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// misleadingFaultKinds make a running node look as if it had ended.
var misleadingFaultKinds = []faultKind{
	{name: "refusing links", inject: (*fault).refuseRandomLinks, isExternal: true},
	{name: "nodes without directory", inject: (*fault).cutNodesFromDirectory, isExternal: true},
	{name: "lagging watches", inject: (*fault).delayRandomWatches, isExternal: true},
	{name: "crash", inject: (*fault).crashNode},
}

// refuseLinks affects both directions of the links that match.
func (f *fault) refuseLinks(matches func(from, to *wire.Member) bool) {
	f.addNetworkFault(networkFault{isRefusing: true, matches: func(from, to *wire.Member, _ channel) bool { return matches(from, to) || matches(to, from) }})
}

func isBetweenNodes(from, to *wire.Member) bool {
	return from.Kind == wire.KindNode && to.Kind == wire.KindNode
}

func (f *fault) refuseRandomLinks() {
	f.refuseLinks(drawElement(f.world, isBetweenNodes,
		func(from, _ *wire.Member) bool { return f.isTarget(from) },
		func(from, _ *wire.Member) bool { return from.Name == f.other.member.Name },
		func(from, to *wire.Member) bool { return f.isTarget(from) && to.Name == f.other.member.Name }))
}

func (f *fault) cutNodesFromDirectory() {
	for _, n := range f.nodes {
		f.addDirectoryFault(n.member.Name, false)
	}
}

func (f *fault) delayWatch(p *process) {
	f.writeTrace("FAULT watch of %s", p.member.Name)
	f.directory.faults = append(f.directory.faults, directoryFault{memberName: p.member.Name, end: f.now + f.duration, isWatchLag: true})
}

func (f *fault) delayRandomWatches() {
	for _, p := range f.listProcesses() {
		if f.drawBool(0.5) {
			f.delayWatch(p)
		}
	}
}

// TestMisleadingFaults takes the flags of TestSeeds, and runs a tenth as many seeds.
func TestMisleadingFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	first, count := *firstSeed, getSeedCount()/10
	var trace io.Writer
	if *traceSeed >= 0 {
		first, count, trace = uint64(*traceSeed), 1, os.Stdout
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, trace)
			w.mode, w.extraFaultKinds = modeMultiple, misleadingFaultKinds
			if result := w.execute(w.runScenario); result.Violation != nil {
				t.Errorf("-trace-seed %d (%s): %v", seed, result.Scenario, result.Violation)
			}
		})
	}
}

const idleSessionCount = 12

func (w *world) requestIdleStatuses(g *gateway) {
	for index := range idleSessionCount {
		w.startCallAt(g, wire.Request{Operation: wire.OperationStatus, Key: formatIdleKey(index)})
	}
}

func (w *world) restartGateways() {
	for _, g := range w.gateways {
		g.crashGateway(false, 0)
	}
	w.runFor(startupDuration)
}

// TestOutdatedViewLosesNoSession has a live copy of every session throughout, and a node that could take another.
func TestOutdatedViewLosesNoSession(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		nodeCount int
		inject    func(f *fault)
	}{
		{"links between registered nodes refuse connections", 2, func(f *fault) {
			f.startStreams(4)
			f.refuseLinks(isBetweenNodes)
		}},
		{"all other nodes look crashed, but no client waits", 4, func(f *fault) {
			survivor := f.nodes[0].member.ID
			for index := range idleSessionCount {
				if record := f.directory.records[formatIdleKey(index)]; !slices.Contains(record.ListMembers(), survivor) {
					f.startCall(wire.Request{Operation: wire.OperationDelete, Key: formatIdleKey(index)})
				}
			}
			f.runFor(time.Second)
			f.refuseLinks(func(from, _ *wire.Member) bool { return from.Kind == wire.KindNode && from.ID != survivor })
			for _, n := range f.nodes[1:] {
				f.addDirectoryFault(n.member.Name, false)
			}
		}},
		{"a firewall refuses all nodes' connections to the gateways and the directory", 3, func(f *fault) {
			f.startStreams(4)
			f.refuseLinks(func(from, to *wire.Member) bool { return from.Kind != to.Kind })
			f.cutNodesFromDirectory()
		}},
		{"gateways start while no node reaches the directory", 4, func(f *fault) {
			f.cutNodesFromDirectory()
			f.runFor(8 * time.Second)
			f.restartGateways()
		}},
		{"a gateway misses a rolling restart", 3, func(f *fault) {
			f.delayWatch(f.gateways[0].process)
			for index, n := range f.nodes {
				n.startDrain(15*time.Second, func() { f.startNode(index) })
				f.runFor(3 * time.Second)
			}
			f.requestIdleStatuses(f.gateways[0])
		}},
		{"the survivor of a crash has missed a restart", 3, func(f *fault) {
			f.startStreams(6)
			f.delayWatch(f.nodes[0].process)
			(&fault{world: f.world, target: f.nodes[1], duration: time.Second}).crashNode()
			f.runFor(500 * time.Millisecond)
			(&fault{world: f.world, target: f.nodes[2], duration: f.duration}).crashNode()
		}},
		{"the survivor of two crashes misses a restart", 3, func(f *fault) {
			(&fault{world: f.world, target: f.nodes[1], duration: 8 * time.Second}).crashNode()
			(&fault{world: f.world, target: f.nodes[2], duration: f.duration}).crashNode()
			f.runFor(7 * time.Second)
			f.delayWatch(f.nodes[0].process)
			f.runFor(2 * time.Second)
			f.requestIdleStatuses(f.gateways[0])
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newSpaciousWorld(0, test.nodeCount)
			w.mode = modeMultiple
			result := w.execute(func() {
				w.startCluster()
				w.startIdleSessions(idleSessionCount)
				w.faults.count++
				f := &fault{world: w, duration: 20 * time.Second}
				test.inject(f)
				for range f.duration / time.Second {
					w.runFor(time.Second)
					w.sweepRecords()
				}
				w.waitUntil("call hangs", w.findOpenCall)
				w.waitUntil("no recovery", w.findUnprotectedSession)
			})
			if count := w.countFailedSessions(); result.Violation != nil || count > 0 {
				t.Errorf("%d sessions have failed; violation %v", count, result.Violation)
			}
		})
	}
}

// TestNewGatewayReportsLoss asks a gateway that has never seen the nodes registered. It must
// report a crash that the directory has recorded at once, and silence only after membership.ReturnTimeout.
func TestNewGatewayReportsLoss(t *testing.T) {
	t.Parallel()
	for _, isPoweredOff := range []bool{false, true} {
		w := newSpaciousWorld(0, 3)
		w.mode = modeMultiple
		var failedCounts []int
		result := w.execute(func() {
			w.startCluster()
			w.startIdleSessions(idleSessionCount)
			w.faults.count++
			for _, n := range w.nodes {
				n.terminate(isPoweredOff)
			}
			w.runFor(8 * time.Second)
			w.restartGateways()
			for range 2 {
				w.requestIdleStatuses(w.gateways[0])
				w.runFor(maxPause)
				failedCounts = append(failedCounts, w.countFailedSessions())
				w.runFor(wire.RegistrationTTL + 2*time.Second - maxPause)
				failedCounts = append(failedCounts, w.countFailedSessions())
				w.runFor(membership.ReturnTimeout)
				w.gateways[1].crashGateway(false, 0) // a change of the membership removes expired entries
				w.runFor(startupDuration)
			}
		})
		expected := []int{idleSessionCount, idleSessionCount, idleSessionCount, idleSessionCount}
		if isPoweredOff {
			expected[0], expected[1] = 0, 0
		}
		if result.Violation != nil || !slices.Equal(failedCounts, expected) {
			t.Errorf("isPoweredOff %t: %v sessions have failed, expected %v; violation %v", isPoweredOff, failedCounts, expected, result.Violation)
		}
	}
}

// TestIdleSessionsSurviveTwoCrashesInFullCluster lets running turns take all memory that remains.
func TestIdleSessionsSurviveTwoCrashesInFullCluster(t *testing.T) {
	t.Parallel()
	const sessionCount = 100
	w := newSpaciousWorld(0, 5)
	w.mode, w.isConstrained = modeMultiple, true
	w.config.MemoryBytes, w.config.DiskBytes, w.minPadding = 600*nominalBlockSize, 0, 3*nominalBlockSize
	result := w.execute(func() {
		w.startCluster()
		w.startIdleSessions(sessionCount)
		w.minPadding = 0
		for index := range 100 {
			input := bytes.Repeat(fmt.Appendf(nil, "%4d", index), 600)
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint("key-", index), Model: fake.Model, Input: input, MaxTokens: 120})
			w.runFor(10 * time.Millisecond)
		}
		w.runFor(5 * time.Second)
		w.faults.count++
		w.nodes[0].terminate(false)
		w.nodes[1].terminate(false)
		w.waitUntil("call hangs", w.findOpenCall)
		w.runFor(5 * time.Second)
		w.sweepRecords()
		w.waitUntil("call hangs", w.findOpenCall)
	})
	failures := map[wire.Code]int{}
	for index := range sessionCount {
		failures[w.directory.records[formatIdleKey(index)].Failure]++
	}
	if result.Violation != nil || failures[wire.CodeOK] != sessionCount {
		t.Errorf("the idle sessions have the failures %v; violation %v", failures, result.Violation)
	}
}
