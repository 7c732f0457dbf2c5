package openai

import (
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
		tokens = append(tokens, completion.ReadTokenID(element))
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
	plan, operation, err := h.planCompletion(request, parsed)
	if err != nil {
		return err
	}
	return completion.ServeChoices(h.service, writer, request, operation, plan, textFormat{parsed.format})
}

// textFormat is the completion.ChoiceFormat of text completions. Their text includes any other kind of output,
// which only an engine without engine.Info.SupportsRaw emits.
type textFormat struct{ choiceFormat }

func (f textFormat) NewEncoder(turn *completion.Turn, plan *completion.Plan) api.Encoder {
	return f.NewChoiceEncoder([]*completion.Turn{turn}, plan)
}

func (f textFormat) NewChoiceEncoder(turns []*completion.Turn, plan *completion.Plan) completion.ChoiceEncoder {
	return &textEncoder{f.newChunkEncoder(newIdentity("cmpl", "text_completion", turns[0], plan), turns, plan, (*logprobEncoder).appendTextObject)}
}

func (f textFormat) NewResult(turn *completion.Turn, plan *completion.Plan, output completion.Output) any {
	return f.NewChoicesResult([]*completion.Turn{turn}, plan, []completion.Output{output})
}

func (f textFormat) NewChoicesResult(turns []*completion.Turn, plan *completion.Plan, outputs []completion.Output) any {
	result := f.newResult(newIdentity("cmpl", "text_completion", turns[0], plan), plan, outputs, formatTextLogprobs)
	promptTokens := getPromptTokens(turns[0])
	for index, output := range outputs {
		var text []byte
		for _, part := range output.Parts {
			text = append(text, part.Text...)
		}
		result.Choices[index].Text, result.Choices[index].PromptTokens = new(string(text)), promptTokens
	}
	return result
}

// textEncoder is the api.Encoder of a streamed text completion.
type textEncoder struct{ chunkEncoder }

const textPrefix = `"logprobs":null,"text":`

func (*textEncoder) AppendBegin(buffer []byte) []byte { return buffer }

func (e *textEncoder) AppendKeepAlive(buffer []byte) []byte {
	return e.appendChoice(buffer, textPrefix+`""`+unfinishedSuffix)
}

func (e *textEncoder) AppendEvent(buffer []byte, _ uint64, entry *wire.Entry) []byte {
	fragments := e.splitter.SplitEvent(entry)
	if e.hasDetails(entry) {
		var text []byte
		for _, fragment := range fragments {
			text = append(text, fragment.Text...)
		}
		prefix := textPrefix
		if e.details.appendLogprobs != nil {
			prefix = `"text":`
		}
		return e.details.appendDetails(api.AppendJSONString(e.appendChoice(buffer, prefix), text), entry)
	}
	for _, fragment := range fragments {
		buffer = append(api.AppendJSONString(e.appendChoice(buffer, textPrefix), fragment.Text), unfinishedSuffix...)
	}
	if entry.Kind == wire.EntryDone {
		return e.appendEnd(buffer, textPrefix+`""`)
	}
	return buffer
}
