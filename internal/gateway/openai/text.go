package openai

import (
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
	request.input.ReasoningTags = wire.NewReasoningTags(request.input.Input)
	// The completion.Joiner applies the stop strings, in place of the completion.Splitter.
	request.input.Stop, request.options.Stop = request.options.Stop, nil
	request.options.CheckUnreadOptions(body)
	return request, body.GetError()
}

func (h handlers) createTextCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseTextRequest(request.Content)
	if err != nil {
		return err
	}
	format := textFormat{includeUsage: parsed.includeUsage, joiner: completion.NewJoiner(&parsed.input)}
	return completion.ServeEphemeralTurn(h.service, writer, request, parsed.input, parsed.options, format)
}

// textFormat is the completion.Format of text completions.
type textFormat struct {
	includeUsage bool
	joiner       completion.Joiner
}

func (textFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f textFormat) NewEncoder(turn *completion.Turn, options *completion.Options) api.Encoder {
	return &textEncoder{newChunkEncoder(newIdentity("cmpl", "text_completion", turn, options), nil, f.includeUsage), f.joiner}
}

func (f textFormat) NewResult(turn *completion.Turn, options *completion.Options, output completion.Output) any {
	for _, part := range output.Parts {
		f.joiner.AddText(part.Kind, part.Text)
	}
	text := f.joiner.ReleaseText(true)
	return completionResult{
		identity: newIdentity("cmpl", "text_completion", turn, options),
		Choices:  []choice{{Text: new(string(text)), FinishReason: f.joiner.GetReason(output.Reason).String()}},
		Usage:    newCompletionUsage(output.Summary),
	}
}

// textEncoder is the api.Encoder of a streamed text completion.
type textEncoder struct {
	chunkEncoder
	joiner completion.Joiner
}

const textPrefix = `"logprobs":null,"text":`

func (*textEncoder) AppendBegin(buffer []byte) []byte { return buffer }

func (e *textEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, textPrefix+`""`+unfinishedSuffix)
}

func (e *textEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		e.joiner.AddText(fragment.Kind, fragment.Text)
	}
	if text := e.joiner.ReleaseText(entry.Kind == wire.EntryDone); len(text) > 0 {
		buffer = append(api.AppendJSONString(e.appendChoice(buffer, textPrefix), text), unfinishedSuffix...)
	}
	if entry.Kind == wire.EntryDone {
		e.splitter.Reason = e.joiner.GetReason(e.splitter.Reason)
		return e.appendEnd(buffer, textPrefix+`""`)
	}
	return buffer
}
