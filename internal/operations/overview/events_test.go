package overview

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/node/session"
)

func TestSummarizeEvents(t *testing.T) {
	second := time.Now().Truncate(time.Second)
	crash := session.Event{Kind: session.EventReconfigured, Cause: session.CauseOwnerCrashed, Peer: "node-1", Duration: time.Second}
	actual := summarizeEvents([]node.RecentEvent{
		{Time: second.Add(-2 * HistoryWindow), Event: crash},
		{Time: second.Add(-time.Second), Event: session.Event{Kind: session.EventReconfigured, Cause: session.CauseDrain}},
		{Time: second, Event: session.Event{Kind: session.EventSuspected, Peer: "node-1"}},
		{Time: second, Event: crash},
		{Time: second.Add(time.Millisecond), Event: session.Event{Kind: session.EventResumed, Duration: 2 * time.Second}},
		{Time: second.Add(999 * time.Millisecond), Event: crash},
	})
	expected := []Event{
		{Time: second, Kind: EventPause, SessionCount: 1, MaxSeconds: 2},
		{Time: second, Kind: EventFailover, Cause: "owner_crashed", Peer: "node-1", SessionCount: 2, MaxSeconds: 1},
		{Time: second.Add(-time.Second), Kind: EventMove, Cause: "drain", SessionCount: 1},
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("events (-expected +actual):\n%s", difference)
	}
	if difference := cmp.Diff(expected[:2], mergeEvents(actual, 2)); difference != "" {
		t.Errorf("events with maxCount 2 (-expected +actual):\n%s", difference)
	}
}
