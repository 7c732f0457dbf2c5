package llama

import (
	"context"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/turn"
)

// sequence is an open sequence in a slot of the KV cache.
type sequence struct {
	id   engine.SequenceID
	slot int
	// getTurn waits for the compilation of the turn's schemas. cancel ends that and any draw, through ctx.
	getTurn func() (*turn.Turn, error)
	ctx     context.Context
	cancel  context.CancelFunc
	blocks  engine.Blocks
	// tokens[:computedCount] are in the KV cache.
	tokens        []uint32
	computedCount int
	limit         int
	// nextToken has been drawn and waits for a higher limit, so a paced token needs no step.
	nextToken *engine.Event
	// isResumed reports that a client is waiting in the middle of this turn's stream.
	isResumed bool
	// lastStep is the number of the last step that computed a part of the sequence.
	lastStep int
}

// importBlocks loads all blocks but that of the last token, whose logits are needed.
func (s *sequence) importBlocks(cache *llamacpp.Cache) error {
	s.computedCount = min(s.blocks.Len(), len(s.tokens)-1)
	if s.computedCount == 0 {
		return nil
	}
	return cache.ImportBlocks(s.slot, s.computedCount, s.blocks.At)
}

// exportBlocks appends the blocks of all computed tokens.
func (s *sequence) exportBlocks(cache *llamacpp.Cache) error {
	for position := s.blocks.Len(); position < s.computedCount; position++ {
		block, err := s.blocks.Append()
		if err != nil {
			return err
		}
		cache.ExportBlock(s.slot, position, block)
	}
	return nil
}

func (s *sequence) getRemainingCount() int {
	return len(s.tokens) - s.computedCount
}

// getChunk returns the next tokenCount tokens to compute.
func (s *sequence) getChunk(tokenCount int) llamacpp.Chunk {
	return llamacpp.Chunk{
		Slot:        s.slot,
		Position:    s.computedCount,
		Tokens:      s.tokens[s.computedCount:][:tokenCount],
		NeedsLogits: tokenCount == s.getRemainingCount(),
	}
}
