package enginetest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
)

// heapBlocks implements engine.Blocks, and grants no more than that interface promises.
type heapBlocks struct {
	blockSize int
	data      [][]byte
	lastBlock []byte
	isFull    bool
}

func (b *heapBlocks) Len() int { return len(b.data) }

func (b *heapBlocks) At(index int) []byte {
	b.lastBlock = append(b.lastBlock[:0], b.data[index]...)
	return b.lastBlock
}

// Append returns random content, which exposes a partly filled block.
func (b *heapBlocks) Append() ([]byte, error) {
	if b.isFull {
		return nil, errors.New("enginetest: block memory is full")
	}
	block := make([]byte, b.blockSize)
	b.data = append(b.data, block)
	_, err := rand.Read(block)
	return block, err
}

// output is what a node's log holds of one token.
type output struct {
	description     string
	text, arguments string
	state           []byte
}

// sequence is what a node would replicate of one engine.Sequence.
type sequence struct {
	id     engine.SequenceID // 0 until it is started
	start  engine.Sequence
	blocks heapBlocks
	limit  int
	// expectedFailure, if set, describes why the sequence must close with an error.
	expectedFailure string

	tokens  []uint32
	outputs []output
	// published has each block as it was at the event that published it.
	published                       [][]byte
	isFinished, isClosing, isClosed bool
}

func newTurn(model string, prompt []uint32, blocks [][]byte) *sequence {
	s := &sequence{tokens: slices.Clone(prompt), blocks: heapBlocks{data: slices.Clone(blocks)}, published: slices.Clone(blocks)}
	s.start = engine.Sequence{Model: model, Seed: 1, Tokens: slices.Clone(prompt), OutputStart: len(prompt), Blocks: &s.blocks}
	return s
}

func (s *sequence) getPrompt() []uint32 { return s.tokens[:s.start.OutputStart] }

// restoreAt returns what another node would start after outputCount generated tokens,
// with up to blockCount blocks.
func (s *sequence) restoreAt(outputCount, blockCount int) *sequence {
	restored := newTurn(s.start.Model, s.tokens[:s.start.OutputStart+outputCount], s.published[:min(blockCount, len(s.published))])
	restored.start.OutputStart = s.start.OutputStart
	restored.start.Parameters = s.start.Parameters
	restored.outputs = slices.Clone(s.outputs[:outputCount])
	if outputCount > 0 {
		restored.start.State = s.outputs[outputCount-1].state
	}
	return restored
}

// isIdle reports whether the engine owes no event. The last token needs no block yet.
func (s *sequence) isIdle(info engine.Info) bool {
	hasAllTokens := s.isFinished || len(s.tokens) >= s.limit
	return s.isClosed || !s.isClosing && hasAllTokens && len(s.published) >= (len(s.tokens)-1)/info.TokensPerBlock
}

// recordEvent returns an error if event violates the contract of package engine.
func (s *sequence) recordEvent(event engine.Event, info engine.Info) error {
	if s.isClosed {
		return fmt.Errorf("an event of kind %d follows EventClosed", event.Kind)
	}
	for _, block := range s.blocks.data[len(s.published):] {
		s.published = append(s.published, bytes.Clone(block))
	}
	switch event.Kind {
	case engine.EventToken:
		return s.recordToken(event, info)
	case engine.EventClosed:
		return s.recordClose(event.Err, info)
	default:
		return nil
	}
}

func (s *sequence) recordToken(event engine.Event, info engine.Info) error {
	textSize, isValid := len(event.Text), utf8.Valid(event.Text)
	description := fmt.Sprintf("token %d with finish %d and text %q", event.Token, event.Finish, event.Text)
	var arguments []byte
	for _, delta := range event.Deltas {
		if delta.Kind == engine.DeltaToolArguments {
			arguments = append(arguments, delta.Text...)
		}
		textSize += len(delta.Text)
		isValid = isValid && utf8.Valid(delta.Text)
		description += fmt.Sprintf(", delta %q of kind %d", delta.Text, delta.Kind)
	}
	switch {
	case s.isFinished || len(s.tokens) >= s.limit:
		return fmt.Errorf("a token at index %d follows the turn's finish or the limit %d", len(s.tokens), s.limit)
	case !isValid || textSize > engine.MaxTextSize:
		return fmt.Errorf("%.200s: expected at most %d bytes of UTF-8", description, engine.MaxTextSize)
	case len(event.State) > info.StateSize:
		return fmt.Errorf("a state of %d bytes exceeds StateSize %d", len(event.State), info.StateSize)
	}
	s.tokens = append(s.tokens, event.Token)
	s.outputs = append(s.outputs, output{description: description, text: string(event.Text), arguments: string(arguments), state: bytes.Clone(event.State)})
	s.isFinished = event.Finish != engine.FinishNone
	return nil
}

func (s *sequence) recordClose(err error, info engine.Info) error {
	s.isClosed = true
	switch {
	case err != nil && s.expectedFailure == "":
		return fmt.Errorf("the sequence failed: %w", err)
	case err == nil && (s.expectedFailure != "" || !s.isClosing):
		return errors.New("EventClosed lacks an error")
	case len(s.published) > len(s.tokens)/info.TokensPerBlock:
		return fmt.Errorf("a sequence of %d tokens has %d blocks", len(s.tokens), len(s.published))
	case !slices.EqualFunc(s.published, s.blocks.data, bytes.Equal):
		return errors.New("a block changed after the event that published it")
	case !slices.Equal(s.start.Tokens, s.tokens[:len(s.start.Tokens)]):
		return errors.New("the engine modified Sequence.Tokens")
	default:
		return nil
	}
}
