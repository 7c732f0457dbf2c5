package session

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// call is a gateway's request in progress.
type call struct {
	gateway wire.MemberID
	request *wire.Request
	// turn is set for a create or a turn; its Input is nil until tokenized.
	turn        wire.Turn
	tokenizeErr error
}

// pendingReply is a reply that waits until the Append with index is saved, which
// also proves that the node was still the owner when it made the reply (rule 14).
type pendingReply struct {
	index uint64
	call  *call
	reply wire.Reply
}

func (h *Host) handleRequest(from *peer, request *wire.Request) {
	c := &call{gateway: from.ID, request: request}
	if request.Operation == wire.OperationCreate {
		request.After = 0
	}
	if request.Operation == wire.OperationCreate || request.Operation == wire.OperationTurn {
		c.turn = newTurn(request)
	}
	h.serveCall(c)
}

func (h *Host) serveCall(c *call) {
	request := c.request
	r := h.replicas[request.UID]
	switch {
	case request.UID == 0 && request.Operation == wire.OperationCreate:
		h.createSession(c)
	case r == nil || r.isRetained():
		h.sendRetry(c, r)
		h.links.GetPeer(c.gateway).Send(&wire.Absent{Key: request.Key, UID: request.UID, Epoch: request.Epoch})
	case r.owner == nil || r.isSealed() || request.Epoch > r.record.Epoch:
		if r.requested = true; request.Epoch > r.record.Epoch {
			h.readRecord(r)
		}
		h.sendRetry(c, r)
	default:
		h.serveAsOwner(r, c)
	}
}

func (h *Host) serveAsOwner(r *replica, c *call) {
	request, log := c.request, r.log
	if r.change != nil && len(r.change.calls) == 0 && request.Operation != wire.OperationDelete {
		h.abandonReconfiguration(r, wire.Reply{}) // the deletion of a session that seemed unused
	}
	r.owner.servedOnlyCreation = false
	if request.After > log.getEventCount() && request.Operation != wire.OperationTurn {
		h.refuseWhenSaved(r, c, wire.CodeInvalidRequest, fmt.Sprintf("event ID %d is beyond the last event ID %d", request.After, log.getEventCount()))
		return
	}
	target := log.findTurn(request.After)
	switch request.Operation {
	case wire.OperationCreate, wire.OperationTurn:
		h.serveTurn(r, c)
	case wire.OperationRead:
		if request.After == log.getEventCount() && !log.isRunning() {
			h.refuseWhenSaved(r, c, wire.CodeNoEvents, "")
			return
		}
		h.acceptWhenSaved(r, c, target)
	case wire.OperationStatus:
		if !request.HasAfter {
			target = log.getLastTurn()
		}
		h.acceptWhenSaved(r, c, target)
	case wire.OperationCancel:
		if target.doneID == 0 {
			h.finishTurn(r, wire.FinishCancelled)
		}
		h.acceptWhenSaved(r, c, target)
	case wire.OperationDelete:
		if r.change == nil {
			h.endSession(r, wire.CodeSessionDeleted)
		}
		r.change.calls = append(r.change.calls, c)
	default:
		h.refuseWhenSaved(r, c, wire.CodeInvalidRequest, fmt.Sprintf("operation %d is unknown", request.Operation))
	}
}

func (h *Host) sendReply(c *call, reply wire.Reply) {
	reply.CallID, reply.PermitNumber = c.request.CallID, c.request.Permit.Number
	h.links.GetPeer(c.gateway).Send(&reply)
}

// sendRetry asks the gateway to repeat c. r may be nil.
func (h *Host) sendRetry(c *call, r *replica) {
	reply := wire.Reply{Code: wire.CodeRetry}
	if r != nil {
		reply.Record = r.record
	}
	h.sendReply(c, reply)
}

func (h *Host) replyWhenSaved(r *replica, c *call, reply wire.Reply) {
	reply.Record = r.record
	r.owner.replies = append(r.owner.replies, pendingReply{r.owner.lastIndex + 1, c, reply})
	h.markUnsent(r)
}

func (h *Host) refuseWhenSaved(r *replica, c *call, code wire.Code, message string) {
	h.replyWhenSaved(r, c, wire.Reply{Code: code, Message: message})
}

func (h *Host) acceptWhenSaved(r *replica, c *call, target *turn) {
	log := r.log
	if gateways := log.checkpoint.Gateways; c.request.Operation.HasEvents() && !slices.Contains(gateways, c.gateway) {
		h.setGateways(r, append(slices.Clip(gateways), c.gateway))
	}
	h.replyWhenSaved(r, c, wire.Reply{
		Status: wire.Status{Model: log.model, Generating: log.isRunning(), LastEventID: log.getEventCount(), ContextTokens: uint64(log.contextTokens)},
		Turn:   wire.TurnInfo{After: target.after, DoneID: target.doneID, Metadata: log.getTurnRequest(target).Metadata},
	})
}

func (p pendingReply) startsReader() bool {
	return p.reply.Code == wire.CodeOK && p.call.request.Operation.HasEvents()
}

func (o *ownership) hasPendingReader() bool {
	return slices.ContainsFunc(o.replies, pendingReply.startsReader)
}

func (h *Host) sendSavedReplies(r *replica, savedIndex uint64) {
	o := r.owner
	for len(o.replies) > 0 && o.replies[0].index <= savedIndex {
		pending := o.replies[0]
		if o.replies = o.replies[1:]; len(o.replies) == 0 {
			o.replies = nil // frees the request's input
		}
		if status := &pending.reply.Status; pending.reply.Code == wire.CodeOK {
			status.Owner, status.Buddies = h.config.Self.Name, h.listNames(r.record.Buddies)
			status.Repairing, status.SameRack = h.isRepairing(r), h.isOnOneRack(r)
		}
		h.sendReply(pending.call, pending.reply)
		if request := pending.call.request; pending.startsReader() {
			h.addReader(r, h.links.GetPeer(pending.call.gateway), request.CallID, request.After)
		}
		r.requested = false
	}
}

func (h *Host) handleLocate(from *peer, locate *wire.Locate) {
	r := h.replicas[locate.UID]
	if locate.UID == 0 {
		index := slices.IndexFunc(h.replicaList, func(r *replica) bool { return r.key == locate.Key && r.isMember() })
		if index < 0 {
			return
		}
		r = h.replicaList[index]
	}
	if r != nil && r.record.Epoch > locate.Epoch {
		h.sendFence(r, from)
	}
	if r == nil || r.isRetained() {
		from.Send((*wire.Absent)(locate))
		return
	}
	r.requested = true
}
