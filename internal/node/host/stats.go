package host

import (
	"math"
	"strings"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Stats is a summary of a Host's state.
type Stats struct {
	telemetry.Counters
	Owned        int // sessions that the node owns, without Cached
	Cached       int // owned sessions that remain only as a cache of their context
	Generating   int // owned sessions with a running turn
	BuddyCount   int // sessions of which the node is a buddy
	StandbyCount int // sessions of which the node is the standby
	// Transient counts other replicas: proposals, copies in progress and those kept after
	// the node lost its role.
	Transient int
	// Repairing counts the sessions without full protection that the node owns, or is about
	// to take over.
	Repairing         int
	RepairingIdle     int // the part of Repairing that is known to have no running turn
	Deferred          int // the part of RepairingIdle that would survive the loss of a further node
	Ownerless         int // the part of Repairing that the node counts as a follower
	StandbyIncomplete int // owned sessions whose standby is due, silent or lacks a part of the log or the blocks
	SameRack          int // owned sessions with no buddy on another rack
	Sealed            int // sessions that a reconfiguration has stopped
	// TurnsWithoutStandby is the part of Repairing whose running turn has two complete copies, and lacks only a third node.
	TurnsWithoutStandby int
	// AwaitingMemory counts the running turns, owned or backed, for whose blocks the node has no memory.
	AwaitingMemory int
	// Paused is the part of Generating that has wire.TierFlex, and waits for the capacity that higher tiers have.
	Paused int
	// Inheritable is the largest number of running turns that the loss of one node or rack
	// would add.
	Inheritable int
	// Headroom and HeadroomResource are the results of admission.Ledger.EstimateHeadroom.
	Headroom         int
	HeadroomResource wire.Resource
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
	// IsReady reports that the node reaches the directory and a partner, and takes new sessions.
	// The first node of a rollout needs no partner, or the second would never be started.
	IsReady  bool
	Draining bool
	// EngineStuck reports that the engine is stuck or has failed.
	EngineStuck bool
	// MeasuredTokenRate is the tokens a second of one stream, or 0 for an engine that is paced.
	MeasuredTokenRate float64
	// RestoreRates are those that the restore limit applies to the longest contexts.
	RestoreRates restorelimit.Rates
}

// GetStats returns a summary of the Host's state. Its cost does not depend on the number of sessions.
func (h *Host) GetStats() Stats {
	n, c, settings := h.services, h.services.Stats.GetTotals(), h.services.Settings
	counters, partnerCount := n.Recorder.Counters, n.Peers.GetCounts().ReachablePartners
	counters.Disk = h.disk.GetCounters()
	headroom, headroomResource := n.Ledger.EstimateHeadroom()
	return Stats{
		Counters: counters, DiskBytes: settings.GetBlockBytes(h.disk.CountOccupiedSlots()),
		Owned: c.Owned, Cached: c.Cached, Generating: c.Generating, BuddyCount: c.BuddyCount, StandbyCount: c.StandbyCount, Transient: c.Transient,
		Repairing: c.Repairing + n.Peers.CountExposedSessions(), RepairingIdle: c.RepairingIdle, TurnsWithoutStandby: c.TurnsWithoutStandby,
		StandbyIncomplete: c.StandbyIncomplete, SameRack: c.SameRack, Sealed: c.Sealed,
		Deferred: c.Deferred, Ownerless: c.Ownerless, Inheritable: n.Ledger.CountInheritable(),
		Headroom: headroom, HeadroomResource: headroomResource, AwaitingMemory: c.AwaitingMemory, Paused: c.Paused,
		RepairBacklogBytes: settings.GetBlockBytes(c.UnrepairedBlocks), HeldBytes: settings.GetBlockBytes(h.blocks.GetTotals().Held),
		LogBytes: n.Ledger.GetLogBytes(), ReservedBytes: n.Ledger.GetReservedBytes(),
		Peers: len(n.Peers.ListPeers()), Partners: partnerCount,
		IsReady:  n.Directory.IsConnected(n.Now.Running) && (partnerCount > 0 || n.Planner.HasOnlyOtherEngines()) && n.Scheduler.IsHealthy() && !n.Health.IsEvacuating(),
		Draining: n.Health.GetStatus().IsDraining, EngineStuck: n.Scheduler.GetFailure() != nil, MeasuredTokenRate: h.tokenRate.estimate,
		RestoreRates: n.Scheduler.GetRates(settings.MaxContextTokens),
	}
}

// GetNewSessionLimits returns the values of Stats.ReservedBytes and Stats.LogBytes that new sessions may reach.
func (h *Host) GetNewSessionLimits() (reservedBytes, logBytes int64) {
	return h.services.Ledger.GetNewSessionLimits()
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
func (h *Host) GetTenantUsage() map[string]tenant.Usage {
	usages := h.services.Stats.GetTenantUsage()
	for name, usage := range usages {
		usage.ContextBytes -= h.services.Memory.GetDuplicateBytes(name)
		usages[name] = usage
	}
	return usages
}

// SetUsageQueueFull makes the Host refuse new turns while isFull is set.
func (h *Host) SetUsageQueueFull(isFull bool) { h.services.Calls.IsUsageQueueFull = isFull }

// GetTurnUsage returns a tenant's tenant.Report.Turns.
func (h *Host) GetTurnUsage(tenantName string) map[wire.MemberID]tenant.Usage {
	return h.services.Stats.GetTurnUsage(tenantName)
}

// GetSession describes the session with key, if the node is one of its members.
func (h *Host) GetSession(key string) (session.Summary, bool) {
	if s := h.sessions.findMember(key); s != nil {
		return s.Summarize(), true
	}
	return session.Summary{}, false
}

const (
	// FirstPage is the cursor with which a listing starts.
	FirstPage = math.MaxInt
	// pageSize is the number of sessions that one page visits, in under half a millisecond.
	pageSize = 128
)

// ListSessionPage describes some of the sessions of which the node is a member, and whose
// key starts with keyPrefix. next is 0 after the last page. The table moves a session only to
// a lower index, so a listing may repeat a session but misses none.
func (h *Host) ListSessionPage(keyPrefix string, cursor int) (summaries []session.Summary, next int) {
	all := h.sessions.ListAll()
	end := min(cursor, len(all))
	next = max(end-pageSize, 0)
	for _, s := range all[next:end] {
		if s.IsMember() && strings.HasPrefix(s.GetKey(), keyPrefix) {
			summaries = append(summaries, s.Summarize())
		}
	}
	return summaries, next
}

// FindNextExpiry returns the earliest time at which an expiry can lower a tenant's usage.
func (h *Host) FindNextExpiry(tenantName string) (expiry clock.Monotonic, exists bool) {
	return h.services.Memory.FindNextExpiry(tenantName)
}
