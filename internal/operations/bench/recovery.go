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
	if err := r.waitForTime(ctx, time.Now().Add(max(r.config.Baseline, time.Second)), recoveryPollInterval); err != nil {
		return err
	}
	end = end.Add(r.config.Baseline)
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

// measureFault runs one fault of kind after Config.FaultInterval and jitter.
func (r *run) measureFault(ctx context.Context, kind string, jitter time.Duration) error {
	delay := max(r.config.FaultInterval-quietTime, 0) + jitter
	if r.config.AfterRejoin {
		restart := &fault{run: r, faultType: faultTypes[faultKill], result: report.Fault{Kind: "rejoin"}}
		if err := restart.stopAndRestoreVictims(ctx); err != nil {
			return fmt.Errorf("restart a node for after-rejoin: %w", err)
		}
		restart.endWindow()
		delay = r.config.FaultInterval + jitter
	}
	if err := r.waitForTime(ctx, time.Now().Add(delay), recoveryPollInterval); err != nil {
		return err
	}
	f := &fault{run: r, faultType: faultTypes[kind], result: report.Fault{Kind: kind}}
	if err := f.stopAndRestoreVictims(ctx); err != nil {
		if len(f.result.Victims) > 0 { // Their failovers would otherwise count as those of healthy nodes.
			f.result.IsUnsettled = true
			f.endWindow()
		}
		return err
	}
	haveMovesEnded, err := r.waitForMoves(ctx)
	f.result.IsUnsettled = !haveMovesEnded
	f.endWindow()
	if err != nil {
		return fmt.Errorf("after the victims returned: %w", err)
	}
	return nil
}

func (f *fault) stopAndRestoreVictims(ctx context.Context) error {
	err := f.measureRecovery(ctx)
	f.addStreamWindow(f.recorder.beginFaultWindow(time.Now()))
	// Even an interrupted run leaves no member paused or dead.
	err = cmp.Or(err, f.restoreVictims(f.cleanupContext))
	f.result.Downtime = report.ToMilliseconds(time.Since(f.result.Time))
	return err
}

func (f *fault) addStreamWindow(window faultWindow) {
	f.result.Pause = max(f.result.Pause, report.ToMilliseconds(window.longestGap))
	f.result.GeneratorStall = max(f.result.GeneratorStall, report.ToMilliseconds(window.longestStall))
}

// endWindow adds the time since the victims' return to the result, and reports it.
func (f *fault) endWindow() {
	window, silence := f.recorder.inspectStreams()
	window.longestGap = max(window.longestGap, silence)
	f.addStreamWindow(window)
	result := f.result
	result.ReturnPause = report.ToMilliseconds(window.longestGap)
	result.Window = report.ToMilliseconds(time.Since(result.Time))
	f.recorder.updateReport(func(total *report.Report, _ *report.Second) { total.Faults = append(total.Faults, result) })
	clear(f.monitor.victims)
	f.printProgress(result.Kind+" "+strings.Join(result.Victims, ","),
		fmt.Sprintf("pause %v, %v after the return, full protection after %v", result.Pause, result.ReturnPause, result.FullProtection))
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

	signalledAt := f.result.Time.Add(f.result.LastSignal.ToDuration())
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
	result.TurnProtection = max(measureUntil(f.monitor.firstFailoverAt), measureUntil(f.monitor.repairingTurns.clearedAt))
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
