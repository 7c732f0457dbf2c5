package upstream

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

// The node ends a turn at the token whose text completes a stop string.
func TestEachTokenOfAGroupHasItsOwnOutput(t *testing.T) {
	call := []engine.Delta{{Kind: engine.DeltaToolName, Text: []byte("f")}, {Kind: engine.DeltaToolArguments, Text: []byte(`{"a": 1}`)}}
	e := encoder{remainingCount: 99}
	var events []engine.Event
	for _, test := range []struct {
		chunk     Chunk
		spellings string
	}{
		{Chunk{Tokens: make([]uint32, 1), Text: []byte("Shall"), IsHeld: true}, ""},
		{Chunk{Tokens: make([]uint32, 2), Text: []byte("漢")}, ""},
		{Chunk{Tokens: make([]uint32, 6), Text: []byte("< I?"), Deltas: call, Finish: engine.FinishToolCalls}, ` I|?|<call>|f|{"a":1}|</call>`},
	} {
		var err error
		if events, err = e.addChunk(test.chunk, bytes.Split([]byte(test.spellings), []byte("|"))); err != nil {
			t.Fatal(err)
		}
	}
	actual := ""
	for _, event := range append(events[0].Preceding, events[0]) {
		for actual += fmt.Sprintf("|%s", event.Text); len(event.Deltas) > 0; event.Deltas = event.Deltas[1:] {
			actual += string(event.Deltas[0].Text)
		}
	}
	if expected := `|Shall||漢|< I|?||f||{"a": 1}`; actual != expected {
		t.Errorf("the tokens have the output %s, expected %s", actual, expected)
	}
}
