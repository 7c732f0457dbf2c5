// Package report holds the results of a load generator, and merges and renders them.
//
// A Report has recorded fields, which add up across generators, and a Summary that
// is computed from them alone. So a merged report is as exact as a single one.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
)

// MaxFailureSamples limits Report.FailureSamples.
const MaxFailureSamples = 10

// Report is the result of one run, or of several merged.
type Report struct {
	Summary Summary `json:"summary"`

	// These fields cover the whole run, including the ramp and the cleanup.
	Workload       string           `json:"workload"`
	GeneratorCount int              `json:"generators"`
	VerifiedTokens int64            `json:"verified_tokens"`
	SessionCount   int64            `json:"sessions"`
	TurnCount      int64            `json:"turns"`
	Resumptions    int64            `json:"resumptions"`
	Refusals       map[string]int64 `json:"refusals"` // by error code
	RefusalLatency Histogram        `json:"refusal_latency"`
	Failures       map[string]int64 `json:"failures"` // by kind
	FailureSamples []string         `json:"failure_samples,omitempty"`
	Replays        []Replay         `json:"replays,omitempty"`

	// The remaining fields cover the measurement, from Start to End.
	Start          time.Time `json:"start"`
	End            time.Time `json:"end"`
	TokenCount     int64     `json:"tokens"`
	StreamSeconds  float64   `json:"stream_seconds"` // the sum of all gaps
	Gap            Histogram `json:"gap"`
	FirstToken     Histogram `json:"first_token"`
	TurnFirstToken Histogram `json:"turn_first_token"`
	// FloodFirstToken holds the first tokens of the long prompts of a flood.
	FloodFirstToken Histogram `json:"flood_first_token"`
	// PollInterval is the time between two reads of the generator's sockets. A gap
	// can be wrong by as much.
	PollInterval Histogram `json:"poll_interval"`
	// ProtectionDelay is the time from the generation of a token to its release, at the nodes.
	ProtectionDelay     Buckets `json:"protection_delay_us,omitempty"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds"`
	// Failovers counts sessions by the name of the node that they failed away from.
	Failovers map[string]int64 `json:"failovers"`
	// HealthyFailovers counts those whose node was not a victim of an injected fault.
	HealthyFailovers int64    `json:"healthy_failovers"`
	Faults           []Fault  `json:"faults,omitempty"`
	Members          []Member `json:"members,omitempty"`
	Timeline         []Second `json:"timeline"`
}

// Fault is the effect of one injected fault. Durations count from Time.
type Fault struct {
	Kind    string    `json:"kind"`
	Victims []string  `json:"victims"`
	Time    time.Time `json:"time"`
	// VictimStreams is the number of streams that the victims generated or served.
	VictimStreams int `json:"victim_streams"`
	// Pause is the longest gap between two tokens of any stream.
	Pause Milliseconds `json:"pause_ms"`
	// FullRate is the time until no stream lagged behind the token rate any more.
	FullRate Milliseconds `json:"full_rate_ms"`
	// FullProtection is the time until no session was failing over or repairing.
	FullProtection Milliseconds `json:"full_protection_ms"`
	// RepairBound is the least time in which the link budget lets the node with the
	// most to repair send it.
	RepairBound Milliseconds `json:"repair_bound_ms"`
	// Exit is the time that a drained node took to exit.
	Exit             Milliseconds `json:"exit_ms,omitempty"`
	Failovers        int64        `json:"failovers"`
	HealthyFailovers int64        `json:"healthy_failovers"`
	GeneratorStall   Milliseconds `json:"generator_stall_ms"`
}

// Replay is one read of a stream from its start.
type Replay struct {
	TokenCount int          `json:"tokens"`
	Duration   Milliseconds `json:"duration_ms"`
}

// Values of Member.Role.
const (
	RoleNode        = "node"
	RoleGateway     = "gateway"
	RoleCoordinator = "coordinator"
)

// Member is one process's use of resources, across its restarts.
type Member struct {
	Name       string  `json:"name"`
	Role       string  `json:"role"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// IdleResidentBytes is sampled before the ramp, the other gauges at the end.
	IdleResidentBytes float64 `json:"idle_resident_bytes"`
	ResidentBytes     float64 `json:"resident_bytes"`
	OpenFiles         float64 `json:"open_files"`
	Streams           float64 `json:"streams"`
	HeldBlockBytes    float64 `json:"held_block_bytes,omitempty"`
	SentBytes         float64 `json:"sent_bytes,omitempty"`
	SentBlockBytes    float64 `json:"sent_block_bytes,omitempty"`
	RebuiltBlocks     float64 `json:"rebuilt_blocks,omitempty"`
	// PeakLinkShare is replication's largest fraction of the link, in either
	// direction, over about one second.
	PeakLinkShare float64 `json:"peak_link_share,omitempty"`
	// FailedScrapes does not count scrapes during a fault injected into the member.
	FailedScrapes int `json:"failed_scrapes,omitempty"`
}

// Second is one wall-clock second. A gap belongs to the second in which it ended.
type Second struct {
	UnixTime       int64        `json:"unix_time"`
	TokenCount     int64        `json:"tokens"`
	StreamCount    int          `json:"streams"`
	LongestGap     Milliseconds `json:"longest_gap_ms"`
	GeneratorStall Milliseconds `json:"generator_stall_ms"`
	Errors         int64        `json:"errors"`
	Resumptions    int64        `json:"resumptions,omitempty"`
	Refusals       int64        `json:"refusals,omitempty"`
	// RepairingCount is the largest number of sessions without full protection.
	RepairingCount int `json:"repairing,omitempty"`
	// OverheadBytes is the members' resident memory less the blocks that they hold.
	OverheadBytes int64 `json:"overhead_bytes,omitempty"`
}

// New returns an empty report.
func New() *Report {
	return &Report{Refusals: map[string]int64{}, Failures: map[string]int64{}, Failovers: map[string]int64{}, ProtectionDelay: Buckets{}}
}

// Parse decodes the JSON encoding of a report.
func Parse(content []byte) (*Report, error) {
	r := New()
	if err := json.Unmarshal(content, r); err != nil {
		return nil, err
	}
	if r.GeneratorCount <= 0 {
		return nil, errors.New(`the field "generators" is missing`)
	}
	return r, nil
}

// Merge adds the recorded fields of other, which should cover the same period and
// different members. The caller updates the summary with Summarize.
func (r *Report) Merge(other *Report) {
	if r.Start.IsZero() || !other.Start.IsZero() && other.Start.Before(r.Start) {
		r.Start = other.Start
	}
	if other.End.After(r.End) {
		r.End = other.End
	}
	r.Workload = cmp.Or(r.Workload, other.Workload)
	r.GeneratorCount += other.GeneratorCount
	r.VerifiedTokens += other.VerifiedTokens
	r.SessionCount += other.SessionCount
	r.TurnCount += other.TurnCount
	r.Resumptions += other.Resumptions
	r.TokenCount += other.TokenCount
	r.StreamSeconds += other.StreamSeconds
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	r.HealthyFailovers += other.HealthyFailovers
	addCounts(r.Refusals, other.Refusals)
	addCounts(r.Failures, other.Failures)
	addCounts(r.Failovers, other.Failovers)
	addCounts(r.ProtectionDelay, other.ProtectionDelay)
	otherHistograms := other.listHistograms()
	for index, histogram := range r.listHistograms() {
		histogram.Merge(otherHistograms[index].Histogram)
	}
	r.FailureSamples = append(r.FailureSamples, other.FailureSamples...)
	r.FailureSamples = r.FailureSamples[:min(len(r.FailureSamples), MaxFailureSamples)]
	r.Replays = append(r.Replays, other.Replays...)
	r.Faults = append(r.Faults, other.Faults...)
	r.Members = append(r.Members, other.Members...)
	r.Timeline = mergeSeconds(slices.Concat(r.Timeline, other.Timeline))
}

type labeledHistogram struct {
	label string
	*Histogram
}

func (r *Report) listHistograms() []labeledHistogram {
	return []labeledHistogram{
		{"Token gap", &r.Gap},
		{"First token, new session", &r.FirstToken},
		{"First token, later turn", &r.TurnFirstToken},
		{"First token, flood", &r.FloodFirstToken},
		{"Refusal", &r.RefusalLatency},
		{"Generator's poll interval", &r.PollInterval},
	}
}

func addCounts[Key comparable](totals, counts map[Key]int64) {
	for key, count := range counts {
		totals[key] += count
	}
}

func mergeSeconds(seconds []Second) []Second {
	totals := map[int64]Second{}
	for _, second := range seconds {
		total := totals[second.UnixTime]
		second.TokenCount += total.TokenCount
		second.StreamCount += total.StreamCount
		second.LongestGap = max(second.LongestGap, total.LongestGap)
		second.GeneratorStall = max(second.GeneratorStall, total.GeneratorStall)
		second.Errors += total.Errors
		second.Resumptions += total.Resumptions
		second.Refusals += total.Refusals
		second.RepairingCount += total.RepairingCount
		second.OverheadBytes += total.OverheadBytes
		totals[second.UnixTime] = second
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b Second) int { return cmp.Compare(a.UnixTime, b.UnixTime) })
}
