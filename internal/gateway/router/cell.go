package router

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxEchoAge is the silence from which a preferred node no longer counts for Health. It
// exceeds the ping interval of idlePolicy.
const maxEchoAge = 750 * time.Millisecond

// Health is what the preferred nodes show of their cell.
type Health struct {
	// Models lists what any registered node of the cell serves.
	Models []string
	// Departed lists the nodes that have no registration, but may return.
	Departed []*wire.Member
	// NodeCount counts the preferred nodes that answer, and TurnCount their running turns.
	NodeCount, TurnCount int
	// HasFlexCapacity also counts the slots that higher tiers may take from flex turns.
	HasFreeCapacity, HasFlexCapacity bool
}

// GetHealth returns the current Health.
func (r *Router) GetHealth() Health {
	health := Health{Models: r.models, Departed: r.links.ListExpectedDeparted()}
	for _, peer := range r.placer.preferred {
		if peer.IsReachable() && r.links.GetTime().Sub(peer.GetEcho()) <= maxEchoAge {
			health.NodeCount++
			health.TurnCount += getExpectedLoad(peer)
			health.HasFreeCapacity = health.HasFreeCapacity || hasFreeCapacity(peer)
			health.HasFlexCapacity = health.HasFlexCapacity || hasCapacityFor(peer, wire.TierDefault)
		}
	}
	return health
}

func listModels(members []*wire.Member) (models []string) {
	for _, member := range members {
		models = append(models, member.Models...)
	}
	slices.Sort(models)
	return slices.Compact(models)
}

// SetTableVersion ends with wire.CodeRetry each create that would be placed under a lower
// Permit.TableVersion.
func (r *Router) SetTableVersion(version uint64) { r.permits.tableVersion = version }

// SetCellCount divides the gateway's cache of records among cellCount routers, so that its size does not depend on their number.
func (r *Router) SetCellCount(cellCount int) { r.routes.cache.otherCellCount = max(cellCount-1, 0) }

// SetNeedsRepair ends with wire.CodeRetry, while needsRepair is true, each create that would be
// placed with Permit.RequiresRepair.
func (r *Router) SetNeedsRepair(needsRepair bool) { r.permits.needsRepair = needsRepair }

// isPlacementForbidden reports whether the directory is certain to refuse the call's create.
func (d *dispatcher) isPlacementForbidden(call *Call) bool {
	permit := &call.request.Permit
	return permit.TableVersion < d.permits.tableVersion || permit.Grant == wire.RevokedGrant || permit.RequiresRepair && d.permits.needsRepair
}

// Refuse is like Close for a call whose client gets a refusal, or a turn in another cell. If a
// node accepts the call later, it is told to end that turn without billing it.
func (r *Router) Refuse(now clock.Monotonic, call *Call) {
	r.links.SetTime(now)
	r.calls.closeCall(call)
}

// EndAllCalls follows the removal of the cell from the cluster, which frees the keys of its
// sessions. It ends each stream with wire.CodeSessionLost, and each unanswered request with
// wire.CodeRetry. No call may start until the cell is added again. It returns the keys of the streams.
func (r *Router) EndAllCalls(now clock.Monotonic) (streamKeys []string) {
	r.links.SetTime(now)
	r.routes.cache = recordCache{}
	for _, rt := range r.routes.list {
		for _, call := range rt.calls {
			switch {
			case call.isSearch():
				r.calls.endSearch(call)
			case call.isAccepted():
				streamKeys = append(streamKeys, rt.key)
				// The owner may not learn of the removal. In the store, the handler's lost marker ends the turn.
				if call.target != nil && !call.isEvictable {
					call.target.Send(&wire.Request{
						CallID: r.calls.ids.allocateID(), Operation: wire.OperationCancel, FollowsFault: true,
						Key: rt.key, UID: rt.record.UID, Epoch: rt.record.Epoch, After: call.cursor, HasAfter: true,
					})
				}
				r.calls.endCall(call, &wire.Reply{Code: wire.CodeSessionLost, Message: "the session's cell was removed from the cluster"})
			case call.getOperation() == wire.OperationDelete && call.checked:
				r.calls.endCall(call, &wire.Reply{})
			default:
				r.calls.closeCall(call) // endCall would restart a continuation as a create in this cell.
				call.handler.HandleReply(&wire.Reply{Code: wire.CodeRetry})
			}
		}
		rt.setRecord(wire.Record{})
	}
	return slices.Compact(streamKeys)
}

// IssueGrant returns a permit that ends with the gateway's registration or its next revocation.
func (r *Router) IssueGrant() wire.Grant {
	return wire.Grant{Registration: r.permits.registration, Number: r.permits.ids.allocateID()}
}

// StartSearch looks for the sessions that hold a prefix of signature, as a create with key
// would, and passes the result to onEnd. onEnd must not block or call back into the Router.
func (r *Router) StartSearch(now clock.Monotonic, key string, signature wire.Signature, onEnd func(*prefix.Search)) {
	request := &pendingRequest{Request: wire.Request{Operation: wire.OperationCreate, Key: key, KeyIsNew: true}, onSearchEnd: onEnd}
	r.startCall(now, &Call{request: request}, prefix.NewSearch(key, signature))
}

// StartAfterSearch is like Start for a create whose StartSearch has ended with search.
func (r *Router) StartAfterSearch(now clock.Monotonic, request wire.Request, search *prefix.Search, handler Handler) *Call {
	return r.startCall(now, &Call{handler: handler, request: &pendingRequest{Request: request}}, *search)
}
