package session

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// change is the node's own effort to start the next epoch.
type change struct {
	proposer.Proposer
	// calls wait for the outcome of a creation or deletion.
	calls              []*call.Call
	proposedAt, swapAt clock.Monotonic
	// hasTimedOut reports that the directory has left a request of the change unanswered.
	hasTimedOut bool
	// isUnsealed reports that a failover lets the current epoch continue (rule 26).
	isUnsealed bool
}

func (c *change) answerCalls(reply wire.Reply) {
	for _, waiting := range c.calls {
		waiting.SendReply(reply)
	}
	c.calls = nil
}

func (s *Session) getBase() proposer.Base {
	return proposer.Base{Key: s.key, UID: s.uid, Record: s.record, Log: &s.log, Size: s.getSize()}
}

// startChange seals the session, if p requires it, before the first attempt of p.
func (s *Session) startChange(p proposer.Proposer) {
	s.directoryCall = 0
	s.change = &change{Proposer: p, proposedAt: s.node.Now.Monotonic}
	s.updateSeal()
}

func (s *Session) proposeEnd(code wire.Code) {
	s.startChange(proposer.NewEnd(s.node.Proposers, s.getBase(), code))
}

// updateSeal must follow each change of isSealed.
func (s *Session) updateSeal() {
	if s.owner != nil {
		s.owner.followers.SetSealed(s.isSealed())
		s.owner.requestFlush()
	} else if s.follower != nil {
		s.follower.SetSealed(s.isSealed())
	}
}

func (s *Session) reconcileChange() {
	c, now := s.change, s.node.Now
	s.reconcileExtension()
	if c.CanAbandon() {
		s.reconcileAttempt()
	}
	if s.change != c || s.directoryCall != 0 {
		return
	}
	maySwap := c.Kind != reconfig.KindMove || s.owner.followers.IsJointCommitted() // rule 18
	request, isDue := c.TakeRequest(now.Running, maySwap)
	if !isDue {
		return
	}
	if request.Action != wire.DirectoryRead {
		c.swapAt = cmp.Or(c.swapAt, now.Monotonic)
	}
	request.Urgent = c.Cause != "" && s.isUrgent()
	s.updateSeal()
	s.callDirectory(request)
}

func (s *Session) reconcileAttempt() {
	if s.change.Kind == reconfig.KindFailover && (s.findFailedMember() == 0 || s.yieldsTakeover()) {
		s.abandonChange(wire.Reply{})
		return
	}
	isNewRound := s.change.GetPhase() == reconfig.PhaseSelecting && s.change.Kind == reconfig.KindFailover
	if isNewRound && !s.requestFailover() {
		return
	}
	s.applyVerdict(s.change.ReconcileAttempt(s.getSize()))
}

// HandlePrepareReply takes a candidate's answer.
func (s *Session) HandlePrepareReply(from wire.MemberID, reply *wire.PrepareReply) {
	s.handleExtensionReply(from, reply)
	isRefused := s.change != nil && s.change.HandlePrepareReply(from, reply)
	if isRefused {
		if s.change.Kind == reconfig.KindMove && from == s.getSpare() {
			s.owner.followers.FindFollower(from).HasRejected = true
		}
		s.applyVerdict(s.change.HandleRefusal(from, reply.Resource, s.getSize()))
	}
}

func (s *Session) applyVerdict(verdict proposer.Verdict) {
	switch {
	case verdict == proposer.VerdictProtectionLost && !s.canWaitForMemory(), verdict == proposer.VerdictLastNode && s.hasClient():
		s.proposeEnd(wire.CodeProtectionLost)
	case verdict == proposer.VerdictNoCandidate && s.change.Kind == reconfig.KindCreation:
		s.abandonChange(s.change.calls[0].RecordRefusal(s.change.GetShortage()))
	case verdict == proposer.VerdictNoCandidate:
		s.abandonChange(wire.Reply{})
	}
}

// canWaitForMemory reports whether the session is stored, has not expired, and has no client. The
// logs that fill the other nodes may expire first.
func (s *Session) canWaitForMemory() bool {
	return !s.hasClient() && s.log.HasStoredTurn() && s.node.Now.Monotonic.Sub(s.usedAt) < s.getIdleTimeout()
}

// continueChange takes a directory result that did not move the record.
func (s *Session) continueChange(result *wire.DirectoryResult) {
	unavailable := wire.Reply{Code: wire.CodeDirectoryUnavailable, Record: s.record}
	s.change.hasTimedOut = s.change.hasTimedOut || (result.Err != nil && !result.Refused)
	outcome := s.change.HandleResult(s.node.Now.Running, result)
	switch {
	case outcome == reconfig.OutcomeConflict:
		s.abandonChange(wire.Reply{Code: wire.CodeRetry, Record: result.Record})
	case outcome == reconfig.OutcomeUnavailable:
		s.abandonChange(unavailable)
	case outcome == reconfig.OutcomeUnknown && s.change.Kind == reconfig.KindCreation:
		s.change.answerCalls(unavailable) // the session is deleted if it comes to exist
	default:
		s.updateSeal()
	}
}

func (s *Session) canAbandonMove() bool {
	return s.change != nil && s.change.Kind == reconfig.KindMove && s.change.CanAbandon()
}

// abandonChange unseals the session, and answers the waiting calls with reply. No swap of the
// node may be unresolved (rule 4).
func (s *Session) abandonChange(reply wire.Reply) {
	s.change.AbortAttempt()
	s.change.answerCalls(reply)
	s.change = nil
	s.setIndexLimit(replica.NoIndexLimit)
	s.updateSeal()
	if s.owner != nil {
		s.owner.resumeEpoch()
	} else if s.follower != nil {
		s.follower.SendAck()
	}
	s.updateAccounts()
}

// completeChange follows the node's own successful swap, once the new epoch has started.
func (s *Session) completeChange(c *change) {
	now := s.node.Now.Monotonic
	switch {
	case c.Kind == reconfig.KindDeletion && s.log.IsEvicted():
		s.reporter.ReportEvent(telemetry.EventEvicted, "")
	case c.Kind == reconfig.KindDeletion:
		s.reporter.ReportEvent(telemetry.EventDeleted, "")
	case c.Kind == reconfig.KindFailure:
		s.reporter.ReportEvent(telemetry.EventFailed, telemetry.Cause(s.record.Failure))
	case c.Kind == reconfig.KindCreation && s.owner != nil:
		s.completeCreation(c)
	case s.owner != nil:
		event := s.reporter.NewEvent(telemetry.EventReconfigured, c.Cause)
		event.Duration = now.Sub(c.proposedAt)
		event.Prepare = c.swapAt.Sub(c.proposedAt)
		event.Swap = now.Sub(c.swapAt)
		if event.IsFailover() {
			event.Peer = c.Failed.Name
			event.Duration = now.Sub(c.FailedAt)
			s.owner.noteFailover(c.Failed.ID, c.FailedAt)
		}
		s.reporter.Report(event)
	}
}
