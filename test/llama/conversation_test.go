package llama

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
)

const (
	turnCount    = 3
	promptEnding = "Here is a long story about that weather:"
	// reportSchema has only short documents, so that even random weights complete one.
	reportSchema = `{"type":"object","properties":{"city":{"type":"string","maxLength":20},"sky":{"enum":["晴れ ☀","雨 🌧"]},` +
		`"degrees":{"type":"array","items":{"type":"integer","minimum":-40,"maximum":50},"minItems":2,"maxItems":4}},` +
		`"required":["city","sky","degrees"],"additionalProperties":false}`
)

var (
	schemaOptions = object{"max_tokens": 400, "response_format": object{
		"type": "json_schema", "json_schema": object{"name": "report", "schema": json.RawMessage(reportSchema)},
	}}
	toolOptions = object{"max_tokens": 400, "tool_choice": "required", "parallel_tool_calls": false, "tools": []object{
		{"type": "function", "function": object{"name": "report_weather", "parameters": json.RawMessage(reportSchema)}},
	}}
	samplingOptions = []object{
		{},
		{"temperature": 0.8, "top_p": 0.95, "top_k": 40},
		{"temperature": 1.2, "min_p": 0.02, "repetition_penalty": 1.2},
		{"frequency_penalty": 0.5, "presence_penalty": 0.5},
	}
	outputOptions = []object{{}, {"stop": []string{"he end", "zq"}}, schemaOptions, toolOptions}
)

// generatePrompt returns about 12 tokens of SmolLM2 for each of sentenceCount.
func generatePrompt(random *rand.Rand, sentenceCount int) string {
	var text strings.Builder
	for range sentenceCount {
		fmt.Fprintf(&text, "Day %d had %d degrees. ", 100+random.IntN(900), 10+random.IntN(30))
	}
	return text.String() + promptEnding
}

// runConversation sends the requests that number determines. Even numbers use the
// session API, and odd numbers resend their history to Chat Completions.
func runConversation(ctx context.Context, baseURL, model string, number int) ([]*answer, error) {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	var answers []*answer
	var messages []object
	for turn := range turnCount {
		body := object{"max_tokens": 20 + random.IntN(100)}
		maps.Copy(body, samplingOptions[random.IntN(len(samplingOptions))])
		maps.Copy(body, outputOptions[random.IntN(len(outputOptions))])
		input := generatePrompt(random, 1+random.IntN(12))
		var result *answer
		var err error
		switch {
		case number%2 == 1:
			maps.Copy(body, object{"model": model, "seed": number + 1})
			messages, result, err = continueChat(ctx, baseURL, body, messages, input)
		case turn == 0:
			maps.Copy(body, object{"model": model, "seed": number + 1, "prompt": input})
			result, err = readAnswer(ctx, baseURL+"/v1/sessions", body, nil)
		default:
			maps.Copy(body, object{"after": answers[turn-1].lastEventID, "input": input})
			result, err = readAnswer(ctx, baseURL+"/v1/sessions/"+answers[0].sessionID+"/turns", body, nil)
		}
		if err != nil {
			return nil, fmt.Errorf("conversation %d, turn %d: %w", number, turn, err)
		}
		answers = append(answers, result)
	}
	return answers, nil
}
