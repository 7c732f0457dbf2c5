package openai

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func parseTextRequest(content []byte) (completionRequest, *api.Error) {
	body := jsonbody.Parse(content)
	request := readCompletionOptions(body)
	prompt := body.GetField("prompt").Require()
	if prompt.IsArray() {
		prompts := slices.Collect(prompt.ListElements("an array"))
		if len(prompts) == 1 {
			prompt = prompts[0].Require()
		} else {
			prompt.RecordRefusal("must be one string, got an array of %d elements", len(prompts))
		}
	}
	request.input.Input = []byte(prompt.GetString())
	request.options.CheckUnreadOptions(body)
	return request, body.GetError()
}

func (h handlers) createTextCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseTextRequest(request.Content)
	if err != nil {
		return err
	}
	format := textFormat{includeUsage: parsed.includeUsage, tags: newReasoningTags(parsed.input.Input)}
	return completion.ServeEphemeralTurn(h.service, writer, request, parsed.input, parsed.options, format)
}

const reasoningStart, reasoningEnd = "<think>", "</think>"

// reasoningTags restores the tags that an engine removes when it separates reasoning from text.
// A text completion has no field for reasoning, and continues its prompt.
type reasoningTags struct {
	// isInPrompt reports that the prompt ends with reasoningStart.
	isInPrompt, isOpen bool
}

func newReasoningTags(prompt []byte) reasoningTags {
	return reasoningTags{isInPrompt: bytes.HasSuffix(bytes.TrimSpace(prompt), []byte(reasoningStart))}
}

// formatText returns the next text of the output, after the tag that precedes it, if any.
func (t *reasoningTags) formatText(kind completion.Kind, text []byte) []byte {
	wasOpen := t.isOpen
	t.isOpen = kind == completion.KindReasoning
	switch {
	case wasOpen && !t.isOpen:
		return append([]byte("\n"+reasoningEnd+"\n\n"), text...)
	case t.isOpen && !wasOpen && !t.isInPrompt:
		return append([]byte(reasoningStart+"\n"), text...)
	default:
		return text
	}
}

// textFormat is the completion.Format of text completions.
type textFormat struct {
	includeUsage bool
	tags         reasoningTags
}

func (textFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f textFormat) NewEncoder(turn *completion.Turn, options *completion.Options) api.Encoder {
	return &textEncoder{newChunkEncoder(newIdentity("cmpl", "text_completion", turn, options), options.Stop, f.includeUsage), f.tags}
}

func (f textFormat) NewResult(turn *completion.Turn, options *completion.Options, output completion.Output) any {
	var text []byte
	for _, part := range output.Parts {
		text = append(text, f.tags.formatText(part.Kind, part.Text)...)
	}
	return completionResult{
		identity: newIdentity("cmpl", "text_completion", turn, options),
		Choices:  []choice{{Text: new(string(text)), FinishReason: output.Reason.String()}},
		Usage:    newCompletionUsage(output.Summary),
	}
}

// textEncoder is the api.Encoder of a streamed text completion.
type textEncoder struct {
	chunkEncoder
	tags reasoningTags
}

const textPrefix = `"logprobs":null,"text":`

func (*textEncoder) AppendBegin(buffer []byte) []byte { return buffer }

func (e *textEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, textPrefix+`""`+unfinishedSuffix)
}

func (e *textEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		text := e.tags.formatText(fragment.Kind, fragment.Text)
		buffer = append(api.AppendJSONString(e.appendChoice(buffer, textPrefix), text), unfinishedSuffix...)
	}
	if entry.Kind == wire.EntryDone {
		return e.appendEnd(buffer, textPrefix+`""`)
	}
	return buffer
}
