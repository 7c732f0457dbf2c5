package acceptance

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

const (
	chatPath      = "/v1/chat/completions"
	responsesPath = "/v1/responses"
	messagesPath  = "/v1/messages"
)

var conversationPaths = []string{chatPath, responsesPath, messagesPath}

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// conversation is a client that resends its whole history, which starts with a system message.
type conversation struct {
	cluster      *cluster
	path, apiKey string
	seed         uint64
	history      []message

	transformRequest func(request) request // Optional.
}

// answer is the result of one request. inputTokens includes cachedTokens.
type answer struct {
	text, sessionID                         string
	inputTokens, cachedTokens, outputTokens int
}

type tokenDetails struct {
	CachedTokens int `json:"cached_tokens"`
}

// apiUsage is the union of the three APIs' usage objects.
type apiUsage struct {
	PromptTokens     int          `json:"prompt_tokens"`
	CompletionTokens int          `json:"completion_tokens"`
	PromptDetails    tokenDetails `json:"prompt_tokens_details"`
	InputTokens      int          `json:"input_tokens"`
	OutputTokens     int          `json:"output_tokens"`
	InputDetails     tokenDetails `json:"input_tokens_details"`
	CacheRead        int          `json:"cache_read_input_tokens"`
	CacheCreation    int          `json:"cache_creation_input_tokens"`
}

// apiEvent is the union of the three APIs' events.
type apiEvent struct {
	Type     string
	Delta    json.RawMessage
	Choices  []struct{ Delta struct{ Content string } }
	Usage    apiUsage
	Response struct{ Usage apiUsage }
}

func (c *cluster) parseAnswer(r *response) answer {
	var text strings.Builder
	var usage apiUsage
	for line := range strings.Lines(r.body) {
		if !strings.HasPrefix(line, "data: {") {
			continue
		}
		event := decodeJSON[apiEvent](c, strings.TrimPrefix(line, "data: "))
		usage = cmp.Or(event.Usage, event.Response.Usage, usage)
		switch {
		case len(event.Choices) > 0:
			text.WriteString(event.Choices[0].Delta.Content)
		case event.Type == "response.output_text.delta":
			text.WriteString(decodeJSON[string](c, string(event.Delta)))
		case event.Type == "content_block_delta":
			text.WriteString(decodeJSON[struct{ Text string }](c, string(event.Delta)).Text)
		}
	}
	return answer{
		text: text.String(), sessionID: r.header.Get("Tandem-Session-Id"),
		inputTokens:  usage.PromptTokens + usage.InputTokens + usage.CacheRead + usage.CacheCreation,
		cachedTokens: usage.PromptDetails.CachedTokens + usage.InputDetails.CachedTokens + usage.CacheRead,
		outputTokens: usage.CompletionTokens + usage.OutputTokens,
	}
}

// renderHistory applies the fake models' template, as the comment of package engine/fake states it.
func renderHistory(history []message) string {
	var prompt strings.Builder
	for _, m := range history {
		prompt.WriteString("\n<|" + m.Role + "|>\n" + strings.ReplaceAll(m.Content, "<|", "<||"))
	}
	return prompt.String() + "\n<|assistant|>\n"
}

func (v *conversation) buildRequest(model string, maxTokens int) request {
	body := object{"model": model, "seed": v.seed, "stream": true}
	switch v.path {
	case chatPath:
		body["messages"], body["max_tokens"], body["stream_options"] = v.history, maxTokens, object{"include_usage": true}
	case responsesPath:
		body["input"], body["max_output_tokens"], body["store"] = v.history, maxTokens, false
	case messagesPath:
		body["system"], body["messages"], body["max_tokens"] = v.history[0].Content, v.history[1:], maxTokens
	}
	q := request{method: "POST", path: v.path, apiKey: v.apiKey, body: encodeJSON(body)}
	q.assignRequestID()
	if v.transformRequest != nil {
		return v.transformRequest(q)
	}
	return q
}

// appendMessage copies the history, so a copy of a conversation is a branch of it.
func (v *conversation) appendMessage(role, content string) {
	v.history = append(slices.Clip(v.history), message{role, content})
}

// sendMessage sends the history and input to any gateway, and verifies the answer.
func (v *conversation) sendMessage(input string, maxTokens int) answer {
	c := v.cluster
	v.appendMessage("user", input)
	q := v.buildRequest("fake", maxTokens)
	r := c.retryRequest(q)
	c.expectResponse(r, 200, "")
	actual, prompt := c.parseAnswer(r), renderHistory(v.history)
	expected := actual
	expected.text = newVerifier(v.seed, int(c.getNumericFlag("--block-size", defaultBlockSize))).generateText(prompt, maxTokens)
	expected.inputTokens, expected.outputTokens = (len(prompt)+3)/4, maxTokens
	if actual == expected {
		c.expectUsage(q, usageRecord{Outcome: "length", InputTokens: actual.inputTokens, CachedTokens: actual.cachedTokens, OutputTokens: maxTokens})
	} else {
		c.t.Errorf("%s: answer is %+v, expected %+v", v.path, actual, expected)
	}
	v.appendMessage("assistant", expected.text)
	return actual
}

// removeTurns removes the last turnCount inputs and answers, and returns the first such input.
func (v *conversation) removeTurns(turnCount int) string {
	index := len(v.history) - 2*turnCount
	input := v.history[index].Content
	v.history = v.history[:index]
	return input
}

// continueFromCache sends a new input, and expects only that to be prefilled.
func (v *conversation) continueFromCache(kind string, inputTokens, maxTokens int) answer {
	// The text of the last answer has other tokens than those that were generated.
	knownTokens := len(renderHistory(v.history[:max(1, len(v.history)-1)])) / 4
	a := v.sendMessage(generatePrompt(inputTokens), maxTokens)
	if a.cachedTokens < knownTokens-cacheSlackTokens || a.cachedTokens > a.inputTokens-inputTokens+1 {
		v.cluster.reportCacheError(kind+" on "+v.path, a, knownTokens)
	}
	return a
}
