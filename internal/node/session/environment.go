package session

import (
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Environment performs a Host's effects. No method blocks or calls back into
// the Host; results arrive through later calls of the Host's Handle methods.
type Environment interface {
	link.Network
	// SendBlock sends header and block on the block connection to peer, holding
	// its own reference to block meanwhile. A zero block sends only the header.
	SendBlock(peer wire.MemberID, header wire.BlockHeader, block blockstore.Handle)
	// ReleaseBlock drops the Host's reference to block.
	ReleaseBlock(block blockstore.Handle)
	// CallDirectory starts request; Host.HandleDirectoryResult completes it.
	CallDirectory(request wire.DirectoryRequest)

	// Tokenize sets job.Tokens or job.Err; Host.HandleTokenized completes it.
	Tokenize(job *TokenizeJob)
	// OpenSequence opens sequence in the engine; Host.HandleOpened completes it.
	// Before it returns, it takes its own reference to each of restore.Blocks.
	OpenSequence(sequence *Sequence, restore Restore)
	// Prefill consumes a prefix of sequence.Input; Host.HandlePrefilled
	// completes it. At most one is in progress.
	Prefill(sequence *Sequence)
	// Step generates a token for each sequence of batch; Host.HandleStepped
	// completes it. At most one is in progress, and batch is valid until then.
	Step(batch []*Sequence)
	// CloseSequence releases a sequence that has no call in progress, including
	// one that failed to open, with its references to blocks.
	CloseSequence(sequence *Sequence)

	// Report publishes an event for logs and metrics.
	Report(event Event)
}

// TokenizeJob converts the input of a request to tokens.
type TokenizeJob struct {
	Model string
	Text  []byte

	// Tokens is the result of wire.EncodeTokens.
	Tokens []byte
	Err    error

	call *call
}

// Restore is the state from which a Sequence starts. See engine.Snapshot.
type Restore struct {
	Model string
	Seed  uint64
	// LoadTokens returns the consumed context. Its cost grows with the context,
	// and it may be called from any goroutine.
	LoadTokens func() []uint32
	// TokenCount is the length of the result of LoadTokens.
	TokenCount int
	// Blocks and State belong to the Environment.
	Blocks  []blockstore.Handle
	State   []byte
	Rebuild bool
}

// Sequence carries the arguments and results of one session's engine calls.
// Its exported fields belong to the Environment while a call is in progress.
type Sequence struct {
	// Engine is the Environment's state for this sequence.
	Engine any

	// Input is the argument of Prefill, and Consumed its result.
	Input    []uint32
	Consumed int
	// Output is the result of Step. Output.Err reports the failure of any call.
	Output engine.Output
	// State is overwritten by Prefill and Step with the engine's state.
	State []byte
	// NewBlocks is empty when a call starts and receives the blocks that the
	// call completed, each with one reference that passes to the Host.
	NewBlocks []blockstore.Block

	sequenceState
}

// EventKind is the type of an Event.
type EventKind string

// The event kinds.
const (
	EventCreated      EventKind = "created"
	EventReconfigured EventKind = "reconfigured" // this node's swap started an epoch
	EventResumed      EventKind = "resumed"      // a running turn's first saved token of an epoch
	EventRepaired     EventKind = "repaired"     // protection is full again
	EventRebuilding   EventKind = "rebuilding"   // the owner recomputes blocks that no copy has
	EventFailed       EventKind = "failed"
	EventDeleted      EventKind = "deleted"
	EventRefused      EventKind = "refused"
	EventSuspected    EventKind = "suspected"
)

// Cause explains an Event.
type Cause string

// Causes of EventReconfigured.
const (
	CauseOwnerCrashed Cause = "owner_crashed"
	CauseOwnerSilent  Cause = "owner_silent"
	CauseBuddyCrashed Cause = "buddy_crashed"
	CauseBuddySilent  Cause = "buddy_silent"
	CauseEngineStuck  Cause = "engine_stuck"
	CauseDrain        Cause = "drain"
	CauseRebalance    Cause = "rebalance"
	CauseOverload     Cause = "overload" // the owner has more running turns than slots
	CauseBacklog      Cause = "backlog"  // the new buddy has too many other copies to receive
	CauseSameRack     Cause = "same_rack"
	CauseAddBuddy     Cause = "add_buddy"
	CauseCompleteCopy Cause = "complete_copy" // a node that has the blocks is available
)

// Event is a notable change. It never contains a session's text.
type Event struct {
	Kind EventKind
	// Cause is one of the constants for EventReconfigured, the error code for
	// EventFailed, and the exhausted resource for EventRefused.
	Cause Cause
	Key   string
	Epoch uint64
	// Peer is the name of the suspected or replaced member.
	Peer string
	// Duration is the time since the failed peer was last heard (or since the
	// seal, in a planned move) for EventReconfigured, that same silence
	// for EventResumed, and the length of the repair for EventRepaired.
	Duration time.Duration
	// Prepare and Swap are the parts of an EventReconfigured's Duration.
	Prepare, Swap time.Duration
}
