package llama

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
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

// writeModelWithTemplate returns the path of a copy of the trained model with name and the chat template source.
func writeModelWithTemplate(t *testing.T, name, source string) string {
	content, err := os.ReadFile(llamatest.GetModelPath(t, llamatest.TrainedModel))
	mustSucceed(t, err)
	start := bytes.Index(content, []byte("{% for message in messages %}"))
	size := int(binary.LittleEndian.Uint64(content[start-8:])) // A string of a GGUF file follows its size.
	copy(content[start:], source+"{#"+strings.Repeat(" ", size-len(source)-len("{##}"))+"#}")
	path := filepath.Join(t.TempDir(), name+".gguf")
	mustSucceed(t, os.WriteFile(path, content, 0o600))
	return path
}

// strictTemplate requires alternating roles, and refuses any system message but the first.
const strictTemplate = `{% for m in messages %}{% if m.role not in ['system','user','assistant'] or loop.index0 and m.role in ['system',messages[loop.index0-1].role] %}` +
	"{{raise_exception('invalid role')}}{% endif %}{{'<|im_start|>'+m.role+'\n'+m.content+'<|im_end|>\n'}}{% endfor %}{{'<|im_start|>assistant\n'}}"

func TestAgentsConversationsReachAStrictTemplate(t *testing.T) {
	t.Parallel()
	path := writeModelWithTemplate(t, "strict", strictTemplate)
	c := startCluster(t, []string{path, path}, "--llama-threads=1", "--llama-context=1024")
	chat := func(messages ...object) usage {
		return c.generateGreedily("/v1/chat/completions", object{"model": "strict", "max_tokens": 1, "messages": messages}).Usage
	}
	newMessage := func(role string, content any) object { return object{"role": role, "content": content} }
	requireSamePrompt := func(name string, first, second usage) {
		if second.PromptTokens != first.PromptTokens || second.Details.CachedTokens != second.PromptTokens {
			t.Errorf("%s: the usage is %+v after %+v, expected the same prompt", name, second, first)
		}
	}
	question, answer := newMessage("user", "Name a river."), newMessage("assistant", "The Nile.")

	var calls, results []object
	for _, id := range []string{"a", "b"} {
		calls = append(calls, object{"id": id, "type": "function", "function": object{"name": "get", "arguments": "{}"}})
		results = append(results, object{"role": "tool", "tool_call_id": id, "content": "result of " + id})
	}
	caller := object{"role": "assistant", "tool_calls": calls}
	requireSamePrompt("order of results", chat(question, caller, results[0], results[1], question), chat(question, caller, results[1], results[0], question))

	parts := []object{{"type": "text", "text": "Repeat: 12"}, {"type": "text", "text": "34"}}
	requireSamePrompt("text parts", chat(newMessage("user", "Repeat: 12\n34")), chat(newMessage("user", parts)))

	for _, role := range []string{"developer", "system"} {
		start := []object{newMessage(role, "Be brief, "+role), question}
		first, second := chat(start...), chat(append(start, answer, question, newMessage(role, "Be long."), question)...)
		if second.Details.CachedTokens < first.PromptTokens {
			t.Errorf("a later %s message gives the usage %+v after %+v, expected a cached start", role, second, first)
		}
	}

	input := []object{question, answer, newMessage("developer", "Be brief."), question}
	response, err := postJSON(t.Context(), c.url+"/v1/responses/compact", object{"model": "strict", "input": input, "temperature": 0})
	mustSucceed(t, err)
	defer response.Body.Close()
	var compaction struct{ Output []object }
	mustSucceed(t, json.NewDecoder(response.Body).Decode(&compaction))
	response, err = postJSON(t.Context(), c.url+"/v1/responses", object{"model": "strict", "max_output_tokens": 1, "input": append(compaction.Output, question)})
	mustSucceed(t, err)
	mustSucceed(t, response.Body.Close())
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
