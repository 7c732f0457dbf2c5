package llama

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

// completion is the result of a text or chat completion that is not streamed.
type completion struct {
	Choices [1]struct {
		Text         string
		Message      struct{ Content string }
		FinishReason string `json:"finish_reason"`
	}
	Usage usage
}

// generateGreedily sends body with temperature 0 to path.
func (c *testCluster) generateGreedily(path string, body object) (result completion) {
	c.t.Helper()
	body["temperature"] = 0
	response, err := postJSON(c.t.Context(), c.url+path, body)
	mustSucceed(c.t, err)
	defer response.Body.Close()
	mustSucceed(c.t, json.NewDecoder(response.Body).Decode(&result))
	return result
}

func TestTextCompletionCarriesControlTokens(t *testing.T) {
	t.Parallel()
	const model = llamatest.TrainedModel
	const prompt = "<|im_start|>system\nBe brief.<|im_end|>\n<|im_start|>user\nWhat is the capital of Peru?<|im_end|>\n<|im_start|>assistant\n"
	c := startCluster(t, repeatModel(t, model, 2), "--llama-threads=1", "--llama-context=1024")
	complete := func(prompt any) completion {
		return c.generateGreedily("/v1/completions", object{"model": model, "max_tokens": 20, "prompt": prompt})
	}
	if result := complete(prompt); result.Choices[0].Text != "The capital of Peru is Lima." || result.Usage.PromptTokens != 24 {
		t.Errorf("the result is %+v, expected the answer to a chat of 24 tokens", result)
	}
	// SmolLM2's <|im_start|> and <|im_end|> are its tokens 1 and 2.
	if expected, actual := complete("<|im_start|><|im_end|>"), complete([]int{1, 2}); actual.Choices != expected.Choices || actual.Usage.PromptTokens != 2 {
		t.Errorf("token IDs give %+v, expected %+v", actual, expected)
	}
	_, err := postJSON(t.Context(), c.url+"/v1/completions", object{"model": model, "prompt": []int{1, 49152}})
	if err == nil || !strings.Contains(err.Error(), "status 400") || !strings.Contains(err.Error(), "49152") {
		t.Errorf("an ID beyond the vocabulary gives %v, expected status 400 with that ID", err)
	}
	chat := c.generateGreedily("/v1/chat/completions", object{"model": model, "max_tokens": 1, "messages": []object{{"role": "user", "content": prompt}}})
	if chat.Usage.PromptTokens < 52 {
		t.Errorf("the same text in a message has %d tokens with its template, expected at least its 52 plain ones", chat.Usage.PromptTokens)
	}
}
