package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

func removeStore(config *gateway.Config) { config.Store, config.Self.Store = nil, "" }

func TestGatewayWithoutTheStoreAsksToRetryAStoredID(t *testing.T) {
	t.Parallel()
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 0)
	c.createSession("a", 3).readBody()
	c.sendRequest("DELETE /v1/sessions/a", "").expectStatus(http.StatusNoContent)
	newClient(t, c.StartGateway(removeStore)).createSession("a", 3).expectRefusal(http.StatusServiceUnavailable, "store_unavailable")
}

func TestBranchDuringTheTurnThatTheStoreHasAdopted(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	cluster := gatewaytest.StartClusterWithStore(t, store, 0, 0)
	cluster.StartGateway(removeStore) // It keeps the nodes from turning the store on.
	cluster.StartNode(0, 100)
	cluster.StartNode(1, 100)
	before := newClient(t, cluster.StartGateway(removeStore))
	before.createSession("a", 3).readBody()
	before.startTurn("a", 4, 100_000).readEvent()
	after := newClient(t, cluster.StartGateway(nil))
	gatewaytest.WaitUntil(t, "the session is stored", func() bool { return len(buckettest.ListKeys(t, store, sessionstore.RootPrefix)) > 0 })
	after.sendRequest("POST /v1/sessions/a/branch", `{"after":4}`).expectRefusal(http.StatusBadRequest, "invalid_request")
}

func TestBranchAtATurnWithoutTokens(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartClusterWithStore(t, gatewaytest.NewStore(), 0, 0)
	cluster.PrefillRate = 2 // The first turn is cancelled during its prefill of a second.
	cluster.StartNode(0, 0)
	cluster.StartNode(1, 0)
	c := newClient(t, cluster.StartGateway(nil))
	first := c.createSession("a", 1).expectStatus(http.StatusOK)
	c.sendRequest("POST /v1/sessions/a/cancel", "").expectStatus(http.StatusOK)
	first.readBody()
	doneID := c.getStatus("a").LastEventID
	c.startTurn("a", doneID, 1).readBody()
	c.sendRequest("POST /v1/sessions/a/branch", fmt.Sprintf(`{"after":%d}`, doneID)).expectStatus(http.StatusOK)
}

func TestUnstoredRequestCannotTakeTheKeyOfAnEvictedResponse(t *testing.T) {
	t.Parallel()
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 0, evictAtOnce)
	keyed := c.withHeader("Idempotency-Key", "job")
	response := keyed.createResponse("fake", "Hi", "")
	c.waitForEviction()
	keyed.sendRequest("POST /v1/completions", `{"model":"fake","max_tokens":3,"prompt":"Hi"}`).expectStatus(http.StatusConflict)
	if repeated := keyed.createResponse("fake", "Hi", ""); repeated.ID != response.ID {
		t.Errorf("the retry gets response %s, expected %s", repeated.ID, response.ID)
	}
}

func TestRepeatedTurnOfAnEvictedSessionNeedsNoSlot(t *testing.T) {
	t.Parallel()
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 100, evictAtOnce, func(config *nodeconfig.Config) { config.MaxStreams = 4 })
	expected := c.createSession("a", 3).readBody()
	c.waitForEviction()
	for index, status := 0, http.StatusOK; status == http.StatusOK; index++ {
		status = c.createSession(fmt.Sprint("running-", index), 100_000).StatusCode
	}
	var violations []string
	if actual := c.createSession("a", 3).readBody(); actual != expected {
		violations = append(violations, "the repetition gets "+actual)
	}
	knownissue.Issue{Violation: "no_capacity"}.CheckViolations(t, violations...)
}
