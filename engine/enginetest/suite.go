package enginetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/engine"
)

// maxOtherSequences is the number of sequences that share a batch with the one under test.
const maxOtherSequences = 5

// maxRestoreBatchSize is the number of restores that an inexact engine runs at once.
const maxRestoreBatchSize = 16

// maxSampleCount is the least number of tokens that the reference generates.
const maxSampleCount = 33

// suite holds the checks of one model. They compare sequences with reference, which was
// generated alone and without interruption.
type suite struct {
	model string
	// comparesBlocks is set for an exact engine, whose tokens must be equal too if the model isDeterministic.
	comparesBlocks, isDeterministic bool
	input                           engine.Input
	reference                       *sequence
}

func (s *suite) recordReference(ctx context.Context, instance engine.Engine, promptLength, outputLength int) error {
	if limit := instance.Info().MaxContextTokens; limit > 0 {
		outputLength = min(outputLength, limit/2)
		promptLength = min(promptLength, limit-outputLength)
	}
	var text strings.Builder
	for index := range promptLength/4 + 1 {
		fmt.Fprintf(&text, "Step %d of the incident, étape 一, took %d minutes and then ", index, index*index%97)
	}
	s.input = engine.Input{Model: s.model, Text: text.String()}
	return runEngine(ctx, instance, func(d *driver) error {
		tokens, err := instance.Render(ctx, s.input)
		if err != nil {
			return fmt.Errorf("render the prompt: %w", err)
		}
		if len(tokens) < promptLength {
			return fmt.Errorf("a text of %d bytes has %d tokens, expected at least %d", text.Len(), len(tokens), promptLength)
		}
		s.reference = newTurn(s.model, tokens[:promptLength])
		if d.layout.HasSnapshots() {
			s.reference.schedule = scheduleSnapshots(d.layout, getSharedLength(promptLength), promptLength-1)
			if err := d.generateTokens(0, s.reference); err != nil {
				return err
			}
			d.setSpacing(s.reference, d.layout.GetRestoreInterval())
		}
		return d.runSequence(s.reference, outputLength)
	})
}

func (s *suite) runAllChecks(d *driver, reportStep func(string)) error {
	renders, ctx := errgroup.WithContext(d.ctx)
	for range 4 {
		renders.Go(func() error { return s.checkRender(ctx, d.engine) })
	}
	var err error
	checks := []func(*driver) error{
		s.checkFailures, s.checkRawPrompts, s.checkRestores, s.checkSnapshotIsImported, s.checkRebuilds, s.checkPrefixReuse, s.checkBatches, s.checkParameters,
		s.checkFeatures, s.checkImages,
	}
	for index, check := range checks {
		if err == nil {
			reportStep(fmt.Sprintf("Running check %d of %d.", index+1, len(checks)))
			err = check(d)
		}
	}
	return errors.Join(err, renders.Wait())
}

func (s *suite) checkRender(ctx context.Context, instance engine.Engine) error {
	tokens, err := instance.Render(ctx, s.input)
	if err != nil {
		return fmt.Errorf("concurrent Render: %w", err)
	}
	if prompt := s.reference.getPrompt(); len(tokens) < len(prompt) || !slices.Equal(tokens[:len(prompt)], prompt) {
		return errors.New("a concurrent Render of the same text returned other tokens")
	}
	return nil
}

// compareSequences compares the positions that both sequences have reached.
func (s *suite) compareSequences(description string, actual, expected *sequence) error {
	for index := range min(len(actual.outputs), len(expected.outputs)) {
		if actual.outputs[index].description == expected.outputs[index].description {
			continue
		}
		if !s.comparesBlocks || !s.isDeterministic {
			return nil
		}
		return fmt.Errorf("%w: output %d of %s is %s, expected %s", ErrInexact, index, description, actual.outputs[index].description, expected.outputs[index].description)
	}
	for index := range min(len(actual.published), len(expected.published)) {
		if s.comparesBlocks && !bytes.Equal(actual.published[index], expected.published[index]) {
			return fmt.Errorf("%w: block %d of %s differs", ErrInexact, index, description)
		}
	}
	if s.comparesBlocks {
		return compareSnapshots(description, actual, expected)
	}
	return nil
}

func (s *suite) runAndCompare(d *driver, description string, actual, expected *sequence, tokenCount int) error {
	if err := d.runSequence(actual, tokenCount); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return s.compareSequences(description, actual, expected)
}

// checkRestores continues the reference after each of its tokens, with up to two blocks missing.
// An exact engine runs one restore at a time, so that a difference is not that of a batch.
func (s *suite) checkRestores(d *driver) error {
	batchSize := 1
	if !s.comparesBlocks {
		batchSize = min(maxRestoreBatchSize, cmp.Or(d.info.MaxSequences, math.MaxInt))
		batchSize = min(batchSize, int(d.layout.GetBlockBytes(d.store.GetCapacity())/estimateSequenceBytes(d.layout)))
		batchSize = max(min(batchSize, cmp.Or(d.info.CacheTokens, math.MaxInt)/(len(s.reference.tokens)+d.info.TokensPerBlock)), 1)
	}
	outputCount := len(s.reference.outputs)
	wrongCount := 0
	for start := 0; start < outputCount; start += batchSize {
		var batch []*sequence
		var descriptions []string
		for position := start; position < min(start+batchSize, outputCount); position++ {
			if !s.reference.canRestoreAt(position) {
				continue
			}
			blockCount := max((len(s.reference.getPrompt())+position)/d.info.TokensPerBlock-position%3, 0)
			restored := s.reference.restoreAt(position, blockCount)
			d.allowTokens(min(outputCount-position, d.info.TokensPerBlock+2), restored)
			batch = append(batch, restored)
			descriptions = append(descriptions, fmt.Sprintf("a restore after %d generated tokens with %d blocks", position, blockCount))
		}
		err := d.waitUntilIdle(batch)
		if err == nil {
			err = d.closeSequences(batch...)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", strings.Join(descriptions, ", or "), err)
		}
		for index, restored := range batch {
			if err := s.compareSequences(descriptions[index], restored, s.reference); err != nil {
				return err
			}
			if first := len(restored.start.Tokens); len(restored.tokens) > first && restored.tokens[first] != s.reference.tokens[first] {
				wrongCount++
			}
		}
	}
	return s.checkContinuations(d, wrongCount, outputCount)
}

// checkRebuilds starts at odd blocks, which shifts the chunks of the prefill.
func (s *suite) checkRebuilds(d *driver) error {
	if err := s.checkRebuildFrom(d, 1); err != nil {
		return err
	}
	return s.checkRebuildFrom(d, len(s.reference.published)*7/8|1)
}

// checkRebuildFrom prefills the tokens that the reference has generated one by one.
func (s *suite) checkRebuildFrom(d *driver, blockCount int) error {
	rebuild := s.reference.restoreAt(len(s.reference.outputs), blockCount)
	rebuild.start.State = nil
	rebuild.start.IsRebuild = true
	rebuild.start.OutputStart = len(rebuild.tokens)
	return s.runAndCompare(d, fmt.Sprintf("a rebuild from block %d", blockCount), rebuild, s.reference, 0)
}

func getSharedLength(promptLength int) int { return promptLength * 3 / 4 }

// checkPrefixReuse starts a prompt with the blocks that it shares with the reference.
func (s *suite) checkPrefixReuse(d *driver) error {
	prompt := slices.Clone(s.reference.getPrompt())
	sharedLength := getSharedLength(len(prompt))
	slices.Reverse(prompt[sharedLength:])
	uncached := newTurn(s.model, prompt)
	if err := d.runSequence(uncached, len(s.reference.outputs)); err != nil {
		return fmt.Errorf("a second prompt: %w", err)
	}
	cached := newTurn(s.model, prompt)
	cached.inheritCache(s.reference, d.layout.CountBlocks(sharedLength))
	return s.runAndCompare(d, "a prompt with a cached prefix", cached, uncached, len(s.reference.outputs))
}

// checkBatches repeats the reference while, at each token, other sequences start,
// generate and close.
func (s *suite) checkBatches(d *driver) error {
	const description = "a sequence batched with others"
	otherCount := maxOtherSequences
	if d.info.MaxSequences > 0 {
		otherCount = min(otherCount, d.info.MaxSequences-1)
	}
	prompt := s.reference.getPrompt()
	batch := []*sequence{s.reference.restoreAt(0, len(prompt)/d.info.TokensPerBlock)}
	for step := range s.reference.outputs {
		if otherCount > 0 {
			batch = append(batch, newTurn(s.model, prompt[len(prompt)-1-step*13%(len(prompt)/16+1):]))
		}
		err := d.generateTokens(1, batch...)
		if err == nil && otherCount > 0 && len(batch) > otherCount {
			index := 1 + step%otherCount
			err = d.closeSequences(batch[index])
			batch = slices.Delete(batch, index, index+1)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
	if err := d.closeSequences(batch...); err != nil {
		return err
	}
	return s.compareSequences(description, batch[0], s.reference)
}

// checkFailures runs first, so the other checks show that the engine has recovered.
func (s *suite) checkFailures(d *driver) error {
	withoutMemory := newTurn(s.model, s.reference.getPrompt())
	withoutMemory.memory.isFull = true
	withoutMemory.expectedFailure = "an error of Blocks.Append or Objects.AddObject"
	unknownModel := newTurn("enginetest-unknown", s.reference.getPrompt())
	unknownModel.expectedFailure = "an unknown model"
	for _, failing := range []*sequence{withoutMemory, unknownModel} {
		if err := d.runSequence(failing, 1); err != nil {
			return fmt.Errorf("%s must close its sequence with an error: %w", failing.expectedFailure, err)
		}
	}
	interrupted := newTurn(s.model, s.reference.getPrompt())
	d.allowTokens(0, interrupted)
	if err := d.closeSequences(interrupted); err != nil {
		return fmt.Errorf("a close during prefill: %w", err)
	}
	d.allowTokens(1, interrupted) // The engine must ignore this.
	return nil
}
