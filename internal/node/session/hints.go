package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxTickHints is the number of sessions whose hints one tick examines.
const maxTickHints = 128

// hintTask is a session whose hint the index nodes may lack.
type hintTask struct {
	session *session
	dueAt   clock.Running
}

// hintPublisher keeps the hints of owned sessions current. A gateway sends the hint of each
// turn that it starts, so the owner acts only if the record or an index node changes.
type hintPublisher struct {
	node *node
	ring prefix.Ring
	// moved lists the sessions with a new record, in the order of dueAt.
	moved []hintTask
	// The index nodes of publishedRing have all other hints. A scan brings those of scanRing
	// up to date, and has yet to visit unscanned.
	publishedRing, scanRing prefix.Ring
	unscanned               []*session
	needsScan               bool
}

func (p *hintPublisher) setMembers(members []*wire.Member) {
	if !p.node.config.Self.Speaks(wire.PrefixVersion) {
		return
	}
	p.ring = prefix.NewRing(members)
	p.needsScan = !p.ring.Equal(p.scanRing)
}

// queueSession follows the start of an epoch. Its delay keeps new connections out of a failover.
func (p *hintPublisher) queueSession(s *session) {
	if s.record.Epoch > 1 {
		p.moved = append(p.moved, hintTask{s, p.node.now.Running.Add(sweepDelay)})
	}
}

// publishHints runs at each tick.
func (p *hintPublisher) publishHints() {
	if len(p.unscanned) == 0 && p.needsScan {
		p.needsScan = false
		p.publishedRing = p.scanRing
		p.scanRing = p.ring
		p.unscanned = slices.Clone(p.node.sessions.all)
	}
	count := 0
	for ; count < min(len(p.moved), maxTickHints) && p.moved[count].dueAt <= p.node.now.Running; count++ {
		p.publishHint(p.moved[count].session, prefix.Ring{})
	}
	p.moved = slices.Delete(p.moved, 0, count)
	remainingCount := max(len(p.unscanned)-(maxTickHints-count), 0)
	for _, s := range p.unscanned[remainingCount:] {
		p.publishHint(s, p.publishedRing)
	}
	p.unscanned = slices.Delete(p.unscanned, remainingCount, len(p.unscanned))
}

// publishHint sends the hint of an owned session to its index nodes, except those in informed.
func (p *hintPublisher) publishHint(s *session, informed prefix.Ring) {
	if s.owner == nil {
		return
	}
	hint := s.newHint()
	informedNodes := informed.ListOwnerTargets(s.uid, &hint.Signature)
	for _, id := range p.ring.ListOwnerTargets(s.uid, &hint.Signature) {
		if !slices.Contains(informedNodes, id) {
			p.sendHint(id, hint)
		}
	}
}

// withdrawHint follows the end of a session that the node owned.
func (p *hintPublisher) withdrawHint(s *session) {
	for _, id := range p.ring.ListOwnerTargets(s.uid, &s.newHint().Signature) {
		p.sendHint(id, &wire.Hint{Record: s.record})
	}
}

func (p *hintPublisher) sendHint(to wire.MemberID, hint *wire.Hint) {
	if n := p.node; to == n.self {
		_ = n.hintIndex.ApplyHint(hint) // a gateway's invalid signature is not indexed
	} else {
		n.peers.Send(to, hint)
	}
}

// newHint describes the last whole input of s. A turn that only appends to the context has
// no signature, and leaves the first turn's input in place.
func (s *session) newHint() *wire.Hint {
	turn := s.log.GetLastTurn()
	signature := s.log.ReadRequest(turn).Signature
	if signature.IsZero() {
		signature = s.log.ReadRequest(s.log.GetTurn(0)).Signature
	}
	return &wire.Hint{Key: s.key, Record: s.record, After: turn.After, Signature: signature}
}
