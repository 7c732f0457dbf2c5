package openai

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// defaultField is a field that a request may omit, but the Open Responses schema requires in a response.
type defaultField struct{ name, valueJSON string }

var (
	functionDefaults  = []defaultField{{"type", `"function"`}, {"description", "null"}, {"parameters", "null"}, {"strict", "false"}}
	textDefaults      = []defaultField{{"format", `{"type":"text"}`}}
	reasoningDefaults = []defaultField{{"effort", "null"}, {"summary", "null"}}
)

// addDefaults returns the JSON text of an object, with those of defaults that it lacks.
func addDefaults(value jsonbody.Value, defaults []defaultField) json.RawMessage {
	object, text := value.GetObject(), []byte("{")
	if value.IsObject() {
		text = bytes.TrimSuffix(value.GetJSON(), []byte("}"))
	}
	for _, field := range defaults {
		if object.HasField(field.name) {
			continue
		}
		if len(text) > 1 {
			text = append(text, ',')
		}
		text = fmt.Appendf(text, "%q:%s", field.name, field.valueJSON)
	}
	return append(text, '}')
}

// echoTools returns the request's tools as a response repeats them.
func echoTools(field jsonbody.Value) json.RawMessage {
	var tools [][]byte
	for element := range field.ListElements("an array") {
		if cmp.Or(element.GetObject().GetField("type").AliasString(), "function") == "function" {
			tools = append(tools, addDefaults(element, functionDefaults))
		} else {
			tools = append(tools, element.GetJSON())
		}
	}
	return fmt.Appendf(nil, "[%s]", bytes.Join(tools, []byte(",")))
}

func readMetadata(field jsonbody.Value) map[string]string {
	metadata := map[string]string{}
	for key, value := range field.GetObject().ListUnreadFields() {
		if !value.IsNull() {
			metadata[key] = value.GetString()
		}
	}
	return metadata
}

// readSavedOptions returns the options that a response repeats.
func readSavedOptions(body *jsonbody.Object, options *completion.Options) *savedResponse {
	small := smallOptions{
		CreatedAt:          time.Now().Unix(),
		Background:         body.GetField("background").GetBool(),
		Store:              body.GetField("store").GetBoolOrTrue(),
		Metadata:           readMetadata(body.GetField("metadata")),
		ParallelToolCalls:  !options.Parameters.SingleToolCall,
		PreviousResponseID: jsonbody.MakeNullable(body.GetField(previousIDField).GetString()),
		ToolChoice:         json.RawMessage(`"auto"`),
		Temperature:        cmp.Or(options.Parameters.Temperature, new(1.0)),
		TopP:               cmp.Or(options.Parameters.TopP, new(1.0)),
		PresencePenalty:    options.Parameters.PresencePenalty,
		FrequencyPenalty:   options.Parameters.FrequencyPenalty,
		Stop:               options.Stop,
		MaxToolCalls:       body.GetField("max_tool_calls").GetJSON(),
		SafetyIdentifier:   body.GetField("safety_identifier").GetJSON(),
		PromptCacheKey:     body.GetField("prompt_cache_key").GetJSON(),
	}
	if choice := body.GetField("tool_choice"); !choice.IsEmpty() {
		small.ToolChoice = choice.GetJSON()
	}
	if reasoning := body.GetField("reasoning"); !reasoning.IsNull() {
		small.Reasoning = addDefaults(reasoning, reasoningDefaults)
	}
	if len(small.Stop) > 0 && options.Parameters.MinTokens > 0 {
		body.GetField("min_tokens").RecordRefusal("cannot be combined with stop in a response; use chat completions")
	}
	if small.Background && !small.Store {
		body.GetField("store").RecordRefusal("must be true with background")
	}
	return &savedResponse{
		metadata: responseMetadata{Options: small, HasSummary: readReasoning(body, options), TopLogprobs: *cmp.Or(options.Parameters.Logprobs, new(0))},
		large: largeOptions{
			Instructions: jsonbody.MakeNullable(body.GetField("instructions").GetString()),
			Tools:        echoTools(body.GetField("tools")),
			Text:         addDefaults(body.GetField("text"), textDefaults),
		},
	}
}
