package enginetest

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// maxAnswerLength suffices for any value of answerSchema.
	maxAnswerLength = 48
	// restoreInterval is the number of tokens between two restores of an answer.
	restoreInterval = 5
)

// answerSchema has characters that most vocabularies divide among several tokens.
var answerSchema = json.RawMessage(`{"type":"object","properties":{"animal":{"enum":["🦩 火烈鸟","🦭 海豹"]}},"required":["animal"],"additionalProperties":false}`)

var parameterCases = map[string]engine.Parameters{
	"sampling options": {Temperature: new(0.7), TopP: new(0.9), TopK: 40},
	"penalties":        {RepetitionPenalty: new(1.3), FrequencyPenalty: 1, PresencePenalty: 1},
	"a schema":         {Temperature: new(0.0), Reasoning: "none", Schema: answerSchema},
	"a tool call": {
		Temperature: new(0.0), Reasoning: "none", ToolChoice: engine.ToolChoiceRequired, SingleToolCall: true,
		Tools: []engine.Tool{{Name: "choose_animal", Parameters: answerSchema, Strict: true}},
	},
}

// checkParameters restores turns whose sampler, grammar or parser has state. It skips the
// parameters that Render refuses.
func (s *suite) checkParameters(d *driver) error {
	for _, name := range slices.Sorted(maps.Keys(parameterCases)) {
		if err := s.checkAnswerRestores(d, parameterCases[name]); err != nil {
			return fmt.Errorf("a turn with %s: %w", name, err)
		}
	}
	return nil
}

func (s *suite) checkAnswerRestores(d *driver, parameters engine.Parameters) error {
	messages := []engine.Message{{Role: engine.RoleUser, Text: "Choose an animal."}}
	prompt, err := d.engine.Render(d.ctx, engine.Input{Model: s.model, Parameters: parameters, Messages: messages})
	if errors.Is(err, engine.ErrInvalidInput) || d.info.MaxContextTokens > 0 && len(prompt)+maxAnswerLength > d.info.MaxContextTokens {
		return nil
	}
	if err != nil {
		return err
	}
	reference := newTurn(s.model, prompt)
	if reference.start.Parameters, err = json.Marshal(parameters); err != nil {
		return err
	}
	if err := d.runSequence(reference, maxAnswerLength); err != nil {
		return err
	}
	expectsJSON := parameters.Schema != nil || parameters.Tools != nil
	for position, nextPosition := 1, 1; position < len(reference.outputs); position++ {
		if position < nextPosition || !reference.canRestoreAt(position) {
			continue
		}
		nextPosition = position + restoreInterval
		tokenCount := maxAnswerLength - position
		if !expectsJSON {
			tokenCount = min(tokenCount, restoreInterval)
		}
		restored := reference.restoreAt(position, (len(prompt)+position)/d.info.TokensPerBlock)
		description := fmt.Sprintf("a restore after %d generated tokens", position)
		if err := s.runAndCompare(d, description, restored, reference, tokenCount); err != nil {
			return err
		}
		// Even an inexact engine must continue its grammar where it was.
		if value := joinJSON(restored.outputs, parameters); expectsJSON && restored.isFinished && !json.Valid(value) {
			return fmt.Errorf("%s gave %q, expected JSON", description, value)
		}
	}
	return nil
}

// joinJSON returns the tool call's arguments if parameters has tools, and otherwise the text.
func joinJSON(outputs []output, parameters engine.Parameters) (value []byte) {
	for _, output := range outputs {
		if parameters.Tools != nil {
			value = append(value, output.arguments...)
		} else {
			value = append(value, output.text...)
		}
	}
	return value
}
