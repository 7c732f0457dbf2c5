package report

import (
	"cmp"
	"slices"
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
	// RepairingCount is the largest number of sessions without full protection.
	RepairingCount         int `json:"repairing,omitempty"`
	IncompleteStandbyCount int `json:"incomplete_standbys,omitempty"`
	// RepairedAt is the last scrape that showed a failover or the end of a repair, in
	// Unix milliseconds. StandbysCompletedAt is the same for the standbys.
	RepairedAt          int64   `json:"repaired_at,omitempty"`
	StandbysCompletedAt int64   `json:"standbys_completed_at,omitempty"`
	PeakLinkShare       float64 `json:"peak_link_share,omitempty"`
	// OverheadBytes is the members' resident memory less the blocks that they hold.
	OverheadBytes int64 `json:"overhead_bytes,omitempty"`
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
	s.RepairingCount += other.RepairingCount
	s.IncompleteStandbyCount += other.IncompleteStandbyCount
	s.OverheadBytes += other.OverheadBytes
	s.LongestGap = max(s.LongestGap, other.LongestGap)
	s.GeneratorStall = max(s.GeneratorStall, other.GeneratorStall)
	s.RepairedAt = max(s.RepairedAt, other.RepairedAt)
	s.StandbysCompletedAt = max(s.StandbysCompletedAt, other.StandbysCompletedAt)
	s.PeakLinkShare = max(s.PeakLinkShare, other.PeakLinkShare)
	s.HostStall = s.HostStall.SelectLonger(other.HostStall)
	if s.Failovers == nil && len(other.Failovers) > 0 {
		s.Failovers = map[string]int64{}
	}
	addCounts(s.Failovers, other.Failovers)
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
