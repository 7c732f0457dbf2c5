// Package reconfig replaces a session's record: seal, prepare, swap. A Change runs on
// the proposer, and Proposals on each candidate. Neither selects members or touches a log.
//
// "Rule N" in a comment refers to the list in internal/README.md.
package reconfig

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// RetryInterval separates a failed directory request, or a failed search for
// candidates, from the next.
const RetryInterval = 100 * time.Millisecond

// Kind is the purpose of a Change.
type Kind uint8

// The kinds.
const (
	// KindCreation starts epoch 1.
	KindCreation Kind = iota + 1
	// KindFailover replaces a member that has failed.
	KindFailover
	// KindMove changes healthy members, while commits wait for those of both epochs.
	KindMove
	// KindDeletion removes the record.
	KindDeletion
	// KindFailure records a final error (rule 13).
	KindFailure
)

// Phase is the progress of a Change.
type Phase uint8

// The phases.
const (
	// PhaseSelecting has no attempt, because no candidate is available.
	PhaseSelecting Phase = iota
	// PhasePreparing waits for the candidates and for a read of the record.
	PhasePreparing
	// PhaseSwapping has sent a swap, and ends only when the record has moved (rule 4).
	PhaseSwapping
)

// Outcome tells the proposer what to do after a directory result.
type Outcome uint8

// The outcomes.
const (
	// OutcomePending: the change continues.
	OutcomePending Outcome = iota
	// OutcomeUnknown: the change continues, but its swap has timed out.
	OutcomeUnknown
	// OutcomeUnavailable: abandon the change, because the directory does not accept it.
	OutcomeUnavailable
	// OutcomeConflict: abandon the creation, whose key is taken or whose permit is revoked.
	OutcomeConflict
)

// Change is one node's effort to start a session's next epoch.
type Change struct {
	Kind      Kind
	StartedAt clock.Running
	// Permit is the gateway's permit for a creation.
	Permit wire.Permit
	// Precondition is that of the swap, or nil.
	Precondition *wire.Precondition
	// SkipsRead omits the read before the first swap. That read keeps an outage of the
	// directory from stopping, by rule 4, a stream that could have continued.
	SkipsRead bool

	sender wire.Sender
	phase  Phase
	// prepare holds the proposed record and, if that has members, their message.
	prepare    wire.Prepare
	unprepared []wire.MemberID
	// version is set once a read has shown that the directory answers.
	version string
	// isSwapRepeated reports that the latest swap request follows an unresolved one.
	isSwapRepeated bool
	retryAt        clock.Running
	extension      extension
}

// NewChange returns a Change in PhaseSelecting. prepare.Next needs all fields but its
// Buddies and Attempt. Unless kind is KindMove, the proposer must already be sealed, so
// that prepare.Checkpoint covers every committed entry (rules 1 and 2).
func NewChange(now clock.Running, kind Kind, prepare wire.Prepare, sender wire.Sender) Change {
	prepare.IsJoint = kind == KindMove
	return Change{Kind: kind, StartedAt: now, sender: sender, prepare: prepare}
}

// GetPhase returns the progress of the change.
func (c *Change) GetPhase() Phase { return c.phase }

// GetNext returns the proposed record.
func (c *Change) GetNext() *wire.Record { return &c.prepare.Next }

// GetCheckpoint returns the checkpoint that the candidates were sent.
func (c *Change) GetCheckpoint() wire.Checkpoint { return c.prepare.Checkpoint }

// ListUnprepared returns the candidates that have not yet accepted the attempt.
func (c *Change) ListUnprepared() []wire.MemberID { return c.unprepared }

// IsCurrentAttempt reports whether attempt can still become the record.
func (c *Change) IsCurrentAttempt(attempt uint64) bool {
	return c.phase != PhaseSelecting && c.prepare.Next.Attempt == attempt
}

// CanAbandon reports whether no swap is unresolved.
func (c *Change) CanAbandon() bool {
	return c.phase != PhaseSwapping // rule 4
}

// IsRetryDue reports whether RetryInterval has passed since the last failure.
func (c *Change) IsRetryDue(now clock.Running) bool { return now >= c.retryAt }

// StartAttempt proposes buddies, the next wire.Record.Buddies, under a number that exceeds all earlier ones of the node.
func (c *Change) StartAttempt(attempt uint64, buddies []wire.MemberID) {
	c.AbortAttempt()
	next := &c.prepare.Next
	next.Attempt = attempt
	next.Buddies = buddies
	c.phase = PhasePreparing
	c.unprepared = wire.RemoveMember(next.ListMembers(), next.Proposer)
	for _, candidate := range c.unprepared {
		c.sender.Send(candidate, &c.prepare)
	}
}

// PostponeAttempt returns to PhaseSelecting for RetryInterval.
func (c *Change) PostponeAttempt(now clock.Running) {
	c.AbortAttempt()
	c.retryAt = now.Add(RetryInterval)
}

// AbortAttempt frees the candidates. No swap may be unresolved.
func (c *Change) AbortAttempt() {
	if !c.CanAbandon() {
		panic(fmt.Sprintf("abort of %+v, whose swap is unresolved", c.prepare.Next))
	}
	c.ReleaseCandidates()
}

// ReleaseCandidates frees the candidates after another record has won.
func (c *Change) ReleaseCandidates() {
	if c.phase == PhaseSelecting {
		return
	}
	next := &c.prepare.Next
	for _, candidate := range wire.RemoveMember(next.ListMembers(), next.Proposer) {
		c.sender.Send(candidate, &wire.Abort{UID: next.UID, Attempt: next.Attempt})
	}
	c.phase = PhaseSelecting
	c.unprepared = nil
}

// RepeatPrepare follows a loss of frames to or from peer.
func (c *Change) RepeatPrepare(peer wire.MemberID) {
	if slices.Contains(c.unprepared, peer) || c.awaitsConfirmation(peer) {
		c.sender.Send(peer, &c.prepare)
	}
}

// HandlePrepareReply reports whether a candidate has refused the current attempt.
func (c *Change) HandlePrepareReply(from wire.MemberID, reply *wire.PrepareReply) (isRefused bool) {
	if reply.Attempt != c.prepare.Next.Attempt { // rule 9
		return false
	}
	if !reply.Accepted {
		return slices.Contains(c.unprepared, from)
	}
	c.unprepared = wire.RemoveMember(c.unprepared, from)
	return false
}

// TakeRequest returns the directory request that is due, if any. HandleResult must
// precede the next call, unless the record moves. maySwap is false while a joint commit
// is outstanding (rule 18).
func (c *Change) TakeRequest(now clock.Running, maySwap bool) (request wire.DirectoryRequest, isDue bool) {
	if c.phase == PhaseSelecting || !c.IsRetryDue(now) {
		return request, false
	}
	if c.version == "" && c.Kind != KindCreation && !c.SkipsRead {
		return wire.DirectoryRequest{Action: wire.DirectoryRead}, true
	}
	if len(c.unprepared) > 0 { // rule 3
		return request, false
	}
	if !maySwap {
		return request, false
	}
	c.isSwapRepeated = c.phase == PhaseSwapping
	c.phase = PhaseSwapping
	request = wire.DirectoryRequest{Action: wire.DirectorySwap, Version: c.version, Next: c.prepare.Next, Precondition: c.Precondition}
	if c.version == "" {
		request.Base = c.prepare.Base
	}
	switch c.Kind {
	case KindDeletion:
		request.Next = wire.Record{}
	case KindCreation:
		request.Action = wire.DirectoryCreate
		// A repetition only finds out what became of the first create. If it could
		// write, it would revive a session that has been deleted since.
		if !c.isSwapRepeated {
			request.Registration = c.prepare.Registration
			request.Permit = c.Permit
		}
	}
	return request, true
}

// HandleResult takes the result of the last request, which did not move the record.
func (c *Change) HandleResult(now clock.Running, result *wire.DirectoryResult) Outcome {
	if result.Err == nil && c.Kind == KindCreation {
		c.phase = PhasePreparing
		if result.RegistrationEnded && !result.Record.Exists() {
			return OutcomeUnavailable
		}
		return OutcomeConflict
	}
	if len(result.Conflicts) > 0 {
		c.phase = PhasePreparing
		return OutcomeUnavailable
	}
	if result.Err == nil {
		c.version = result.Version
		return OutcomePending
	}
	c.retryAt = now.Add(RetryInterval)
	if c.phase == PhaseSwapping && result.Refused && !c.isSwapRepeated { // rule 4
		c.phase = PhasePreparing
		c.version = ""
		c.SkipsRead = false
	}
	if c.phase == PhaseSwapping {
		return OutcomeUnknown
	}
	outlastsElection := result.Refused || now.Sub(c.StartedAt) > wire.MaxElectionDuration
	// The reasons for a final error may not outlast an outage of the directory.
	if c.Kind == KindMove || c.Kind == KindCreation || c.Precondition != nil || (c.Kind == KindDeletion && outlastsElection) {
		return OutcomeUnavailable
	}
	return OutcomePending
}
