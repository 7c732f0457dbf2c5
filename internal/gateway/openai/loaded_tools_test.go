package openai_test

import (
	"fmt"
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
