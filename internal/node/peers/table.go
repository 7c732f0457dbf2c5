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
)

// status is what the sessions that watch a peer react to.
type status struct {
	isSuspected, isUsable, isReliable, isLeaving, isDegraded bool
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
}

// Peer is another node or a gateway.
type Peer = link.Peer[State]

// Counts describes the peers at the last tick.
type Counts struct {
	// Of the Partners, ReachablePartners answered, and DrainingPartners of those were leaving.
	Partners, ReachablePartners, DrainingPartners int
	// FailingPartners were suspected so recently that their sessions may still be failing over.
	FailingPartners int
	// Stalled peers got none of the node's blocks.
	Stalled int
}

// Table implements wire.Sender. It is not safe for concurrent use.
type Table struct {
	*link.Table[State]
	self           *wire.Member
	suspectTimeout time.Duration
	// partners are always connected, so that a failover needs no handshake.
	partners []*Peer
	// serial increases with each change that sessions must review.
	serial, takenSerial uint64
	counts              Counts
}

// NewTable returns the Table of the node self, which it retains.
func NewTable(self *wire.Member, suspectTimeout time.Duration, network link.Network, handler link.Handler[State]) *Table {
	return &Table{Table: link.NewTable(self.ID, network, handler), self: self, suspectTimeout: suspectTimeout}
}

// Send queues message for the peer to.
func (t *Table) Send(to wire.MemberID, message wire.Message) { t.GetPeer(to).Send(message) }

// GetCounts describes the peers at the last tick.
func (t *Table) GetCounts() Counts { return t.counts }

// GetSerial returns a number that increases with each change of a peer.
func (t *Table) GetSerial() uint64 { return t.serial }

// IsNode reports whether the peer id is not known to be a gateway.
func (t *Table) IsNode(id wire.MemberID) bool { return t.GetPeer(id).Member.Kind != wire.KindGateway }

// IsSuspected reports whether the peer id appears to have failed.
func (t *Table) IsSuspected(id wire.MemberID) bool { return t.GetPeer(id).IsSuspected() }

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

// ListNames is GetName for each of ids.
func (t *Table) ListNames(ids []wire.MemberID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = t.GetName(id)
	}
	return names
}

// GetDomain returns the failure domain of the node p.
func (t *Table) GetDomain(p *Peer) admission.Domain {
	if p.Member.Rack == t.self.Rack || p.Member.Rack == "" {
		return admission.Domain{Node: p.ID}
	}
	return admission.Domain{Rack: p.Member.Rack}
}

func getStatus(p *Peer) status {
	return status{
		isSuspected: p.IsSuspected(),
		isUsable:    !p.IsSuspected() && !p.Load.Has(wire.LoadDraining) && !p.Load.Has(wire.LoadBlocksStalled),
		isReliable:  p.IsReachable() && !p.IsQuarantined() && !p.IsSlow(),
		isLeaving:   p.Load.Has(wire.LoadLeaving),
		isDegraded:  p.IsDegraded(),
	}
}

// DescribeNode returns the planner's view of the node id.
func (t *Table) DescribeNode(id wire.MemberID) planner.Node {
	p := t.GetPeer(id)
	status := getStatus(p)
	return planner.Node{
		Peer: admission.Peer{ID: id, Domain: t.GetDomain(p)}, Rack: p.Member.Rack, Load: &p.Load,
		IsUsable: status.isUsable, IsReliable: status.isReliable, HasEnded: p.IsRefused(), HasOtherEngine: t.HasOtherEngine(id),
		HasRecovered:  p.IsReachable() && p.IsQuarantined() && !p.IsSlow(),
		IsLoadCurrent: p.IsReachable() && p.GetSilence() < reconfig.RetryInterval,
	}
}

// SetPartners replaces the nodes that are pinged even if no session watches them.
func (t *Table) SetPartners(members []*wire.Member) {
	if !slices.EqualFunc(t.partners, members, func(p *Peer, member *wire.Member) bool { return p.ID == member.ID }) {
		t.serial++ // a session may be waiting for the new partner
	}
	t.partners = t.partners[:0]
	for _, member := range members {
		t.partners = append(t.partners, t.GetPeer(member.ID))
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
// been reviewed since.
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
	policies := [levelCount]link.Policy{
		LevelGateway: {PingInterval: time.Second, Timeout: 4 * time.Second},
		LevelIdle:    {PingInterval: idlePingInterval, Timeout: idlePingInterval + t.suspectTimeout},
		LevelUrgent:  {PingInterval: UrgentPingInterval, Timeout: t.suspectTimeout},
	}
	t.counts = Counts{Partners: len(t.partners)}
	for _, p := range t.partners {
		p.Watch(policies[LevelIdle])
		if p.IsSuspected() && p.GetSuspicionAge() < wire.MaxElectionDuration {
			t.counts.FailingPartners++
		}
		if !p.IsReachable() {
			continue
		}
		t.counts.ReachablePartners++
		if p.Load.Has(wire.LoadDraining) {
			t.counts.DrainingPartners++
		}
	}
	for _, p := range t.ListPeers() {
		for level, count := range p.State.watchCounts {
			if count > 0 {
				p.Watch(policies[level])
			}
		}
		if p.Load.Has(wire.LoadBlocksStalled) && !p.IsSuspected() {
			p.Watch(policies[LevelIdle]) // its next frame may withdraw the report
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
	t.serial++
	state.status = status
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
