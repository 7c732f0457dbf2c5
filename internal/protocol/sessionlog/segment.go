package sessionlog

import (
	"slices"
	"sort"

	"github.com/caldera-inference/tandem/internal/protocol/buffer"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
)

// maxSpareSize bounds the capacity of a segment beyond its first entries.
const maxSpareSize = 32 << 10

// segment holds the log's bytes from the offset start on. No entry spans two segments. A log grows
// by a further segment, so a whole entry is never copied or overwritten.
type segment struct {
	start int
	data  []byte
}

// readSegment returns the bytes from offset to the end of their segment.
func (l *Log) readSegment(offset int) []byte {
	found := &l.tail
	if offset < found.start {
		found = &l.segments[sort.Search(len(l.segments), func(index int) bool { return l.segments[index].start > offset })-1]
	}
	return found.data[offset-found.start:]
}

// appendBytes adds data to the tail, which first gets the capacity for reservedSize bytes after the
// last whole entry.
func (l *Log) appendBytes(data []byte, reservedSize int) {
	wholeSize := l.length - l.tail.start
	partialEntry := l.tail.data[wholeSize:]
	reservedSize = max(reservedSize, len(partialEntry)+len(data))
	if wholeSize+reservedSize > cap(l.tail.data) {
		if wholeSize > 0 {
			l.segments = append(l.segments, segment{l.tail.start, l.tail.data[:wholeSize]})
		}
		// The first bound keeps the unused capacity of all segments proportional to the log.
		spareSize := min(2*wholeSize, l.length/growthDivisor, maxSpareSize)
		l.tail = segment{l.length, buffer.CopyWithCapacity(partialEntry, reservedSize+spareSize)}
	}
	l.tail.data = append(l.tail.data, data...)
}

// truncateBytes removes the bytes from the offset length on, but no index.
func (l *Log) truncateBytes(length int) {
	if length >= l.GetReceivedLength() {
		return
	}
	for last := len(l.segments) - 1; length < l.tail.start; last-- {
		l.tail = l.segments[last]
		l.segments = slices.Delete(l.segments, last, last+1)
	}
	l.tail.data = slices.Clip(l.tail.data[:length-l.tail.start]) // A fork may be reading the rest.
	l.nextTokens, l.revision = nil, nil
}

// Prefetch loads what the next token will touch into the CPU's cache.
func (l *Log) Prefetch() {
	const entrySize = 16
	prefetch.LoadElements(l.tail.data[max(len(l.tail.data)-entrySize, 0):min(len(l.tail.data)+entrySize, cap(l.tail.data))])
	prefetch.LoadEnd(l.eventOffsets)
	prefetch.LoadEnd(l.tokens)
	prefetch.LoadElements(l.turns[max(len(l.turns)-1, 0):])
}
