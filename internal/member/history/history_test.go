package history

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
)

func isFirstSession(key string) bool { return key == "/0" }

func TestRepairBurstIsCountedExactlyAndEvictsNoFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		crash := Event{Time: time.Now(), Kind: Failover, Cause: "owner_crashed", Peer: "node-1", Seconds: 0.1, Key: "/0", Epoch: 2}
		recorder.Record(crash)
		time.Sleep(time.Minute)
		for index := range 75000 {
			recorder.Record(Event{Kind: Repair, Key: fmt.Sprint("/", index), Seconds: float64(index % 7)})
		}
		expected := []Summary{
			{Time: time.Now(), Kind: Repair, Count: 75000, MaxSeconds: 6, MaxTime: time.Now()},
			{Time: crash.Time, Kind: Failover, Cause: "owner_crashed", Peer: "node-1", Count: 1, MaxSeconds: 0.1, MaxTime: crash.Time},
		}
		if difference := cmp.Diff(expected, recorder.GetSummaries().Events); difference != "" {
			t.Errorf("summaries (-expected +actual):\n%s", difference)
		}
		time.Sleep(Window - Resolution)
		if difference := cmp.Diff(expected[:1], recorder.GetSummaries().Events); difference != "" {
			t.Errorf("summaries after the failover expired (-expected +actual):\n%s", difference)
		}
		if difference := cmp.Diff([]Event{crash}, recorder.ListEvents(isFirstSession)); difference != "" {
			t.Errorf("events of the first session (-expected +actual):\n%s", difference)
		}
	})
}

func TestOnlyTheLatestEventsOutlastTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		for range 2 * retainedEventCount {
			recorder.Record(Event{Kind: Move, Key: "/0"})
		}
		for _, expectedCount := range []int{2*retainedEventCount + 1, retainedEventCount + 1} {
			time.Sleep(Window)
			recorder.Record(Event{Kind: Move, Key: "/0"})
			if count := len(recorder.ListEvents(isFirstSession)); count != expectedCount {
				t.Errorf("the session has %d events, expected %d", count, expectedCount)
			}
		}
	})
}

func BenchmarkRecord(b *testing.B) {
	var recorder Recorder
	for b.Loop() {
		recorder.Record(Event{Kind: Failover, Cause: "owner_crashed", Peer: "node-1", Key: "tenant/session"})
	}
}
