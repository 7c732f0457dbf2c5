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
	attempts map[attemptID]*replicatedLog
	epochs   map[uint64]*replicatedLog
	// released is the longest log on which an event or a success reply depended.
	released transcript
	// deliveredEpoch is the highest epoch of an event that reached a client.
	deliveredEpoch uint64
}

type attemptID struct {
	proposer wire.MemberID
	attempt  uint64
}

// replicatedLog is the log of one attempt, and of the epoch that it starts.
type replicatedLog struct {
	// entries holds the encoded turns and events, without the block entries.
	entries [][]byte
	// eventEnds[i] is the length of entries after the event with ID i.
	eventEnds []int
	data      []byte
	// entryEnds[i] is the position in data after entries[i].
	entryEnds []int
	// appendEnds maps Append.Index, and confirmed a member, to a length of entries.
	appendEnds map[uint64]int
	confirmed  map[wire.MemberID]int
	members    []wire.MemberID
}

func (l *replicatedLog) extendLog(offset int, data []byte) {
	var entry wire.Entry
	for data = data[min(len(l.data)-offset, len(data)):]; len(data) > 0; {
		rest, err := entry.Decode(data)
		requireNoError(err)
		if entry.Kind != wire.EntryBlock {
			l.entries = append(l.entries, data[:len(data)-len(rest)])
			l.entryEnds = append(l.entryEnds, len(l.data)+len(data)-len(rest))
		}
		if entry.IsEvent() {
			l.eventEnds = append(l.eventEnds, len(l.entries))
		}
		l.data, data = append(l.data, data[:len(data)-len(rest)]...), rest
	}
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
		w.writeTrace("%s>%s %s", from.member.Name, to.member.Name, formatMessage(message))
	}
	switch m := message.(type) {
	case *wire.Prepare:
		w.observePrepare(m)
		w.fireTriggers(triggerPrepare, from, to)
	case *wire.PrepareReply:
		if log := w.histories[m.UID].attempts[attemptID{to.member.ID, m.Attempt}]; m.Accepted {
			log.confirmed[from.member.ID] = max(log.confirmed[from.member.ID], log.appendEnds[0])
		}
		w.fireTriggers(triggerPrepareReply, from, to)
	case *wire.Append:
		log := w.findLog(from, m.UID, m.Epoch)
		log.extendLog(m.Offset, m.Entries)
		log.appendEnds[m.Index], _ = slices.BinarySearch(log.entryEnds, m.Offset+len(m.Entries)+1)
		log.confirmed[from.member.ID] = len(log.entries)
	case *wire.Fragment:
		if len(m.Data) > 0 {
			w.counts["fragments sent"]++
		} else {
			w.counts["fragmented logs discarded"]++
		}
		if from.fragments[to] == nil {
			from.fragments[to] = &wire.Assembler{}
		}
		assembled, err := from.fragments[to].AddFragment(m)
		if requireNoError(err); assembled != nil {
			w.observeMessage(from, to, assembled)
		}
	case *wire.StandbyAppend:
		w.checkStandbyAppend(from, m)
	case *wire.Ack:
		log := w.findLog(from, m.UID, m.Epoch)
		log.confirmed[from.member.ID] = max(log.confirmed[from.member.ID], log.appendEnds[m.Index])
	case *wire.Reject:
		w.checkDenial(from, m.UID, m.Epoch)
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

func (w *world) observePrepare(prepare *wire.Prepare) {
	next := &prepare.Next
	h := w.histories[next.UID]
	if h == nil {
		h = &history{
			key: prepare.Key, attempts: map[attemptID]*replicatedLog{}, epochs: map[uint64]*replicatedLog{},
			released: newTranscript(prepare.Model, prepare.Seed),
		}
		w.histories[next.UID] = h
	}
	// A learner can get entries while the buddy's Append still waits for the budget.
	if prepare.Learner {
		h.epochs[prepare.Base.Epoch].extendLog(int(prepare.Offset), prepare.Entries)
	}
	if id := (attemptID{next.Proposer, next.Attempt}); h.attempts[id] == nil {
		log := &replicatedLog{eventEnds: []int{0}, members: next.ListMembers()}
		entries := prepare.Entries
		if prepare.Offset > 0 {
			entries = slices.Concat(h.epochs[prepare.Base.Epoch].data[:prepare.Offset], entries)
		}
		log.extendLog(0, entries)
		log.appendEnds, log.confirmed = map[uint64]int{0: len(log.entries)}, map[wire.MemberID]int{next.Proposer: len(log.entries)}
		h.attempts[id] = log
	}
}

// checkStandbyAppend fails unless all members of the epoch have confirmed its bytes.
func (w *world) checkStandbyAppend(from *process, m *wire.StandbyAppend) {
	w.counts["standby appends"]++
	log, end := w.findLog(from, m.UID, m.Epoch), int(m.Offset)+len(m.Entries)
	count, _ := slices.BinarySearch(log.entryEnds, end+1)
	for _, id := range log.members {
		if log.confirmed[id] < count || !bytes.Equal(log.data[m.Offset:end], m.Entries) {
			w.failCheck("unsaved standby log", "%s sends bytes %d to %d of %s", from.member.Name, m.Offset, end, w.histories[m.UID].key)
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
	w.checkSaved(h)
}

// checkSaved fails unless every recorded member has confirmed all that is released.
func (w *world) checkSaved(h *history) {
	log, released := h.epochs[h.record.Epoch], h.released.entries
	for _, id := range h.record.ListMembers() {
		count, isPrepared := log.confirmed[id]
		if !isPrepared || count < len(released) || !slices.EqualFunc(log.entries[:len(released)], released, bytes.Equal) {
			w.failCheck("unsaved output", "%s has confirmed %d entries of %s in epoch %d, which lack some of the %d released",
				w.processes[id].member.Name, count, h.key, h.record.Epoch, len(released))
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
		w.checkFailure(from, previous, next.Failure)
	default:
		h := w.histories[next.UID]
		if h == nil || h.attempts[attemptID{next.Proposer, next.Attempt}] == nil {
			w.failCheck("unsaved output", "%s records %+v without a Prepare", from.member.Name, next)
		}
		h.record, h.epochs[next.Epoch] = next, h.attempts[attemptID{next.Proposer, next.Attempt}]
		if w.checkSaved(h); next.Epoch == 1 {
			w.checkCreation(h)
		}
	}
}

// checkCreation fails if a create takes effect after its client has learned the outcome.
func (w *world) checkCreation(h *history) {
	var entry wire.Entry
	_, err := entry.Decode(h.epochs[1].entries[0])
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
	entries := h.epochs[h.record.Epoch].entries
	if isIdle := wire.EntryKind(entries[len(entries)-1][0]) == wire.EntryDone; !isIdle || w.now+w.faults.clockJumps < w.config.IdleTimeout {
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
		isJustified = w.faults.hasFailedEngine || !w.config.Engine.ExactRebuild && w.mode == modeMultiple
	}
	if !isJustified {
		w.failCheck("unjustified "+string(code), "%s fails %+v", from.member.Name, record)
	}
}
