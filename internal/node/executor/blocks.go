package executor

import "github.com/caldera-inference/tandem/internal/node/blockstore"

// blockList implements engine.Blocks. It holds one reference to each block.
type blockList struct {
	store   *blockstore.Store
	handles []blockstore.Handle
}

func (b *blockList) Len() int { return len(b.handles) }

func (b *blockList) At(index int) []byte { return b.store.GetBytes(b.handles[index]) }

func (b *blockList) Append() ([]byte, error) {
	handle, err := b.store.Allocate()
	if err != nil {
		return nil, err
	}
	b.handles = append(b.handles, handle)
	return b.store.GetBytes(handle), nil
}
