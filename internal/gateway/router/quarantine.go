package router

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// quarantineDuration exceeds the time in which an engine loads its model, so a client that keeps
	// repeating an input cannot fail engines faster than they restart.
	quarantineDuration  = 10 * time.Minute
	maxQuarantinedCount = 1024
	// maxConfirmedCount failures with wire.RenderFailure.IsConfirmed refuse an input. With the failure that made
	// it a suspect, they are as many as end a turn. One can be that of an engine that has just been killed.
	maxConfirmedCount = 2
)

// inputQuarantine holds the inputs during whose rendering an engine has failed.
type inputQuarantine struct {
	inputs []quarantinedInput // in the order of their expiry
}

type quarantinedInput struct {
	// size saves the computation of digest for almost all other inputs.
	size      int
	digest    uint64
	expiresAt clock.Running
	// confirmedCount counts the failures with wire.RenderFailure.IsConfirmed.
	confirmedCount int
	// hasSucceeded reports that an engine has rendered the input since its last failure.
	hasSucceeded bool
}

// rendering is the state of one call's attempts to have its input rendered.
type rendering struct {
	// failedNodes have sent a wire.RenderFailure since the call's start. Their wire.Load may not show it yet.
	failedNodes []wire.MemberID
	// firstProgressAt is the time of the first wire.RenderProgress, or 0.
	firstProgressAt clock.Running
	// isInputUntested reports that the input is a suspect without quarantinedInput.hasSucceeded.
	isInputUntested bool
	// hasFailed reports a wire.RenderFailure for this call itself.
	hasFailed bool
	// hasFailedLate reports a failure at least unavailableTimeout after firstProgressAt. With
	// further attempts, the client would wait for a response header until a proxy times out.
	hasFailedLate bool
}

func (r *rendering) recordFailure(now clock.Running) {
	r.hasFailed = true
	r.hasFailedLate = r.firstProgressAt != 0 && now.Sub(r.firstProgressAt) >= unavailableTimeout
}

func computeInputDigest(request *wire.Request) uint64 {
	tenantName, _ := tenant.SplitKey(request.Key)
	return xxh3.HashSeed(request.Input, xxh3.Hash(fmt.Appendf(nil, "%q %q %d", tenantName, request.Model, xxh3.Hash(request.Parameters))))
}

// findInput returns the element for the input of request, or nil.
func (q *inputQuarantine) findInput(now clock.Running, request *wire.Request) *quarantinedInput {
	for len(q.inputs) > 0 && now >= q.inputs[0].expiresAt {
		q.inputs = q.inputs[1:]
	}
	isRendered := request.Operation <= wire.OperationContinue || request.Operation == wire.OperationCount
	if !isRendered || !slices.ContainsFunc(q.inputs, func(input quarantinedInput) bool { return input.size == len(request.Input) }) {
		return nil
	}
	digest := computeInputDigest(request)
	if index := slices.IndexFunc(q.inputs, func(input quarantinedInput) bool { return input.digest == digest }); index >= 0 {
		return &q.inputs[index]
	}
	return nil
}

func (q *inputQuarantine) recordFailure(now clock.Running, request *wire.Request, isConfirmed bool) {
	input := q.findInput(now, request)
	if input == nil {
		q.inputs = append(q.inputs, quarantinedInput{size: len(request.Input), digest: computeInputDigest(request), expiresAt: now.Add(quarantineDuration)})
		q.inputs = q.inputs[max(len(q.inputs)-maxQuarantinedCount, 0):]
		input = &q.inputs[len(q.inputs)-1]
	}
	input.hasSucceeded = false
	if isConfirmed {
		input.confirmedCount++
	}
}

func (q *inputQuarantine) recordSuccess(now clock.Running, request *wire.Request) {
	if input := q.findInput(now, request); input != nil {
		input.hasSucceeded = true
	}
}

func (d *dispatcher) handleRenderFailure(from *node, failure *wire.RenderFailure) {
	switch call := d.byID[failure.CallID]; {
	case call == nil:
	case failure.ProbationEnd != 0:
		d.recordTurnFailure(call, failure)
	case call.target == from && !call.isAccepted():
		d.quarantine.recordFailure(d.links.GetRunTime(), &call.request.Request, failure.IsConfirmed)
		call.request.rendering.recordFailure(d.links.GetRunTime())
		d.updateSuspectCalls(from.ID)
		d.applyQuarantine(call)
	}
}

// updateSuspectCalls marks each waiting call whose input is in the quarantine, and records failedNode for it.
func (d *dispatcher) updateSuspectCalls(failedNode wire.MemberID) {
	for _, call := range d.byID {
		if call.isAccepted() || call.isSearch() {
			continue
		}
		request := call.request
		request.IsSuspect = request.IsSuspect || d.quarantine.findInput(d.links.GetRunTime(), &request.Request) != nil
		if request.IsSuspect && !slices.Contains(request.rendering.failedNodes, failedNode) {
			request.rendering.failedNodes = append(request.rendering.failedNodes, failedNode)
		}
	}
}

// applyQuarantine marks the request of call if its input may have failed an engine. It ends call
// if the input has, or with rendering.hasFailedLate.
func (d *dispatcher) applyQuarantine(call *Call) (isRefused bool) {
	if call.isAccepted() || call.isSearch() {
		return false
	}
	input := d.quarantine.findInput(d.links.GetRunTime(), &call.request.Request)
	call.request.IsSuspect = input != nil
	call.request.rendering.isInputUntested = input != nil && !input.hasSucceeded
	switch {
	case input != nil && input.confirmedCount >= maxConfirmedCount:
		d.refuseInput(call, "tokenized", input.expiresAt)
	case call.request.rendering.hasFailedLate:
		d.endCall(call, &wire.Reply{Code: wire.CodeSessionUnavailable, Message: "the model's engine has failed or timed out while it tokenized this input", IsInputRefused: true})
	default:
		return false
	}
	return true
}

// refuseInput ends call, whose input is refused until the time until because engines have failed while they
// did action with it. No count of failures proves the input invalid, so the refusal is retryable.
func (d *dispatcher) refuseInput(call *Call, action string, until clock.Running) {
	retryAfter := until.Sub(d.links.GetRunTime()).Truncate(time.Second) + time.Second
	d.endCall(call, &wire.Reply{
		Code: wire.CodeSessionUnavailable, IsInputRefused: true, RetryAfter: retryAfter,
		Message: fmt.Sprintf("the model's engine has failed repeatedly while it %s this input, which is not tried again for %v", action, retryAfter),
	})
}

// protectLastEngine ends call if its input may fail the engine of target, and no other engine of its models
// works. Until an engine has rendered the input, it defers call while each other engine has a suspect input.
func (d *dispatcher) protectLastEngine(call *Call, target *node) (isWithheld bool) {
	if call.isAccepted() || !call.request.IsSuspect {
		return false
	}
	failedNodes := call.request.rendering.failedNodes
	switch {
	case d.placer.isLastWorkingEngine(target, failedNodes):
		d.endCall(call, &wire.Reply{Code: wire.CodeSessionUnavailable, Message: "an engine has failed while it tokenized this input, which is not tried again until two engines of the model work"})
	case call.request.rendering.isInputUntested && d.placer.isLastWorkingEngine(target, slices.Concat(failedNodes, d.listSuspectTargets())):
		d.scheduleRetry(call)
	default:
		return false
	}
	return true
}

// listSuspectTargets returns the nodes that have not answered a call with a suspect input, in no order.
func (d *dispatcher) listSuspectTargets() (targets []wire.MemberID) {
	for _, call := range d.byID {
		if !call.isAccepted() && call.request.IsSuspect && call.target != nil {
			targets = append(targets, call.target.ID)
		}
	}
	return targets
}

// isLastWorkingEngine reports whether other nodes serve the models of target, and each of them is in
// failedNodes or is known not to work.
func (p *placer) isLastWorkingEngine(target *node, failedNodes []wire.MemberID) (isLast bool) {
	for _, member := range p.nodes {
		if member.ID == target.ID || (!target.Member.CanPairWith(member) && !target.Member.CanShareLogs(member)) {
			continue
		}
		peer := p.links.GetPeer(member.ID)
		// A node that is not reachable has reported no load yet.
		mayServe := !peer.IsReachable() || peer.Load.Has(wire.LoadReady) || peer.Load.Has(wire.LoadLacksDirectory)
		if mayServe && !isFailing(peer) && !slices.Contains(failedNodes, member.ID) {
			return false
		}
		isLast = true
	}
	return isLast
}
