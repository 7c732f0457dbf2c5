// Package blockindex maps the blocks of a node's sessions to stored blocks. Blocks are
// addressed by wire.BlockKey, so sessions with a common prefix share them, and a block
// lives exactly as long as some session's List refers to it.
package blockindex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// pageSize is the number of entries that are allocated together. A node has millions,
// and copying them to grow one slice would stall its streams.
const pageSize = 256

// entry is one key to which a List refers. The block itself may be absent.
type entry struct {
	key      wire.BlockKey
	checksum uint64
	// ticket is that of the latest request for the block.
	ticket uint64
	handle blockstore.Handle
	// referenceCount counts the lists that contain the entry, and pinCount the pinned ones.
	referenceCount, pinCount int32
	// next is the ID of one entry that follows this one in some list, or 0. branchCount
	// others are in Index.branches.
	next        uint32
	branchCount int32
}

// List is the leading blocks of one session's context. The zero value is empty.
type List struct {
	ids      []uint32
	isPinned bool
	// prefix and frontier cache the results of CountHeld and FindFrontier.
	prefix, frontier cursor
}

// cursor states that the blocks in [start, end) were held while Index.dropCount was dropCount.
type cursor struct{ start, end, dropCount int }

// Len returns the number of blocks in the list, held or not.
func (l *List) Len() int { return len(l.ids) }

// SharesBlock reports whether l and other have the same block at index.
func (l *List) SharesBlock(other *List, index int) bool {
	return index < min(len(l.ids), len(other.ids)) && l.ids[index] == other.ids[index]
}

// Totals counts distinct blocks.
type Totals struct {
	// Listed blocks are in some List, Pinned ones in a pinned List, and Held ones are stored.
	Listed, Pinned, Held int
}

// Index is not safe for concurrent use.
type Index struct {
	tokensPerBlock int
	release        func(blockstore.Handle)

	pages   []*[pageSize]entry
	freeIDs []uint32
	// branches finds the entries that no entry.next names. Lists form a tree with few
	// branches, so nearly every block is found without the cache miss of a map.
	branches map[wire.BlockKey]uint32
	// root precedes the first entry of every list.
	root   entry
	totals Totals
	// dropCount counts the calls of DropBlock, each of which invalidates all cursors.
	dropCount int
	hashInput []byte
}

// New returns an empty Index, which calls release for each block that it no longer holds.
func New(tokensPerBlock int, release func(blockstore.Handle)) *Index {
	return &Index{tokensPerBlock: tokensPerBlock, release: release, branches: map[wire.BlockKey]uint32{}}
}

// ComputeRootKey returns the start of a key chain. Blocks with different roots are never shared.
func ComputeRootKey(tenant, model, fingerprint string) wire.BlockKey {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", tenant, model, fingerprint))
	return wire.BlockKey(digest[:])
}

// GetTotals returns the numbers of distinct blocks.
func (x *Index) GetTotals() Totals { return x.totals }

func (x *Index) getEntry(id uint32) *entry { return &x.pages[id/pageSize][id%pageSize] }

// ExtendList adds the remaining whole blocks of tokens, the context of list. root is
// needed only if list is empty.
func (x *Index) ExtendList(list *List, root wire.BlockKey, tokens []uint32) {
	key := root
	if len(list.ids) > 0 {
		key = x.GetKey(list, len(list.ids)-1)
	}
	list.ids = slices.Grow(list.ids, max(len(tokens)/x.tokensPerBlock-len(list.ids), 0))
	for start := len(list.ids) * x.tokensPerBlock; start+x.tokensPerBlock <= len(tokens); start += x.tokensPerBlock {
		x.hashInput = append(x.hashInput[:0], key[:]...)
		for _, token := range tokens[start : start+x.tokensPerBlock] {
			x.hashInput = binary.LittleEndian.AppendUint32(x.hashInput, token)
		}
		digest := sha256.Sum256(x.hashInput)
		key = wire.BlockKey(digest[:])
		x.AppendKey(list, key)
	}
}

// AppendKey adds one block to list. key must follow the list's last key in its chain.
func (x *Index) AppendKey(list *List, key wire.BlockKey) {
	id := x.addReference(x.getParent(list, len(list.ids)), key)
	list.ids = append(list.ids, id)
	if list.isPinned {
		x.addPin(x.getEntry(id), 1)
	}
}

// getParent returns the entry before the one at index.
func (x *Index) getParent(list *List, index int) *entry {
	if index == 0 {
		return &x.root
	}
	return x.getEntry(list.ids[index-1])
}

func (x *Index) addReference(parent *entry, key wire.BlockKey) uint32 {
	var id uint32
	if parent.next != 0 && x.getEntry(parent.next).key == key {
		id = parent.next
	} else if parent.branchCount > 0 {
		id = x.branches[key]
	}
	if id == 0 {
		id = x.addEntry(parent, key)
	}
	x.getEntry(id).referenceCount++
	return id
}

func (x *Index) addEntry(parent *entry, key wire.BlockKey) uint32 {
	var id uint32
	if last := len(x.freeIDs) - 1; last >= 0 {
		id = x.freeIDs[last]
		x.freeIDs = x.freeIDs[:last]
	} else {
		id = uint32(x.totals.Listed + 1)
	}
	if int(id/pageSize) == len(x.pages) {
		x.pages = append(x.pages, new([pageSize]entry))
	}
	*x.getEntry(id) = entry{key: key}
	x.totals.Listed++
	if parent.next == 0 {
		parent.next = id
	} else {
		parent.branchCount++
		x.branches[key] = id
	}
	return id
}

func (x *Index) removeEntry(parent *entry, id uint32) {
	e := x.getEntry(id)
	x.releaseBlock(e)
	x.freeIDs = append(x.freeIDs, id)
	x.totals.Listed--
	if parent.next == id {
		parent.next = 0
	} else {
		parent.branchCount--
		delete(x.branches, e.key)
	}
}

func (x *Index) addPin(e *entry, change int32) {
	if e.pinCount == 0 || e.pinCount+change == 0 {
		x.totals.Pinned += int(change)
	}
	e.pinCount += change
	if e.pinCount < 0 || e.pinCount > e.referenceCount {
		panic(fmt.Sprintf("block %x has pinCount %d and referenceCount %d", e.key, e.pinCount, e.referenceCount))
	}
}

// TruncateList shortens list to at most count blocks, and frees those that no other list has.
func (x *Index) TruncateList(list *List, count int) {
	if count >= len(list.ids) {
		return
	}
	for index := len(list.ids) - 1; index >= count; index-- {
		e := x.getEntry(list.ids[index])
		if list.isPinned {
			x.addPin(e, -1)
		}
		e.referenceCount--
		if e.referenceCount == 0 {
			x.removeEntry(x.getParent(list, index), list.ids[index])
		}
	}
	list.ids = list.ids[:count]
	if count == 0 {
		list.ids = nil
	}
	list.prefix.end = min(list.prefix.end, count)
	list.frontier = cursor{}
}

func (x *Index) releaseBlock(e *entry) {
	if e.handle != 0 {
		x.release(e.handle)
		e.handle = 0
		x.totals.Held--
	}
}

// SetPinned selects whether the blocks of list count as Totals.Pinned.
func (x *Index) SetPinned(list *List, isPinned bool) {
	if list.isPinned == isPinned {
		return
	}
	list.isPinned = isPinned
	change := int32(-1)
	if isPinned {
		change = 1
	}
	for _, id := range list.ids {
		x.addPin(x.getEntry(id), change)
	}
}

// GetKey returns the key of the block at index.
func (x *Index) GetKey(list *List, index int) wire.BlockKey { return x.getEntry(list.ids[index]).key }

// HasKey reports whether list has a block with key at index.
func (x *Index) HasKey(list *List, index int, key wire.BlockKey) bool {
	return index < len(list.ids) && x.GetKey(list, index) == key
}

// GetBlock returns the block at index. Its handle is 0 if it is absent or beyond the list.
func (x *Index) GetBlock(list *List, index int) blockstore.Block {
	if index >= len(list.ids) {
		return blockstore.Block{}
	}
	e := x.getEntry(list.ids[index])
	return blockstore.Block{Handle: e.handle, Checksum: e.checksum}
}

// StoreBlock takes over the reference to block. It keeps the block only if list lacks one at index.
func (x *Index) StoreBlock(list *List, index int, block blockstore.Block) {
	if index >= len(list.ids) || x.GetBlock(list, index).Handle != 0 {
		x.release(block.Handle)
		return
	}
	e := x.getEntry(list.ids[index])
	e.handle = block.Handle
	e.checksum = block.Checksum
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
	if index < len(list.ids) {
		x.releaseBlock(x.getEntry(list.ids[index]))
		x.dropCount++
	}
}

// CountHeld returns the index of the first absent block of list.
func (x *Index) CountHeld(list *List) int { return x.advanceCursor(list, &list.prefix, 0) }

// FindFrontier returns the index of the first absent block from start on.
func (x *Index) FindFrontier(list *List, start int) int {
	return x.advanceCursor(list, &list.frontier, start)
}

func (x *Index) advanceCursor(list *List, c *cursor, start int) int {
	if c.start != start || c.dropCount != x.dropCount {
		*c = cursor{start, start, x.dropCount}
	}
	for c.end < len(list.ids) && x.getEntry(list.ids[c.end]).handle != 0 {
		c.end++
	}
	return c.end
}

// ClaimRange finds the first run of at most maxCount blocks in [from, to) that are absent
// and have no pending request, for any list, and marks them with ticket.
func (x *Index) ClaimRange(list *List, from, to, maxCount int, ticket uint64, isPending func(ticket uint64) bool) (first, count int) {
	var pendingTicket uint64
	for index := from; index < min(to, len(list.ids)) && count < maxCount; index++ {
		e := x.getEntry(list.ids[index])
		if e.handle == 0 && e.ticket != 0 && e.ticket != pendingTicket && isPending(e.ticket) {
			pendingTicket = e.ticket
		}
		isRequested := e.ticket != 0 && e.ticket == pendingTicket
		if e.handle == 0 && !isRequested {
			e.ticket = ticket
			first = index - count
			count++
		} else if count > 0 {
			break
		}
	}
	return first, count
}
