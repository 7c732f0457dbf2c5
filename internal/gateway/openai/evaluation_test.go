package openai_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

const (
	chatRoute, textRoute = "POST /v1/chat/completions", "POST /v1/completions"
	detailFields         = `"logprobs":true,"top_logprobs":3,"return_token_ids":true`
	streamFields         = `"stream":true,"stream_options":{"include_usage":true}`
)

type tokenLogprob struct {
	Token   string
	Logprob float64
	Bytes   []byte
	Top     []tokenLogprob `json:"top_logprobs"`
}

// detailedChoice is a choice of either endpoint, or the sum of its chunks.
type detailedChoice struct {
	Index          int
	Text           string
	Message, Delta chatMessage
	Tokens         []uint32 `json:"token_ids"`
	PromptTokens   []uint32 `json:"prompt_token_ids"`
	FinishReason   string   `json:"finish_reason"`
	StopToken      uint32   `json:"stop_reason"`
	Logprobs       struct {
		Content []tokenLogprob
		Tokens  []string
		Values  []float64            `json:"token_logprobs"`
		Top     []map[string]float64 `json:"top_logprobs"`
		Offsets []int                `json:"text_offset"`
	}
}

type detailedResult struct {
	Choices      []detailedChoice
	PromptTokens []uint32 `json:"prompt_token_ids"`
	Usage        struct {
		Input  int `json:"prompt_tokens"`
		Output int `json:"completion_tokens"`
	}
}

func (r *detailedResult) addChunk(t *testing.T, text string) {
	t.Helper()
	var chunk detailedResult
	if err := json.Unmarshal([]byte(text), &chunk); err != nil || chunk.Choices == nil {
		t.Fatalf("%.300s is no completion: %v", text, err)
	}
	r.PromptTokens, r.Usage = append(r.PromptTokens, chunk.PromptTokens...), chunk.Usage
	for _, part := range chunk.Choices {
		for len(r.Choices) <= part.Index {
			r.Choices = append(r.Choices, detailedChoice{})
		}
		sum, logprobs := &r.Choices[part.Index], part.Logprobs
		sum.Text += part.Text + part.Message.Content + part.Delta.Content
		sum.Tokens, sum.PromptTokens = append(sum.Tokens, part.Tokens...), append(sum.PromptTokens, part.PromptTokens...)
		sum.FinishReason, sum.StopToken = sum.FinishReason+part.FinishReason, sum.StopToken+part.StopToken
		sum.Logprobs.Content, sum.Logprobs.Tokens = append(sum.Logprobs.Content, logprobs.Content...), append(sum.Logprobs.Tokens, logprobs.Tokens...)
		sum.Logprobs.Values, sum.Logprobs.Top = append(sum.Logprobs.Values, logprobs.Values...), append(sum.Logprobs.Top, logprobs.Top...)
		sum.Logprobs.Offsets = append(sum.Logprobs.Offsets, logprobs.Offsets...)
	}
}

// readDetails returns the same for a completion and for its stream.
func (r *testReply) readDetails() (sum detailedResult) {
	r.t.Helper()
	body, isStreamed := strings.CutSuffix(r.readBody(), "\n\ndata: [DONE]\n\n")
	if !isStreamed {
		sum.addChunk(r.t, body)
		return sum
	}
	for event := range strings.SplitSeq(body, "\n\n") {
		sum.addChunk(r.t, strings.TrimPrefix(event, "data: "))
	}
	return sum
}

func formatBody(route, fields string) string {
	if route == chatRoute {
		return formatChatBody(fields)
	}
	return `{"model":"fake","prompt":"Hello","max_tokens":20,` + fields + `}`
}

// complete checks that the stream of a request equals its result, and returns that.
func (c testClient) complete(route, fields string) detailedResult {
	c.t.Helper()
	result := c.sendRequest(route, formatBody(route, fields)).readDetails()
	expectDeepEqual(c.t, "stream", c.sendRequest(route, formatBody(route, fields+","+streamFields)).readDetails(), result)
	return result
}

func expectDeepEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %.2000s, expected %.2000s", name, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

func (c testClient) tokenize(body string) []uint32 {
	c.t.Helper()
	var result struct {
		Count  int
		Tokens []uint32
		Limit  int `json:"max_model_len"`
	}
	text := c.sendRequest("POST /tokenize", body).readBody()
	if json.Unmarshal([]byte(text), &result) != nil || result.Count != len(result.Tokens) || result.Limit == 0 {
		c.t.Fatalf("the result of /tokenize is %.300s", text)
	}
	return result.Tokens
}

func TestEvaluationOptions(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, check := range map[string]func(*testing.T, testClient){
		"chat details": checkChatDetails, "text details": checkTextDetails, "response logprobs": checkResponseLogprobs,
		"token options": checkTokenOptions, "min_tokens": checkMinTokens, "choices": checkChoices, "tokenize": checkTokenize,
	} {
		t.Run(name, func(t *testing.T) { check(t, testClient{t: t, url: url}) })
	}
}

func checkChatDetails(t *testing.T, client testClient) {
	result, verifier := client.complete(chatRoute, detailFields+`,"max_tokens":600`), newVerifier(0)
	expectDeepEqual(t, "prompt", result.PromptTokens, client.tokenize(`{"model":"fake","messages":[{"role":"user","content":"Hi"}]}`))
	verifier.AppendTokens(result.PromptTokens)
	choice := result.Choices[0]
	expectEqual(t, "number of logprobs", len(choice.Logprobs.Content), 600)
	for index, logprob := range choice.Logprobs.Content {
		token, text := gatewaytest.GenerateToken(t, verifier)
		if choice.Tokens[index] != token || logprob.Token != text || string(logprob.Bytes) != text || len(logprob.Top) != 3 ||
			logprob.Logprob >= 0 || logprob.Top[0].Logprob != logprob.Logprob || logprob.Top[1].Logprob >= logprob.Logprob {
			t.Fatalf("token %d is %d with %+v, expected %d and %q", index, choice.Tokens[index], logprob, token, text)
		}
	}
	// Reasoning, tool calls and a stop string have tokens without content.
	for _, fields := range []string{`"reasoning_effort":"low","stop":"a"`, `"tools":[{"name":"f"}]`} {
		result = client.complete(chatRoute, detailFields+`,"model":"fake-agent","seed":1,"max_tokens":300,`+fields)
		expectEqual(t, "number of tokens", len(result.Choices[0].Tokens), result.Usage.Output)
		expectEqual(t, "number of logprobs", len(result.Choices[0].Logprobs.Content), result.Usage.Output)
	}
	byID := client.complete(chatRoute, `"logprobs":true,"return_tokens_as_token_ids":true`).Choices[0].Logprobs.Content[0]
	expectEqual(t, "token", byID.Token, fmt.Sprint("token_id:", choice.Tokens[0]))
	expectEqual(t, "number of alternatives", len(byID.Top), 0)
}

func checkTextDetails(t *testing.T, client testClient) {
	choice := client.complete(textRoute, `"logprobs":2,"return_token_ids":true,"max_tokens":600`).Choices[0]
	expectDeepEqual(t, "prompt", choice.PromptTokens, client.tokenize(`{"model":"fake","prompt":"Hello"}`))
	expectEqual(t, "text of the tokens", strings.Join(choice.Logprobs.Tokens, ""), choice.Text)
	for index, token := range choice.Logprobs.Tokens {
		expectEqual(t, "token", token, string(fake.AppendText(nil, choice.Tokens[index])))
		expectEqual(t, "value among the alternatives", choice.Logprobs.Top[index][token], choice.Logprobs.Values[index])
		expectEqual(t, "text at the offset", strings.HasPrefix(string([]rune(choice.Text)[choice.Logprobs.Offsets[index]:]), token), true)
	}
	expectEqual(t, "alternatives", len(choice.Logprobs.Top[0]), 2)
	expectEqual(t, "alternatives with logprobs 0", len(client.complete(textRoute, `"logprobs":0`).Choices[0].Logprobs.Top[0]), 1)
}

func checkResponseLogprobs(t *testing.T, client testClient) {
	type response struct {
		ID       string
		TopCount int `json:"top_logprobs"`
		Output   []struct {
			Content []struct{ Logprobs []tokenLogprob }
		}
	}
	const agentFields = `"model":"fake-agent","seed":1,"reasoning":{"effort":"low"},"top_logprobs":2,`
	all := client.complete(chatRoute, agentFields+`"max_tokens":300`).Choices[0].Logprobs.Content
	stream := client.createResponse(agentFields + `"max_output_tokens":300,"stream":true,"include":["message.output_text.logprobs"]`).readBody()
	var streamed, stored response
	logprobsByType := map[string][]tokenLogprob{}
	for line := range strings.Lines(stream) {
		event := struct {
			Type     string
			Logprobs []tokenLogprob
			Response *response
		}{Response: &streamed}
		if data, isData := strings.CutPrefix(line, "data: "); isData {
			expectEqual(t, "error", json.Unmarshal([]byte(data), &event), nil)
			logprobsByType[event.Type] = append(logprobsByType[event.Type], event.Logprobs...)
		}
	}
	expectEqual(t, "error", json.Unmarshal([]byte(client.sendRequest("GET /v1/responses/"+streamed.ID, "").readBody()), &stored), nil)
	expectDeepEqual(t, "stored response", stored, streamed)
	logprobs := stored.Output[1].Content[0].Logprobs
	if len(logprobs) == 0 || len(logprobs) >= len(all) || stored.TopCount != 2 {
		t.Fatalf("the message has %d of %d logprobs and top_logprobs %d, expected those after the reasoning and 2", len(logprobs), len(all), stored.TopCount)
	}
	expectDeepEqual(t, "logprobs", logprobs, all[len(all)-len(logprobs):])
	expectDeepEqual(t, "logprobs of the deltas", logprobsByType["response.output_text.delta"], logprobs)
	expectDeepEqual(t, "logprobs of the done event", logprobsByType["response.output_text.done"], logprobs)
}

func checkTokenOptions(t *testing.T, client testClient) {
	for _, route := range []string{chatRoute, textRoute} {
		complete := func(format string, arguments ...any) detailedChoice {
			return client.complete(route, `"return_token_ids":true,`+fmt.Sprintf(format, arguments...)).Choices[0]
		}
		tokens := complete(`"n":1`).Tokens
		stopped := complete(`"stop_token_ids":[%d]`, tokens[5])
		expectDeepEqual(t, "tokens before a stop token", stopped.Tokens, tokens[:6])
		expectEqual(t, "end", fmt.Sprint(stopped.FinishReason, stopped.StopToken), fmt.Sprint("stop", tokens[5]))
		expectEqual(t, "text", stopped.Text, complete(`"max_tokens":5`).Text)
		expectDeepEqual(t, "forced tokens", complete(`"logit_bias":{"77":1000}`).Tokens, slices.Repeat([]uint32{77}, 20))
		for _, format := range []string{`"logit_bias":{"%d":-100}`, `"min_tokens":6,"stop_token_ids":[%d]`} {
			other := complete(format, tokens[5]).Tokens
			if len(other) != 20 || !slices.Equal(other[:5], tokens[:5]) || other[5] == tokens[5] {
				t.Fatalf("the tokens with %s are %v, expected %v to change at index 5", format, other, tokens)
			}
		}
	}
}

func checkMinTokens(t *testing.T, client testClient) {
	result := client.complete(chatRoute, `"model":"fake-agent","seed":1,"max_tokens":400,"min_tokens":300`)
	expectEqual(t, "end", fmt.Sprint(result.Choices[0].FinishReason, result.Usage.Output), "stop301")
	const forced = `"logit_bias":{"77":100},` // Its text is " baba".
	for fields, expected := range map[string]string{
		`"stop":"ab"`: " b", `"stop":"ab","min_tokens":2`: " baba baba b", `"stop":"a b","min_tokens":2`: " baba bab",
		`"stop":["ab","a baba x"],"min_tokens":1`: " baba b",
	} {
		expectEqual(t, "text with "+fields, client.complete(textRoute, forced+fields).Choices[0].Text, expected)
	}
}

func checkChoices(t *testing.T, client testClient) {
	for _, route := range []string{chatRoute, textRoute} {
		result := client.complete(route, detailFields+`,"n":3,"seed":7`)
		for index, choice := range result.Choices {
			single := client.complete(route, fmt.Sprint(detailFields, `,"seed":`, 7+index))
			expectDeepEqual(t, "choice", choice, single.Choices[0])
			expectDeepEqual(t, "prompt", result.PromptTokens, single.PromptTokens)
			expectEqual(t, "input tokens", result.Usage.Input, single.Usage.Input)
		}
		expectEqual(t, "output tokens", result.Usage.Output, 60)
	}
	for _, model := range []string{fake.Model, fake.AgentModel} {
		choices := client.createChat(`"n":2,"model":"` + model + `"`).readDetails().Choices
		expectEqual(t, "choices without a seed differ", choices[0].Text != choices[1].Text, true)
	}
	// The second choice's seed fails every engine.
	poison := fmt.Sprint(`"n":3,"seed":`, gatewaytest.InvalidSeed-1)
	client.createChat(poison).readResult(400)
	_, last := client.createChat(poison + `,"stream":true`).readStream()
	expectEqual(t, "code of the last event", last.Error.Code, "invalid_request")
}

func checkTokenize(t *testing.T, client testClient) {
	expectDeepEqual(t, "tokens", client.tokenize(`{"model":"fake","prompt":"abcde","add_special_tokens":false}`), []uint32{0x64636261, 0x65})
	expectDeepEqual(t, "tokens of an empty prompt", client.tokenize(`{"model":"fake","prompt":""}`), []uint32{})
	for body, param := range map[string]string{
		`{"prompt":"a"}`: "model", `{"model":"fake"}`: "prompt", `{"model":"fake","prompt":"a","return_token_strs":true}`: "return_token_strs",
		`{"model":"fake","messages":[{"role":"user","content":"Hi"}],"add_generation_prompt":false}`: "add_generation_prompt",
	} {
		client.sendRequest("POST /tokenize", body).expectRefusal(400, param)
	}
	client.sendRequest("POST /tokenize", `{"model":"absent","prompt":"a"}`).readResult(404)
}

// The model fake-random would generate other log probabilities if they were not replicated.
func TestEvaluationOptionsSurviveFailover(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 4, 100)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	const fields = detailFields + "," + streamFields + `,"n":3,"seed":1,"max_tokens":200,"min_tokens":150,"stop":" b","stop_token_ids":[5],"logit_bias":{"5":49}`
	send := func(model, key string) *testReply {
		body := formatChatBody(fields + `,"model":"` + model + `"`)
		return newTestReply(t, gatewaytest.SendRequest(t, client.url, chatRoute, body, http.Header{"Idempotency-Key": {key}}))
	}
	replies := map[string]*testReply{}
	for _, model := range []string{fake.Model, fake.AgentModel, fake.RandomModel} {
		replies[model] = send(model, model)
	}
	for range 30 {
		replies[fake.RandomModel].readEvent()
	}
	var status struct{ Owner string }
	expectEqual(t, "error", json.Unmarshal([]byte(client.sendRequest("GET "+replies[fake.RandomModel].getSessionPath(), "").readBody()), &status), nil)
	cluster.CrashNodes(status.Owner)

	references := map[string]*testReply{fake.Model: send(fake.Model, "new"), fake.AgentModel: send(fake.AgentModel, "new agent")}
	for model, reply := range replies {
		result := reply.readDetails()
		expectDeepEqual(t, "retry of "+model, send(model, model).readDetails(), result)
		if reference := references[model]; reference != nil {
			expectDeepEqual(t, "uninterrupted result of "+model, reference.readDetails(), result)
		}
	}
}

// sumBills waits for turnCount usage records.
func sumBills(t *testing.T, cluster *gatewaytest.Cluster, turnCount int) (inputTokens, outputTokens int) {
	gatewaytest.WaitUntil(t, "each choice is billed", func() bool { return len(cluster.ListBilledTurns()) >= turnCount })
	lines := cluster.ListBilledTurns()
	expectEqual(t, "number of usage records", len(lines), turnCount)
	for _, line := range lines {
		inputTokens, outputTokens = inputTokens+line.InputTokens, outputTokens+line.OutputTokens
	}
	return inputTokens, outputTokens
}

func TestChoicesWaitForTheirQuotaAndAreBilledOnce(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 200)
	url := cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, "team streams=2") }).URL
	header := http.Header{"Idempotency-Key": {"key"}, "X-Api-Key": {gatewaytest.GetAPIKey("team")}}
	send := func() detailedResult {
		return newTestReply(t, gatewaytest.SendRequest(t, url, chatRoute, formatChatBody(`"n":5,"model":"fake-random"`), header)).readDetails()
	}
	result := send()
	expectDeepEqual(t, "retry", send(), result)
	inputTokens, outputTokens := sumBills(t, cluster, 5)
	expectEqual(t, "billed input tokens", inputTokens, result.Usage.Input)
	expectEqual(t, "billed output tokens", outputTokens, 100)
	expectEqual(t, "output tokens", result.Usage.Output, 100)
}

func TestDisconnectCancelsAllChoices(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 50)
	reply := testClient{t: t, url: cluster.StartGateway(nil).URL}.createChat(`"n":3,"max_tokens":100000,"stream":true,"return_token_ids":true`)
	for !strings.Contains(reply.received, `"index":2,"delta":{"content"`) {
		expectEqual(t, "the stream has ended", reply.readEvent() == nil, false)
	}
	reply.Body.Close()
	sumBills(t, cluster, 3)
	for _, line := range cluster.ListBilledTurns() {
		expectEqual(t, "outcome", line.Outcome, "cancelled")
	}
}

func TestOneEngineWithoutFeaturesCausesRefusals(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	cluster.MissingFeatures = engine.AllFeatures
	cluster.StartNode(2, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	for _, fields := range []string{`"logprobs":true`, `"min_tokens":1`, `"stop_token_ids":[1]`, `"logit_bias":{"1":1}`, `"ignore_eos":true`} {
		client.createChat(fields+`,"model":"fake-agent"`).expectRefusal(400, strings.Split(fields, `"`)[1])
	}
	client.createResponse(`"top_logprobs":1`).expectRefusal(400, "logprobs")
	client.createChat(`"ignore_eos":true,"n":2,"return_token_ids":true`).readResult(200)
}
