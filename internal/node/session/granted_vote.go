package session

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// grantedVote is a follower's part of rule 25. An owner of protocol 4 keeps its standby out of
// Record.Buddies, and waits for it only from an Append that grants a vote to the acknowledgement of one that does not.
type grantedVote struct {
	// index and isGranted are those of the latest Append.
	index     uint64
	isGranted bool
	// wasHeld applies until the follower has applied that Append.
	wasHeld bool
}

// noteVote must precede the application of message.
func (s *Session) noteVote(message *wire.Append) {
	if vote := &s.follower.vote; s.record.Standby != 0 && message.Index >= max(vote.index, 1) {
		*vote = grantedVote{index: message.Index, isGranted: message.GrantsVote, wasHeld: s.hasGrantedVote()}
	}
}

// hasGrantedVote reports whether every commit of such an owner has waited for the node.
func (s *Session) hasGrantedVote() bool {
	f := s.follower
	if f == nil || f.isDismissed || s.record.Standby != s.node.Settings.Self.ID {
		return false
	}
	if _, appliedIndex := f.GetApplied(); appliedIndex < f.vote.index {
		return f.vote.wasHeld
	}
	return f.vote.isGranted // rule 25
}

// isVoter reports whether the node may continue the session from its log.
func (s *Session) isVoter() bool { return s.IsMember() || s.hasGrantedVote() }
