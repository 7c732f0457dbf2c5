// Package overview collects the state of a cluster for operators, from the
// directory of each cell and the members' admin endpoints, which it also implements.
package overview

import (
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// State is the condition of a member.
type State string

// The states. A member reports the first four itself.
const (
	StateReady       State = "ready"
	StateNotReady    State = "not_ready"
	StateDraining    State = "draining"
	StateEngineStuck State = "engine_stuck"
	StateUnreachable State = "unreachable" // registered, but its admin endpoint fails
	StateGone        State = "gone"        // left the directory without completing a drain
	StateDrained     State = "drained"
)

// getState returns the state of a running member.
func getState(isReady, isDraining bool) State {
	switch {
	case isDraining:
		return StateDraining
	case isReady:
		return StateReady
	default:
		return StateNotReady
	}
}

// Report is a member's description of itself. Its size does not depend on the
// number of sessions.
type Report struct {
	ID    wire.MemberID `json:"id,string"`
	State State         `json:"state"`
	Load  Load          `json:"load"`
	// Problems describes the faults that only the member itself can detect.
	Problems []string `json:"problems,omitempty"`
	// Tenants is a gateway's view of each tenant's usage in the whole cluster.
	Tenants map[string]tenant.Usage `json:"tenants,omitempty"`
	// Store is a gateway's view of its store, or nil.
	Store *gateway.StoreStatus `json:"store,omitempty"`
	history.Summaries
}

// Load is the work of one node, or the total of several. A gateway sets only Streams and Queue.
type Load struct {
	// Streams counts running turns on a node and open event streams on a gateway.
	Streams    int `json:"streams"`
	MaxStreams int `json:"max_streams"`
	// Queue is that of a gateway, or in a Snapshot's total that of all.
	Queue gateway.QueueStatus `json:"queue,omitzero"`
	// Headroom is the number of new streams that would be admitted. In a Report it does not
	// allow for memory. A total is less than the sum of its nodes; see estimateHeadroom.
	Headroom int `json:"headroom"`
	// HeadroomResource limits Headroom. In a total it is that of the most ready nodes.
	HeadroomResource wire.Resource `json:"headroom_resource,omitempty"`
	// BuddyCount is the node's number of buddies for each session. A total has none.
	BuddyCount int `json:"buddies,omitempty"`
	Owned      int `json:"owned"`
	Cached     int `json:"cached"`
	Backed     int `json:"backed"`
	Standing   int `json:"standing"`
	// Repairing counts the sessions without full protection. Of those, Deferred are idle
	// and have two logs. Ownerless are counted by a follower, and so are not among Owned.
	Repairing int `json:"repairing"`
	Deferred  int `json:"deferred"`
	Ownerless int `json:"ownerless,omitempty"`
	// AwaitingMemory counts the running turns, owned or backed, for whose blocks the node has no memory.
	AwaitingMemory int `json:"awaiting_memory,omitempty"`
	// Protected counts the sessions with full protection. Only a total has it.
	Protected          int   `json:"protected,omitempty"`
	SameRack           int   `json:"same_rack"`
	RepairBacklogBytes int64 `json:"repair_backlog_bytes"`
	// The blocks take HeldBytes of MemoryBytes, and the logs LogBytes.
	HeldBytes     int64 `json:"held_bytes"`
	LogBytes      int64 `json:"log_bytes"`
	ReservedBytes int64 `json:"reserved_bytes"`
	MemoryBytes   int64 `json:"memory_bytes"`
	// A node refuses the new sessions that would exceed these. A total has neither.
	MaxReservedBytes int64 `json:"max_reserved_bytes,omitempty"`
	MaxLogBytes      int64 `json:"max_log_bytes,omitempty"`
}

// sumLoads returns the total of the nodes that responded, without its Headroom.
func sumLoads(nodes []Member) (total Load) {
	total.HeadroomResource = findCommonResource(nodes)
	for _, node := range nodes {
		if node.Load != nil {
			total.addLoad(node.Load)
		}
	}
	return total
}

func (l *Load) addLoad(node *Load) {
	l.Streams += node.Streams
	l.MaxStreams += node.MaxStreams
	l.AwaitingMemory += node.AwaitingMemory
	l.Owned += node.Owned
	l.Cached += node.Cached
	l.Backed += node.Backed
	l.Standing += node.Standing
	l.Repairing += node.Repairing
	l.Deferred += node.Deferred
	l.Ownerless += node.Ownerless
	l.Protected += max(node.Owned+node.Cached+node.Ownerless-node.Repairing, 0)
	l.SameRack += node.SameRack
	l.RepairBacklogBytes += node.RepairBacklogBytes
	l.HeldBytes += node.HeldBytes
	l.LogBytes += node.LogBytes
	l.ReservedBytes += node.ReservedBytes
	l.MemoryBytes += node.MemoryBytes
}
