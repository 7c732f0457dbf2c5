package report

import (
	"cmp"
	"slices"
	"sort"
)

// Second is one wall-clock second. A gap belongs to the second in which it ended.
type Second struct {
	UnixTime       int64        `json:"unix_time"`
	TokenCount     int64        `json:"tokens"`
	StreamCount    int          `json:"streams"`
	LongestGap     Milliseconds `json:"longest_gap_ms"`
	GeneratorStall Milliseconds `json:"generator_stall_ms"`
	HostStall      Stall        `json:"host_stall,omitzero"`
	Errors         int64        `json:"errors"`
	Resumptions    int64        `json:"resumptions,omitempty"`
	Refusals       int64        `json:"refusals,omitempty"`

	// Failovers counts sessions by the name of the node that they failed away from.
	Failovers map[string]int64 `json:"failovers,omitempty"`
	// CrashFailovers is the part of Failovers in which that node's process had ended.
	CrashFailovers map[string]int64 `json:"crash_failovers,omitempty"`
	// FirstFailoverAt is the first scrape that showed a failover, in Unix milliseconds.
	FirstFailoverAt int64 `json:"first_failover_at,omitempty"`
	MoveCount       int64 `json:"moves,omitempty"`
	// Repairs holds the sessions without full protection, and TurnRepairs those of them with a
	// running turn. A failover counts as the end of a repair.
	Repairs            Backlog `json:"repairs,omitzero"`
	TurnRepairs        Backlog `json:"turn_repairs,omitzero"`
	IncompleteStandbys Backlog `json:"standby_repairs,omitzero"`
	PeakLinkShare      float64 `json:"peak_link_share,omitempty"`
	// OverheadBytes is the members' resident memory less the blocks that they hold.
	OverheadBytes int64 `json:"overhead_bytes,omitempty"`
}

// Backlog describes the sessions that waited for a copy during one second.
type Backlog struct {
	PeakCount int `json:"sessions,omitempty"`
	// ClearedAt is the last scrape at which a host's count returned to 0, in Unix milliseconds.
	ClearedAt int64 `json:"cleared_at,omitempty"`
}

func (b *Backlog) merge(other Backlog) {
	b.PeakCount += other.PeakCount
	b.ClearedAt = max(b.ClearedAt, other.ClearedAt)
}

// Stall is the longest time in which a host did not run an idle watcher.
type Stall struct {
	Host     string       `json:"host"`
	Duration Milliseconds `json:"ms"`
}

// SelectLonger returns the longer of s and other.
func (s Stall) SelectLonger(other Stall) Stall {
	if other.Duration > s.Duration {
		return other
	}
	return s
}

// Merge adds what was observed of other streams and members in the same second.
func (s *Second) Merge(other Second) {
	s.TokenCount += other.TokenCount
	s.StreamCount += other.StreamCount
	s.Errors += other.Errors
	s.Resumptions += other.Resumptions
	s.Refusals += other.Refusals
	s.MoveCount += other.MoveCount
	s.Repairs.merge(other.Repairs)
	s.TurnRepairs.merge(other.TurnRepairs)
	s.IncompleteStandbys.merge(other.IncompleteStandbys)
	s.OverheadBytes += other.OverheadBytes
	s.LongestGap = max(s.LongestGap, other.LongestGap)
	s.GeneratorStall = max(s.GeneratorStall, other.GeneratorStall)
	if other.FirstFailoverAt != 0 && (s.FirstFailoverAt == 0 || other.FirstFailoverAt < s.FirstFailoverAt) {
		s.FirstFailoverAt = other.FirstFailoverAt
	}
	s.PeakLinkShare = max(s.PeakLinkShare, other.PeakLinkShare)
	s.HostStall = s.HostStall.SelectLonger(other.HostStall)
	if s.Failovers == nil && len(other.Failovers) > 0 {
		s.Failovers = map[string]int64{}
	}
	addCounts(s.Failovers, other.Failovers)
	if s.CrashFailovers == nil && len(other.CrashFailovers) > 0 {
		s.CrashFailovers = map[string]int64{}
	}
	addCounts(s.CrashFailovers, other.CrashFailovers)
}

func (s *Second) hasRecoveryWork() bool {
	return s.MoveCount > 0 || len(s.Failovers) > 0 || s.Repairs.PeakCount > 0 || s.IncompleteStandbys.PeakCount > 0
}

// selectSeconds returns the timeline from the Unix time start up to, but without, end.
func (r *Report) selectSeconds(start, end int64) []Second {
	findIndex := func(unixTime int64) int {
		return sort.Search(len(r.Timeline), func(index int) bool { return r.Timeline[index].UnixTime >= unixTime })
	}
	return r.Timeline[findIndex(start):findIndex(max(start, end))]
}

func (r *Report) selectMeasuredSeconds() []Second {
	return r.selectSeconds(r.Start.Unix(), r.End.Unix()+1)
}

func combineSeconds(seconds []Second) (total Second) {
	for _, second := range seconds {
		total.Merge(second)
	}
	return total
}

func mergeSeconds(seconds []Second) (merged []Second) {
	slices.SortFunc(seconds, func(a, b Second) int { return cmp.Compare(a.UnixTime, b.UnixTime) })
	for _, second := range seconds {
		if len(merged) == 0 || merged[len(merged)-1].UnixTime < second.UnixTime {
			merged = append(merged, Second{UnixTime: second.UnixTime})
		}
		merged[len(merged)-1].Merge(second)
	}
	return merged
}
