package sim

import (
	"bytes"
	"slices"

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
}

type attemptID struct {
	proposer wire.MemberID
	attempt  uint64
}

// attempt is a Prepare, and the nodes that have accepted it.
type attempt struct {
	length     int
	isJoint    bool
	acceptedBy []wire.MemberID
}

// replicatedLog is the log of one epoch, as far as messages have carried it.
type replicatedLog struct {
	record  wire.Record
	attempt *attempt
	// previous is the log of the epoch before. data starts with a part of it once isStarted is set.
	previous  *replicatedLog
	isStarted bool

	data []byte
	// entries holds the encoded turns and events in data[:parsedLength].
	entries      [][]byte
	parsedLength int
	// entryEnds[i] is the position in data after entries[i].
	entryEnds []int
	// eventEnds[i] is the length of entries after the event with ID i.
	eventEnds []int
	// appendLengths maps Append.Index, and acknowledged a node, to a length of the log.
	appendLengths map[uint64]int
	acknowledged  map[wire.MemberID]int
}

func newReplicatedLog(record wire.Record, started *attempt, previous *replicatedLog) *replicatedLog {
	return &replicatedLog{
		record: record, attempt: started, previous: previous, isStarted: previous == nil,
		eventEnds: []int{0}, appendLengths: map[uint64]int{}, acknowledged: map[wire.MemberID]int{},
	}
}

// getConfirmedLength returns how much of the log the node with id has declared to keep. In
// a joint change, that includes what it acknowledges in the previous epoch.
func (l *replicatedLog) getConfirmedLength(id wire.MemberID) int {
	switch {
	case !l.record.HasMember(id):
		return l.acknowledged[id]
	case !slices.Contains(l.attempt.acceptedBy, id):
		return -1
	case l.attempt.isJoint:
		return max(l.acknowledged[id], min(l.previous.acknowledged[id], l.previous.acknowledged[l.record.Owner]))
	}
	return max(l.acknowledged[id], l.attempt.length)
}

// getData returns the bytes of the log, or those with which it would start now.
func (l *replicatedLog) getData() []byte {
	if l.isStarted {
		return l.data
	}
	data, length := l.previous.getData(), l.attempt.length
	if l.attempt.isJoint {
		length = l.previous.acknowledged[l.record.Owner]
	}
	return data[:max(min(length, len(data)), 0)]
}

// writeAt adds data at offset, and reports whether it agrees with the known bytes.
func (l *replicatedLog) writeAt(offset int, data []byte) bool {
	if !l.isStarted {
		l.data = slices.Clone(l.getData())
		l.isStarted = true
	}
	if offset <= len(l.data) {
		overlap := min(len(l.data)-offset, len(data))
		if !bytes.Equal(l.data[offset:offset+overlap], data[:overlap]) {
			return false
		}
		l.data = append(l.data, data[overlap:]...)
	}
	var entry wire.Entry
	for wire.HasWholeEntry(l.data[l.parsedLength:]) {
		rest, err := entry.Decode(l.data[l.parsedLength:])
		requireNoError(err)
		end := len(l.data) - len(rest)
		if entry.IsEvent() || entry.Kind == wire.EntryTurn {
			l.entries = append(l.entries, l.data[l.parsedLength:end])
			l.entryEnds = append(l.entryEnds, end)
		}
		if entry.IsEvent() {
			l.eventEnds = append(l.eventEnds, len(l.entries))
		}
		l.parsedLength = end
	}
	return true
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
			prepared.acceptedBy = append(prepared.acceptedBy, from.member.ID)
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
		log := w.findLog(from, m.UID, m.Epoch)
		log.acknowledged[from.member.ID] = max(log.acknowledged[from.member.ID], min(log.appendLengths[m.Index], m.Length))
	case *wire.Reject:
		if h := w.histories[m.UID]; h != nil && h.record.Owner == to.member.ID {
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
			key: prepare.Key, attempts: map[attemptID]*attempt{}, released: newTranscript(),
			epochs: map[uint64]*replicatedLog{0: newReplicatedLog(wire.Record{}, nil, nil)},
		}
		w.histories[next.UID] = h
	}
	w.observeLogBytes(from, next.UID, prepare.Base.Epoch, prepare.Checkpoint.Length-len(prepare.Entries), prepare.Entries)
	if id := (attemptID{next.Proposer, next.Attempt}); h.attempts[id] == nil {
		h.attempts[id] = &attempt{prepare.Checkpoint.Length, prepare.IsJoint, []wire.MemberID{next.Proposer}}
	}
}

// observeAppend fails unless all members have what m declares as committed, and a standby gets no more.
func (w *world) observeAppend(from *process, m *wire.Append) {
	length := m.Checkpoint.Length
	log := w.observeLogBytes(from, m.UID, m.Epoch, length-len(m.Entries), m.Entries)
	committedLength := m.CommittedLength
	if m.Index == 0 {
		w.counts["standby batches"]++
		committedLength = length
	} else {
		log.appendLengths[m.Index] = length
		log.acknowledged[from.member.ID] = max(log.acknowledged[from.member.ID], length)
	}
	for _, id := range log.record.ListMembers() {
		if log.getConfirmedLength(id) < committedLength {
			w.failCheck("uncommitted log", "%s declares %d bytes of %s as committed", from.member.Name, committedLength, w.histories[m.UID].key)
		}
	}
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
	var entry wire.Entry
	_, err := entry.Decode(h.epochs[0].entries[0])
	requireNoError(err)
	if call := w.findCall(entry.Turn.Metadata); call.isDecided {
		w.failCheck("late create", "%s is created after the reply to client-%d", h.key, call.index)
	}
}

// checkDeletion fails if a session that a client knows is deleted without cause.
func (w *world) checkDeletion(key string, record wire.Record) {
	h := w.histories[record.UID]
	if len(h.released.entries) == 0 || w.hasRequested(key, wire.OperationDelete) {
		return
	}
	log := w.observeLogBytes(nil, record.UID, h.record.Epoch, 0, nil)
	last := len(log.entries) - 1
	lacksLastEntry := func(id wire.MemberID) bool { return log.getConfirmedLength(id) < log.entryEnds[last] }
	isIdle := wire.EntryKind(log.entries[last][0]) == wire.EntryDone && !slices.ContainsFunc(h.record.ListMembers(), lacksLastEntry)
	if !isIdle || w.now+w.faults.clockJumps < w.config.IdleTimeout {
		w.failCheck("unjustified deletion", "%s: %+v", key, record)
	}
}

// checkFailure fails if a final error ends a session that could have been saved.
func (w *world) checkFailure(from *process, record wire.Record, code wire.Code) {
	w.counts["final "+string(code)]++
	hasSurvivor := slices.ContainsFunc(record.ListMembers(), func(id wire.MemberID) bool {
		member := w.processes[id]
		return member != from && !member.isDead && !member.lease.wasUnlisted
	})
	var isJustified bool
	switch code {
	case wire.CodeSessionLost:
		isJustified = !hasSurvivor && w.mode == modeMultiple
	case wire.CodeProtectionLost:
		isJustified = !hasSurvivor && w.canExceedPause()
	case wire.CodeRestoreFailed:
		isJustified = w.faults.canFailRestore
	}
	if !isJustified {
		w.failCheck("unjustified "+string(code), "%s fails %+v", from.member.Name, record)
	}
}
