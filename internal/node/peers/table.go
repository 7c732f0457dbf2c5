// Package peers is a node's view of the other members. It pings each as often as the
// sessions that watch it need, and tells those sessions of its changes.
package peers

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// UrgentPingInterval is that of a peer with a watch of LevelUrgent.
	UrgentPingInterval = 2 * link.TickInterval
	idlePingInterval   = 750 * time.Millisecond
	// fewPartners or fewer usable partners may not suffice for the followers of every session.
	fewPartners = 3
)

// status is what the sessions that watch a peer react to.
type status struct {
	isSuspected, isDown, isUsable, isReliable, isLeaving, isDegraded, isOnlySlow bool
}

// State is what a Table keeps for another node or a gateway.
type State struct {
	watchCounts    [levelCount]int
	protectedCount int

	status        status
	hasLostFrames bool
	// changeSerial and lossSerial are Table.serial as of the last change of status or
	// loss of frames, and as of the last loss.
	changeSerial, lossSerial uint64

	window eventWindow
}

// Peer is another node or a gateway.
type Peer = link.Peer[State]

// Counts describes the peers at the last tick.
type Counts struct {
	// Of the Partners, ReachablePartners answered, and DrainingPartners of those were leaving.
	Partners, ReachablePartners, DrainingPartners int
	// ContendedPartners of the reachable ones lacked CPU.
	ContendedPartners int
	// Stalled peers got none of the node's blocks.
	Stalled int
}

// Table implements wire.Sender. It is not safe for concurrent use.
type Table struct {
	*link.Table[State]
	self     *wire.Member
	policies [levelCount]link.Policy
	// partners are always connected, so that a failover needs no handshake.
	partners []*Peer
	// fallbacks are connected while the node has fewPartners, or it would not learn of their recovery.
	fallbacks []wire.MemberID
	// serial increases with each change that sessions must reconcile.
	serial, takenSerial uint64
	// arrivalSerial is serial as of the last time that a node became available.
	arrivalSerial uint64
	counts        Counts
}

// NewTable returns the Table of the node self, which it retains.
func NewTable(self *wire.Member, suspectTimeout time.Duration, network link.Network, handler link.Handler[State]) *Table {
	policies := [levelCount]link.Policy{
		LevelGateway: {PingInterval: time.Second, Timeout: 4 * time.Second},
		LevelIdle:    {PingInterval: idlePingInterval, Timeout: idlePingInterval + suspectTimeout},
		LevelUrgent:  {PingInterval: UrgentPingInterval, Timeout: suspectTimeout},
	}
	return &Table{Table: link.NewTable(self.ID, network, handler), self: self, policies: policies}
}

// Send queues message for the peer to.
func (t *Table) Send(to wire.MemberID, message wire.Message) { t.GetPeer(to).Send(message) }

// CountPeers returns the number of peers in use.
func (t *Table) CountPeers() int { return len(t.ListPeers()) }

// GetCounts describes the peers at the last tick.
func (t *Table) GetCounts() Counts { return t.counts }

// GetArrivalSerial returns a number that increases whenever a node becomes available for new copies.
func (t *Table) GetArrivalSerial() uint64 { return t.arrivalSerial }

// IsNode reports whether the peer id is not known to be a gateway.
func (t *Table) IsNode(id wire.MemberID) bool { return t.GetPeer(id).Member.Kind != wire.KindGateway }

// IsSuspected reports whether the peer id appears to have failed.
func (t *Table) IsSuspected(id wire.MemberID) bool { return t.GetPeer(id).IsSuspected() }

// VerifyEnd reports whether the process of the peer id has ended. It pings the peer, whose
// address may refuse the connection, so that a later call knows more.
func (t *Table) VerifyEnd(id wire.MemberID) bool {
	p := t.GetPeer(id)
	p.Watch(t.policies[LevelIdle])
	return p.HasEnded()
}

// IsUsable returns planner.Node.IsUsable.
func (t *Table) IsUsable(id wire.MemberID) bool { return getStatus(t.GetPeer(id)).isUsable }

// IsStalled reports whether the node's blocks do not reach the peer id.
func (t *Table) IsStalled(id wire.MemberID) bool {
	return t.GetPeer(id).Load.Has(wire.LoadBlocksStalled)
}

// HasOtherEngine returns planner.Node.HasOtherEngine.
func (t *Table) HasOtherEngine(id wire.MemberID) bool {
	member := t.GetPeer(id).Member
	return member.Fingerprint != t.self.Fingerprint && t.self.CanShareLogs(member)
}

// GetName returns the name of the member id, which may be the node itself or 0.
func (t *Table) GetName(id wire.MemberID) string {
	switch id {
	case 0:
		return ""
	case t.self.ID:
		return t.self.Name
	}
	return t.GetPeer(id).Member.Name
}

// GetDomain returns the failure domain of the node p.
func (t *Table) GetDomain(p *Peer) admission.Domain { return admission.GetDomain(t.self, p.Member) }

// IsDown reports whether p is worth replacing in idle sessions. That costs thousands of copies,
// so a silent peer gets as long to return as its registration lasts.
func IsDown(p *Peer) bool {
	return p.IsRefused() || (p.IsSuspected() && p.GetSilence() >= wire.RegistrationTTL)
}

// Speaks reports whether both the node and the peer id speak the protocol version.
func (t *Table) Speaks(id wire.MemberID, version uint16) bool {
	return t.self.Speaks(version) && t.GetPeer(id).Member.Speaks(version)
}

func getStatus(p *Peer) status {
	return status{
		isSuspected: p.IsSuspected(),
		isDown:      IsDown(p),
		isUsable:    !p.IsSuspected() && !p.Load.Has(wire.LoadDraining) && !p.Load.Has(wire.LoadBlocksStalled),
		isReliable:  p.IsReachable() && !p.IsQuarantined() && !p.IsSlow(),
		isLeaving:   p.Load.Has(wire.LoadLeaving),
		isDegraded:  p.IsDegraded(),
		isOnlySlow:  p.Load.IsOnlySlow(),
	}
}

// DescribeNode returns the planner's view of the node id.
func (t *Table) DescribeNode(id wire.MemberID) planner.Node {
	p := t.GetPeer(id)
	status := getStatus(p)
	return planner.Node{
		Peer: admission.Peer{ID: id, Domain: t.GetDomain(p)}, Member: p.Member, Rack: p.Member.Rack, Load: &p.Load,
		IsUsable: status.isUsable, IsReliable: status.isReliable, IsDegraded: status.isDegraded, HasEnded: p.IsRefused(), HasOtherEngine: t.HasOtherEngine(id),
		HasRecovered:  p.IsReachable() && p.IsQuarantined() && !p.IsSlow(),
		IsLoadCurrent: p.IsReachable() && p.GetSilence() < reconfig.RetryInterval,
	}
}

// SetPartners replaces the nodes that are pinged even if no session watches them.
func (t *Table) SetPartners(members, fallbacks []*wire.Member) {
	t.serial++ // a session may be waiting for a new node
	t.arrivalSerial = t.serial
	t.partners = t.partners[:0]
	for _, member := range members {
		t.partners = append(t.partners, t.GetPeer(member.ID))
	}
	t.fallbacks = t.fallbacks[:0]
	for _, member := range fallbacks {
		t.fallbacks = append(t.fallbacks, member.ID)
	}
}

// SelectDirectoryRelay returns a partner that reaches the directory, or 0. offset varies the choice.
func (t *Table) SelectDirectoryRelay(offset int) wire.MemberID {
	for index := range t.partners {
		if p := t.partners[(offset+index)%len(t.partners)]; p.IsReachable() && p.Load.Has(wire.LoadReady) {
			return p.ID
		}
	}
	return 0
}

// CountExposedSessions returns the number of sessions that have lost a member, and have not
// been reconciled since.
func (t *Table) CountExposedSessions() (count int) {
	for _, p := range t.ListPeers() {
		if p.IsSuspected() {
			count += p.State.protectedCount
		}
	}
	return count
}

// NoteLoss follows a loss of frames to or from p. Sessions learn of it at the next tick,
// because messages that are lost again would otherwise be repeated after every round trip.
func (t *Table) NoteLoss(p *Peer) { p.State.hasLostFrames = true }

// NoteSuspicion makes the sessions that watch p react before the next tick.
func (t *Table) NoteSuspicion(p *Peer) {
	p.State.status.isSuspected = false // the peer may have answered since the last tick
	t.publishChanges(p)
}

// WatchPeers must run at each tick.
func (t *Table) WatchPeers() {
	t.counts = Counts{Partners: len(t.partners)}
	for _, p := range t.partners {
		p.Watch(t.policies[LevelIdle])
		if !p.IsReachable() {
			continue
		}
		t.counts.ReachablePartners++
		if p.IsContended() {
			t.counts.ContendedPartners++
		}
		if p.Load.Has(wire.LoadDraining) {
			t.counts.DrainingPartners++
		}
	}
	if t.counts.ReachablePartners-t.counts.DrainingPartners <= fewPartners {
		for _, id := range t.fallbacks {
			t.GetPeer(id).Watch(t.policies[LevelIdle])
		}
	}
	for _, p := range t.ListPeers() {
		for level, count := range p.State.watchCounts {
			if count > 0 {
				p.Watch(t.policies[level])
			}
		}
		if p.Load.Has(wire.LoadBlocksStalled) && !p.IsSuspected() {
			p.Watch(t.policies[LevelIdle]) // its next frame may withdraw the report
			t.counts.Stalled++
		}
		t.publishChanges(p)
	}
	t.Tick()
}

// publishChanges makes the sessions that watch p react to its status and its lost frames.
func (t *Table) publishChanges(p *Peer) {
	state, status := &p.State, getStatus(p)
	if status == state.status && !state.hasLostFrames {
		return
	}
	isArrival := status.isUsable && status.isReliable && status != state.status && (slices.Contains(t.partners, p) || slices.Contains(t.fallbacks, p.ID))
	state.status = status
	if state.watchCounts == [levelCount]int{} && !isArrival {
		state.hasLostFrames = false
		return
	}
	t.serial++
	if isArrival {
		t.arrivalSerial = t.serial
	}
	state.changeSerial = t.serial
	if state.hasLostFrames {
		state.hasLostFrames = false
		state.lossSerial = t.serial
	}
}

// TakeChanges reports whether any peer has changed since the last call.
func (t *Table) TakeChanges() bool {
	hasChanged := t.takenSerial != t.serial
	t.takenSerial = t.serial
	return hasChanged
}
