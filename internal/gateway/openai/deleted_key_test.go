package openai_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestRetryJustAfterDeletion repeats a key before the session of its deleted response has ended.
func TestRetryJustAfterDeletion(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	deletedIDs := map[string]bool{}
	for range 300 {
		reply := client.createKeyedResponse(`"input":"Hi"`)
		if reply.StatusCode == 404 {
			reply.readBody()
			continue
		}
		id := reply.readResult(200).ID
		if deletedIDs[id] {
			t.Fatalf("the retry got the deleted response %s", id)
		}
		deletedIDs[id] = true
		client.sendRequest("DELETE /v1/responses/"+id, "").readResult(200)
	}
	if len(deletedIDs) < 2 {
		t.Errorf("the key started %d turns, expected another after the deletion", len(deletedIDs))
	}
}
