package bench

import (
	"errors"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

func FuzzCheckEvent(f *testing.F) {
	f.Add("token", []byte(`{"token":1,"text":"\n"}`))
	f.Add("done", []byte(`{"finish_reason":"length"}`))
	f.Add("", []byte(`{"content":"\ud83d`))
	f.Add("response.output_text.delta", []byte(`{"sequence_number":0,"delta":" a"}`))
	f.Add("response.incomplete", []byte(`{"sequence_number":0,"response":{"status":"incomplete"}}`))
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		for api, protocol := range protocols {
			current := &turn{session: &session{verifier: fake.NewVerifier(fake.Model, 0, 16)}, maxTokens: 100}
			current.history.exchanges = []*exchange{{}}
			err := protocol.checkEvent(current, sse.Event{ID: []byte("1"), Name: []byte(name), Data: data})
			if errors.Is(err, errTurnDone) {
				t.Fatalf("the %s API ended a turn of %d tokens at its first event", api, current.maxTokens)
			}
		}
	})
}
