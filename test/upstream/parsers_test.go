package upstream

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
	"github.com/caldera-inference/tandem/internal/upstream/vllm"
)

var (
	vllmPrefix   = flag.String("vllm", "", "absolute path of the installation of tools/vllm/install")
	parserStride = flag.Int("parser-stride", 1, "TestParsers continues each turn after every so many chunks")
)

const (
	parserQuery     = "one two three four five six seven 漢 eight nine ten eleven twelve"
	parserArguments = `{"query": "` + parserQuery + `"}`
	parserCall      = `{"name": "search", "arguments": ` + parserArguments + `}`
)

// callScripts has an output with two calls for each tool parser.
var callScripts = map[string]string{
	"deepseek_v3":     "Sure.<｜tool▁calls▁begin｜>" + repeatCall("<｜tool▁call▁begin｜>function<｜tool▁sep｜>search\n```json\n"+parserArguments+"\n```<｜tool▁call▁end｜>", "\n") + "<｜tool▁calls▁end｜>",
	"deepseek_v31":    "Sure.<｜tool▁calls▁begin｜>" + repeatCall("<｜tool▁call▁begin｜>search<｜tool▁sep｜>"+parserArguments+"<｜tool▁call▁end｜>", "") + "<｜tool▁calls▁end｜>",
	"ernie45":         "Sure.\n" + repeatCall("<tool_call>\n"+parserCall+"\n</tool_call>", "\n"),
	"glm47":           "Sure." + repeatCall("<tool_call>search<arg_key>query</arg_key><arg_value>"+parserQuery+"</arg_value></tool_call>", ""),
	"granite":         "<|tool_call|>[" + repeatCall(parserCall, ", ") + "]",
	"hermes":          "Sure.\n" + repeatCall("<tool_call>\n"+parserCall+"\n</tool_call>", "\n"),
	"hunyuan_a13b":    "<tool_calls>[" + repeatCall(parserCall, ", ") + "]</tool_calls>",
	"internlm":        "Sure.<|action_start|><|plugin|>" + parserCall + "<|action_end|>",
	"kimi_k2":         "Sure.<|tool_calls_section_begin|>" + repeatCall("<|tool_call_begin|>functions.search:0<|tool_call_argument_begin|>"+parserArguments+"<|tool_call_end|>", "") + "<|tool_calls_section_end|>",
	"llama3_json":     repeatCall(`{"name": "search", "parameters": `+parserArguments+`}`, "; "),
	"llama4_pythonic": "[" + repeatCall(`search(query="`+parserQuery+`")`, ", ") + "]",
	"minimax_m2":      "Sure.<minimax:tool_call>" + repeatCall(`<invoke name="search"><parameter name="query">`+parserQuery+"</parameter></invoke>", "\n") + "</minimax:tool_call>",
	"phi4_mini_json":  "functools[" + repeatCall(parserCall, ", ") + "]",
	"pythonic":        "[" + repeatCall(`search(query="`+parserQuery+`")`, ", ") + "]",
	"qwen3_coder":     "Sure.\n" + repeatCall("<tool_call>\n<function=search>\n<parameter=query>\n"+parserQuery+"\n</parameter>\n</function>\n</tool_call>", "\n"),
	"xlam":            "[" + repeatCall(parserCall, ", ") + "]",
}

// answerScripts resemble a call to some parsers.
var answerScripts = []string{`{"city": "Paris"}`, "[Paris](https://example.com) is nice.", "One.\n[1] is 2 <"}

// parserTagPattern matches the tags that are tokens of their own in the parsers' models.
var parserTagPattern = regexp.MustCompile(`<[|｜][^<>]+>|</?(think|tool_call|tool_calls|arg_key|arg_value|minimax:tool_call|response)>`)

func repeatCall(call, separator string) string { return call + separator + call }

type parserScript struct {
	ToolParser      string `json:"tool_parser"`
	ReasoningParser string `json:"reasoning_parser"`
	Text            string `json:"text"`
}

// TestParsers compares the vLLM driver with that server's parsers, and continues each turn after its chunks.
func TestParsers(t *testing.T) {
	if *vllmPrefix == "" {
		t.Skip("needs -vllm")
	}
	texts := strings.Join(slices.Sorted(maps.Values(callScripts)), "") + "<think></think><|python_tag|><response></response>"
	tags, err := json.Marshal(parserTagPattern.FindAllString(texts, -1))
	mustSucceed(t, err)
	url := startProcesses(t, 1, filepath.Join(*vllmPrefix, "bin/python"), "../../tools/vllm/parser_server.py",
		filepath.Join(*vllmPrefix, "models/smollm2"), t.TempDir(), string(tags), "--served-model-name", modelName, "--host", "127.0.0.1")[0].getURL()
	client, err := upstream.NewClient(upstream.Config{URL: url})
	mustSucceed(t, err)
	for _, name := range slices.Sorted(maps.Keys(callScripts)) {
		t.Run(name+"/calls", func(t *testing.T) { testParserScript(t, client, parserScript{name, "", callScripts[name]}, true) })
		for index, text := range answerScripts {
			t.Run(fmt.Sprint(name, "/answer-", index), func(t *testing.T) { testParserScript(t, client, parserScript{name, "", text}, false) })
		}
	}
	for _, name := range []string{"deepseek_r1", "glm47", "qwen3", "step3"} {
		const reasoning = "<think>\nLet me think about 漢 and more.\n</think>\n\n"
		t.Run("unfinished-reasoning/"+name, func(t *testing.T) {
			testParserScript(t, client, parserScript{"hermes", name, "<think>\nLet me think of one, two"}, false)
		})
		t.Run("reasoning/"+name, func(t *testing.T) {
			testParserScript(t, client, parserScript{"hermes", name, reasoning + callScripts["hermes"]}, true)
		})
	}
}

func testParserScript(t *testing.T, client *upstream.Client, script parserScript, hasCalls bool) {
	var scripted struct {
		Tokens []uint32 `json:"tokens"`
	}
	mustSucceed(t, client.PostJSON(t.Context(), "/script", script, &scripted))
	driver := vllm.New(client)
	_, err := driver.Describe(t.Context(), []upstream.Model{{ID: modelName}})
	mustSucceed(t, err)
	input := newChatInput(engine.Parameters{Tools: []engine.Tool{{Name: "search", Parameters: []byte(`{"type":"object","properties":{"query":{"type":"string"}}}`)}}})
	request, err := newRequest(t.Context(), driver, input, len(scripted.Tokens))
	mustSucceed(t, err)
	whole, points, err := continueTurn(t.Context(), driver, progress{request: request})
	mustSucceed(t, err)

	var response struct {
		Choices [1]struct {
			Message chat.Delta `json:"message"`
		} `json:"choices"`
	}
	mustSucceed(t, client.PostJSON(t.Context(), "/v1/chat/completions/derender", object{
		"chat_request": chat.NewRequest(modelName, input.Parameters, input.Parameters.Tools, input.Messages...), "prompt_token_ids": request.Tokens,
		"generate_response": object{"choices": []object{{"index": 0, "token_ids": scripted.Tokens, "finish_reason": "stop"}}},
	}, &response))
	var unstreamed output
	unstreamed.addChunk(response.Choices[0].Message.ConvertToChunk())
	if difference := cmp.Diff(normalizeOutput(unstreamed), normalizeOutput(whole.Output)); difference != "" || hasCalls != (len(unstreamed.Calls) > 0) {
		t.Errorf("the server has %d calls, and the output differs (-server +driver):\n%s", len(unstreamed.Calls)/2, difference)
	}
	for index := len(points) / 2 % *parserStride; index < len(points); index += *parserStride {
		continued, _, err := continueTurn(t.Context(), driver, points[index])
		if difference := cmp.Diff(whole, continued, cmp.FilterPath(isRequestField, cmp.Ignore())); err != nil || difference != "" {
			t.Fatalf("continued after %d tokens: error %v (-whole +continued):\n%s", len(points[index].Tokens), err, difference)
		}
	}
}

// normalizeOutput removes the differences between the server's streamed and unstreamed formatting.
func normalizeOutput(original output) output {
	result := trimOutput(original)
	result.Text = strings.TrimPrefix(result.Text, "<tool_calls>") // hunyuan_a13b streams its tag.
	result.Calls = slices.Clone(result.Calls)
	for index := 1; index < len(result.Calls); index += 2 {
		var arguments any
		if json.Unmarshal([]byte(result.Calls[index]), &arguments) == nil {
			result.Calls[index] = fmt.Sprint(arguments)
		}
	}
	return result
}
