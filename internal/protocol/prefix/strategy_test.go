package prefix

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var strategies = map[string]strategy{"gateway-hints": gatewayHints{}, "owner-hints": ownerHints{}, "group": group{}}

// gatewayHints is what the router and the nodes do.
type gatewayHints struct{}

func (gatewayHints) listAskedNodes(f *fleet, anchor uint64) []wire.MemberID {
	return f.ring.ListIndexNodes(anchor)
}

func (gatewayHints) newSearch(key string, signature wire.Signature) Search {
	return NewSearch(key, signature)
}

func (gatewayHints) placeSession(_ *fleet, _ wire.Signature, holder wire.MemberID) []wire.MemberID {
	return wire.RemoveMember([]wire.MemberID{holder}, 0)
}

func (gatewayHints) publishTurn(f *fleet, gateway wire.MemberID, a *agent, signature wire.Signature, isCreate bool) {
	anchors := []uint64{signature.ConversationAnchor, signature.RootAnchor}
	f.sendHint(gateway, f.ring.ListIndexNodes(anchors[:1+countIf(isCreate)]...), a.newHint(signature))
}

func (gatewayHints) publishChange(f *fleet, a *agent, hint *wire.Hint, informed Ring) {
	signature := a.computeSignature()
	targets := f.ring.ListOwnerTargets(a.uid, &signature)
	for _, id := range informed.ListOwnerTargets(a.uid, &signature) {
		targets = wire.RemoveMember(targets, id)
	}
	f.sendHint(a.members[0], targets, hint)
}

// ownerHints has one publisher in place of two.
type ownerHints struct{ gatewayHints }

func (o ownerHints) publishTurn(f *fleet, _ wire.MemberID, a *agent, signature wire.Signature, isCreate bool) {
	o.gatewayHints.publishTurn(f, a.members[0], a, signature, isCreate)
}

// group has no hints. A conversation is created on the nodes to which its first turn hashes,
// and a gateway asks those about the sessions of which they are members.
type group struct{}

func (group) listAskedNodes(f *fleet, anchor uint64) []wire.MemberID {
	return f.ring.ListIndexNodes(anchor, anchor+1)
}

func (group) newSearch(key string, signature wire.Signature) Search {
	signature.RootAnchor = 0
	return NewSearch(key, signature)
}

func (g group) placeSession(f *fleet, signature wire.Signature, _ wire.MemberID) []wire.MemberID {
	ids := slices.DeleteFunc(g.listAskedNodes(f, signature.ConversationAnchor), func(id wire.MemberID) bool { return f.indexes[id-1] == nil })
	f.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(len(ids), 3)]
}

func (g group) publishTurn(f *fleet, _ wire.MemberID, a *agent, signature wire.Signature, _ bool) {
	g.publishChange(f, a, a.newHint(signature), Ring{})
}

// publishChange uses no connection, because the members have the session's log.
func (group) publishChange(f *fleet, a *agent, hint *wire.Hint, informed Ring) {
	if informed.CountNodes() > 0 {
		return
	}
	for _, id := range a.members {
		f.runOnIndex(id, func(index *Index) { _ = index.ApplyHint(hint) })
	}
}
