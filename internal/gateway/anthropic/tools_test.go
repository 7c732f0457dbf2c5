package anthropic_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestClientRunsBuiltInTools(t *testing.T) {
	url := gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL
	for toolType, name := range map[string]string{
		"bash_20250124": "bash", "text_editor_20250124": "str_replace_editor", "text_editor_20250728": "str_replace_based_edit_tool", "memory_20250818": "memory",
	} {
		fields := fmt.Sprintf(`"model":"fake-agent","seed":1,"max_tokens":500,"tools":[{"type":%q,"name":%q}]`, toolType, name)
		call := string(sendEditedMessage(t, url, "", fields).Content[0])
		if !strings.Contains(call, fmt.Sprintf(`"name":%q`, name)) || !strings.Contains(call, `"command":`) {
			t.Errorf("%s gives %s, expected a call with a command", toolType, call)
		}
	}
}

func TestCompactionKeepsToolChanges(t *testing.T) {
	url := gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL
	const (
		fields   = `"model":"fake-agent","seed":1,"max_tokens":500,"tools":[{"name":"erase","input_schema":{}}],"messages":[%s,{"role":"user","content":"Go on."}]`
		removal  = `{"type":"tool_removal","tool":{"type":"tool_reference","name":"erase"}}`
		addition = `{"type":"tool_addition","tool":{"type":"tool_definition","definition":{"name":"read","input_schema":{}}}}`
	)
	for changes, expected := range map[string]string{removal: `"type":"text"`, addition + "," + removal: `"name":"read"`} {
		history := `{"role":"user","content":"Hi"},{"role":"system","content":[` + changes + `]},{"role":"assistant","content":"Hello."}`
		compaction := fmt.Sprintf(fields, history) + `,"compaction":{"type":"summarize"}`
		block := string(sendEditedMessage(t, url, "", compaction).Content[0])
		stream := readBody(t, sendMessage(t, url, "", compaction+`,"stream":true`), 200)
		if field := `"tool_changes":[` + changes + `]`; !strings.Contains(block, field) || !strings.Contains(stream, field) {
			t.Errorf("the block %s or the stream %s lacks %s", block, stream, field)
		}
		summary := `{"role":"assistant","content":[` + block + `]}`
		alone, afterHistory := sendEditedMessage(t, url, "", fmt.Sprintf(fields, summary)), sendEditedMessage(t, url, "", fmt.Sprintf(fields, history+","+summary))
		if answer := string(alone.Content[0]); !strings.Contains(answer, expected) || answer != string(afterHistory.Content[0]) {
			t.Errorf("the answers are %s and %s, expected equal ones with %s", answer, afterHistory.Content[0], expected)
		}
	}
}
