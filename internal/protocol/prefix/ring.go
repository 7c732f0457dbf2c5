package prefix

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// probeCount is the number of positions that an anchor has on the ring. Several spread the
// anchors evenly, and those of a failed node over many others (multi-probe consistent
// hashing; Appleton and O'Reilly, 2015).
const probeCount = 8

type ringNode struct {
	position uint64
	member   *wire.Member
}

// Ring assigns each anchor to two index nodes on different racks. The arrival or departure
// of one node or rack changes at most one of the two. A Ring is immutable, and the zero
// value assigns no nodes.
type Ring struct {
	nodes           []ringNode
	hasSeveralRacks bool
}

// NewRing returns the ring of the nodes in members.
func NewRing(members []*wire.Member) Ring {
	var ring Ring
	for _, member := range members {
		if member.Kind == wire.KindNode {
			ring.nodes = append(ring.nodes, ringNode{xxh3.HashString(member.Name), member})
			ring.hasSeveralRacks = ring.hasSeveralRacks || member.Rack != ring.nodes[0].member.Rack
		}
	}
	slices.SortFunc(ring.nodes, func(a, b ringNode) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.member.ID, b.member.ID))
	})
	return ring
}

// Equal reports whether r and other have the same nodes.
func (r Ring) Equal(other Ring) bool {
	return slices.EqualFunc(r.nodes, other.nodes, func(a, b ringNode) bool { return a.member.ID == b.member.ID })
}

// ListIndexNodes returns the distinct index nodes of anchors. It ignores the anchor 0.
func (r Ring) ListIndexNodes(anchors ...uint64) (ids []wire.MemberID) {
	for _, anchor := range anchors {
		if anchor == 0 || len(r.nodes) == 0 {
			continue
		}
		first := r.findNearestNode(anchor, func(*wire.Member) bool { return true })
		ids = append(ids, first.ID)
		if len(r.nodes) > 1 {
			ids = append(ids, r.findNearestNode(anchor, func(member *wire.Member) bool {
				return member != first && (member.Rack != first.Rack || !r.hasSeveralRacks)
			}).ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// findNearestNode requires that isEligible accepts some node.
func (r Ring) findNearestNode(anchor uint64, isEligible func(*wire.Member) bool) (nearest *wire.Member) {
	probes, leastDistance := rand.NewPCG(anchor, 0), uint64(math.MaxUint64)
	for range probeCount {
		probe := probes.Uint64()
		index, _ := slices.BinarySearchFunc(r.nodes, probe, func(node ringNode, position uint64) int { return cmp.Compare(node.position, position) })
		for !isEligible(r.nodes[index%len(r.nodes)].member) {
			index++
		}
		if node := r.nodes[index%len(r.nodes)]; node.position-probe <= leastDistance {
			nearest = node.member
			leastDistance = node.position - probe
		}
	}
	return nearest
}

// maxRootSenders is the number of nodes' worth of sessions whose owners may send hints to
// the index nodes of one RootAnchor.
const maxRootSenders = 32

// ListOwnerTargets returns the index nodes to which an owner sends the hints of a session.
// All sessions of a fleet can have one RootAnchor, so in a large fleet only a sample of
// them goes there. Any one of them leads to the prefix that they share.
func (r Ring) ListOwnerTargets(uid wire.UID, signature *wire.Signature) []wire.MemberID {
	// The sample must barely depend on the number of nodes: each new hint can cost a connection.
	if uint64(uint16(uid>>1))*uint64(len(r.nodes)) >= maxRootSenders<<16 {
		return r.ListIndexNodes(signature.ConversationAnchor)
	}
	return r.ListIndexNodes(signature.ConversationAnchor, signature.RootAnchor)
}
