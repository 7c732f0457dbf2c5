package main

import (
	"context"
	"encoding/gob"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// prefillChunkBlocks is the number of blocks that are computed between two sleeps.
const prefillChunkBlocks = 4

// sequence is a session's context on one node. It belongs to the steps while it is
// in node.generating, and to the jobs otherwise.
type sequence struct {
	context         engine.Sequence
	generator       *fake.Sequence
	id              uint64
	gateway         *gob.Encoder
	blocks          blockList
	savedBlockCount int // blocks that are in Valkey
	remainingTokens int
}

// openSequence starts a sequence, or takes one over from a failed node.
// The blocks that it cannot load are recomputed at the prefill rate.
func (n *node) openSequence(ctx context.Context, first *job) (*sequence, error) {
	s := &sequence{id: first.SequenceID, gateway: first.gateway, blocks: blockList{memory: n.memory}}
	s.context = engine.Sequence{Model: first.Model, Seed: first.Seed, Tokens: first.Context, Blocks: &s.blocks, State: first.State}
	if n.valkey != nil {
		if err := n.valkey.loadBlocks(ctx, s, len(first.Context)/fake.TokensPerBlock); err != nil {
			return nil, fmt.Errorf("restore %d tokens: %w", len(first.Context), err)
		}
	}
	return s, n.prefillSequence(ctx, s, true)
}

// prefillSequence opens s.context and computes its missing blocks.
func (n *node) prefillSequence(ctx context.Context, s *sequence, isPaced bool) (err error) {
	s.generator, err = fake.OpenSequence(n.engine, &s.context)
	if err != nil {
		return err
	}
	start := time.Now()
	pendingCount := s.generator.CountPendingTokens()
	for {
		err := s.generator.Prefill(prefillChunkBlocks)
		// The first step saves the remainder, so a short input costs no round trip.
		if err == nil && n.valkey != nil && s.blocks.Len()-s.savedBlockCount >= blockBatchSize {
			err = n.valkey.saveTokens(ctx, []*sequence{s}, nil)
		}
		if isPaced && n.engine.PrefillRate > 0 {
			seconds := float64(pendingCount-s.generator.CountPendingTokens()) / n.engine.PrefillRate
			time.Sleep(time.Duration(seconds*float64(time.Second)) - time.Since(start))
		}
		if err != nil || s.generator.CountPendingTokens() == 0 {
			return err
		}
	}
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
