package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// minDisturbance is the shortest stall that is recorded. With the 50 ms between two pings
// and some queueing, it can reach the silence after which a node is suspected.
const minDisturbance Milliseconds = 50

// maxListedFailovers limits the lines of text. The JSON has all of them.
const maxListedFailovers = 20

// longStall is about the silence after which a node is rightly replaced.
const longStall Milliseconds = 100

// Disturbance describes one second in which a host stalled or lost packets.
type Disturbance struct {
	// Host is empty for the machine of a local cluster.
	Host     string `json:"host"`
	UnixTime int64  `json:"unix_time"`
	// Stall is the longest time in which the host did not run an idle watcher. Steal is the most
	// that the hypervisor took from one processor, which need not be the watcher's.
	Stall           Milliseconds `json:"stall_ms"`
	Steal           Milliseconds `json:"steal_ms"`
	Retransmissions int          `json:"tcp_retransmissions"`
}

// IsSignificant reports whether d is worth recording.
func (d *Disturbance) IsSignificant() bool {
	return max(d.Stall, d.Steal) >= minDisturbance || d.Retransmissions > 0
}

// FalseFailover counts the sessions that left a node in one second, although no fault had
// stopped that node.
type FalseFailover struct {
	Node         string `json:"node"`
	SessionCount int64  `json:"sessions"`
	// Disturbance covers the node's host in that second and the one before. A node's name must
	// start with that of its host and "-".
	Disturbance
}

func (r *Report) collectFalseFailovers() {
	r.HealthyFailovers, r.FalseFailovers = 0, nil
	// lastCausedAt is the latest second in which a fault made a session leave each node.
	lastCausedAt := map[string]int64{}
	for _, second := range r.Timeline {
		for _, node := range slices.Sorted(maps.Keys(second.Failovers)) {
			count := second.Failovers[node]
			// Idle sessions leave a victim's former process in the background, long after its return.
			if r.wasVictim(node, second.UnixTime) {
				count -= second.CrashFailovers[node]
			}
			if count == 0 {
				continue
			}
			// Failovers that began during the fault can end after it.
			if r.isStopped(node, second.UnixTime) || lastCausedAt[node] == second.UnixTime-1 {
				lastCausedAt[node] = second.UnixTime
			} else {
				r.addFalseFailover(FalseFailover{node, count, r.findDisturbance(node, second.UnixTime)})
			}
		}
	}
}

func (r *Report) addFalseFailover(failover FalseFailover) {
	r.FalseFailovers = append(r.FalseFailovers, failover)
	r.HealthyFailovers += failover.SessionCount
	for index, f := range r.Faults {
		if failover.UnixTime >= f.Time.Unix() && failover.UnixTime < f.Time.Add(f.Window.ToDuration()).Unix() {
			r.Faults[index].HealthyFailovers += failover.SessionCount
		}
	}
}

func (r *Report) wasVictim(node string, unixTime int64) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return slices.Contains(f.Victims, node) && unixTime >= f.Time.Unix()
	})
}

func (r *Report) isStopped(node string, unixTime int64) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return slices.Contains(f.Victims, node) && unixTime >= f.Time.Unix() && unixTime <= f.getReturnTime().Unix()
	})
}

func (r *Report) findDisturbance(node string, unixTime int64) Disturbance {
	total := Disturbance{UnixTime: unixTime}
	for _, d := range r.Disturbances {
		if (d.UnixTime == unixTime || d.UnixTime == unixTime-1) && (d.Host == "" || strings.HasPrefix(node, d.Host+"-")) {
			total.Host = d.Host
			total.Stall = max(total.Stall, d.Stall)
			total.Steal = max(total.Steal, d.Steal)
			total.Retransmissions += d.Retransmissions
		}
	}
	return total
}

// writeFalseFailovers lists the largest groups, in the order of their times.
func (r *Report) writeFalseFailovers(table io.Writer) {
	listed := slices.Clone(r.FalseFailovers)
	slices.SortStableFunc(listed, func(a, b FalseFailover) int { return cmp.Compare(b.SessionCount, a.SessionCount) })
	listed = listed[:min(len(listed), maxListedFailovers)]
	slices.SortStableFunc(listed, func(a, b FalseFailover) int { return cmp.Compare(a.UnixTime, b.UnixTime) })
	for _, f := range listed {
		fmt.Fprintf(table, "Left healthy %s\t%d sessions at %s (%+d s); host's stall %v, steal %v, %d retransmissions\n", f.Node, f.SessionCount,
			time.Unix(f.UnixTime, 0).UTC().Format(time.TimeOnly), f.UnixTime-r.Start.Unix(), f.Stall, f.Steal, f.Retransmissions)
	}
}

func (r *Report) describeFalseFailovers() string {
	var rampCount, cleanupCount, stalledCount int64
	for _, f := range r.FalseFailovers {
		if f.UnixTime < r.Start.Unix() {
			rampCount += f.SessionCount
		} else if f.UnixTime > r.End.Unix() {
			cleanupCount += f.SessionCount
		}
		if f.Stall > longStall {
			stalledCount += f.SessionCount
		}
	}
	return fmt.Sprintf("%d (%d in the ramp, %d in the cleanup), %d without a stall of the host over %.0f ms",
		r.HealthyFailovers, rampCount, cleanupCount, r.HealthyFailovers-stalledCount, longStall)
}
