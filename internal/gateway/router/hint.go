package router

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// pendingHint has yet to be sent to the index nodes of anchors.
type pendingHint struct {
	message     wire.Hint
	anchors     []uint64
	isEphemeral bool
}

// sentHint has arrived once indexNode echoes frameTime. Its turn waits for that until deadline.
type sentHint struct {
	indexNode *node
	frameTime clock.Monotonic
	deadline  clock.Running
}

// prepareHint describes the turn that reply has accepted. The index nodes of the root need only
// one turn of a conversation.
//
// A create that starts from another session's prefix is published at its first event. Until
// then its members may lack those blocks, and its hint would hide the session that has them.
func (f *prefixFinder) prepareHint(call *Call, reply *wire.Reply) {
	request := call.request
	isCreate := request.Operation == wire.OperationCreate
	call.hint = &pendingHint{
		message:     wire.Hint{Key: request.Key, Record: reply.Record, After: reply.Turn.After, Signature: request.Signature},
		anchors:     []uint64{request.Signature.ConversationAnchor},
		isEphemeral: request.Lifetime == wire.LifetimeEphemeral,
	}
	if isCreate || request.Signature.ConversationAnchor == 0 {
		call.hint.anchors = append(call.hint.anchors, request.Signature.RootAnchor)
	}
	if !isCreate || len(request.lookup.Candidates) == 0 {
		f.publishHint(call)
	}
}

// publishHint sends the prepared hint, if any. The lookup has just used the same connections.
// The index nodes that the next turn asks first must confirm it.
func (f *prefixFinder) publishHint(call *Call) {
	if call.hint == nil {
		return
	}
	for _, id := range f.ring.ListIndexNodes(call.hint.anchors...) {
		f.links.GetPeer(id).Send(&call.hint.message)
	}
	signature := &call.hint.message.Signature
	for _, id := range f.ring.ListIndexNodes(cmp.Or(signature.ConversationAnchor, signature.RootAnchor)) {
		peer := f.links.GetPeer(id)
		call.sentHints = append(call.sentHints, sentHint{peer, peer.RequestEcho(), f.links.GetRunTime().Add(firstAnswerTimeout)})
	}
	call.hint = nil
}

// publishDetachedHint is publishHint for a call that ends before its first event. The turn
// continues without the call, unless it is ephemeral.
func (f *prefixFinder) publishDetachedHint(call *Call) {
	if call.hint != nil && !call.hint.isEphemeral {
		f.publishHint(call)
	}
}

// isHintInTransit reports whether another gateway's lookup could overtake the call's hint at an
// index node that works.
func (f *prefixFinder) isHintInTransit(call *Call) bool {
	return slices.ContainsFunc(call.sentHints, func(hint sentHint) bool {
		return hint.indexNode.GetEcho() < hint.frameTime && !hint.indexNode.IsSuspected() && f.links.GetRunTime() < hint.deadline
	})
}
