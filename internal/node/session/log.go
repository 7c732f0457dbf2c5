package session

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sessionLog is the irreplaceable part of a session. data is append-only, so a
// prefix of it may be shared; every other field but checkpoint is derived from it.
type sessionLog struct {
	model      string
	seed       uint64
	data       []byte // encoded wire.Entry values
	checkpoint wire.Checkpoint

	// eventOffsets[i] is the position in data of the event with ID i+1.
	eventOffsets  []uint32
	checksums     []uint64
	turns         []turn
	contextTokens int
	// generatedEnd is the position in the context after the last generated token, and
	// generatedLength that token's position in data.
	generatedEnd, generatedLength int
	// requiredBlocks is the number of blocks up to the last generated token. The
	// blocks after them hold input on which no output depends yet.
	requiredBlocks int

	// stop holds the running turn's stop strings, and textTail the end of its text.
	stop     []string
	textTail []byte
}

type turn struct {
	after, doneID uint64 // see wire.TurnInfo
	digest        uint64
	offset        int // of the turn's entry in data
	inputStart    int // position of the input in the context
	inputTokens   int
	maxTokens     int
	lifetime      wire.Lifetime
}

func (l *sessionLog) getEventCount() uint64 { return uint64(len(l.eventOffsets)) }

func (l *sessionLog) getLastTurn() *turn { return &l.turns[len(l.turns)-1] }

// isRunning reports whether the last turn lacks its done event.
func (l *sessionLog) isRunning() bool { return len(l.turns) > 0 && l.getLastTurn().doneID == 0 }

// getOutputCount returns the number of tokens of the running turn.
func (l *sessionLog) getOutputCount() int { return int(l.getEventCount() - l.getLastTurn().after) }

// getFinalTokenCount returns the largest size of the context after the last turn.
func (l *sessionLog) getFinalTokenCount() int {
	if l.isRunning() {
		return l.contextTokens + l.getLastTurn().maxTokens - l.getOutputCount()
	}
	return l.contextTokens
}

// findTurn returns the turn that contains event after+1, or else the last turn.
func (l *sessionLog) findTurn(after uint64) *turn {
	return &l.turns[sort.Search(len(l.turns), func(index int) bool { return l.turns[index].after > after })-1]
}

// decodeEntry decodes bytes that the log has already validated.
func decodeEntry(entry *wire.Entry, data []byte) []byte {
	rest, err := entry.Decode(data)
	if err != nil {
		panic(fmt.Sprintf("validated log entry: %v", err))
	}
	return rest
}

func (l *sessionLog) getTurnRequest(t *turn) wire.Turn {
	var entry wire.Entry
	decodeEntry(&entry, l.data[t.offset:])
	return entry.Turn
}

// appendPendingInput appends up to limit of the tokens after the cursor. They
// are all input, possibly of a turn that was cancelled during its prefill.
func (l *sessionLog) appendPendingInput(tokens []uint32, limit int) []uint32 {
	cursor := l.checkpoint.Cursor
	t := &l.turns[sort.Search(len(l.turns), func(index int) bool { return l.turns[index].inputStart > cursor })-1]
	input := l.getTurnRequest(t).Input[(cursor-t.inputStart)*wire.TokenSize:]
	return wire.DecodeTokens(tokens, input[:min(len(input), limit*wire.TokenSize)])
}

// listTokens returns the first count tokens of the context encoded in data.
func listTokens(data []byte, count int) []uint32 {
	tokens := make([]uint32, 0, count)
	var entry wire.Entry
	for len(tokens) < count {
		switch data = decodeEntry(&entry, data); entry.Kind {
		case wire.EntryTurn:
			tokens = wire.DecodeTokens(tokens, entry.Turn.Input)
		case wire.EntryToken:
			tokens = append(tokens, entry.Token)
		}
	}
	return tokens[:count]
}

// getEvents returns the entries from event after+1 through event lastID.
func (l *sessionLog) getEvents(after, lastID uint64) []byte {
	var entry wire.Entry
	rest := decodeEntry(&entry, l.data[l.eventOffsets[lastID-1]:])
	return l.data[l.eventOffsets[after] : len(l.data)-len(rest)]
}

// hasStopString reports whether the running turn's text ends it.
func (l *sessionLog) hasStopString() bool {
	return slices.ContainsFunc(l.stop, func(stop string) bool { return bytes.Contains(l.textTail, []byte(stop)) })
}

// appendEntry adds an entry that this node has made.
func (l *sessionLog) appendEntry(entry *wire.Entry) {
	if err := l.indexEntry(entry, len(l.data)); err != nil {
		panic(err)
	}
	l.data = entry.Encode(l.data)
}

// extend adds entries and a checkpoint from a peer. It returns the lowest block
// index whose checksum was set. After an error the log must be discarded.
func (l *sessionLog) extend(entries []byte, checkpoint *wire.Checkpoint, tokensPerBlock int) (int, error) {
	firstBlock := len(l.checksums)
	var entry wire.Entry
	for rest := entries; len(rest) > 0; {
		offset := len(l.data) + len(entries) - len(rest)
		var err error
		if rest, err = entry.Decode(rest); err == nil {
			err = l.indexEntry(&entry, offset)
		}
		if err != nil {
			return 0, err
		}
		if entry.Kind == wire.EntryBlock {
			firstBlock = min(firstBlock, entry.BlockIndex)
		}
	}
	l.data = append(l.data, entries...)
	l.checkpoint.Cursor, l.checkpoint.Delivered = checkpoint.Cursor, checkpoint.Delivered
	l.checkpoint.State = append(l.checkpoint.State[:0], checkpoint.State...)
	return firstBlock, l.validate(tokensPerBlock)
}

func (l *sessionLog) validate(tokensPerBlock int) error {
	checkpoint := &l.checkpoint
	if len(l.turns) == 0 || len(l.data) > wire.MaxLogSize || len(checkpoint.State) > engine.MaxStateSize ||
		checkpoint.Cursor < l.generatedEnd || checkpoint.Cursor > l.contextTokens ||
		checkpoint.Cursor/tokensPerBlock != len(l.checksums) || checkpoint.Delivered > l.getEventCount() {
		return fmt.Errorf("cursor %d and delivered offset %d do not fit a log of %d tokens, %d blocks and %d events: %w",
			checkpoint.Cursor, checkpoint.Delivered, l.contextTokens, len(l.checksums), l.getEventCount(), wire.ErrMalformed)
	}
	return nil
}

// indexEntry updates the derived fields for an entry at offset in data.
func (l *sessionLog) indexEntry(entry *wire.Entry, offset int) error {
	if entry.Kind != wire.EntryBlock && l.isRunning() == (entry.Kind == wire.EntryTurn) ||
		entry.Kind == wire.EntryToken && l.getOutputCount() >= l.getLastTurn().maxTokens ||
		entry.Kind == wire.EntryBlock && (entry.BlockIndex < l.requiredBlocks || entry.BlockIndex > len(l.checksums)) {
		return fmt.Errorf("entry of kind %d is out of order at log offset %d: %w", entry.Kind, offset, wire.ErrMalformed)
	}
	if entry.IsEvent() {
		l.eventOffsets = append(l.eventOffsets, uint32(offset))
	}
	switch entry.Kind {
	case wire.EntryTurn:
		inputTokens := len(entry.Turn.Input) / wire.TokenSize
		l.turns = append(l.turns, turn{
			after: l.getEventCount(), digest: entry.Turn.Digest, lifetime: entry.Turn.Lifetime, offset: offset,
			inputStart: l.contextTokens, inputTokens: inputTokens, maxTokens: entry.Turn.MaxTokens,
		})
		l.contextTokens += inputTokens
		l.stop, l.textTail = entry.Turn.Stop, nil
	case wire.EntryBlock:
		if entry.BlockIndex == len(l.checksums) {
			l.checksums = append(l.checksums, 0)
		}
		l.checksums[entry.BlockIndex] = entry.Checksum
	case wire.EntryToken:
		// A block that the token completes precedes the token in the log.
		l.contextTokens++
		l.generatedEnd, l.generatedLength, l.requiredBlocks = l.contextTokens, offset, len(l.checksums)
		if len(l.stop) > 0 {
			l.textTail = append(slices.Delete(l.textTail, 0, max(len(l.textTail)-wire.MaxStopSize, 0)), entry.Text...)
		}
	case wire.EntryDone:
		l.getLastTurn().doneID = l.getEventCount()
		l.stop, l.textTail = nil, nil
	}
	return nil
}
