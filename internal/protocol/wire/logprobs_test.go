package wire

import (
	"math"
	"reflect"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

func TestEntryKeepsLogprobsApartFromDeltas(t *testing.T) {
	logprobs := []engine.Logprob{{Token: 1, Value: -0.5, Bytes: []byte{0xe2}}, {Token: 2, Value: float32(math.Inf(-1)), Bytes: []byte("a")}, {Value: float32(math.NaN()), Bytes: []byte("b")}}
	first := Entry{Kind: EntryToken, Deltas: []engine.Delta{{Kind: engine.DeltaReasoning, Text: []byte("a")}}, Logprobs: EncodeLogprobs(logprobs)}
	logprobs[1].Value, logprobs[2].Value = MinLogprob, MinLogprob
	var entry Entry
	rest, err := entry.Decode((&Entry{Kind: EntryToken}).Encode(first.Encode(nil)))
	if err != nil || !reflect.DeepEqual(entry.Deltas, first.Deltas) || !reflect.DeepEqual(entry.Logprobs.Decode(nil), logprobs) {
		t.Fatalf("the entry is %+v with error %v, expected %+v", entry, err, logprobs)
	}
	if _, err := entry.Decode(rest); err != nil || entry.Logprobs != nil {
		t.Fatalf("the next entry is %+v with error %v, expected no logprobs", entry, err)
	}
}

func TestNodesWithoutAnOptionAreExcluded(t *testing.T) {
	current, previous := &Member{Features: engine.AllFeatures}, &Member{}
	if request := (Request{Features: engine.FeatureLogprobs}); !current.SupportsRequest(&request) || previous.SupportsRequest(&request) {
		t.Errorf("%+v is supported by the wrong nodes", request)
	}
	if requirement := (Requirement{Features: engine.FeatureMinTokens}); !requirement.IsMetBy(current) || requirement.IsMetBy(previous) {
		t.Errorf("%+v is met by the wrong nodes", requirement)
	}
}
