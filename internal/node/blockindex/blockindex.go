// Package blockindex maps the blocks of a node's sessions to stored blocks. Blocks are
// addressed by wire.BlockKey, so sessions with a common prefix share them, and a block
// lives exactly as long as some session's List refers to it.
package blockindex

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// List is the leading blocks of one session's context. The zero value is empty.
type List struct {
	// spans has more than one element only if the context branches from another.
	spans    []span
	length   int
	isPinned bool
	// prefix and frontier cache the results of CountHeld and FindFrontier.
	prefix, frontier cursor
	// groupCount is the argument of NewList, or nil.
	groupCount *int
	salt       wire.CacheSalt
}

// SetSalt makes the empty list l share blocks only with lists that have the same salt.
func (l *List) SetSalt(salt wire.CacheSalt) { l.salt = salt }

// NewList returns an empty List whose distinct blocks are counted in *groupCount. Lists that can
// share blocks must have the same groupCount.
func NewList(groupCount *int) List { return List{groupCount: groupCount} }

// cursor states that the blocks in [start, end) were held while Index.dropCount was dropCount.
type cursor struct{ start, end, dropCount int }

// Len returns the number of blocks in the list, held or not.
func (l *List) Len() int { return l.length }

// findBlock returns the chain with the block at index, and the block's offset in it.
func (l *List) findBlock(index int) (c *chain, offset int) {
	c = l.spans[sort.Search(len(l.spans)-1, func(spanIndex int) bool { return index < l.spans[spanIndex].end })].chain
	return c, index - c.start
}

// SharesBlock reports whether l and other have the same block at index.
func (l *List) SharesBlock(other *List, index int) bool {
	if index >= min(l.length, other.length) {
		return false
	}
	own, _ := l.findBlock(index)
	others, _ := other.findBlock(index)
	return own == others
}

// AppendHandles appends the handles of the first count blocks.
func (l *List) AppendHandles(handles []blockstore.Handle, count int) []blockstore.Handle {
	for _, s := range l.spans {
		if s.start < count {
			handles = append(handles, s.handles[:min(s.end, count)-s.start]...)
		}
	}
	return handles
}

// Totals counts distinct blocks.
type Totals struct {
	// Listed blocks are in some List, Pinned ones in a pinned List, and Held ones are stored.
	Listed, Pinned, Held int
	// Repeated counts a block once for each pinned List beyond its first, up to the limit of SetMaxRepeatCount.
	Repeated int
}

// Index is not safe for concurrent use.
type Index struct {
	tokensPerBlock int
	release        func(blockstore.Handle)
	// chains finds each chain by its first key.
	chains map[wire.BlockKey]*chain
	totals Totals
	// maxRepeatCount limits one block's part of Totals.Repeated.
	maxRepeatCount int
	// ungroupedCount is the groupCount of the lists without one.
	ungroupedCount int
	// dropCount counts the calls of DropBlock, each of which invalidates all cursors.
	dropCount int
	// shareCounts counts the uses of a handle that ShareBlock has added. They have no reference of their own.
	shareCounts map[blockstore.Handle]int
	hashInput   []byte
}

// New returns an empty Index, which calls release for each block that it no longer holds.
func New(tokensPerBlock int, release func(blockstore.Handle)) *Index {
	hashInput := make([]byte, len(wire.BlockKey{})+tokensPerBlock*wire.TokenSize)
	return &Index{tokensPerBlock: tokensPerBlock, release: release, chains: map[wire.BlockKey]*chain{}, shareCounts: map[blockstore.Handle]int{}, hashInput: hashInput}
}

// ComputeRootKey returns the start of a key chain. Blocks with different roots are never shared.
func ComputeRootKey(tenant, model, fingerprint string) wire.BlockKey {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", tenant, model, fingerprint))
	return wire.BlockKey(digest[:])
}

// ComputeCacheScope returns an engine.Sequence.CacheScope.
func ComputeCacheScope(tenant, model, fingerprint string, salt wire.CacheSalt) string {
	return fmt.Sprintf("%x", salt.ToggleKey(ComputeRootKey(tenant, model, fingerprint)))
}

// SetMaxRepeatCount limits how often one block counts in Totals.Repeated. The default is 0.
func (x *Index) SetMaxRepeatCount(count int) {
	if count == x.maxRepeatCount {
		return
	}
	x.maxRepeatCount, x.totals.Pinned, x.totals.Repeated = count, 0, 0
	for _, c := range x.chains {
		x.addPinned(c, 1)
	}
}

// GetTotals returns the numbers of distinct blocks.
func (x *Index) GetTotals() Totals { return x.totals }

// ExtendList adds the remaining whole blocks of tokens, the context of list. root is
// needed only if list is empty.
func (x *Index) ExtendList(list *List, root wire.BlockKey, tokens []uint32) {
	key := root
	if list.length > 0 {
		key = x.GetHeaderKey(list, list.length-1)
	}
	for blockCount := len(tokens) / x.tokensPerBlock; list.length < blockCount; {
		listedCount := x.totals.Listed
		key = x.computeKey(key, tokens, list.length)
		x.AppendKey(list, list.salt.ToggleKey(key))
		if x.totals.Listed > listedCount && list.length < blockCount {
			x.extendUnshared(list, key, tokens)
		}
	}
}

// extendUnshared is ExtendList for a list that ends with key, which no other list has.
func (x *Index) extendUnshared(list *List, key wire.BlockKey, tokens []uint32) {
	c := list.spans[len(list.spans)-1].chain
	addedCount := len(tokens)/x.tokensPerBlock - list.length
	if len(c.entries)+addedCount > cap(c.entries) {
		// The capacity of tokens covers the later slices of a long context, and its next blocks.
		capacity := cap(tokens)/x.tokensPerBlock - c.start
		c.entries = append(make([]entry, 0, capacity), c.entries...)
		c.handles = append(make([]blockstore.Handle, 0, capacity), c.handles...)
	}
	for range addedCount {
		key = x.computeKey(key, tokens, list.length)
		x.appendEntry(c, list.salt.ToggleKey(key))
		list.length++
	}
	x.moveEnd(list)
}

// computeKey returns the key of the block at index of tokens, which follows previous.
func (x *Index) computeKey(previous wire.BlockKey, tokens []uint32, index int) wire.BlockKey {
	input := x.hashInput[:0]
	input = append(input, previous[:]...)
	for _, token := range tokens[index*x.tokensPerBlock:][:x.tokensPerBlock] {
		input = binary.LittleEndian.AppendUint32(input, token)
	}
	digest := sha256.Sum256(input)
	return wire.BlockKey(digest[:])
}

// AppendKey adds one block to list. key must follow the list's last key.
func (x *Index) AppendKey(list *List, key wire.BlockKey) {
	c := x.selectChain(list, key)
	if c.start+len(c.entries) == list.length {
		x.appendEntry(c, key)
	}
	list.length++
	if c.start < list.length-1 {
		x.moveEnd(list)
		return
	}
	added := span{c, list.length}
	x.addSpan(added, list.isPinned)
	list.spans = append(list.spans, added)
}

// selectChain returns the chain that has key after the blocks of list, or else one that ends before it.
func (x *Index) selectChain(list *List, key wire.BlockKey) *chain {
	if list.length > 0 {
		last := list.spans[len(list.spans)-1]
		following := last.entries[last.end-last.start:]
		if len(following) > 0 && following[0].key == key {
			return last.chain
		}
		// A chain can branch off only where another span ends, which saves most map lookups.
		if len(following) == 0 && (last.getLastEntry().endCount == 1 || x.chains[key] == nil) {
			return last.chain
		}
	}
	if x.chains[key] == nil {
		x.chains[key] = &chain{start: list.length, groupCount: cmp.Or(list.groupCount, &x.ungroupedCount)}
	}
	return x.chains[key]
}

// moveEnd makes the last span of list end at list.length.
func (x *Index) moveEnd(list *List) {
	last := &list.spans[len(list.spans)-1]
	x.addSpan(span{last.chain, list.length}, list.isPinned)
	x.removeSpan(*last, list.isPinned)
	last.end = list.length
}

// TruncateList shortens list to at most count blocks, and frees those that no other list has.
func (x *Index) TruncateList(list *List, count int) {
	if count >= list.length {
		return
	}
	for last := len(list.spans) - 1; last >= 0 && list.spans[last].start >= count; last-- {
		x.removeSpan(list.spans[last], list.isPinned)
		list.spans = slices.Delete(list.spans, last, last+1)
	}
	list.length = count
	if count > 0 {
		x.moveEnd(list)
	}
	list.prefix.end = min(list.prefix.end, count)
	list.frontier = cursor{}
}

// TakeBlocks moves all blocks of list to a new List, which is not pinned.
func (x *Index) TakeBlocks(list *List) List {
	taken := *list
	*list = List{isPinned: list.isPinned, groupCount: list.groupCount}
	x.SetPinned(&taken, false)
	return taken
}

// SetPinned selects whether the blocks of list count as Totals.Pinned.
func (x *Index) SetPinned(list *List, isPinned bool) {
	if list.isPinned == isPinned {
		return
	}
	list.isPinned = isPinned
	for _, s := range list.spans {
		if isPinned {
			x.pinSpan(s)
		} else {
			x.unpinSpan(s)
		}
	}
}

// GetKey returns the key under which the block at index is stored.
func (x *Index) GetKey(list *List, index int) wire.BlockKey {
	c, offset := list.findBlock(index)
	return c.entries[offset].key
}

// GetHeaderKey returns the wire.BlockHeader.Key of the block at index.
func (x *Index) GetHeaderKey(list *List, index int) wire.BlockKey {
	return list.salt.ToggleKey(x.GetKey(list, index))
}

// HasKey reports whether list has a block with the wire.BlockHeader.Key key at index.
func (x *Index) HasKey(list *List, index int, key wire.BlockKey) bool {
	return index < list.length && x.GetHeaderKey(list, index) == key
}

// GetBlock returns the block at index. Its handle is 0 if it is absent or beyond the list.
func (x *Index) GetBlock(list *List, index int) blockstore.Block {
	if index >= list.length {
		return blockstore.Block{}
	}
	c, offset := list.findBlock(index)
	return blockstore.Block{Handle: c.handles[offset], Checksum: c.entries[offset].checksum}
}

// StoreBlock takes over the reference to block. It keeps the block only if list lacks one at index.
func (x *Index) StoreBlock(list *List, index int, block blockstore.Block) {
	if index >= list.length || x.GetBlock(list, index).Handle != 0 {
		x.release(block.Handle)
		return
	}
	c, offset := list.findBlock(index)
	c.handles[offset] = block.Handle
	c.entries[offset].checksum = block.Checksum
	x.totals.Held++
}

// DiscardBlocks drops the references to blocks that no list needs.
func (x *Index) DiscardBlocks(blocks ...blockstore.Block) {
	for _, block := range blocks {
		x.release(block.Handle)
	}
}

// DropBlock makes a damaged block absent from every list that has it.
func (x *Index) DropBlock(list *List, index int) {
	if index < list.length {
		c, offset := list.findBlock(index)
		x.releaseBlock(&c.handles[offset])
		x.dropCount++
	}
}

// CountHeld returns the index of the first absent block of list.
func (x *Index) CountHeld(list *List) int { return x.advanceCursor(list, &list.prefix, 0) }

// FindFrontier returns the index of the first absent block from start on.
func (x *Index) FindFrontier(list *List, start int) int {
	if heldCount := x.CountHeld(list); heldCount >= start {
		return heldCount
	}
	return x.advanceCursor(list, &list.frontier, start)
}

func (x *Index) advanceCursor(list *List, held *cursor, start int) int {
	if held.start != start || held.dropCount != x.dropCount {
		*held = cursor{start, start, x.dropCount}
	}
	for ; held.end < list.length; held.end++ {
		if c, offset := list.findBlock(held.end); c.handles[offset] == 0 {
			break
		}
	}
	return held.end
}

// ClaimRange finds the first run of at most maxCount blocks in [from, to) that are absent
// and have no pending request, for any list, and marks them with ticket.
func (x *Index) ClaimRange(list *List, from, to, maxCount int, ticket uint64, isPending func(ticket uint64) bool) (first, count int) {
	var pendingTicket uint64
	for index := from; index < min(to, list.length) && count < maxCount; index++ {
		c, offset := list.findBlock(index)
		e, isAbsent := &c.entries[offset], c.handles[offset] == 0
		if isAbsent && e.ticket != 0 && e.ticket != pendingTicket && isPending(e.ticket) {
			pendingTicket = e.ticket
		}
		isRequested := e.ticket != 0 && e.ticket == pendingTicket
		if isAbsent && !isRequested {
			e.ticket = ticket
			first = index - count
			count++
		} else if count > 0 {
			break
		}
	}
	return first, count
}

// Prefetch loads what CountHeld will touch into the CPU's cache.
func (l *List) Prefetch() { prefetch.LoadEnd(l.spans) }
