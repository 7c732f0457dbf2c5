package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

// The fault kinds with behaviour beyond their faultType.
const (
	faultGatewayKill    = "gateway-kill"
	faultDoubleKill     = "double-kill"
	faultRollingRestart = "rolling-restart"
	faultRandom         = "random"
)

// faultType selects the victims of a fault and their signal.
type faultType struct {
	role      string
	signal    syscall.Signal
	wholeRack bool
}

var faultTypes = map[string]faultType{
	"kill":              {role: report.RoleNode, signal: syscall.SIGKILL},
	"pause":             {role: report.RoleNode, signal: syscall.SIGSTOP},
	"drain":             {role: report.RoleNode, signal: syscall.SIGTERM},
	"rack-kill":         {role: report.RoleNode, signal: syscall.SIGKILL, wholeRack: true},
	"rack-pause":        {role: report.RoleNode, signal: syscall.SIGSTOP, wholeRack: true},
	faultGatewayKill:    {role: report.RoleGateway, signal: syscall.SIGKILL},
	faultDoubleKill:     {role: report.RoleNode, signal: syscall.SIGKILL},
	faultRollingRestart: {role: report.RoleNode, signal: syscall.SIGTERM},
}

const (
	// recoveryPollInterval is the resolution of the time to full protection.
	recoveryPollInterval = 50 * time.Millisecond
	// detectionTime exceeds the largest --suspect-timeout. Until then, a cluster
	// that shows no failover may not have noticed the fault.
	detectionTime = 2500 * time.Millisecond
	// lagTimeout limits the wait for the full token rate, which an overloaded machine
	// never reaches.
	lagTimeout = 5 * time.Second
)

// ListFaultKinds returns the values of Config.FaultKinds.
func ListFaultKinds() []string { return append(slices.Sorted(maps.Keys(faultTypes)), faultRandom) }

// injectFaults cycles through the fault kinds: Config.FaultCount faults, or else
// each kind at least once and on until end.
func (r *run) injectFaults(ctx context.Context, end time.Time) error {
	kinds, random := r.config.FaultKinds, rand.New(rand.NewPCG(0, r.config.Seed))
	randomKinds := []string{"kill", "pause", "drain"}
	if len(r.gateways) > 1 && r.config.API == APISession {
		randomKinds = append(randomKinds, faultGatewayKill)
	}
	for index := 0; index < cmp.Or(r.config.FaultCount, len(kinds)) || r.config.FaultCount == 0 && time.Now().Before(end); index++ {
		kind := kinds[index%len(kinds)]
		targets := []*member{nil}
		switch kind {
		case faultRollingRestart:
			targets = r.monitor.listUp(report.RoleNode)
		case faultRandom:
			kind = randomKinds[random.IntN(len(randomKinds))]
		}
		for _, target := range targets {
			// The jitter spreads faults over the phases of the members' timers.
			if err := r.waitForTime(ctx, time.Now().Add(r.config.FaultInterval+time.Duration(random.Int64N(int64(100*time.Millisecond))))); err != nil {
				return err
			}
			f := &fault{run: r, faultType: faultTypes[kind], result: report.Fault{Kind: kind}}
			if err := f.injectAndMeasure(ctx, target); err != nil {
				return fmt.Errorf("%s %s: %w", kind, strings.Join(f.result.Victims, ","), err)
			}
		}
	}
	return nil
}

// fault is one fault in progress.
type fault struct {
	*run
	faultType
	victims []*member
	result  report.Fault
	// failoversBefore is the cluster's count of failovers before the fault.
	failoversBefore int64
}

// injectAndMeasure hits target, or the busiest member if it is nil, measures the recovery
// and restores the victims.
func (f *fault) injectAndMeasure(ctx context.Context, target *member) error {
	f.observeCluster(ctx)
	candidates := f.monitor.listUp(f.role)
	if len(candidates) == 0 {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("no %s is running", f.role))
	}
	target = cmp.Or(target, findLargest(candidates, (*sample).countStreams))
	f.failoversBefore = sumCounts(f.monitor.failoversByPeer)
	healthyBefore := f.monitor.healthyFailovers

	f.result.Time = time.Now()
	f.recorder.beginFaultWindow(f.result.Time)
	var err error
	for _, member := range candidates {
		if member == target || f.wholeRack && member.Rack == target.Rack {
			err = cmp.Or(err, f.signalVictim(member))
		}
	}
	if err == nil {
		err = f.measureRecovery(ctx)
	}
	// Even an interrupted run leaves no member paused or dead.
	if err = cmp.Or(err, f.restoreVictims(f.cleanupContext)); err != nil {
		return err
	}
	if _, err := f.waitUntilSettled(ctx, time.Now(), func() bool { return true }); err != nil {
		return fmt.Errorf("after the victims returned: %w", err)
	}
	clear(f.monitor.victims)

	f.result.Failovers, f.result.HealthyFailovers = f.countFailovers(), f.monitor.healthyFailovers-healthyBefore
	f.recorder.updateReport(func(result *report.Report, _ *report.Second) { result.Faults = append(result.Faults, f.result) })
	f.printProgress(f.result.Kind+" "+strings.Join(f.result.Victims, ","),
		fmt.Sprintf("pause %v, full protection after %v", f.result.Pause, f.result.FullProtection))
	return nil
}

func findLargest(members []*member, getValue func(*sample) float64) *member {
	return slices.MaxFunc(members, func(a, b *member) int { return cmp.Compare(getValue(&a.latest), getValue(&b.latest)) })
}

func (f *fault) countFailovers() int64 {
	return sumCounts(f.monitor.failoversByPeer) - f.failoversBefore
}

func (f *fault) signalVictim(victim *member) error {
	f.victims = append(f.victims, victim)
	f.result.Victims = append(f.result.Victims, victim.Name)
	f.result.VictimStreams += int(victim.latest.countStreams())
	f.monitor.victims[victim.Name] = true
	f.setStopped(victim, f.signal != syscall.SIGTERM)
	return f.config.Cluster.Signal(victim.Member, f.signal)
}

func (f *fault) setStopped(victim *member, isStopped bool) {
	victim.isStopped = isStopped
	if index := slices.Index(f.config.Cluster.Gateways, victim.Member); index >= 0 {
		f.gateways[index].isDown.Store(isStopped)
	}
}

func (f *fault) measureRecovery(ctx context.Context) error {
	hasTakenEffect := func() bool { return f.countFailovers() > 0 || time.Since(f.result.Time) > detectionTime }
	switch {
	case f.result.Kind == faultDoubleKill:
		if err := f.killDuringRepair(ctx); err != nil {
			return err
		}
	case f.role == report.RoleGateway && len(f.gateways) == 1:
		if err := f.restoreVictims(ctx); err != nil {
			return err
		}
	case f.signal == syscall.SIGTERM:
		hasTakenEffect = func() bool {
			if f.result.Exit == 0 && !f.config.Cluster.IsRunning(f.victims[0].Member) {
				f.result.Exit = report.ToMilliseconds(time.Since(f.result.Time))
			}
			return f.result.Exit > 0
		}
	}
	protectedAt, err := f.waitUntilSettled(ctx, f.result.Time, hasTakenEffect)
	window, _ := f.recorder.inspectStreams()
	f.result.Pause = report.ToMilliseconds(window.longestGap)
	f.result.FullRate = report.ToMilliseconds(window.lastLagAt.Sub(f.result.Time))
	f.result.FullProtection = report.ToMilliseconds(protectedAt.Sub(f.result.Time))
	f.result.GeneratorStall = report.ToMilliseconds(window.longestStall)
	return err
}

// killDuringRepair waits until every session of the first victim has a new buddy,
// and kills the node that owns the most sessions whose blocks are still being copied.
func (f *fault) killDuringRepair(ctx context.Context) error {
	var previousCount int64
	err := f.waitUntil(ctx, recoveryPollInterval, func() bool {
		count := f.countFailovers()
		isStable := count == previousCount && f.monitor.sumGauge(metricSealed) == 0
		previousCount = count
		return isStable && (count > 0 || time.Since(f.result.Time) > detectionTime)
	})
	if err != nil {
		return err
	}
	if f.monitor.sumGauge(metricRepairing) == 0 {
		return errors.New("the repair ended before the second kill; raise --prompt-tokens or lower --link-gbps")
	}
	return f.signalVictim(findLargest(f.monitor.listUp(report.RoleNode), func(s *sample) float64 { return s.values[metricRepairing] }))
}

// waitUntilSettled returns once, for settleTime, hasTakenEffect has been true, no
// session has failed over or been repairing, and no stream has lagged. protectedAt
// is the first scrape after the last failover or repair, or start if there was none.
func (f *fault) waitUntilSettled(ctx context.Context, start time.Time, hasTakenEffect func() bool) (protectedAt time.Time, err error) {
	protectedAt, unsettledAt := start, start
	failoverCount, wasRepairing := f.countFailovers(), false
	var silence time.Duration
	err = f.waitUntil(ctx, recoveryPollInterval, func() bool {
		now, isRepairing := time.Now(), f.monitor.sumGauge(metricRepairing) > 0
		if isRepairing || wasRepairing || f.countFailovers() > failoverCount {
			protectedAt = now
		}
		failoverCount, wasRepairing = f.countFailovers(), isRepairing
		f.result.RepairBound = max(f.result.RepairBound, report.ToMilliseconds(f.monitor.computeRepairBound()))
		var window faultWindow
		window, silence = f.recorder.inspectStreams()
		if !hasTakenEffect() || silence > f.recorder.allowedGap+settleTime/2 {
			unsettledAt = now
		}
		stableTime := min(now.Sub(protectedAt), now.Sub(unsettledAt))
		return f.monitor.sumGauge(metricSealed) == 0 && (min(stableTime, now.Sub(window.lastLagAt)) >= settleTime || stableTime >= lagTimeout)
	})
	if err != nil {
		err = fmt.Errorf("%w with %.0f sessions repairing, %.0f in reconfiguration and a stream silent for %v",
			err, f.monitor.sumGauge(metricRepairing), f.monitor.sumGauge(metricSealed), silence.Round(time.Millisecond))
	}
	return protectedAt, err
}

// restoreVictims continues or restarts the victims and waits until they are ready.
func (f *fault) restoreVictims(ctx context.Context) error {
	var problems []error
	for _, victim := range f.victims {
		if f.signal == syscall.SIGSTOP {
			problems = append(problems, f.config.Cluster.Signal(victim.Member, syscall.SIGCONT))
		} else {
			problems = append(problems, f.config.Cluster.Restart(ctx, victim.Member))
			victim.latest = sample{}
		}
	}
	for _, victim := range f.victims {
		problems = append(problems, f.config.Cluster.WaitUntilReady(ctx, victim.Member))
		f.setStopped(victim, false)
	}
	f.victims = nil
	return errors.Join(problems...)
}
