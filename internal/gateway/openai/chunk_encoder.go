package openai

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A chunk with a choice is choicePrefix, the content and a suffix.
const (
	unfinishedChoiceEnd = `,"finish_reason":null}]`
	chunkEnd            = "}\n\n"
	unfinishedSuffix    = unfinishedChoiceEnd + chunkEnd
)

// chunkEncoder is the part that the encoders of chat and text completions share.
type chunkEncoder struct {
	// choicePrefix is the start of each chunk, through the comma after its choice's index. Its
	// first identitySize bytes end with the comma after its identity.
	choicePrefix string
	identitySize int
	splitter     completion.Splitter
	includeUsage bool
	isOnlyChoice bool
	// details is nil unless the request has asked for any.
	details *tokenDetails
}

// tokenDetails is what a token's last chunk has besides its content.
type tokenDetails struct {
	// appendLogprobs is nil without log probabilities.
	appendLogprobs                    logprobAppender
	logprobs                          logprobEncoder
	returnsTokens, hasContinuousUsage bool
	// promptTokens is empty once it has been sent.
	promptTokens []byte
	stopTokens   []uint32
	// stopToken is set by the token that is one of those.
	stopToken *uint32
	usage     wire.Done
}

// newChunkEncoder returns the encoder of the last of turns.
func (f choiceFormat) newChunkEncoder(identity identity, turns []*completion.Turn, plan *completion.Plan, appendLogprobs logprobAppender) chunkEncoder {
	prefix := jsonbody.Append([]byte("data: "), identity)
	prefix[len(prefix)-1] = ','
	e := chunkEncoder{identitySize: len(prefix), splitter: completion.NewSplitter(plan.Stop), includeUsage: f.includeUsage, isOnlyChoice: plan.ChoiceCount <= 1}
	e.choicePrefix = string(fmt.Appendf(prefix, `"choices":[{"index":%d,`, len(turns)-1))
	e.splitter.DelayStop(plan.Parameters.MinTokens)
	if plan.Parameters.Logprobs == nil {
		appendLogprobs = nil
	}
	if appendLogprobs != nil || plan.ReturnsTokens || f.hasContinuousUsage || len(plan.Parameters.StopTokens) > 0 {
		reply := turns[0].Call.Reply
		e.details = &tokenDetails{
			appendLogprobs: appendLogprobs, logprobs: logprobEncoder{spellsIDs: f.spellsIDs},
			returnsTokens: plan.ReturnsTokens, hasContinuousUsage: f.hasContinuousUsage,
			promptTokens: reply.Tokens, stopTokens: plan.Parameters.StopTokens, usage: wire.Done{InputTokens: reply.Turn.InputTokens},
		}
	}
	return e
}

// appendChoice appends the start of a chunk, through content.
func (e *chunkEncoder) appendChoice(buffer []byte, content string) []byte {
	return append(append(buffer, e.choicePrefix...), content...)
}

// appendPromptTokens appends the field prompt_token_ids with a leading comma, if that is still due.
func (d *tokenDetails) appendPromptTokens(buffer []byte) []byte {
	if d != nil && len(d.promptTokens) > 0 {
		buffer = jsonbody.Append(append(buffer, `,"prompt_token_ids":`...), wire.DecodeTokens(nil, d.promptTokens))
		d.promptTokens = nil
	}
	return buffer
}

// appendDetails appends the fields of the choice for the token entry, and ends its chunk.
func (d *tokenDetails) appendDetails(buffer []byte, entry *wire.Entry) []byte {
	buffer = d.appendPromptTokens(buffer)
	if d.appendLogprobs != nil {
		buffer = d.appendLogprobs(&d.logprobs, append(buffer, `,"logprobs":`...), []wire.Logprobs{entry.Logprobs})
	}
	if d.returnsTokens {
		buffer = append(strconv.AppendUint(append(buffer, `,"token_ids":[`...), uint64(entry.Token), 10), ']')
	}
	if d.stopToken = nil; slices.Contains(d.stopTokens, entry.Token) {
		d.stopToken = new(entry.Token)
	}
	buffer = append(buffer, unfinishedChoiceEnd...)
	if d.usage.OutputTokens++; d.hasContinuousUsage {
		input, output := d.usage.InputTokens, d.usage.OutputTokens
		buffer = fmt.Appendf(buffer, `,"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}`, input, output, input+output)
	}
	return append(buffer, chunkEnd...)
}

// hasDetails reports whether entry needs a chunk that ends with appendDetails, even without any content.
func (e *chunkEncoder) hasDetails(entry *wire.Entry) bool {
	return e.details != nil && entry.Kind == wire.EntryToken
}

// appendEnd appends the chunks of the done event. emptyContent is the content of a
// choice that has none.
func (e *chunkEncoder) appendEnd(buffer []byte, emptyContent string) []byte {
	if e.splitter.Reason == wire.FinishCancelled {
		return e.AppendError(buffer, completion.ErrCancelled)
	}
	buffer = e.appendChoice(buffer, emptyContent)
	if e.details != nil && e.details.stopToken != nil {
		buffer = fmt.Appendf(buffer, `,"stop_reason":%d`, *e.details.stopToken)
	}
	buffer = fmt.Appendf(buffer, `,"finish_reason":"%s"}]`+chunkEnd, e.splitter.Reason)
	if !e.isOnlyChoice {
		return buffer
	}
	return e.AppendStreamEnd(buffer, []completion.Summary{e.splitter.Summary})
}

func (e *chunkEncoder) GetSummary() completion.Summary { return e.splitter.Summary }

func (e *chunkEncoder) AppendStreamEnd(buffer []byte, summaries []completion.Summary) []byte {
	if e.includeUsage {
		buffer = append(append(buffer, e.choicePrefix[:e.identitySize]...), `"choices":[],"usage":`...)
		buffer = append(jsonbody.Append(buffer, sumUsage(summaries)), chunkEnd...)
	}
	return append(buffer, "data: [DONE]\n\n"...)
}

// AppendError appends an event without a name, because old SDKs skip named events.
func (*chunkEncoder) AppendError(buffer []byte, err *api.Error) []byte {
	return append(appendErrorBody(err, append(buffer, "data: "...)), "\n\n"...)
}
