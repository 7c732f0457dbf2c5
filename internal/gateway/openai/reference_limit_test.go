package openai_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

// TestShortItemsOfLongConversationCanBeReferenced refers to the last input item of each response in a chain.
func TestShortItemsOfLongConversationCanBeReferenced(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0, func(config *nodeconfig.Config) { config.MemoryBytes = 512 << 20 })
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	previous := client.createResponse(fmt.Sprintf(`"input":%q`, strings.Repeat("big ", 100_000))).readResult(200)
	var references []string
	for range 45 {
		previous = client.createResponse(formatPrevious(previous.ID)).readResult(200)
		page := client.sendRequest("GET /v1/responses/"+previous.ID+"/input_items?limit=1", "").readResult(200)
		references = append(references, fmt.Sprintf(`{"type":"item_reference","id":%q}`, page.Data[0].ID))
	}
	result := client.createResponse(`"input":[` + strings.Join(references, ",") + `]`).readResult(200)
	page := client.sendRequest("GET /v1/responses/"+result.ID+"/input_items?limit=100", "").readResult(200)
	expectEqual(t, "number of input items", len(page.Data), len(references))

	// The referenced items themselves still count.
	longItem := client.sendRequest("GET /v1/responses/"+previous.ID+"/input_items?limit=1&order=asc", "").readResult(200).Data[0]
	references = slices.Repeat([]string{fmt.Sprintf(`{"type":"item_reference","id":%q}`, longItem.ID)}, 45)
	expectEqual(t, "code for long items", client.createResponse(`"input":[`+strings.Join(references, ",")+`]`).readResult(400).Error.Code, "context_length_exceeded")
}
