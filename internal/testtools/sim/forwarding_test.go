package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// forwarderFaultKinds hit a gateway that has no client, so no stream may end or pause for long.
var forwarderFaultKinds = []faultKind{
	{name: "forwarder crash", inject: func(f *fault) { f.getForwarder().crashGateway(false, f.duration) }},
	{name: "forwarder power loss", inject: func(f *fault) { f.getForwarder().crashGateway(true, f.duration) }},
	{name: "forwarder pause", inject: func(f *fault) { f.getForwarder().pauseFor(f.duration) }},
	{name: "all forwarders pause", inject: func(f *fault) {
		for _, forwarder := range f.gateways[f.gatewayCount:] {
			forwarder.pauseFor(f.duration)
		}
	}},
	{name: "owner and forwarder crash", inject: func(f *fault) {
		f.crashNode()
		f.getForwarder().crashGateway(false, f.duration)
	}},
	{name: "owner and forwarder power loss", inject: func(f *fault) {
		f.powerOffNode()
		f.getForwarder().crashGateway(true, f.duration)
	}},
	{name: "forwarder cut from nodes", inject: func(f *fault) {
		f.cutForwarder(func(member *wire.Member) bool { return member.Kind == wire.KindNode })
	}, isExternal: true},
	{name: "forwarder cut from one node", inject: func(f *fault) { f.cutForwarder(f.isTarget) }, isExternal: true},
	{name: "forwarder cut from gateways", inject: func(f *fault) {
		f.cutForwarder(func(member *wire.Member) bool { return member.Kind == wire.KindGateway })
	}, isExternal: true},
	{name: "slow forwarder", inject: func(f *fault) {
		name := f.getForwarder().member.Name
		f.addNetworkFault(networkFault{maxDelay: f.drawDuration(50*time.Millisecond, 3*time.Second), matches: func(from, to *wire.Member, _ channel) bool {
			return from.Name == name || to.Name == name
		}})
	}, isExternal: true},
}

// getForwarder returns the first candidate of gateway-0.
func (w *world) getForwarder() *gateway { return w.gateways[w.gatewayCount] }

func (f *fault) cutForwarder(matches func(*wire.Member) bool) {
	name := f.getForwarder().member.Name
	f.cutPackets(func(from, to *wire.Member, _ channel) bool { return from.Name == name && matches(to) })
}

func (w *world) countForwardedFrames() (count uint64) {
	for _, p := range w.processes {
		if g, isGateway := p.machine.(*gateway); isGateway {
			count += g.GetStats().FramesForwarded
		}
	}
	return count
}

func TestForwardedSeeds(t *testing.T) {
	t.Parallel()
	runEachSeed(t, func(w *world) (string, func()) {
		w.forwarderCount, w.extraFaultKinds = w.drawInt(1, 3), forwarderFaultKinds[:w.drawInt(0, len(forwarderFaultKinds))]
		return "any fault", func() {
			w.runScenario()
			if w.countForwardedFrames() == 0 && w.mode != modeMultiple {
				w.failCheck("setup", "no frame was forwarded")
			}
		}
	})
}

func TestForwarderFaultCostsOnlyPause(t *testing.T) {
	t.Parallel()
	runEachSeed(t, func(w *world) (string, func()) {
		w.forwarderCount, w.mode = w.drawInt(1, 3), modeSingle
		w.keyCount = min(w.keyCount, 5) // With more, a first token can wait over maxPause for prefills, without a fault.
		kind := drawElement(w, forwarderFaultKinds...)
		if kind.name == "slow forwarder" {
			w.forwarderCount = max(w.forwarderCount, 2) // as in every cell
		}
		return kind.name, func() { w.runWithFault(kind) }
	})
}

// The second forwarder must take over: direct connections would multiply the packets.
func TestStreamsMoveToNextForwarderAndBack(t *testing.T) {
	t.Parallel()
	// The tokens are 100 ms apart.
	maxPauses := map[string]time.Duration{"crash": 200 * time.Millisecond, "pause": 500 * time.Millisecond, "cut from nodes": 800 * time.Millisecond}
	for _, kind := range forwarderFaultKinds {
		maxPause, isListed := maxPauses[strings.TrimPrefix(kind.name, "forwarder ")]
		if !isListed {
			continue
		}
		w := newSpaciousWorld(1, 4)
		w.gatewayCount, w.forwarderCount, w.networkDelay = 1, 2, 200*time.Microsecond
		requireForwarder := func(index int) {
			before := w.gateways[index].GetStats().FramesForwarded
			if w.runFor(time.Second); w.gateways[index].GetStats().FramesForwarded-before < 30 {
				w.failCheck("path", "gateway-%d does not carry the streams", index)
			}
		}
		result := w.execute(func() {
			w.startCluster()
			w.startStreams(4)
			requireForwarder(1)
			w.faults.count++
			kind.inject(&fault{world: w, duration: 4 * time.Second})
			w.runFor(2 * time.Second)
			requireForwarder(2)
			w.runFor(9 * time.Second)
			requireForwarder(1)
		})
		if result.Violation != nil || w.longestPause > maxPause {
			t.Errorf("%s: the longest pause is %v, expected at most %v: %v", kind.name, w.longestPause, maxPause, result.Violation)
		}
	}
}

// A round trip through a forwarder exceeds a step, which must not look like a lasting backlog.
func TestFlowControlEndsBehindForwarder(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(1, 4)
	w.gatewayCount, w.forwarderCount, w.networkDelay, w.config.TokenRate = 1, 1, 3*time.Millisecond, 40
	var trace strings.Builder
	result := w.execute(func() {
		w.startCluster()
		w.startCall(wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1000})
		w.runFor(time.Second)
		w.gateways[0].pauseFor(400 * time.Millisecond)
		w.runFor(7 * time.Second)
		w.trace = &trace
		w.runFor(2 * time.Second)
	})
	if count := strings.Count(trace.String(), " Events{"); result.Violation != nil || count < 76 {
		t.Errorf("%d messages carry 80 tokens long after a stall, expected one for each: %v", count, result.Violation)
	}
}

// starveGateway makes g report an overload for duration.
func (w *world) starveGateway(g *gateway, duration time.Duration) {
	for offset := time.Duration(0); offset < duration; offset += 50 * time.Millisecond {
		g.scheduleInput(offset, localSource, func(clock.Monotonic) { g.RecordSchedulingDelay(time.Second) })
	}
}

func TestOverloadedForwarderIsAvoided(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(1, 4)
	w.gatewayCount, w.forwarderCount = 1, 2
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startStreams(4)
		w.starveGateway(w.getForwarder(), 5*time.Second)
		w.runFor(3 * time.Second)
		before := w.gateways[2].GetStats().FramesForwarded
		if w.runFor(time.Second); w.gateways[2].GetStats().FramesForwarded-before < 30 {
			t.Error("the streams have stayed on the overloaded forwarder")
		}
	})
}

// Direct connections would cost a gateway that lacks CPU even more.
func TestStarvedGatewayKeepsItsForwarder(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(1, 4)
	w.gatewayCount, w.forwarderCount = 1, 2
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startStreams(4)
		starved := w.gateways[0]
		w.starveGateway(starved, 6*time.Second)
		w.runFor(2 * time.Second)
		w.faults.count++
		f := &fault{world: w, duration: 1500 * time.Millisecond}
		f.addNetworkFault(networkFault{isStalled: true, matches: func(_, to *wire.Member, _ channel) bool { return to.ID == starved.member.ID }})
		if w.runFor(f.duration); starved.GetStats().ForwardedCells != 1 {
			t.Error("the gateway uses direct connections")
		}
	})
}
