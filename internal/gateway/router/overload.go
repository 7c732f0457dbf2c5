package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxContendedCreates may be in progress under wire.CPUContended, so that the scheduling delay shows their
// effect before too many are admitted.
const maxContendedCreates = 8

// RecordSchedulingDelay takes the time for which an input has waited in the process.
func (r *Router) RecordSchedulingDelay(delay time.Duration) { r.links.RecordSchedulingDelay(delay) }

// isTickDue omits most ticks while the gateway lacks CPU, because each visits all calls.
func (r *Router) isTickDue(now clock.Monotonic) bool {
	return r.ticks.Advance(now, link.TickInterval) && (!r.links.IsContended() || r.contendedTicks.Advance(now, activePolicy.PingInterval))
}

// getCPUState returns the state of the gateway, or that which most preferred nodes have reached if it is worse.
func (p *placer) getCPUState() wire.CPUState {
	state := p.links.GetCPUState()
	for state < wire.CPUOverloaded && 2*p.countNodesAbove(state) > len(p.preferred) {
		state++
	}
	return state
}

func (p *placer) countNodesAbove(state wire.CPUState) (count int) {
	for _, peer := range p.preferred {
		if peer.GetCPUState() > state && !peer.IsSuspected() {
			count++
		}
	}
	return count
}

func (d *dispatcher) countCreates() (count int) {
	for _, peer := range d.links.ListPeers() {
		count += len(peer.State.permits)
	}
	return count
}

// withholdForCPU defers or refuses call if a new session could stop the admitted ones.
func (d *dispatcher) withholdForCPU(call *Call) (isWithheld bool) {
	state := d.placer.getCPUState()
	switch {
	case state == wire.CPUAvailable || (state == wire.CPUContended && d.countCreates() < maxContendedCreates):
		return false
	case state == wire.CPUContended && d.links.GetRunTime().Sub(call.waitingSince) < maxPlacementDuration:
		d.scheduleRetry(call)
	default:
		d.endCall(call, &wire.Reply{Code: wire.CodeNoCapacity, Message: "the gateway or most of its nodes lack CPU"})
	}
	return true
}
