package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Summary counts the events of one interval that have the same kind, cause and peer.
type Summary struct {
	// Time is that of the latest event.
	Time  time.Time `json:"time"`
	Kind  Kind      `json:"kind"`
	Cause string    `json:"cause,omitempty"`
	Peer  string    `json:"peer,omitempty"`
	Count int       `json:"session_count"`
	// MaxSeconds is the largest Event.Seconds.
	MaxSeconds float64 `json:"max_seconds"`
}

type summaryKey struct {
	intervalStart time.Time
	kind          Kind
	cause, peer   string
}

type summarySet map[summaryKey]Summary

func (s summarySet) addSummary(summary Summary, interval time.Duration) {
	key := summaryKey{kind: summary.Kind, cause: summary.Cause, peer: summary.Peer}
	if interval > 0 {
		key.intervalStart = summary.Time.Truncate(interval).UTC()
	}
	previous := s[key]
	summary.Count += previous.Count
	summary.MaxSeconds = max(summary.MaxSeconds, previous.MaxSeconds)
	if previous.Time.After(summary.Time) {
		summary.Time = previous.Time
	}
	s[key] = summary
}

func (s summarySet) listSummaries() []Summary {
	summaries := slices.AppendSeq([]Summary{}, maps.Values(s))
	slices.SortFunc(summaries, func(a, b Summary) int {
		return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.Cause, b.Cause))
	})
	return summaries
}

// MergeSummaries returns one summary for each kind, cause, peer and interval, newest
// first. An interval of zero merges regardless of time.
func MergeSummaries(summaries []Summary, interval time.Duration) []Summary {
	merged := summarySet{}
	for _, summary := range summaries {
		merged.addSummary(summary, interval)
	}
	return merged.listSummaries()
}
