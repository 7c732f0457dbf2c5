package sim

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// rackAndLinkFaultKinds are the single faults of docs/guarantees.md that TestSeeds does not inject alone.
var rackAndLinkFaultKinds = []faultKind{
	{name: "rack loss", inject: func(f *fault) { f.injectInRack((*fault).powerOffNode) }},
	{name: "rack crash", inject: func(f *fault) { f.injectInRack((*fault).crashNode) }},
	{name: "rack pause", inject: func(f *fault) { f.injectInRack((*fault).pauseNode) }},
	{name: "rack cutoff", inject: (*fault).isolateRack, isExternal: true},
	{name: "lossy link", inject: (*fault).dropLinkPackets, isExternal: true},
	{name: "refusing link", inject: func(f *fault) { f.refuseLinks(f.isTargetLink) }, isExternal: true},
}

func (f *fault) injectInRack(inject func(*fault)) {
	for _, n := range f.nodes {
		if n.member.Rack == f.target.member.Rack {
			f.faults.affectedNames = append(f.faults.affectedNames, n.member.Name)
			inject(&fault{f.world, n, f.other, f.duration})
		}
	}
}

func (f *fault) isolateRack() {
	rack := f.target.member.Rack
	f.cutPackets(func(from, to *wire.Member, _ channel) bool { return from.Rack == rack && to.Rack != rack })
	f.injectInRack(func(f *fault) { f.addDirectoryFault(f.target.member.Name, false) })
}

func (f *fault) isTargetLink(from, to *wire.Member) bool {
	return f.isTarget(from) && to.Name == f.other.member.Name || f.isTarget(to) && from.Name == f.other.member.Name
}

func (f *fault) dropLinkPackets() {
	f.addNetworkFault(networkFault{
		retransmission: drawElement(f.world, 0.05, 0.1, 0.3, 0.5, 0.8),
		matches:        func(from, to *wire.Member, _ channel) bool { return f.isTargetLink(from, to) },
	})
}

// runEachSeed takes the flags of TestSeeds, and runs a tenth as many seeds. prepare configures a seed's
// world, and returns the name of its fault and its script.
func runEachSeed(t *testing.T, prepare func(*world) (faultName string, script func())) {
	first, count := *firstSeed, getSeedCount()/10
	var trace io.Writer
	if *traceSeed >= 0 {
		first, count, trace = uint64(*traceSeed), 1, os.Stdout
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, trace)
			w.isRandom = true
			faultName, script := prepare(w)
			if result := w.execute(script); result.Violation != nil {
				t.Errorf("-trace-seed %d (%s, %s): %v", seed, faultName, result.Scenario, result.Violation)
			}
		})
	}
}

// runWithFault is runScenario with one fault of kind.
func (w *world) runWithFault(kind faultKind) {
	w.startCluster()
	w.startWorkload()
	w.scheduleFault(w.drawOffset(w.activeDuration), kind)
	w.runFor(w.activeDuration)
	w.stopFaults()
	w.checkLiveness()
}

func TestSingleRackAndLinkFaults(t *testing.T) {
	t.Parallel()
	runEachSeed(t, func(w *world) (string, func()) {
		w.mode, w.nodeCount, w.rackCount = modeSingle, 6, 3
		w.keyCount = min(w.keyCount, 5)     // With more, a first token can wait over maxPause for prefills, without a fault.
		w.recoveryTimeout = 3 * time.Minute // A retransmission can arrive 102 s after the fault.
		kind := drawElement(w, rackAndLinkFaultKinds...)
		return kind.name, func() { w.runWithFault(kind) }
	})
}
