package sim

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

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
	turns     []loggedTurn
	// contextLength counts the tokens of the context.
	contextLength int
	// isStreaming reports that the last turn or event is a token.
	isStreaming, isLogOnly bool
	// frontiers holds the highest wire.BlockProgress.Frontier of each node, and lags its last
	// wire.Ack.LagTokens. excessCount counts the tokens that were generated too far beyond a frontier.
	frontiers, lags map[wire.MemberID]int
	excessCount     int
	// appendLengths maps Append.Index, and acknowledged a node, to a length of the log.
	appendLengths map[uint64]int
	acknowledged  map[wire.MemberID]int
}

func newReplicatedLog(record wire.Record, started *attempt, previous *replicatedLog) *replicatedLog {
	return &replicatedLog{
		record: record, attempt: started, previous: previous, isStarted: previous == nil,
		eventEnds: []int{0}, appendLengths: map[uint64]int{}, acknowledged: map[wire.MemberID]int{}, frontiers: map[wire.MemberID]int{}, lags: map[wire.MemberID]int{},
	}
}

// getConfirmedLength returns how much of the log the node with id has declared to keep. In
// a joint change, that includes what it acknowledges in the previous epoch.
func (l *replicatedLog) getConfirmedLength(id wire.MemberID) int {
	if !l.record.HasMember(id) {
		return l.acknowledged[id]
	}
	acceptedLength, hasAccepted := l.attempt.acceptedLengths[id]
	switch {
	case !hasAccepted:
		return -1
	case l.attempt.isJoint:
		return max(l.acknowledged[id], min(l.previous.acknowledged[id], l.previous.acknowledged[l.record.Owner]))
	}
	return max(l.acknowledged[id], acceptedLength)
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

// startData shares the memory of the previous log if that has no further bytes.
func (l *replicatedLog) startData() {
	previous := l.previous.findStarted()
	l.data = l.getData()
	l.isStarted = true
	if len(l.data) == len(previous.data) {
		previous.data = slices.Clip(previous.data)
	} else {
		l.data = slices.Clip(l.data)
	}
}

// writeAt adds data at offset, and reports whether it agrees with the known bytes.
func (l *replicatedLog) writeAt(offset int, data []byte) bool {
	if !l.isStarted {
		l.startData()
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
		l.indexEntry(&entry, len(l.data)-len(rest))
	}
	return true
}

func (l *replicatedLog) indexEntry(entry *wire.Entry, end int) {
	switch entry.Kind {
	case wire.EntryTurn:
		l.turns = append(l.turns, loggedTurn{Turn: entry.Turn, after: uint64(len(l.eventEnds) - 1)})
		l.contextLength = entry.Turn.Context.Keep + len(entry.Turn.Context.Suffix)/wire.TokenSize
		l.isLogOnly = l.turns[0].IsLogOnly
	case wire.EntryToken:
		l.contextLength++
	case wire.EntryErase:
		l.turns[entry.TurnIndex].erasureEnd = end
	}
	if entry.IsEvent() || entry.Kind == wire.EntryTurn {
		l.isStreaming = entry.Kind == wire.EntryToken
		l.entries = append(l.entries, l.data[l.parsedLength:end])
		l.entryEnds = append(l.entryEnds, end)
	}
	if entry.IsEvent() {
		l.eventEnds = append(l.eventEnds, len(l.entries))
	}
	l.parsedLength = end
}

func (l *replicatedLog) hasRunningTurnAbove(tier wire.Tier) bool {
	return len(l.turns) > 0 && l.turns[len(l.turns)-1].Tier > tier && wire.EntryKind(l.entries[len(l.entries)-1][0]) != wire.EntryDone
}

// findStarted returns the latest log up to l in which a message has been sent.
func (l *replicatedLog) findStarted() *replicatedLog {
	for !l.isStarted {
		l = l.previous
	}
	return l
}
