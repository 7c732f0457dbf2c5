package sessionlog

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/caldera-inference/tandem/internal/protocol/buffer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// GetLength returns the size of the log's whole entries, in bytes.
func (l *Log) GetLength() int { return l.length }

// IsFull reports whether the log exceeds SizeLimit.
func (l *Log) IsFull() bool { return l.length > SizeLimit }

// GetReceivedLength is like GetLength, but includes the start of an entry in transit.
func (l *Log) GetReceivedLength() int { return l.tail.start + len(l.tail.data) }

// GetMemorySize returns the bytes that the log and its indexes occupy, without the
// spare capacity of their slices.
func (l *Log) GetMemorySize() int64 {
	const turnSize = int(unsafe.Sizeof(Turn{}) + unsafe.Sizeof(restartPoint{}))
	return int64(l.GetReceivedLength() + 4*(len(l.eventOffsets)+len(l.tokens)+len(l.erasures)) + 8*len(l.checksums) + turnSize*len(l.turns))
}

// ReadRange returns the bytes of [from, to) that the log has. They are valid until it changes.
func (l *Log) ReadRange(from, to int) []byte {
	to = min(to, l.GetReceivedLength())
	from = min(from, to)
	data := l.readSegment(from)
	if len(data) >= to-from {
		return data[:to-from]
	}
	data = buffer.CopyWithCapacity(data, to-from)
	for len(data) < cap(data) {
		part := l.readSegment(from + len(data))
		data = append(data, part[:min(len(part), cap(data)-len(data))]...)
	}
	return data
}

// GetModel returns the model of the last turn.
func (l *Log) GetModel() string { return l.model }

// GetTokens returns the context, which is valid until the log changes.
func (l *Log) GetTokens() []uint32 { return l.tokens }

// ShareTokens returns the context, which stays valid when the log changes.
func (l *Log) ShareTokens() []uint32 {
	l.sharedTokens = len(l.tokens)
	return slices.Clip(l.tokens)
}

// GetChecksums returns the checksums of the leading blocks, which an engine has computed.
func (l *Log) GetChecksums() []uint64 { return l.checksums }

// CountEvents returns the ID of the last event.
func (l *Log) CountEvents() uint64 { return uint64(len(l.eventOffsets)) }

// CountEventsBefore returns the number of events that start before length.
func (l *Log) CountEventsBefore(length int) uint64 {
	count, _ := slices.BinarySearch(l.eventOffsets, uint32(length))
	return uint64(count)
}

// CountTurns returns the number of turns, including erased ones.
func (l *Log) CountTurns() int { return len(l.turns) }

// HasVisibleTurn reports whether some turn is not erased.
func (l *Log) HasVisibleTurn() bool { return l.CountVisibleTurns() > 0 }

// CountVisibleTurns returns the number of turns that are not erased.
func (l *Log) CountVisibleTurns() int { return len(l.turns) - len(l.erasures) }

// GetRequestsSize returns the total size of the entries that start turns.
func (l *Log) GetRequestsSize() int { return l.requestsSize }

// HasStoredTurn reports whether some turn is stored and not erased.
func (l *Log) HasStoredTurn() bool { return l.storedCount > 0 }

// GetTurn returns the turn at index.
func (l *Log) GetTurn(index int) *Turn { return &l.turns[index] }

// GetLastTurn returns the last turn of a log that has one.
func (l *Log) GetLastTurn() *Turn { return &l.turns[len(l.turns)-1] }

// IsRunning reports whether the last turn lacks its done event.
func (l *Log) IsRunning() bool { return len(l.turns) > 0 && l.GetLastTurn().DoneID == 0 }

// IsStreaming reports whether the last turn is running and has its first token.
func (l *Log) IsStreaming() bool { return l.IsRunning() && l.CountOutputTokens() > 0 }

// CountOutputTokens returns the number of tokens that the last turn has generated.
func (l *Log) CountOutputTokens() int {
	if len(l.turns) == 0 {
		return 0
	}
	return max(len(l.tokens)-l.GetLastTurn().OutputStart, 0)
}

// CountRemainingTokens returns the number of tokens that the running turn may still generate.
func (l *Log) CountRemainingTokens() int {
	if !l.IsRunning() {
		return 0
	}
	return l.GetLastTurn().MaxTokens - l.CountOutputTokens()
}

// countSettledTokens returns the length of the context on which some output depends.
func (l *Log) countSettledTokens() int {
	if len(l.turns) == 0 || l.CountOutputTokens() > 0 {
		return len(l.tokens)
	}
	return min(l.GetLastTurn().settledTokens, len(l.tokens))
}

// CountSettledBlocks returns the number of computed blocks on which some output depends.
// Computing one of them again is a rebuild; the later ones hold new input.
func (l *Log) CountSettledBlocks() int {
	return min(l.countSettledTokens()/l.tokensPerBlock, len(l.checksums))
}

// FindTurn returns the turn that contains event after+1, or else the last turn.
func (l *Log) FindTurn(after uint64) *Turn {
	if last := l.GetLastTurn(); last.After <= after {
		return last
	}
	return &l.turns[sort.Search(len(l.turns), func(index int) bool { return l.turns[index].After > after })-1]
}

// FindTurnByDigest returns the latest turn with digest, or nil.
func (l *Log) FindTurnByDigest(digest uint64) *Turn {
	for index := len(l.turns) - 1; index >= 0; index-- {
		if l.turns[index].Digest == digest {
			return &l.turns[index]
		}
	}
	return nil
}

// ReadEvents returns the entries from event after+1 through event lastID, or through an
// earlier one that ends beyond maxBytes, and the ID of the last event in them.
func (l *Log) ReadEvents(after, lastID uint64, maxBytes int) (entries []byte, endID uint64) {
	start := int(l.eventOffsets[after])
	endID = after + 1
	for endID < lastID && int(l.eventOffsets[endID])-start < maxBytes {
		endID++
	}
	var entry wire.Entry
	return l.ReadRange(start, l.decodeEntry(&entry, int(l.eventOffsets[endID-1]))), endID
}

// ReadRequest decodes the entry of turn.
func (l *Log) ReadRequest(turn *Turn) *wire.Turn {
	var entry wire.Entry
	l.decodeEntry(&entry, turn.offset)
	return entry.Turn
}

// ReadDone returns the done event of turn without its State, or the zero value while the turn runs.
func (l *Log) ReadDone(turn *Turn) wire.Done {
	var entry wire.Entry
	if turn.DoneID != 0 {
		l.decodeEntry(&entry, int(l.eventOffsets[turn.DoneID-1]))
	}
	entry.Done.State = nil
	return entry.Done
}
