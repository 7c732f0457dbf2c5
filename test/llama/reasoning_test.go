package llama

import (
	"strings"
	"testing"
)

// writeReasoningModel returns the path of the trained model with </think> in its chat template.
func writeReasoningModel(t *testing.T) string {
	return writeModelWithTemplate(t, "reasoning", "{# </think> #}")
}

// TestTextCompletionEndsInsideReasoning relies on the greedy tokens "\n", "The" and " answer".
func TestTextCompletionEndsInsideReasoning(t *testing.T) {
	t.Parallel()
	path := writeReasoningModel(t)
	c := startCluster(t, []string{path, path}, "--llama-threads=1", "--llama-context=1024")
	for _, test := range []struct {
		maxTokens          int
		stop               []string
		expectedText       string
		expectedReason     string
		expectedTokenCount int
	}{
		{1, nil, "\n", "length", 1},
		{20, []string{"e a"}, "\nTh", "stop", 3},
	} {
		result := c.generateGreedily("/v1/completions", object{
			"model": "reasoning", "prompt": "What is 2 + 2?\n<think>\n", "max_tokens": test.maxTokens, "stop": test.stop,
		})
		if choice := result.Choices[0]; choice.Text != test.expectedText || choice.FinishReason != test.expectedReason || result.Usage.CompletionTokens != test.expectedTokenCount {
			t.Errorf("the result is %+v, expected %+v", result, test)
		}
	}
}

func TestTextCompletionStopsInEmptyReasoning(t *testing.T) {
	t.Parallel()
	path := writeReasoningModel(t)
	c := startCluster(t, []string{path, path}, "--llama-threads=1", "--llama-context=1024")
	result := c.generateGreedily("/v1/completions", object{
		"model": "reasoning", "prompt": strings.Repeat("<think>\n\n</think>\n\nHello you\n", 3), "max_tokens": 14, "stop": "</think>",
	})
	if text := result.Choices[0].Text; text != "<think>\n\n" {
		t.Errorf("the text is %q, expected the start tag and the empty reasoning", text)
	}
}
