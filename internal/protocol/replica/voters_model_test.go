package replica

import "testing"

// This file searches all states of a model of rules 1, 2, 4, 18, 23 and 24: one epoch of an owner, a buddy and a
// third node, up to the swap that ends it. The third node is the standby, or a spare that a planned move may add.
// Messages are lost or delayed, any node may suspect the others at any time, and a swap is applied late or never.
// A crash only removes steps, so the search includes each pair of crashes.

const (
	modelAppendCount = 3
	modelOwner       = 0
	modelThird       = 2
	// modelMove is the proposer of the planned move.
	modelMove = 3
)

// modelNode is the state of one node. Indexes are those of appends.
type modelNode struct {
	// appliedIndex ends its log. It has sent acknowledgements up to sentIndex, and the owner has one of ackIndex.
	appliedIndex, sentIndex, ackIndex uint8
	// A sealed node proposes to start the next epoch at proposedIndex.
	proposedIndex         uint8
	isSealed, hasSentSwap bool
}

type modelState struct {
	nodes          [3]modelNode
	isThirdVoter   bool
	committedIndex uint8
	// jointIndex is that of the planned move, or 0.
	jointIndex      uint8
	hasSentMoveSwap bool
	// winner is the proposer whose swap the directory has applied, or -1. The nodes never learn of it.
	winner int8
}

// modelMutation names the rule that a search omits, if any.
type modelMutation string

const (
	commitsIgnoreStandby   modelMutation = "commits ignore the standby"
	spareTakesOver         modelMutation = "a spare takes over"
	voterEvictsLog         modelMutation = "a voter evicts its log"
	sealedNodeContinues    modelMutation = "a sealed node continues"
	unsealFollowsSwap      modelMutation = "a node unseals after its swap was sent"
	commitsIgnoreNewVoter  modelMutation = "the commits of a move ignore its new voter"
	swapPrecedesJointIndex modelMutation = "a move swaps before its joint commit"
)

func (s modelState) listOwnerSteps(mutation modelMutation) (steps []modelState) {
	owner := s.nodes[modelOwner]
	if owner.appliedIndex < modelAppendCount {
		next := s
		next.nodes[modelOwner].appliedIndex++
		steps = append(steps, next)
	}
	awaitsThird := (s.isThirdVoter && mutation != commitsIgnoreStandby) || (s.jointIndex != 0 && mutation != commitsIgnoreNewVoter)
	isAcknowledged := s.nodes[1].ackIndex > s.committedIndex && (!awaitsThird || s.nodes[modelThird].ackIndex > s.committedIndex)
	if isAcknowledged && (!owner.isSealed || mutation == sealedNodeContinues) {
		next := s
		next.committedIndex++
		steps = append(steps, next)
	}
	next := s
	switch {
	case s.isThirdVoter || s.hasSentMoveSwap:
		return steps
	case s.jointIndex == 0:
		next.jointIndex = owner.appliedIndex + 1
	case s.committedIndex >= s.jointIndex || mutation == swapPrecedesJointIndex:
		next.hasSentMoveSwap = true
	}
	abandoned := s
	abandoned.jointIndex = 0
	return append(steps, next, abandoned)
}

func (s modelState) listFollowerSteps(id int, mutation modelMutation) (steps []modelState) {
	follower := s.nodes[id]
	for index := uint8(1); index <= s.nodes[modelOwner].appliedIndex; index++ {
		next := s
		if index > follower.appliedIndex && (!follower.isSealed || mutation == sealedNodeContinues) {
			next.nodes[id].appliedIndex, next.nodes[id].sentIndex = index, max(index, follower.sentIndex)
		} else if index <= follower.sentIndex {
			next.nodes[id].ackIndex = index
		}
		steps = append(steps, next)
	}
	// A spare depends on its log from the Prepare of the move on, which precedes the joint commit's swap.
	if isSpare := id == modelThird && !s.isThirdVoter; (isSpare && s.jointIndex == 0) || (!isSpare && mutation == voterEvictsLog) {
		next := s
		next.nodes[id].appliedIndex = 0
		if isSpare { // its owner dismisses it
			next.nodes[id] = modelNode{}
		}
		steps = append(steps, next)
	}
	return steps
}

func (s modelState) listFailoverSteps(id int, mutation modelMutation) []modelState {
	node, next, unsealed := s.nodes[id], s, s
	switch {
	case id == modelThird && !s.isThirdVoter && mutation != spareTakesOver:
		return nil
	case !node.isSealed && !node.hasSentSwap:
		next.nodes[id].isSealed, next.nodes[id].proposedIndex = true, node.appliedIndex
	case !node.hasSentSwap:
		next.nodes[id].hasSentSwap = true
	case s.winner < 0:
		next.winner = int8(id)
	}
	if !node.hasSentSwap || mutation == unsealFollowsSwap {
		unsealed.nodes[id].isSealed = false
	}
	return []modelState{next, unsealed}
}

func (s modelState) listSteps(mutation modelMutation) []modelState {
	steps := s.listOwnerSteps(mutation)
	for id := range s.nodes {
		steps = append(steps, s.listFailoverSteps(id, mutation)...)
		if id != modelOwner {
			steps = append(steps, s.listFollowerSteps(id, mutation)...)
		}
	}
	if s.hasSentMoveSwap && s.winner < 0 {
		s.winner = modelMove
		steps = append(steps, s)
	}
	return steps
}

// hasLostCommit reports whether the next epoch, or a voter that could be the only survivor, lacks a committed Append.
func (s modelState) hasLostCommit() bool {
	for id, node := range s.nodes {
		isVoter := id != modelThird || s.isThirdVoter || s.winner == modelMove
		if (isVoter && node.appliedIndex < s.committedIndex) || (int(s.winner) == id && node.proposedIndex < s.committedIndex) {
			return true
		}
	}
	return false
}

// searchModel returns a state with hasLostCommit or nil, and counts the visited states by their winner.
func searchModel(mutation modelMutation) (violation *modelState, stateCounts map[int8]int) {
	queue, stateCounts := []modelState{{winner: -1}, {winner: -1, isThirdVoter: true}}, map[int8]int{}
	for visited := map[modelState]bool{}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		if stateCounts[state.winner]++; state.hasLostCommit() {
			return &state, stateCounts
		}
		for _, next := range state.listSteps(mutation) {
			if !visited[next] {
				visited[next] = true
				queue = append(queue, next)
			}
		}
	}
	return nil, stateCounts
}

func TestVotersModel(t *testing.T) {
	violation, stateCounts := searchModel("")
	t.Logf("states by winner: %v", stateCounts)
	if violation != nil || len(stateCounts) != 5 {
		t.Errorf("violation %+v, and states by winner %v, expected no violation and a swap of each proposer", violation, stateCounts)
	}
	for _, mutation := range []modelMutation{
		commitsIgnoreStandby, spareTakesOver, voterEvictsLog, sealedNodeContinues, unsealFollowsSwap, commitsIgnoreNewVoter, swapPrecedesJointIndex,
	} {
		if violation, _ := searchModel(mutation); violation == nil {
			t.Errorf("no commit is lost if %s", mutation)
		}
	}
}
