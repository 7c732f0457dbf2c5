// Package output defines what a model may write in a turn, and splits what it
// writes into text, reasoning and tool calls.
package output

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/grammar"
	"github.com/caldera-inference/tandem/internal/llama/schema"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

const (
	maxToolNameSize = 1024
	// maxCompileSteps limits the work for all schemas of a turn, and maxTokenSteps that for one token.
	maxCompileSteps = 10_000_000
	maxTokenSteps   = 100_000_000
)

// Reasoning states whether a turn starts with reasoning.
type Reasoning uint8

// The values of Reasoning.
const (
	ReasoningAbsent Reasoning = iota
	// ReasoningOptional lets the model start with vocabulary.ReasoningStart.
	ReasoningOptional
	// ReasoningStarted means that the prompt ends with vocabulary.ReasoningStart.
	ReasoningStarted
)

// Format describes the output of one turn.
type Format struct {
	Parameters engine.Parameters
	Reasoning  Reasoning
	// ForeignCall is a second way to start the first call, at the start of the turn.
	ForeignCall vocabulary.ForeignCall
}

// AllowsCalls reports whether the turn may have tool calls.
func (f Format) AllowsCalls() bool {
	return len(f.Parameters.Tools) > 0 && f.Parameters.ToolChoice != engine.ToolChoiceNone
}

// IsFreeText reports whether the answer may be any text.
func (f Format) IsFreeText() bool { return !f.AllowsCalls() && len(f.Parameters.Schema) == 0 }

// MayStartWithText reports whether the answer need not be a document or a call.
func (f Format) MayStartWithText() bool {
	return len(f.Parameters.Schema) == 0 && f.Parameters.ToolChoice != engine.ToolChoiceRequired
}

// listTools returns the tools that may be called.
func (f Format) listTools() []engine.Tool {
	return slices.DeleteFunc(slices.Clone(f.Parameters.Tools), func(tool engine.Tool) bool {
		return !f.AllowsCalls() || len(f.Parameters.AllowedTools) > 0 && !slices.Contains(f.Parameters.AllowedTools, tool.Name)
	})
}

// listForeignHeaders maps each text that starts a foreign call, up to its arguments, to the name of its tool.
func (f Format) listForeignHeaders() map[string]string {
	if f.ForeignCall.BeforeName == "" || f.ForeignCall.BeforeArguments == "" || !f.MayStartWithText() || f.Reasoning == ReasoningStarted {
		return nil
	}
	names := map[string]string{}
	for _, tool := range f.listTools() {
		names[f.ForeignCall.BeforeName+tool.Name+f.ForeignCall.BeforeArguments] = tool.Name
	}
	return names
}

// Constraint tracks the output of a turn against its Format.
type Constraint struct {
	rules *grammar.Grammar
	// rest matches the remainder of the turn.
	rest grammar.Expression
}

// NewConstraint compiles the schemas of format.
func NewConstraint(ctx context.Context, format Format) (*Constraint, error) {
	rules := grammar.New()
	rules.SetBudget(ctx, maxCompileSteps)
	answer, err := compileAnswer(rules, format)
	reasoning := rules.TextUntil(vocabulary.ReasoningEnd, rules.Sequence(rules.Repeat(rules.Literal("\n"), 0, 2), answer), false)
	foreignCalls := map[string]grammar.Expression{}
	for header, name := range format.listForeignHeaders() {
		foreignCalls[header] = rules.Consume(answer, vocabulary.CallStart+vocabulary.BeforeName+name+vocabulary.BeforeArguments)
	}
	answer = rules.ReplaceRests(answer, foreignCalls)
	starts := map[Reasoning]grammar.Expression{
		ReasoningAbsent:   answer,
		ReasoningOptional: rules.Choice(answer, rules.Sequence(rules.Literal(vocabulary.ReasoningStart), reasoning)),
		ReasoningStarted:  reasoning,
	}
	if rules.GetError() != nil {
		return nil, fmt.Errorf("the schemas are too complex: %w", rules.GetError())
	}
	if err != nil {
		return nil, err
	}
	return &Constraint{rules: rules, rest: starts[format.Reasoning]}, nil
}

// StartToken begins the work for one token, which ends early with ctx.
func (c *Constraint) StartToken(ctx context.Context) { c.rules.SetBudget(ctx, maxTokenSteps) }

// GetError returns nil unless the work for a token has ended early. No result is valid after that.
func (c *Constraint) GetError() error {
	err := c.rules.GetError()
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("%w: apply the JSON schemas to a token: %w", engine.ErrInvalidInput, err)
}

// AllowsText reports whether the output may continue with text.
func (c *Constraint) AllowsText(text string) bool {
	return c.AllowsOutput(text, false)
}

// AllowsOutput reports whether the output may continue with text, and with isEnd also end there.
func (c *Constraint) AllowsOutput(text string, isEnd bool) bool {
	rest := c.rules.Consume(c.rest, text)
	return rest != grammar.Nothing && (!isEnd || c.rules.MatchesEmpty(rest))
}

// AllowsEnd reports whether the output is complete.
func (c *Constraint) AllowsEnd() bool {
	return c.rules.MatchesEmpty(c.rest)
}

// FormatGBNF returns the grammar of the rest of the output, which must not end inside a character.
func (c *Constraint) FormatGBNF(ctx context.Context) (string, error) {
	c.rules.SetBudget(ctx, maxCompileSteps)
	text, err := c.rules.FormatGBNF(c.rest)
	if err != nil {
		return "", cmp.Or(ctx.Err(), fmt.Errorf("%w: the schemas are too complex: %w", engine.ErrInvalidInput, err))
	}
	return text, nil
}

// AddText appends text to the output.
func (c *Constraint) AddText(text string) {
	c.rest = c.rules.Consume(c.rest, text)
}

func compileAnswer(rules *grammar.Grammar, format Format) (grammar.Expression, error) {
	if format.MayStartWithText() && !format.AllowsCalls() {
		return rules.Repeat(rules.ByteRange(0, 0xff), 0, grammar.Unbounded), nil
	}
	schemas := schema.NewCompiler(rules)
	afterCallStart, err := compileCalls(rules, schemas, format)
	if err != nil {
		return grammar.Nothing, err
	}
	calls := rules.Sequence(rules.Literal(vocabulary.CallStart), afterCallStart)
	switch {
	case format.Parameters.ToolChoice == engine.ToolChoiceRequired:
		if calls == grammar.Nothing {
			return grammar.Nothing, errors.New("tool_choice requires a tool call, but no tool may be called")
		}
		return calls, nil
	case len(format.Parameters.Schema) > 0:
		document, err := schemas.Compile(format.Parameters.Schema, schema.Options{IsStrict: true})
		if err != nil {
			return grammar.Nothing, fmt.Errorf("response schema: %w", err)
		}
		return rules.Choice(document, calls), nil
	default:
		return rules.TextUntil(vocabulary.CallStart, afterCallStart, true), nil
	}
}

// compileCalls matches the tool calls of a turn, without the first vocabulary.CallStart.
func compileCalls(rules *grammar.Grammar, schemas schema.Compiler, format Format) (grammar.Expression, error) {
	if !format.AllowsCalls() {
		return grammar.Nothing, nil
	}
	var options []grammar.Expression
	for _, tool := range format.listTools() {
		if strings.ContainsAny(tool.Name, `"\`) || len(tool.Name) > maxToolNameSize {
			return grammar.Nothing, fmt.Errorf("the tool name %.80q has a quote, a backslash or more than %d bytes", tool.Name, maxToolNameSize)
		}
		if len(tool.Parameters) == 0 {
			tool.Parameters = json.RawMessage(`{"properties":{}}`)
		}
		arguments, err := schemas.Compile(tool.Parameters, schema.Options{IsStrict: tool.Strict, RequiresObject: true})
		if err != nil {
			return grammar.Nothing, fmt.Errorf("parameters of the tool %q: %w", tool.Name, err)
		}
		options = append(options, rules.Sequence(rules.Literal(tool.Name+vocabulary.BeforeArguments), arguments))
	}
	call := rules.Sequence(rules.Literal(vocabulary.BeforeName), rules.Choice(options...), rules.Literal(vocabulary.AfterArguments+vocabulary.CallEnd))
	if format.Parameters.SingleToolCall {
		return call, nil
	}
	nextCall := rules.Sequence(rules.Literal("\n"+vocabulary.CallStart), call)
	// Without the optional line break, writing one would force another call.
	return rules.Sequence(call, rules.Repeat(nextCall, 0, grammar.Unbounded), rules.Optional(rules.Literal("\n"))), nil
}
