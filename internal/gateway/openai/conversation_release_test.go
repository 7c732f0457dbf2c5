package openai

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// releasedConversation has the items of a conversation as release 5be62f35 decodes and encodes them.
type releasedConversation struct {
	Items   []releasedItem `cbor:"3,keyasint,omitempty"`
	Pending []struct {
		Input []completion.Item `cbor:"2,keyasint,omitempty"`
	} `cbor:"4,keyasint,omitempty"`
}

type releasedItem struct {
	Item completion.Item `cbor:"1,keyasint"`
	JSON json.RawMessage `cbor:"2,keyasint,omitempty"`
}

func TestLastReleaseKeepsTheListedItems(t *testing.T) {
	const (
		hostedCall = `{"id":"ws_1","type":"web_search_call","status":"completed","action":{"query":"a"}}`
		reasoning  = `{"id":"rs_1","type":"reasoning","status":"completed","summary":[],"encrypted_content":"opaque"}`
	)
	readItems := func(input string) []conversationItem {
		r, err := parseResponseRequest([]byte(`{"model":"fake","conversation":"c","input":[` + input + `]}`))
		if err != nil {
			t.Fatal(err)
		}
		return r.listOwnItems()
	}
	c := &conversation{Pending: []pendingResponse{newPendingResponse("resp_A_0", readItems(reasoning))}}
	c.addItems(readItems(hostedCall))

	var released releasedConversation
	if err := cbor.Unmarshal(c.newChange().Value, &released); err != nil {
		t.Fatal(err)
	}
	added := released.Pending[0].Input[0]
	if actual := new(savedResponse).formatItem(added, statusCompleted).Type; actual != "reasoning" {
		t.Errorf("the release lists the type %q, expected reasoning", actual)
	}
	value, _ := cbor.Marshal(releasedConversation{Items: append(released.Items, releasedItem{Item: added})})
	if c = new(conversation); cbor.Unmarshal(value, c) != nil {
		t.Fatal("the rewritten conversation cannot be decoded")
	}
	restoreForms(c.Items)
	var listed []string
	for _, item := range c.Items {
		if !item.IsHidden {
			listed = append(listed, string(jsonbody.Append(nil, item.format())))
		}
	}
	if actual, expected := strings.Join(listed, ","), hostedCall+","+reasoning; actual != expected {
		t.Errorf("the items are %s, expected %s", actual, expected)
	}
}
