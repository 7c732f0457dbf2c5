package session

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// Counters are totals since a Host started.
type Counters struct {
	TokensGenerated uint64
	TokensPrefilled uint64
	// BlocksRebuilt counts blocks before a generated token that were recomputed.
	BlocksRebuilt  uint64
	BlocksSent     uint64
	BlocksReceived uint64
	// BlocksReused counts blocks that a returning node did not have to receive.
	BlocksReused  uint64
	BlocksCorrupt uint64
	// BytesSent and BytesReceived count frames and blocks between nodes.
	BytesSent     uint64
	BytesReceived uint64
	// StaleRejected counts appends from fenced owners.
	StaleRejected   uint64
	ProtectionDelay DelayHistogram `json:"-"`
}

// Stats is a summary of a Host's state.
type Stats struct {
	Counters
	Owned      int // sessions that the node owns
	Generating int // owned sessions with a running turn
	Backed     int // sessions of which the node is a buddy
	// Transient counts other replicas: proposals, copies in progress and blocks
	// kept after the node lost its role.
	Transient int
	Repairing int // owned sessions without full protection
	SameRack  int // owned sessions with no buddy on another rack
	Sealed    int // sessions in reconfiguration
	// Inheritable is the largest number of running turns that the loss of one
	// node or rack would add, and Headroom is MaxStreams less that and Generating.
	Inheritable int
	Headroom    int
	// RepairBacklogBytes is what the buddies of owned sessions still lack.
	RepairBacklogBytes int64
	// StandbyBytes is the size of the logs of which the node is a standby.
	StandbyBytes  int64
	HeldBytes     int64
	ReservedBytes int64
	Peers         int // members with which the node exchanges frames
	// Partners counts the reachable nodes that can be chosen as buddies.
	Partners    int
	Draining    bool
	EngineStuck bool
}

// Summary describes one session of which a node is owner or buddy.
type Summary struct {
	Key           string
	IsOwner       bool
	Epoch         uint64
	Owner         string
	Buddies       []string
	Generating    bool
	Repairing     bool
	SameRack      bool
	LastEventID   uint64
	ContextTokens int
	// ReservedBytes is the block memory of one copy at the end of its last turn.
	ReservedBytes int64
}

// GetStats returns a summary of the Host's state.
func (h *Host) GetStats() Stats {
	t, blockSize := &h.totals, int64(h.config.Engine.BlockSize)
	stats := Stats{
		Counters: h.counters, Inheritable: t.inheritable, Headroom: h.config.MaxStreams - t.owned.streams - t.inheritable,
		HeldBytes: int64(t.heldBlocks) * blockSize, ReservedBytes: int64(t.owned.blocks+t.backed.blocks) * blockSize,
		Peers: len(h.links.ListPeers()), Partners: h.neighborhood.reachableCount,
		StandbyBytes: int64(h.standbyStore.byteCount), Draining: h.leaveAt != 0, EngineStuck: h.scheduler.isStuck,
	}
	countIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for _, r := range h.replicaList {
		countIf(&stats.Backed, r.isBuddy())
		countIf(&stats.Transient, !r.isMember() && !r.removed)
		countIf(&stats.Sealed, r.isMember() && r.isSealed())
		if r.owner == nil {
			continue
		}
		stats.Owned++
		countIf(&stats.Generating, r.log.isRunning())
		countIf(&stats.Repairing, h.isRepairing(r))
		countIf(&stats.SameRack, h.isOnOneRack(r))
		for _, f := range r.listBuddies() {
			stats.RepairBacklogBytes += int64(f.ack.MissingBlocks) * blockSize
		}
	}
	return stats
}

// ListSessions describes the sessions of which the node is owner or buddy.
func (h *Host) ListSessions() []Summary {
	var summaries []Summary
	for _, r := range h.replicaList {
		if !r.isMember() {
			continue
		}
		names := h.listNames(r.record.ListMembers())
		summary := Summary{
			Key: r.key, IsOwner: r.owner != nil, Epoch: r.record.Epoch, Owner: names[0], Buddies: names[1:],
			Generating: r.log.isRunning(), LastEventID: r.log.getEventCount(), ContextTokens: r.log.contextTokens,
			ReservedBytes: int64(r.usage.blocks) * int64(h.config.Engine.BlockSize),
		}
		if r.owner != nil {
			summary.Repairing, summary.SameRack = h.isRepairing(r), h.isOnOneRack(r)
		} else {
			summary.Repairing = r.following.missingBlocks > 0
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func (h *Host) listNames(members []wire.MemberID) []string {
	names := make([]string, len(members))
	for index, id := range members {
		if id == h.self {
			names[index] = h.config.Self.Name
		} else {
			names[index] = h.links.GetPeer(id).Member.Name
		}
	}
	return names
}
