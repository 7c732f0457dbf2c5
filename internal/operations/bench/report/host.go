package report

import (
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

// Disturbance describes one second in which a host stalled or lost packets.
type Disturbance struct {
	Host     string `json:"host"`
	UnixTime int64  `json:"unix_time"`
	// Stall is the longest time in which the host did not run an idle watcher. Steal is the most
	// that the hypervisor took from one processor, which need not be the watcher's.
	Stall           Milliseconds `json:"stall_ms"`
	Steal           Milliseconds `json:"steal_ms"`
	Retransmissions int          `json:"tcp_retransmissions"`
}

// IsSignificant reports whether d can explain a failover.
func (d *Disturbance) IsSignificant() bool {
	return max(d.Stall, d.Steal) >= minDisturbance || d.Retransmissions > 0
}

// FalseFailover counts the sessions that left a node in one second, outside the window of a
// fault that hit that node.
type FalseFailover struct {
	Node         string `json:"node"`
	SessionCount int64  `json:"sessions"`
	// Disturbance covers the node's host in that second and the one before. A node's name must
	// start with that of its host and "-".
	Disturbance
}

func (r *Report) collectFalseFailovers() {
	r.HealthyFailovers = 0
	for _, second := range r.Timeline {
		for _, node := range slices.Sorted(maps.Keys(second.Failovers)) {
			if !r.isVictim(node, second.UnixTime) {
				r.HealthyFailovers += second.Failovers[node]
				r.FalseFailovers = append(r.FalseFailovers, FalseFailover{node, second.Failovers[node], r.findDisturbance(node, second.UnixTime)})
			}
		}
	}
}

func (r *Report) isVictim(node string, unixTime int64) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return slices.Contains(f.Victims, node) && unixTime >= f.Time.Unix() && unixTime <= f.Time.Add(f.Window.ToDuration()).Unix()
	})
}

func (r *Report) findDisturbance(node string, unixTime int64) Disturbance {
	total := Disturbance{UnixTime: unixTime}
	for _, d := range r.Disturbances {
		if (d.UnixTime == unixTime || d.UnixTime == unixTime-1) && strings.HasPrefix(node, d.Host+"-") {
			total.Host = d.Host
			total.Stall = max(total.Stall, d.Stall)
			total.Steal = max(total.Steal, d.Steal)
			total.Retransmissions += d.Retransmissions
		}
	}
	return total
}

func (r *Report) writeFalseFailovers(table io.Writer) {
	var unexplainedCount int64
	for _, f := range r.FalseFailovers {
		if !f.IsSignificant() {
			unexplainedCount += f.SessionCount
		}
		fmt.Fprintf(table, "  %s %s\t%d sessions; host's stall %v, steal %v, %d retransmissions\n",
			time.Unix(f.UnixTime, 0).UTC().Format(time.TimeOnly), f.Node, f.SessionCount, f.Stall, f.Steal, f.Retransmissions)
	}
	if r.WatcherCount > 0 {
		fmt.Fprintf(table, "Unexplained failovers\t%d\n", unexplainedCount)
	}
}
