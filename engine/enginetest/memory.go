package enginetest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/executor/sequencememory"
)

// createStore returns a store in the engine's block memory, or else one with space for sequenceCount sequences.
func createStore(instance engine.Engine, layout *cachelayout.Layout, sequenceCount int) (*blockstore.Store, error) {
	if shared := engine.GetBlockMemory(instance); len(shared.Bytes) > 0 {
		return blockstore.NewShared(layout.GetBlockSize(), shared.Bytes, shared.IsPinned)
	}
	return blockstore.New(layout.GetBlockSize(), int64(sequenceCount)*estimateSequenceBytes(layout))
}

// estimateSequenceBytes returns the most memory that one sequence of the suite takes.
func estimateSequenceBytes(layout *cachelayout.Layout) int64 {
	promptLength, outputLength := selectLengths(layout)
	return layout.GetContextBytes(promptLength+outputLength+layout.GetRestoreInterval()) + 4*layout.GetSnapshotBytes()
}

// strictMemory is a node's memory for one sequence. It grants no more than engine.Blocks and engine.Objects promise.
type strictMemory struct {
	memory    *sequencememory.Memory
	store     *blockstore.Store
	lastBlock []byte
	isFull    bool
}

var errMemoryFull = errors.New("enginetest: block memory is full")

// openMemory copies blocks and the snapshot's blocks into store.
func (m *strictMemory) openMemory(layout *cachelayout.Layout, store *blockstore.Store, length int, blocks [][]byte, restored snapshot) error {
	var handles []blockstore.Handle
	defer func() { store.Release(handles...) }()
	for _, content := range slices.Concat(blocks, restored.blocks) {
		handle, err := store.Allocate()
		if err != nil {
			return err
		}
		copy(store.GetBytes(handle), content)
		handles = append(handles, handle)
	}
	m.store = store
	m.memory = sequencememory.New(layout, store, sequencememory.Start{
		Length: length, Blocks: slices.Clone(handles[:len(blocks)]), RestorePosition: restored.position, SnapshotBlocks: handles[len(blocks):],
	})
	return nil
}

// copyBlocks returns the content of blocks, and releases them.
func (m *strictMemory) copyBlocks(blocks []blockstore.Block) (contents [][]byte) {
	for _, block := range blocks {
		contents = append(contents, bytes.Clone(m.store.GetBytes(block.Handle)))
	}
	m.store.ReleaseBlocks(blocks)
	return contents
}

// fillRandomly exposes a partly filled block or object.
func fillRandomly(segments ...[]byte) {
	for _, segment := range segments {
		for index := 0; index < len(segment); index += 61 {
			segment[index] = byte(rand.Uint32())
		}
		segment[len(segment)-1] = byte(rand.Uint32())
	}
}

func (m *strictMemory) Len() int { return m.memory.Len() }

func (m *strictMemory) At(index int) []byte {
	m.lastBlock = append(m.lastBlock[:0], m.memory.At(index)...)
	return m.lastBlock
}

func (m *strictMemory) Append() ([]byte, error) {
	if m.isFull {
		return nil, errMemoryFull
	}
	block, err := m.memory.Append()
	if err == nil {
		fillRandomly(block)
	}
	return block, err
}

func (m *strictMemory) GetObject(object cachelayout.Object) [][]byte {
	return m.memory.GetObject(object)
}

func (m *strictMemory) AddObject(object cachelayout.Object) ([][]byte, error) {
	if m.isFull {
		return nil, errMemoryFull
	}
	segments, err := m.memory.AddObject(object)
	fillRandomly(segments...)
	return segments, err
}

func (m *strictMemory) SelectLatest() int { return m.memory.SelectLatest() }

func (m *strictMemory) HoldSnapshots() func() { return m.memory.HoldSnapshots() }
