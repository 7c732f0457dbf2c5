package report

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// kindReturn marks the line of a fault log at which victims were restarted or continued.
	kindReturn = "return"
	// minReturnWindow covers the start of a victim, before which no session can move to it.
	minReturnWindow = 5 * time.Second
)

// ParseFaults reads lines of the form "UNIX_TIME KIND MEMBER...", in any order. Lines
// less than a second apart, as from the hosts of one rack, are one fault. The KIND
// "return" ends the downtime of the latest fault that hit MEMBER.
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
		switch last := len(faults) - 1; {
		case signal.Kind == kindReturn:
			recordReturn(faults, signal.Victims[0], signal.Time)
		case last >= 0 && signal.Time.Sub(faults[last].Time) < time.Second:
			faults[last].Victims = append(faults[last].Victims, signal.Victims...)
		default:
			faults = append(faults, signal)
		}
	}
	return faults, nil
}

func recordReturn(faults []Fault, victim string, returnedAt time.Time) {
	for index, fault := range slices.Backward(faults) {
		if slices.Contains(fault.Victims, victim) {
			faults[index].Downtime = ToMilliseconds(returnedAt.Sub(fault.Time))
			return
		}
	}
}

// AddExternalFaults measures, on the timeline, faults that no generator injected.
func (r *Report) AddExternalFaults(faults []Fault) error {
	for index, fault := range faults {
		if fault.Time.Unix() <= r.Start.Unix() || fault.getReturnTime().After(r.End) {
			return fmt.Errorf("the measurement from %d to %d must start before %s at %d and end after its victims' return",
				r.Start.Unix(), r.End.Unix(), fault.Kind, fault.Time.Unix())
		}
		// A fault during the downtime of another shares the rest of its window.
		limit := r.End
		later := faults[index+1:]
		if next := slices.IndexFunc(later, func(other Fault) bool { return other.Time.After(fault.getReturnTime()) }); next >= 0 {
			limit = later[next].Time
		}
		fault.Downtime = cmp.Or(fault.Downtime, ToMilliseconds(limit.Sub(fault.Time)))
		r.measureWindow(&fault, limit.Unix())
		r.measureRecovery(&fault)
		r.Faults = append(r.Faults, fault)
	}
	r.AnalyzeFaults()
	return nil
}

// measureWindow ends the window of f a second after the last move or repair before the Unix time limit.
func (r *Report) measureWindow(f *Fault, limit int64) {
	end := f.getReturnTime().Add(minReturnWindow).Unix()
	for _, second := range r.selectSeconds(f.Time.Unix(), limit) {
		if second.hasRecoveryWork() {
			end = max(end, second.UnixTime+2)
			f.IsUnsettled = second.UnixTime+1 == limit
		}
	}
	end = min(end, limit)
	total := combineSeconds(r.selectSeconds(f.Time.Unix(), end))
	f.Window = Milliseconds(1000 * (end - f.Time.Unix()))
	f.Pause = total.LongestGap
	f.ReturnPause = combineSeconds(r.selectSeconds(f.getReturnTime().Unix(), end)).LongestGap
	f.GeneratorStall = total.GeneratorStall
	f.HostStall = total.HostStall
	f.PeakBudgetShare = total.PeakLinkShare / BudgetShare
	for _, count := range total.Failovers {
		f.Failovers += count
	}
}

// measureRecovery follows each backlog to its first empty second after the victims'
// failovers. One that outlasts the measurement counts until its end.
func (r *Report) measureRecovery(f *Fault) {
	var firstFailoverAt int64
	failoverEnd := f.getReturnTime().Unix()
	for _, second := range r.selectSeconds(f.Time.Unix(), f.getReturnTime().Unix()) {
		if slices.ContainsFunc(f.Victims, func(victim string) bool { return second.Failovers[victim] > 0 }) {
			firstFailoverAt = cmp.Or(firstFailoverAt, second.FirstFailoverAt)
			failoverEnd = second.UnixTime
		}
	}
	measureUntil := func(getBacklog func(Second) Backlog) (elapsed Milliseconds, isCleared bool) {
		for _, second := range r.selectSeconds(f.Time.Unix(), r.End.Unix()) {
			backlog := getBacklog(second)
			if backlog != (Backlog{}) {
				elapsed = max(Milliseconds(cmp.Or(backlog.ClearedAt, (second.UnixTime+1)*1000)-f.Time.UnixMilli()), 0)
				isCleared = backlog.ClearedAt > 0
			} else if second.UnixTime >= failoverEnd {
				break
			}
		}
		return elapsed, isCleared
	}
	f.FullProtection, _ = measureUntil(func(second Second) Backlog { return second.Repairs })
	f.TurnProtection, _ = measureUntil(func(second Second) Backlog { return second.TurnRepairs })
	// A repair between two scrapes shows only as a failover.
	f.TurnProtection = max(f.TurnProtection, Milliseconds(firstFailoverAt-f.Time.UnixMilli()))
	if elapsed, isCleared := measureUntil(func(second Second) Backlog { return second.IncompleteStandbys }); isCleared {
		f.CompleteStandbys = new(max(elapsed, f.FullProtection))
	}
}
