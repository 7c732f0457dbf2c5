package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// protectionTimeout is how long a session waits for a buddy before it fails.
	protectionTimeout = 2 * time.Second
	// maxCreateRejections bounds the round trips before a creation is refused.
	maxCreateRejections = 4
	// tailSize is the end of a running turn's log that its failover's Prepare carries. A
	// standby that lacks more than that, several batches, costs another round trip.
	tailSize = 512
)

// proposer drives a reconfig.Change: it selects the candidates, and seals the session.
type proposer struct {
	reconfig.Change
	session *session
	cause   Cause
	// search selects the buddies of a creation or a failover.
	search planner.Search
	// failed is the member that a failover replaces, last heard at failedAt.
	failed   *wire.Member
	failedAt clock.Monotonic
	// calls wait for the outcome of a creation or deletion.
	calls             []*call
	startedAt, swapAt clock.Monotonic
}

func startProposer(s *session, kind reconfig.Kind, prepare wire.Prepare) *proposer {
	n := s.node
	prepare.Key = s.key
	prepare.Base = s.record
	prepare.Next.UID = s.uid
	prepare.Next.Epoch = s.record.Epoch + 1
	prepare.Next.Proposer = n.self
	s.directoryCall = 0
	s.proposer = &proposer{Change: reconfig.NewChange(n.now.Running, kind, prepare, n.peers), session: s, cause: Cause(prepare.Cause), startedAt: n.now.Monotonic}
	s.proposer.search.Priority = prepare.Priority
	s.updateSeal()
	return s.proposer
}

// proposeCreation starts epoch 1 for c (rule 11), if the node has the capacity. The buddy
// is preferably one of holders.
func proposeCreation(s *session, c *call, holders []wire.MemberID) {
	n := s.node
	prepare := wire.Prepare{
		Next: wire.Record{Owner: n.self}, Registration: n.arbiter.GetRegistration(), Priority: wire.AdmissionNew,
		Checkpoint: wire.Checkpoint{Length: s.log.GetLength(), State: c.request.State}, TransferPriority: wire.TransferLog,
	}
	if s.log.GetLength() <= n.budget.PushBytes {
		prepare.Entries = s.log.ReadRange(0, s.log.GetLength())
	}
	p := startProposer(s, reconfig.KindCreation, prepare)
	p.Permit = c.request.Permit
	p.calls = []*call{c}
	p.search.Holders = holders
	if shortage := s.accounts.claimCapacity(s, wire.AdmissionNew); shortage != "" {
		p.abandon(c.newRefusal(shortage))
	}
}

// proposeFailover makes the node the owner, with a replacement for failed.
func proposeFailover(s *session, failed *peer) {
	n := s.node
	prepare := wire.Prepare{Next: wire.Record{Owner: n.self}, Priority: wire.AdmissionRepair, TransferPriority: wire.TransferLog}
	if s.owner != nil {
		checkpoint := s.owner.getCheckpoint()
		prepare.Checkpoint.CopyFrom(&checkpoint)
	} else {
		applied, _ := s.follower.GetApplied()
		prepare.Checkpoint.CopyFrom(applied)
	}
	if length := prepare.Checkpoint.Length; s.isUrgent() {
		prepare.Entries = s.log.ReadRange(max(length-tailSize, 0), length)
		prepare.TransferPriority = wire.TransferTail
	}
	p := startProposer(s, reconfig.KindFailover, prepare)
	p.cause = getFailoverCause(s.role, failed.IsRefused())
	p.failed = failed.Member
	p.failedAt = n.now.Monotonic.Add(-failed.GetSilence())
	p.search.Buddies = wire.RemoveMember(s.record.Buddies, n.self)
	p.search.Excluded = []wire.MemberID{failed.ID}
	p.search.Holders = []wire.MemberID{s.standby}
	p.search.FailedRack = failed.Member.Rack
	p.search.IsCopyCostly = s.isUrgent() && prepare.Checkpoint.Length > n.budget.PushBytes
	p.search.AllowsOtherEngine = !s.log.IsRunning() && prepare.Checkpoint.Length == s.log.GetLength()
}

func getFailoverCause(role wire.Role, hasCrashed bool) Cause {
	switch {
	case role == wire.RoleOwner && hasCrashed:
		return CauseBuddyCrashed
	case role == wire.RoleOwner:
		return CauseBuddySilent
	case hasCrashed:
		return CauseOwnerCrashed
	}
	return CauseOwnerSilent
}

// proposeMove swaps in the target of move, while the stream continues (rule 18).
func proposeMove(s *session, move planner.Move) {
	next := wire.Record{Owner: s.node.self, Buddies: append(wire.RemoveMember(s.record.Buddies, move.Replaced), move.Target)}
	if move.IsHandover {
		next = wire.Record{Owner: move.Target, Buddies: append(wire.RemoveMember(s.record.Buddies, move.Target), s.node.self)}
	}
	s.owner.leader.BeginJoint(&next)
	s.owner.requestAppend()
	p := startProposer(s, reconfig.KindMove, wire.Prepare{Next: next, Priority: move.Priority, Cause: string(move.Reason)})
	p.StartAttempt(s.node.allocateID(), next.Buddies)
}

// proposeEnd proposes a record that ends the session with code (rule 13).
func proposeEnd(s *session, code wire.Code) {
	kind := reconfig.KindFailure
	if code == wire.CodeSessionDeleted {
		kind = reconfig.KindDeletion
	}
	startProposer(s, kind, wire.Prepare{Next: wire.Record{Failure: code}}).StartAttempt(s.node.allocateID(), nil)
}

// isSealing reports whether the change stops the session. A deletion lets it continue until
// the directory is known to answer.
func (p *proposer) isSealing() bool {
	return p.Kind != reconfig.KindMove && (p.Kind != reconfig.KindDeletion || !p.CanAbandon())
}

// updateSeal must follow each change of isSealed.
func (s *session) updateSeal() {
	if s.owner != nil {
		s.owner.leader.SetSealed(s.isSealed())
		s.owner.requestFlush()
	} else if s.follower != nil {
		s.follower.SetSealed(s.isSealed())
	}
}

func (p *proposer) review() {
	s, n := p.session, p.session.node
	if p.CanAbandon() {
		p.reviewAttempt()
	}
	if s.proposer != p || s.directoryCall != 0 {
		return
	}
	maySwap := p.Kind != reconfig.KindMove || s.owner.leader.IsJointCommitted() // rule 18
	request, isDue := p.TakeRequest(n.now.Running, maySwap)
	if !isDue {
		return
	}
	if request.Action != wire.DirectoryRead {
		p.swapAt = cmp.Or(p.swapAt, n.now.Monotonic)
	}
	request.Urgent = p.cause != "" && s.isUrgent()
	s.updateSeal()
	s.callDirectory(request)
}

// reviewAttempt reacts to suspicions, and starts an attempt if there is none.
func (p *proposer) reviewAttempt() {
	s, n := p.session, p.session.node
	if p.Kind == reconfig.KindFailover && s.findFailedMember() == nil {
		p.abandon(wire.Reply{})
		return
	}
	if index := slices.IndexFunc(p.ListUnprepared(), n.peers.isSuspected); index >= 0 {
		p.rejectCandidate(p.ListUnprepared()[index])
		return
	}
	if p.GetPhase() != reconfig.PhaseSelecting || !p.IsRetryDue(n.now.Running) {
		return
	}
	if p.isProtectionLost() {
		proposeEnd(s, wire.CodeProtectionLost)
	} else {
		p.selectCandidates()
	}
}

// selectCandidates keeps the usable buddies and adds others. One is enough for a failover:
// a planned move adds the second later.
func (p *proposer) selectCandidates() {
	s, n, search := p.session, p.session.node, &p.search
	search.Blocks, search.Streams = s.getSize()
	search.Buddies = slices.DeleteFunc(slices.Clone(search.Buddies), func(id wire.MemberID) bool {
		return slices.Contains(search.Excluded, id) || n.peers.isSuspected(id)
	})
	buddyCount := 1
	if p.Kind == reconfig.KindCreation {
		buddyCount = n.config.BuddyCount
	}
	for len(search.Buddies) < buddyCount {
		candidate := n.planner.SelectBuddy(search)
		if candidate == 0 {
			break
		}
		search.Buddies = append(search.Buddies, candidate)
	}
	switch {
	case p.Kind == reconfig.KindCreation && (len(search.Buddies) < buddyCount || len(search.Excluded) >= maxCreateRejections):
		p.abandon(p.calls[0].newRefusal(resourceBuddy))
	case len(search.Buddies) == 0:
		search.Excluded = nil
		p.PostponeAttempt(n.now.Running)
	default:
		p.StartAttempt(n.allocateID(), search.Buddies)
	}
}

func (p *proposer) rejectCandidate(candidate wire.MemberID) {
	if p.Kind == reconfig.KindMove {
		p.abandon(wire.Reply{})
		return
	}
	p.search.Excluded = append(p.search.Excluded, candidate)
	p.selectCandidates()
}

// isProtectionLost reports whether a session without a candidate has waited long enough,
// and no other member could save it (rule 13). The timeout varies by session, because each
// failure frees memory that may save another.
func (p *proposer) isProtectionLost() bool {
	s, n := p.session, p.session.node
	jitter := time.Duration(uint64(s.uid) % uint64(protectionTimeout/4))
	maySurvive := func(id wire.MemberID) bool {
		member := n.peers.GetPeer(id)
		return !member.IsRefused() && (member.Registered || !member.IsSuspected())
	}
	return n.now.Running.Sub(p.StartedAt) >= protectionTimeout+jitter &&
		!slices.ContainsFunc(wire.RemoveMember(s.record.ListMembers(), n.self), maySurvive)
}

// handleResult takes a directory result that did not move the record.
func (p *proposer) handleResult(result *wire.DirectoryResult) {
	s := p.session
	unavailable := wire.Reply{Code: wire.CodeDirectoryUnavailable, Record: s.record}
	switch outcome := p.HandleResult(s.node.now.Running, result); {
	case outcome == reconfig.OutcomeConflict:
		p.abandon(wire.Reply{Code: wire.CodeRetry, Record: result.Record})
	case outcome == reconfig.OutcomeUnavailable:
		p.abandon(unavailable)
	case outcome == reconfig.OutcomeUnknown && p.Kind == reconfig.KindCreation:
		p.answerCalls(unavailable) // the session is deleted if it comes to exist
	default:
		s.updateSeal()
	}
}

func (p *proposer) answerCalls(reply wire.Reply) {
	for _, c := range p.calls {
		c.sendReply(reply)
	}
	p.calls = nil
}

// abandon unseals the session. No swap of the node may be unresolved (rule 4).
func (p *proposer) abandon(reply wire.Reply) {
	s := p.session
	p.AbortAttempt()
	p.answerCalls(reply)
	s.proposer = nil
	s.updateSeal()
	if s.owner != nil {
		s.owner.leader.EndJoint()
		s.owner.mover.cancelMove()
		s.owner.redirectAdmission() // it may wait for a node that is no voter any more
		s.owner.requestAppend()
	} else if s.follower != nil {
		s.follower.sendAck()
	}
	s.accounts.update(s)
}

// complete follows the node's own successful swap, once the new epoch has started.
func (p *proposer) complete() {
	s, now := p.session, p.session.node.now.Monotonic
	switch {
	case p.Kind == reconfig.KindDeletion:
		s.reportEvent(EventDeleted, "")
	case p.Kind == reconfig.KindFailure:
		s.reportEvent(EventFailed, Cause(s.record.Failure))
	case p.Kind == reconfig.KindCreation && s.owner != nil:
		p.completeCreation()
	case s.owner != nil:
		event := s.newEvent(EventReconfigured, p.cause)
		event.Duration = now.Sub(p.startedAt)
		event.Prepare = p.swapAt.Sub(p.startedAt)
		event.Swap = now.Sub(p.swapAt)
		if p.Kind == reconfig.KindFailover {
			event.Peer = p.failed.Name
			event.Duration = now.Sub(p.failedAt)
			s.owner.noteFailover(p.failed.ID, p.failedAt)
		}
		s.node.environment.Report(event)
	}
}

func (p *proposer) completeCreation() {
	s := p.session
	if len(p.calls) == 0 {
		s.owner.isUnclaimed = true // its caller was refused
		proposeEnd(s, wire.CodeSessionDeleted)
		return
	}
	s.reportEvent(EventCreated, "")
	p.calls[0].request.UID = s.uid
	p.calls[0].serve()
	p.calls = nil
	s.owner.hasServedOnlyCreation = true
	s.owner.mover.holders = p.search.Holders
}
