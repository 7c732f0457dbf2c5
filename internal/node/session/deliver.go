package session

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxEventsSize bounds the entries of one Events message, and so a gateway's
// buffer for a client that reads a backlog.
const maxEventsSize = 4 << 10

var gatewayPolicy = link.Policy{PingInterval: time.Second, Timeout: 4 * time.Second}

// reader is one gateway call that receives a session's events.
type reader struct {
	replica *replica
	gateway *peer
	callID  uint64
	// cursor is the ID of the last event sent.
	cursor uint64
	paused bool
}

func (h *Host) addReader(r *replica, gateway *peer, callID, after uint64) {
	if previous := gateway.State.readers[callID]; previous != nil {
		h.removeReader(previous)
	}
	if gateway.State.readers == nil {
		gateway.State.readers = map[uint64]*reader{}
	}
	added := &reader{replica: r, gateway: gateway, callID: callID, cursor: after}
	gateway.State.readers[callID] = added
	r.owner.readers = append(r.owner.readers, added)
}

func (h *Host) removeReader(removed *reader) {
	o := removed.replica.owner
	delete(removed.gateway.State.readers, removed.callID)
	o.readers = slices.DeleteFunc(o.readers, func(other *reader) bool { return other == removed })
	o.readerLeftAt = h.now
}

func (h *Host) handleFlow(from *peer, flow *wire.Flow) {
	target := from.State.readers[flow.CallID]
	switch {
	case target == nil:
		if flow.Action == wire.FlowResume {
			from.Send(&wire.Reply{CallID: flow.CallID, Code: wire.CodeRetry})
		}
	case flow.Action == wire.FlowClose || flow.Action == wire.FlowDecline:
		h.removeReader(target)
	case flow.Action == wire.FlowPause:
		target.paused = true
	default:
		target.paused, target.cursor = false, min(flow.After, target.replica.owner.savedEvents)
		h.deliverEvents(target.replica)
	}
	// No client knows of such a session, so none would delete it.
	if r := h.findOwned(flow.UID, 1); r != nil && r.owner.servedOnlyCreation && r.change == nil {
		h.endSession(r, wire.CodeSessionDeleted)
	}
}

// isProtected reports whether the buddies' state allows tokens to be released.
func (h *Host) isProtected(r *replica) bool {
	return h.config.Engine.ExactRebuild && !h.config.HoldUntilCopied || slices.ContainsFunc(r.listBuddies(), (*follower).isComplete)
}

// deliverEvents sends saved events to the readers that lack them.
func (h *Host) deliverEvents(r *replica) {
	o := r.owner
	if r.isSealed() || len(o.unfenced) > 0 || !h.isProtected(r) {
		return
	}
	// sendEvents may remove the reader.
	for _, target := range slices.Backward(o.readers) {
		switch {
		case target.paused || target.cursor >= o.savedEvents:
		case h.now < o.leaseUntil:
			h.sendEvents(r, target)
		case len(o.unsaved) == 0:
			h.markUnsent(r) // its acknowledgement renews the lease
		}
	}
}

func (h *Host) sendEvents(r *replica, target *reader) {
	o, log := r.owner, r.log
	doneID := log.findTurn(target.cursor).doneID
	available := o.savedEvents
	if doneID != 0 {
		available = min(available, doneID)
	}
	lastID := target.cursor + 1
	for lastID < available && log.eventOffsets[lastID]-log.eventOffsets[target.cursor] < maxEventsSize {
		lastID++
	}
	h.eventsMessage = wire.Events{
		CallID: target.callID, Epoch: r.record.Epoch, FirstID: target.cursor + 1,
		Backlog: lastID < available, Entries: log.getEvents(target.cursor, lastID),
	}
	target.gateway.Send(&h.eventsMessage)
	h.eventsMessage.Entries = nil
	target.cursor, target.paused = lastID, lastID < available
	log.checkpoint.Delivered = max(log.checkpoint.Delivered, lastID)
	if o.pausedAt != 0 {
		event := r.newEvent(EventResumed, "")
		event.Duration, o.pausedAt = h.now-o.pausedAt, 0
		h.environment.Report(event)
	}
	if lastID == doneID {
		h.removeReader(target)
	}
}

func (h *Host) sendFence(r *replica, gateway *peer) {
	gateway.Send(&wire.Fence{Key: r.key, Record: r.record})
}

func (h *Host) handleFenceAck(from *peer, ack *wire.FenceAck) {
	if r := h.findOwned(ack.UID, ack.Epoch); r != nil {
		r.owner.unfenced = removeMember(r.owner.unfenced, from.ID)
		h.deliverEvents(r)
	}
}

// setGateways replaces the list, which prepared logs may share.
func (h *Host) setGateways(r *replica, gateways []wire.MemberID) {
	r.log.checkpoint.Gateways, r.owner.gatewaysChanged = gateways, true
	h.markUnsent(r)
}

// tickGateways ends the wait for unfenced gateways and detaches unused ones.
func (h *Host) tickGateways(r *replica) {
	o := r.owner
	for _, target := range slices.Backward(o.readers) {
		if target.gateway.Watch(gatewayPolicy); target.gateway.IsSuspected() {
			h.dismissReader(target)
		}
	}
	if len(o.unfenced) > 0 {
		o.unfenced = slices.DeleteFunc(o.unfenced, func(id wire.MemberID) bool {
			return h.now >= o.fenceUntil || h.links.GetPeer(id).IsRefused()
		})
		h.deliverEvents(r)
		return
	}
	// A gateway stays attached for as long as it might accept events in transit.
	gateways := r.log.checkpoint.Gateways
	isUnused := func(id wire.MemberID) bool {
		return !slices.ContainsFunc(o.readers, func(target *reader) bool { return target.gateway.ID == id })
	}
	if len(o.replies) == 0 && h.now-o.readerLeftAt > wire.FenceTimeout && slices.ContainsFunc(gateways, isUnused) {
		h.setGateways(r, slices.DeleteFunc(slices.Clone(gateways), isUnused))
	}
}

func (h *Host) dismissReader(target *reader) {
	target.gateway.Send(&wire.Reply{CallID: target.callID, Code: wire.CodeRetry, Record: target.replica.record})
	h.removeReader(target)
}

// dismissCalls asks gateway, or every gateway if it is nil, to repeat its calls
// at the owner in r.record.
func (h *Host) dismissCalls(r *replica, gateway *peer) {
	o := r.owner
	for _, target := range slices.Backward(o.readers) {
		if gateway == nil || target.gateway == gateway {
			h.dismissReader(target)
		}
	}
	if gateway != nil {
		return
	}
	for _, pending := range o.replies {
		h.sendRetry(pending.call, r)
	}
	if o.admission != nil {
		h.sendRetry(o.admission.call, r)
	}
	o.replies, o.admission = nil, nil
	h.updateUsage(r)
}

// removeMember returns members without id. It modifies members.
func removeMember(members []wire.MemberID, id wire.MemberID) []wire.MemberID {
	return slices.DeleteFunc(members, func(member wire.MemberID) bool { return member == id })
}
