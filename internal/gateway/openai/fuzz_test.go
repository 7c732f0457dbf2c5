package openai

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func FuzzParseRetrieveOptions(f *testing.F) {
	f.Add("stream=true&starting_after=3", []byte(nil))
	f.Add("starting_after=99999999999999999999", []byte(`{"stream":true}`))
	f.Fuzz(func(t *testing.T, query string, body []byte) {
		_, err := parseRetrieveOptions(&api.Request{Request: &http.Request{URL: &url.URL{RawQuery: query}}, Content: body})
		if err != nil && (err.Status != http.StatusBadRequest || len(err.Message) > 2048 || !json.Valid(appendErrorBody(err, nil))) {
			t.Fatalf("error is %#v, expected a short one with status 400", err)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	source, _ := encodeSource(largeOptions{Instructions: new("i")}, []completion.Item{{Kind: completion.KindToolCall}, {Kind: 9}}, false)
	f.Add([]byte(`{"options":{"tool_choice":"auto","stop":[""]},"namespaces":[""]}`), source)
	f.Add([]byte("null"), []byte{0xff})
	f.Fuzz(func(t *testing.T, metadata, source []byte) {
		query := responseQuery{pattern: responseIDPattern, id: "resp_A_0"}
		stored, err := query.decodeReply(&wire.Reply{Turn: wire.TurnInfo{Metadata: metadata, Source: source}})
		if err != nil {
			return
		}
		values := []any{stored.metadata}
		for _, item := range stored.items {
			values = append(values, stored.formatItem(item, statusCompleted))
		}
		if encoded := jsonbody.Append(nil, values); !json.Valid(encoded) {
			t.Fatalf("the response is encoded as %q", encoded)
		}
	})
}
