package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

const (
	faultKill        = "kill"
	faultGatewayKill = "gateway-kill"
	faultRandom      = "random"
)

// faultType describes one kind of fault.
type faultType struct {
	role   string
	signal syscall.Signal
	// inject starts with target, the busiest member of role.
	inject func(f *fault, ctx context.Context, target *member) error
}

var faultTypes = map[string]faultType{
	faultKill:         {report.RoleNode, syscall.SIGKILL, (*fault).signalProcess},
	"group-kill":      {report.RoleNode, syscall.SIGKILL, (*fault).signalGroup},
	"pause":           {report.RoleNode, syscall.SIGSTOP, (*fault).signalProcess},
	"rack-kill":       {report.RoleNode, syscall.SIGKILL, (*fault).signalRack},
	"rack-pause":      {report.RoleNode, syscall.SIGSTOP, (*fault).signalRack},
	"pair-kill":       {report.RoleNode, syscall.SIGKILL, (*fault).signalOwnerAndBuddy},
	"successor-kill":  {report.RoleNode, syscall.SIGKILL, (*fault).signalOwnerAndSuccessor},
	"double-kill":     {report.RoleNode, syscall.SIGKILL, (*fault).signalTwoNodes},
	"drain":           {report.RoleNode, syscall.SIGTERM, (*fault).drainNode},
	"rolling-restart": {report.RoleNode, syscall.SIGTERM, (*fault).restartAllNodes},
	faultGatewayKill:  {report.RoleGateway, syscall.SIGKILL, (*fault).signalGateway},
}

// ListFaultKinds returns the values of Config.FaultKinds.
func ListFaultKinds() []string { return append(slices.Sorted(maps.Keys(faultTypes)), faultRandom) }

// fault is one fault in progress.
type fault struct {
	*run
	faultType
	// victims holds the members that have yet to be restored.
	victims []*member
	result  report.Fault
}

func (f *fault) signalProcess(_ context.Context, victim *member) error {
	f.addVictim(victim)
	return f.config.Cluster.Signal(victim.Member, f.signal)
}

func (f *fault) signalGroup(_ context.Context, victim *member) error {
	if err := f.config.Cluster.SignalGroup(victim.Member, f.signal); err != nil {
		return err
	}
	f.addVictim(victim)
	return nil
}

func (f *fault) signalRack(ctx context.Context, target *member) (err error) {
	for _, node := range f.monitor.listUp(report.RoleNode) {
		if node.Rack == target.Rack {
			err = cmp.Or(err, f.signalProcess(ctx, node))
		}
	}
	return err
}

// signalGateway restarts the only gateway at once, so that its streams can resume.
func (f *fault) signalGateway(ctx context.Context, target *member) error {
	if err := f.signalProcess(ctx, target); err != nil || len(f.gateways) > 1 {
		return err
	}
	return f.restoreVictims(ctx)
}

// signalOwnerAndBuddy signals owner, and at once the buddy of the most of its running turns.
func (f *fault) signalOwnerAndBuddy(ctx context.Context, owner *member) error {
	turnCounts, err := countTurnsByBuddy(ctx, f.monitor.httpClient, owner.AdminURL)
	if err != nil {
		return err
	}
	buddy, err := f.monitor.selectMember(f.role, func(node *member) float64 { return turnCounts[node.Name] })
	if err != nil || turnCounts[buddy.Name] == 0 {
		return cmp.Or(err, fmt.Errorf("%s owns no running turn", owner.Name))
	}
	f.result.Time = time.Now()
	return cmp.Or(f.signalProcess(ctx, owner), f.signalProcess(ctx, buddy))
}

// signalOwnerAndSuccessor ends with the node that has taken over the most streams.
func (f *fault) signalOwnerAndSuccessor(ctx context.Context, owner *member) error {
	streamsBefore := map[*member]float64{}
	for _, node := range f.monitor.listUp(report.RoleNode) {
		streamsBefore[node] = node.countStreams()
	}
	return f.signalTwice(ctx, owner, func(node *member) float64 { return node.countStreams() - streamsBefore[node] })
}

// signalTwoNodes ends with the node that owns the most sessions under repair.
func (f *fault) signalTwoNodes(ctx context.Context, first *member) error {
	return f.signalTwice(ctx, first, func(node *member) float64 { return node.latest.values[metricRepairing] })
}

// signalTwice signals first and, after Config.FaultDelay, the node with the highest score.
func (f *fault) signalTwice(ctx context.Context, first *member, getScore func(*member) float64) error {
	secondAt := time.Now().Add(f.config.FaultDelay)
	if err := f.signalProcess(ctx, first); err != nil {
		return err
	}
	if err := f.waitForTime(ctx, secondAt, recoveryPollInterval); err != nil {
		return err
	}
	second, err := f.monitor.selectMember(f.role, getScore)
	if err != nil {
		return err
	}
	return f.signalProcess(ctx, second)
}

func (f *fault) drainNode(ctx context.Context, node *member) error {
	start := time.Now()
	if err := f.signalProcess(ctx, node); err != nil {
		return err
	}
	if err := f.waitUntil(ctx, recoveryPollInterval, func() bool { return !f.config.Cluster.IsRunning(node.Member) }); err != nil {
		return fmt.Errorf("%s has not exited: %w", node.Name, err)
	}
	f.result.Exit = max(f.result.Exit, report.ToMilliseconds(time.Since(start)))
	return nil
}

// restartAllNodes drains each node as soon as the previous one is ready again.
func (f *fault) restartAllNodes(ctx context.Context, _ *member) error {
	for _, node := range f.monitor.listUp(report.RoleNode) {
		if err := f.drainNode(ctx, node); err != nil {
			return err
		}
		if err := f.restoreVictims(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (f *fault) addVictim(victim *member) {
	f.victims = append(f.victims, victim)
	f.result.Victims = append(f.result.Victims, victim.Name)
	f.result.VictimStreams += int(victim.countStreams())
	f.result.LastSignal = report.ToMilliseconds(time.Since(f.result.Time))
	f.monitor.firstFailoverAt = time.Time{}
	f.monitor.victims[victim.Name] = true
	f.setStopped(victim, f.signal != syscall.SIGTERM)
}

func (f *fault) setStopped(victim *member, isStopped bool) {
	victim.isStopped = isStopped
	for _, gateway := range f.gateways {
		if gateway.url == victim.URL {
			gateway.isDown.Store(isStopped)
		}
	}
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
