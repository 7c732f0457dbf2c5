package telemetry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

func TestOnlyCommittedTurnsAreReported(t *testing.T) {
	n := nodetest.NewNode(1)
	s := n.AddSession("tenant/id", wire.RoleOwner)
	// Two turns have the events 1 to 3 and 4 to 6.
	for range 2 {
		s.StartTurn(0, 0, 2)
		s.GenerateTokens(2)
		s.FinishTurn()
	}
	reporter := telemetry.NewReporter(&n.Recorder, "tenant/id", &wire.Record{}, &s.Log)
	for _, test := range []struct {
		firstTurn       int
		committedEvents uint64
		expectedAfters  []uint64
	}{{0, 2, nil}, {0, 3, []uint64{0}}, {0, 5, []uint64{0}}, {0, 6, []uint64{0, 3}}, {1, 6, []uint64{3}}} {
		var afters []uint64
		reporter.Report = func(event telemetry.Event) { afters = append(afters, event.Turn.After) }
		nextTurn := reporter.ReportBilledTurns(telemetry.EventTurnFinished, test.firstTurn, test.committedEvents, &wire.TurnState{})
		nodetest.RequireEqual(t, fmt.Sprintf("turns of %+v", test), afters, test.expectedAfters)
		nodetest.RequireEqual(t, fmt.Sprintf("nextTurn of %+v", test), nextTurn, test.firstTurn+len(afters))
	}
}

func TestOutcomeOfEachAbandonment(t *testing.T) {
	const free = "free"
	// The causes apply without output and with one token.
	for abandonment, expected := range map[wire.Abandonment][2]telemetry.Cause{
		wire.AbandonmentNone: {}, wire.AbandonmentUnread: {},
		wire.AbandonmentUnclaimed: {free, free}, wire.AbandonmentGatewayLost: {free, free}, wire.AbandonmentEngineRemoved: {free, free},
		wire.AbandonmentRestoreFailed: {free, "restore_failed"}, wire.AbandonmentInvalidInput: {free, "invalid_request"},
	} {
		causes := [2]telemetry.Cause{free, free}
		for tokenCount := range causes {
			n := nodetest.NewNode(1)
			s := n.AddSession("tenant/id", wire.RoleOwner)
			s.StartTurn(0, 0, 2)
			s.GenerateTokens(tokenCount)
			s.Log.AppendEntry(&wire.Entry{Kind: wire.EntryDone, Done: wire.Done{Reason: wire.FinishCancelled, OutputTokens: tokenCount, Abandonment: abandonment}})
			reporter := telemetry.NewReporter(&n.Recorder, "tenant/id", &wire.Record{}, &s.Log)
			reporter.Report = func(event telemetry.Event) { causes[tokenCount] = event.Cause }
			reporter.ReportBilledTurns(telemetry.EventTurnFinished, 0, s.Log.CountEvents(), &wire.TurnState{})
		}
		nodetest.RequireEqual(t, fmt.Sprint("causes of abandonment ", abandonment), causes, expected)
	}
}

func TestDelayBoundsAreInclusive(t *testing.T) {
	var histogram telemetry.DelayHistogram
	histogram.AddEvents(250*time.Microsecond, 2)
	histogram.AddEvents(251*time.Microsecond, 3)
	histogram.AddEvents(time.Minute, 4)
	nodetest.RequireEqual(t, "Counts", histogram.Counts, [...]uint64{2, 3, len(telemetry.DelayBounds): 4})
}
