package session

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/delivery"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The resources of a refusal besides those of package admission.
const (
	resourceBuddy    admission.Resource = "buddy"
	resourceDraining admission.Resource = "draining"
	resourceEngine   admission.Resource = "engine"
)

// call is a gateway's request in progress.
type call struct {
	node    *node
	gateway wire.MemberID
	request *wire.Request
	// digest identifies a request that starts a turn, and rendered is the result for its input.
	digest   uint64
	rendered *RenderJob
	// addedBytes is the call's change to its session's wire.Charge.
	addedBytes int64
}

func newCall(n *node, gateway wire.MemberID, request *wire.Request) *call {
	c := &call{node: n, gateway: gateway, request: request}
	if request.Operation == wire.OperationCreate {
		request.After = 0
	}
	if request.Operation <= wire.OperationContinue {
		c.digest = computeDigest(request)
	}
	return c
}

// serve runs again once the call's input is rendered, and once its session is created.
func (c *call) serve() {
	n, request := c.node, c.request
	if request.Operation == wire.OperationCount || (request.Operation == wire.OperationCreate && request.UID == 0) {
		c.serveWithoutSession()
		return
	}
	s := n.sessions.touchSession(request.UID)
	switch {
	case s == nil || !s.isDependent():
		c.sendRetry(s)
		n.peers.Send(c.gateway, &wire.Absent{Key: request.Key, UID: request.UID, Epoch: request.Epoch})
	case s.owner == nil || s.isSealed() || request.Epoch > s.record.Epoch || (request.Operation.HasEvents() && s.owner.isBlocked()):
		s.isRequested = true
		s.needsRead = s.needsRead || request.Epoch > s.record.Epoch
		c.sendRetry(s)
	default:
		c.serveAsOwner(s)
	}
}

func (c *call) serveAsOwner(s *session) {
	request, log := c.request, &s.log
	if p := s.proposer; p != nil && p.Kind == reconfig.KindDeletion && len(p.calls) == 0 && request.Operation != wire.OperationDelete {
		p.abandon(wire.Reply{}) // the deletion of a session that seemed unused
	}
	s.owner.hasServedOnlyCreation = false
	s.owner.isUnclaimed = s.owner.isUnclaimed && (request.Operation == wire.OperationDelete || request.Operation == wire.OperationStatus)
	switch {
	case request.Operation == wire.OperationDelete:
		c.serveDelete(s)
	case request.Operation <= wire.OperationContinue:
		c.serveTurn(s)
	case request.After > log.CountEvents():
		c.refuseWhenCommitted(s, wire.CodeInvalidRequest, fmt.Sprintf("event ID %d is beyond the last event ID %d", request.After, log.CountEvents()))
	case request.Operation == wire.OperationStatus && !request.HasAfter && log.HasVisibleTurn():
		c.acceptWhenCommitted(s, log.GetLastTurn())
	default:
		c.serveExistingTurn(s, log.FindTurn(request.After))
	}
}

func (c *call) serveExistingTurn(s *session, turn *sessionlog.Turn) {
	request, operation := c.request, c.request.Operation
	switch {
	case operation == wire.OperationCancel || (operation == wire.OperationErase && turn.After == request.After):
		if turn.DoneID == 0 {
			s.owner.runner.finishTurn(wire.FinishCancelled)
		}
		if operation == wire.OperationErase && !turn.IsErased {
			c.changeLog(s, func() { s.owner.eraseTurn(turn.Index) })
		}
		c.acceptWhenCommitted(s, turn)
	case turn.IsErased || operation == wire.OperationErase:
		c.refuseWhenCommitted(s, wire.CodeNotFound, "")
	case operation == wire.OperationRead && request.After == s.log.CountEvents() && !s.log.IsRunning():
		c.refuseWhenCommitted(s, wire.CodeNoEvents, "")
	case operation == wire.OperationRead || operation == wire.OperationStatus:
		c.acceptWhenCommitted(s, turn)
	default:
		c.refuseWhenCommitted(s, wire.CodeInvalidRequest, fmt.Sprintf("operation %d is unknown", operation))
	}
}

// changeLog runs change, and records its effect on the charge of s.
func (c *call) changeLog(s *session, change func()) {
	before := computeCharge(&c.node.config, &s.log)
	change()
	c.addedBytes = computeCharge(&c.node.config, &s.log).SessionBytes - before.SessionBytes
}

func (c *call) serveDelete(s *session) {
	if p := s.proposer; p != nil && p.Kind != reconfig.KindDeletion {
		if !p.CanAbandon() {
			c.sendRetry(s)
			return
		}
		p.abandon(wire.Reply{})
	}
	if s.proposer == nil {
		proposeEnd(s, wire.CodeSessionDeleted)
	}
	s.proposer.calls = append(s.proposer.calls, c)
}

func (c *call) sendReply(reply wire.Reply) {
	reply.CallID = c.request.CallID
	reply.PermitNumber = c.request.Permit.Number
	c.node.peers.Send(c.gateway, &reply)
}

// sendRetry asks the gateway to repeat the call. s may be nil.
func (c *call) sendRetry(s *session) {
	reply := wire.Reply{Code: wire.CodeRetry}
	if s != nil {
		reply.Record = s.record
	}
	c.sendReply(reply)
}

// newRefusal counts a refusal for lack of resource, and returns its reply.
func (c *call) newRefusal(resource admission.Resource) wire.Reply {
	c.node.environment.Report(Event{Kind: EventRefused, Cause: Cause(resource), Key: c.request.Key})
	message := fmt.Sprintf("no capacity to protect a turn with an input of %d bytes and max_tokens %d (exhausted: %s)", len(c.request.Input), c.request.MaxTokens, resource)
	return wire.Reply{Code: wire.CodeNoCapacity, Message: message}
}

// replyWhenCommitted sends reply once the next Append has committed (rule 14). A successful
// reply to a streaming operation is followed by the events after the ID after.
func (c *call) replyWhenCommitted(s *session, reply wire.Reply, after uint64) {
	reply.CallID = c.request.CallID
	reply.PermitNumber = c.request.Permit.Number
	s.owner.outlet.QueueReply(delivery.Reply{
		Gateway: c.gateway, Message: reply, Index: s.owner.leader.GetNextIndex(),
		StartsReader: reply.Code == wire.CodeOK && c.request.Operation.HasEvents(), After: after,
	})
	s.owner.requestAppend()
}

func (c *call) refuseWhenCommitted(s *session, code wire.Code, message string) {
	c.replyWhenCommitted(s, wire.Reply{Code: code, Message: message}, 0)
}

func (c *call) acceptWhenCommitted(s *session, turn *sessionlog.Turn) {
	log, saved := &s.log, s.log.ReadRequest(turn)
	reply := wire.Reply{
		Key:    s.key,
		Status: wire.Status{Model: log.GetModel(), Generating: log.IsRunning(), LastEventID: log.CountEvents(), ContextTokens: uint64(len(log.GetTokens()))},
		Turn:   wire.TurnInfo{After: turn.After, DoneID: turn.DoneID, Metadata: saved.Metadata, Seed: saved.Seed, InputTokens: turn.InputTokens, Trace: saved.Trace},
	}
	reply.Charge = computeCharge(&c.node.config, log)
	reply.Charge.AddedBytes = c.addedBytes
	if c.request.NeedsSource && !turn.IsErased {
		reply.Turn.Source = log.ReadSource(turn)
	}
	after := turn.After
	if c.request.Operation == wire.OperationRead {
		after = c.request.After
	}
	c.replyWhenCommitted(s, reply, after)
}

func handleFlow(n *node, from wire.MemberID, flow *wire.Flow) {
	s := n.sessions.touchSession(flow.UID)
	isOwned := s != nil && s.owner != nil
	isReader := isOwned && s.owner.outlet.HandleFlow(n.now.Monotonic, from, flow)
	if !isReader && flow.Action == wire.FlowResume {
		n.peers.Send(from, &wire.Reply{CallID: flow.CallID, Code: wire.CodeRetry})
	}
	// No client knows of such a session, so none would delete it.
	if isOwned && flow.Action == wire.FlowDecline && s.owner.hasServedOnlyCreation && s.proposer == nil {
		s.owner.isUnclaimed = true
		proposeEnd(s, wire.CodeSessionDeleted)
	}
}

func answerLocate(n *node, from wire.MemberID, locate *wire.Locate) {
	s := n.sessions.byUID[locate.UID]
	if locate.UID == 0 {
		s = n.sessions.findMember(locate.Key)
		if s == nil {
			return
		}
	}
	if s != nil && s.record.Epoch > locate.Epoch {
		n.peers.Send(from, &wire.Fence{Key: s.key, Record: s.record})
	}
	if s == nil || !s.isDependent() {
		n.peers.Send(from, (*wire.Absent)(locate))
		return
	}
	s.isRequested = true
	n.sessions.queueReview(s)
}
