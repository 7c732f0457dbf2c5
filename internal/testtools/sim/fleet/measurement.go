package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

type sessionEpoch struct {
	key   string
	epoch uint64
}

// measurement holds the results of one scenario.
type measurement struct {
	counters
	startedAt wire.Instant
	duration  time.Duration
	// failedAt holds the epochs that lost a member.
	failedAt   map[sessionEpoch]wire.Instant
	inherited  map[wire.MemberID]int
	moveCounts map[session.Cause]int

	directoryRequestCount                         int
	repairingCount, peakRepairing, peakGenerating int
	peakBudgetShare                               float64
	bounds                                        repairBounds
	// overloadDuration is the time during which a node had more running turns than
	// slots, and unreservedCount the latest number of nodes without a takeover reserve.
	overloadDuration time.Duration
	unreservedCount  int
}

func newMeasurement() *measurement {
	return &measurement{failedAt: map[sessionEpoch]wire.Instant{}, inherited: map[wire.MemberID]int{}, moveCounts: map[session.Cause]int{}}
}

func (f *fleet) startMeasurement() *measurement {
	f.measurement = newMeasurement()
	f.measurement.startedAt = f.now
	for _, m := range f.members {
		m.counters = counters{}
	}
	return f.measurement
}

func (f *fleet) collectStats() {
	f.visitMembers(func(m *member) {
		if m.host != nil {
			m.stats = m.host.GetStats()
		}
	})
	r := f.measurement
	r.repairingCount, r.unreservedCount = 0, 0
	nodes := f.listNodes()
	if slices.ContainsFunc(nodes, func(m *member) bool { return m.stats.Generating > f.config.MaxStreams }) {
		r.overloadDuration += pollInterval
	}
	for _, m := range nodes {
		if m.stats.Headroom < 0 {
			r.unreservedCount++
		}
		r.repairingCount += m.stats.Repairing
		r.peakRepairing, r.peakGenerating = max(r.peakRepairing, r.repairingCount), max(r.peakGenerating, m.stats.Generating)
	}
}

func (f *fleet) finishMeasurement() {
	r := f.measurement
	r.duration = f.now - r.startedAt
	for _, duration := range []*time.Duration{&r.duration, &r.overloadDuration, &r.bounds.holder, &r.bounds.even} {
		*duration *= time.Duration(f.timeScale)
	}
	f.runFor(2 * directoryInterval) // the last results reach the gateways
	for _, m := range f.members {
		r.frameCount += m.frameCount
		r.failoverCount += m.failoverCount
		r.rebuildCount += m.rebuildCount
		r.errorCount += m.errorCount
		for _, cause := range m.moveCauses {
			r.moveCounts[cause]++
		}
		r.peakBytes, r.longestPause = max(r.peakBytes, m.peakBytes), max(r.longestPause, m.longestPause)
	}
	r.peakBudgetShare = float64(r.peakBytes) / f.config.GetLinkBudget()
}

func (r *measurement) String() string {
	return fmt.Sprintf("affected=%d failovers=%d lost=%d rebuilds=%d pause=%v recovery=%v holder_bound=%v even_bound=%v max_copies=%d peak_repairing=%d "+
		"heirs=%d max_inherited=%d max_generating=%d overloaded=%v without_reserve=%d peak_budget_share=%.2f directory_requests=%d moves=%v",
		len(r.failedAt), r.failoverCount, r.errorCount, r.rebuildCount, r.longestPause, r.duration, r.bounds.holder, r.bounds.even, r.bounds.mostCopies, r.peakRepairing,
		len(r.inherited), findMaximum(r.inherited), r.peakGenerating, r.overloadDuration, r.unreservedCount, r.peakBudgetShare, r.directoryRequestCount, r.moveCounts)
}

func findMaximum[K comparable](counts map[K]int) int {
	return slices.Max(slices.AppendSeq([]int{0}, maps.Values(counts)))
}

// formatRange sorts values and formats their minimum, median and maximum.
func formatRange(values []int) string {
	if len(values) == 0 {
		return "none"
	}
	slices.Sort(values)
	return fmt.Sprintf("%d/%d/%d", values[0], values[len(values)/2], values[len(values)-1])
}

func (f *fleet) formatNodes(getValue func(*member) int) string {
	var values []int
	for _, m := range f.listNodes() {
		values = append(values, getValue(m))
	}
	return formatRange(values)
}

// describeLoad formats the nodes' latest statistics.
func (f *fleet) describeLoad() string {
	return fmt.Sprintf("owned=%s backed=%s inheritable=%s headroom=%s peers=%s",
		f.formatNodes(func(m *member) int { return m.stats.Owned }), f.formatNodes(func(m *member) int { return m.stats.Backed }),
		f.formatNodes(func(m *member) int { return m.stats.Inheritable }), f.formatNodes(func(m *member) int { return m.stats.Headroom }),
		f.formatNodes(func(m *member) int { return m.stats.Peers }))
}

// measureSteadyState describes a second without faults, and the placement.
func (f *fleet) measureSteadyState() string {
	f.startMeasurement()
	f.runFor(time.Second)
	f.collectStats()
	eventCount := 0
	for _, m := range f.members {
		eventCount += m.eventCount
	}
	return fmt.Sprintf("steady (min/median/max of nodes): sessions=%d events=%d %s frames_per_second=%s\n%s",
		len(f.records), eventCount, f.describeLoad(), f.formatNodes(func(m *member) int { return m.frameCount }), f.describeCopysets())
}

// describeCopysets computes the risk of simultaneous failures from the distinct
// sets of nodes that hold all copies of some session.
func (f *fleet) describeCopysets() string {
	sessionCounts := map[string]int{}
	rackCounts := map[string]map[wire.MemberID]int{}
	for _, record := range f.records {
		for _, failed := range record.ListMembers() {
			rack := f.getMember(failed).Rack
			if rackCounts[rack] == nil {
				rackCounts[rack] = map[wire.MemberID]int{}
			}
			for _, survivor := range record.ListMembers() {
				if survivor != failed {
					rackCounts[rack][survivor]++
				}
			}
		}
		if record.Failure == "" {
			sessionCounts[fmt.Sprint(slices.Sorted(slices.Values(record.ListMembers())))]++
		}
	}
	countSubsets := func(nodeCount int) float64 {
		count := 1.0
		for index := range f.config.BuddyCount + 1 {
			count *= float64(nodeCount-index) / float64(index+1)
		}
		return count
	}
	getPercent := func(failureCount int) float64 {
		return 100 * (1 - math.Pow(1-float64(len(sessionCounts))/countSubsets(f.nodeCount), countSubsets(failureCount)))
	}
	// rackCopies holds, for each rack, the most sessions that one node shares with it.
	var rackCopies []int
	for _, counts := range rackCounts {
		rackCopies = append(rackCopies, findMaximum(counts))
	}
	return fmt.Sprintf("copysets=%d mean_sessions=%.1f max_sessions=%d max_rack_sessions=%s chance_of_loss: 2_failures=%.2g%% 3_failures=%.2g%%",
		len(sessionCounts), float64(len(f.records))/float64(len(sessionCounts)), findMaximum(sessionCounts), formatRange(rackCopies), getPercent(2), getPercent(3))
}
