package openai_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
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
	var violations []string
	if reply := client.createResponse(`"input":[` + strings.Join(references, ",") + `]`); reply.StatusCode != 200 {
		violations = append(violations, reply.readBody())
	}
	knownissue.Issue{Violation: "the referenced items exceed the maximum context length"}.CheckViolations(t, violations...)
}
