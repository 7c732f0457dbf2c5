package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestShortRefusalLosesNoSession lets two of three nodes lose their registrations. Their ports refuse
// connections for only a second, and they return.
func TestShortRefusalLosesNoSession(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		isSilent     bool
		refusalDelay time.Duration
	}{
		{"at the start of a cut", true, 0},
		{"late in a cut", true, 6 * time.Second},
		{"while only the directory is cut off", false, 6 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newSpaciousWorld(0, 3)
			w.mode = modeMultiple
			result := w.execute(func() {
				w.startCluster()
				f := &fault{world: w, duration: 12 * time.Second}
				f.startStreams(6)
				w.faults.count++
				isAffected := func(member *wire.Member) bool {
					return member.Kind == wire.KindNode && member.ID != w.nodes[0].member.ID
				}
				for _, n := range w.nodes[1:] {
					f.addDirectoryFault(n.member.Name, false)
				}
				cutLinks := func(duration time.Duration) {
					(&fault{world: w, duration: duration}).addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool {
						return test.isSilent && (isAffected(from) || isAffected(to))
					}})
					w.runFor(duration)
				}
				cutLinks(test.refusalDelay)
				(&fault{world: w, duration: time.Second}).refuseLinks(func(from, _ *wire.Member) bool { return isAffected(from) })
				w.runFor(time.Second)
				cutLinks(f.duration - test.refusalDelay - time.Second)
				w.waitUntil("call hangs", w.findOpenCall)
				w.waitUntil("no recovery", w.findUnprotectedSession)
			})
			if count := w.countFailedSessions(); result.Violation != nil || count > 0 {
				t.Errorf("%d sessions have failed; violation %v", count, result.Violation)
			}
		})
	}
}

// TestShortRefusalToIdleGatewayLosesNoSession cuts all nodes off for longer than a gateway keeps an unused
// peer. Their ports refuse connections for less than 5 s in total, while a client waits.
func TestShortRefusalToIdleGatewayLosesNoSession(t *testing.T) {
	t.Parallel()
	const cutDuration, refusalDuration = 20 * time.Second, 2 * time.Second
	for _, test := range []struct {
		name         string
		isNewGateway bool
		refusalCount int
	}{
		{"the gateway has forgotten the nodes", false, 1},
		{"the gateway is new", true, 1},
		{"no call waits between two refusals", false, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := newSpaciousWorld(0, 3)
			w.mode = modeMultiple
			result := w.execute(func() {
				w.startCluster()
				w.startIdleSessions(idleSessionCount)
				w.faults.count++
				(&fault{world: w, duration: cutDuration + 20*time.Second}).cutNodesFromDirectory()
				hasNode := func(from, to *wire.Member) bool { return from.Kind == wire.KindNode || to.Kind == wire.KindNode }
				cutLinks := func(duration time.Duration) {
					(&fault{world: w, duration: duration}).addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool { return hasNode(from, to) }})
				}
				cutLinks(cutDuration)
				end := w.now + cutDuration
				if w.runFor(cutDuration / 2); test.isNewGateway {
					w.restartGateways()
				}
				w.runFor(end - w.now)
				for range test.refusalCount {
					(&fault{world: w, duration: refusalDuration}).refuseLinks(hasNode)
					g := w.gateways[0]
					call := w.startCallAt(g, wire.Request{Operation: wire.OperationStatus, Key: formatIdleKey(0)})
					w.runFor(refusalDuration - 100*time.Millisecond)
					g.Close(g.readClock(), call.routerCall)
					call.hasEnded = true
					w.runFor(100 * time.Millisecond)
					cutLinks(6 * time.Second)
					w.runFor(6 * time.Second)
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

// TestEarlierCrashDoesNotDelayProtectionLost crashes two of three nodes, the first so early that
// the survivor has forgotten its refusals.
func TestEarlierCrashDoesNotDelayProtectionLost(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 3)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.crashNodes(w.nodes[0])
		w.runFor(30 * time.Second)
		w.startTurns(1, 20, 1000)
		w.crashNodes(w.nodes[1])
		w.runFor(8 * time.Second)
		requireStreamError(w, wire.CodeProtectionLost)
	})
}
