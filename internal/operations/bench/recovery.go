package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

const (
	// recoveryPollInterval is the resolution of the times that come from metrics.
	recoveryPollInterval = 50 * time.Millisecond
	// detectionTime exceeds the largest --suspect-timeout. Until then, a cluster
	// that shows no failover may not have noticed the fault.
	detectionTime = 2500 * time.Millisecond
	// lagTimeout limits the wait for a quiet second, which an overloaded machine or a
	// workload with frequent prompts never has.
	lagTimeout = 5 * time.Second
	// maxFaultJitter spreads faults over the phases of the members' timers.
	maxFaultJitter = 100 * time.Millisecond
)

// injectFaults cycles through the fault kinds: Config.FaultCount faults, or else
// each kind at least once and on until end.
func (r *run) injectFaults(ctx context.Context, end time.Time) error {
	kinds := r.config.FaultKinds
	random := rand.New(rand.NewPCG(0, r.config.Seed))
	randomKinds := []string{faultKill, "pause", "drain"}
	if len(r.gateways) > 1 && r.config.usesOnlySessionAPI() {
		randomKinds = append(randomKinds, faultGatewayKill)
	}
	if err := r.measureBaseline(ctx); err != nil {
		return fmt.Errorf("before the first fault: %w", err)
	}
	for index := 0; index < cmp.Or(r.config.FaultCount, len(kinds)) || r.config.FaultCount == 0 && time.Now().Before(end); index++ {
		kind := kinds[index%len(kinds)]
		if kind == faultRandom {
			kind = randomKinds[random.IntN(len(randomKinds))]
		}
		if err := r.measureFault(ctx, kind, time.Duration(random.Int64N(int64(maxFaultJitter)))); err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
	}
	return nil
}

// measureFault follows a baseline. It injects a fault, restores the cluster and measures
// the next baseline.
func (r *run) measureFault(ctx context.Context, kind string, jitter time.Duration) error {
	delay := max(r.config.FaultInterval-settleTime, 0) + jitter
	if r.config.AfterRejoin {
		if _, err := r.runFault(ctx, faultKill); err != nil {
			return fmt.Errorf("restart a node for after-rejoin: %w", err)
		}
		delay = r.config.FaultInterval + jitter
	}
	if err := r.waitForTime(ctx, time.Now().Add(delay), recoveryPollInterval); err != nil {
		return err
	}
	healthyBefore := r.monitor.healthyFailovers
	result, err := r.runFault(ctx, kind)
	if err != nil {
		return err
	}
	if err := r.measureBaseline(ctx); err != nil {
		return fmt.Errorf("after the victims returned: %w", err)
	}
	clear(r.monitor.victims)
	result.HealthyFailovers = r.monitor.healthyFailovers - healthyBefore
	undisturbed := combineBaselines(r.baselines, result.Window.ToDuration())
	result.BaselineGap = report.ToMilliseconds(undisturbed.longestGap)
	result.BaselineStall = report.ToMilliseconds(undisturbed.longestStall)

	r.recorder.updateReport(func(total *report.Report, _ *report.Second) { total.Faults = append(total.Faults, result) })
	r.printProgress(kind+" "+strings.Join(result.Victims, ","),
		fmt.Sprintf("pause %v, %v without a fault, full protection after %v", result.Pause, result.BaselineGap, result.FullProtection))
	return nil
}

// runFault injects a fault, measures the recovery and restores the victims.
func (r *run) runFault(ctx context.Context, kind string) (report.Fault, error) {
	f := &fault{run: r, faultType: faultTypes[kind], result: report.Fault{Kind: kind}}
	err := f.measureRecovery(ctx)
	// Even an interrupted run leaves no member paused or dead.
	return f.result, cmp.Or(err, f.restoreVictims(r.cleanupContext))
}

func (f *fault) measureRecovery(ctx context.Context) error {
	f.observeCluster(ctx)
	target, err := f.monitor.selectMember(f.role, (*member).countStreams)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	failoversBefore := sumCounts(f.monitor.failoversByPeer)
	start := time.Now()
	f.result.Time = start
	f.monitor.peaks = peaks{}
	f.recorder.beginFaultWindow(start)
	if err := f.inject(f, ctx, target); err != nil {
		return err
	}

	signalledAt := start.Add(f.result.LastSignal.ToDuration())
	isDetected := func() bool {
		return f.result.Exit > 0 || f.monitor.lastFailoverAt.After(signalledAt) || time.Since(signalledAt) > detectionTime
	}
	if err := f.waitUntil(ctx, recoveryPollInterval, isDetected); err != nil {
		return err
	}
	err = f.waitUntilSettled(ctx)
	window, _ := f.recorder.inspectStreams()
	if err != nil {
		return fmt.Errorf("after a pause of %v: %w", report.ToMilliseconds(window.longestGap), err)
	}

	measureUntil := func(end time.Time) report.Milliseconds { return report.ToMilliseconds(max(end.Sub(signalledAt), 0)) }
	result := &f.result
	result.Window = report.ToMilliseconds(time.Since(start))
	result.Pause = report.ToMilliseconds(window.longestGap)
	result.GeneratorStall = report.ToMilliseconds(window.longestStall)
	result.FullRate = measureUntil(window.lastLagAt)
	result.FullProtection = max(measureUntil(f.monitor.lastFailoverAt), measureUntil(f.monitor.repairing.clearedAt))
	if f.monitor.hasStandbys && f.monitor.incompleteStandbys.count == 0 {
		result.CompleteStandbys = new(max(result.FullProtection, measureUntil(f.monitor.incompleteStandbys.clearedAt)))
	}
	result.RepairBound = report.ToMilliseconds(f.monitor.peaks.repairBound)
	result.PeakBudgetShare = f.monitor.peaks.linkShare / report.BudgetShare
	result.Failovers = sumCounts(f.monitor.failoversByPeer) - failoversBefore
	return nil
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
		if !m.hasTwoCopies() {
			return false
		}
		if recoveredAt.IsZero() {
			recoveredAt = time.Now()
		}
		if r.lacksStandbys() {
			return false
		}
		quietTime := min(time.Since(recoveredAt), time.Since(m.repairing.clearedAt), time.Since(window.lastLagAt))
		return quietTime >= settleTime || time.Since(recoveredAt) >= lagTimeout
	})
	if err != nil {
		return r.describeBacklog(err)
	}
	return nil
}
