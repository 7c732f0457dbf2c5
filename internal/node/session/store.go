package session

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// heldReply waits until the store covers length bytes of the log.
type heldReply struct {
	call     *call.Call
	reply    wire.Reply
	length   int
	deadline clock.Running
}

// Restore makes the session that job has read resident, if the node has the capacity.
func Restore(n *Services, job *storage.Job) {
	c := job.Restore
	log, open, refusal := n.Storage.TakeRestoredLog(job)
	if refusal.Code == wire.CodeOK {
		refusal = c.CheckRestoreQuota(&log)
	}
	if refusal.Code != wire.CodeOK {
		c.SendReply(refusal)
		return
	}
	if len(open.State) <= n.Settings.Engine.StateSize {
		c.Request.State = open.State
	}
	s := Add(n, c.Request.Key, open.UID.DeriveResidency(n.Random.Uint64()))
	s.log, s.restoredIdleFor = log, max(c.Request.IdleFor, 0)
	s.appendStoreEntry(open)
	s.proposeCreation(c)
}

func (s *Session) appendStoreEntry(entry *wire.StoreEntry) {
	s.log.AppendEntry(&wire.Entry{Kind: wire.EntryStore, Store: entry})
}

// needsOpenEntry reports whether the session belongs in the store, and is not there yet.
func (s *Session) needsOpenEntry() bool {
	return s.node.Storage.IsOn() && s.log.HasStoredTurn() && !s.log.IsInStore()
}

// awaitsStoreChange reports whether the owner has work that a change of the node's storage.Client may have enabled.
func (o *owner) awaitsStoreChange() bool {
	return o.session.needsOpenEntry() || o.writer.NeedsCopy() || o.isEvictionHeld && o.session.node.Storage.MayEvict(true)
}

// isInMissingStore reports whether the session is in a store that the node lacks (rule S6).
func (s *Session) isInMissingStore() bool { return s.node.Storage.IsMissing() && s.log.IsInStore() }

// needsMissingStore reports whether c needs a store that the node lacks (rule S6).
func (s *Session) needsMissingStore(c *call.Call) bool {
	return s.node.Storage.IsMissingFor(c.Gateway) && (s.log.IsInStore() || c.StartsTurn() && s.log.HasStoredTurn())
}

// isKeptInStore reports whether the loss of the session's nodes would lose none of its turns.
func (o *owner) isKeptInStore() bool {
	s := o.session
	return o.writer.IsEnabled() && !s.log.IsRunning() && o.writer.GetEventLimit() >= s.log.CountEvents()
}

// HandleStoreJob takes the result of a write.
func (s *Session) HandleStoreJob(job *storage.Job) {
	if o := s.owner; o != nil && o.writer.CompleteJob(job) {
		o.reportCommittedUsage()
		o.requestAppend()
	}
}

// reconcileStore starts the next write and answers the calls that need wait no longer. It returns when to look again.
func (o *owner) reconcileStore() clock.Monotonic {
	s := o.session
	if s.needsOpenEntry() && s.change == nil && o.ending == nil && s.requestWork(sessiontable.WorkOptional) {
		o.adoptSession()
	}
	if o.claim.IsClaimed() && !s.isSealed() && o.runner.ReleaseLastToken() {
		o.requestAppend()
		o.noteTurnEnd()
	}
	if o.writer.IsReady() && (!o.writer.NeedsCopy() || s.requestWork(sessiontable.WorkOptional)) {
		o.writer.Reconcile(&o.followers.GetCommitted().Checkpoint)
	}
	held := o.held
	o.held = nil
	for _, waiting := range held {
		if !o.resolveHeldReply(waiting) {
			o.held = append(o.held, waiting)
		}
	}
	o.expireWaitingReaders()
	if !o.writer.IsPending() && !o.writer.NeedsCopy() {
		return clock.Never
	}
	return s.getRetryTime()
}

// adoptSession puts a session into the store that has started before that was on.
func (o *owner) adoptSession() {
	s := o.session
	open := s.node.Storage.NewOpenEntry(s.uid, 0)
	open.IsAdopted = true
	if !s.log.IsRunning() {
		open.State = o.runner.GetState()
	}
	s.appendStoreEntry(open)
	o.requestAppend()
}

// isAheadOfClaim reports whether the running turn is in the store, and no client is known to have been told of it.
func (o *owner) isAheadOfClaim() bool {
	return !o.claim.IsClaimed() && o.session.log.IsRunning() && o.writer.IsEnabled()
}

// mayRunAhead reports whether the turn generates while its start is being written, which would otherwise delay all its tokens.
func (o *owner) mayRunAhead() bool {
	return o.claim.IsPending() && o.isAheadOfClaim() && o.runner.CanWithholdLastToken()
}

// getEventLimit returns the ID of the last event that a client may receive. The tokens that ran ahead wait until
// the claim is committed too, because a successor may remove an unclaimed turn.
func (o *owner) getEventLimit() uint64 {
	committed, limit := &o.followers.GetCommitted().Checkpoint, o.writer.GetEventLimit()
	if claim := committed.Turn.Claim; (claim == wire.ClaimPending || claim == wire.ClaimDeclined) && o.writer.IsEnabled() {
		return min(limit, o.session.log.FindTurnAt(committed.Length).After)
	}
	return limit
}

// closeLog appends the last entry of a session in the store. reconcileEnding then ends the residency.
func (o *owner) closeLog(action wire.StoreAction) {
	s := o.session
	idleFor := s.node.Now.Monotonic.Sub(s.usedAt)
	if s.usedAt == s.addedAt { // A restore is no use unless its turn starts or waits.
		idleFor += s.restoredIdleFor
	}
	s.appendStoreEntry(&wire.StoreEntry{Action: action, IdleFor: max(idleFor, 1)}) // see Header.IsResidencyOpen
	o.requestAppend()
	s.QueueReconcile()
}

// holdReply keeps reply, and reports true, if it reveals something that the store lacks. The start of a stream reveals only
// its turn's start, so no token waits for another object when its reader returns (rule S2). The source of an ended turn
// reveals only that turn.
func (o *owner) holdReply(c *call.Call, reply *wire.Reply) bool {
	s := o.session
	// An unstored turn can never continue this session, and its gateway starts another.
	isUnstoredTurn := c.StartsTurn() && c.Request.Operation != wire.OperationCreate && !c.Request.Lifetime.IsStored()
	if !o.writer.IsPending() || isUnstoredTurn && reply.Code == wire.CodeConflict {
		return false
	}
	boundaries := s.log.ListBoundaries()
	length := int(boundaries[len(boundaries)-1].End)
	if reply.Code == wire.CodeOK && c.Request.Operation.HasEvents() {
		length = s.log.FindTurn(reply.Turn.After).End
	} else if reply.Code == wire.CodeOK && c.Request.Operation == wire.OperationStatus && c.Request.NeedsSource && reply.Turn.DoneID != 0 {
		length = s.log.ReadEventEnd(reply.Turn.DoneID)
	}
	if o.writer.CoversLength(length) {
		return false
	}
	if c.StartsTurn() {
		o.noteAcceptance(c, reply) // The turn starts, and its tokens wait for the claim.
	}
	o.held = append(o.held, heldReply{c, *reply, length, s.node.Now.Running.Add(storage.WaitTimeout)})
	return true
}

// resolveHeldReply reports whether it has answered the call.
func (o *owner) resolveHeldReply(held heldReply) bool {
	s, c := o.session, held.call
	switch {
	case o.writer.CoversLength(held.length):
		o.releaseReply(c, held.reply)
	case o.writer.HasConflict() && !o.writer.HasChain() && c.Request.Operation == wire.OperationCreate:
		c.SendReply(wire.Reply{Code: wire.CodeNameStored, Record: s.record})
	case o.writer.HasConflict():
		c.SendRetry(s.record)
	case s.node.Now.Running >= held.deadline:
		c.SendReply(s.node.Storage.NewUnavailableReply(s.record))
		if o.hasServedOnlyCreation && s.change == nil {
			s.deleteUnclaimed()
		} else if c.StartsTurn() && o.isReplyForRunningTurn(&held.reply) && !o.claim.IsClaimed() {
			o.claim.Decline()
			o.requestAppend()
		}
	default:
		return false
	}
	return true
}

// expireWaitingReaders ends the streams whose done event has waited for storage.WaitTimeout. The write continues.
func (o *owner) expireWaitingReaders() {
	s, now, limit := o.session, o.session.node.Now, o.writer.GetEventLimit()
	if limit >= o.followers.GetCommitted().EventCount {
		o.readersWaitingSince = 0
		return
	}
	o.readersWaitingSince = cmp.Or(o.readersWaitingSince, now.Running)
	if now.Running.Sub(o.readersWaitingSince) >= storage.WaitTimeout {
		o.readersWaitingSince = now.Running
		o.publisher.RefuseReaders(now.Monotonic, limit, s.node.Storage.NewUnavailableReply(s.record))
	}
}

// refuseDuringOutage answers c, which would add an object, and reports true if the store is unavailable.
func (o *owner) refuseDuringOutage(c *call.Call) bool {
	isRefused := o.writer.IsEnabled() && o.session.node.Storage.IsUnavailable()
	if isRefused {
		o.refuseWithoutStore(c)
	}
	return isRefused
}

// refuseWithoutStore answers c while the node's store is unavailable. If a buddy may have the store, c is repeated there.
func (o *owner) refuseWithoutStore(c *call.Call) {
	s := o.session
	if !o.mover.HasBuddyWithStore() {
		c.SendReply(s.node.Storage.NewUnavailableReply(s.record))
		return
	}
	o.hasDeferredStoreCall = true
	s.QueueReconcile()
	c.SendRetry(s.record)
}

// awaitsStore implements mover.Session.AwaitsStore.
func (o *owner) awaitsStore() bool {
	s := o.session
	return s.node.Storage.IsUnavailable() && (o.hasDeferredStoreCall || s.isInMissingStore() || o.writer.IsPending())
}

func (o *owner) redirectHeldReplies() {
	for _, held := range o.held {
		held.call.SendRetry(o.session.record)
	}
	o.held = nil
}
