package replica

import "testing"

// This file searches all states of a model of rules 23 to 25: one epoch with an owner and its
// standby, in which messages are lost or delayed, but not reordered. The buddy is left out,
// because waiting for it can only delay a commit.

const modelAppendCount = 5

// voteState is a state of the model. Sets are bit masks. Message 2i is the Append with index i,
// and message 2i+1 the grant that follows its commit.
type voteState struct {
	// The owner.
	lastIndex, committedIndex, voteIndex, ackIndex uint8
	isRunning                                      bool
	// The network.
	sentMessages, grantingMessages, sentAcks uint16
	// The standby.
	lastMessage, appliedIndex      uint8
	hasVote, isSealed, hasSentSwap bool
	// The standby has proposed the log up to proposedIndex, and the directory has applied that.
	proposedIndex uint8
	isSwapApplied bool
}

// voteMutation names the rule that a search omits, if any.
type voteMutation string

func (s voteState) listOwnerSteps(mutation voteMutation) (steps []voteState) {
	for _, isRunning := range []bool{false, true} {
		if s.lastIndex == modelAppendCount {
			break
		}
		next := s
		next.lastIndex++
		next.isRunning = isRunning
		if s.voteIndex != 0 {
			next.sentMessages |= 1 << (2 * next.lastIndex)
		}
		if s.voteIndex != 0 && !isRunning {
			next.grantingMessages |= 1 << (2 * next.lastIndex)
			next.voteIndex = next.lastIndex
		}
		steps = append(steps, next)
	}
	if !s.isRunning && s.committedIndex > 0 && s.committedIndex == s.lastIndex {
		next := s
		next.sentMessages |= 2 << (2 * s.lastIndex)
		next.grantingMessages |= 2 << (2 * s.lastIndex)
		if mutation != "a grant binds only once it is acknowledged" || s.ackIndex == s.lastIndex {
			next.voteIndex = s.lastIndex
		}
		steps = append(steps, next)
	}
	for index := range s.lastIndex + 1 {
		if s.sentAcks&(1<<index) != 0 {
			next := s
			next.ackIndex = index
			if index > s.voteIndex {
				next.voteIndex = 0
			}
			steps = append(steps, next)
		}
	}
	if s.committedIndex < s.lastIndex && (s.voteIndex == 0 || s.ackIndex > s.committedIndex || mutation == "commits ignore the vote") {
		next := s
		next.committedIndex++
		steps = append(steps, next)
	}
	if mutation == "a standby without a vote ends the grant by saying so" && !s.hasVote {
		next := s
		next.voteIndex = 0
		steps = append(steps, next)
	}
	return steps
}

func (s voteState) listStandbySteps(mutation voteMutation) (steps []voteState) {
	for message := s.lastMessage + 1; message <= 2*s.lastIndex+1; message++ {
		if s.sentMessages&(1<<message) != 0 && (!s.isSealed || mutation == "a sealed standby acknowledges") {
			next := s
			next.lastMessage = message
			next.appliedIndex = message / 2
			next.hasVote = s.grantingMessages&(1<<message) != 0 || (s.hasVote && mutation == "a standby keeps its vote")
			next.sentAcks |= 1 << next.appliedIndex
			steps = append(steps, next)
		}
	}
	next := s
	switch {
	case s.hasSentSwap:
		next.isSwapApplied = true
		return append(steps, next)
	case s.isSealed:
		next.hasSentSwap = true
	case s.hasVote:
		next.isSealed = true
		next.proposedIndex = s.appliedIndex
	}
	unsealed, evicted := s, s
	unsealed.isSealed = false
	if !s.isSealed {
		evicted.hasVote = false
		evicted.appliedIndex = 0
		evicted.sentAcks |= 1
	}
	return append(steps, next, unsealed, evicted)
}

// searchVoteModel returns a state in which the old epoch has committed what the new one lacks, or nil.
func searchVoteModel(mutation voteMutation) (violation *voteState, stateCount, takeoverCount int) {
	visited := map[voteState]bool{{}: true}
	for queue := []voteState{{}}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		if state.isSwapApplied && state.committedIndex > state.proposedIndex {
			return &state, len(visited), takeoverCount
		}
		if state.isSwapApplied {
			takeoverCount++
		}
		for _, next := range append(state.listOwnerSteps(mutation), state.listStandbySteps(mutation)...) {
			if !visited[next] {
				visited[next] = true
				queue = append(queue, next)
			}
		}
	}
	return nil, len(visited), takeoverCount
}

func TestVoteModel(t *testing.T) {
	violation, stateCount, takeoverCount := searchVoteModel("")
	t.Logf("%d states, of which %d follow a takeover", stateCount, takeoverCount)
	if violation != nil || takeoverCount == 0 {
		t.Errorf("violation %+v after %d takeovers", violation, takeoverCount)
	}
	for _, mutation := range []voteMutation{
		"commits ignore the vote", "a grant binds only once it is acknowledged", "a standby without a vote ends the grant by saying so",
		"a sealed standby acknowledges", "a standby keeps its vote",
	} {
		if violation, _, _ := searchVoteModel(mutation); violation == nil {
			t.Errorf("no commit is lost if %s", mutation)
		}
	}
}
