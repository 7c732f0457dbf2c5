package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/member/history"
)

const (
	// maxWarningNameCount limits the members that one warning names.
	maxWarningNameCount = 5
	// maxPauseSeconds is the longest pause that the guarantees allow.
	maxPauseSeconds = 3
)

// Health is the overall condition of a cluster.
type Health string

// The conditions.
const (
	Healthy  Health = "healthy"
	Degraded Health = "degraded" // redundancy or capacity is reduced
	Critical Health = "critical" // clients are affected
)

// Verdict is a cluster's Health with the reasons for it, the critical ones first.
type Verdict struct {
	Health   Health   `json:"health"`
	Warnings []string `json:"warnings"`
}

func assessCluster(snapshot *Snapshot) Verdict {
	critical := listCriticalWarnings(snapshot)
	warnings := slices.Concat(critical, listDegradedWarnings(snapshot), listMemberWarnings(snapshot), listFingerprintWarnings(snapshot.Nodes))
	switch {
	case len(critical) > 0:
		return Verdict{Critical, warnings}
	case len(warnings) > 0:
		return Verdict{Degraded, warnings}
	default:
		return Verdict{Healthy, []string{}}
	}
}

func listCriticalWarnings(snapshot *Snapshot) (warnings []string) {
	isReady := func(member Member) bool { return member.State == StateReady }
	switch {
	case !snapshot.HasQuorum:
		warnings = append(warnings, "the coordinators have no quorum, or it is unreachable: new sessions are refused and failovers wait")
	case !slices.ContainsFunc(snapshot.Nodes, isReady):
		warnings = append(warnings, "no node is ready")
	case !slices.ContainsFunc(snapshot.Gateways, isReady):
		warnings = append(warnings, "no gateway is ready")
	}
	if failures := snapshot.EventTotals[history.Failure]; failures.Count > 0 {
		warnings = append(warnings, formatTotal("sessions failed in the last 10 minutes", failures))
	}
	if refusals := sumEvents(snapshot.Events, history.Refusal, currentWindow); refusals.Count > 0 {
		warnings = append(warnings, formatTotal("requests refused in the last minute", refusals))
	}
	if seconds := snapshot.EventTotals[history.Pause].MaxSeconds; seconds > maxPauseSeconds {
		warnings = append(warnings, fmt.Sprintf("a stream paused for %.1f s in the last 10 minutes", seconds))
	}
	return warnings
}

func listDegradedWarnings(snapshot *Snapshot) (warnings []string) {
	if len(snapshot.DownRacks) > 0 {
		warnings = append(warnings, "racks down: "+formatNames(snapshot.DownRacks))
	}
	if len(snapshot.Incompatible) > 0 {
		warnings = append(warnings, "ignored for an incompatible protocol version: "+formatNames(snapshot.Incompatible))
	}
	if snapshot.Total.Repairing > 0 {
		warnings = append(warnings, fmt.Sprintf("sessions without full protection: %d", snapshot.Total.Repairing))
	}
	if snapshot.Total.Headroom == 0 && snapshot.Total.Streams > 0 {
		warnings = append(warnings, "no headroom for new streams")
	}
	return warnings
}

// listMemberWarnings returns one warning for each problem, with the members that have it.
func listMemberWarnings(snapshot *Snapshot) (warnings []string) {
	names := map[string][]string{}
	for _, member := range slices.Concat(snapshot.Coordinators, snapshot.Gateways, snapshot.Nodes) {
		for _, problem := range listMemberProblems(member) {
			names[problem] = append(names[problem], member.Name)
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(names)) {
		warnings = append(warnings, problem+": "+formatNames(names[problem]))
	}
	return warnings
}

var stateProblems = map[State]string{
	StateNotReady:    "not ready",
	StateEngineStuck: "engine stuck",
	StateUnreachable: "unreachable",
	StateGone:        "gone without a drain",
}

func listMemberProblems(member Member) (problems []string) {
	if problem, exists := stateProblems[member.State]; exists {
		problems = append(problems, problem)
	}
	if member.State != StateReady || member.Load == nil {
		return problems
	}
	for _, resource := range member.Exhausted {
		problems = append(problems, "refusing requests for lack of "+resource)
	}
	if member.Load.Headroom < 0 {
		problems = append(problems, "too few stream slots for a takeover")
	}
	if member.Load.SameRack > 0 {
		problems = append(problems, "sessions without a buddy on another rack")
	}
	return problems
}

// listFingerprintWarnings returns a warning for each engine fingerprint other than
// the most common one among the nodes with the same models.
func listFingerprintWarnings(members []Member) []string {
	groups := map[string][]Member{}
	for _, member := range members {
		models := strings.Join(member.Models, "\n")
		groups[models] = append(groups[models], member)
	}
	warnings := []string{}
	for _, models := range slices.Sorted(maps.Keys(groups)) {
		warnings = append(warnings, listMinorityFingerprints(groups[models])...)
	}
	return warnings
}

func listMinorityFingerprints(members []Member) []string {
	names := map[string][]string{}
	for _, member := range members {
		if member.Fingerprint != "" {
			names[member.Fingerprint] = append(names[member.Fingerprint], member.Name)
		}
	}
	fingerprints := slices.SortedFunc(maps.Keys(names), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(names[b]), len(names[a])), cmp.Compare(a, b))
	})
	warnings := []string{}
	for index, fingerprint := range fingerprints {
		if index > 0 {
			warnings = append(warnings, fmt.Sprintf("engine fingerprint %q differs from the most common one, %q, so these nodes pair only with each other: %s",
				fingerprint, fingerprints[0], formatNames(names[fingerprint])))
		}
	}
	return warnings
}

func formatTotal(description string, total EventTotal) string {
	return fmt.Sprintf("%s: %d (%s)", description, total.Count, strings.Join(total.causes, ", "))
}

func formatNames(names []string) string {
	if omittedCount := len(names) - maxWarningNameCount; omittedCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxWarningNameCount], ", "), omittedCount)
	}
	return strings.Join(names, ", ")
}
