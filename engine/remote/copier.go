package remote

import (
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// checkStagingRange returns an error unless staging has count items of itemSize bytes from m.Offset on.
func checkStagingRange(staging []byte, m *message, count, itemSize int) error {
	if m.Offset < 0 || m.Offset > len(staging) || count < 0 || count > (len(staging)-m.Offset)/itemSize {
		return fmt.Errorf("%s message for %d times %d bytes at offset %d exceeds the staging memory of %d bytes", m.Type, count, itemSize, m.Offset, len(staging))
	}
	return nil
}

// copier executes the read and write messages of version 1.
type copier struct {
	connection *connection
	staging    []byte
	blockSize  int
}

func (c *copier) copyBlocks(sequence *openSequence, m *message) error {
	if err := checkStagingRange(c.staging, m, m.BlockCount, c.blockSize); err != nil {
		return err
	}
	reply := &message{Type: typeReadDone, ID: m.ID, Offset: m.Offset, BlockCount: m.BlockCount}
	if m.Type == typeWrite {
		reply.Type = typeWriteDone
		c.appendBlocks(sequence, m)
	} else if sequence.appendError == nil {
		if m.BlockIndex < 0 || m.BlockIndex > sequence.blocks.Len()-m.BlockCount {
			return fmt.Errorf("read message for %d blocks from index %d, but sequence %d has %d", m.BlockCount, m.BlockIndex, m.ID, sequence.blocks.Len())
		}
		c.readBlocks(sequence.blocks, m)
	}
	c.connection.sendMessages(reply)
	return nil
}

func (c *copier) getSlot(m *message, index int) []byte {
	return c.staging[m.Offset+index*c.blockSize:][:c.blockSize]
}

func (c *copier) readBlocks(blocks engine.Blocks, m *message) {
	if concurrent, isConcurrent := blocks.(engine.ConcurrentBlocks); isConcurrent {
		blockstore.RunInParallel(m.BlockCount, c.blockSize, func(index int) { concurrent.CopyBlock(c.getSlot(m, index), m.BlockIndex+index) })
		return
	}
	for index := range m.BlockCount {
		copy(c.getSlot(m, index), blocks.At(m.BlockIndex+index))
	}
}

func (c *copier) appendBlocks(sequence *openSequence, m *message) {
	var blocks, slots [][]byte
	for len(blocks) < m.BlockCount && sequence.appendError == nil {
		block, err := sequence.blocks.Append()
		if err != nil {
			sequence.failAppend(c.connection, m.ID, fmt.Errorf("append block %d: %w", sequence.blocks.Len(), err))
			break
		}
		blocks, slots = append(blocks, block), append(slots, c.getSlot(m, len(blocks)))
	}
	fillSegments(sequence.blocks, blocks, slots)
}

// fillSegments copies sources to destinations, which belong to memory. A node's memory does that itself, along with the checksums.
func fillSegments(memory any, destinations, sources [][]byte) {
	if filler, isFiller := memory.(interface {
		FillSegments(destinations, sources [][]byte)
	}); isFiller {
		filler.FillSegments(destinations, sources)
		return
	}
	for index, destination := range destinations {
		copy(destination, sources[index])
	}
}
