package bench

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestRecoveryIncludesStandbysIfConfigured(t *testing.T) {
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

func TestBaselineExcludesRebalancing(t *testing.T) {
	const rebalanceGap = time.Hour
	// The moves last for more scrapes than fit in settleTime.
	const moveCount = 25
	streams := newRecorder(40, 0)
	streams.beginMeasurement()
	scrapeCount := 0
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		scrapeCount++
		writeGauges(writer, map[string]int{metricBlockSize: 16, metricMoves: min(scrapeCount, moveCount)})
		if scrapeCount <= moveCount {
			streams.recordTokens(&turnTiming{lastTokenAt: time.Now().Add(-rebalanceGap)}, 1, time.Now())
		}
	}))
	t.Cleanup(server.Close)
	config := &Config{AdminURLs: []string{server.URL}, WaitTimeout: time.Minute, Progress: io.Discard}
	m, err := startMonitor(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	r := &run{config: config, monitor: m, recorder: streams}
	if err := r.measureBaseline(t.Context()); err != nil {
		t.Fatal(err)
	}
	if measured := r.baselines[0]; measured.longestGap != 0 || measured.length < settleTime {
		t.Errorf("the baseline is %+v, expected at least %v without a gap", measured, settleTime)
	}
}

func TestBaselineIsNoLongerThanFaultWindow(t *testing.T) {
	baselines := []baseline{{time.Second, 90, 9}, {time.Second, 40, 1}, {time.Second, 30, 2}}
	for length, expected := range map[time.Duration]baseline{
		time.Millisecond:        {time.Second, 30, 2},
		2900 * time.Millisecond: {2 * time.Second, 40, 2},
		time.Minute:             {3 * time.Second, 90, 9},
	} {
		if actual := combineBaselines(baselines, length); actual != expected {
			t.Errorf("the baseline for %v is %+v, expected %+v", length, actual, expected)
		}
	}
}

func writeGauges(writer io.Writer, values map[string]int) {
	for name, value := range values {
		fmt.Fprintf(writer, "# TYPE %s gauge\n%[1]s %d\n", name, value)
	}
}
