package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxWarningNameCount limits the members that one warning names.
const maxWarningNameCount = 5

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
	// Notes describes what an operator should know, but is no fault of the cluster.
	Notes []string `json:"notes"`
}

func assessCluster(snapshot *Snapshot) Verdict {
	critical := append(listOutageWarnings(snapshot), listClientWarnings(snapshot)...)
	degraded := slices.Concat(listDegradedWarnings(snapshot), listMemberWarnings(snapshot), listFingerprintWarnings(snapshot.Nodes), listSizeWarnings(snapshot.Cells))
	verdict := Verdict{Health: Healthy, Warnings: append([]string{}, slices.Concat(critical, degraded)...), Notes: listNotes(snapshot)}
	if len(critical) > 0 {
		verdict.Health = Critical
	} else if len(degraded) > 0 {
		verdict.Health = Degraded
	}
	return verdict
}

// listOutageWarnings describes the parts of the cluster that cannot serve.
func listOutageWarnings(snapshot *Snapshot) (warnings []string) {
	var withoutQuorum, withoutNodes []string
	for _, current := range snapshot.Cells {
		if !current.HasQuorum {
			withoutQuorum = append(withoutQuorum, current.Name)
		} else if current.ReadyNodeCount == 0 && current.NodeCount > 0 && current.State == cell.Active {
			withoutNodes = append(withoutNodes, current.Name)
		}
	}
	if len(withoutQuorum) == len(snapshot.Cells) {
		return []string{"the coordinators have no quorum, or it is unreachable: new sessions are refused and failovers wait"}
	}
	warnings = appendWarning(warnings, "the coordinators have no quorum, or it is unreachable, so failovers wait in", withoutQuorum)
	warnings = appendWarning(warnings, "no coordinator answers, so the totals omit the nodes of", snapshot.OmittedCells)
	if snapshot.Store != nil && !snapshot.Store.IsAvailable {
		warnings = append(warnings, "the store answers no gateway: stored responses and the session API fail")
	}
	switch {
	case !slices.ContainsFunc(snapshot.Nodes, isReady):
		return append(warnings, "no node is ready")
	case !slices.ContainsFunc(snapshot.Gateways, isReady):
		warnings = append(warnings, "no gateway is ready")
	}
	return appendWarning(warnings, "no node is ready in", withoutNodes)
}

// listClientWarnings describes the recent faults that reached clients.
func listClientWarnings(snapshot *Snapshot) (warnings []string) {
	totals := snapshot.EventTotals
	warnings = appendTotal(warnings, "sessions failed in the last 10 minutes", totals[history.Failure])
	warnings = appendTotal(warnings, "streams interrupted in the last 10 minutes", totals[history.Interruption])
	warnings = appendTotal(warnings, "requests refused in the last minute", sumEvents(snapshot.Events, history.Refusal, currentWindow))
	if count := totals[history.Stall].Count; count > 0 {
		warnings = append(warnings, fmt.Sprintf("streams stalled for over %.0f s in the last 10 minutes: %d", wire.MaxPause.Seconds(), count))
	}
	if seconds := totals[history.Pause].MaxSeconds; seconds > wire.MaxPause.Seconds() {
		warnings = append(warnings, fmt.Sprintf("a stream paused for %.1f s in the last 10 minutes", seconds))
	}
	return warnings
}

func listDegradedWarnings(snapshot *Snapshot) (warnings []string) {
	total := &snapshot.Total
	warnings = appendWarning(warnings, "racks down", snapshot.DownRacks)
	warnings = appendWarning(warnings, "ignored for an incompatible protocol version", snapshot.Incompatible)
	if count := total.Repairing - total.Deferred; count > 0 {
		warnings = append(warnings, fmt.Sprintf("sessions without full protection: %d", count))
	}
	if queue := total.Queue; queue.Count > 0 {
		warnings = append(warnings, fmt.Sprintf("requests waiting for capacity: %d (%s), the oldest for %.1f s", queue.Count, cmp.Or(queue.Resource, "unknown"), queue.LongestSeconds))
	}
	if total.Headroom == 0 && total.Streams > 0 && snapshot.HasQuorum {
		warnings = append(warnings, "no headroom for new streams")
	}
	return warnings
}

func listNotes(snapshot *Snapshot) []string {
	notes := []string{}
	if count := snapshot.Total.Deferred; count > 0 {
		notes = append(notes, fmt.Sprintf("idle sessions that have two logs, and get a further copy in the background: %d", count))
	}
	var throttled []string
	for _, current := range snapshot.Tenants {
		if count := current.Errors[history.Throttle]; count > 0 {
			throttled = append(throttled, fmt.Sprintf("%s (%d)", current.Name, count))
		}
	}
	return appendWarning(notes, "requests refused at a tenant's limit in the last 10 minutes", throttled)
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
		warnings = appendWarning(warnings, problem, names[problem])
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
	problems = slices.Clone(member.Problems)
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
	if member.Load.AwaitingMemory > 0 {
		problems = append(problems, "no memory for the blocks of running turns, so new turns are refused")
	}
	if member.Load.SameRack > 0 {
		problems = append(problems, "sessions without a buddy on another rack")
	}
	return problems
}

// listFingerprintWarnings returns a warning for each engine fingerprint other than
// the most common one among the nodes with the same cell and models.
func listFingerprintWarnings(members []Member) []string {
	groups := groupMembers(members, func(member Member) string { return member.Cell + "\n" + strings.Join(member.Models, "\n") })
	warnings := []string{}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		warnings = append(warnings, listMinorityFingerprints(groups[key])...)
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

// appendTotal appends nothing if total has no event.
func appendTotal(warnings []string, description string, total EventTotal) []string {
	if total.Count == 0 {
		return warnings
	}
	return append(warnings, fmt.Sprintf("%s: %d (%s)", description, total.Count, strings.Join(total.causes, ", ")))
}

// appendWarning appends nothing if names is empty.
func appendWarning(warnings []string, description string, names []string) []string {
	if len(names) == 0 {
		return warnings
	}
	return append(warnings, description+": "+formatNames(names))
}

func formatNames(names []string) string {
	if omittedCount := len(names) - maxWarningNameCount; omittedCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxWarningNameCount], ", "), omittedCount)
	}
	return strings.Join(names, ", ")
}
