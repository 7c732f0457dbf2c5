package enginetest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// output is what a node's log holds of one token.
type output struct {
	description     string
	text, arguments string
	state           []byte
	logprobs        []engine.Logprob
	// isPreceding marks a token of engine.Event.Preceding, after which no turn continues.
	isPreceding bool
}

// sequence is what a node would replicate of one engine.Sequence.
type sequence struct {
	id       engine.SequenceID // 0 until it is started
	start    engine.Sequence
	memory   strictMemory
	limit    int
	schedule cachelayout.Schedule
	// expectedFailure, if set, describes why the sequence must close with an error.
	expectedFailure string

	tokens  []uint32
	outputs []output
	// published has each block as it was at the event that published it.
	published [][]byte
	// snapshots has the one that the sequence started from, if any, and those that it has published.
	snapshots                       []snapshot
	isFinished, isClosing, isClosed bool
}

func newTurn(model string, prompt []uint32) *sequence {
	s := &sequence{tokens: slices.Clone(prompt), schedule: cachelayout.Schedule{Spacing: distantSpacing}}
	s.start = engine.Sequence{Model: model, Seed: 1, Tokens: slices.Clone(prompt), OutputStart: len(prompt), Blocks: &s.memory, Objects: &s.memory}
	return s
}

// inheritCache gives s up to blockCount blocks of source. openSequence selects one of its snapshots.
func (s *sequence) inheritCache(source *sequence, blockCount int) {
	s.published = slices.Clone(source.published[:min(blockCount, len(source.published))])
	s.snapshots = slices.Clone(source.snapshots)
}

// openSequence precedes the engine's start of s.
func (s *sequence) openSequence(d *driver) error {
	restored := s.findSnapshot(min(len(s.tokens)-1, d.layout.CountTokens(len(s.published))))
	s.snapshots = nil
	if restored.position > 0 {
		s.snapshots = []snapshot{restored}
	}
	s.start.RestorePosition, s.start.Schedule = restored.position, s.schedule
	return s.memory.openMemory(d.layout, d.store, len(s.tokens), s.published, restored)
}

func (s *sequence) getPrompt() []uint32 { return s.tokens[:s.start.OutputStart] }

// canRestoreAt reports whether a log can end after outputCount generated tokens.
func (s *sequence) canRestoreAt(outputCount int) bool {
	return outputCount == 0 || !s.outputs[outputCount-1].isPreceding
}

// restoreAt returns what another node would start after outputCount generated tokens,
// with up to blockCount blocks.
func (s *sequence) restoreAt(outputCount, blockCount int) *sequence {
	restored := newTurn(s.start.Model, s.tokens[:s.start.OutputStart+outputCount])
	restored.inheritCache(s, blockCount)
	for _, saved := range s.snapshots {
		restored.schedule.Positions = append(restored.schedule.Positions, saved.position)
	}
	restored.start.OutputStart = s.start.OutputStart
	restored.start.Parameters, restored.start.Images = s.start.Parameters, s.start.Images
	restored.outputs = slices.Clone(s.outputs[:outputCount])
	if outputCount > 0 {
		restored.start.State = s.outputs[outputCount-1].state
	}
	return restored
}

// getExportableLength returns the number of leading tokens whose cache the engine can export by now.
func (s *sequence) getExportableLength(info engine.Info) int {
	return max(len(s.tokens)-max(info.ExportLagTokens, 1), 0)
}

// describeDebt names what the engine owes for s, or returns "".
func (s *sequence) describeDebt(d *driver) string {
	switch {
	case s.isClosed:
		return ""
	case s.isClosing:
		return "its EventClosed"
	case !s.isFinished && len(s.tokens) < s.limit:
		return fmt.Sprintf("the token at index %d", len(s.tokens))
	case len(s.published) < d.layout.CountBlocks(s.getExportableLength(d.info)):
		return fmt.Sprintf("block %d", len(s.published))
	case s.findOwedSnapshot(d) > 0:
		return fmt.Sprintf("a complete snapshot at position %d or later", s.findOwedSnapshot(d))
	default:
		return ""
	}
}

// recordEvent returns an error if event violates the contract of package engine.
func (s *sequence) recordEvent(event engine.Event, info engine.Info) error {
	if s.isClosed {
		return fmt.Errorf("an event of kind %d follows EventClosed", event.Kind)
	}
	memory := s.memory.memory
	if event.Kind == engine.EventToken {
		if s.isFinished || len(s.tokens) >= s.limit {
			return fmt.Errorf("a token at index %d follows the turn's finish or the limit %d", len(s.tokens), s.limit)
		}
		for index, token := range append(slices.Clip(event.Preceding), event) {
			if err := s.recordToken(token, info); err != nil {
				return err
			}
			s.outputs[len(s.outputs)-1].isPreceding = index < len(event.Preceding)
			memory.RecordToken()
		}
	}
	s.published = append(s.published, s.memory.copyBlocks(memory.PublishBlocks())...)
	for position, blocks := memory.PublishSnapshot(); blocks != nil; position, blocks = memory.PublishSnapshot() {
		s.snapshots = append(s.snapshots, snapshot{position, s.memory.copyBlocks(blocks)})
	}
	if event.Kind != engine.EventClosed {
		return nil
	}
	defer memory.ReleaseBlocks()
	return s.recordClose(event.Err, info)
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
	logprobs := wire.EncodeLogprobs(event.Logprobs).Decode(nil)
	if len(logprobs) > 0 {
		description += fmt.Sprint(", logprobs ", logprobs)
	}
	switch {
	case !isValid || textSize > engine.MaxTextSize:
		return fmt.Errorf("%.200s: expected at most %d bytes of UTF-8", description, engine.MaxTextSize)
	case len(event.State) > info.StateSize:
		return fmt.Errorf("a state of %d bytes exceeds StateSize %d", len(event.State), info.StateSize)
	}
	s.tokens = append(s.tokens, event.Token)
	s.outputs = append(s.outputs, output{description: description, text: string(event.Text), arguments: string(arguments), state: bytes.Clone(event.State), logprobs: logprobs})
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
	case s.memory.Len() > (len(s.tokens)+2*max(info.TokensPerStep-1, 0))/info.TokensPerBlock && len(info.Groups) == 0:
		return fmt.Errorf("a sequence of %d tokens has %d blocks", len(s.tokens), s.memory.Len())
	case s.hasChangedBlock():
		return errors.New("a block changed after the event that published it")
	case !slices.Equal(s.start.Tokens, s.tokens[:len(s.start.Tokens)]):
		return errors.New("the engine modified Sequence.Tokens")
	default:
		return nil
	}
}

func (s *sequence) hasChangedBlock() bool {
	for index, block := range s.published {
		if !bytes.Equal(block, s.memory.memory.At(index)) {
			return true
		}
	}
	return false
}
