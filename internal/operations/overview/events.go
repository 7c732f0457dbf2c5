package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/history"
)

const (
	// currentWindow is the time for which a refusal describes the present state.
	currentWindow = time.Minute
	// maxSummaryCount limits the summaries of each kind in one list of a Snapshot.
	maxSummaryCount = 200
	// incidentGap is the time without an event after which an equal one gets a new row in a digest.
	incidentGap = 2 * history.Resolution
	// maxClockSkew is the difference between members' clocks that explainPauses tolerates.
	maxClockSkew = 500 * time.Millisecond
)

// kindsBySeverity starts with the most severe kind.
var kindsBySeverity = []history.Kind{
	history.Failure, history.Interruption, history.Stall, history.Refusal, history.Outage, history.Failover, history.Pause,
	history.Departure, history.Throttle, history.CacheLoss, history.Rebuild, history.Move, history.Repair,
}

// EventTotal sums the events of one kind.
type EventTotal struct {
	Count      int     `json:"count"`
	MaxSeconds float64 `json:"max_seconds"`
	causes     []string
}

// sumEvents returns the total of the events of kind that are at most maxAge old.
func sumEvents(events []history.Summary, kind history.Kind, maxAge time.Duration) EventTotal {
	var total EventTotal
	oldestTime := time.Now().Add(-maxAge)
	for _, event := range events {
		if event.Kind == kind && !event.Time.Before(oldestTime) {
			total.Count += event.Count
			total.MaxSeconds = max(total.MaxSeconds, event.MaxSeconds)
			total.causes = append(total.causes, event.Cause)
		}
	}
	total.causes = sortDistinct(total.causes)
	return total
}

// limitEvents returns the first maxSummaryCount events of each kind in kindsBySeverity.
func limitEvents(events []history.Summary) []history.Summary {
	limited := []history.Summary{}
	counts := map[history.Kind]int{}
	for _, event := range events {
		counts[event.Kind]++
		if counts[event.Kind] <= maxSummaryCount && slices.Contains(kindsBySeverity, event.Kind) {
			limited = append(limited, event)
		}
	}
	return limited
}

// explainPauses gives each summary of pauses the cause and peer of the reconfiguration that is
// closest to its longest pause. A failover takes precedence over a move.
func explainPauses(events []history.Summary) []history.Summary {
	for index := range events {
		if pause := &events[index]; pause.Kind == history.Pause {
			cause := cmp.Or(findOverlap(events, history.Failover, pause), findOverlap(events, history.Move, pause), &history.Summary{Cause: "unknown"})
			pause.Cause, pause.Peer = cause.Cause, cause.Peer
		}
	}
	return events
}

// findOverlap returns the summary of kind with an event during the longest of pause, or nil.
func findOverlap(events []history.Summary, kind history.Kind, pause *history.Summary) (closest *history.Summary) {
	end := cmp.Or(pause.MaxTime, pause.Time)
	start := end.Add(-time.Duration(pause.MaxSeconds * float64(time.Second)))
	minDistance := maxClockSkew
	for index := range events {
		if event := &events[index]; event.Kind == kind {
			if distance := max(cmp.Or(event.MaxTime, event.Time).Sub(end), start.Sub(event.Time)); distance < minDistance {
				closest, minDistance = event, distance
			}
		}
	}
	return closest
}

// DigestEvents returns one summary for each uninterrupted series of events with the same kind,
// cause and peer: the most severe kind first, and within a kind the newest. events must be
// ordered newest first.
func DigestEvents(events []history.Summary) []history.Summary {
	type series struct {
		rowIndex   int
		oldestTime time.Time
	}
	var digest []history.Summary
	latest := map[[3]string]series{}
	for _, event := range events {
		key := [3]string{string(event.Kind), event.Cause, event.Peer}
		current, exists := latest[key]
		if exists && current.oldestTime.Sub(event.Time) <= incidentGap {
			digest[current.rowIndex].AddSummary(&event)
		} else {
			current.rowIndex = len(digest)
			digest = append(digest, event)
		}
		current.oldestTime = event.Time
		latest[key] = current
	}
	digest = limitEvents(digest)
	slices.SortStableFunc(digest, func(a, b history.Summary) int {
		return cmp.Compare(slices.Index(kindsBySeverity, a.Kind), slices.Index(kindsBySeverity, b.Kind))
	})
	return digest
}
