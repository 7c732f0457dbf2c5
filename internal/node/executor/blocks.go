package executor

import "github.com/caldera-inference/tandem/internal/node/blockstore"

// blockList implements engine.ConcurrentBlocks. It holds one reference to each block.
type blockList struct {
	store   *blockstore.Store
	handles []blockstore.Handle
	// publishedCount is the number of leading blocks that the node knows.
	publishedCount int
}

func (b *blockList) Len() int { return len(b.handles) }

func (b *blockList) At(index int) []byte { return b.store.GetBytes(b.handles[index]) }

func (b *blockList) CopyBlock(destination []byte, index int) { copy(destination, b.At(index)) }

func (b *blockList) Append() ([]byte, error) {
	handle, err := b.store.Allocate()
	if err != nil {
		return nil, err
	}
	b.handles = append(b.handles, handle)
	return b.store.GetBytes(handle), nil
}

// publishBlocks returns the blocks appended since the last call, each with a new reference.
func (b *blockList) publishBlocks() (blocks []blockstore.Block) {
	for _, handle := range b.handles[b.publishedCount:] {
		b.store.Retain(handle)
		blocks = append(blocks, blockstore.Block{Handle: handle, Checksum: blockstore.ComputeChecksum(b.store.GetBytes(handle))})
	}
	b.publishedCount = len(b.handles)
	return blocks
}

func (b *blockList) releaseBlocks() { b.store.Release(b.handles...) }
