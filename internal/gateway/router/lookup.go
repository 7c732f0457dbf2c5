package router

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A lookup waits firstAnswerTimeout for one of an anchor's index nodes, and then
	// secondAnswerTimeout for the other, which matters if the first has just started.
	firstAnswerTimeout  = 250 * time.Millisecond
	secondAnswerTimeout = link.TickInterval
)

// lookup is a create's search for the sessions that hold a prefix of its input.
type lookup struct {
	prefix.Search
	// unanswered lists the index nodes for which the call waits, until deadline.
	unanswered []*node
	deadline   clock.Running
	// id is that of the latest wire.Lookup.
	id uint64
	// hint, if set, has yet to be sent to the index nodes of hintAnchors.
	hint        *wire.Hint
	hintAnchors []uint64
}

func (l *lookup) isWaiting() bool { return len(l.unanswered) > 0 }

// LimitProtocol restricts the Router to the versions of self. Call it before SetMembers.
func (r *Router) LimitProtocol(self *wire.Member) {
	r.speaksPrefixVersion = self.Speaks(wire.PrefixVersion)
}

func (r *Router) updateRing(members []*wire.Member) {
	if r.speaksPrefixVersion {
		r.ring = prefix.NewRing(members)
	}
}

// askIndexNodes ends the current round of the call's lookup, and starts the next, if any.
func (r *Router) askIndexNodes(call *Call) {
	l := &call.lookup
	delete(r.lookups, l.id)
	l.unanswered = nil
	for anchor := l.TakeAnchor(); anchor != 0; anchor = l.TakeAnchor() {
		l.id = r.allocateID()
		l.deadline = r.links.GetRunTime().Add(firstAnswerTimeout)
		for _, id := range r.ring.ListIndexNodes(anchor) {
			peer := r.links.GetPeer(id)
			peer.Send(l.NewLookup(l.id)) // the answer of a suspected node ends the suspicion
			if !peer.IsSuspected() {
				l.unanswered = append(l.unanswered, peer)
			}
		}
		if l.isWaiting() {
			r.lookups[l.id] = call
			return
		}
	}
}

func (r *Router) handleLookupReply(from *node, reply *wire.LookupReply) {
	call := r.lookups[reply.ID]
	if call == nil {
		return
	}
	l := &call.lookup
	l.AddMatches(reply.Matches)
	l.unanswered = slices.DeleteFunc(l.unanswered, func(peer *node) bool { return peer == from })
	l.deadline = min(l.deadline, r.links.GetRunTime().Add(secondAnswerTimeout))
	if !l.isWaiting() || l.HasContinuation() {
		r.askIndexNodes(call)
		r.dispatchCall(call)
	}
}

// tickLookup gives up on the index nodes that have failed or are late.
func (r *Router) tickLookup(call *Call) {
	l := &call.lookup
	if !l.isWaiting() {
		return
	}
	l.unanswered = slices.DeleteFunc(l.unanswered, (*node).IsSuspected)
	if !l.isWaiting() || r.links.GetRunTime() >= l.deadline {
		r.stats.LookupTimeouts++
		r.askIndexNodes(call)
	}
	for _, peer := range l.unanswered {
		peer.Watch(activePolicy)
	}
}

// prepareHint describes the turn that reply has accepted. The index nodes of the root need only
// one turn of a conversation.
//
// A create that starts from another session's prefix is published at its first event. Until
// then its members may lack those blocks, and its hint would hide the session that has them.
func (r *Router) prepareHint(call *Call, reply *wire.Reply) {
	request, l := &call.request, &call.lookup
	isCreate := request.Operation == wire.OperationCreate
	l.hint = &wire.Hint{Key: request.Key, Record: reply.Record, After: reply.Turn.After, Signature: request.Signature}
	l.hintAnchors = []uint64{request.Signature.ConversationAnchor}
	if isCreate || request.Signature.ConversationAnchor == 0 {
		l.hintAnchors = append(l.hintAnchors, request.Signature.RootAnchor)
	}
	if !isCreate || len(l.Candidates) == 0 {
		r.publishHint(l)
	}
}

// publishHint sends the prepared hint, if any. The lookup has just used the same connections.
func (r *Router) publishHint(l *lookup) {
	if l.hint == nil {
		return
	}
	for _, id := range r.ring.ListIndexNodes(l.hintAnchors...) {
		r.links.GetPeer(id).Send(l.hint)
	}
	*l = lookup{}
}

func (r *Router) countAcceptedTurn(request *wire.Request) {
	switch {
	case request.Operation == wire.OperationContinue:
		r.stats.TurnsContinued++
	case request.Operation == wire.OperationCreate && request.Related != 0:
		r.stats.CreatesRelated++
	case request.Operation == wire.OperationCreate:
		r.stats.CreatesUnrelated++
	}
}
