package blockindex

import (
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// entry is one key to which a List refers.
type entry struct {
	key      wire.BlockKey
	checksum uint64
	// ticket is that of the latest request for the block.
	ticket uint64
	// endCount counts the spans that end with the entry.
	endCount int32
}

// chain is a run of consecutive blocks. A List that has one of them has all earlier ones, so only
// the ends of the lists are counted, and pinning a list visits no block.
type chain struct {
	// start is the index that entries[0] has in its lists.
	start   int
	entries []entry
	// handles parallels entries, with 0 for an absent block.
	handles []blockstore.Handle
	// pinnedLengths holds the sorted lengths of the spans of pinned lists.
	pinnedLengths []int
	// groupCount is that of the chain's lists.
	groupCount *int
	// chargedEnds holds the sorted ends of the spans of all Charges.
	chargedEnds []int
}

// span is the part of a List from chain.start to end, which is never empty.
type span struct {
	*chain
	end int
}

func (s span) getLastEntry() *entry { return &s.entries[s.end-s.start-1] }

func (x *Index) appendEntry(c *chain, key wire.BlockKey) {
	c.entries = append(c.entries, entry{key: key})
	c.handles = append(c.handles, 0)
	x.totals.Listed++
	*c.groupCount++
}

func (x *Index) addSpan(s span, isPinned bool) {
	s.getLastEntry().endCount++
	if isPinned {
		x.pinSpan(s)
	}
}

// removeSpan reverts addSpan, and frees the blocks that no other span has.
func (x *Index) removeSpan(s span, isPinned bool) {
	if isPinned {
		x.unpinSpan(s)
	}
	s.getLastEntry().endCount--
	length := len(s.entries)
	for ; length > 0 && s.entries[length-1].endCount == 0; length-- {
		x.releaseBlock(&s.handles[length-1])
		x.totals.Listed--
		*s.groupCount--
	}
	if pinnedLength := s.sumLongestPinned(1); length < pinnedLength {
		panic(fmt.Sprintf("chain of %d blocks has pinnedLength %d", length, pinnedLength))
	}
	if length == 0 {
		delete(x.chains, s.entries[0].key)
	}
	if length < len(s.entries) {
		s.entries = shortenSlice(s.entries, length)
		s.handles = shortenSlice(s.handles, length)
	}
}

// shortenSlice returns elements[:length], or a copy if most of the array would be unused.
func shortenSlice[T any](elements []T, length int) []T {
	if length < cap(elements)/2 {
		return append([]T(nil), elements[:length]...)
	}
	return elements[:length]
}

func (x *Index) pinSpan(s span) {
	x.addPinned(s.chain, -1)
	index, _ := slices.BinarySearch(s.pinnedLengths, s.end-s.start)
	s.pinnedLengths = slices.Insert(s.pinnedLengths, index, s.end-s.start)
	x.addPinned(s.chain, 1)
}

func (x *Index) unpinSpan(s span) {
	x.addPinned(s.chain, -1)
	index, _ := slices.BinarySearch(s.pinnedLengths, s.end-s.start)
	s.pinnedLengths = slices.Delete(s.pinnedLengths, index, index+1)
	x.addPinned(s.chain, 1)
}

func (x *Index) addPinned(c *chain, sign int) {
	distinctCount := c.sumLongestPinned(1)
	x.totals.Pinned += sign * distinctCount
	x.totals.Repeated += sign * (c.sumLongestPinned(1+x.maxRepeatCount) - distinctCount)
}

func (c *chain) sumLongestPinned(spanCount int) (sum int) {
	for _, length := range c.pinnedLengths[max(len(c.pinnedLengths)-spanCount, 0):] {
		sum += length
	}
	return sum
}

func (x *Index) releaseBlock(handle *blockstore.Handle) {
	switch shareCount := x.shareCounts[*handle]; {
	case shareCount > 1:
		x.shareCounts[*handle]--
	case shareCount == 1:
		delete(x.shareCounts, *handle)
	case *handle != 0:
		x.release(*handle)
		x.totals.Held--
	}
	*handle = 0
}
