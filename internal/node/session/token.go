package session

import (
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/session/runner"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// UsesSequence reports whether the outputs of sequence belong to the session.
func (s *Session) UsesSequence(sequence *generation.Sequence) bool {
	return s.owner != nil && s.owner.runner.UsesSequence(sequence)
}

// HandleOutput takes an event of the session's sequence, and the references to its blocks. err
// reports that the sequence has failed.
func (s *Session) HandleOutput(output *generation.Output, err error) {
	o := s.owner
	if err == nil && o.isAheadOfClaim() && o.runner.WithholdLastToken(output) {
		s.QueueReconcile()
		return
	}
	outcome := o.runner.HandleOutput(output, err)
	if output.Kind == engine.EventToken {
		s.node.step.recordToken(s.node.Now.Monotonic, o)
	}
	if outcome != runner.OutcomePrefill || len(output.Blocks)+len(output.Snapshot.Blocks) > 0 {
		o.hasNewOutput = true
		o.requestFlush()
	}
	if outcome == runner.OutcomeFinished {
		o.requestAppend()
		o.noteTurnEnd()
	} else if outcome == runner.OutcomeFailed || (outcome == runner.OutcomePrefill && !s.isSteady) {
		s.QueueReconcile()
	}
}

// HandleEngineFailure follows the loss of the session's sequence; see runner.Runner.RecordFault and wire.RenderFailure.
func (s *Session) HandleEngineFailure(isAmbiguous, isExternal bool) {
	isSuspect := len(s.log.GetTokens()) < s.log.GetProbationEnd()
	s.owner.runner.RecordFault(isAmbiguous)
	if isSuspect { // Its gateways hold back requests with the same input.
		probationEnd := s.log.CountEvents() + uint64(s.log.GetProbationEnd()-len(s.log.GetTokens()))
		for _, c := range s.owner.publisher.ListCalls() {
			s.node.Peers.Send(c.Gateway, &wire.RenderFailure{CallID: c.ID, ProbationEnd: probationEnd, IsExternal: isExternal})
		}
	}
	s.owner.requestAppend()
	s.QueueReconcile()
}

func (o *owner) noteTurnEnd() {
	s := o.session
	s.usedAt = s.node.Now.Monotonic
	o.mover.ResetBackoff() // an idle session has more possible targets
	s.QueueReconcile()
}

// HandleAck takes a follower's acknowledgement.
func (s *Session) HandleAck(from wire.MemberID, ack *wire.Ack) {
	var progress *replica.Progress
	if s.owner != nil && ack.Epoch == s.record.Epoch {
		progress = s.owner.followers.FindFollower(from)
	}
	if progress == nil {
		s.rejectEpoch(from, ack.Epoch)
		return
	}
	s.owner.followers.RecordAck(progress, ack)
	s.owner.advanceCommit()
	if !s.node.step.holdFlush(s.owner) {
		s.owner.requestFlush()
	}
	if !s.isSteady {
		s.QueueReconcile()
	}
}

// advanceCommit releases the replies that every voter has acknowledged.
func (o *owner) advanceCommit() {
	s, committed := o.session, o.followers.CommitAppends()
	s.committedLength = committed.Checkpoint.Length
	o.reportCommittedUsage()
	o.publisher.ReleaseReplies(committed.Index, o.completeReply)
}

// requestAppend makes the next flush send an Append, even one without entries.
func (o *owner) requestAppend() {
	o.needsAppend = true
	o.requestFlush()
}

func (o *owner) requestFlush() {
	if n := o.session.node; !o.isUnflushed {
		o.isUnflushed = true
		n.unflushed = append(n.unflushed, o)
	}
}

// flush releases events, sends the Append and grants tokens.
func (o *owner) flush() {
	o.isUnflushed = false
	if o.step == stepGenerated {
		o.step = stepUncommitted
	}
	if o.session.isSealed() { // rule 2
		return
	}
	if needsLease := o.releaseEvents(); needsLease && !o.followers.HasUncommitted() {
		o.needsAppend = true // its commit renews the lease
	}
	if o.needsAppend || (o.hasNewOutput && !o.followers.IsWindowFull()) {
		o.needsAppend, o.hasNewOutput = false, false
		checkpoint := o.getCheckpoint()
		o.followers.AnnounceCheckpoint(&checkpoint)
	}
	if o.runner.IsOpen() && o.mayRelease() {
		o.grantTokens()
	}
}

// releaseEvents sends the readers what they may receive, or reports that the owner lacks the lease
// for that. The session must not be sealed.
func (o *owner) releaseEvents() (needsLease bool) {
	s, now := o.session, o.session.node.Now.Monotonic
	eventCount := min(o.followers.GetCommitted().EventCount, o.getEventLimit()) // rule S1
	if o.ending != nil || !o.publisher.HasUnsentEvents(eventCount) || !o.mayRelease() {
		return false
	}
	if !o.followers.HasLease(now) {
		return true
	}
	o.publisher.ReleaseEvents(now, eventCount, s.node.Peers, &s.node.scratch)
	if o.pausedAt != 0 {
		s.reporter.ReportTurn(telemetry.EventResumed, s.log.GetLastTurn(), now.Sub(o.pausedAt))
		o.pausedAt = 0
	}
	return false
}

func (o *owner) grantTokens() {
	s, n := o.session, o.session.node
	if !o.claim.MayGenerate() && !o.mayRunAhead() {
		o.runner.SetCeiling(0)
		return
	}
	if n.Settings.HasSnapshots() {
		o.runner.SetSnapshotSpacing(o.followers.GetSnapshotSpacing())
	}
	o.followers.SetAwaitedSnapshot(o.runner.FindAwaitedSnapshot())
	ceiling, isKnown := o.followers.ComputeCeiling()
	if !isKnown {
		return
	}
	if n.Copier.IsSendCongested() || o.followers.HasCongestedVoter() {
		n.Sessions.ScheduleReconcile(s, true, s.getRetryTime())
		return
	}
	o.runner.SetCeiling(ceiling)
}
