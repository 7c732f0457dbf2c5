package openai

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// choiceFormat is the part that the formats of chat and text completions share.
type choiceFormat struct {
	includeUsage bool
	// hasContinuousUsage adds the choice's usage so far to each chunk with output.
	hasContinuousUsage bool
	// spellsIDs is that of logprobEncoder.
	spellsIDs bool
}

func readChoiceFormat(body *jsonbody.Object) choiceFormat {
	streamOptions := body.GetField("stream_options").GetObject()
	includeUsage := streamOptions.GetField("include_usage").GetBool()
	return choiceFormat{
		includeUsage:       includeUsage,
		hasContinuousUsage: streamOptions.GetField("continuous_usage_stats").GetBool() && includeUsage,
		spellsIDs:          body.GetField("return_tokens_as_token_ids").GetBool(),
	}
}

func (choiceFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

// logprobAppender is the logprobEncoder's method for one endpoint.
type logprobAppender func(e *logprobEncoder, buffer []byte, tokens []wire.Logprobs) []byte

// newResult returns a result whose choices lack their content.
func (f choiceFormat) newResult(identity identity, plan *completion.Plan, outputs []completion.Output, formatLogprobs func(arrayFactory) any) completionResult {
	result := completionResult{identity: identity, Choices: make([]choice, len(outputs))}
	summaries := make([]completion.Summary, len(outputs))
	for index, output := range outputs {
		current := choice{Index: index, FinishReason: output.Reason.String()}
		if plan.Parameters.Logprobs != nil {
			current.Logprobs = formatLogprobs(func(appendElement elementAppender) *logprobArray {
				return &logprobArray{output.Logprobs, appendElement, f.spellsIDs}
			})
		}
		if plan.ReturnsTokens {
			current.Tokens = output.Tokens
		}
		if count := len(output.Tokens); count > 0 && slices.Contains(plan.Parameters.StopTokens, output.Tokens[count-1]) {
			current.StopToken = new(output.Tokens[count-1])
		}
		result.Choices[index], summaries[index] = current, output.Summary
	}
	result.Usage = sumUsage(summaries)
	return result
}

// sumUsage returns the usage of a request's choices, which counts their input once.
func sumUsage(summaries []completion.Summary) completionUsage {
	total := summaries[0]
	for _, summary := range summaries[1:] {
		total.OutputTokens += summary.OutputTokens
		total.ReasoningTokens += summary.ReasoningTokens
	}
	return newCompletionUsage(total)
}

// getPromptTokens returns nil unless the request of turn has asked for them.
func getPromptTokens(turn *completion.Turn) []uint32 {
	if len(turn.Call.Reply.Tokens) == 0 {
		return nil
	}
	return wire.DecodeTokens(nil, turn.Call.Reply.Tokens)
}
