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
	request.options.CheckUnreadOptions(body)
	return request, body.GetError()
}

func (h handlers) createTextCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseTextRequest(request.Content)
	if err != nil {
		return err
	}
	return completion.ServeEphemeralTurn(h.service, writer, request, parsed.input, parsed.options, textFormat{parsed.includeUsage})
}

// textFormat is the completion.Format of text completions.
type textFormat struct {
	includeUsage bool
}

func (textFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f textFormat) NewEncoder(turn *completion.Turn, options *completion.Options) api.Encoder {
	return &textEncoder{newChunkEncoder(newIdentity("cmpl", "text_completion", turn, options), options.Stop, f.includeUsage)}
}

func (textFormat) NewResult(turn *completion.Turn, options *completion.Options, output completion.Output) any {
	return completionResult{
		identity: newIdentity("cmpl", "text_completion", turn, options),
		Choices:  []choice{{Text: new(output.JoinText(completion.KindText)), FinishReason: output.Reason.String()}},
		Usage:    newCompletionUsage(output.Summary),
	}
}

// textEncoder is the api.Encoder of a streamed text completion.
type textEncoder struct {
	chunkEncoder
}

const textPrefix = `"logprobs":null,"text":`

func (*textEncoder) AppendBegin(buffer []byte) []byte { return buffer }

func (e *textEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, textPrefix+`""`+unfinishedSuffix)
}

func (e *textEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		if fragment.Kind == completion.KindText {
			buffer = append(api.AppendJSONString(e.appendChoice(buffer, textPrefix), fragment.Text), unfinishedSuffix...)
		}
	}
	if entry.Kind == wire.EntryDone {
		return e.appendEnd(buffer, textPrefix+`""`)
	}
	return buffer
}
