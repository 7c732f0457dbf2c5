package wire

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/caldera-inference/tandem/engine"
)

// TestGoldenBytes encodes the JSON values in testdata/golden. Members of two releases
// exchange these bytes during a rolling upgrade, so an expected output may change only
// with MinProtocolVersion. A new message or field gets a new case.
func TestGoldenBytes(t *testing.T) {
	datadriven.RunTest(t, "testdata/golden", func(t *testing.T, data *datadriven.TestData) string {
		return fmt.Sprintf("%x", encodeJSON(t, data.Cmd, data.Input))
	})
}

func encodeJSON(t *testing.T, typeName, input string) []byte {
	parseInput := func(target any) {
		parser := json.NewDecoder(strings.NewReader(input))
		parser.DisallowUnknownFields()
		if err := parser.Decode(target); err != nil {
			t.Fatalf("parse %s: %v", typeName, err)
		}
	}
	if typeName == "Conversation" {
		var messages []engine.Message
		parseInput(&messages)
		return AppendMessages(nil, messages...)
	}
	values := map[string]interface{ Encode([]byte) []byte }{"Header": new(Header), "BlockHeader": new(BlockHeader), "Entry": new(Entry)}
	if value := values[typeName]; value != nil {
		parseInput(value)
		return value.Encode(nil)
	}
	index := slices.IndexFunc(messageTypes[:], func(message Message) bool { return reflect.TypeOf(message).Elem().Name() == typeName })
	if index < 0 {
		t.Fatalf("message type %s does not exist", typeName)
	}
	message := newMessage(kind(index))
	parseInput(message)
	requireRoundTrip(t, exampleHeader, message)
	return EncodeMessage(nil, message)
}
