package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Fault is the effect of one injected fault.
type Fault struct {
	Kind    string    `json:"kind"`
	Victims []string  `json:"victims"`
	Time    time.Time `json:"time"`
	// VictimStreams is the number of streams that the victims generated or served.
	VictimStreams int `json:"victim_streams"`
	// Window is the length of the observation, which starts at Time.
	Window Milliseconds `json:"window_ms"`
	// Pause is the longest gap between two tokens of any stream.
	Pause Milliseconds `json:"pause_ms"`
	// BaselineGap and BaselineStall belong to a fault-free period that is no longer than Window.
	BaselineGap   Milliseconds `json:"baseline_gap_ms"`
	BaselineStall Milliseconds `json:"baseline_stall_ms"`

	// LastSignal is the time from Time to the signal to the last victim. The three
	// recovery times count from that signal.
	LastSignal Milliseconds `json:"last_signal_ms"`
	// FullRate is the time until no stream lagged behind the token rate any more.
	FullRate Milliseconds `json:"full_rate_ms"`
	// FullProtection is the time until every session had two complete copies.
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

// ParseFaults reads lines of the form "UNIX_TIME KIND MEMBER...", in any order. Lines
// less than a second apart, as from the hosts of one rack, are one fault.
func ParseFaults(content string) ([]Fault, error) {
	var signals []Fault
	for index, line := range strings.Split(content, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		seconds, err := strconv.ParseFloat(fields[0], 64)
		if err != nil || len(fields) < 3 {
			return nil, fmt.Errorf("line %d must have the form UNIX_TIME KIND MEMBER", index+1)
		}
		signals = append(signals, Fault{Time: time.UnixMilli(int64(seconds * 1000)), Kind: fields[1], Victims: fields[2:]})
	}
	slices.SortFunc(signals, func(a, b Fault) int { return a.Time.Compare(b.Time) })
	var faults []Fault
	for _, signal := range signals {
		if last := len(faults) - 1; last >= 0 && signal.Time.Sub(faults[last].Time) < time.Second {
			faults[last].Victims = append(faults[last].Victims, signal.Victims...)
		} else {
			faults = append(faults, signal)
		}
	}
	return faults, nil
}

// AddExternalFaults measures, on the timeline, faults that no generator injected. It
// compares window after each fault with window before it. A fault within the window
// of an earlier one shares that one's baseline.
func (r *Report) AddExternalFaults(faults []Fault, window time.Duration) error {
	// victims holds those of the faults that share a baseline.
	var victims []string
	var baselineEnd time.Time
	for index, fault := range faults {
		if index == 0 || fault.Time.Sub(faults[index-1].Time) > window {
			baselineEnd = fault.Time
			victims = nil
		}
		if baselineEnd.Add(-window).Unix() < r.Start.Unix() || fault.Time.Add(window).Unix() > r.End.Unix() {
			return fmt.Errorf("the reports do not cover fault-window %v before and after %s at %d", window, fault.Kind, fault.Time.Unix())
		}
		for _, second := range r.selectSeconds(baselineEnd.Add(-window), window) {
			fault.BaselineGap = max(fault.BaselineGap, second.LongestGap)
			fault.BaselineStall = max(fault.BaselineStall, second.GeneratorStall)
		}
		for _, other := range faults[index:] {
			if other.Time.Sub(fault.Time) <= window {
				victims = append(victims, other.Victims...)
			}
		}
		fault.Window = ToMilliseconds(window)
		fault.measureWindow(r.selectSeconds(fault.Time, window), victims)
		r.measureRecovery(&fault)
		r.Faults = append(r.Faults, fault)
	}
	r.collectFalseFailovers()
	return nil
}

func (r *Report) selectSeconds(start time.Time, length time.Duration) []Second {
	return slices.DeleteFunc(slices.Clone(r.Timeline), func(second Second) bool {
		return second.UnixTime < start.Unix() || second.UnixTime >= start.Add(length).Unix()
	})
}

func (f *Fault) measureWindow(seconds []Second, victims []string) {
	for _, second := range seconds {
		f.Pause = max(f.Pause, second.LongestGap)
		f.GeneratorStall = max(f.GeneratorStall, second.GeneratorStall)
		f.HostStall = f.HostStall.SelectLonger(second.HostStall)
		f.PeakBudgetShare = max(f.PeakBudgetShare, second.PeakLinkShare/BudgetShare)
		f.Failovers += countHealthyFailovers(second.Failovers, nil)
		f.HealthyFailovers += countHealthyFailovers(second.Failovers, victims)
	}
}

// findFailoverEnd returns the last second of the window of f with a failover from a victim,
// or else the end of that window.
func (r *Report) findFailoverEnd(f *Fault) (unixTime int64) {
	for _, second := range slices.Backward(r.selectSeconds(f.Time, f.Window.ToDuration())) {
		if slices.ContainsFunc(f.Victims, func(victim string) bool { return second.Failovers[victim] > 0 }) {
			return second.UnixTime
		}
	}
	return f.Time.Add(f.Window.ToDuration()).Unix()
}

// measureRecovery follows the timeline to the first second without a repair after the
// victims' failovers. A repair that outlasts the timeline counts until its end.
func (r *Report) measureRecovery(f *Fault) {
	failoverEnd := r.findFailoverEnd(f)
	measureUntil := func(getBacklog func(Second) (count int, clearedAt int64)) (elapsed Milliseconds, isCleared bool) {
		for _, second := range r.selectSeconds(f.Time, r.End.Sub(f.Time)) {
			count, clearedAt := getBacklog(second)
			if count == 0 && clearedAt == 0 && second.UnixTime >= failoverEnd {
				break
			}
			if count > 0 || clearedAt > 0 {
				elapsed = max(Milliseconds(cmp.Or(clearedAt, (second.UnixTime+1)*1000)-f.Time.UnixMilli()), 0)
				isCleared = clearedAt > 0
			}
		}
		return elapsed, isCleared
	}
	f.FullProtection, _ = measureUntil(func(second Second) (int, int64) { return second.RepairingCount, second.RepairedAt })
	elapsed, isCleared := measureUntil(func(second Second) (int, int64) { return second.IncompleteStandbyCount, second.StandbysCompletedAt })
	if isCleared {
		f.CompleteStandbys = new(max(elapsed, f.FullProtection))
	}
}

func countHealthyFailovers(failovers map[string]int64, victims []string) (total int64) {
	for peer, count := range failovers {
		if !slices.Contains(victims, peer) {
			total += count
		}
	}
	return total
}
