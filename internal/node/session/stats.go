package session

import (
	"maps"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Counters are totals since a Host started.
type Counters struct {
	TokensGenerated uint64
	TokensPrefilled uint64
	// BlocksRebuilt counts blocks before a generated token that were recomputed.
	BlocksRebuilt  uint64
	BlocksSent     uint64
	BlocksReceived uint64
	// BlocksReused counts the blocks that turns found on the node, and so did not prefill.
	BlocksReused  uint64
	BlocksCorrupt uint64
	// BytesSent and BytesReceived count frames and blocks between nodes.
	BytesSent     uint64
	BytesReceived uint64
	// StaleRejected counts appends from fenced owners.
	StaleRejected   uint64
	Disk            diskcache.Counters
	ProtectionDelay DelayHistogram `json:"-"`
}

// Stats is a summary of a Host's state.
type Stats struct {
	Counters
	Owned      int // sessions that the node owns, without Cached
	Cached     int // owned sessions that remain only as a cache of their context
	Generating int // owned sessions with a running turn
	Backed     int // sessions of which the node is a buddy
	Standing   int // sessions of which the node is the standby
	// Transient counts other replicas: proposals, copies in progress and those kept after
	// the node lost its role.
	Transient int
	// Repairing counts the sessions without full protection that the node owns, or is about
	// to take over.
	Repairing         int
	StandbyIncomplete int // owned sessions whose standby lacks a part of the log or the blocks
	SameRack          int // owned sessions with no buddy on another rack
	Sealed            int // sessions that a reconfiguration has stopped
	// Inheritable is the largest number of running turns that the loss of one node or rack
	// would add, and Headroom the number of new streams that leave slots for those.
	Inheritable int
	Headroom    int
	// RepairBacklogBytes is what the buddies of owned sessions still lack.
	RepairBacklogBytes int64
	// HeldBytes is the size of the stored blocks, and LogBytes that of the logs.
	HeldBytes, LogBytes int64
	// DiskBytes is the size of the blocks in the disk cache.
	DiskBytes int64
	// ReservedBytes is the memory that cannot be evicted or is promised to running turns.
	ReservedBytes int64
	Peers         int // members with which the node exchanges frames
	// Partners counts the reachable nodes that can be chosen as buddies.
	Partners int
	// IsReady reports that the node is registered, reaches a partner and takes new sessions.
	// The first node of a rollout needs no partner, or the second would never be started.
	IsReady  bool
	Draining bool
	// EngineStuck reports that the engine is stuck or has failed.
	EngineStuck bool
}

// Summary describes one session of which a node is owner or buddy.
type Summary struct {
	Key        string
	IsOwner    bool
	Epoch      uint64
	Owner      string
	Buddies    []string
	Standby    string
	Generating bool
	Repairing  bool
	// IsCache reports that the session remains only as a cache of its context.
	IsCache bool
	// SameRack and CompleteCopies are set by the owner.
	SameRack       bool
	CompleteCopies int
	LastEventID    uint64
	ContextTokens  int
	// ReservedBytes is the memory of one copy: blocks, log and a running turn's next tokens.
	ReservedBytes int64
}

// GetStats returns a summary of the Host's state. Its cost does not depend on the number of sessions.
func (h *Host) GetStats() Stats {
	n, c := h.node, &h.node.census
	counters := n.counters
	counters.Disk = n.disk.GetCounters()
	return Stats{
		Counters: counters, DiskBytes: n.getBlockBytes(n.disk.CountOccupiedSlots()),
		Owned: c.owned, Cached: c.cached, Generating: c.generating, Backed: c.backed, Standing: c.standing, Transient: c.transient,
		Repairing: c.repairing + n.peers.countExposedSessions(), StandbyIncomplete: c.standbyIncomplete, SameRack: c.sameRack, Sealed: c.sealed,
		Inheritable: n.ledger.CountInheritable(), Headroom: n.ledger.CountFreeSlots(wire.AdmissionTurn),
		RepairBacklogBytes: n.getBlockBytes(c.unrepairedBlocks), HeldBytes: n.getBlockBytes(n.blocks.GetTotals().Held),
		LogBytes: n.ledger.GetLogBytes(), ReservedBytes: n.ledger.GetReservedBytes(),
		Peers: len(n.peers.ListPeers()), Partners: n.peers.reachablePartnerCount,
		IsReady:  n.arbiter.GetRegistration() != 0 && (n.peers.reachablePartnerCount > 0 || n.planner.HasOnlyOtherEngines()) && n.scheduler.IsHealthy() && n.health.evacuation == "",
		Draining: n.health.leaveAt != 0, EngineStuck: n.scheduler.GetFailure() != nil,
	}
}

// ListPeerNames returns the names of the nodes with which the node exchanges frames.
func (h *Host) ListPeerNames() (names []string) {
	for _, p := range h.node.peers.ListPeers() {
		if p.Member.Kind == wire.KindNode {
			names = append(names, p.Member.Name)
		}
	}
	return names
}

// GetTenantUsage returns the usage of each named tenant among the owned sessions.
func (h *Host) GetTenantUsage() map[string]tenant.Usage { return maps.Clone(h.node.census.tenants) }

// GetSession describes the session with key, if the node is its owner or buddy.
func (h *Host) GetSession(key string) (Summary, bool) {
	if s := h.node.sessions.findMember(key); s != nil {
		return s.summarize(), true
	}
	return Summary{}, false
}

// ListSessions describes the sessions of which the node is owner or buddy.
func (h *Host) ListSessions() []Summary {
	var summaries []Summary
	for _, s := range h.node.sessions.all {
		if s.isMember() {
			summaries = append(summaries, s.summarize())
		}
	}
	return summaries
}

func (s *session) summarize() Summary {
	peers := s.node.peers
	summary := Summary{
		Key: s.key, IsOwner: s.owner != nil, Epoch: s.record.Epoch,
		Owner: peers.getName(s.record.Owner), Buddies: peers.listNames(s.record.Buddies), Standby: peers.getName(s.standby),
		Generating: s.log.IsRunning(), IsCache: !s.log.HasVisibleTurn(),
		LastEventID: s.log.CountEvents(), ContextTokens: len(s.log.GetTokens()), ReservedBytes: s.getCopyBytes(),
	}
	if s.owner == nil {
		progress := s.follower.getBlockProgress()
		summary.Repairing = progress.Missing > 0 && s.log.IsRunning()
		return summary
	}
	summary.Repairing = s.owner.isRepairing()
	summary.SameRack = s.owner.isOnOneRack()
	summary.CompleteCopies = s.owner.countCompleteCopies()
	return summary
}
