package prefix

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxTickHints is the number of sessions whose hints one tick examines.
	// A node that is recovering examines only throttledTickHints.
	maxTickHints, throttledTickHints = 128, 2
	// maxTickDials is the number of new connections after which a tick examines no further session.
	// Index nodes are arbitrary, so a successor would otherwise dial most of its cell at once.
	maxTickDials = 2
	// turnAllowance is how much longer than an idle session a hint lasts, because it is sent
	// before the session's last use. Hints must expire: a withdrawal can be lost, and in a large fleet
	// most of them skip the index nodes of the root; see Ring.ListOwnerTargets.
	turnAllowance = 10 * time.Minute
	// RenewalInterval is the longest use of a session after which its owner must call QueueSession.
	RenewalInterval = turnAllowance / 2
)

// Sessions are the sessions of a Publisher's node.
type Sessions interface {
	// ListUIDs returns a new slice with the UIDs of at least the owned sessions.
	ListUIDs() []wire.UID
	// DescribeHint returns the hint of the session with uid, or nil unless the node owns it.
	DescribeHint(uid wire.UID) *wire.Hint
}

// Peers are the connections of a Publisher's node.
type Peers interface {
	wire.Sender
	// CountPeers returns the number of peers in use. The first message to another one adds it.
	CountPeers() int
}

// Publisher keeps the hints of a node's owned sessions current. A gateway sends the hint of each
// turn that it starts, so the owner acts only if the record or an index node changes, and after
// each RenewalInterval of use.
type Publisher struct {
	self         *wire.Member
	index        *Index
	peers        Peers
	sessions     Sessions
	ring         Ring
	hintLifetime time.Duration
	// moved lists the sessions with a new record, or with a hint to renew.
	moved []wire.UID
	// The index nodes of publishedRing have all other hints. A scan brings those of scanRing
	// up to date, and has yet to visit unscanned.
	publishedRing, scanRing Ring
	unscanned               []wire.UID
	needsScan               bool
}

// NewPublisher returns the Publisher of the node self, whose own part of the hints is index.
// idleTimeout is the longest time for which a session is kept after a turn.
func NewPublisher(self *wire.Member, index *Index, peers Peers, sessions Sessions, idleTimeout time.Duration) *Publisher {
	return &Publisher{self: self, index: index, peers: peers, sessions: sessions, hintLifetime: idleTimeout + turnAllowance}
}

// SetMembers replaces the membership.
func (p *Publisher) SetMembers(members []*wire.Member) {
	p.ring = NewRing(members)
	p.needsScan = !p.ring.Equal(p.scanRing)
}

// QueueSession publishes the hint of the session with uid at one of the next ticks.
func (p *Publisher) QueueSession(uid wire.UID) { p.moved = append(p.moved, uid) }

// PublishHints must run at each tick. isThrottled reports a recent failure or congestion.
func (p *Publisher) PublishHints(now clock.Running, isThrottled bool) {
	p.index.pruneHints(now, p.hintLifetime, p.isIndexNode)
	if len(p.unscanned) == 0 && p.needsScan {
		p.needsScan = false
		p.publishedRing = p.scanRing
		p.scanRing = p.ring
		p.unscanned = p.sessions.ListUIDs()
	}
	limit := maxTickHints
	if isThrottled {
		limit = throttledTickHints
	}
	for peerLimit := p.peers.CountPeers() + maxTickDials; limit > 0 && p.peers.CountPeers() < peerLimit; limit-- {
		switch {
		case len(p.moved) > 0:
			p.publishHint(p.moved[0], Ring{})
			p.moved = p.moved[1:]
		case len(p.unscanned) > 0:
			p.publishHint(p.unscanned[0], p.publishedRing)
			p.unscanned = p.unscanned[1:]
		default:
			return
		}
	}
}

// isIndexNode reports whether lookups and the withdrawal of hint still come to this node.
func (p *Publisher) isIndexNode(hint *wire.Hint) bool {
	ids := p.ring.ListIndexNodes(hint.Signature.ConversationAnchor, hint.Signature.RootAnchor)
	return slices.Contains(ids, p.self.ID)
}

// publishHint sends the hint of an owned session to its index nodes, except those in informed.
func (p *Publisher) publishHint(uid wire.UID, informed Ring) {
	hint := p.sessions.DescribeHint(uid)
	if hint == nil {
		return
	}
	informedNodes := informed.ListOwnerTargets(uid, &hint.Signature)
	for _, id := range p.ring.ListOwnerTargets(uid, &hint.Signature) {
		if !slices.Contains(informedNodes, id) {
			p.sendHint(id, hint)
		}
	}
}

// WithdrawHint follows the end of a session that the node owned. hint has its final record.
func (p *Publisher) WithdrawHint(hint *wire.Hint) {
	for _, id := range p.ring.ListOwnerTargets(hint.Record.UID, &hint.Signature) {
		p.sendHint(id, &wire.Hint{Record: hint.Record})
	}
}

func (p *Publisher) sendHint(to wire.MemberID, hint *wire.Hint) {
	if to == p.self.ID {
		_ = p.index.ApplyHint(hint) // a gateway's invalid signature is not indexed
	} else {
		p.peers.Send(to, hint)
	}
}
