package report

import "time"

// Fault is the effect of one injected fault.
type Fault struct {
	Kind    string    `json:"kind"`
	Victims []string  `json:"victims"`
	Time    time.Time `json:"time"`
	// VictimStreams is the number of streams that the victims generated or served.
	VictimStreams int `json:"victim_streams"`
	// Downtime is the time from Time until the last victim returned.
	Downtime Milliseconds `json:"downtime_ms"`
	// Window lasts from Time until the victims have returned and the moves have ended.
	Window Milliseconds `json:"window_ms"`
	// IsUnsettled is set if sessions still moved when the observation had to end.
	IsUnsettled bool `json:"unsettled,omitempty"`
	// Pause is the longest gap between two tokens of any stream in the window, and
	// ReturnPause the longest after Downtime.
	ReturnPause Milliseconds `json:"return_pause_ms"`
	Pause       Milliseconds `json:"pause_ms"`
	// BaselineGap and BaselineStall belong to a period of length Window before the first fault.
	BaselineGap   Milliseconds `json:"baseline_gap_ms"`
	BaselineStall Milliseconds `json:"baseline_stall_ms"`

	// LastSignal is the time from Time to the signal to the last victim. The
	// recovery times count from that signal.
	LastSignal Milliseconds `json:"last_signal_ms"`
	// FullRate is the time until no stream lagged behind the token rate any more.
	FullRate Milliseconds `json:"full_rate_ms"`
	// TurnProtection is the time until every running turn had two complete copies.
	// FullProtection includes the idle sessions, and the third node of each session.
	TurnProtection Milliseconds `json:"turn_protection_ms"`
	FullProtection Milliseconds `json:"full_protection_ms"`
	// CompleteStandbys is nil unless the nodes reported complete standbys in the window.
	CompleteStandbys *Milliseconds `json:"complete_standbys_ms,omitempty"`
	// RepairBound is the least time in which the link budget lets the node with the
	// most to repair send it.
	RepairBound Milliseconds `json:"repair_bound_ms"`
	// Exit is the longest time that a drained node took to exit.
	Exit Milliseconds `json:"exit_ms,omitempty"`

	// PeakBudgetShare is the largest fraction of a node's link budget used in a second.
	PeakBudgetShare  float64      `json:"peak_budget_share"`
	Failovers        int64        `json:"failovers"`
	HealthyFailovers int64        `json:"healthy_failovers"`
	GeneratorStall   Milliseconds `json:"generator_stall_ms"`
	HostStall        Stall        `json:"host_stall,omitzero"`
}

func (f *Fault) getReturnTime() time.Time { return f.Time.Add(f.Downtime.ToDuration()) }

// measureBaselines sets each fault's baseline to the median over all periods as long as its
// window between the start of the measurement and the first fault. If there is less time
// than that, the baseline is shorter, which can only overstate what the fault adds.
func (r *Report) measureBaselines() {
	for index := range r.Faults {
		f := &r.Faults[index]
		seconds := r.selectSeconds(r.Start.Unix(), r.Faults[0].Time.Unix())
		length := min(max(int(f.Window/1000), 1), len(seconds))
		var periods []Second
		for start := 0; start+length <= len(seconds); start++ {
			periods = append(periods, combineSeconds(seconds[start:start+length]))
		}
		f.BaselineGap = computeSpread(periods, func(period Second) Milliseconds { return period.LongestGap }).Median
		f.BaselineStall = computeSpread(periods, func(period Second) Milliseconds { return period.GeneratorStall }).Median
	}
}

// AnalyzeFaults derives from the timeline each fault's baseline and the failovers from
// healthy nodes. The report must cover one cluster.
func (r *Report) AnalyzeFaults() {
	r.measureBaselines()
	r.collectFalseFailovers()
}
