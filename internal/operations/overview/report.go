// Package overview collects the state of a cluster for operators, from the
// directory and the members' admin endpoints. It only reads.
package overview

import (
	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ReportPath is the admin endpoint at which a node or gateway serves its Report.
const ReportPath = "/v1/status"

// State is the condition of a member.
type State string

// The states. A member reports the first four itself.
const (
	StateReady       State = "ready"
	StateNotReady    State = "not_ready"
	StateDraining    State = "draining"
	StateEngineStuck State = "engine_stuck"
	StateUnreachable State = "unreachable" // registered, but its admin endpoint fails
	StateGone        State = "gone"        // left the directory within HistoryWindow
)

// GetState returns the state of a running member.
func GetState(isReady, isDraining bool) State {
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
	ID     wire.MemberID `json:"id,string"`
	State  State         `json:"state"`
	Load   Load          `json:"load"`
	Events []Event       `json:"events,omitempty"`
}

// Load is the work of one node, or the sum over several. A gateway sets only Streams.
type Load struct {
	// Streams counts running turns on a node and open event streams on a gateway.
	Streams    int `json:"streams"`
	MaxStreams int `json:"max_streams"`
	// Headroom counts stream slots that are neither used nor reserved for a takeover.
	Headroom           int   `json:"headroom"`
	Owned              int   `json:"owned"`
	Backed             int   `json:"backed"`
	Repairing          int   `json:"repairing"`
	SameRack           int   `json:"same_rack"`
	RepairBacklogBytes int64 `json:"repair_backlog_bytes"`
	HeldBytes          int64 `json:"held_bytes"`
	MemoryBytes        int64 `json:"memory_bytes"`
}

func (l *Load) addLoad(other *Load) {
	l.Streams += other.Streams
	l.MaxStreams += other.MaxStreams
	l.Headroom += other.Headroom
	l.Owned += other.Owned
	l.Backed += other.Backed
	l.Repairing += other.Repairing
	l.SameRack += other.SameRack
	l.RepairBacklogBytes += other.RepairBacklogBytes
	l.HeldBytes += other.HeldBytes
	l.MemoryBytes += other.MemoryBytes
}

// NewNodeReport returns the current report of service.
func NewNodeReport(service *node.Node) Report {
	config, stats := service.GetConfig(), service.GetStats()
	report := Report{
		ID:    config.Self.ID,
		State: GetState(service.IsReady(), stats.Draining),
		Load: Load{
			Streams: stats.Generating, MaxStreams: config.MaxStreams, Headroom: stats.Headroom,
			Owned: stats.Owned, Backed: stats.Backed, Repairing: stats.Repairing, SameRack: stats.SameRack,
			RepairBacklogBytes: stats.RepairBacklogBytes, HeldBytes: stats.HeldBytes, MemoryBytes: config.MemoryBytes,
		},
		Events: summarizeEvents(service.ListRecentEvents()),
	}
	if stats.EngineStuck {
		report.State = StateEngineStuck
	}
	return report
}
