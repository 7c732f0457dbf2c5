package sglang

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/upstream"
)

func TestSplitterIsIndependentOfChunks(t *testing.T) {
	type result struct {
		reasoning, answer, withheld string
		hasCall                     bool
	}
	for _, test := range []struct {
		phase    phase
		text     string
		expected result
	}{
		{phaseUndecided, "\n<think>a </th b</think>c <call d<call>e</think>", result{"a </th b", "c <call d", "<call>e</think>", true}},
		{phaseUndecided, " <thin air <think>", result{"", " <thin air <think>", "", false}},
		{phaseUndecided, " <thi", result{"", "", " <thi", false}},
		{phaseReasoning, "a<call>b</think>c", result{"a", "", "<call>b</think>c", true}},
		{phaseReasoning, "a</think></think><<cal", result{"a", "</think><", "<cal", false}},
		{phaseAnswer, "<think>a", result{"", "<think>a", "", false}},
	} {
		for size := 1; size <= len(test.text); size++ {
			s := splitter{phase: test.phase, callStart: "<call>"}
			var chunk upstream.Chunk
			for text := test.text; text != ""; text = text[min(size, len(text)):] {
				s.addText(&chunk, text[:min(size, len(text))])
			}
			actual := result{answer: string(chunk.Text), withheld: string(s.withheld), hasCall: s.hasCall}
			for _, delta := range chunk.Deltas {
				actual.reasoning += string(delta.Text)
			}
			if actual != test.expected {
				t.Errorf("%q in chunks of %d bytes gives %+v, expected %+v", test.text, size, actual, test.expected)
			}
		}
	}
}
