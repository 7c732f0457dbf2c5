package llamacpp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"unsafe"
)

const bufferCount, blocksPerBuffer = 4, 32

// Cache moves the KV cache's rows to and from blocks. A block has one token's row of
// each tensor. It names no slot, so it is the same on every node.
//
// With more tokens in a block, a failover would have to compute a partial block
// again, at a whole step's time for each token of a long context.
type Cache struct {
	api     *functions
	context uintptr
	options ContextOptions
	tensors []*tensor
	// stateMagic is the first field of a saved sequence.
	stateMagic uint32
	// state has room for the largest saved sequence. It is kept because page faults
	// would take longer than the import itself.
	state []byte
	// freeBuffers each have room for blocksPerBuffer blocks.
	freeBuffers chan []byte
}

func newCache(context *Context, options ContextOptions) (*Cache, error) {
	if context.api.GetMemory(context.handle) == 0 {
		return nil, errors.New("the model has none")
	}
	tensors, err := findCacheTensors(context)
	if err != nil {
		return nil, err
	}
	cache := &Cache{api: context.api, context: context.handle, options: options, tensors: tensors}
	cache.state = bytes.Repeat([]byte{1}, cache.getStateSize(options.SlotTokens))
	cache.freeBuffers = make(chan []byte, bufferCount)
	for range bufferCount {
		cache.freeBuffers <- make([]byte, blocksPerBuffer*cache.GetBlockSize())
	}

	// findCacheTensors has left one token in slot 0.
	expected := make([]byte, cache.api.GetStateSize(cache.context, 0))
	cache.api.GetState(cache.context, expected, len(expected), 0)
	cache.stateMagic = binary.NativeEndian.Uint32(expected)
	block := make([]byte, cache.GetBlockSize())
	cache.ExportBlock(0, 0, block)
	if !bytes.Equal(cache.assembleState(0, 1, func(int) []byte { return block }), expected) {
		return nil, errors.New("its saved sequences have an unknown format")
	}
	cache.ClearSlot(0)
	return cache, nil
}

// GetBlockSize returns the number of bytes in a block.
func (c *Cache) GetBlockSize() int {
	size := 0
	for _, tensor := range c.tensors {
		size += tensor.Strides[1]
	}
	return size
}

// ClearSlot removes the sequence in slot.
func (c *Cache) ClearSlot(slot int) {
	c.api.RemoveTokens(c.api.GetMemory(c.context), int32(slot), -1, -1)
}

// ExportBlock fills block with the token at position in slot.
func (c *Cache) ExportBlock(slot, position int, block []byte) {
	for _, tensor := range c.tensors {
		rowSize := tensor.Strides[1]
		rows := unsafe.Slice(tensor.Data, tensor.Strides[3])[slot*tensor.Strides[2]+position*rowSize:]
		copy(block, rows[:rowSize])
		block = block[rowSize:]
	}
}

// ImportBlocks replaces the sequence in slot with tokenCount blocks. It reads them in
// order, and retains none.
func (c *Cache) ImportBlocks(slot, tokenCount int, getBlock func(position int) []byte) error {
	state := c.assembleState(slot, tokenCount, getBlock)
	if c.api.SetState(c.context, state, len(state), int32(slot)) == 0 {
		return fmt.Errorf("llama.cpp rejected a sequence of %d tokens for slot %d", tokenCount, slot)
	}
	return nil
}

func (c *Cache) getStateSize(tokenCount int) int {
	return 4*(5+c.options.SlotCount) + 12*len(c.tensors) + tokenCount*(12+c.GetBlockSize())
}

// assembleState returns what llama_state_seq_get_data would, in c.state.
func (c *Cache) assembleState(slot, tokenCount int, getBlock func(position int) []byte) []byte {
	state := appendFields(c.state[:0], int(c.stateMagic), slot, c.options.SlotCount)
	// Each other slot has only its token count, 0.
	state = append(state, make([]byte, 4*slot)...)
	state = appendFields(state, tokenCount)
	for position := range tokenCount {
		const sequenceCount = 1
		state = appendFields(state, position, sequenceCount, slot)
	}
	const isTransposed = 0
	state = appendFields(state, isTransposed, len(c.tensors)/2)
	tensorRows := make([][]byte, len(c.tensors))
	for index, tensor := range c.tensors {
		state = appendFields(state, int(tensor.Type))
		state = binary.NativeEndian.AppendUint64(state, uint64(tensor.Strides[1]))
		start := len(state)
		state = state[:start+tokenCount*tensor.Strides[1]]
		tensorRows[index] = state[start:]
	}
	c.scatterBlocks(tensorRows, tokenCount, getBlock)
	return append(state, make([]byte, 4*(c.options.SlotCount-1-slot))...)
}

// scatterBlocks copies each block's rows into tensorRows. Blocks are read one at a time,
// but the writes miss the processor's cache, so they are spread over goroutines.
func (c *Cache) scatterBlocks(tensorRows [][]byte, tokenCount int, getBlock func(position int) []byte) {
	blockSize := c.GetBlockSize()
	var workers sync.WaitGroup
	for start := 0; start < tokenCount; start += blocksPerBuffer {
		buffer := <-c.freeBuffers
		count := min(blocksPerBuffer, tokenCount-start)
		for index := range count {
			copy(buffer[index*blockSize:], getBlock(start+index))
		}
		workers.Go(func() {
			offset := 0
			for _, rows := range tensorRows {
				rowSize := len(rows) / tokenCount
				for index := range count {
					copy(rows[(start+index)*rowSize:], buffer[index*blockSize+offset:][:rowSize])
				}
				offset += rowSize
			}
			c.freeBuffers <- buffer
		})
	}
	workers.Wait()
}

func appendFields(state []byte, values ...int) []byte {
	for _, value := range values {
		state = binary.NativeEndian.AppendUint32(state, uint32(value))
	}
	return state
}
