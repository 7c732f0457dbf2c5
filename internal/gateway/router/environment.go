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
	// ReportPause publishes the gap between two events of one stream that were
	// delivered under different epochs.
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
	// HandleBacklog reports that the owner has more saved events than one message
	// carries. The call is paused: use Router.Resume once the client has taken
	// the delivered events.
	HandleBacklog()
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
	Calls          int
	Routes         int
	Peers          int
	// ReadyNodes counts the preferred nodes that are reachable and have a
	// reachable partner, of PreferredNodes in all.
	ReadyNodes     int
	PreferredNodes int
	IsRegistered   bool
}
