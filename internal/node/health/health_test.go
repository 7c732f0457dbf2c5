package health

import (
	"errors"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// fixture is a Monitor of a node that is ready.
type fixture struct {
	*Monitor
	now         clock.Time
	observation Observation
}

func newFixture() *fixture {
	f := &fixture{
		Monitor: NewMonitor(1, func(telemetry.Event) {}),
		now:     clock.Time{Monotonic: clock.Monotonic(time.Hour), Running: clock.Running(time.Hour)},
		observation: Observation{
			Peers: peers.Counts{Partners: 16, ReachablePartners: 16}, IsEngineHealthy: true, ReachesDirectory: true, PartnerReachesDirectory: true,
		},
	}
	f.advanceClock(0)
	return f
}

func (f *fixture) advanceClock(duration time.Duration) Status {
	f.now = clock.Time{Monotonic: f.now.Monotonic.Add(duration), Running: f.now.Running.Add(duration)}
	f.Update(f.now, &f.observation)
	return f.GetStatus()
}

func TestEvacuationReasons(t *testing.T) {
	const unhealthyFlags = wire.LoadDraining | wire.LoadUnhealthy
	for name, test := range map[string]struct {
		change   func(*Observation)
		expected Status
	}{
		"healthy":           {func(*Observation) {}, Status{Flags: wire.LoadReady}},
		"no partner":        {func(o *Observation) { o.Peers.ReachablePartners = 0 }, Status{}},
		"failed engine":     {func(o *Observation) { o.EngineErr = errors.New("stuck") }, Status{Evacuation: planner.ReasonEngine, Flags: unhealthyFlags}},
		"slow network":      {func(o *Observation) { o.IsNetworkDegraded = true }, Status{Evacuation: planner.ReasonUnhealthy, Flags: unhealthyFlags | wire.LoadDegraded}},
		"one stalled peer":  {func(o *Observation) { o.Peers.Stalled = 1 }, Status{Flags: wire.LoadReady}},
		"two stalled peers": {func(o *Observation) { o.Peers.Stalled = 2 }, Status{Evacuation: planner.ReasonUnhealthy, Flags: unhealthyFlags}},
		"cut from etcd":     {func(o *Observation) { o.ReachesDirectory = false }, Status{Evacuation: planner.ReasonUnhealthy, Flags: unhealthyFlags}},
		"outage of etcd":    {func(o *Observation) { o.ReachesDirectory, o.PartnerReachesDirectory = false, false }, Status{Flags: wire.LoadLacksDirectory}},
	} {
		f := newFixture()
		test.change(&f.observation)
		if actual := f.advanceClock(isolationTimeout); actual != test.expected {
			t.Errorf("%s: the status is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestLeavingPartnersSuppressOnlyNetworkEvacuations(t *testing.T) {
	f := newFixture()
	f.observation.IsNetworkDegraded = true
	f.observation.Peers.DrainingPartners = 3
	f.advanceClock(0)
	f.observation.Peers.DrainingPartners = 0
	if reason := f.advanceClock(suppressionDuration / 2).Evacuation; reason != "" {
		t.Errorf("the reason is %q during the suppression, expected none", reason)
	}
	f.observation.EngineErr = errors.New("stuck")
	if reason := f.advanceClock(0).Evacuation; reason != planner.ReasonEngine {
		t.Errorf("the reason is %q after the engine's failure, expected %q", reason, planner.ReasonEngine)
	}
	f.observation.EngineErr = nil
	if reason := f.advanceClock(suppressionDuration / 2).Evacuation; reason != planner.ReasonUnhealthy {
		t.Errorf("the reason is %q after the suppression, expected %q", reason, planner.ReasonUnhealthy)
	}
}

func TestDrainForcesItsLastMovesBeforeItsTimeout(t *testing.T) {
	f := newFixture()
	f.observation.Sessions.Owned, f.observation.Sessions.Dependents = 2, 2
	f.StartDrain(f.now.Monotonic, time.Minute)
	if status := f.advanceClock(time.Minute - maxLeaveMargin - time.Second); status.IsLeaving || status.Flags != wire.LoadDraining {
		t.Errorf("the status is %+v, expected a drain that waits for copies", status)
	}
	if status := f.advanceClock(time.Second); !status.IsLeaving || status.ForcedCount != 2 {
		t.Errorf("the status is %+v, expected 2 forced moves", status)
	}
	f.observation.Sessions.Dependents = 0
	isDrainedAtOnce := f.IsDrained(f.now.Running, &f.observation.Sessions)
	f.advanceClock(exitDelay)
	if isDrainedAtOnce || !f.IsDrained(f.now.Running, &f.observation.Sessions) {
		t.Errorf("IsDrained is not false at once and true after %v", exitDelay)
	}
}
