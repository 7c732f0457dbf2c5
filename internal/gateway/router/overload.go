package router

import (
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// Fewer than minOverloadCalls calls are not what overloads a host, so withholding a further one frees nothing.
	minOverloadCalls = 16
	// After an overload, the number of calls may double in each doublingDuration. The scheduling delay then shows
	// the effect of the withheld creates before too many are admitted.
	doublingDuration = 2 * time.Second
	// maxCPUWait leaves time to answer a withheld create within wire.MaxPause.
	maxCPUWait = 2 * time.Second
)

// overloadLimiter limits the calls that nodes serve for this gateway, during and after an overload.
// See journal/overload.md.
type overloadLimiter struct {
	// callCount is the number of calls that have a target.
	callCount    int
	isOverloaded bool
	// The last overload ended at overloadedAt with overloadedCallCount calls, or 0 if there was none.
	overloadedAt        clock.Running
	overloadedCallCount int
	// withheld has the creates that wait for the limit, oldest first.
	withheld []*Call
}

func (l *overloadLimiter) recordState(now clock.Running, isOverloaded bool) {
	if l.isOverloaded = isOverloaded; isOverloaded && l.callCount >= minOverloadCalls {
		l.overloadedAt, l.overloadedCallCount = now, l.callCount
	}
}

func (l *overloadLimiter) isAtLimit(now clock.Running) bool {
	growth := math.Exp2(now.Sub(l.overloadedAt).Seconds() / doublingDuration.Seconds())
	return l.callCount >= minOverloadCalls && (l.isOverloaded || l.overloadedCallCount > 0 && float64(l.callCount) >= growth*float64(l.overloadedCallCount))
}

// RecordSchedulingDelay takes the time for which an input has waited in the process.
func (r *Router) RecordSchedulingDelay(delay time.Duration) { r.links.RecordSchedulingDelay(delay) }

// isTickDue omits most ticks while the gateway lacks CPU, because each visits all calls.
func (r *Router) isTickDue(now clock.Monotonic) bool {
	return r.ticks.Advance(now, link.TickInterval) && (!r.links.IsContended() || r.contendedTicks.Advance(now, activePolicy.PingInterval))
}

// isOverloaded reports whether the gateway or most of its preferred nodes have wire.CPUOverloaded.
func (p *placer) isOverloaded() bool {
	count := 0
	for _, peer := range p.preferred {
		if peer.GetCPUState() == wire.CPUOverloaded && !peer.IsSuspected() {
			count++
		}
	}
	return p.links.GetCPUState() == wire.CPUOverloaded || 2*count > len(p.preferred)
}

// tickOverload must run at each tick.
func (d *dispatcher) tickOverload() {
	d.overload.recordState(d.links.GetRunTime(), d.placer.isOverloaded())
	d.overload.withheld = slices.DeleteFunc(d.overload.withheld, func(call *Call) bool { return call.route == nil })
}

// lacksCPUForCreate reports whether a new session could stop the admitted ones, and so has to wait.
func (d *dispatcher) lacksCPUForCreate() bool { return d.overload.isAtLimit(d.links.GetRunTime()) }

// withholdForCPU defers call while lacksCPUForCreate holds, and refuses it after maxCPUWait. One that can wait in the
// queue is refused at once. A create that follows a deleted session's objects has passed here as an earlier call, so
// a second wait could exceed wire.MaxPause.
func (d *dispatcher) withholdForCPU(call *Call) (isWithheld bool) {
	deadline := call.waitingSince.Add(maxCPUWait)
	switch {
	case !d.lacksCPUForCreate() || call.request.StoreSequence > 1:
		return false
	case call.request.CanWait || d.links.GetRunTime() >= deadline:
		d.endCall(call, &wire.Reply{Code: wire.CodeNoCapacity, Resource: wire.ResourceCPU, Message: "the gateway or most of its nodes lack CPU (exhausted: cpu)"})
	case !call.isWithheld:
		call.isWithheld, call.retryAt = true, deadline
		d.overload.withheld = append(d.overload.withheld, call)
	}
	return true
}

// releaseWithheldCalls must follow each batch of inputs, so that no later create takes the capacity that a call has freed.
func (d *dispatcher) releaseWithheldCalls() {
	for len(d.overload.withheld) > 0 && !d.lacksCPUForCreate() {
		call := d.overload.withheld[0]
		d.overload.withheld[0], d.overload.withheld = nil, d.overload.withheld[1:]
		if call.isWithheld, call.retryAt = false, 0; call.route != nil && call.target == nil {
			d.dispatchCall(call)
		}
	}
}
