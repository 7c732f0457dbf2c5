package planner

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Reason labels a Move in logs and metrics.
type Reason string

// The reasons.
const (
	ReasonDrain        Reason = "drain"
	ReasonEngine       Reason = "engine_stuck" // the engine is stuck or has failed
	ReasonUnhealthy    Reason = "unhealthy"    // a member's network is slow, lossy or cut off from the directory
	ReasonStore        Reason = "store"        // the owner does not reach the store
	ReasonRebalance    Reason = "rebalance"
	ReasonOverload     Reason = "overload" // the owner has more running turns than slots
	ReasonMemory       Reason = "memory"   // a member's running turns exceed its memory
	ReasonSameRack     Reason = "same_rack"
	ReasonStandby      Reason = "standby"       // only the third voter changes
	ReasonCompleteCopy Reason = "complete_copy" // a node that has the blocks is available
	ReasonEngineChange Reason = "engine_change" // the members have different fingerprints
)

// Move is a change of a session's healthy members. The zero value is no move.
type Move struct {
	UID    wire.UID
	Reason Reason
	// With IsHandover, the buddy Target and the owner exchange their roles. Otherwise
	// Target becomes a buddy in place of Replaced, which may stay as the standby. A move for
	// ReasonStandby keeps its buddy, the Target, and drops Replaced unless that is 0.
	Target, Replaced wire.MemberID
	IsHandover       bool
	// IsForced reports that the move waits only until Target has the log.
	IsForced bool
	// IsLastResort reports that every node has refused the blocks of a drain. Target then waits for their memory.
	IsLastResort bool
	// IsAwaited reports that a requested turn cannot start before the move.
	IsAwaited bool
	Priority  wire.AdmissionPriority
}

// AddsBuddy reports whether Target has to become a learner first.
func (m Move) AddsBuddy() bool { return !m.IsHandover && m.Reason != ReasonStandby }

// EndsDelay reports whether a client of the session is delayed until the move is complete.
func (m Move) EndsDelay() bool {
	return m.IsForced || m.IsAwaited || slices.Contains([]Reason{ReasonEngine, ReasonUnhealthy, ReasonStore, ReasonOverload, ReasonCompleteCopy, ReasonMemory}, m.Reason)
}

// Copy is the planner's view of a session's follower.
type Copy struct {
	ID wire.MemberID
	// IsComplete reports that it could continue without a rebuild, and IsRepairing that it
	// is known to be far from that.
	IsComplete, IsRepairing bool
	// IsDelayed reports that the running turn waits for the slow path to it.
	IsDelayed bool
}

// Session is the planner's view of an owned session.
type Session struct {
	// IsLogOnly keeps PlanRebalance from changing the owner, which would pause the stream for a prefill.
	IsLogOnly       bool
	UID             wire.UID
	Blocks, Streams int
	// TurnBlocks is the memory that one copy of the running turn reserves.
	TurnBlocks  int
	Requirement wire.Requirement
	Buddies     []Copy
	// Standby is the voter that is no buddy, and Spare a follower without a vote. Either may be the zero value.
	Standby, Spare Copy
	// IsSpareReady reports that Spare could become a voter, and HasNoSpare that the search for one has failed.
	IsSpareReady, HasNoSpare bool
	// IsNodeMoving reports that one of the owner's sessions is moving, and IsNodeMemoryExceeded is the owner's wire.LoadMemoryExceeded.
	IsNodeMoving, IsNodeMemoryExceeded bool
	// IsRebuilding reports that a running turn waits for blocks that the owner lacks.
	IsRebuilding bool
	// TurnNodes have the engine of the running turn, if the owner has another.
	TurnNodes []wire.MemberID
	// IsLastAttempt reports that one more failure of an engine ends the session. The owner then
	// completes its rebuild, because the member with the blocks may be the one that has failed.
	IsLastAttempt bool
	// IsStarting reports that the running turn has no token yet, so that no stream is paused.
	IsStarting bool
	// AwaitsStore reports that a write or a call needs the store, which the owner does not reach.
	AwaitsStore bool
	// FullMember is the member that has just refused a turn for lack of capacity or of the
	// owner's engine, or 0.
	FullMember wire.MemberID
	// Refusers have refused to become a buddy. A replacement tries the other nodes first.
	Refusers []wire.MemberID
	// Evacuation, if set, is the reason for which the session must leave its owner. With
	// IsUrgent it cannot wait for blocks.
	Evacuation Reason
	IsUrgent   bool
}

func (s *Session) findBuddy(matches func(Copy) bool) wire.MemberID {
	if index := slices.IndexFunc(s.Buddies, matches); index >= 0 {
		return s.Buddies[index].ID
	}
	return 0
}

// PlanMove returns the most important move that session needs. isNeeded is also true if
// no node is available for it.
//
// An owner that leaves first becomes a buddy, and its successor then replaces it by the
// standby. With a complete standby, neither step copies a block.
func (p *Planner) PlanMove(session *Session) (move Move, isNeeded bool) {
	if move = p.planEngineMove(session); move.Target != 0 {
		return move, true
	}
	if move = p.planHandover(session); move.Target != 0 {
		return move, true
	}
	if move = p.planStoreHandover(session); move.Target != 0 {
		return move, true
	}
	move = p.findNeededReplacement(session)
	if move.Replaced == 0 {
		if memoryMove := p.planMemoryMove(session); memoryMove.Target != 0 {
			return memoryMove, true
		}
	}
	if move.Reason == "" {
		return move, session.Evacuation != ""
	}
	if move.Reason == ReasonRebalance {
		return p.planRefusalMove(session, move), true
	}
	if move.Target == 0 {
		move.Target = p.selectReplacement(session, move)
	}
	if move.Reason == ReasonEngineChange && move.Target == 0 && session.FullMember != 0 && len(p.peers.OtherEngines) > 1 {
		// A turn is waiting, and only the buddy's engine has enough nodes to protect it.
		return Move{UID: session.UID, Reason: move.Reason, Target: move.Replaced, IsHandover: true, Priority: move.Priority}, true
	}
	return move, true
}

func (p *Planner) planHandover(session *Session) Move {
	move := Move{UID: session.UID, IsHandover: true, Priority: wire.AdmissionRepair}
	switch {
	case session.Evacuation != "":
		move.Reason = session.Evacuation
	case session.IsRebuilding && !session.IsLastAttempt:
		move.Reason = ReasonCompleteCopy
		if session.IsStarting {
			move.Priority = wire.AdmissionTurn
		}
	case session.FullMember == p.config.Self.ID:
		move.Reason = ReasonRebalance
		move.Priority = wire.AdmissionTurn
	default:
		return Move{}
	}
	isUsable := func(buddy Copy) bool {
		load := p.config.DescribeNode(buddy.ID).Load
		// During a rollout, the drained node's slots do not return, so the turns would collect on the last old nodes.
		isRollout := move.Reason == ReasonDrain && len(p.peers.OtherEngines) > 0
		if isRollout && session.Streams > 0 && !session.IsUrgent && load.Generating >= p.config.Ledger.GetStreamLimit() {
			return false
		}
		return !load.Has(wire.LoadDraining) && (move.Priority == wire.AdmissionRepair || !load.Has(wire.LoadFull))
	}
	move.IsForced = session.IsUrgent
	move.Target = session.findBuddy(func(buddy Copy) bool { return buddy.IsComplete && isUsable(buddy) })
	if move.Target == 0 && session.IsUrgent {
		move.Target = session.findBuddy(isUsable)
	}
	return move
}

// AcceptsStoreHandover reports whether a node with load can take a session that waits for the store. The outage
// may be everyone's, so the session must not use the node's takeover reserve.
func AcceptsStoreHandover(load *wire.Load) bool {
	return !load.Has(wire.LoadLacksStore | wire.LoadDraining | wire.LoadFull)
}

// planStoreHandover returns no move once the buddies have found the store unavailable too. A running turn is not
// worth a rebuild, because its tokens do not wait for the store.
func (p *Planner) planStoreHandover(session *Session) Move {
	move := Move{UID: session.UID, Reason: ReasonStore, IsHandover: true, IsForced: session.Streams == 0, Priority: wire.AdmissionTurn}
	if session.AwaitsStore {
		move.Target = session.findBuddy(func(buddy Copy) bool {
			return (buddy.IsComplete || move.IsForced) && AcceptsStoreHandover(p.config.DescribeNode(buddy.ID).Load)
		})
	}
	return move
}

// findNeededReplacement returns a move of a buddy, which may still lack its target.
func (p *Planner) findNeededReplacement(session *Session) Move {
	move := Move{UID: session.UID, Priority: wire.AdmissionRepair}
	isOnOneRack := true
	for _, buddy := range session.Buddies {
		node := p.config.DescribeNode(buddy.ID)
		isOnOneRack = isOnOneRack && node.Rack == p.config.Self.Rack
		if !node.IsUsable {
			move.Reason = ReasonUnhealthy
			if node.Load.IsShuttingDown() {
				move.Reason = ReasonDrain
			}
			move.Replaced = buddy.ID
			move.IsForced = node.Load.Has(wire.LoadLeaving)
			return move
		}
	}
	// A full owner that could not hand over has only full buddies.
	full := session.findBuddy(func(buddy Copy) bool { return session.FullMember == buddy.ID || session.FullMember == p.config.Self.ID })
	repairing := session.findBuddy(func(buddy Copy) bool { return buddy.IsRepairing })
	delayed := session.findBuddy(func(buddy Copy) bool { return buddy.IsDelayed })
	otherEngine := session.findBuddy(func(buddy Copy) bool { return p.config.DescribeNode(buddy.ID).HasOtherEngine })
	prefersCompleteCopy := session.Standby.IsComplete && p.config.DescribeNode(session.Standby.ID).Rack != p.config.Self.Rack
	switch {
	case otherEngine != 0:
		move.Reason = ReasonEngineChange
		move.Replaced = otherEngine
		move.IsAwaited = session.FullMember != 0
	case repairing != 0 && (prefersCompleteCopy || (session.IsRebuilding && session.Standby.IsComplete)):
		move.Reason = ReasonCompleteCopy
		move.Replaced = repairing
		move.Target = session.Standby.ID
	case session.awaitsThirdVoter() && session.Spare.ID != 0:
	case delayed != 0 && (session.IsStarting || session.Standby.IsComplete):
		// A stream only slows down, which is not worth the copy of its context.
		move.Reason = ReasonUnhealthy
		move.Replaced = delayed
		move.Priority = wire.AdmissionTurn
	case isOnOneRack && repairing == 0 && len(p.peers.Partners) > 0 && p.peers.Partners[0].Rack != p.config.Self.Rack:
		move.Reason = ReasonSameRack
		move.Replaced = session.Buddies[0].ID
		move.Priority = wire.AdmissionTurn
	case full != 0:
		move.Reason = ReasonRebalance
		move.Replaced = full
		move.Priority = wire.AdmissionTurn
	}
	return move
}

// describeReplacement returns the search for the target of move.
func (p *Planner) describeReplacement(session *Session, move Move) *Search {
	search := &Search{
		Blocks: session.Blocks, Streams: session.Streams, Requirement: session.Requirement, Priority: move.Priority,
		Excluded: []wire.MemberID{move.Replaced}, AllowsOtherEngine: session.Streams == 0 && move.Replaced != 0 && p.config.DescribeNode(move.Replaced).Load.Has(wire.LoadDraining),
	}
	if move.Reason == ReasonMemory {
		search.MinFreeBlocks = session.TurnBlocks
	}
	// An idle session's standby is incomplete because its node is short of memory. Preferring it
	// would collect the sessions of a rolling restart on the fullest nodes.
	if session.Streams > 0 || session.Standby.IsComplete {
		search.Holders = []wire.MemberID{session.Standby.ID, session.Spare.ID}
	}
	for _, buddy := range session.Buddies {
		if buddy.ID != move.Replaced {
			search.Buddies = append(search.Buddies, buddy.ID)
		}
	}
	return search
}

// selectReplacement returns the target of move, or 0. Only a repair accepts an unreliable
// node, or one on the owner's rack.
func (p *Planner) selectReplacement(session *Session, move Move) wire.MemberID {
	search := p.describeReplacement(session, move)
	maxCost := float64(penaltyUnreliable)
	if move.Reason == ReasonMemory && p.config.DescribeNode(move.Replaced).Rack != p.config.Self.Rack {
		maxCost = penaltyOneRack // a copy of the blocks is not worth the log's second rack
	} else if move.Priority == wire.AdmissionRepair {
		maxCost = penaltyLimit
	}
	if len(session.Refusers) > 0 {
		untried := *search
		untried.Excluded = slices.Concat(search.Excluded, session.Refusers)
		if target := p.selectBuddyBelow(maxCost, &untried); target != 0 {
			return target
		}
	}
	return p.selectBuddyBelow(maxCost, search)
}
