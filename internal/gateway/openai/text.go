package openai

import (
	"math"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func parseTextRequest(content []byte) (completionRequest, *api.Error) {
	body := jsonbody.Parse(content)
	request := readCompletionOptions(body)
	request.input = readPrompt(body.GetField("prompt").Require())
	request.options.CheckUnreadOptions(body)
	return request, body.GetError()
}

// readPrompt accepts a string or an array of token IDs, and a batch of one of those.
func readPrompt(prompt jsonbody.Value) wire.Request {
	if prompt.IsArray() {
		for first := range prompt.ListElements("an array") {
			if first.IsString() || first.IsArray() {
				if count := prompt.CountElements(); count > 1 {
					prompt.RecordRefusal("must be one prompt, got a batch of %d", count)
				}
				prompt = first
			}
			break
		}
	}
	if !prompt.IsArray() {
		return wire.Request{Input: []byte(prompt.GetString()), PromptForm: wire.PromptText}
	}
	tokens := make([]uint32, 0, prompt.CountElements())
	for element := range prompt.ListElements("an array") {
		id := element.Require().GetInt()
		if id < 0 || id > math.MaxUint32 {
			element.RecordRefusal("is not the ID of a token, got %s", element)
		}
		tokens = append(tokens, uint32(id))
	}
	if len(tokens) == 0 {
		prompt.RecordRefusal("must not be an empty array")
	}
	return wire.Request{Input: wire.EncodeTokens(tokens), PromptForm: wire.PromptTokens}
}

func (h handlers) createTextCompletion(writer http.ResponseWriter, request *api.Request) *api.Error {
	parsed, err := parseTextRequest(request.Content)
	if err != nil {
		return err
	}
	model := h.service.GetModel(parsed.options.Model)
	if !model.SupportsRaw {
		parsed.options.IgnorePath("prompt.control_tokens")
	}
	plan, err := parsed.options.Validate(nil, model)
	if err != nil {
		return err
	}
	if err := plan.FillOperation(&parsed.input); err != nil {
		return err
	}
	return completion.ServeEphemeralTurn(h.service, writer, request, parsed.input, plan, textFormat{parsed.includeUsage})
}

// textFormat is the completion.Format of text completions. Their text includes any other kind of output,
// which only an engine without engine.Info.SupportsRaw emits.
type textFormat struct {
	includeUsage bool
}

func (textFormat) AppendErrorBody(err *api.Error, buffer []byte) []byte {
	return appendErrorBody(err, buffer)
}

func (f textFormat) NewEncoder(turn *completion.Turn, plan *completion.Plan) api.Encoder {
	return &textEncoder{newChunkEncoder(newIdentity("cmpl", "text_completion", turn, plan), plan.Stop, f.includeUsage)}
}

func (textFormat) NewResult(turn *completion.Turn, plan *completion.Plan, output completion.Output) any {
	var text []byte
	for _, part := range output.Parts {
		text = append(text, part.Text...)
	}
	return completionResult{
		identity: newIdentity("cmpl", "text_completion", turn, plan),
		Choices:  []choice{{Text: new(string(text)), FinishReason: output.Reason.String()}},
		Usage:    newCompletionUsage(output.Summary),
	}
}

// textEncoder is the api.Encoder of a streamed text completion.
type textEncoder struct{ chunkEncoder }

const textPrefix = `"logprobs":null,"text":`

func (*textEncoder) AppendBegin(buffer []byte) []byte { return buffer }

func (e *textEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, textPrefix+`""`+unfinishedSuffix)
}

func (e *textEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	for _, fragment := range e.splitter.SplitEvent(entry) {
		buffer = append(api.AppendJSONString(e.appendChoice(buffer, textPrefix), fragment.Text), unfinishedSuffix...)
	}
	if entry.Kind == wire.EntryDone {
		return e.appendEnd(buffer, textPrefix+`""`)
	}
	return buffer
}
