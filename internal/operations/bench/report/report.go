// Package report holds the results of a load generator, and merges and renders them.
//
// A Report has recorded fields, which add up across generators, and a Summary that
// is computed from them alone. So a merged report is as exact as a single one.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"
)

// MaxFailureSamples limits Report.FailureSamples.
const MaxFailureSamples = 10

// BudgetShare is the fraction of a link that replication may use.
const BudgetShare = 0.1

// Report is the result of one run, or of several merged.
type Report struct {
	Summary Summary `json:"summary"`

	// These fields cover the whole run, including the ramp and the cleanup.
	Workload       string           `json:"workload"`
	GeneratorCount int              `json:"generators"`
	WatcherCount   int              `json:"watchers,omitempty"`
	VerifiedTokens int64            `json:"verified_tokens"`
	SessionCount   int64            `json:"sessions"`
	TurnCount      int64            `json:"turns"`
	Resumptions    int64            `json:"resumptions"`
	Refusals       map[string]int64 `json:"refusals"` // by error code
	RefusalLatency Histogram        `json:"refusal_latency"`
	Failures       map[string]int64 `json:"failures"` // by kind
	FailureSamples []string         `json:"failure_samples,omitempty"`
	Replays        []Replay         `json:"replays,omitempty"`
	// Ramp is the time until every stream had a token, and IdleRamp every idle session.
	Ramp               Milliseconds `json:"ramp_ms"`
	IdleRamp           Milliseconds `json:"idle_ramp_ms,omitempty"`
	IdleCount          int64        `json:"idle_sessions,omitempty"`
	ContinuedIdleCount int64        `json:"continued_idle_sessions,omitempty"`
	// RampFirstToken and IdleFirstToken hold the delays of the ramp's first tokens beyond their
	// prefill. They count from the first attempt, so they include the waits after refusals.
	RampFirstToken Histogram `json:"ramp_first_token"`
	IdleFirstToken Histogram `json:"idle_first_token"`
	// UnmeasuredPause is the longest gap before Start or after End.
	UnmeasuredPause Milliseconds `json:"unmeasured_pause_ms"`
	// HealthyFailovers is the number of sessions in FalseFailovers.
	HealthyFailovers int64           `json:"healthy_failovers"`
	FalseFailovers   []FalseFailover `json:"false_failovers,omitempty"`
	HostUsage        []HostUsage     `json:"host_usage,omitempty"`
	Disturbances     []Disturbance   `json:"disturbances,omitempty"`
	// Timeline is sorted. It has tokens, gaps and the generator's stalls only from Start to End.
	Timeline []Second `json:"timeline"`

	// The remaining fields cover the measurement, from Start to End.
	Start          time.Time `json:"start"`
	End            time.Time `json:"end"`
	TokenCount     int64     `json:"tokens"`
	StreamSeconds  float64   `json:"stream_seconds"` // the sum of all gaps
	Gap            Histogram `json:"gap"`
	FirstToken     Histogram `json:"first_token"`
	TurnFirstToken Histogram `json:"turn_first_token"`
	// BranchFirstToken holds the first tokens of branches and regenerations.
	BranchFirstToken Histogram `json:"branch_first_token"`
	// These two subtract the time that the prefill of the turn's new tokens takes.
	TurnBeyondPrefill   Histogram `json:"turn_beyond_prefill"`
	BranchBeyondPrefill Histogram `json:"branch_beyond_prefill"`
	// MeasuredTurnCount counts first tokens. ContextTokens adds up the contexts of those
	// turns, and NewInputTokens the parts that no earlier request contained.
	MeasuredTurnCount int64 `json:"measured_turns"`
	ContextTokens     int64 `json:"context_tokens"`
	NewInputTokens    int64 `json:"new_input_tokens"`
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
	Faults    []Fault          `json:"faults,omitempty"`
	Members   []Member         `json:"members,omitempty"`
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
	SentBlockTokens   float64 `json:"sent_block_tokens,omitempty"`
	GeneratedTokens   float64 `json:"generated_tokens,omitempty"`
	PrefilledTokens   float64 `json:"prefilled_tokens,omitempty"`
	Peers             float64 `json:"peers,omitempty"`
	// InitialSessions is sampled at the start of the measurement, and Sessions at its end.
	InitialSessions SessionCounts `json:"initial_sessions,omitzero"`
	Sessions        SessionCounts `json:"sessions,omitzero"`
	// EtcdWrites is the growth of a coordinator's revision.
	EtcdWrites float64 `json:"etcd_writes,omitempty"`
	// IdleCores is the CPU use with the idle sessions and no stream.
	IdleCores float64 `json:"idle_cores,omitempty"`
	// PeakLinkShare is replication's largest fraction of the link, in either
	// direction, over about one second.
	PeakLinkShare float64 `json:"peak_link_share,omitempty"`
	// FailedScrapes does not count scrapes during a fault injected into the member.
	FailedScrapes int `json:"failed_scrapes,omitempty"`
}

// SessionCounts counts a node's sessions, idle or not, by its role in them.
type SessionCounts struct {
	Owner   float64 `json:"owner"`
	Buddy   float64 `json:"buddy"`
	Standby float64 `json:"standby"`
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
	if r.GeneratorCount <= 0 && r.WatcherCount <= 0 {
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
	r.WatcherCount += other.WatcherCount
	r.IdleCount += other.IdleCount
	r.ContinuedIdleCount += other.ContinuedIdleCount
	r.MeasuredTurnCount += other.MeasuredTurnCount
	r.ContextTokens += other.ContextTokens
	r.NewInputTokens += other.NewInputTokens
	r.Ramp = max(r.Ramp, other.Ramp)
	r.IdleRamp = max(r.IdleRamp, other.IdleRamp)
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
	r.FalseFailovers = append(r.FalseFailovers, other.FalseFailovers...)
	r.UnmeasuredPause = max(r.UnmeasuredPause, other.UnmeasuredPause)
	r.HostUsage = append(r.HostUsage, other.HostUsage...)
	r.Disturbances = append(r.Disturbances, other.Disturbances...)
	r.Timeline = mergeSeconds(slices.Concat(r.Timeline, other.Timeline))
}

type labeledHistogram struct {
	label string
	*Histogram
}

func (r *Report) listHistograms() []labeledHistogram {
	return []labeledHistogram{
		{"Token gap", &r.Gap},
		{"Ramp, beyond prefill", &r.RampFirstToken},
		{"  of idle sessions", &r.IdleFirstToken},
		{"First token, new session", &r.FirstToken},
		{"First token, later turn", &r.TurnFirstToken},
		{"  beyond its prefill", &r.TurnBeyondPrefill},
		{"First token, branch", &r.BranchFirstToken},
		{"  beyond its prefill", &r.BranchBeyondPrefill},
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
