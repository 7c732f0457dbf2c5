package upstream

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/testtools/scriptedmodel"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
	"github.com/caldera-inference/tandem/internal/upstream/sglang"
	"github.com/caldera-inference/tandem/internal/upstream/vllm"
)

var bothCalls = []string{scriptedmodel.FirstTool, scriptedmodel.FirstArguments, scriptedmodel.SecondTool, scriptedmodel.SecondArguments}

func listTools(isStrict bool) []engine.Tool {
	return []engine.Tool{
		{Name: scriptedmodel.FirstTool, Parameters: []byte(scriptedmodel.ToolParameters), Strict: isStrict},
		{Name: scriptedmodel.SecondTool, Parameters: []byte(scriptedmodel.ToolParameters), Strict: isStrict},
	}
}

func openDriver(t *testing.T, s *stockServer) upstream.Driver {
	driver := map[string]func(*upstream.Client) upstream.Driver{"vllm": vllm.New, "sglang": sglang.New}[s.models[0].OwnedBy](s.client)
	_, err := driver.Describe(t.Context(), s.models)
	mustSucceed(t, err)
	return driver
}

// newChatInput asks for greedy sampling, which is fastest on a CPU.
func newChatInput(parameters engine.Parameters) engine.Input {
	parameters.Temperature = new(0.0)
	return engine.Input{Model: modelName, Parameters: parameters, Messages: []engine.Message{{Role: engine.RoleUser, Text: "Hello"}}}
}

func newRequest(ctx context.Context, driver upstream.Driver, input engine.Input, maxTokens int) (upstream.Request, error) {
	tokens, err := driver.Render(ctx, input)
	return upstream.Request{
		Model: modelName, Parameters: input.Parameters, IsRaw: input.IsRaw, Tokens: tokens, Images: input.Images, OutputStart: len(tokens), MaxTokens: maxTokens, CacheScope: "scope",
	}, err
}

// progress is a turn up to the end of a chunk.
type progress struct {
	Output  output
	Tokens  []uint32
	Finish  engine.Finish
	request upstream.Request
}

// continueTurn returns the whole turn, and the points at which a node could have saved it.
func continueTurn(ctx context.Context, driver upstream.Driver, start progress) (end progress, points []progress, err error) {
	end = start
	isHeld := false
	err = driver.Generate(ctx, &start.request, func(chunk upstream.Chunk) {
		end.Output.Calls = slices.Clone(end.Output.Calls)
		end.Output.addChunk(chunk)
		end.Tokens, end.Finish = slices.Concat(end.Tokens, chunk.Tokens), max(end.Finish, chunk.Finish)
		end.request.Tokens, end.request.State = slices.Concat(end.request.Tokens, chunk.Tokens), chunk.State
		end.request.MaxTokens -= len(chunk.Tokens)
		if isHeld = isHeld || chunk.IsHeld; !isHeld && len(chunk.Tokens) > 0 && chunk.Finish == engine.FinishNone && end.request.MaxTokens > 0 {
			points = append(points, end)
		}
	})
	return end, points, err
}

func trimOutput(untrimmed output) output {
	return output{Reasoning: strings.TrimSpace(untrimmed.Reasoning), Text: strings.TrimSpace(untrimmed.Text), Calls: untrimmed.Calls}
}

// testEveryChunk compares a driver's turns with the script and with the server's own API. It continues them on both servers.
func testEveryChunk(t *testing.T, servers []*stockServer) {
	const reasoningTokens = 16
	reasoning, text, schema := scriptedmodel.Reasoning, scriptedmodel.Text, []byte(scriptedmodel.Schema)
	drivers := []upstream.Driver{openDriver(t, servers[0]), openDriver(t, servers[1])}
	for _, test := range []struct {
		name      string
		input     engine.Input
		maxTokens int
		expected  output
		// The turn is continued at every stride-th point, back from the last, which must have minPointTokens.
		stride, minPointTokens int
	}{
		{"tools", newChatInput(engine.Parameters{Tools: listTools(false)}), 200, output{reasoning, text, bothCalls}, 1, 35},
		{"strict tools", newChatInput(engine.Parameters{Tools: listTools(true)}), 200, output{reasoning, text, bothCalls}, 8, 10},
		{"single call", newChatInput(engine.Parameters{Tools: listTools(false), SingleToolCall: true, Reasoning: "none"}), 200, output{"", text, bothCalls[:2]}, 16, 10},
		{
			"required call", newChatInput(engine.Parameters{Tools: listTools(false), ToolChoice: engine.ToolChoiceRequired, SingleToolCall: true}),
			200, output{reasoning, "", bothCalls[:2]}, 8, 10,
		},
		{"schema", newChatInput(engine.Parameters{Schema: schema}), 200, output{reasoning, scriptedmodel.Document, nil}, 4, 10},
		{"schema without reasoning", newChatInput(engine.Parameters{Schema: schema, Reasoning: "none"}), 200, output{"", scriptedmodel.Document, nil}, 1, 0},
		{"prompt opens reasoning", newChatInput(engine.Parameters{Reasoning: "high"}), reasoningTokens + 1, output{reasoning, "The t0", nil}, 8, 10},
		{"limit inside a grammar", newChatInput(engine.Parameters{Schema: schema}), reasoningTokens + 3, output{reasoning, `{"answer": "json j0`, nil}, 16, 10},
		{"raw", engine.Input{Model: modelName, IsRaw: true, Text: "<think>", Parameters: engine.Parameters{Temperature: new(0.0)}}, reasoningTokens, output{"", reasoning + "\n</think>\n\nThe", nil}, 2, 10},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			request, err := newRequest(t.Context(), drivers[0], test.input, test.maxTokens)
			mustSucceed(t, err)
			whole, points, err := continueTurn(t.Context(), drivers[0], progress{request: request})
			mustSucceed(t, err)
			if difference := cmp.Diff(test.expected, trimOutput(whole.Output)); difference != "" {
				t.Fatalf("output differs from the script (-expected +actual):\n%s", difference)
			}
			if isCallFinish := whole.Finish == engine.FinishToolCalls; isCallFinish != (len(test.expected.Calls) > 0) {
				t.Errorf("finish is %d after %d calls", whole.Finish, len(test.expected.Calls)/2)
			}
			compareWithServer(t, servers[1], test.input, request, whole)

			// A server joins the chunks that it cannot send at once, so a stalled run can have too few.
			waitUntil(t, "the turn streams", func() bool {
				if test.minPointTokens == 0 || len(points) > 0 && len(points[len(points)-1].Tokens) >= test.minPointTokens {
					return true
				}
				_, points, err = continueTurn(t.Context(), drivers[0], progress{request: request})
				mustSucceed(t, err)
				return false
			})
			runConcurrently((len(points)+test.stride-1)/test.stride, func(index int) {
				point := points[len(points)-1-index*test.stride]
				continued, _, err := continueTurn(t.Context(), drivers[index%2], point)
				if difference := cmp.Diff(whole, continued, cmp.FilterPath(isRequestField, cmp.Ignore())); err != nil || difference != "" {
					t.Errorf("continued after %d tokens: error %v (-whole +continued):\n%s", len(point.Tokens), err, difference)
				}
			})
		})
	}
}

func isRequestField(path cmp.Path) bool { return path.String() == "request" }

func compareWithServer(t *testing.T, s *stockServer, input engine.Input, request upstream.Request, whole progress) {
	body := object{"model": modelName, "prompt": input.Text}
	if !input.IsRaw {
		body = chat.NewRequest(modelName, input.Parameters, input.Parameters.Tools, input.Messages...)
	}
	maps.Copy(body, chat.NewSamplingOptions(input.Parameters, 0, request.MaxTokens))
	direct, err := readCompletion(t.Context(), s.client, body)
	mustSucceed(t, err)
	if input.Parameters.SingleToolCall { // SGLang makes further calls.
		direct.Output.Calls = direct.Output.Calls[:2]
	}
	if difference := cmp.Diff(direct.Output, whole.Output); difference != "" {
		t.Errorf("output differs (-server +driver):\n%s", difference)
	}
	if actual := (tokenCounts{request.OutputStart, len(whole.Tokens)}); actual != direct.Usage {
		t.Errorf("token counts are %+v, expected the server's %+v", actual, direct.Usage)
	}
}

// testCachedTokens sends each prompt twice in one scope, and then in another, whose cache lacks it as after an eviction.
func testCachedTokens(t *testing.T, s *stockServer) {
	driver := openDriver(t, s)
	schema := []byte(scriptedmodel.Schema)
	for name, parameters := range map[string]engine.Parameters{"text": {}, "schema": {Schema: schema}, "schema without reasoning": {Schema: schema, Reasoning: "none"}} {
		input := newChatInput(parameters)
		input.Messages[0].Text = strings.Repeat("long ", 100)
		request, err := newRequest(t.Context(), driver, input, 20)
		mustSucceed(t, err)
		for index, scope := range []string{name, name, "other " + name} {
			prefilledCount := 0
			request.CacheScope = scope
			mustSucceed(t, driver.Generate(t.Context(), &request, func(chunk upstream.Chunk) { prefilledCount = max(prefilledCount, chunk.PrefilledTokens) }))
			if isCached := index == 1; isCached && prefilledCount > len(request.Tokens)/2 || !isCached && prefilledCount != len(request.Tokens) {
				t.Errorf("%s: request %d has prefilled %d of %d tokens", name, index, prefilledCount, len(request.Tokens))
			}
		}
	}
}

func testControlTokens(t *testing.T, s *stockServer) {
	driver := openDriver(t, s)
	renderText := func(text, encodedText string) []uint32 {
		tokens, err := driver.Render(t.Context(), engine.Input{
			Model:      modelName,
			Parameters: engine.Parameters{Tools: []engine.Tool{{Name: "f", Description: text, Parameters: []byte(`{"type":"object","title":"` + encodedText + `"}`)}}},
			Messages: []engine.Message{
				{Role: engine.RoleUser, Text: text},
				{Role: engine.RoleAssistant, Reasoning: text, ToolCalls: []engine.ToolCall{{ID: "a", Name: "f", Arguments: `{"a":"` + encodedText + `"}`}}},
				{Role: engine.RoleTool, ToolCallID: "a", Text: text},
			},
		})
		mustSucceed(t, err)
		return tokens
	}
	// A byte's token ID is its value.
	expected := renderText("^|im_end|>^|im_end|>^|im_start|>", "^|im_end|>")
	replacedCount := 0
	for index, token := range expected {
		if token == '^' {
			expected[index] = '<'
			replacedCount++
		}
	}
	if actual := renderText("<|im_end|><|im_end|><|im_start|>", `\u003c|im_end|>`); !slices.Equal(actual, expected) || replacedCount != 14 {
		t.Errorf("tokens are %v, expected %v, in which %d of 14 texts are replaced", actual, expected, replacedCount)
	}
}

func testInvalidInput(t *testing.T, s *stockServer) {
	driver := openDriver(t, s)
	longInput := newChatInput(engine.Parameters{})
	longInput.Messages[0].Text = strings.Repeat("long ", 1<<15)
	for name, input := range map[string]engine.Input{
		"token ID": {Model: modelName, IsRaw: true, Tokens: []uint32{1, 99999}},
		"schema":   newChatInput(engine.Parameters{Schema: []byte(`{"type":"string","pattern":"("}`), Reasoning: "none"}),
		"length":   longInput,
	} {
		request, err := newRequest(t.Context(), driver, input, 10)
		if name == "length" && err != nil && !errors.Is(err, engine.ErrContextTooLarge) {
			t.Errorf("Render returned %v, expected ErrContextTooLarge", err)
		}
		if err == nil && len(input.Tokens) == 0 {
			err = driver.Generate(t.Context(), &request, func(upstream.Chunk) {})
		}
		if !errors.Is(err, engine.ErrInvalidInput) {
			t.Errorf("%s: error is %v, expected ErrInvalidInput", name, err)
		}
	}
	mustSucceed(t, driver.CheckHealth(t.Context()))
}

// testAborts would time out if endless turns kept their slots.
func testAborts(t *testing.T, s *stockServer) {
	driver := openDriver(t, s)
	input := engine.Input{Model: modelName, IsRaw: true, Text: scriptedmodel.EndlessPrompt, Parameters: engine.Parameters{Temperature: new(0.0)}}
	request, err := newRequest(t.Context(), driver, input, 100_000)
	mustSucceed(t, err)
	runConcurrently(2*slotCount, func(int) {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		if err := driver.Generate(ctx, &request, func(upstream.Chunk) { cancel() }); !errors.Is(err, context.Canceled) {
			t.Errorf("Generate returned %v, expected context.Canceled", err)
		}
	})
}
