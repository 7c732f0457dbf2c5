package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// history is what the frames and directory writes have shown of one session.
type history struct {
	key string
	// record is the last live record.
	record   wire.Record
	attempts map[attemptID]*attempt
	// epochs holds the log of each recorded epoch, and under 0 that of the creation.
	epochs map[uint64]*replicatedLog
	// released is the longest log on which an event or a success reply depended, and
	// releasedData its bytes.
	released     transcript
	releasedData []byte
	// deliveredEpoch is the highest epoch of an event that reached a client.
	deliveredEpoch uint64
	// wasDeleted reports that the session has ended without a failure.
	wasDeleted bool
}

type attemptID struct {
	proposer wire.MemberID
	attempt  uint64
}

// attempt is a Prepare with its extensions, and the nodes that have accepted them.
type attempt struct {
	// length is that of the proposer's latest checkpoint.
	length  int
	isJoint bool
	// lengths maps Prepare.Index, and acceptedLengths a node, to the length of a checkpoint.
	lengths         map[uint64]int
	acceptedLengths map[wire.MemberID]int
}

// observeLogBytes fails unless all copies of an epoch's log are prefixes of one another.
func (w *world) observeLogBytes(from *process, uid wire.UID, epoch uint64, offset int, data []byte) *replicatedLog {
	log := w.findLog(from, uid, epoch)
	if !log.writeAt(offset, data) {
		w.failCheck("diverged log", "%s sends other bytes from offset %d of epoch %d of %s", from.member.Name, offset, epoch, w.histories[uid].key)
	}
	return log
}

// findLog returns the log of an epoch that the directory has recorded.
func (w *world) findLog(from *process, uid wire.UID, epoch uint64) *replicatedLog {
	if w.histories[uid] == nil || w.histories[uid].epochs[epoch] == nil {
		w.failCheck("unrecorded epoch", "%s acts in epoch %d of session %d", from.member.Name, epoch, uid)
	}
	return w.histories[uid].epochs[epoch]
}

// observeMessage checks a message when it is sent, whether or not it arrives.
func (w *world) observeMessage(from, to *process, message wire.Message) {
	if w.trace != nil {
		w.writeTrace("%s>%s %v", from.member.Name, to.member.Name, message)
	}
	switch m := message.(type) {
	case *wire.Prepare:
		w.observePrepare(from, m)
		w.fireTriggers(triggerPrepare, from, to)
	case *wire.PrepareReply:
		if prepared := w.histories[m.UID].attempts[attemptID{to.member.ID, m.Attempt}]; m.Accepted {
			prepared.acceptedLengths[from.member.ID] = prepared.lengths[m.Index]
		}
		w.fireTriggers(triggerPrepareReply, from, to)
	case *wire.Append:
		w.observeAppend(from, m)
	case *wire.Chunk:
		if len(m.Data) > 0 {
			w.counts["chunks sent"]++
			w.observeLogBytes(from, m.UID, m.Epoch, m.Offset, m.Data)
		}
	case *wire.Ack:
		w.observeAck(from, m)
	case *wire.Reject:
		if h := w.histories[m.UID]; h != nil && h.record.Owner == to.member.ID && !m.IsStillStandby {
			w.checkDenial(from, m.UID, m.Epoch)
		}
	case *wire.Absent:
		w.checkDenial(from, m.UID, m.Epoch)
	case *wire.Request:
		w.observeRequest(from.machine.(*gateway), m)
	case *wire.Notice:
		w.fireTriggers(triggerNotice, from, to)
	case *wire.Fence:
		w.fireTriggers(triggerFence, from, to)
	case *wire.FenceAck:
		fencedEpochs := from.machine.(*gateway).fencedEpochs
		fencedEpochs[m.UID] = max(fencedEpochs[m.UID], m.Epoch)
	case *wire.Reserve:
		w.fireTriggers(triggerReserve, from, to)
	case *wire.Reply:
		w.fireTriggers(triggerReply, from, to)
	}
}

func (w *world) observePrepare(from *process, prepare *wire.Prepare) {
	next := &prepare.Next
	h := w.histories[next.UID]
	if h == nil {
		h = &history{
			key: prepare.Key, attempts: map[attemptID]*attempt{}, released: newTranscript(w.layout),
			epochs: map[uint64]*replicatedLog{0: newReplicatedLog(wire.Record{}, nil, nil)},
		}
		w.histories[next.UID] = h
	}
	w.observeLogBytes(from, next.UID, prepare.Base.Epoch, prepare.Checkpoint.Length-len(prepare.Entries), prepare.Entries)
	id := attemptID{next.Proposer, next.Attempt}
	if h.attempts[id] == nil {
		h.attempts[id] = &attempt{isJoint: prepare.IsJoint, lengths: map[uint64]int{}, acceptedLengths: map[wire.MemberID]int{}}
	}
	prepared := h.attempts[id]
	if _, isRepeated := prepared.lengths[prepare.Index]; !isRepeated {
		prepared.length = prepare.Checkpoint.Length
		prepared.lengths[prepare.Index], prepared.acceptedLengths[next.Proposer] = prepared.length, prepared.length
	}
	if prepare.Index != 0 {
		w.counts["extensions"]++
	}
}

// observeAppend fails unless all members have what m declares as committed.
func (w *world) observeAppend(from *process, m *wire.Append) {
	length, entryCount := m.Checkpoint.Length, len(w.observeLogBytes(from, m.UID, m.Epoch, 0, nil).entries)
	log := w.observeLogBytes(from, m.UID, m.Epoch, length-len(m.Entries), m.Entries)
	if last := len(log.entries) - 1; last >= entryCount && wire.EntryKind(log.entries[last][0]) == wire.EntryToken {
		w.checkBlockLag(log)
	}
	log.appendLengths[m.Index] = length
	log.acknowledged[from.member.ID] = max(log.acknowledged[from.member.ID], length)
	for _, id := range log.record.ListMembers() {
		if log.getConfirmedLength(id) < m.CommittedLength {
			w.failCheck("uncommitted log", "%s declares %d bytes of %s as committed", from.member.Name, m.CommittedLength, w.histories[m.UID].key)
		}
	}
}

// observeAck fails if a follower's log is longer than its owner's.
func (w *world) observeAck(from *process, ack *wire.Ack) {
	id, log := from.member.ID, w.findLog(from, ack.UID, ack.Epoch)
	if ownerLength := log.acknowledged[log.record.Owner]; ownerLength > 0 && ack.Length > max(ownerLength, len(log.data)) {
		w.failCheck("diverged log", "%s sends %v, but its owner has %d bytes", from.member.Name, ack, ownerLength)
	}
	log.acknowledged[id] = max(log.acknowledged[id], min(log.appendLengths[ack.Index], ack.Length))
	log.frontiers[id] = max(log.frontiers[id], ack.Blocks.Frontier)
	log.lags[id] = cmp.Or(ack.LagTokens, log.lags[id])
	w.highestLag = max(w.highestLag, ack.LagTokens)
}

// checkDenial fails if a member of the current record says that it has no log.
func (w *world) checkDenial(from *process, uid wire.UID, epoch uint64) {
	if h := w.histories[uid]; h != nil {
		if record := w.directory.records[h.key]; record.UID == uid && record.Epoch == epoch && record.HasMember(from.member.ID) {
			w.failCheck("recorded member without log", "%s denies %+v", from.member.Name, record)
		}
	}
}

// releaseEntries notes that a client has learned of the first count entries of log.
func (w *world) releaseEntries(h *history, log *replicatedLog, count int) {
	if last := min(count, len(h.released.entries)) - 1; last >= 0 && !bytes.Equal(log.entries[last], h.released.entries[last]) {
		w.failCheck("diverged stream", "entry %d of %s differs from the one released earlier", last, h.key)
	}
	for len(h.released.entries) < count {
		if err := h.released.appendEntry(log.entries[len(h.released.entries)]); err != nil {
			w.failCheck("wrong stream", "%s: %v", h.key, err)
		}
	}
	if count > 0 && log.entryEnds[count-1] > len(h.releasedData) {
		h.releasedData = log.data[:log.entryEnds[count-1]]
	}
	w.checkCommitted(h)
}

// checkCommitted fails unless every recorded member has confirmed all that is released.
func (w *world) checkCommitted(h *history) {
	log := h.epochs[h.record.Epoch]
	for _, id := range h.record.ListMembers() {
		if length := log.getConfirmedLength(id); length < len(h.releasedData) || !bytes.HasPrefix(log.getData(), h.releasedData) {
			w.failCheck("uncommitted output", "%s has confirmed %d bytes of %s in epoch %d, which lack some of the %d released",
				w.processes[id].member.Name, length, h.key, h.record.Epoch, len(h.releasedData))
		}
	}
}

// observeWrite checks a change of the record of key.
func (w *world) observeWrite(from *process, key string, previous, next wire.Record) {
	switch {
	case w.isTampered():
	case !next.Exists():
		w.checkDeletion(key, previous)
	case next.Epoch != previous.Epoch+1 || previous.Exists() && (next.UID != previous.UID || previous.Failure != ""):
		w.failCheck("record order", "%s replaces %+v with %+v", from.member.Name, previous, next)
	case next.Failure != "":
		w.checkFailure(w.processes[next.Proposer], previous, next.Failure)
	default:
		h := w.histories[next.UID]
		if h == nil || h.attempts[attemptID{next.Proposer, next.Attempt}] == nil {
			w.failCheck("uncommitted output", "%s records %+v without a Prepare", from.member.Name, next)
		}
		h.record = next
		h.epochs[next.Epoch] = newReplicatedLog(next, h.attempts[attemptID{next.Proposer, next.Attempt}], h.epochs[previous.Epoch])
		w.checkCommitted(h)
		if next.Epoch == 1 {
			w.checkCreation(h)
		}
	}
}

// checkCreation fails if a create takes effect after its client has learned the outcome.
func (w *world) checkCreation(h *history) {
	isRestored := len(h.epochs[0].eventEnds) > 1
	if call := w.findCall(h.epochs[0].turns[0].Metadata); call != nil && call.isDecided && !isRestored {
		w.failCheck("late create", "%s is created after the reply to client-%d", h.key, call.index)
	}
}

// checkDeletion fails if a session that a client knows is deleted without cause.
func (w *world) checkDeletion(key string, record wire.Record) {
	h := w.histories[record.UID]
	h.wasDeleted = record.Failure == ""
	if len(h.released.entries) == 0 || w.hasRequested(key, wire.OperationDelete) || (w.store != nil && record.Failure != "") {
		return
	}
	log := w.observeLogBytes(nil, record.UID, h.record.Epoch, 0, nil)
	last := len(log.entries) - 1
	lacksLastEntry := func(id wire.MemberID) bool { return log.getConfirmedLength(id) < log.entryEnds[last] }
	isIdle := wire.EntryKind(log.entries[last][0]) == wire.EntryDone && !slices.ContainsFunc(h.record.ListMembers(), lacksLastEntry)
	timeout := w.config.IdleTimeout
	if !slices.ContainsFunc(log.turns, loggedTurn.isVisible) {
		timeout = 0
	} else if !slices.ContainsFunc(log.turns, func(turn loggedTurn) bool { return turn.isVisible() && turn.Lifetime != wire.LifetimeEphemeral }) {
		timeout = min(timeout, w.config.AbandonTimeout)
	}
	if !isIdle || time.Duration(float64(w.now)*maxClockRate)+w.faults.clockJumps < timeout {
		w.failCheck("unjustified deletion", "%s: %+v", key, record)
	}
}

// checkFailure fails if a final error ends a session that could have been saved.
func (w *world) checkFailure(from *process, record wire.Record, code wire.Code) {
	w.counts["final "+string(code)]++
	hasSurvivor := slices.ContainsFunc(record.ListMembers(), func(id wire.MemberID) bool {
		member := w.processes[id]
		return member != from && !member.isDead && !member.hasExitReport
	})
	hasFreeNode := !w.isConstrained && slices.ContainsFunc(w.nodes, func(n *node) bool {
		isEligible := n.process != from && n.member.Fingerprint == from.member.Fingerprint && slices.Contains(w.directory.members, &n.member)
		return isEligible && !n.isDead && !n.isDraining
	})
	var isJustified bool
	switch code {
	case wire.CodeSessionLost:
		isJustified = !hasSurvivor && w.mode == modeMultiple
	case wire.CodeProtectionLost:
		isJustified = !hasSurvivor && !hasFreeNode && w.canExceedPause()
	case wire.CodeRestoreFailed:
		isJustified = w.faults.canFailRestore(w.histories[record.UID])
	}
	if !isJustified {
		w.failCheck("unjustified "+string(code), "%s fails %+v", from.member.Name, record)
	}
}
