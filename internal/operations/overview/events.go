package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/node/session"
)

const (
	// HistoryWindow is the time for which events and departed members stay visible.
	HistoryWindow = 10 * time.Minute

	maxReportEventCount   = 64
	maxSnapshotEventCount = 1000
)

// EventKind is the type of an Event.
type EventKind string

// The event kinds.
const (
	EventFailover EventKind = "failover" // a reconfiguration after a fault
	EventMove     EventKind = "move"     // a planned reconfiguration
	EventPause    EventKind = "pause"    // from a failed peer's last frame to the next saved token
	EventRepair   EventKind = "repair"   // a return to full protection
	EventFailure  EventKind = "failure"  // a final error
)

// Event summarizes the sessions to which the same thing happened within one second.
type Event struct {
	// Time is the start of that second, on the reporting node's clock.
	Time  time.Time `json:"time"`
	Kind  EventKind `json:"kind"`
	Cause string    `json:"cause,omitempty"`
	// Peer is the name of the replaced node.
	Peer         string `json:"peer,omitempty"`
	SessionCount int    `json:"session_count"`
	// MaxSeconds is the longest session.Event.Duration among the sessions.
	MaxSeconds float64 `json:"max_seconds"`
}

var eventKinds = map[session.EventKind]EventKind{
	session.EventReconfigured: EventMove,
	session.EventResumed:      EventPause,
	session.EventRepaired:     EventRepair,
	session.EventFailed:       EventFailure,
}

func summarizeEvents(recent []node.RecentEvent) []Event {
	var events []Event
	for _, event := range recent {
		kind, isShown := eventKinds[event.Kind]
		if event.IsFailover() {
			kind = EventFailover
		}
		if isShown {
			events = append(events, Event{
				Time: event.Time.Truncate(time.Second).UTC(), Kind: kind, Cause: string(event.Cause), Peer: event.Peer,
				SessionCount: 1, MaxSeconds: event.Duration.Seconds(),
			})
		}
	}
	return mergeEvents(events, maxReportEventCount)
}

// mergeEvents combines events that differ only in their figures, and returns the
// newest maxCount of those within HistoryWindow, newest first. It reorders events.
func mergeEvents(events []Event, maxCount int) []Event {
	slices.SortFunc(events, compareEvents)
	merged, oldestTime := []Event{}, time.Now().Add(-HistoryWindow)
	for _, event := range events {
		switch lastIndex := len(merged) - 1; {
		case lastIndex >= 0 && compareEvents(merged[lastIndex], event) == 0:
			merged[lastIndex].SessionCount += event.SessionCount
			merged[lastIndex].MaxSeconds = max(merged[lastIndex].MaxSeconds, event.MaxSeconds)
		case len(merged) == maxCount || event.Time.Before(oldestTime):
			return merged
		default:
			merged = append(merged, event)
		}
	}
	return merged
}

func compareEvents(a, b Event) int {
	return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.Cause, b.Cause))
}
