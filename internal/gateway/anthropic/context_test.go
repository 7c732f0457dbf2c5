package anthropic_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

// Each call and each result of formatHistory has about blockTokens tokens.
const blockTokens = 500

// formatHistory returns four turns of the user, in each of which the model reasons and calls a tool.
func formatHistory() string {
	text := strings.Repeat("word", blockTokens)
	var turns []string
	for _, name := range []string{"read", "memory", "read", "read"} {
		turns = append(turns, fmt.Sprintf(`{"role":"user","content":"Go on."},
			{"role":"assistant","content":[{"type":"thinking","thinking":"Hm."},{"type":"tool_use","id":"c","name":%[2]q,"input":{"a":%[1]q}}]},
			{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","content":%[1]q}]}`, text, name))
	}
	return strings.Join(turns, ",")
}

func formatEditFields(edits, messages string) string {
	return `"model":"fake-agent","seed":1,"max_tokens":500,"context_management":{"edits":[` + edits + `]},"messages":[` + messages + `]`
}

type editedMessage struct {
	Content    []json.RawMessage
	StopReason string `json:"stop_reason"`
	Usage      struct {
		InputTokens  int `json:"input_tokens"`
		CachedTokens int `json:"cache_read_input_tokens"`
		Iterations   []struct{ Type string }
	}
	Report struct {
		AppliedEdits []struct {
			InputTokens int `json:"cleared_input_tokens"`
			ToolUses    int `json:"cleared_tool_uses"`
		} `json:"applied_edits"`
		OriginalTokens int `json:"original_input_tokens"`
	} `json:"context_management"`
	CountedTokens int `json:"input_tokens"`
}

func (m editedMessage) getInputTokens() int { return m.Usage.InputTokens + m.Usage.CachedTokens }

func sendEditedMessage(t *testing.T, url, path, fields string) editedMessage {
	t.Helper()
	return decodeJSON[editedMessage](t, readBody(t, sendMessage(t, url, path, fields), 200))
}

func TestContextEditsClearOldContent(t *testing.T) {
	url := gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL
	const thinking, toolUses = `{"type":"clear_thinking_20251015"`, `{"type":"clear_tool_uses_20250919"`
	const triggered = toolUses + `,"trigger":{"type":"input_tokens","value":1000},"keep":{"type":"tool_uses","value":1}`
	originalTokens := sendEditedMessage(t, url, "", formatEditFields("", formatHistory())).getInputTokens()
	for edits, expected := range map[string]struct{ toolUses, blocks int }{
		thinking + `}`:                       {}, // The template of fake-agent omits reasoning.
		thinking + `,"keep":"all"}`:          {},
		thinking + `,"keep":{"type":"all"}}`: {},
		toolUses + `}`:                       {},
		toolUses + `,"trigger":{"type":"tool_uses","value":3}}`: {1, 1},
		toolUses + `,"trigger":{"type":"tool_uses","value":4}}`: {},
		triggered + `}`: {3, 3},
		triggered + `,"exclude_tools":["memory"]}`:                            {2, 2},
		triggered + `,"clear_tool_inputs":true}`:                              {3, 6},
		triggered + `,"clear_tool_inputs":["memory"]}`:                        {3, 4},
		triggered + `,"clear_at_least":{"type":"input_tokens","value":2000}}`: {},
		thinking + `},` + triggered + `}`:                                     {3, 3},
	} {
		fields := formatEditFields(edits, formatHistory())
		result := sendEditedMessage(t, url, "", fields)
		var toolUses, clearedTokens int
		for _, edit := range result.Report.AppliedEdits {
			toolUses += edit.ToolUses
			clearedTokens += edit.InputTokens
		}
		blockCount := (clearedTokens + blockTokens/2) / blockTokens
		expectEqual(t, edits, []int{toolUses, blockCount}, []int{expected.toolUses, expected.blocks})
		expectEqual(t, edits+": input tokens", result.getInputTokens(), originalTokens-clearedTokens)
		count := sendEditedMessage(t, url, "/count_tokens", fields)
		expectEqual(t, edits+": counted tokens", []int{count.CountedTokens, count.Report.OriginalTokens}, []int{result.getInputTokens(), originalTokens})
	}
	for edits, path := range map[string]string{
		thinking + `},` + thinking + `}`:                        "edits[1] must not repeat",
		toolUses + `,"keep":{"type":"tool_uses","value":-1}}`:   "edits[0].keep.value",
		toolUses + `,"trigger":{"type":"messages","value":10}}`: "edits[0].trigger.type",
	} {
		refusal := readBody(t, sendMessage(t, url, "", formatEditFields(edits, formatHistory())), 400)
		expectEqual(t, refusal, strings.Contains(refusal, path), true)
	}
}

func TestContextEditRescuesOversizedConversation(t *testing.T) {
	url := gatewaytest.StartCluster(t, 2, 0, func(config *nodeconfig.Config) { config.MaxContextTokens = 7 * blockTokens }).StartGateway(nil).URL
	readBody(t, sendMessage(t, url, "", formatEditFields("", formatHistory())), 400)
	sendEditedMessage(t, url, "", formatEditFields(`{"type":"clear_tool_uses_20250919","trigger":{"type":"tool_uses","value":1},"clear_tool_inputs":true}`, formatHistory()))
}

func TestCompaction(t *testing.T) {
	// The default threshold, three quarters of the context, is below the 8 blocks of formatHistory.
	url := gatewaytest.StartCluster(t, 2, 0, func(config *nodeconfig.Config) { config.MaxContextTokens = 10 * blockTokens }).StartGateway(nil).URL
	const edit = `{"type":"compact_20260112"`
	history := formatHistory()
	for name, test := range map[string]struct {
		fields, stopReason string
		blockCount         int
	}{
		"automatic": {formatEditFields(edit+`}`, history), "end_turn", 2},
		"paused":    {formatEditFields(edit+`,"pause_after_compaction":true}`, history) + `,"max_tokens":1`, "compaction", 1},
		"requested": {formatEditFields("", history) + `,"compaction":{"type":"summarize","instructions":"Be brief."}`, "compaction", 1},
	} {
		t.Run(name, func(t *testing.T) {
			result := sendEditedMessage(t, url, "", test.fields)
			expectEqual(t, "stop_reason", result.StopReason, test.stopReason)
			expectEqual(t, "block count", len(result.Content), test.blockCount)
			expectEqual(t, "iteration count", len(result.Usage.Iterations), 2*(test.blockCount-1))
			summary := decodeJSON[struct{ Type, Content string }](t, string(result.Content[0]))
			expectEqual(t, "the first block is a summary", summary.Type == "compaction" && summary.Content != "", true)

			stream := readBody(t, sendMessage(t, url, "", test.fields+`,"stream":true`), 200)
			expectEqual(t, "streamed blocks", strings.Count(stream, "event: content_block_stop"), test.blockCount)
			expectEqual(t, "the stream has the summary", strings.Contains(stream, fmt.Sprintf(`"compaction_delta","content":%q`, summary.Content)), true)

			next := sendEditedMessage(t, url, "", formatEditFields(edit+`}`, history+`,{"role":"assistant","content":[`+string(result.Content[0])+`]}`))
			expectEqual(t, "the next message has only an answer", len(next.Content), 1)
			expectEqual(t, "the summary replaces the history", next.getInputTokens() < blockTokens && next.getInputTokens() > len(summary.Content)/4, true)
		})
	}
	t.Run("below the threshold", func(t *testing.T) {
		result := sendEditedMessage(t, url, "", formatEditFields(edit+`,"trigger":{"type":"input_tokens","value":4500}}`, history))
		expectEqual(t, "block count", len(result.Content), 1)
	})
	t.Run("an incomplete summary replaces nothing", func(t *testing.T) {
		result := sendEditedMessage(t, url, "", formatEditFields("", history)+`,"compaction":{"type":"summarize"},"max_tokens":2`)
		expectEqual(t, "block", string(result.Content[0]), `{"type":"compaction","content":null}`)
		next := sendEditedMessage(t, url, "", formatEditFields("", history+`,{"role":"assistant","content":[`+string(result.Content[0])+`]}`))
		expectEqual(t, "the history is whole", next.getInputTokens() > 8*blockTokens, true)
	})
}

func TestRetryOutlivesItsSummary(t *testing.T) {
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	const edit = `{"type":"compact_20260112","trigger":{"type":"input_tokens","value":1000}}`
	for _, isStreamed := range []bool{false, true} {
		fields := strings.Replace(formatEditFields(edit, formatHistory()), `"seed":1`, fmt.Sprintf(`"stream":%t`, isStreamed), 1)
		sendRequest := func(fields string) *http.Response {
			return gatewaytest.SendRequest(t, url, "POST /v1/messages", "{"+fields+"}", http.Header{"Idempotency-Key": {fmt.Sprint(isStreamed)}})
		}
		first := sendRequest(fields)
		expected := readBody(t, first, 200)
		readBody(t, gatewaytest.SendRequest(t, url, "DELETE /v1/sessions/"+first.Header.Get(api.SessionIDHeader), "", nil), 204)
		expectEqual(t, "repeated message", readBody(t, sendRequest(fields), 200), expected)
		readBody(t, sendRequest(fields+`,"seed":2`), 409)
	}
}
