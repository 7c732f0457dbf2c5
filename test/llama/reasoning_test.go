package llama

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// writeReasoningModel returns the path of the trained model with </think> in its chat template.
func writeReasoningModel(t *testing.T) string {
	content, err := os.ReadFile(llamatest.GetModelPath(t, llamatest.TrainedModel))
	mustSucceed(t, err)
	// Both texts have the same length.
	content = bytes.Replace(content, []byte("trained by Hugging Face"), []byte("</think>               "), 1)
	path := filepath.Join(t.TempDir(), "reasoning.gguf")
	mustSucceed(t, os.WriteFile(path, content, 0o600))
	return path
}

// TestTextCompletionEndsInsideReasoning relies on the greedy tokens "\n", "The" and " answer".
func TestTextCompletionEndsInsideReasoning(t *testing.T) {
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
		response, err := postJSON(t.Context(), c.url+"/v1/completions", object{
			"model": "reasoning", "prompt": "What is 2 + 2?\n<think>\n", "temperature": 0, "max_tokens": test.maxTokens, "stop": test.stop,
		})
		mustSucceed(t, err)
		var result struct {
			Choices [1]struct {
				Text         string
				FinishReason string `json:"finish_reason"`
			}
			Usage usage
		}
		mustSucceed(t, json.NewDecoder(response.Body).Decode(&result))
		mustSucceed(t, response.Body.Close())
		if choice := result.Choices[0]; choice.Text != test.expectedText || choice.FinishReason != test.expectedReason || result.Usage.CompletionTokens != test.expectedTokenCount {
			t.Errorf("the result is %+v, expected %+v", result, test)
		}
	}
}

func TestTextCompletionStopsInEmptyReasoning(t *testing.T) {
	path := writeReasoningModel(t)
	c := startCluster(t, []string{path, path}, "--llama-threads=1", "--llama-context=1024")
	response, err := postJSON(t.Context(), c.url+"/v1/completions", object{
		"model": "reasoning", "prompt": strings.Repeat("<think>\n\n</think>\n\nHello you\n", 3), "temperature": 0, "max_tokens": 14, "stop": "</think>",
	})
	mustSucceed(t, err)
	var result struct{ Choices [1]struct{ Text string } }
	mustSucceed(t, json.NewDecoder(response.Body).Decode(&result))
	mustSucceed(t, response.Body.Close())
	var violations []string
	if text := result.Choices[0].Text; !strings.HasPrefix(text, "<think>") || strings.Contains(text, "Hello") {
		violations = append(violations, "the text is "+strings.TrimSpace(text))
	}
	knownissue.Issue{Violation: "^the text is Hello"}.CheckViolations(t, violations...)
}
