package history

import (
	"hash/maphash"
	"slices"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// content identifies an event: a token, or doneContent.
type content int64

const doneContent content = -1

func getContent(entry *wire.Entry) content {
	if entry.Kind == wire.EntryDone {
		return doneContent
	}
	return content(entry.Token)
}

// listContents returns the events among the encoded entries.
func listContents(entries []byte) (contents []content) {
	for _, entry := range DecodeEntries(entries) {
		if entry.IsEvent() {
			contents = append(contents, getContent(&entry))
		}
	}
	return contents
}

var prefixSeed = maphash.MakeSeed()

// loggedEvent is an event with its position.
type loggedEvent struct {
	content content
	// end is the length of the log, and contextTokens that of the context, after the event.
	end, contextTokens int
	// earlierTokens is the part of the context that precedes the input of the event's turn.
	earlierTokens int
}

// logWrite is a part of the log of one epoch.
type logWrite struct {
	epoch  uint64
	offset int
	data   []byte
}

// replicaLog is the part of one session's log that one node has sent or received.
type replicaLog struct {
	data  []byte
	epoch uint64
	// pendingWrites follow a gap, because a frame can overtake one on another path.
	pendingWrites []logWrite
	// verifiedEvents counts the events that have been compared with the released ones.
	verifiedEvents int

	// The remaining fields describe data[:decodedSize].
	decodedSize   int
	events        []loggedEvent
	earlierTokens int
	// prefixHashes[i] identifies the first i+1 tokens of the context.
	prefixHashes []uint64
	// checksumEnds[i] is the length of the log after the checksum of block i.
	checksumEnds []int
}

// writeAt stores bytes of the log of epoch, once all earlier bytes are there.
func (l *replicaLog) writeAt(epoch uint64, offset int, data []byte) {
	l.epoch = max(l.epoch, epoch)
	if offset < 0 {
		return
	}
	l.pendingWrites = append(l.pendingWrites, logWrite{epoch, offset, data})
	for {
		index := slices.IndexFunc(l.pendingWrites, func(write logWrite) bool { return write.epoch == epoch && write.offset <= len(l.data) })
		if index < 0 {
			return
		}
		l.storeBytes(epoch, l.pendingWrites[index].offset, l.pendingWrites[index].data)
		l.pendingWrites = slices.Delete(l.pendingWrites, index, index+1)
	}
}

// storeBytes requires offset <= len(l.data). Where the logs of two epochs differ, the
// later one replaces the earlier.
func (l *replicaLog) storeBytes(epoch uint64, offset int, data []byte) {
	overlap := min(len(l.data)-offset, len(data))
	if slices.Equal(l.data[offset:][:overlap], data[:overlap]) {
		l.data = append(l.data, data[overlap:]...)
	} else if epoch == l.epoch {
		*l = replicaLog{data: append(l.data[:offset], data...), epoch: epoch, pendingWrites: l.pendingWrites}
	}
	for wire.HasWholeEntry(l.data[l.decodedSize:]) {
		var entry wire.Entry
		rest, err := entry.Decode(l.data[l.decodedSize:])
		if err != nil {
			return
		}
		l.decodedSize = len(l.data) - len(rest)
		l.indexEntry(&entry)
	}
}

func (l *replicaLog) indexEntry(entry *wire.Entry) {
	switch entry.Kind {
	case wire.EntryTurn:
		l.earlierTokens = min(entry.Turn.Context.Keep, len(l.prefixHashes))
		l.prefixHashes = l.prefixHashes[:l.earlierTokens]
		l.checksumEnds = l.checksumEnds[:min(len(l.checksumEnds), l.earlierTokens/fake.TokensPerBlock)]
		for _, token := range wire.DecodeTokens(nil, entry.Turn.Context.Suffix) {
			l.appendToken(token)
		}
	case wire.EntryToken:
		l.appendToken(entry.Token)
	case wire.EntryChecksums:
		for range len(entry.Checksums) / wire.ChecksumSize {
			l.checksumEnds = append(l.checksumEnds, l.decodedSize)
		}
	}
	if entry.IsEvent() {
		l.events = append(l.events, loggedEvent{getContent(entry), l.decodedSize, len(l.prefixHashes), l.earlierTokens})
	}
}

func (l *replicaLog) appendToken(token uint32) {
	previous := l.getPrefixHash(len(l.prefixHashes))
	l.prefixHashes = append(l.prefixHashes, maphash.Comparable(prefixSeed, [2]uint64{previous, uint64(token)}))
}

// getPrefixHash identifies the first tokenCount tokens. It returns 0 if the context is shorter.
func (l *replicaLog) getPrefixHash(tokenCount int) uint64 {
	if tokenCount == 0 || tokenCount > len(l.prefixHashes) {
		return 0
	}
	return l.prefixHashes[tokenCount-1]
}

// countBlocksBefore returns the number of blocks that existed when the log had length bytes.
func (l *replicaLog) countBlocksBefore(length int) int {
	count, _ := slices.BinarySearch(l.checksumEnds, length+1)
	return count
}
