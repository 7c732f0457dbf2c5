package host

import (
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Stats is a summary of a Host's state.
type Stats struct {
	telemetry.Counters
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

// GetStats returns a summary of the Host's state. Its cost does not depend on the number of sessions.
func (h *Host) GetStats() Stats {
	n, c, settings := h.services, h.services.Census.GetTotals(), h.services.Settings
	counters, partnerCount := n.Recorder.Counters, n.Peers.GetCounts().ReachablePartners
	counters.Disk = h.disk.GetCounters()
	return Stats{
		Counters: counters, DiskBytes: settings.GetBlockBytes(h.disk.CountOccupiedSlots()),
		Owned: c.Owned, Cached: c.Cached, Generating: c.Generating, Backed: c.Backed, Standing: c.Standing, Transient: c.Transient,
		Repairing: c.Repairing + n.Peers.CountExposedSessions(), StandbyIncomplete: c.StandbyIncomplete, SameRack: c.SameRack, Sealed: c.Sealed,
		Inheritable: n.Ledger.CountInheritable(), Headroom: n.Ledger.CountFreeSlots(wire.AdmissionTurn),
		RepairBacklogBytes: settings.GetBlockBytes(c.UnrepairedBlocks), HeldBytes: settings.GetBlockBytes(h.blocks.GetTotals().Held),
		LogBytes: n.Ledger.GetLogBytes(), ReservedBytes: n.Ledger.GetReservedBytes(),
		Peers: len(n.Peers.ListPeers()), Partners: partnerCount,
		IsReady:  n.Arbiter.GetRegistration() != 0 && (partnerCount > 0 || n.Planner.HasOnlyOtherEngines()) && n.Scheduler.IsHealthy() && !n.Health.IsEvacuating(),
		Draining: n.Health.GetStatus().IsDraining, EngineStuck: n.Scheduler.GetFailure() != nil,
	}
}

// ListPeerNames returns the names of the nodes with which the node exchanges frames.
func (h *Host) ListPeerNames() (names []string) {
	for _, p := range h.services.Peers.ListPeers() {
		if p.Member.Kind == wire.KindNode {
			names = append(names, p.Member.Name)
		}
	}
	return names
}

// GetTenantUsage returns the usage of each named tenant among the owned sessions.
func (h *Host) GetTenantUsage() map[string]tenant.Usage { return h.services.Census.GetTenantUsage() }

// GetSession describes the session with key, if the node is its owner or buddy.
func (h *Host) GetSession(key string) (session.Summary, bool) {
	if s := h.sessions.findMember(key); s != nil {
		return s.Summarize(), true
	}
	return session.Summary{}, false
}

// ListSessions describes the sessions of which the node is owner or buddy.
func (h *Host) ListSessions() (summaries []session.Summary) {
	for _, s := range h.sessions.ListAll() {
		if s.IsMember() {
			summaries = append(summaries, s.Summarize())
		}
	}
	return summaries
}
