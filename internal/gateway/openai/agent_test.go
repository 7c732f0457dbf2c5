package openai_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	riverSchema = `{"type":"object","properties":{"river":{"type":"string"}},"required":["river"]}`
	agentFields = `"model":"fake-agent","seed":1,"tools":[{"type":"function","name":"depth","parameters":` + riverSchema + `}],`
	// parallelQuestion makes fake-agent call two tools.
	parallelQuestion = `{"role":"user","content":"Measure two rivers in parallel."}`
)

func TestAgents(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, check := range map[string]func(t *testing.T, client testClient){
		"chat tool calls":     checkChatToolCalls,
		"response tool loop":  checkResponseToolLoop,
		"deleted previous":    checkDeletedPrevious,
		"appended response":   checkAppendedResponse,
		"format":              checkFormat,
		"no token limit":      checkNoTokenLimit,
		"options of a model":  checkOptionsOfModel,
		"text completion":     checkTextCompletion,
		"dropped instruction": checkInstructionsAreNotInherited,
		"input items":         checkInputItems,
		"resent history":      checkResentHistory,
	} {
		t.Run(name, func(t *testing.T) { check(t, testClient{t: t, url: url}) })
	}
}

func expectRiver(t *testing.T, text string) {
	t.Helper()
	var value struct{ River *string }
	if err := json.Unmarshal([]byte(text), &value); err != nil || value.River == nil {
		t.Fatalf("%q does not satisfy the schema: %v", text, err)
	}
}

func checkChatToolCalls(t *testing.T, client testClient) {
	const fields = agentFields + `"max_tokens":null,"reasoning_effort":"low","messages":[` + parallelQuestion + `]`
	choice := client.createChat(fields).readResult(200).Choices[0]
	calls := choice.Message.ToolCalls
	expectEqual(t, "finish_reason", choice.FinishReason, "tool_calls")
	expectEqual(t, "call count", len(calls), 2)
	expectEqual(t, "the calls have one ID", calls[0].ID == calls[1].ID, false)
	expectEqual(t, "the reasoning is empty", choice.Message.Reasoning == "", false)
	expectRiver(t, calls[1].Function.Arguments)

	var reasoning string
	var streamed [2]toolCall
	reply := client.createChat(fields + `,"stream":true`)
	for event := reply.readEvent(); event != nil; event = reply.readEvent() {
		reasoning += event.Choices[0].Delta.Reasoning
		for _, delta := range event.Choices[0].Delta.ToolCalls {
			call := &streamed[delta.Index]
			call.ID += delta.ID
			call.Function.Name += delta.Function.Name
			call.Function.Arguments += delta.Function.Arguments
		}
	}
	expectEqual(t, "streamed reasoning", reasoning, choice.Message.Reasoning)
	expectEqual(t, "streamed calls", streamed, [2]toolCall(calls))

	single := client.createChat(fields + `,"parallel_tool_calls":false`).readResult(200)
	expectEqual(t, "count of serial calls", len(single.Choices[0].Message.ToolCalls), 1)
	for _, name := range []string{"a", "b"} {
		forced := client.createChat(fields + `,"tools":[{"name":"a"},{"name":"b"}],"tool_choice":{"type":"function","function":{"name":"` + name + `"}}`)
		expectEqual(t, "forced function", forced.readResult(200).Choices[0].Message.ToolCalls[0].Function.Name, name)
	}
}

func checkResponseToolLoop(t *testing.T, client testClient) {
	const fields = agentFields + `"max_output_tokens":null,`
	reply := client.createResponse(fields + `"stream":true,"reasoning":{"effort":"low"}`)
	_, last := reply.readStream()
	first := last.Response
	expectEqual(t, "replay", client.sendRequest("GET /v1/responses/"+first.ID+"?stream=true", "").readBody(), reply.readBody())
	expectEqual(t, "output types", listTypes(first.Output), "reasoning function_call")
	call := first.Output[1]
	expectRiver(t, call.Arguments)

	output := fmt.Sprintf(`{"type":"function_call_output","call_id":%q,"output":"8 m"}`, call.CallID)
	second := client.createResponse(fields + `"input":[` + output + `],` + formatPrevious(first.ID)).readResult(200)
	expectEqual(t, "status", second.Status, "completed")
	expectEqual(t, "second output types", listTypes(second.Output), "message")
	history := client.sendRequest("GET /v1/responses/"+second.ID+"/input_items?order=asc", "").readResult(200).Data
	expectEqual(t, "input types", listTypes(history), "message reasoning function_call function_call_output")
	expectEqual(t, "call_id in the history", history[2].CallID, call.CallID)

	answerCall := func(item string) string {
		return client.createResponse(fields + `"input":[{"role":"user","content":"Hi"},` + item + "," + output + "]").readResult(200).getText()
	}
	expectEqual(t, "answer to a reference", answerCall(fmt.Sprintf(`{"type":"item_reference","id":%q}`, call.ID)),
		answerCall(fmt.Sprintf(`{"type":"function_call","call_id":%q,"name":"depth","arguments":%q}`, call.CallID, call.Arguments)))
}

func listTypes(items []item) string {
	var types []string
	for _, item := range items {
		types = append(types, item.Type)
	}
	return strings.Join(types, " ")
}

func checkFormat(t *testing.T, client testClient) {
	const format = `{"type":"json_schema","name":"answer","schema":` + riverSchema + `}`
	expectRiver(t, client.createChat(`"model":"fake-agent","max_tokens":200,"response_format":`+format).readResult(200).getText())
	expectRiver(t, client.createResponse(`"model":"fake-agent","max_output_tokens":200,"text":{"format":`+format+`}`).readResult(200).getText())
	client.createChat(`"response_format":`+format).expectRefusal(400, "response_format")
	client.createResponse(`"text":{"format":`+format+`}`).expectRefusal(400, "text.format")
}

func checkNoTokenLimit(t *testing.T, client testClient) {
	_, last := client.createResponse(`"model":"fake-agent","max_output_tokens":null,"stream":true`).readStream()
	expectEqual(t, "last event", last.Type, "response.completed")
	expectEqual(t, "output_tokens of fake", client.createResponse(`"max_output_tokens":null`).readResult(200).Usage.OutputTokens, 1024)
}

func checkOptionsOfModel(t *testing.T, client testClient) {
	expectEqual(t, "text", client.createChat(`"ignore_eos":true`).readResult(200).getText(), predictText(t, newVerifier(0), userInput, 20))
	expectEqual(t, "finish reason", client.createChat(`"model":"fake-agent","ignore_eos":true,"max_tokens":300`).readResult(200).Choices[0].FinishReason, "length")
	client.createChat(agentFields+`"model":"fake","tool_choice":"required"`).expectRefusal(400, "tool_choice")
	getUnseededText := func() string { return client.createChat(`"model":"fake-agent"`).readResult(200).getText() }
	firstText := getUnseededText()
	expectEqual(t, "two answers without a seed are equal", getUnseededText() == firstText, false)
	for _, limit := range []string{"2000000", "1e15"} {
		refusal := client.createChat(`"max_tokens":` + limit).readResult(400).Error
		expectEqual(t, refusal.Message, strings.Contains(refusal.Message, "maximum context length is"), true)
	}
}

func checkTextCompletion(t *testing.T, client testClient) {
	const fields = `"model":"fake","prompt":"Name a river.","max_tokens":4`
	expected := predictText(t, newVerifier(0), "Name a river.", 4)
	expectEqual(t, "text", client.sendRequest("POST /v1/completions", "{"+fields+"}").readResult(200).getText(), expected)
	text, last := client.sendRequest("POST /v1/completions", `{"stream":true,`+fields+"}").readStream()
	expectEqual(t, "streamed text", text, expected)
	expectEqual(t, "finish_reason", last.Choices[0].FinishReason, "length")
}

func checkInstructionsAreNotInherited(t *testing.T, client testClient) {
	const fields = `"input":"Name a river.","max_output_tokens":4,`
	first := client.createResponse(fields + `"instructions":"` + strings.Repeat("Answer in rhyme. ", 20) + `"`).readResult(200)
	body := formatResponseBody(fields + formatPrevious(first.ID))
	expectEqual(t, "input_tokens", client.sendRequest("POST /v1/responses", body).readResult(200).Usage.InputTokens, 24)
	expectEqual(t, "count", client.sendRequest("POST /v1/responses/input_tokens", body).readResult(200).InputTokens, 24)
}

func checkInputItems(t *testing.T, client testClient) {
	created := client.createResponse(`"input":[{"role":"user","content":"a","id":"1"},{"role":"assistant","content":"b","id":"1"},{"role":"user","content":"c"}]`)
	route := "GET /v1/responses/" + created.readResult(200).ID + "/input_items?limit="
	var texts, cursor string
	for _, hasMore := range []bool{true, true, false} {
		page := client.sendRequest(route+"1&after="+cursor, "").readResult(200)
		expectEqual(t, "has_more", page.HasMore, hasMore)
		texts += page.Data[0].Content[0].Text
		cursor = page.Data[0].ID
	}
	expectEqual(t, "texts", texts, "cba")
	client.sendRequest(route+"0", "").expectRefusal(400, "limit")
	client.sendRequest(route+"1&after=x", "").expectRefusal(400, "after")
}

func checkResentHistory(t *testing.T, client testClient) {
	question := `{"role":"user","content":"` + strings.Repeat("long", 5000) + `"}`
	first := client.createChat(`"messages":[` + question + `]`)
	firstID := first.readResult(200).ID
	client.waitForDeletion(first)
	second := client.createChat(`"messages":[` + question + `,{"role":"assistant","content":"Yes."},{"role":"user","content":"Hi"}]`).readResult(200)
	input := "\n<|user|>\n" + strings.Repeat("long", 5000) + "\n<|assistant|>\nYes." + userInput
	expectEqual(t, "text", second.getText(), predictText(t, newVerifier(0), input, 20))
	expectEqual(t, "the IDs are equal", second.ID == firstID, false)
	if cachedTokens := second.Usage.PromptDetails.CachedTokens; cachedTokens < 4900 {
		t.Errorf("cached_tokens is %d, expected about 5000", cachedTokens)
	}
}

// The first request after a response is appended to its session. An equal one is a branch,
// which is built from the whole history.
func checkAppendedResponse(t *testing.T, client testClient) {
	const fields = agentFields + `"max_output_tokens":null,`
	previous := client.createResponse(fields + `"store":true`).readResult(200)
	for _, change := range []string{"", "", `"instructions":"Be brief.",`, "", `"tool_choice":"none",`, `"tools":[],`, `"tools":[],"input":[],`} {
		var descriptions [2]string
		body := fields + change + formatPrevious(previous.ID)
		for index := range descriptions {
			response := client.createResponse(body).readResult(200)
			history := client.sendRequest("GET /v1/responses/"+response.ID+"/input_items?limit=100", "").readResult(200).Data
			descriptions[index] = fmt.Sprint(response.Usage.InputTokens)
			for _, item := range slices.Concat(history, response.Output) {
				descriptions[index] += fmt.Sprintln(item.Type, item.CallID, item.Arguments, item.Content)
			}
			if index == 0 {
				previous = response
			}
		}
		expectEqual(t, "input and output with "+change, descriptions[0], descriptions[1])
	}
}

// A deletion shortens the session's context, also after a gateway has read the previous response.
func checkDeletedPrevious(t *testing.T, client testClient) {
	for range 30 {
		first := client.createResponse(`"store":true`).readResult(200)
		second := client.createResponse(formatPrevious(first.ID)).readResult(200)
		var deletion sync.WaitGroup
		deletion.Go(func() {
			time.Sleep(rand.N(time.Millisecond))
			client.sendRequest("DELETE /v1/responses/"+second.ID, "").readBody()
		})
		reply := client.createResponse(formatPrevious(second.ID))
		deletion.Wait()
		if reply.StatusCode != 200 {
			reply.expectRefusal(400, "previous_response_id")
			continue
		}
		addedCount := second.Usage.TotalTokens - first.Usage.TotalTokens
		expectEqual(t, "context length", reply.readResult(200).Usage.TotalTokens, second.Usage.TotalTokens+addedCount)
	}
}
