package openai

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/api"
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

func FuzzDecodeSavedFields(f *testing.F) {
	f.Add([]byte(`{"instructions":"i","tools":[{"type":"function"}],"tool_choice":"auto","stop":[""]}`))
	f.Add([]byte("null"))
	f.Fuzz(func(t *testing.T, metadata []byte) {
		saved, err := decodeSavedFields(turnID{}, &wire.Reply{Turn: wire.TurnInfo{Metadata: metadata}})
		if err != nil {
			return
		}
		saved.getPreamble() // It must not panic.
		if encoded := appendJSON(nil, saved); !json.Valid(encoded) {
			t.Fatalf("the fields are encoded as %q", encoded)
		}
	})
}
