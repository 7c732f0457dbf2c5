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
			for name, value := range map[string]int{metricBlockSize: 16, metricRepairing: repairingCount, metricIncompleteStandbys: incompleteCount} {
				fmt.Fprintf(writer, "# TYPE %s gauge\n%[1]s %d\n", name, value)
			}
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
