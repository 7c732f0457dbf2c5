package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

const (
	tokensPerBlock = 32
	tokenSize      = 4
)

var vocabulary = []string{" the", " node", " stream", " keeps", " every", " token", " saved", " and", " moves", " on", "."}

// toySequence is the same for a new turn and after a failover: it computes the blocks
// that the node lacks, and then generates.
type toySequence struct {
	seed      uint64
	tokens    []uint32
	blocks    engine.Blocks
	limit     int
	isClosing bool
	err       error
}

func newToySequence(modelName string, start *engine.Sequence) *toySequence {
	s := &toySequence{seed: start.Seed, tokens: slices.Clone(start.Tokens), blocks: start.Blocks}
	if start.Model != modelName {
		s.err = fmt.Errorf("model is %q, expected %q", start.Model, modelName)
	}
	return s
}

// runStep computes one block or one token. It returns false if there is no work.
func (s *toySequence) runStep() (event engine.Event, hasEvent bool) {
	switch {
	case s.isClosing || s.err != nil:
		return engine.Event{Kind: engine.EventClosed, Err: s.err}, true
	case s.blocks.Len() < len(s.tokens)/tokensPerBlock:
		s.err = s.appendBlock()
		return engine.Event{Kind: engine.EventProgress}, true
	case len(s.tokens) < s.limit:
		token := s.sampleToken()
		s.tokens = append(s.tokens, token)
		return engine.Event{Kind: engine.EventToken, Token: token, Text: []byte(vocabulary[token])}, true
	default:
		return engine.Event{}, false
	}
}

func (s *toySequence) appendBlock() error {
	tokens := s.tokens[s.blocks.Len()*tokensPerBlock:][:tokensPerBlock]
	block, err := s.blocks.Append()
	if err != nil {
		return err
	}
	_, err = binary.Encode(block, binary.LittleEndian, tokens)
	return err
}

// sampleToken depends only on the seed, the position and a stored block, so a restore
// needs no state.
func (s *toySequence) sampleToken() uint32 {
	draw := rand.New(rand.NewPCG(s.seed, uint64(len(s.tokens)))).Uint32()
	if blockCount := s.blocks.Len(); blockCount > 0 {
		draw ^= crc32.ChecksumIEEE(s.blocks.At(int(draw) % blockCount))
	}
	return draw % uint32(len(vocabulary))
}
