package session

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// directoryCall is a directory request in progress.
type directoryCall struct {
	replica *replica
	// knownEpoch is the replica's epoch when the request was issued. The record
	// was absent or older only before that.
	knownEpoch uint64
	// neededRead restores replica.needsRead if the request fails.
	neededRead bool
}

// readRecord reads r's record, unless a request is in progress.
func (h *Host) readRecord(r *replica) {
	if r.directoryCall != 0 || r.change != nil && r.change.isCreation() {
		return
	}
	request := wire.DirectoryRequest{Action: wire.DirectoryRead}
	if !r.record.Exists() && len(r.proposals) > 0 {
		request.Registration = r.proposals[0].registration
	}
	h.callDirectory(r, request)
}

func (h *Host) callDirectory(r *replica, request wire.DirectoryRequest) {
	request.ID, request.Key = h.allocateID(), r.key
	request.Urgent = r.change != nil && r.change.cause != "" && r.isUrgent()
	r.directoryCall = request.ID
	h.directoryCalls[request.ID] = directoryCall{r, r.record.Epoch, r.needsRead}
	r.needsRead = false
	h.environment.CallDirectory(request)
}

// HandleDirectoryResult completes a call of Environment.CallDirectory.
func (h *Host) HandleDirectoryResult(now wire.Instant, result wire.DirectoryResult) {
	h.setTime(now)
	request := h.directoryCalls[result.ID]
	delete(h.directoryCalls, result.ID)
	r := request.replica
	if r.removed {
		return
	}
	// Only the latest request belongs to the current reconfiguration.
	var change *reconfiguration
	if r.directoryCall == result.ID {
		r.directoryCall, change = 0, r.change
	}
	previous := r.record
	switch record := result.Record; {
	case result.Err != nil:
		r.needsRead = r.needsRead || request.neededRead
	case record.UID == r.uid && record.Epoch >= request.knownEpoch: // rule 10
		h.observeRecord(r, record)
	case record.UID == r.uid:
		// The directory was restored from a backup. Continuing could roll back.
		h.observeEnd(r, wire.CodeSessionLost)
	case request.knownEpoch > 0 || result.RegistrationEnded && r.change == nil:
		h.observeEnd(r, wire.CodeSessionDeleted)
	}
	// The proposer of the new record may be unable to reach the directory.
	if change == nil && r.record.Epoch > previous.Epoch {
		h.announceRecord(r, &previous)
	}
	if change != nil && r.change == change {
		h.handleReconfigurationResult(r, &result)
	} else if r.change == nil && r.owner != nil {
		h.handleMoveRead(r, result.Err)
	}
}

func (h *Host) observeEnd(r *replica, code wire.Code) {
	record := wire.Record{UID: r.uid, Epoch: r.record.Epoch + 1, Failure: code}
	if r.change != nil && r.change.next.Failure == code {
		record = r.change.next
	}
	h.observeRecord(r, record)
}

func (h *Host) handleNotice(notice *wire.Notice) {
	if r := h.replicas[notice.Record.UID]; r != nil {
		h.observeRecord(r, notice.Record)
	}
}

// observeRecord is the only transition between epochs. record must have been
// the directory's record of r at some time.
func (h *Host) observeRecord(r *replica, record wire.Record) {
	if record.Epoch <= r.record.Epoch || !isValidRecord(&record) {
		return
	}
	previous := *r
	r.record = record
	won := r.change != nil && record.Proposer == h.self && record.Attempt == r.change.next.Attempt
	log, preparedLength := h.takePreparedLog(r, won)
	h.leaveEpoch(r, won)
	if log == nil {
		if r.log, r.standbys = nil, nil; previous.isMember() && record.Failure == "" {
			h.retainLog(&previous)
		}
	} else {
		h.adoptLog(r, log)
		r.sharedLength = preparedLength
	}
	// A swap of the node may have started an epoch that record has already replaced.
	if previous.change != nil && previous.change.swapSent || previous.owner != nil || log != nil && record.Owner == h.self {
		h.announceRecord(r, &previous.record)
	}
	switch {
	case record.Failure != "":
		h.removeReplica(r)
	case log != nil && record.Owner == h.self:
		h.becomeOwner(r, preparedLength)
		h.adoptStandbys(r, &previous)
	case log != nil:
		h.startFollowing(r, 0)
	}
	h.updateUsage(r)
	if won {
		h.completeReconfiguration(r, &previous)
	}
	if previous.change != nil {
		h.answerCalls(previous.change, wire.Reply{Code: wire.CodeRetry, Record: record})
	}
}

// takePreparedLog returns the log from which the node starts r.record's epoch,
// if it is a member, and the length that the other members have. It discards
// the proposals that the record resolves.
func (h *Host) takePreparedLog(r *replica, won bool) (log *sessionLog, preparedLength int) {
	record := &r.record
	if won && r.change.prepare != nil {
		log, preparedLength = r.log, int(r.change.prepare.Offset)+len(r.change.prepare.Entries)
	}
	r.proposals = slices.DeleteFunc(r.proposals, func(p *proposal) bool {
		if p.next.Epoch == record.Epoch && p.next.Proposer == record.Proposer && p.next.Attempt == record.Attempt {
			log, preparedLength = p.log, len(p.log.data)
		}
		return p.next.Epoch <= record.Epoch
	})
	if !record.HasMember(h.self) {
		return nil, 0
	}
	return log, preparedLength
}

// leaveEpoch ends the node's role and reconfiguration after r.record has moved.
// An owner that remains the owner keeps its sequence.
func (h *Host) leaveEpoch(r *replica, won bool) {
	if r.change != nil && !won {
		h.abortAttempt(r)
	}
	if r.owner != nil {
		h.dismissCalls(r, nil)
		h.cancelMove(r)
		h.releaseStandbys(r, func(*standby) bool { return true }) // the next owner renews them
		if !won || r.record.Owner != h.self {
			h.closeSequence(r)
		}
	}
	r.owner, r.following, r.change, r.requested = nil, nil, nil, false
}

// adoptLog replaces r's log and keeps the blocks that match it.
func (h *Host) adoptLog(r *replica, log *sessionLog) {
	r.log = log
	h.truncateBlocks(r, len(log.checksums))
	h.dropMismatchedBlocks(r, 0)
}

// announceRecord tells the members of both epochs.
func (h *Host) announceRecord(r *replica, previous *wire.Record) {
	members := removeMember(slices.Concat(r.record.ListMembers(), previous.ListMembers()), h.self)
	slices.Sort(members)
	for _, member := range slices.Compact(members) {
		h.links.GetPeer(member).Send(&wire.Notice{Record: r.record})
	}
}

// completeReconfiguration follows the node's own successful swap. previous is
// the replica before it.
func (h *Host) completeReconfiguration(r, previous *replica) {
	change, o := previous.change, r.owner
	if o != nil && previous.owner != nil {
		o.generation.sequence = previous.owner.generation.sequence
		o.repairingSince, o.former = previous.owner.repairingSince, previous.owner.former
	}
	switch {
	case change.isDeletion():
		h.reportEvent(EventDeleted, "", r)
	case r.record.Failure != "":
		h.reportEvent(EventFailed, Cause(r.record.Failure), r)
	case change.isCreation():
		h.completeCreation(r, change)
	default:
		event := r.newEvent(EventReconfigured, change.cause)
		event.Duration, event.Prepare, event.Swap = h.now-change.sealedAt, change.swapAt-change.sealedAt, h.now-change.swapAt
		if change.failed != nil && o != nil {
			event.Peer, event.Duration, o.recoveredTurnCount = change.failed.Name, h.now-change.failedAt, len(r.log.turns)
			if o.former = change.failed.ID; r.log.isRunning() && r.log.getOutputCount() > 0 {
				o.pausedAt = change.failedAt
			}
		}
		h.environment.Report(event)
	}
}

func (h *Host) completeCreation(r *replica, change *reconfiguration) {
	if len(change.calls) == 0 && r.owner != nil {
		h.endSession(r, wire.CodeSessionDeleted) // its caller was refused
		return
	}
	h.reportEvent(EventCreated, "", r)
	for _, c := range change.calls {
		c.request.UID = r.uid
		h.serveCall(c)
	}
	if change.calls = nil; r.owner != nil {
		r.owner.servedOnlyCreation = true
	}
}
