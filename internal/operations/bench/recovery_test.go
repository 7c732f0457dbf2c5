package bench

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestRecoveryIncludesStandbysIfConfigured(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, waitForStandbys := range []bool{false, true} {
		// The standbys take twice as many scrapes as fit in settleTime.
		repairingCount, incompleteCount := 3, 45
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writeGauges(writer, map[string]int{metricBlockSize: 16, metricRepairing: repairingCount, metricIncompleteStandbys: incompleteCount})
			repairingCount = max(repairingCount-1, 0)
			incompleteCount = max(incompleteCount-1, 0)
		}))
		t.Cleanup(server.Close)
		config := &Config{AdminURLs: []string{server.URL}, WaitForStandbys: waitForStandbys, WaitTimeout: time.Minute, Progress: io.Discard}
		m, err := startMonitor(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		r := &run{config: config, monitor: m, recorder: newRecorder(40, 0)}
		if err := r.waitUntilSettled(t.Context()); err != nil {
			t.Fatal(err)
		}
		areStandbysComplete := m.incompleteStandbys.clearedAt.After(m.repairing.clearedAt)
		if !m.hasStandbys || m.repairing.clearedAt.IsZero() || areStandbysComplete != waitForStandbys {
			t.Errorf("wait-for-standbys %t ended with the repairs %+v and the standbys %+v", waitForStandbys, m.repairing, m.incompleteStandbys)
		}
	}
}

func TestFaultWindowLastsUntilMovesEnd(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// The moves last for more scrapes than fit in quietTime.
	const moveCount = 45
	streams := newRecorder(40, 0)
	streams.beginMeasurement()
	scrapeCount := 0
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		scrapeCount++
		writeGauges(writer, map[string]int{metricBlockSize: 16, metricMoves: min(scrapeCount, moveCount)})
		if now := time.Now(); scrapeCount == moveCount {
			timing := &turnTiming{lastTokenAt: now.Add(-time.Minute)}
			streams.recordTokens(timing, 1, now)
		}
	}))
	t.Cleanup(server.Close)
	config := &Config{AdminURLs: []string{server.URL}, WaitTimeout: time.Minute, Progress: io.Discard}
	m, err := startMonitor(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	f := &fault{run: &run{config: config, monitor: m, recorder: streams}}
	if haveEnded, err := f.waitForMoves(t.Context()); err != nil || !haveEnded {
		t.Fatalf("waitForMoves returned %t, %v", haveEnded, err)
	}
	f.endWindow()
	if result := streams.report.Faults[0]; result.Pause != 60_000 || result.ReturnPause != 60_000 {
		t.Errorf("the fault is %+v, expected the last move's pause of 60000 ms", result)
	}
}

func writeGauges(writer io.Writer, values map[string]int) {
	for name, value := range values {
		fmt.Fprintf(writer, "# TYPE %s gauge\n%[1]s %d\n", name, value)
	}
}
