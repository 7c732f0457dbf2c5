package telemetry

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// EventKind is the type of an Event.
type EventKind string

// The event kinds.
const (
	EventCreated      EventKind = "created"
	EventReconfigured EventKind = "reconfigured" // this node became or stayed the owner in a new epoch
	EventResumed      EventKind = "resumed"      // a running turn's first committed token after a failover
	EventRepaired     EventKind = "repaired"     // protection is full again
	EventRebuilding   EventKind = "rebuilding"   // the owner recomputes blocks that it lacks
	EventPrefilled    EventKind = "prefilled"    // a turn has its first token
	EventTurnFinished EventKind = "turn_finished"
	EventFailed       EventKind = "failed"
	EventDeleted      EventKind = "deleted"
	EventEvicted      EventKind = "evicted" // the session remains only in the store
	EventRestored     EventKind = "restored"
	EventRefused      EventKind = "refused"
	EventSuspected    EventKind = "suspected"
	EventEngineFailed EventKind = "engine_failed"
	EventEvacuating   EventKind = "evacuating" // the node takes no work and hands its sessions over

	// EventTurnReplicated is EventTurnFinished on a follower. Only billed turns have either.
	EventTurnReplicated EventKind = "turn_replicated"
)

// Cause explains an Event.
type Cause string

// Causes of EventReconfigured.
const (
	CauseOwnerCrashed Cause = "owner_crashed"
	CauseOwnerSilent  Cause = "owner_silent"
	CauseBuddyCrashed Cause = "buddy_crashed"
	CauseBuddySilent  Cause = "buddy_silent"

	CauseStandbyCrashed Cause = "standby_crashed"
	CauseStandbySilent  Cause = "standby_silent"
	CauseStandby              = Cause(planner.ReasonStandby)
	CauseEngineStuck          = Cause(planner.ReasonEngine)
	CauseUnhealthy            = Cause(planner.ReasonUnhealthy)
	CauseStore                = Cause(planner.ReasonStore)
	CauseDrain                = Cause(planner.ReasonDrain)
	CauseRebalance            = Cause(planner.ReasonRebalance)
	CauseOverload             = Cause(planner.ReasonOverload)
	CauseSameRack             = Cause(planner.ReasonSameRack)
	CauseCompleteCopy         = Cause(planner.ReasonCompleteCopy)
	CauseEngineChange         = Cause(planner.ReasonEngineChange)
)

// Event is a notable change. It never contains a session's text.
type Event struct {
	Kind EventKind
	// Cause is one of the constants for EventReconfigured and EventEvacuating, the error
	// code for EventFailed and for a turn that its input has ended, the exhausted
	// resource for EventRefused, and the engine's error for EventEngineFailed.
	Cause Cause
	Key   string
	Epoch uint64
	// Peer is the name of the suspected or replaced member.
	Peer string
	// Duration is the time since the failed peer was last heard (or since the start of a
	// planned swap) for EventReconfigured, that same silence for EventResumed, and the
	// length of the repair or prefill for EventRepaired and EventPrefilled.
	Duration time.Duration
	// Prepare and Swap are the parts of an EventReconfigured's Duration.
	Prepare, Swap time.Duration
	// Turn describes the turn of an EventPrefilled, EventResumed, EventTurnFinished or EventTurnReplicated.
	Turn *TurnReport `json:"-"`
}

// IsFailover reports whether the event is a reconfiguration that replaced a failed member.
func (e Event) IsFailover() bool {
	return e.Kind == EventReconfigured && slices.Contains([]Cause{CauseOwnerCrashed, CauseOwnerSilent, CauseBuddyCrashed, CauseBuddySilent, CauseStandbyCrashed, CauseStandbySilent}, e.Cause)
}

// TurnReport describes one turn. EventTurnFinished is reported when the turn's done event
// commits, and again by a later owner that cannot know whether that has happened.
type TurnReport struct {
	// UID and After identify the turn for all time.
	UID   wire.UID
	After uint64
	// KeyedBillID, unless 0, replaces UID in the usage record.
	KeyedBillID wire.UID
	Model       string
	Trace       wire.Trace
	Tier        wire.Tier
	// Done is set for EventTurnFinished and EventTurnReplicated, without its State.
	Done wire.Done
}
