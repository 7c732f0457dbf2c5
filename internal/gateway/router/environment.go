package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Environment performs a Router's effects. No method blocks or calls back into
// the Router.
type Environment interface {
	link.Network
	// CallDirectory starts request; Router.HandleDirectoryResult completes it.
	CallDirectory(request wire.DirectoryRequest)
	// ReportStall publishes that a stream has had no event for wire.MaxPause.
	ReportStall(key string)
	// ReportPause publishes the gap between two events of one stream, if it is unusually long
	// or they are of different epochs. epoch is 0 for a stall that lasted until the stream ended.
	ReportPause(key string, epoch uint64, pause time.Duration)
}

// Handler receives the results of one call. No method may block or call back
// into the Router.
type Handler interface {
	// HandleReply is called once, first, and may retain reply. The call ends
	// here unless reply.Code is wire.CodeOK and the operation has events. For a
	// failed session, reply.Code is reply.Record.Failure.
	HandleReply(reply *wire.Reply)
	// HandleEvent delivers the next event, a wire.EntryToken or the
	// wire.EntryDone that ends the call. entry is valid only during the call.
	HandleEvent(id uint64, entry *wire.Entry)
	// HandleError ends a call after a successful reply.
	HandleError(code wire.Code, message string)
	// HandleBacklog delivers the next tokens if the owner has more saved events than
	// one message carries. The call is paused: use Router.Resume once the client has
	// taken them.
	HandleBacklog(backlog Backlog)
}

// Backlog holds TokenCount consecutive tokens, from the event with FirstID on.
type Backlog struct {
	FirstID, TokenCount uint64
	// Entries are their log entries, each of which may follow entries that are no events. All can be
	// decoded. The slice is valid only during Handler.HandleBacklog.
	Entries []byte
}

// Stats is a summary of a Router's state.
type Stats struct {
	EventsDelivered uint64
	// StaleRejected counts event messages from fenced owners.
	StaleRejected uint64
	// An accepted create counts as one of the next three: it continued a session, started
	// beside one that shares a prefix, or neither.
	TurnsContinued, CreatesRelated, CreatesUnrelated uint64
	// LookupTimeouts counts the lookups that an index node did not answer in time.
	LookupTimeouts uint64
	// FramesForwarded counts the frames passed on for other gateways and their nodes, and ForwarderChanges
	// the changes of this gateway's own path. ForwardedCells is 1 while that leads through a forwarder.
	FramesForwarded, ForwarderChanges uint64
	ForwardedCells                    int
	Calls                             int
	Routes                            int
	Peers                             int
	Nodes                             int // in the membership
	// ReadyNodes counts the preferred nodes that are reachable and have a
	// reachable partner, of PreferredNodes in all.
	ReadyNodes     int
	PreferredNodes int
	// NodesWithoutDirectory counts the preferred nodes that would be ready if they reached the directory.
	NodesWithoutDirectory int
	IsRegistered          bool
}

// Add adds the Stats of another cell's Router.
func (s *Stats) Add(other Stats) {
	s.EventsDelivered += other.EventsDelivered
	s.StaleRejected += other.StaleRejected
	s.TurnsContinued += other.TurnsContinued
	s.CreatesRelated += other.CreatesRelated
	s.CreatesUnrelated += other.CreatesUnrelated
	s.LookupTimeouts += other.LookupTimeouts
	s.FramesForwarded += other.FramesForwarded
	s.ForwarderChanges += other.ForwarderChanges
	s.ForwardedCells += other.ForwardedCells
	s.Calls += other.Calls
	s.Routes += other.Routes
	s.Peers += other.Peers
	s.Nodes += other.Nodes
	s.ReadyNodes += other.ReadyNodes
	s.PreferredNodes += other.PreferredNodes
	s.NodesWithoutDirectory += other.NodesWithoutDirectory
	s.IsRegistered = s.IsRegistered || other.IsRegistered
}
