package remote

import (
	"fmt"

	"github.com/caldera-inference/tandem/engine"
)

// stagedCache is the cacheClient of version 1.
type stagedCache struct {
	*exporter
	importer *importer
}

func newStagedCache(c *connection, staging []byte, blockSize int, disconnected <-chan struct{}) (*stagedCache, error) {
	half := len(staging) / 2
	if maxSize := half / windowCount; blockSize > maxSize {
		return nil, fmt.Errorf("the engine's BlockSize %d must be from 1 to %d; lower its TokensPerBlock or raise --engine-staging-size", blockSize, maxSize)
	}
	return &stagedCache{newExporter(c, staging, half, blockSize, disconnected), newImporter(c, staging[:half], blockSize, disconnected)}, nil
}

func (c *stagedCache) openSequence(start *message, sequence *engine.Sequence) publisher {
	blocks := &stagedBlocks{id: start.ID, importer: c.importer, exporter: c.exporter, publishedCount: start.BlockCount}
	sequence.Blocks = blocks
	return blocks
}

func (c *stagedCache) handleReply(m *message) {
	if m.Type == typeReadDone {
		c.importer.completeRead()
	} else {
		c.releaseSlots(m.BlockCount)
	}
}

// stagedBlocks implements engine.Blocks in an engine process. It holds only the block
// that At last returned and those that no event has published yet.
type stagedBlocks struct {
	id             uint64
	importer       *importer
	exporter       *exporter
	publishedCount int
	unpublished    []*[]byte
	lastBlock      []byte
}

func (b *stagedBlocks) Len() int { return b.publishedCount + len(b.unpublished) }

func (b *stagedBlocks) At(index int) []byte {
	if index >= b.publishedCount {
		return *b.unpublished[index-b.publishedCount]
	}
	b.lastBlock = b.importer.appendBlock(b.lastBlock[:0], b.id, index, b.publishedCount)
	return b.lastBlock
}

// Append does not return staging memory, because an engine may append any number of
// blocks before it fills them.
func (b *stagedBlocks) Append() ([]byte, error) {
	block := b.exporter.allocateBlock()
	b.unpublished = append(b.unpublished, block)
	return *block, nil
}

func (b *stagedBlocks) publishBlocks() {
	for _, block := range b.unpublished {
		b.exporter.addBlock(b.id, block)
	}
	b.publishedCount += len(b.unpublished)
	b.unpublished = nil
}
