package upstream

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// phase is the progress of a sequence's request to the server.
type phase uint8

const (
	phaseWaiting phase = iota
	phasePrefilling
	phaseGenerating
	// phaseComplete follows the turn's last token.
	phaseComplete
)

var errAborted = errors.New("the server ended the stream before the end of the turn")

// sequence belongs to the scheduler's goroutine. Only its request, encoder, output and isSent pass to another.
type sequence struct {
	id      engine.SequenceID
	blocks  engine.Blocks
	request *Request
	encoder encoder
	phase   phase
	requestProgress
	createdAt time.Time
	cancel    context.CancelFunc
	// prefillTokens is the length at the start. Placeholders do not show that this server still has their tokens.
	prefillTokens int
	// followsFailure is that of engine.Sequence, and isSent reports that the server may have accepted the request.
	followsFailure bool
	isSent         atomic.Bool
	// isResumed reports that a client is waiting in the middle of the stream.
	isResumed bool
	// hasStopStrings is that of engine.Sequence. output then has the tokens of the turn's chunks.
	hasStopStrings bool
	output         []uint32
	// The context has length tokens, and may grow to limit.
	length, limit int
	// events are the chunks that wait for a higher limit.
	events []engine.Event
}

// newSequence returns the sequence for command.
func (e *Engine) newSequence(command engine.Command) (*sequence, error) {
	start := command.Sequence
	parameters, err := engine.DecodeParameters(start.Parameters)
	if err = errors.Join(err, e.checkModel(start.Model)); err != nil {
		return nil, err
	}
	length, outputCount := len(start.Tokens), len(start.Tokens)-start.OutputStart
	s := &sequence{
		id: command.ID, blocks: start.Blocks, createdAt: time.Now(), cancel: func() {}, isResumed: outputCount > 0,
		prefillTokens: length, followsFailure: start.FollowsFailure, hasStopStrings: start.HasStopStrings, length: length, limit: command.Limit,
		encoder: encoder{remainingCount: max(e.info.MaxContextTokens-length, 1)},
	}
	if start.MaxTokens > 0 {
		s.encoder.remainingCount = max(start.MaxTokens-outputCount, 1)
	}
	s.request = &Request{
		Model: start.Model, Seed: uint32((start.Seed ^ start.Seed>>32 + uint64(outputCount)) & math.MaxInt32), Parameters: parameters,
		IsRaw: start.IsRaw, IsPlainText: start.IsPlainText, Tokens: start.Tokens, Images: start.Images, OutputStart: start.OutputStart,
		CacheScope: start.CacheScope, MayShareCache: start.IsDefaultScope || e.config.SharesCache, MaxTokens: s.encoder.remainingCount,
	}
	if s.isResumed { // The state of a new turn is that of an earlier one.
		s.request.State = start.State
	}
	return s, nil
}

// result is what the goroutine of a request reports.
type result struct {
	sequence *sequence
	phase    phase
	events   []engine.Event
	// isLast follows the return of Driver.Generate, with err.
	isLast bool
	err    error
	// refusal reports that the server is busy, and that the request is repeated at retryAt.
	refusal error
	retryAt time.Time
}

// generateTurn runs the request, and reports each chunk. The last waits for the end of the stream, where
// some servers state their cached tokens.
func (s *sequence) generateTurn(ctx context.Context, driver Driver, report func(result)) error {
	// Nodes that share a server notice its failure at different times, and each would count it against this turn.
	if s.followsFailure {
		if err := driver.CheckHealth(ctx); err != nil {
			return fmt.Errorf("%w: %w", engine.ErrUnavailable, err)
		}
	}
	s.isSent.Store(true)
	ctx, cancel := context.WithCancelCause(withBusyObserver(ctx, func(refusal error, delay time.Duration) {
		report(result{sequence: s, refusal: refusal, retryAt: time.Now().Add(delay)})
	}))
	defer cancel(nil)
	var last []engine.Event
	err := driver.Generate(ctx, s.request, func(chunk Chunk) {
		if ctx.Err() != nil {
			return
		}
		if len(s.request.Tokens) > s.request.OutputStart {
			chunk.PrefilledTokens = 0 // A failover's prefill does not change the usage.
		}
		if s.encoder.isFinished {
			last[0].PrefilledTokens = max(last[0].PrefilledTokens, chunk.PrefilledTokens)
			return
		}
		spellings, err := s.spellChunk(ctx, driver, &chunk)
		if err != nil {
			cancel(err)
			return
		}
		events, err := s.encoder.addChunk(chunk, spellings)
		switch {
		case err != nil:
			s.encoder.isFinished = false
			cancel(err)
		case s.encoder.isFinished:
			last = events
		case chunk.IsPrefilling:
			report(result{sequence: s, phase: phasePrefilling, events: events})
		default:
			report(result{sequence: s, phase: phaseGenerating, events: events})
		}
	})
	switch {
	case s.encoder.isFinished:
		report(result{sequence: s, phase: phaseComplete, events: last})
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return err
	default:
		return errAborted
	}
}

// spellChunk returns the bytes of each token of chunk, if it matters which of them has generated which output.
func (s *sequence) spellChunk(ctx context.Context, driver Driver, chunk *Chunk) (spellings [][]byte, err error) {
	isShared := len(chunk.Tokens) > 1 && chunk.HasOutput()
	switch {
	case isShared && len(chunk.Logprobs) == len(chunk.Tokens):
		for _, row := range chunk.Logprobs {
			spellings = append(spellings, row[0].Bytes)
		}
	case isShared && s.hasStopStrings:
		spellings, err = driver.SpellTokens(ctx, s.output, chunk.Tokens)
	}
	if s.hasStopStrings {
		s.output = append(s.output, chunk.Tokens...)
	}
	return spellings, err
}

// appendPlaceholders adds the blocks of the whole context.
func (s *sequence) appendPlaceholders() error {
	for s.blocks.Len() < s.length/tokensPerPlaceholder {
		block, err := s.blocks.Append()
		if err != nil {
			return err
		}
		clear(block)
	}
	return nil
}
