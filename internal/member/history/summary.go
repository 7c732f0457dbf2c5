package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Summary counts the events of one interval that have the same kind, cause, peer and tenant.
type Summary struct {
	// Time is that of the latest event.
	Time  time.Time `json:"time"`
	Kind  Kind      `json:"kind"`
	Cause string    `json:"cause,omitempty"`
	Peer  string    `json:"peer,omitempty"`
	// Tenant is set only in Summaries.TenantEvents.
	Tenant string `json:"tenant,omitempty"`
	Count  int    `json:"session_count"`
	// MaxSeconds is the largest Event.Seconds, and MaxTime the end of that event.
	MaxSeconds float64   `json:"max_seconds"`
	MaxTime    time.Time `json:"max_time,omitzero"`
}

// AddSummary adds the events of other to s.
func (s *Summary) AddSummary(other *Summary) {
	if !s.Kind.isObservation() {
		s.Count += other.Count
	}
	if other.MaxSeconds > s.MaxSeconds {
		s.MaxSeconds, s.MaxTime = other.MaxSeconds, other.MaxTime
	}
	if other.Time.After(s.Time) {
		s.Time = other.Time
	}
}

// Summaries describes the last Window of one member or several. Its size does not depend on
// the number of sessions.
type Summaries struct {
	Events []Summary `json:"events,omitempty"`
	// TenantEvents counts again, by tenant and kind, the events that gave a client an error.
	TenantEvents []Summary `json:"tenant_events,omitempty"`
}

// AddRecent appends the summaries of other that are at most Window old.
func (s *Summaries) AddRecent(other Summaries) {
	s.Events = append(s.Events, slices.DeleteFunc(slices.Clone(other.Events), isExpired)...)
	s.TenantEvents = append(s.TenantEvents, slices.DeleteFunc(slices.Clone(other.TenantEvents), isExpired)...)
}

func isExpired(summary Summary) bool { return time.Since(summary.Time) > Window }

type summaryKey struct {
	intervalStart       time.Time
	kind                Kind
	cause, peer, tenant string
}

type summarySet map[summaryKey]Summary

func (s summarySet) addSummary(summary Summary, interval time.Duration) {
	key := summaryKey{kind: summary.Kind, cause: summary.Cause, peer: summary.Peer, tenant: summary.Tenant}
	if interval > 0 {
		key.intervalStart = summary.Time.Truncate(interval).UTC()
	}
	summary.AddSummary(new(s[key]))
	s[key] = summary
}

func (s summarySet) deleteExpired() {
	maps.DeleteFunc(s, func(_ summaryKey, summary Summary) bool { return isExpired(summary) })
}

func (s summarySet) listSummaries() []Summary {
	summaries := slices.AppendSeq([]Summary{}, maps.Values(s))
	slices.SortFunc(summaries, func(a, b Summary) int {
		return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Tenant, b.Tenant))
	})
	return summaries
}

// MergeSummaries returns one summary for each kind, cause, peer, tenant and interval, newest
// first. An interval of zero merges regardless of time.
func MergeSummaries(summaries []Summary, interval time.Duration) []Summary {
	merged := summarySet{}
	for _, summary := range summaries {
		merged.addSummary(summary, interval)
	}
	return merged.listSummaries()
}
