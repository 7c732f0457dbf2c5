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
)

// kindsBySeverity starts with the most severe kind.
var kindsBySeverity = []history.Kind{history.Failure, history.Refusal, history.Failover, history.Pause, history.Rebuild, history.Move, history.Repair}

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
	slices.Sort(total.causes)
	total.causes = slices.Compact(total.causes)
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

// DigestEvents returns one summary for each kind, cause and peer: the most severe
// kind first, and within a kind the newest.
func DigestEvents(events []history.Summary) []history.Summary {
	digest := limitEvents(history.MergeSummaries(events, 0))
	slices.SortStableFunc(digest, func(a, b history.Summary) int {
		return cmp.Compare(slices.Index(kindsBySeverity, a.Kind), slices.Index(kindsBySeverity, b.Kind))
	})
	return digest
}
