// Package history records what the clients and members of a cluster exchange,
// and checks that record against Tandem's six promises.
//
// All times are readings of one Recorder's clock. A message is recorded before
// its receiver can read it and an event after its client has read it, so a
// cause always has an earlier time than its effect.
package history

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// History is everything observed during one scenario. Frames, Messages and Blocks are
// ordered by time, and are empty if the cluster has no proxies.
type History struct {
	// BlockSize and Layout are the fake engine's, on which its tokens depend.
	BlockSize int
	Layout    fake.Layout
	// LinkBudget is the number of bytes that a node may send to other nodes, and receive
	// from them, in any second.
	LinkBudget int

	Exchanges []*Exchange
	Frames    []Frame
	Messages  []Message
	Blocks    []Block
	Records   []Record
	Faults    []Fault
	Failovers []Failover
	Rebuilds  []Rebuild
	// Members describes every incarnation that has registered.
	Members map[wire.MemberID]wire.Member
}

// Exchange is one HTTP request of a client with its response.
type Exchange struct {
	Gateway   string
	Operation wire.Operation
	Request   Request

	SentAt time.Duration
	// RespondedAt is when the status arrived, or the request failed.
	RespondedAt time.Duration
	// Status is 0 if there was no response.
	Status     int
	RetryAfter string
	Events     []Event
	// Remainder is the part of the body that follows the last event.
	Remainder []byte
	// FinalWait is the time that the client waited after the last event.
	FinalWait time.Duration
	// Err is the failure of the connection.
	Err error
	// Complete reports that the client read to the end of the body.
	Complete bool
}

// Request holds the parameters of any operation.
type Request struct {
	SessionID string `json:"id"`
	Model     string `json:"model"`
	Seed      uint64 `json:"seed"`
	Prompt    string `json:"prompt"`
	Input     string `json:"input"`
	MaxTokens int    `json:"max_tokens"`
	After     uint64 `json:"after"`
}

// Event is one server-sent event.
type Event struct {
	Time time.Duration
	// Wait is the time that the client waited since the previous event, or since
	// the request. It excludes time in which the client did not read.
	Wait time.Duration
	// Text holds the event's bytes without keep-alive comments.
	Text string
}

// Frame is a frame that a proxy forwarded. Each hop of a relayed frame is one.
type Frame struct {
	Time     time.Duration
	From, To wire.MemberID
	// SenderTime is the reading of the sender's monotonic clock in the frame's header.
	SenderTime time.Duration
	Size       int
}

// Message is a protocol message that a proxy forwarded. For a relayed message,
// From and To are the ends of the path.
type Message struct {
	Time     time.Duration
	From, To wire.MemberID
	// SessionID and UID are zero where no earlier message reveals them.
	SessionID string
	UID       wire.UID
	Body      wire.Message
}

// Block is a block that a proxy forwarded.
type Block struct {
	Time      time.Duration
	From, To  wire.MemberID
	SessionID string
	Header    wire.BlockHeader
	Size      int
	// Corrupted reports that the proxy changed the content.
	Corrupted bool
}

// Record is a value that etcd stored for a session.
type Record struct {
	// Time is when the watch reported the value, which may follow its effects.
	Time      time.Duration
	SessionID string
	wire.Record
}

// FaultKind is the type of a Fault.
type FaultKind string

// The fault kinds.
const (
	FaultKill      FaultKind = "kill"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
	FaultEngine    FaultKind = "engine"
	FaultDrain     FaultKind = "drain"
	// FaultPoison has the ID of a session as its Member.
	FaultPoison FaultKind = "poison"
)

// Fault is a fault that the scenario injected into the named member.
type Fault struct {
	Time   time.Duration
	Kind   FaultKind
	Member string
}

// Failover is an unplanned reconfiguration, in which Node replaced Peer.
type Failover struct {
	SessionID  string
	Node, Peer string
	Cause      string
	Time       time.Time
	// FollowsStall reports that the machine had just stalled the test process itself.
	FollowsStall bool
}

// Rebuild is a recomputation of blocks by Node, the owner of Epoch.
type Rebuild struct {
	SessionID string
	Node      string
	Epoch     uint64
}

// hasFault reports whether member had a fault of one of kinds, or of any kind
// if none is given.
func (h *History) hasFault(member string, kinds ...FaultKind) bool {
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool {
		return fault.Member == member && (len(kinds) == 0 || slices.Contains(kinds, fault.Kind))
	})
}

// InvolvesFault reports whether one of the two nodes of failover, or its session, had a fault.
func (h *History) InvolvesFault(failover Failover) bool {
	return h.hasFault(failover.Node) || h.hasFault(failover.Peer) || h.hasFault(failover.SessionID, FaultPoison)
}

// haveAllMembersFailed reports whether each member of record had a fault, or is among
// those that failovers of the session have replaced.
func (h *History) haveAllMembersFailed(record *Record, replacedNames []string) bool {
	for _, member := range record.ListMembers() {
		name := h.getName(member)
		if !h.hasFault(name) && !slices.Contains(replacedNames, name) {
			return h.hasFault(record.SessionID, FaultPoison)
		}
	}
	return true
}

func (h *History) getName(id wire.MemberID) string { return h.Members[id].Name }
