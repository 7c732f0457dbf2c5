package output

import (
	"encoding/json"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

func TestCallTagInsideDocumentIsText(t *testing.T) {
	const document = `{"tag": "` + vocabulary.CallStart + `"}`
	const call = vocabulary.CallStart + vocabulary.BeforeName + "find" + vocabulary.BeforeArguments + "{}" + vocabulary.AfterArguments + vocabulary.CallEnd
	parameters := engine.Parameters{Tools: []engine.Tool{{Name: "find"}}, Schema: json.RawMessage(`{}`)}
	for reasoning, prefix := range map[Reasoning]string{ReasoningAbsent: "", ReasoningOptional: "", ReasoningStarted: "Hm." + vocabulary.ReasoningEnd + "\n\n"} {
		for answer, expected := range map[string]struct {
			text       string
			deltaCount int
		}{document: {text: document}, call + "\n" + call: {deltaCount: 4}} {
			parser := NewParser(Format{Parameters: parameters, Reasoning: reasoning})
			var event engine.Event
			parser.ParseText(prefix, &engine.Event{})
			parser.ParseText(answer, &event)
			parser.EndTurn(&event)
			if string(event.Text) != expected.text || len(event.Deltas) != expected.deltaCount {
				t.Errorf("%q gives the text %q and %d deltas, expected %+v", prefix+answer, event.Text, len(event.Deltas), expected)
			}
		}
	}
}
