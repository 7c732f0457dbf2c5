package openai_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestStoredItemsLoadTools(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	const tools, namedChoice = `"tools":[{"type":"function","name":"find","parameters":{"type":"object"}}]`, `,"tool_choice":{"type":"function","name":%q}`
	for name, loadingItem := range map[string]string{
		"additional_tools":   `{"type":"additional_tools","role":"developer",` + tools + `}`,
		"tool_search_output": `{"type":"tool_search_output","call_id":"c1",` + tools + `}`,
	} {
		client := testClient{t: t, url: url}
		first := client.sendAgentRequest("responses", `"tool_choice":"none","input":[`+loadingItem+`,`+riverQuestion+`]`).readResult(200)
		itemID := client.sendRequest("GET /v1/responses/"+first.ID+"/input_items?order=asc", "").readResult(200).Data[0].ID
		for source, fields := range map[string]string{
			"reference":         fmt.Sprintf(`"input":[{"type":"item_reference","id":%q},%s]`, itemID, riverQuestion),
			"previous response": `"input":"Go on.",` + formatPrevious(first.ID),
		} {
			t.Run(name+"/"+source, func(t *testing.T) {
				client := testClient{t: t, url: url}
				for _, choice := range []string{"", `,"tool_choice":"required"`, fmt.Sprintf(namedChoice, "find")} {
					output := client.sendAgentRequest("responses", fields+choice).readResult(200).Output
					expectEqual(t, "type of the last item with "+choice, output[len(output)-1].Type, "function_call")
				}
				client.sendAgentRequest("responses", fields+fmt.Sprintf(namedChoice, "other")).expectRefusal(400, "tool_choice.name")
			})
		}
	}
	client := testClient{t: t, url: url}
	previous := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	client.sendAgentRequest("responses", `"input":"Go on.","tool_choice":"required",`+formatPrevious(previous.ID)).expectRefusal(400, "tool_choice")
}

func TestHostedToolBesideStoredFunction(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const hostedTool = `"tools":[{"type":"web_search"}],`
	const loadingItem = `{"type":"additional_tools","role":"developer","tools":[{"type":"function","name":"find"}]}`
	first := client.sendAgentRequest("responses", hostedTool+`"input":[`+loadingItem+`,`+riverQuestion+`]`).readResult(200)
	client.sendAgentRequest("responses", hostedTool+`"input":"Go on.",`+formatPrevious(first.ID)).readResult(200)
	plain := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	client.sendAgentRequest("responses", hostedTool+`"input":"Go on.",`+formatPrevious(plain.ID)).expectRefusal(400, "tools[0]")
}

func TestCompactionKeepsNeededTools(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const function, search = `{"type":"function","name":"find"}`, `"tools":[{"type":"tool_search","execution":"client","parameters":{"type":"object"}}]`
	input := fmt.Sprintf(`"context_management":[{"type":"compaction","compact_threshold":100}],"input":[{"role":"user","content":%q},`+
		`{"type":"tool_search_call","call_id":"c1","arguments":{}},{"type":"tool_search_output","call_id":"c1","tools":[%s]}],`, strings.Repeat("Hello. ", 200), function)
	for _, fields := range []string{
		search + `,"tool_choice":` + function,
		search + `,"tool_choice":{"type":"allowed_tools","mode":"auto","tools":[` + function + `]}`,
		`"tool_choice":"required"`,
		`"tools":[{"type":"web_search"}]`,
	} {
		output := client.sendAgentRequest("responses", input+fields).readResult(200).Output
		expectEqual(t, "type of the first item with "+fields, output[0].Type, "compaction")
		expectEqual(t, "type of the last item with "+fields, output[len(output)-1].Type, "function_call")
	}
}

func TestLaterDefinitionOfLoadedToolApplies(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const input = `"input":[{"type":"additional_tools","role":"developer","tools":[{"type":"function","name":"find","strict":true,` +
		`"parameters":{"properties":{"version":{"const":%d}},"required":["version"]}}]},` + riverQuestion + `]`
	first := client.sendAgentRequest("responses", `"tool_choice":"none",`+fmt.Sprintf(input, 1)).readResult(200)
	output := client.sendAgentRequest("responses", fmt.Sprintf(input, 2)+","+formatPrevious(first.ID)).readResult(200).Output
	expectEqual(t, "arguments", output[len(output)-1].Arguments, `{"version":2}`)
}

func TestAllowedToolsNameSearchAndNamespace(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const fields = `"input":"Hi","tools":[{"type":"tool_search","execution":"client","parameters":{"type":"object"}},` +
		`{"type":"namespace","name":"files","tools":[{"type":"custom","name":"read"}]}],"tool_choice":{"type":"allowed_tools","mode":"auto","tools":[%s]}`
	for allowed, expectedType := range map[string]string{
		`{"type":"tool_search"}`: "tool_search_call", `{"type":"namespace","name":"files"}`: "custom_tool_call", `{"type":"web_search"}`: "message",
	} {
		if body := client.sendAgentRequest("responses", fmt.Sprintf(fields, allowed)).readBody(); !strings.Contains(body, `"type":"`+expectedType+`"`) {
			t.Errorf("%s gives no item of the type %s: %s", allowed, expectedType, body)
		}
	}
	client.sendAgentRequest("responses", fmt.Sprintf(fields, `{"type":"namespace","name":"other"}`)).expectRefusal(400, "tool_choice.tools[0].name")
}

func TestAllowedToolsNameLoadedNamespace(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const input = `"input":[{"type":"tool_search_output","call_id":"c1","tools":[{"type":"namespace","name":"files","tools":[{"type":"custom","name":"read"}]}]},` + riverQuestion + `]`
	const choice = `,"tools":[{"type":"function","name":"find"}],"tool_choice":{"type":"allowed_tools","mode":"required","tools":[{"type":"namespace","name":"files"}]}`
	loaded := client.sendAgentRequest("responses", input+`,"tool_choice":"none"`).readResult(200)
	for _, fields := range []string{input, `"input":"Go on.",` + formatPrevious(loaded.ID)} {
		output := client.sendAgentRequest("responses", fields+choice).readResult(200).Output
		expectEqual(t, "type of the last item with "+fields, output[len(output)-1].Type, "custom_tool_call")
	}
	plain := client.sendAgentRequest("responses", `"input":"Hi","tools":[{"type":"function","name":"find"}],"tool_choice":"required"`).readResult(200)
	client.sendAgentRequest("responses", `"input":"Go on.",`+formatPrevious(plain.ID)+choice).expectRefusal(400, "tool_choice.tools[0].name")
}

const (
	allowedChoice = `,"tools":[` + searchTool + `],"tool_choice":{"type":"allowed_tools","mode":%q,"tools":[%s]}`
	filesEntry    = `{"type":"namespace","name":"files"}`
)

func TestSummarizedToolsCanBeChosenInLaterResponses(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const compaction = `,"context_management":[{"type":"compaction","compact_threshold":1}]`
	const items = `{"type":"tool_search_output","call_id":"c1","tools":[{"type":"namespace","name":"files","tools":[{"type":"custom","name":"read"}]}]},` + riverQuestion
	const summary = `{"type":"compaction","encrypted_content":"tandem-summary:SGk="}`
	for name, firstFields := range map[string]string{
		"automatic": `"input":[` + items + `]` + compaction,
		"trigger":   `"input":[` + items + `,{"type":"compaction_trigger"}]`,
		"resent":    `"input":[` + items + `,` + summary + `,` + riverQuestion + `]`,
	} {
		for _, entry := range []string{filesEntry, `{"type":"custom","namespace":"files","name":"read"}`} {
			choice := fmt.Sprintf(allowedChoice, "required", entry)
			response := client.sendAgentRequest("responses", firstFields+choice).readResult(200)
			for _, option := range []string{"", compaction, ""} {
				response = client.sendAgentRequest("responses", `"input":"Go on.",`+formatPrevious(response.ID)+choice+option).readResult(200)
				expectEqual(t, "type of the last item after "+name+" with "+entry, response.Output[len(response.Output)-1].Type, "custom_tool_call")
			}
		}
	}
}

func TestAllowedNamespaceThatIsNotLoadedIsIgnored(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const compactedInput = `"input":[{"type":"compaction","encrypted_content":"tandem-full-summary:SGk="},` + riverQuestion + `]`
	for fields, expectedType := range map[string]string{
		`"input":"Hi"` + fmt.Sprintf(allowedChoice, "required", filesEntry+","+searchTool): "tool_search_call",
		compactedInput + fmt.Sprintf(allowedChoice, "auto", filesEntry):                    "message",
	} {
		reply := client.sendAgentRequest("responses", fields)
		if body := reply.readBody(); reply.StatusCode != 200 || !strings.Contains(body, `"type":"`+expectedType+`"`) {
			t.Errorf("%s gives no item of the type %s: %s", fields, expectedType, body)
		}
		expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), "tool_choice.tools[0].name")
	}
	client.sendAgentRequest("responses", compactedInput+fmt.Sprintf(allowedChoice, "required", filesEntry)).expectRefusal(400, "tool_choice.tools[0].name")
}
