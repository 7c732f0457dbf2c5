// Package overview collects the state of a cluster for operators, from the
// directory and the members' admin endpoints. It only reads.
package overview

import (
	"encoding/json"
	"net/http"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The admin endpoints that a Collector queries.
const (
	ReportPath  = "/v1/status"         // a member's Report
	EventsPath  = "/v1/status/events"  // a member's events of the session ?key=
	ReplicaPath = "/v1/status/replica" // a node's session.Summary of the session ?key=, or null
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
	ID     wire.MemberID     `json:"id,string"`
	State  State             `json:"state"`
	Load   Load              `json:"load"`
	Events []history.Summary `json:"events,omitempty"`
}

// Load is the work of one node, or the total of several. A gateway sets only Streams.
type Load struct {
	// Streams counts running turns on a node and open event streams on a gateway.
	Streams    int `json:"streams"`
	MaxStreams int `json:"max_streams"`
	// Headroom is the number of new streams that would be admitted if memory suffices.
	// A total is less than the sum of its nodes; see estimateHeadroom.
	Headroom int `json:"headroom"`
	// BuddyCount is the node's number of buddies for each session. A total has none.
	BuddyCount         int   `json:"buddies,omitempty"`
	Owned              int   `json:"owned"`
	Backed             int   `json:"backed"`
	Standing           int   `json:"standing"`
	Repairing          int   `json:"repairing"`
	SameRack           int   `json:"same_rack"`
	RepairBacklogBytes int64 `json:"repair_backlog_bytes"`
	HeldBytes          int64 `json:"held_bytes"`
	ReservedBytes      int64 `json:"reserved_bytes"`
	MemoryBytes        int64 `json:"memory_bytes"`
}

func (l *Load) addLoad(other *Load) {
	l.Streams += other.Streams
	l.MaxStreams += other.MaxStreams
	l.Owned += other.Owned
	l.Backed += other.Backed
	l.Standing += other.Standing
	l.Repairing += other.Repairing
	l.SameRack += other.SameRack
	l.RepairBacklogBytes += other.RepairBacklogBytes
	l.HeldBytes += other.HeldBytes
	l.ReservedBytes += other.ReservedBytes
	l.MemoryBytes += other.MemoryBytes
}

// MountMember serves the result of getReport and the events of recorder.
func MountMember(server *admin.Server, recorder *history.Recorder, getReport func() Report) {
	server.HandleJSON("GET "+ReportPath, func() any {
		report := getReport()
		report.Events = recorder.ListSummaries()
		return report
	})
	handleSessionQuery(server, EventsPath, func(key string) any { return recorder.ListEvents(key) })
}

// MountNode serves all that a Collector queries of a node.
func MountNode(server *admin.Server, service *node.Node) {
	MountMember(server, service.GetHistory(), func() Report { return newNodeReport(service) })
	handleSessionQuery(server, ReplicaPath, func(key string) any { return findReplica(service, key) })
}

func handleSessionQuery(server *admin.Server, path string, getValue func(key string) any) {
	server.Handle("GET "+path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getValue(request.FormValue("key"))) // Fails only if the caller has gone.
	}))
}

func findReplica(service *node.Node, key string) *session.Summary {
	summary, exists := service.GetSession(key)
	if !exists {
		return nil
	}
	return &summary
}

func newNodeReport(service *node.Node) Report {
	config, stats := service.GetConfig(), service.GetStats()
	report := Report{
		ID:    config.Self.ID,
		State: GetState(service.IsReady(), stats.Draining),
		Load: Load{
			Streams: stats.Generating, MaxStreams: config.MaxStreams, Headroom: stats.Headroom, BuddyCount: config.BuddyCount,
			Owned: stats.Owned, Backed: stats.Backed, Standing: stats.Standing, Repairing: stats.Repairing, SameRack: stats.SameRack,
			RepairBacklogBytes: stats.RepairBacklogBytes,
			HeldBytes:          stats.HeldBytes, ReservedBytes: stats.ReservedBytes, MemoryBytes: config.MemoryBytes,
		},
	}
	if stats.EngineStuck {
		report.State = StateEngineStuck
	}
	return report
}
