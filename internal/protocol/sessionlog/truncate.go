package sessionlog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// restartPoint is the start of a turn from which the log can be indexed again, because no later
// entry has removed the tokens and checksums that the turn keeps. The first turn always has one.
type restartPoint struct {
	turnIndex, tokenCount, checksumCount, erasureCount int32
}

// addRestartPoint precedes the next turn, once the context has only what that turn keeps.
func (l *Log) addRestartPoint() {
	l.restartPoints = append(l.restartPoints, restartPoint{int32(len(l.turns)), int32(len(l.tokens)), int32(len(l.checksums)), int32(len(l.erasures))})
}

// removeRestartPoints removes those that need more than tokenCount tokens.
func (l *Log) removeRestartPoints(tokenCount int) {
	points := l.restartPoints
	l.restartPoints = points[:sort.Search(len(points), func(index int) bool { return int(points[index].tokenCount) > tokenCount })]
}

// Truncate removes every entry that ends after length. Its cost is that of the removed entries if they
// are only tokens. Otherwise it is that of the last remaining turn, and of the earlier ones whose
// context the removed entries have cut.
func (l *Log) Truncate(length int) {
	if length >= l.length {
		l.truncateBytes(length)
		return
	}
	l.unshareIndexes()
	if l.removeTokensFrom(length) {
		return
	}
	pointCount := sort.Search(len(l.restartPoints), func(index int) bool { return l.turns[l.restartPoints[index].turnIndex].End > length })
	keptCount := 0
	if pointCount > 0 {
		keptCount = min(int(l.restartPoints[pointCount-1].tokenCount), l.unchangedTokens)
	}
	laterUnchanged := slices.Clone(l.tokens[keptCount:l.unchangedTokens])
	if pointCount > 0 {
		l.restartIndex(pointCount - 1)
		l.truncateBytes(length)
	} else {
		l.truncateBytes(length)
		*l = Log{segments: l.segments, tail: l.tail, tokensPerBlock: l.tokensPerBlock}
	}
	if err := l.indexNewEntries(); err != nil {
		panic(fmt.Sprintf("prefix of %d bytes of a valid log: %v", length, err))
	}
	l.truncateBytes(l.length)
	l.unchangedTokens = keptCount + CountCommonPrefix(laterUnchanged, l.tokens[keptCount:])
}

// restartIndex makes the entry of the turn of l.restartPoints[pointIndex] the last indexed one.
func (l *Log) restartIndex(pointIndex int) {
	point := l.restartPoints[pointIndex]
	first := l.turns[point.turnIndex]
	for _, index := range l.erasures[point.erasureCount:] {
		l.turns[index].IsErased = false
		l.addStoredCount(&l.turns[index], 1)
	}
	for index := first.Index; index < len(l.turns); index++ {
		l.requestsSize -= l.turns[index].End - l.turns[index].offset
		l.addStoredCount(&l.turns[index], -1)
	}
	l.truncateContext(int(point.tokenCount))
	l.turns, l.erasures, l.restartPoints = l.turns[:first.Index], l.erasures[:point.erasureCount], l.restartPoints[:pointIndex]
	l.eventOffsets, l.checksums, l.nextTokens = l.eventOffsets[:first.After], l.checksums[:point.checksumCount], nil
	l.length, l.usedCount = first.offset, int(first.formerUsedCount)
	l.indexTurn(l.ReadRequest(&first), first.End)
	l.GetLastTurn().settledTokens = first.settledTokens // It depends on the context before the turn.
	l.length = first.End
	l.removeBoundaries(first.End)
}

// removeTokensFrom truncates the log if only tokens and checksums of the running turn
// follow length, and reports whether it did.
func (l *Log) removeTokensFrom(length int) bool {
	if !l.IsRunning() || length < l.GetLastTurn().End {
		return false
	}
	eventCount := int(l.CountEventsBefore(length))
	offset := l.GetLastTurn().End
	if eventCount > 0 {
		offset = max(offset, int(l.eventOffsets[eventCount-1]))
	}
	var entry wire.Entry
	for offset < length {
		offset = l.decodeEntry(&entry, offset)
	}
	if offset != length {
		return false
	}
	checksumCount := len(l.checksums)
	for offset < l.length {
		offset = l.decodeEntry(&entry, offset)
		if entry.Kind == wire.EntryChecksums {
			checksumCount -= len(entry.Checksums) / wire.ChecksumSize
		} else if entry.Kind != wire.EntryToken {
			return false
		}
	}
	l.checksums = l.checksums[:checksumCount]
	l.truncateContext(len(l.tokens) - (len(l.eventOffsets) - eventCount))
	l.eventOffsets = l.eventOffsets[:eventCount]
	l.truncateBytes(length)
	l.length = length
	return true
}
