package bench

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// rebalanceTimeout limits the wait for a second without a move or failover, which some
// workloads never have.
const rebalanceTimeout = 30 * time.Second

// baseline describes the streams during a period without a fault or its consequences.
type baseline struct {
	length, longestGap, longestStall time.Duration
}

// measureBaseline waits until the cluster has finished its repairs and its rebalancing, and
// appends the following settleTime to r.baselines.
func (r *run) measureBaseline(ctx context.Context) error {
	m := r.monitor
	deadline := time.Now().Add(min(rebalanceTimeout, r.config.WaitTimeout/2))
	var start time.Time
	err := r.waitUntil(ctx, recoveryPollInterval, func() bool {
		now := time.Now()
		waitsForMoves := now.Before(deadline)
		if waitsForMoves && (m.lastMoveAt.After(start) || m.lastFailoverAt.After(start)) {
			start = time.Time{}
		}
		if !m.hasTwoCopies() || r.lacksStandbys() {
			return false
		}
		if start.IsZero() {
			start = now
			r.recorder.beginFaultWindow(start)
		}
		return now.Sub(start) >= settleTime
	})
	if err != nil {
		return r.describeBacklog(err)
	}
	if m.lastMoveAt.After(start) || m.lastFailoverAt.After(start) {
		r.printProgress(r.phase, "sessions keep moving, and the baseline includes that")
	}
	window, silence := r.recorder.inspectStreams()
	r.baselines = append(r.baselines, baseline{time.Since(start), max(window.longestGap, silence), window.longestStall})
	return nil
}

// combineBaselines joins as many of the latest baselines as fit in length, and at least one.
// A longer period would have a longer gap, and so understate what a fault adds.
func combineBaselines(baselines []baseline, length time.Duration) (combined baseline) {
	for _, next := range slices.Backward(baselines) {
		if combined.length > 0 && combined.length+next.length > length {
			break
		}
		combined.length += next.length
		combined.longestGap = max(combined.longestGap, next.longestGap)
		combined.longestStall = max(combined.longestStall, next.longestStall)
	}
	return combined
}

func (r *run) lacksStandbys() bool {
	return r.config.WaitForStandbys && r.monitor.incompleteStandbys.count > 0
}

// describeBacklog adds the state of the recovery to err.
func (r *run) describeBacklog(err error) error {
	m := r.monitor
	_, silence := r.recorder.inspectStreams()
	return fmt.Errorf("%w with %d sessions repairing, %.0f in reconfiguration, %d incomplete standbys (see --wait-for-standbys) and a stream silent for %v",
		err, m.repairing.count, m.sumGauge(metricSealed), m.incompleteStandbys.count, silence.Round(time.Millisecond))
}
