package enginetest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// featureTokenCount is the length of a turn that tests a feature. It is restored after half of that.
	featureTokenCount = 6
	alternativeCount  = 3
	// forcingBias makes a token certain.
	forcingBias = 100
)

// featureCase is a turn, and the check of its generated tokens.
type featureCase struct {
	parameters engine.Parameters
	check      func(turn *sequence, tokens []uint32) error
}

// listFeatureCases returns cases whose results even an inexact engine must have. token is an ordinary one.
func listFeatureCases(token uint32) []featureCase {
	force := map[uint32]float64{token: forcingBias}
	expectStopAt := func(index int) func(*sequence, []uint32) error {
		return func(turn *sequence, tokens []uint32) error {
			if slices.Index(tokens, token) != index || len(tokens) != index+1 || !turn.isFinished {
				return fmt.Errorf("the tokens are %v, expected the turn to end with token %d at index %d", tokens, token, index)
			}
			return nil
		}
	}
	return []featureCase{
		{engine.Parameters{Logprobs: new(alternativeCount)}, checkLogprobs},
		{engine.Parameters{LogitBias: force}, func(_ *sequence, tokens []uint32) error {
			if !slices.Equal(tokens, slices.Repeat([]uint32{token}, featureTokenCount)) {
				return fmt.Errorf("the tokens are %v, expected only token %d", tokens, token)
			}
			return nil
		}},
		{engine.Parameters{LogitBias: force, StopTokens: []uint32{token}}, expectStopAt(0)},
		{engine.Parameters{LogitBias: force, StopTokens: []uint32{token}, MinTokens: featureTokenCount - 2}, expectStopAt(featureTokenCount - 2)},
		{engine.Parameters{IgnoresEOS: true}, func(turn *sequence, _ []uint32) error {
			if turn.isFinished {
				return errors.New("the model has ended the turn")
			}
			return nil
		}},
	}
}

func checkLogprobs(turn *sequence, tokens []uint32) error {
	compareDescending := func(a, b engine.Logprob) int { return cmp.Compare(b.Value, a.Value) }
	for index, output := range turn.outputs {
		logprobs, sum := output.logprobs, 0.0
		if len(logprobs) != 1+alternativeCount || logprobs[0].Token != tokens[index] {
			return fmt.Errorf("%s: expected that token and %d alternatives", output.description, alternativeCount)
		}
		for _, alternative := range logprobs[1:] {
			sum += math.Exp(float64(alternative.Value))
		}
		if !slices.IsSortedFunc(logprobs[1:], compareDescending) || logprobs[0].Value > logprobs[1].Value || sum > 1.01 {
			return fmt.Errorf("%s: expected the likeliest alternatives in descending order, with probabilities that sum to at most 1", output.description)
		}
	}
	return nil
}

// checkFeatures tests the engine.Info.Features, from the start of a turn and after a restore.
func (s *suite) checkFeatures(d *driver) error {
	prompt := s.reference.getPrompt()[:quickPromptLength]
	for _, test := range listFeatureCases(prompt[len(prompt)-1]) {
		if features := test.parameters.GetFeatures(); d.info.Features.Contains(features) {
			if err := s.checkFeatureCase(d, prompt, test); err != nil {
				return fmt.Errorf("a turn with %q: %w", features.ListNames(), err)
			}
		}
	}
	return nil
}

func (s *suite) checkFeatureCase(d *driver, prompt []uint32, test featureCase) (err error) {
	const position = featureTokenCount / 2
	reference := newTurn(s.model, prompt)
	if reference.start.Parameters, err = json.Marshal(test.parameters); err != nil {
		return err
	}
	if err := d.runSequence(reference, featureTokenCount); err != nil {
		return err
	}
	if err := test.check(reference, reference.tokens[len(prompt):]); err != nil || len(reference.outputs) <= position {
		return err
	}
	restored := reference.restoreAt(position, (len(prompt)+position)/d.info.TokensPerBlock)
	if err := s.runAndCompare(d, "a restore", restored, reference, featureTokenCount-position); err != nil {
		return err
	}
	if err := test.check(restored, restored.tokens[len(prompt):]); err != nil {
		return fmt.Errorf("after a restore: %w", err)
	}
	return nil
}
