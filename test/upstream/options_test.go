package upstream

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/llamaserver"
)

// optionTest checks the engine.Features of a driver, whatever its model generates.
type optionTest struct {
	t      *testing.T
	driver upstream.Driver
	model  string
}

func (o optionTest) newInput(isRaw bool, parameters engine.Parameters) engine.Input {
	input := newChatInput(parameters)
	if input.Model, input.IsRaw = o.model, isRaw; isRaw {
		input.Messages, input.Text = nil, "<think>"
	}
	return input
}

func (o optionTest) renderToken(text string) uint32 {
	tokens, err := o.driver.Render(o.t.Context(), engine.Input{Model: o.model, IsRaw: true, IsContinuation: true, Text: text})
	mustSucceed(o.t, err)
	return tokens[len(tokens)-1]
}

func (o optionTest) createRequest(input engine.Input, maxTokens int) upstream.Request {
	request, err := newRequest(o.t.Context(), o.driver, input, maxTokens)
	mustSucceed(o.t, err)
	request.Model = o.model
	return request
}

// generateRest returns the turn of request after its earlier tokens output.
func (o optionTest) generateRest(request upstream.Request, output []uint32) (rest upstream.Chunk) {
	request.Tokens, request.MaxTokens = slices.Concat(request.Tokens, output), request.MaxTokens-len(output)
	mustSucceed(o.t, o.driver.Generate(o.t.Context(), &request, func(chunk upstream.Chunk) {
		if rest.Finish == engine.FinishNone {
			rest.Append(chunk)
		}
	}))
	return rest
}

// checkLengthOptions uses a bias that selects a token as soon as that is permitted.
func (o optionTest) checkLengthOptions(isRaw bool) {
	const minTokens, maxTokens, stopText = 5, 9, "Z"
	endToken, stopToken := o.renderToken("<|im_end|>"), o.renderToken(stopText)
	for _, token := range []uint32{endToken, stopToken} {
		parameters := engine.Parameters{MinTokens: minTokens, LogitBias: map[uint32]float64{token: 100}, StopTokens: []uint32{stopToken}}
		request := o.createRequest(o.newInput(isRaw, parameters), maxTokens)
		whole := o.generateRest(request, nil)
		for _, count := range []int{0, 2, minTokens} {
			rest := o.generateRest(request, whole.Tokens[:min(count, len(whole.Tokens))])
			if actual := joinOutput(rest); slices.Index(rest.Tokens, token) != minTokens-count || len(rest.Tokens) != minTokens-count+1 ||
				rest.Finish != engine.FinishStop || strings.Contains(actual, stopText) {
				o.t.Errorf("after %d tokens, got %v with finish %d and %q, expected token %d to end the turn after %d", count, rest.Tokens, rest.Finish, actual, token, minTokens)
			}
		}
	}
	request := o.createRequest(o.newInput(isRaw, engine.Parameters{IgnoresEOS: true, LogitBias: map[uint32]float64{endToken: 100}}), minTokens)
	if whole := o.generateRest(request, nil); len(whole.Tokens) != minTokens || whole.Finish != engine.FinishNone {
		o.t.Errorf("with ignore_eos, got %v and finish %d, expected %d tokens", whole.Tokens, whole.Finish, minTokens)
	}
}

func (o optionTest) checkRefusal(parameters engine.Parameters, name string) {
	if _, err := o.driver.Render(o.t.Context(), o.newInput(false, parameters)); !errors.Is(err, engine.ErrInvalidInput) || !strings.Contains(err.Error(), name) {
		o.t.Errorf("error is %v, expected an ErrInvalidInput that names %s", err, name)
	}
}

func (o optionTest) checkSamplingOptions() {
	o.checkLengthOptions(false)
	o.checkLengthOptions(true)
	o.checkRefusal(engine.Parameters{StopTokens: []uint32{1, 1 << 20}}, "stop_token_ids")
	o.checkRefusal(engine.Parameters{LogitBias: map[uint32]float64{1: 1, 1 << 20: 1}}, "logit_bias")
}

// checkLogprobs returns the whole turn. It compares the likeliest tokens at each position with those of a
// continuation, whose bias selects an unlikely token and must not change them.
func (o optionTest) checkLogprobs(input engine.Input, maxTokens int) upstream.Chunk {
	const topCount, tolerance = 3, 0.7 // llama-server rounds a prefill differently, by up to 0.2.
	input.Parameters.Logprobs = new(topCount)
	request, unlikelyToken := o.createRequest(input, maxTokens), o.renderToken("Z")
	whole := o.generateRest(request, nil)
	if len(whole.Logprobs) != len(whole.Tokens) || len(whole.Tokens) == 0 {
		o.t.Fatalf("got %d log probabilities for %d tokens", len(whole.Logprobs), len(whole.Tokens))
	}
	request.Parameters.Schema, request.Parameters.LogitBias = nil, map[uint32]float64{unlikelyToken: 100}
	for index, row := range whole.Logprobs {
		request.MaxTokens = index + 1
		continued := o.generateRest(request, whole.Tokens[:index]).Logprobs[0]
		isClose := func(a, b engine.Logprob) bool { return math.Abs(float64(a.Value-b.Value)) < tolerance }
		if len(row) != 1+topCount || row[0].Token != whole.Tokens[index] || row[0].Value > row[1].Value || row[1].Value < row[topCount].Value ||
			!slices.EqualFunc(row[1:], continued[1:], isClose) || string(continued[0].Bytes) != "Z" || continued[0].Value > continued[topCount].Value+tolerance {
			o.t.Errorf("token %d is %d with %v, and a continuation has %v", index, whole.Tokens[index], row, continued)
		}
	}
	return whole
}

func joinOutput(turn upstream.Chunk) string {
	var joined output
	joined.addChunk(turn)
	return joined.Reasoning + joined.Text
}

func joinSpellings(turn upstream.Chunk) (text string) {
	for _, row := range turn.Logprobs {
		text += string(row[0].Bytes)
	}
	return text
}

func testStockOptions(t *testing.T, s *stockServer) {
	o := optionTest{t, openDriver(t, s), modelName}
	o.checkSamplingOptions()
	if s.models[0].OwnedBy == "sglang" {
		o.checkRefusal(engine.Parameters{IgnoresEOS: true, StopTokens: []uint32{1}}, "ignore_eos")
		o.checkRefusal(engine.Parameters{MinTokens: 1, Schema: []byte(`{}`)}, "min_tokens")
		return
	}
	const expected = "\nFirst r0 r1 r2"
	if raw := o.checkLogprobs(o.newInput(true, engine.Parameters{}), 4); joinSpellings(raw) != expected || string(raw.Text) != expected {
		t.Errorf("the raw turn spells %q and has the text %q, expected %q", joinSpellings(raw), raw.Text, expected)
	}
	turn := o.checkLogprobs(o.newInput(false, engine.Parameters{}), 5)
	for _, row := range turn.Logprobs {
		if row[0].Token != row[1].Token || string(row[0].Bytes) != string(row[1].Bytes) {
			t.Errorf("the greedy token %v is not the likeliest, %v", row[0], row[1])
		}
	}
	if actual := joinSpellings(turn); actual != "<think>"+expected {
		t.Errorf("the turn spells %q, expected its reasoning", actual)
	}
}

func TestLlamaServerOptions(t *testing.T) {
	t.Parallel()
	client, err := upstream.NewClient(upstream.Config{URL: startLlamaServers(t, 1, llamatest.TrainedModel)[0].getURL()})
	mustSucceed(t, err)
	o := optionTest{t, llamaserver.New(client), modelName}
	_, err = o.driver.Describe(t.Context(), []upstream.Model{{ID: modelName}})
	mustSucceed(t, err)
	o.checkSamplingOptions()

	// The server sends no log probability for a token that ends inside a character.
	const document = `"a🦩 b"`
	turn := o.checkLogprobs(o.newInput(false, engine.Parameters{Schema: []byte(`{"const":` + document + `}`)}), 30)
	if actual := joinSpellings(turn); strings.TrimSpace(string(turn.Text)) != document || actual != string(turn.Text)+"<|im_end|>" {
		t.Errorf("the turn spells %q and has the text %q, expected %q", actual, turn.Text, document)
	}

	// A stop token ends a turn inside its grammar, and a complete grammar ends it before its minimum.
	stopped := o.generateRest(o.createRequest(o.newInput(false, engine.Parameters{Schema: []byte(`{"const":[1,2]}`), StopTokens: []uint32{o.renderToken("2")}}), 30), nil)
	short := o.generateRest(o.createRequest(o.newInput(false, engine.Parameters{Schema: []byte(`{"const":1}`), MinTokens: 200}), 200), nil)
	if stopped.Finish != engine.FinishStop || !strings.HasSuffix(strings.TrimSpace(string(stopped.Text)), "1,") || short.Finish != engine.FinishStop {
		t.Errorf("the turns are %q with finish %d and %q with finish %d", stopped.Text, stopped.Finish, short.Text, short.Finish)
	}
}
