package bench

import (
	"context"
	"fmt"
	"time"
)

const (
	// quietTime without a move or failover shows that a rebalancing has ended.
	quietTime = 2 * settleTime
	// rebalanceTimeout limits the wait for quietTime, which some workloads never have.
	rebalanceTimeout = time.Minute
)

// waitForMoves waits until the cluster has finished its repairs and its rebalancing. It
// returns false if only the repairs have ended.
func (r *run) waitForMoves(ctx context.Context) (haveEnded bool, err error) {
	m := r.monitor
	start := time.Now()
	err = r.waitUntil(ctx, recoveryPollInterval, func() bool {
		haveEnded = min(time.Since(start), time.Since(m.lastMoveAt), time.Since(m.lastFailoverAt)) >= quietTime
		hasTimedOut := time.Since(start) > min(rebalanceTimeout, r.config.WaitTimeout/2)
		return m.hasFullProtection() && !r.lacksStandbys() && (haveEnded || hasTimedOut)
	})
	if err != nil {
		return false, r.describeBacklog(err)
	}
	return haveEnded, nil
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

// waitUntilSettled returns once every copy is complete and, for settleTime, no session
// has failed over or been repairing and no stream has lagged.
func (r *run) waitUntilSettled(ctx context.Context) error {
	m := r.monitor
	// recoveredAt is the first scrape without a repair since the last failover or pause.
	var recoveredAt time.Time
	err := r.waitUntil(ctx, recoveryPollInterval, func() bool {
		window, silence := r.recorder.inspectStreams()
		if m.lastFailoverAt.After(recoveredAt) || silence > r.recorder.allowedGap+settleTime/2 {
			recoveredAt = time.Time{}
		}
		if !m.hasFullProtection() {
			return false
		}
		if recoveredAt.IsZero() {
			recoveredAt = time.Now()
		}
		if r.lacksStandbys() {
			return false
		}
		settledTime := min(time.Since(recoveredAt), time.Since(m.repairing.clearedAt), time.Since(window.lastLagAt))
		return settledTime >= settleTime || time.Since(recoveredAt) >= lagTimeout
	})
	if err != nil {
		return r.describeBacklog(err)
	}
	return nil
}
