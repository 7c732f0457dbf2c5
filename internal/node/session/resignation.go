package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// echoRequest holds a result of link.Peer.RequestEcho.
type echoRequest struct {
	member wire.MemberID
	echo   clock.Monotonic
}

// startResignation asks the members whether they are alive. The failovers that follow their crash can
// take the node's memory before it suspects them, and a log with a vote is then the last (rule 28).
func (s *Session) startResignation() {
	if !s.hasVote() || s.isResigning() {
		return
	}
	for _, id := range s.record.ListMembers() {
		s.follower.resignation = append(s.follower.resignation, echoRequest{id, s.node.Peers.GetPeer(id).RequestEcho()})
	}
}

func (s *Session) isResigning() bool { return s.follower != nil && len(s.follower.resignation) > 0 }

// reconcileResignation reports whether it has ended the role, after which the log can be evicted.
func (s *Session) reconcileResignation() (hasResigned bool) {
	f := s.follower
	if !s.isResigning() {
		return false
	}
	if !s.hasVote() || s.isDependent() || s.mayHoldLastLog() {
		f.resignation = nil
		return false
	}
	if slices.ContainsFunc(f.resignation, func(r echoRequest) bool { return s.node.Peers.GetPeer(r.member).GetEcho() < r.echo }) { // rule 28
		return false
	}
	s.resignRole()
	return true
}
