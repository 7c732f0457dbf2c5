// Package sessionlog holds the irreplaceable part of a session: a sequence of encoded
// wire.Entry values, and the indexes that are derived from it.
package sessionlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/buffer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// SizeLimit leaves space in a log for one more token and a done event.
const SizeLimit = wire.MaxLogSize - 1<<20

// A slice that grows by n elements at once gets n/spareDivisor more, so that the next tokens
// do not copy it again. As with append, it also gets 1/growthDivisor of its former length.
const spareDivisor, growthDivisor = 16, 4

// Log is one node's copy of a session's log. The zero value is empty.
type Log struct {
	// The first length bytes of segments and tail are whole entries. The rest of tail is the start
	// of one that is in transit.
	segments []segment
	tail     segment
	length   int
	// revision identifies the entries from a Fork until their next change, and is otherwise nil.
	// baseRevision is that from which the log was forked.
	revision, baseRevision *byte
	// sharesIndexes reports that a fork, or its base, may be reading segments, turns, erasures, restartPoints and boundaries.
	sharesIndexes bool

	// eventOffsets[i] is the offset of the event with ID i+1.
	eventOffsets []uint32
	turns        []Turn
	// The context has nothing of the turns from usedCount on, which are erased.
	usedCount int
	// erasures holds the Index of each erased turn, in the order of the log.
	erasures []int32
	// restartPoints is sorted by each of its fields.
	restartPoints []restartPoint
	boundaries    []Boundary
	// tokens is the context of the last turn. The first sharedTokens elements of its array
	// are never overwritten, because an engine or a fork may be reading them.
	tokens       []uint32
	sharedTokens int
	// nextTokens is nil, or the start of the context of the turn that is in transit.
	nextTokens []uint32
	// unchangedTokens is the least length of tokens since TakeUnchangedTokens.
	unchangedTokens int
	// checksums are those of the leading blocks of tokens.
	checksums      []uint64
	tokensPerBlock int

	model     string
	cacheSalt wire.CacheSalt
	isLogOnly bool
	// features, minTokens, stop and idleTimeout are those of the last turn.
	features    engine.Features
	hasImages   bool
	minTokens   int
	stop        []string
	idleTimeout time.Duration
	// storedCount counts the stored turns that are not erased.
	storedCount  int
	requestsSize int
	faults       faultIndex
}

// Turn is the index of one turn.
type Turn struct {
	Index         int
	After, DoneID uint64 // see wire.TurnInfo
	Digest        uint64
	Fingerprint   uint64
	MaxTokens     int
	InputTokens   int
	// OutputStart is the length of the context before the turn's first token.
	OutputStart int
	// CachedTokens is valid once HasStarted is set.
	CachedTokens int
	HasStarted   bool
	IsErased     bool
	HasSource    bool
	IsReserved   bool
	Lifetime     wire.Lifetime
	Tier         wire.Tier
	// The turn's entry is at [offset, End) in the log.
	offset, End int
	// settledTokens is the result of Log.countSettledTokens before the first token.
	settledTokens int
	// keptTokens is the Keep of wire.Turn.Context, and formerUsedCount the Log.usedCount before the turn.
	keptTokens, formerUsedCount int32
	// patches has an element for each patchedField.
	patches [2]patchIndex
}

// New returns an empty log for an engine with tokensPerBlock.
func New(tokensPerBlock int) Log { return Log{tokensPerBlock: tokensPerBlock} }

// AppendEntry adds an entry that this node has made.
func (l *Log) AppendEntry(entry *wire.Entry) {
	if l.length != l.GetReceivedLength() {
		panic(fmt.Sprintf("append to a log of %d bytes whose last whole entry ends at %d", l.GetReceivedLength(), l.length))
	}
	l.unshareIndexes()
	l.appendBytes(entry.Encode(l.readSegment(l.length)), 0) // It is encoded in place if it fits.
	if err := l.indexEntry(entry, l.GetReceivedLength()); err != nil {
		panic(err)
	}
}

// WriteAt adds the bytes of data that follow the log's end, if data starts at offset.
// It ignores data after a gap. After an error, the log ends before the invalid entry.
func (l *Log) WriteAt(offset int, data []byte) error {
	overlap := l.GetReceivedLength() - offset
	if offset < 0 || overlap < 0 || overlap >= len(data) {
		return nil
	}
	if offset+len(data) > wire.MaxLogSize {
		return fmt.Errorf("log of %d bytes exceeds %d: %w", offset+len(data), wire.MaxLogSize, wire.ErrMalformed)
	}
	l.unshareIndexes()
	data = data[overlap:]
	partialEntry := l.readSegment(l.length)
	entrySize := min(wire.PeekEntrySize(partialEntry), wire.MaxLogSize)
	missingSize := min(max(entrySize-len(partialEntry), 0), len(data))
	// That entry is indexed first, so that the following ones cannot move it to another segment.
	l.appendBytes(data[:missingSize], entrySize)
	if err := l.indexNewEntries(); err != nil {
		return err
	}
	l.appendBytes(data[missingSize:], 0)
	if err := l.indexNewEntries(); err != nil {
		return err
	}
	// A context that needs a new array is decoded as it arrives.
	if context, inputCount := wire.PeekContext(l.readSegment(l.length)); context.Keep <= len(l.tokens) && context.Keep+inputCount > cap(l.tokens) {
		l.decodeNextTokens(context, inputCount)
	}
	return nil
}

// decodeNextTokens extends l.nextTokens to the end of context, whose whole Suffix has inputCount tokens.
func (l *Log) decodeNextTokens(context wire.Patch, inputCount int) {
	if l.nextTokens == nil {
		l.nextTokens = l.tokens[:context.Keep]
	}
	if tokenCount := context.Keep + inputCount; tokenCount > cap(l.nextTokens) {
		l.nextTokens = buffer.CopyWithCapacity(l.nextTokens, tokenCount+context.Keep/growthDivisor+inputCount/spareDivisor)
	}
	l.nextTokens = wire.DecodeTokens(l.nextTokens, context.Suffix[(len(l.nextTokens)-context.Keep)*wire.TokenSize:])
}

func (l *Log) indexNewEntries() error {
	var entry wire.Entry
	for data := l.readSegment(l.length); wire.HasWholeEntry(data); data = l.readSegment(l.length) {
		rest, err := entry.Decode(data)
		if err == nil {
			err = l.indexEntry(&entry, l.length+len(data)-len(rest))
		}
		if err != nil {
			l.truncateBytes(l.length)
			return err
		}
	}
	return nil
}

// isValidNext reports whether entry may follow the log's last entry.
func (l *Log) isValidNext(entry *wire.Entry) bool {
	switch entry.Kind {
	case wire.EntryTurn:
		return !l.IsRunning() && entry.Turn.Context.Keep <= len(l.tokens) && entry.Turn.MaxTokens > 0 && entry.Turn.MaxTokens <= wire.MaxLogSize
	case wire.EntryToken:
		return l.IsRunning() && l.CountOutputTokens() < l.GetLastTurn().MaxTokens
	case wire.EntryDone, wire.EntryCached, wire.EntryFault:
		return l.IsRunning()
	case wire.EntryChecksums:
		return len(l.checksums)+len(entry.Checksums)/wire.ChecksumSize <= len(l.tokens)/l.tokensPerBlock
	case wire.EntryErase:
		return entry.TurnIndex < len(l.turns) && l.turns[entry.TurnIndex].DoneID != 0 && !l.turns[entry.TurnIndex].IsErased
	case wire.EntryStore:
		return l.isValidStoreEntry(entry.Store)
	}
	return true
}

// indexEntry updates the derived fields for the entry at [l.length, end).
func (l *Log) indexEntry(entry *wire.Entry, end int) error {
	if !l.isValidNext(entry) {
		return fmt.Errorf("entry of kind %d is out of order at log offset %d: %w", entry.Kind, l.length, wire.ErrMalformed)
	}
	if entry.IsEvent() {
		l.eventOffsets = append(l.eventOffsets, uint32(l.length))
	}
	switch entry.Kind {
	case wire.EntryTurn:
		l.indexTurn(entry.Turn, end)
	case wire.EntryToken:
		l.tokens = append(l.tokens, entry.Token)
	case wire.EntryDone:
		l.GetLastTurn().DoneID = l.CountEvents()
	case wire.EntryChecksums:
		l.checksums = slices.Grow(l.checksums, len(entry.Checksums)/wire.ChecksumSize)
		for rest := entry.Checksums; len(rest) >= wire.ChecksumSize; rest = rest[wire.ChecksumSize:] {
			l.checksums = append(l.checksums, binary.LittleEndian.Uint64(rest))
		}
	case wire.EntryCached:
		l.GetLastTurn().CachedTokens = entry.CachedTokens
		l.GetLastTurn().HasStarted = true
	case wire.EntryFault:
		l.indexFault(entry, end)
	case wire.EntryErase:
		l.indexErasure(&l.turns[entry.TurnIndex])
	}
	l.indexBoundary(entry, end)
	l.length, l.revision = end, nil
	return nil
}

func (l *Log) indexTurn(request *wire.Turn, end int) {
	settledTokens := min(l.countSettledTokens(), request.Context.Keep)
	if l.IsInStore() && len(l.checksums) == 0 {
		settledTokens = 0 // A restored context has had no blocks, so it is protected like new input.
	}
	l.truncateContext(request.Context.Keep)
	if l.HasOtherFingerprint(request.Fingerprint) {
		l.checksums = nil
		l.removeRestartPoints(0)
	}
	l.addRestartPoint()
	l.decodeNextTokens(request.Context, len(request.Context.Suffix)/wire.TokenSize)
	l.tokens, l.nextTokens = l.nextTokens, nil
	l.turns = append(l.turns, Turn{
		Index: len(l.turns), After: l.CountEvents(), Digest: request.Digest, Fingerprint: request.Fingerprint, Lifetime: request.Lifetime,
		MaxTokens: request.MaxTokens, IsReserved: request.IsReserved, Tier: request.Tier, InputTokens: request.InputTokens, OutputStart: len(l.tokens),
		HasSource: request.Source.Keep+len(request.Source.Suffix) > 0,
		offset:    l.length, End: end, settledTokens: settledTokens,
		keptTokens: int32(request.Context.Keep), formerUsedCount: int32(l.usedCount), patches: l.indexPatches(request),
	})
	l.usedCount = len(l.turns)
	l.faults = faultIndex{probationEnd: len(l.tokens) + probationTokens}
	l.model = request.Model
	if len(l.turns) == 1 {
		l.cacheSalt, l.isLogOnly = request.CacheSalt, request.IsLogOnly
	}
	l.stop, l.idleTimeout = request.Stop, request.IdleTimeout
	l.features, l.minTokens, l.hasImages = request.Features, request.MinTokens, request.HasImages
	l.requestsSize += end - l.length
	l.addStoredCount(l.GetLastTurn(), 1)
}

func (l *Log) addStoredCount(turn *Turn, change int) {
	if turn.Lifetime.IsStored() {
		l.storedCount += change
	}
}

// GetIdleTimeout returns the wire.Turn.IdleTimeout of the last turn.
func (l *Log) GetIdleTimeout() time.Duration { return l.idleTimeout }

// GetFeatures returns the wire.Turn.Features of the last turn.
func (l *Log) GetFeatures() engine.Features { return l.features }

// GetMinTokens returns the wire.Turn.MinTokens of the last turn.
func (l *Log) GetMinTokens() int { return l.minTokens }

// GetCacheSalt returns the wire.Turn.CacheSalt of the first turn.
func (l *Log) GetCacheSalt() wire.CacheSalt { return l.cacheSalt }

// HasImages returns the wire.Turn.HasImages of the last turn.
func (l *Log) HasImages() bool { return l.hasImages }

// IsLogOnly returns the wire.Turn.IsLogOnly of the first turn.
func (l *Log) IsLogOnly() bool { return l.isLogOnly }

// HasOtherFingerprint reports whether the last turn's wire.Turn.Fingerprint differs from fingerprint.
func (l *Log) HasOtherFingerprint(fingerprint uint64) bool {
	return len(l.turns) > 0 && l.GetLastTurn().Fingerprint != fingerprint
}

// indexErasure also shortens the context by what only deleted stored turns use. The
// context of an ephemeral turn stays, as a cache.
func (l *Log) indexErasure(erased *Turn) {
	erased.IsErased = true
	l.erasures = append(l.erasures, int32(erased.Index))
	l.addStoredCount(erased, -1)
	for l.usedCount > 0 { // All erasures together visit each turn once.
		turn := &l.turns[l.usedCount-1]
		if !turn.IsErased || turn.Lifetime == wire.LifetimeEphemeral {
			return
		}
		l.truncateContext(int(turn.keptTokens))
		l.usedCount = int(turn.formerUsedCount)
	}
}

func (l *Log) truncateContext(tokenCount int) {
	if tokenCount >= len(l.tokens) {
		return
	}
	l.tokens = l.tokens[:tokenCount]
	if tokenCount < l.sharedTokens {
		l.tokens = slices.Clone(l.tokens)
		l.sharedTokens = 0
	}
	l.removeRestartPoints(tokenCount)
	l.unchangedTokens = min(l.unchangedTokens, tokenCount)
	l.checksums = l.checksums[:min(len(l.checksums), tokenCount/l.tokensPerBlock)]
}

// TakeUnchangedTokens returns how many tokens of the context are the same as at the last call.
func (l *Log) TakeUnchangedTokens() int {
	count := l.unchangedTokens
	l.unchangedTokens = len(l.tokens)
	return count
}

// decodeEntry decodes the indexed entry at offset, and returns its end.
func (l *Log) decodeEntry(entry *wire.Entry, offset int) int {
	data := l.readSegment(offset)
	rest, err := entry.Decode(data)
	if err != nil {
		panic(fmt.Sprintf("indexed entry at log offset %d: %v", offset, err))
	}
	return offset + len(data) - len(rest)
}
