package router

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// permitState fences creates (rule 16). A node that stops answering may still
// execute a create much later, when its client has had a reply from another node
// and has deleted that session. So the call continues only after the directory has
// revoked the first node's permit.
//
// A revocation also invalidates the earlier permits of other nodes. Their creates
// are repeated.
type permitState struct {
	registration wire.Registration
	// The permits up to withdrawn must be revoked, and those up to revoked are.
	withdrawn, revoked uint64
	// requestID is that of the revocation in progress, or 0, and revoking its number.
	requestID, revoking uint64
}

// SetRegistration records the gateway's current registration, or 0 once the
// previous one has ended.
func (r *Router) SetRegistration(registration wire.Registration) {
	r.permits.registration = registration
}

// withdrawPermits gives up on the creates that target has not answered.
func (r *Router) withdrawPermits(target *node) {
	permits := target.State.permits
	if len(permits) == 0 {
		return
	}
	target.State.permits, r.permits.withdrawn = nil, max(r.permits.withdrawn, permits[len(permits)-1])
	for _, rt := range r.routeList {
		for _, call := range rt.calls {
			if call.target == target && call.permit != 0 {
				r.withdrawPermit(call, call.permit)
			}
		}
	}
}

// withdrawPermit makes call wait until the directory has revoked the permit with number.
func (r *Router) withdrawPermit(call *Call, number uint64) {
	r.permits.withdrawn = max(r.permits.withdrawn, number)
	call.withdrawnPermit = number
	call.checked = false
	r.detachCall(call)
}

// tickPermits also covers the permits of calls that have ended.
func (r *Router) tickPermits() {
	for _, peer := range r.links.ListPeers() {
		if len(peer.State.permits) > 0 {
			if peer.Watch(activePolicy); peer.IsSuspected() {
				r.withdrawPermits(peer)
			}
		}
	}
	if p := &r.permits; p.withdrawn > p.revoked && p.requestID == 0 {
		p.requestID, p.revoking = r.allocateID(), p.withdrawn
		r.environment.CallDirectory(wire.DirectoryRequest{
			ID: p.requestID, Action: wire.DirectoryRevoke, Permit: wire.Permit{Registration: p.registration, Number: p.revoking},
		})
	}
}

func (r *Router) handleRevocation(err error) {
	p := &r.permits
	if p.requestID = 0; err == nil {
		p.revoked = p.revoking
		return
	}
	for _, rt := range r.routeList {
		r.refuseCalls(rt, p.revoking, r.awaitsRevocation)
	}
}

func (r *Router) awaitsRevocation(call *Call) bool { return call.withdrawnPermit > r.permits.revoked }
