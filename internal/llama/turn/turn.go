// Package turn converts a model's logits to token events: it joins the sampler, the
// constraint and the parser of one turn.
package turn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/output"
	"github.com/caldera-inference/tandem/internal/llama/sampling"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

var tags = []string{vocabulary.ReasoningStart, vocabulary.ReasoningEnd, vocabulary.CallStart, vocabulary.CallEnd}

var errUnspellable = fmt.Errorf("%w: no token of the model's vocabulary continues the JSON schema", engine.ErrInvalidInput)

// Factory makes the turns of one model. It is safe for concurrent use.
type Factory struct {
	vocabulary *vocabulary.Vocabulary
	// visibleTexts holds what each token adds to the output.
	visibleTexts []string
	hasReasoning bool
}

// NewFactory returns the factory for a model with tokens and the chat template source.
func NewFactory(tokens *vocabulary.Vocabulary, source string) *Factory {
	texts := make([]string, len(tokens.Tokens))
	for id, token := range tokens.Tokens {
		if !token.IsEnd && (!token.IsControl || slices.Contains(tags, token.Text)) {
			texts[id] = token.Text
		}
	}
	return &Factory{vocabulary: tokens, visibleTexts: texts, hasReasoning: strings.Contains(source, vocabulary.ReasoningEnd)}
}

// WithoutReasoning returns a factory whose turns leave reasoning and its tags in the text.
func (f *Factory) WithoutReasoning() *Factory {
	return &Factory{vocabulary: f.vocabulary, visibleTexts: f.visibleTexts}
}

// Turn generates the tokens that follow one prompt.
type Turn struct {
	factory    *Factory
	sampler    *sampling.Sampler
	constraint *output.Constraint
	parser     *output.Parser
	// position is the length of the context.
	position int
	// endPosition is the position at which the node ends the turn, unless the model has.
	endPosition int
	isFinished  bool
	isFreeText  bool
}

// CheckTokens returns an error unless the model has all of tokens.
func (f *Factory) CheckTokens(tokens []uint32) error {
	if !f.vocabulary.ContainsAll(tokens) {
		return fmt.Errorf("the context has a token beyond this model's vocabulary of %d", len(f.visibleTexts))
	}
	return nil
}

// NewTurn returns the turn after prompt, in the state that it had when it had drawn generated. Both
// must pass CheckTokens. maxTokens is that of engine.Sequence.
func (f *Factory) NewTurn(ctx context.Context, parameters engine.Parameters, seed uint64, maxTokens int, prompt, generated []uint32) (*Turn, error) {
	sampler, err := sampling.New(parameters, seed, prompt)
	if err != nil {
		return nil, err
	}
	format := output.Format{Parameters: parameters, Reasoning: f.getReasoning(prompt)}
	constraint, err := output.NewConstraint(ctx, format)
	if err != nil {
		return nil, err
	}
	turn := &Turn{factory: f, sampler: sampler, constraint: constraint, parser: output.NewParser(format), position: len(prompt), endPosition: len(prompt) + maxTokens}
	turn.isFreeText = format.IsFreeText()
	if len(parameters.Schema) == 0 && parameters.ToolChoice != engine.ToolChoiceRequired {
		turn.parser.ContinueCharacter(f.vocabulary.Decode(prompt[max(len(prompt)-utf8.UTFMax, 0):]))
	}
	for _, token := range generated {
		constraint.StartToken(ctx)
		if _, err := turn.addToken(token); err != nil {
			return nil, err
		}
	}
	return turn, nil
}

// getReasoning reads from the end of prompt whether the template has started or skipped the reasoning.
func (f *Factory) getReasoning(prompt []uint32) output.Reasoning {
	const maxSuffixTokens = 16
	suffix := strings.TrimSpace(f.vocabulary.Decode(prompt[max(len(prompt)-maxSuffixTokens, 0):]))
	switch {
	case !f.hasReasoning || strings.HasSuffix(suffix, vocabulary.ReasoningEnd):
		return output.ReasoningAbsent
	case strings.HasSuffix(suffix, vocabulary.ReasoningStart):
		return output.ReasoningStarted
	default:
		return output.ReasoningOptional
	}
}

// IsFinished reports whether the model has ended the turn.
func (t *Turn) IsFinished() bool {
	return t.isFinished
}

// DrawToken returns the next EventToken, without its ID. It overwrites logits.
func (t *Turn) DrawToken(ctx context.Context, logits []float32) (*engine.Event, error) {
	t.constraint.StartToken(ctx)
	t.sampler.ApplyPenalties(logits)
	token, isFound := t.sampler.DrawToken(logits, t.position, 0)
	if !isFound {
		return nil, errors.New("the model's logits are not finite")
	}
	// Checking one token is usually enough, and far cheaper than checking all.
	if t.allowsToken(token) {
		return t.addToken(token)
	}
	for candidate := range uint32(len(logits)) {
		if !t.allowsToken(candidate) {
			logits[candidate] = float32(math.Inf(-1))
		}
	}
	token, isFound = t.sampler.DrawToken(logits, t.position, 1)
	if !isFound {
		return nil, cmp.Or(t.constraint.GetError(), errUnspellable)
	}
	return t.addToken(token)
}

func (t *Turn) allowsToken(token uint32) bool {
	if t.factory.vocabulary.Tokens[token].IsEnd {
		return t.constraint.AllowsEnd()
	}
	text := t.factory.visibleTexts[token]
	return text != "" && t.constraint.AllowsText(text)
}

func (t *Turn) addToken(token uint32) (*engine.Event, error) {
	return t.addText(token, t.factory.visibleTexts[token], t.factory.vocabulary.Tokens[token].IsEnd)
}

func (t *Turn) addText(token uint32, text string, isEnd bool) (*engine.Event, error) {
	event := &engine.Event{Kind: engine.EventToken, Token: token}
	t.position++
	t.sampler.AddOutput(token)
	t.constraint.AddText(text)
	t.parser.ParseText(text, event)
	if isEnd {
		t.isFinished = true
		t.parser.EndTurn(event)
	} else if t.position == t.endPosition {
		t.parser.ReleaseWithheld(event)
	}
	return event, t.constraint.GetError()
}
