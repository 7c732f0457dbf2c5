package session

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
	activePingInterval = 2 * link.TickInterval
	idlePingInterval   = 750 * time.Millisecond
)

// watchLevel states how soon a session needs to know of a peer's failure.
type watchLevel uint8

const (
	watchGateway watchLevel = iota
	watchIdle
	watchUrgent // a client would notice
	watchLevelCount
)

// watch is one session's interest in one peer.
type watch struct {
	peer  wire.MemberID
	level watchLevel
	// isProtecting reports that the session counts as protected only while the peer works.
	isProtecting bool
}

// peerStatus is what the sessions that watch a peer react to.
type peerStatus struct {
	isSuspected, isUsable, isReliable, isLeaving bool
}

// peerState is what a node keeps for another node or a gateway.
type peerState struct {
	watchCounts    [watchLevelCount]int
	protectedCount int

	status        peerStatus
	hasLostFrames bool
	// changeSerial and lossSerial are peerTable.serial as of the last change of status or
	// loss of frames, and as of the last loss.
	changeSerial, lossSerial uint64
}

type peer = link.Peer[peerState]

// peerTable tracks the members that the node's sessions depend on. It implements wire.Sender.
type peerTable struct {
	*link.Table[peerState]
	config *Config
	// partners are always connected, so that a failover needs no handshake.
	partners []*peer
	// serial increases with each change that sessions must review.
	serial, takenSerial uint64
	// At the last tick, reachablePartnerCount partners answered, drainingPartnerCount of
	// them were leaving, and stalledCount peers got none of the node's blocks.
	reachablePartnerCount, drainingPartnerCount, stalledCount int
}

func (t *peerTable) Send(to wire.MemberID, message wire.Message) { t.GetPeer(to).Send(message) }

func (t *peerTable) isNode(id wire.MemberID) bool {
	return t.GetPeer(id).Member.Kind != wire.KindGateway
}

func (t *peerTable) isSuspected(id wire.MemberID) bool { return t.GetPeer(id).IsSuspected() }

// isStalled reports whether the node's blocks do not reach the peer id.
func (t *peerTable) isStalled(id wire.MemberID) bool {
	return t.GetPeer(id).Load.Has(wire.LoadBlocksStalled)
}

func (t *peerTable) hasOtherEngine(id wire.MemberID) bool {
	member, self := t.GetPeer(id).Member, &t.config.Self
	return member.Fingerprint != self.Fingerprint && self.CanShareLogs(member)
}

func (t *peerTable) getName(id wire.MemberID) string {
	switch id {
	case 0:
		return ""
	case t.config.Self.ID:
		return t.config.Self.Name
	}
	return t.GetPeer(id).Member.Name
}

func (t *peerTable) listNames(ids []wire.MemberID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = t.getName(id)
	}
	return names
}

func (t *peerTable) getDomain(p *peer) admission.Domain {
	if p.Member.Rack == t.config.Self.Rack || p.Member.Rack == "" {
		return admission.Domain{Node: p.ID}
	}
	return admission.Domain{Rack: p.Member.Rack}
}

func (t *peerTable) getStatus(p *peer) peerStatus {
	return peerStatus{
		isSuspected: p.IsSuspected(),
		isUsable:    !p.IsSuspected() && !p.Load.Has(wire.LoadDraining) && !p.Load.Has(wire.LoadBlocksStalled),
		isReliable:  p.IsReachable() && !p.IsQuarantined() && !p.IsSlow(),
		isLeaving:   p.Load.Has(wire.LoadLeaving),
	}
}

func (t *peerTable) describeNode(id wire.MemberID) planner.Node {
	p := t.GetPeer(id)
	status := t.getStatus(p)
	return planner.Node{
		Peer: admission.Peer{ID: id, Domain: t.getDomain(p)}, Rack: p.Member.Rack, Load: &p.Load,
		IsUsable: status.isUsable, IsReliable: status.isReliable, HasEnded: p.IsRefused(), HasOtherEngine: t.hasOtherEngine(id),
		IsLoadCurrent: p.IsReachable() && p.GetSilence() < reconfig.RetryInterval,
	}
}

func (t *peerTable) setPartners(members []*wire.Member) {
	if !slices.EqualFunc(t.partners, members, func(p *peer, member *wire.Member) bool { return p.ID == member.ID }) {
		t.serial++ // a session may be waiting for the new partner
	}
	t.partners = t.partners[:0]
	for _, member := range members {
		t.partners = append(t.partners, t.GetPeer(member.ID))
	}
}

// selectDirectoryRelay returns a partner that reaches the directory, or 0. offset varies the choice.
func (t *peerTable) selectDirectoryRelay(offset int) wire.MemberID {
	for index := range t.partners {
		if p := t.partners[(offset+index)%len(t.partners)]; p.IsReachable() && p.Load.Has(wire.LoadReady) {
			return p.ID
		}
	}
	return 0
}

func (t *peerTable) addWatches(watches []watch, sign int) {
	for _, w := range watches {
		state := &t.GetPeer(w.peer).State
		state.watchCounts[w.level] += sign
		if w.isProtecting {
			state.protectedCount += sign
		}
	}
}

// countExposedSessions returns the number of sessions that have lost a member, and have not
// been reviewed since.
func (t *peerTable) countExposedSessions() (count int) {
	for _, p := range t.ListPeers() {
		if p.IsSuspected() {
			count += p.State.protectedCount
		}
	}
	return count
}

// watchPeers runs at each tick. It leaves a loss of frames to this point, because messages
// that are lost again would otherwise be repeated after every round trip.
func (t *peerTable) watchPeers() {
	policies := [watchLevelCount]link.Policy{
		watchGateway: {PingInterval: time.Second, Timeout: 4 * time.Second},
		watchIdle:    {PingInterval: idlePingInterval, Timeout: idlePingInterval + t.config.SuspectTimeout},
		watchUrgent:  {PingInterval: activePingInterval, Timeout: t.config.SuspectTimeout},
	}
	t.reachablePartnerCount = 0
	t.drainingPartnerCount = 0
	for _, p := range t.partners {
		p.Watch(policies[watchIdle])
		if p.IsReachable() {
			t.reachablePartnerCount++
			t.drainingPartnerCount += countIf(p.Load.Has(wire.LoadDraining))
		}
	}
	t.stalledCount = 0
	for _, p := range t.ListPeers() {
		for level, count := range p.State.watchCounts {
			if count > 0 {
				p.Watch(policies[level])
			}
		}
		if p.Load.Has(wire.LoadBlocksStalled) && !p.IsSuspected() {
			p.Watch(policies[watchIdle]) // its next frame may withdraw the report
			t.stalledCount++
		}
		t.publishChanges(p)
	}
	t.Tick()
}

// publishChanges makes the sessions that watch p react to its status and its lost frames.
func (t *peerTable) publishChanges(p *peer) {
	state, status := &p.State, t.getStatus(p)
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

// takeChanges reports whether any peer has changed since the last call.
func (t *peerTable) takeChanges() bool {
	hasChanged := t.takenSerial != t.serial
	t.takenSerial = t.serial
	return hasChanged
}
