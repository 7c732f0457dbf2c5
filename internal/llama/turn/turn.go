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

// maxSuffixTokens tokens at the end of a prompt hold the header of its answer.
const maxSuffixTokens = 16

var errUnspellable = fmt.Errorf("%w: no token of the model's vocabulary continues the JSON schema", engine.ErrInvalidInput)

// Factory makes the turns of one model. It is safe for concurrent use.
type Factory struct {
	vocabulary *vocabulary.Vocabulary
	// visibleTexts holds what each token adds to the output.
	visibleTexts []string
	// hasReasoning reports that the template mentions reasoning, and isRaw that its tags are always text.
	hasReasoning, isRaw bool
	foreignCall         vocabulary.ForeignCall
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
	return &Factory{vocabulary: f.vocabulary, visibleTexts: f.visibleTexts, isRaw: true}
}

// WithForeignCall returns a factory whose turns may also start a tool call as call describes. They have no GBNF.
func (f *Factory) WithForeignCall(call vocabulary.ForeignCall) *Factory {
	result := *f
	result.foreignCall = call
	return &result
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
	// minEndPosition is the first position after which a token may end the turn.
	minEndPosition int
	stopTokens     []uint32
	ignoresEOS     bool
	logprobCount   *int
	// callToken, unless nil, is a control token that stands for vocabulary.CallStart.
	callToken *uint32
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
	if err := parameters.CheckTokens(len(f.visibleTexts)); err != nil {
		return nil, err
	}
	sampler, err := sampling.New(parameters, seed, prompt)
	if err != nil {
		return nil, err
	}
	format := output.Format{Parameters: parameters, Reasoning: f.getReasoning(prompt), ForeignCall: f.foreignCall}
	if !f.hasReasoning && !f.isRaw && format.MayStartWithText() && f.isTagUnrequested(prompt) {
		format.Reasoning = output.ReasoningOptional
	}
	constraint, err := output.NewConstraint(ctx, format)
	if err != nil {
		return nil, err
	}
	turn := &Turn{factory: f, sampler: sampler, constraint: constraint, parser: output.NewParser(format), position: len(prompt), endPosition: len(prompt) + maxTokens}
	turn.isFreeText = format.IsFreeText()
	turn.minEndPosition, turn.stopTokens = len(prompt)+parameters.MinTokens, parameters.StopTokens
	turn.ignoresEOS, turn.logprobCount = parameters.IgnoresEOS, parameters.Logprobs
	if format.AllowsCalls() {
		turn.callToken = f.foreignCall.ControlToken
	}
	if format.MayStartWithText() {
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

// isTagUnrequested reports whether prompt ends with the header of an answer, and has vocabulary.ReasoningStart
// only at the start of earlier answers. A model that starts with that tag then does so because it reasons.
func (f *Factory) isTagUnrequested(prompt []uint32) bool {
	for index := len(prompt) - 1; index > max(len(prompt)-maxSuffixTokens, 0); index-- {
		if f.vocabulary.Tokens[prompt[index]].IsControl {
			text, header := f.vocabulary.Decode(prompt), f.vocabulary.Decode(prompt[index:])
			return strings.Count(text, vocabulary.ReasoningStart) == strings.Count(text, header+vocabulary.ReasoningStart)
		}
	}
	return false
}

// IsFinished reports whether the model has ended the turn.
func (t *Turn) IsFinished() bool {
	return t.isFinished
}

// DrawToken returns the next EventToken, without its ID. It overwrites logits.
func (t *Turn) DrawToken(ctx context.Context, logits []float32) (*engine.Event, error) {
	var modelLogits []float32
	if t.logprobCount != nil {
		modelLogits = slices.Clone(logits)
	}
	t.constraint.StartToken(ctx)
	token, err := t.selectToken(logits)
	if err != nil {
		return nil, err
	}
	event, err := t.addToken(token)
	if t.logprobCount != nil {
		event.Logprobs = sampling.ListLogprobs(modelLogits, token, *t.logprobCount)
		for index, logprob := range event.Logprobs {
			event.Logprobs[index].Bytes = []byte(t.factory.vocabulary.Tokens[logprob.Token].Text)
		}
	}
	return event, err
}

func (t *Turn) selectToken(logits []float32) (uint32, error) {
	t.sampler.ApplyPenalties(logits)
	token, isFound := t.sampler.DrawToken(logits, t.position, 0)
	if !isFound {
		return 0, errors.New("the model's logits are not finite")
	}
	isEarly := func(token uint32) bool { return t.position < t.minEndPosition && t.isEnd(token) }
	// Checking one token is usually enough, and far cheaper than checking all.
	if t.allowsToken(token) && !isEarly(token) {
		return token, nil
	}
	earlyEnd := -1
	for candidate := range uint32(len(logits)) {
		isAllowed := t.allowsToken(candidate)
		if isAllowed && isEarly(candidate) {
			earlyEnd, isAllowed = int(candidate), false
		}
		if !isAllowed {
			logits[candidate] = float32(math.Inf(-1))
		}
	}
	if token, isFound = t.sampler.DrawToken(logits, t.position, 1); isFound {
		return token, nil
	}
	if earlyEnd >= 0 { // The grammar is complete.
		return uint32(earlyEnd), nil
	}
	return 0, cmp.Or(t.constraint.GetError(), errUnspellable)
}

// isEnd reports whether token ends the turn.
func (t *Turn) isEnd(token uint32) bool {
	return t.factory.vocabulary.Tokens[token].IsEnd && !t.ignoresEOS || slices.Contains(t.stopTokens, token)
}

func (t *Turn) allowsToken(token uint32) bool {
	if (t.factory.vocabulary.Tokens[token].IsEnd || t.isEnd(token)) && t.constraint.AllowsEnd() {
		return true
	}
	text := t.getText(token)
	return text != "" && t.constraint.AllowsText(text)
}

// getText returns what token adds to the output.
func (t *Turn) getText(token uint32) string {
	if t.callToken != nil && token == *t.callToken {
		return vocabulary.CallStart
	}
	return t.factory.visibleTexts[token]
}

func (t *Turn) addToken(token uint32) (*engine.Event, error) {
	if t.isEnd(token) {
		return t.addText(token, "", true)
	}
	return t.addText(token, t.getText(token), false)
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
		if slices.Contains(t.stopTokens, token) && !t.constraint.AllowsEnd() {
			event.Finish = engine.FinishStop // A tool call may be incomplete.
		}
	} else if t.position == t.endPosition {
		t.parser.ReleaseWithheld(event)
	}
	return event, t.constraint.GetError()
}
