package main

import (
	"context"
	"encoding/gob"
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// sequence is a session's context on one node. It belongs to the steps while it is
// in node.generating, and to the jobs otherwise.
type sequence struct {
	engine.Sequence
	id              uint64
	gateway         *gob.Encoder
	blocks          blockList
	savedBlockCount int // blocks that are in Valkey
	remainingTokens int
}

// openSequence starts a sequence, or takes one over from a failed node.
func (n *node) openSequence(ctx context.Context, first *job) (s *sequence, err error) {
	s = &sequence{id: first.SequenceID, gateway: first.gateway, blocks: blockList{memory: n.memory}}
	if n.valkey != nil {
		err = n.valkey.loadBlocks(ctx, s, len(first.Context)/n.engine.Info().TokensPerBlock)
	} else {
		err = n.replayTokens(ctx, s, first)
	}
	if err != nil {
		return nil, fmt.Errorf("restore %d tokens: %w", len(first.Context), err)
	}
	s.Sequence, err = n.engine.Open(ctx, engine.Snapshot{Model: first.Model, Seed: first.Seed, Tokens: first.Context, Blocks: &s.blocks, State: first.State})
	return s, err
}

// replayTokens recomputes the blocks of first.Context at the prefill rate.
func (n *node) replayTokens(ctx context.Context, s *sequence, first *job) error {
	rebuild, err := n.engine.Open(ctx, engine.Snapshot{Model: first.Model, Blocks: &s.blocks, Rebuild: true})
	if err != nil {
		return err
	}
	defer rebuild.Close()
	for tokens := first.Context; len(tokens) > 0; {
		count, err := rebuild.Prefill(ctx, tokens)
		if err != nil {
			return err
		}
		tokens = tokens[count:]
	}
	return nil
}

// blockList implements engine.Blocks.
type blockList struct {
	memory  *blockstore.Store
	handles []blockstore.Handle
}

func (b *blockList) Len() int { return len(b.handles) }

func (b *blockList) At(index int) []byte { return b.memory.GetBytes(b.handles[index]) }

func (b *blockList) Append() ([]byte, error) {
	handle, err := b.memory.Allocate()
	if err != nil {
		return nil, err
	}
	b.handles = append(b.handles, handle)
	return b.memory.GetBytes(handle), nil
}

func (b *blockList) release() {
	for _, handle := range b.handles {
		b.memory.Release(handle)
	}
}
