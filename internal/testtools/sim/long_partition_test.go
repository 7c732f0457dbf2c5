package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/directoryclient"
	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// cutAllLinks drops all packets between members for duration.
func (w *world) cutAllLinks(duration time.Duration) {
	(&fault{world: w, duration: duration}).addNetworkFault(networkFault{loss: 1, matches: func(_, _ *wire.Member, _ channel) bool { return true }})
}

// TestLongDirectoryPartitionLosesNoSession cuts all nodes off from the directory for longer than
// membership.ReturnTimeout, in which no client sends a request.
func TestLongDirectoryPartitionLosesNoSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const duration = membership.ReturnTimeout + 30*time.Second
	for _, test := range []struct {
		name string
		run  func(w *world)
	}{
		{"no other fault", func(w *world) { w.runFor(duration) }},
		{"gateways start during the partition", func(w *world) {
			w.restartGateways()
			w.requestIdleStatuses(w.gateways[0]) // The refuted swaps supply the nodes' addresses.
			w.runFor(duration)
		}},
		{"nodes are briefly silent at the end", func(w *world) {
			w.runFor(duration)
			w.cutAllLinks(3 * time.Second)
		}},
		{"nodes are silent until the end", func(w *world) {
			w.cutAllLinks(duration)
			w.runFor(duration + 15*time.Second)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			w := newSpaciousWorld(0, 3)
			w.mode = modeMultiple
			requireNoViolation(t, w, func() {
				w.startCluster()
				w.startIdleSessions(idleSessionCount)
				w.faults.count++
				f := &fault{world: w, duration: duration + time.Minute}
				endsAt := w.now + f.duration
				f.cutNodesFromDirectory()
				w.runFor(8 * time.Second)
				test.run(w)
				w.requestIdleStatuses(w.gateways[0])
				w.sweepRecords()
				w.runFor(endsAt - w.now)
				w.waitUntil("no recovery", w.findUnprotectedSession)
			})
			if count := w.countFailedSessions(); count > 0 {
				t.Errorf("%d sessions have failed, expected 0", count)
			}
		})
	}
}

// TestLongDirectoryPartitionLosesNoProtection leaves one node with the directory, and then silences its peers briefly.
func TestLongDirectoryPartitionLosesNoProtection(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 2)
	w.mode = modeMultiple
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(idleSessionCount)
		w.faults.count++
		f := &fault{world: w, duration: membership.ReturnTimeout + time.Minute}
		f.addDirectoryFault(w.nodes[1].member.Name, false)
		w.runFor(membership.ReturnTimeout + 30*time.Second)
		(&fault{world: w, duration: 10 * time.Second}).addNetworkFault(networkFault{loss: 1, matches: func(from, to *wire.Member, _ channel) bool { return isBetweenNodes(from, to) }})
		for index := range idleSessionCount {
			w.startCall(wire.Request{Operation: wire.OperationTurn, Key: formatIdleKey(index), After: 2, MaxTokens: 5})
		}
		w.runFor(30 * time.Second)
		w.waitUntil("no recovery", w.findUnprotectedSession)
	})
	if count := w.countFailedSessions(); count > 0 {
		t.Errorf("%d sessions have failed, expected 0", count)
	}
}

// TestOwnerStopsBeforeItCanCountAsEnded keeps a stream's nodes from the directory, but not from its gateway.
func TestOwnerStopsBeforeItCanCountAsEnded(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	w := newSpaciousWorld(0, 3)
	w.mode, w.config.TokenRate, w.config.AbandonTimeout = modeMultiple, 1, time.Hour
	countEvents := func(duration time.Duration) int {
		before := w.counts["events delivered"]
		w.runFor(duration)
		return w.counts["events delivered"] - before
	}
	var earlyCount, lateCount, resumedCount int
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1000})
		w.runFor(time.Second)
		w.faults.count++
		(&fault{world: w, duration: membership.ReturnTimeout + time.Minute}).cutNodesFromDirectory()
		w.runFor(directoryclient.MaxUnregisteredDuration - time.Minute)
		earlyCount = countEvents(time.Minute)
		w.runFor(2 * wire.RegistrationTTL)
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationRead, Key: "key"})
		lateCount = countEvents(time.Minute)
		w.runFor(time.Minute)
		w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationRead, Key: "key"})
		resumedCount = countEvents(time.Minute)
	})
	if earlyCount == 0 || lateCount != 0 || resumedCount == 0 || w.countFailedSessions() > 0 {
		t.Errorf("clients got %d events before the limit, %d after it and %d after the fault, expected none only after the limit", earlyCount, lateCount, resumedCount)
	}
}

// TestPowerLossDuringDirectoryPartitionIsReported counts membership.ReturnTimeout from the nodes' last answers.
func TestPowerLossDuringDirectoryPartitionIsReported(t *testing.T) {
	t.Parallel()
	w := newSpaciousWorld(0, 3)
	w.mode = modeMultiple
	var earlyCount int
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startIdleSessions(idleSessionCount)
		w.faults.count++
		(&fault{world: w, duration: time.Hour}).cutNodesFromDirectory()
		w.runFor(3 * time.Minute)
		for _, n := range w.nodes {
			n.terminate(true)
		}
		w.runFor(membership.ReturnTimeout - 90*time.Second)
		w.requestIdleStatuses(w.gateways[0])
		w.runFor(90 * time.Second)
		earlyCount = w.countFailedSessions()
		w.requestIdleStatuses(w.gateways[0])
		w.runFor(maxPause)
	})
	if count := w.countFailedSessions(); earlyCount != 0 || count != idleSessionCount {
		t.Errorf("%d sessions have failed before ReturnTimeout and %d after it, expected 0 and %d", earlyCount, count, idleSessionCount)
	}
}
