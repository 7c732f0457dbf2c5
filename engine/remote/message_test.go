package remote

import (
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/engine"
)

func TestTokenMessageKeepsItsGroup(t *testing.T) {
	expected := engine.Event{
		Kind: engine.EventToken, ID: 1, Token: 3, Text: []byte("b"), Finish: engine.FinishStop,
		Preceding: []engine.Event{{Kind: engine.EventToken, Token: 2, Text: []byte("a")}},
	}
	var received message
	encoded, err := cbor.Marshal(encodeEvent(expected))
	if err == nil {
		err = cbor.Unmarshal(encoded, &received)
	}
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := decodeToken(&received); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v and error %v, expected %+v", actual, err, expected)
	}
}
