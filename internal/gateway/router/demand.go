package router

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A node has capacity to spare if its free slots exceed one in idleNodeDivisor of its running turns.
const idleNodeDivisor = 16

// Demand is a waiting turn that only Node can run, or with Node 0 any node of Model.
type Demand struct {
	wire.Demand
	Model string
	Node  wire.MemberID
}

// Queue holds the turns that wait for capacity. No method may call back into the Router.
type Queue interface {
	// ListDemands returns the first turns in their order.
	ListDemands() []Demand
	// HandleOffer reports whether a Router.Start will use the wire.Offer of node.
	HandleOffer(node *wire.Member) (isUsed bool)
}

// demandPublisher connects the Queue to the nodes. It costs one message for each connected node and ping
// interval, however many turns wait.
type demandPublisher struct {
	links *linkTable
	// queue is nil before Router.SetQueue.
	queue   Queue
	repeats link.Schedule
}

// SetQueue makes the nodes offer their capacity to queue.
func (r *Router) SetQueue(queue Queue) { r.demands.queue = queue }

// publishDemands runs at each tick.
func (p *demandPublisher) publishDemands() {
	if p.queue == nil || p.links.GetTime() < p.repeats.Next {
		return
	}
	demands := p.queue.ListDemands()
	if len(demands) == 0 {
		return
	}
	p.repeats.Advance(p.links.GetTime(), activePolicy.PingInterval)
	for _, peer := range p.links.ListPeers() {
		index := slices.IndexFunc(demands, func(demand Demand) bool {
			return demand.Node == peer.ID || (demand.Node == 0 && slices.Contains(peer.Member.Models, demand.Model))
		})
		if index >= 0 && peer.Registered && peer.IsReachable() {
			peer.Send(&demands[index].Demand)
		}
	}
}

func (p *demandPublisher) handleOffer(from *node) {
	if p.queue == nil || !p.queue.HandleOffer(from.Member) {
		from.Send(&wire.OfferDecline{})
	}
}

// isCellFull reports whether no preferred node has a slot for a next turn that its own nodes refuse. One that canWait
// needs several, because the few that are free in a busy cell are about to be taken by other waiting turns.
func (p *placer) isCellFull(canWait bool) bool {
	return !slices.ContainsFunc(p.preferred, func(peer *node) bool {
		return hasFreeCapacity(peer) && (!canWait || peer.Load.FreeSlots > 1+peer.Load.Generating/idleNodeDivisor)
	})
}

// findOfferer returns the node that has offered a slot to request, unless that cannot take it.
func (p *placer) findOfferer(request *pendingRequest) *node {
	id := request.Offerer.Node
	if id == 0 || !slices.ContainsFunc(p.nodes, func(member *wire.Member) bool { return member.ID == id }) {
		return nil
	}
	if peer := p.links.GetPeer(id); request.canBePlacedOn(peer) {
		return peer
	}
	return nil
}
