package telemetry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

func TestUsageCoversExactlyTheCommittedTokens(t *testing.T) {
	n := nodetest.NewNode(1)
	s := n.AddSession("tenant/id", wire.RoleOwner)
	// Two turns have the events 1 to 3 and 4 to 6.
	for range 2 {
		s.StartTurn(0, 0, 2)
		s.GenerateTokens(2)
		s.FinishTurn()
	}
	type usage struct {
		After        uint64
		OutputTokens int
		Cause        telemetry.Cause
	}
	reporter := telemetry.NewReporter(&n.Recorder, "tenant/id", &wire.Record{}, &s.Log)
	for _, test := range []struct {
		cursor          telemetry.UsageCursor
		committedEvents uint64
		expected        []usage
	}{
		{telemetry.UsageCursor{}, 0, []usage{{0, 0, "protection_lost"}}},
		{telemetry.UsageCursor{}, 2, []usage{{0, 2, "protection_lost"}}},
		{telemetry.UsageCursor{}, 4, []usage{{0, 2, ""}, {3, 1, "protection_lost"}}},
		{telemetry.UsageCursor{}, 6, []usage{{0, 2, ""}, {3, 2, ""}}},
		{telemetry.NewUsageCursor(0, 1, 0), 6, []usage{{3, 2, ""}}},
	} {
		var actual []usage
		reporter.Report = func(event telemetry.Event) {
			actual = append(actual, usage{event.Turn.After, event.Turn.Done.OutputTokens, event.Cause})
		}
		cursor := test.cursor
		reporter.ReportFinishedTurns(&cursor, test.committedEvents)
		reporter.ReportFinishedTurns(&cursor, test.committedEvents)
		reporter.ReportUnfinishedTurn(&cursor, test.committedEvents, wire.CodeProtectionLost)
		nodetest.RequireEqual(t, fmt.Sprintf("usage of %d events from %+v", test.committedEvents, test.cursor), actual, test.expected)
	}
}

func TestDelayBoundsAreInclusive(t *testing.T) {
	var histogram telemetry.DelayHistogram
	histogram.AddEvents(250*time.Microsecond, 2)
	histogram.AddEvents(251*time.Microsecond, 3)
	histogram.AddEvents(time.Minute, 4)
	nodetest.RequireEqual(t, "Counts", histogram.Counts, [...]uint64{2, 3, len(telemetry.DelayBounds): 4})
}
