// Package admission accounts for what a node's sessions have reserved, and decides
// whether one more fits: stream slots, memory, link rate, restore time and the engine's cache, each with
// enough left to take over from and repair the loss of any one rack. It decides from the node's own
// sessions alone. If the reserve for a repair proves too small, only blocks wait, and never a log.
package admission

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Domain is a set of nodes that can fail together while this node survives: another
// rack, or a single node of its own rack.
type Domain struct {
	Rack string
	Node wire.MemberID
}

// GetDomain returns the Domain of member, as the node self sees it.
func GetDomain(self, member *wire.Member) Domain {
	if member.Rack == self.Rack || member.Rack == "" {
		return Domain{Node: member.ID}
	}
	return Domain{Rack: member.Rack}
}

// Peer is another node that has a copy of a session.
type Peer struct {
	ID     wire.MemberID
	Domain Domain
}

// Usage is one session's claim on the node.
type Usage struct {
	// LogBytes is the session's memory besides its blocks, and GrowthBytes the memory
	// that is reserved for its next tokens.
	LogBytes, GrowthBytes int64
	// UnlistedBytes is reserved for the blocks that Capacity.CountPinnedBlocks does not count yet.
	UnlistedBytes int64
	// WaitingBytes is the memory that a suspended turn needs, besides its log. No other turn is admitted to it.
	WaitingBytes int64
	// DuplicateBytes is the memory of the engine's own copies of listed blocks.
	DuplicateBytes int64
	// IsSpare reports that the log is no voter's and is not about to become one, so it can be evicted.
	IsSpare bool
	// Role is wire.RoleOwner or wire.RoleBuddy if the node has or is about to have that
	// role. With any other, the remaining fields are zero.
	Role wire.Role
	// Streams is 1 during a turn, and Blocks the size of the context, at least 1.
	Streams, Blocks int
	// TurnBlocks is the size that the context of a running turn reaches with its reserved tokens.
	TurnBlocks int
	// IsLogOnly reports that the followers keep no blocks.
	IsLogOnly bool
	// IsFlex reports a running turn of wire.TierFlex.
	IsFlex bool
	// Restore is that of a backed turn. CopyDelay is the time by which the copy of a prompt outlasts its prefill.
	Restore   restorelimit.Cost
	CopyDelay time.Duration
	// Peers are the buddies and the learner of an owner, or the owner of a buddy.
	Peers [3]Peer
	// Standby is that of an owner.
	Standby wire.MemberID
}

// Share sums sessions.
type Share struct {
	Streams, Blocks, TurnBlocks int
	// LogOnlyStreams is a part of Streams, and LogOnlyBlocks of TurnBlocks.
	LogOnlyStreams, LogOnlyBlocks int
	Restore                       restorelimit.Cost
	CopyDelay                     time.Duration
	// flex is the part with Usage.IsFlex.
	flex flexShare
}

// CountCopiedStreams returns the running turns whose blocks are copied.
func (s Share) CountCopiedStreams() int { return s.Streams - s.LogOnlyStreams }

func (s *Share) add(usage *Usage, sign int) {
	s.Streams += sign * usage.Streams
	s.Blocks += sign * usage.Blocks
	s.TurnBlocks += sign * usage.TurnBlocks
	s.Restore.Add(usage.Restore, sign)
	s.CopyDelay += time.Duration(sign) * usage.CopyDelay
	if usage.IsLogOnly {
		s.LogOnlyStreams += sign * usage.Streams
		s.LogOnlyBlocks += sign * usage.TurnBlocks
	}
	if usage.IsFlex {
		s.flex.add(usage, sign)
	}
}

// Totals sums the sessions that the node has with one peer, with one Domain, or in all.
type Totals struct {
	Owned, BuddyCount Share
	// StandbyCount are the owned sessions of which the peer is the standby.
	StandbyCount Share
}

// CountSharedBlocks returns what the node would have to copy after the loss of the peer or Domain.
func (t Totals) CountSharedBlocks() int { return t.Owned.Blocks + t.BuddyCount.Blocks }

func (t *Totals) add(usage *Usage, sign int) {
	if usage.Role == wire.RoleOwner {
		t.Owned.add(usage, sign)
	} else {
		t.BuddyCount.add(usage, sign)
	}
}

// Ledger sums the Usage of all sessions. It is not safe for concurrent use.
type Ledger struct {
	capacity      Capacity
	isQueueMoving bool

	totals                Totals
	logBytes, growthBytes int64
	spareLogBytes         int64 // a part of logBytes
	duplicateBytes        int64
	waitingBytes          int64
	idleCount             int
	peers                 map[wire.MemberID]Totals
	domains               map[Domain]Totals
	// inheritable is the most running turns that the node backs of one Domain. It would be lower by
	// inheritableLogOnly without those that have Usage.IsLogOnly.
	inheritable, inheritableLogOnly int
	// inheritableFlex is like inheritableLogOnly for Usage.IsFlex.
	inheritableFlex int
}

// NewLedger returns a Ledger without sessions.
func NewLedger(capacity Capacity) *Ledger {
	return &Ledger{capacity: capacity, peers: map[wire.MemberID]Totals{}, domains: map[Domain]Totals{}}
}

// UpdateUsage replaces a session's *current, which starts as the zero value, with next.
func (l *Ledger) UpdateUsage(current, next *Usage) {
	if *current == *next {
		return
	}
	l.addUsage(next, 1)
	l.addUsage(current, -1)
	if current.Streams != next.Streams || current.Role != next.Role || current.Peers[0] != next.Peers[0] || current.IsLogOnly != next.IsLogOnly || current.IsFlex != next.IsFlex {
		l.updateInheritable()
	}
	*current = *next
}

func (l *Ledger) updateInheritable() {
	var copiedCount, unpausableCount int
	l.inheritable = 0
	for _, totals := range l.domains {
		l.inheritable = max(l.inheritable, totals.BuddyCount.Streams)
		copiedCount = max(copiedCount, totals.BuddyCount.CountCopiedStreams())
		unpausableCount = max(unpausableCount, totals.BuddyCount.Streams-totals.BuddyCount.flex.streams)
	}
	l.inheritableLogOnly, l.inheritableFlex = l.inheritable-copiedCount, l.inheritable-unpausableCount
}

func (l *Ledger) addUsage(usage *Usage, sign int) {
	l.logBytes += int64(sign) * usage.LogBytes
	l.growthBytes += int64(sign) * (usage.GrowthBytes + usage.UnlistedBytes)
	l.duplicateBytes += int64(sign) * usage.DuplicateBytes
	l.waitingBytes += int64(sign) * usage.WaitingBytes
	if usage.IsSpare {
		l.spareLogBytes += int64(sign) * usage.LogBytes
	}
	if usage.Blocks == 0 {
		return
	}
	l.totals.add(usage, sign)
	l.idleCount += sign * (1 - usage.Streams)
	add := func(totals Totals) Totals {
		totals.add(usage, sign)
		return totals
	}
	for _, peer := range usage.Peers {
		if peer.ID != 0 {
			storeTotals(l.peers, peer.ID, add(l.peers[peer.ID]))
			storeTotals(l.domains, peer.Domain, add(l.domains[peer.Domain]))
		}
	}
	if usage.Standby != 0 {
		totals := l.peers[usage.Standby]
		totals.StandbyCount.add(usage, sign)
		storeTotals(l.peers, usage.Standby, totals)
	}
}

func storeTotals[Key comparable](totalsByKey map[Key]Totals, key Key, totals Totals) {
	if totals == (Totals{}) {
		delete(totalsByKey, key)
	} else {
		totalsByKey[key] = totals
	}
}

// GetTotals sums all sessions.
func (l *Ledger) GetTotals() Totals { return l.totals }

// CountOwnedStreams is a part of GetTotals.
func (l *Ledger) CountOwnedStreams() int { return l.totals.Owned.Streams }

// GetPeerTotals sums the sessions that the node has with the peer id.
func (l *Ledger) GetPeerTotals(id wire.MemberID) Totals { return l.peers[id] }

// GetDomainTotals sums the sessions that the node has with the nodes of domain.
func (l *Ledger) GetDomainTotals(domain Domain) Totals { return l.domains[domain] }

// CountInheritable returns the most running turns that the loss of one Domain would add.
func (l *Ledger) CountInheritable() int { return l.inheritable }

// GetLogBytes sums Usage.LogBytes.
func (l *Ledger) GetLogBytes() int64 { return l.logBytes }

// GetSpareLogBytes returns the part of GetLogBytes that is not reserved.
func (l *Ledger) GetSpareLogBytes() int64 { return l.spareLogBytes }

// GetDuplicateBytes sums Usage.DuplicateBytes.
func (l *Ledger) GetDuplicateBytes() int64 { return l.duplicateBytes }
