package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/test/proxy"
)

const (
	shortCompletion = `{"model":"fake","prompt":"Hi","max_tokens":40}`
	endlessResponse = `{"model":"fake","input":"Hi","max_output_tokens":10000,"stream":true}`
)

func newKeyedClient(t *testing.T, member *gatewaytest.Gateway) testClient {
	return newClient(t, member).withHeader("Idempotency-Key", "key")
}

// TestRetryOfUnreceivedTurnIsBilledOnce gives a request only session_unavailable, after its turn has ended.
func TestRetryOfUnreceivedTurnIsBilledOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startProxiedCluster(t, 2)
	other := c.StartGateway(nil)
	c.cutLastEvents()
	response := newKeyedClient(t, c.gateway).sendRequest("POST /v1/completions", shortCompletion)
	if body := response.expectStatus(503).readBody(); !strings.Contains(body, "session_unavailable") {
		t.Fatalf("the response is %s, expected session_unavailable", body)
	}
	waitForBill(t, c.Cluster, 1, 40)
	newKeyedClient(t, other).sendRequest("POST /v1/completions", shortCompletion).expectStatus(200).readBody()
	waitForBill(t, c.Cluster, 1, 40)
}

func TestTurnThatFailsEnginesAtOnceIsFree(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 0)
	body := fmt.Sprintf(`{"model":"fake","prompt":"Hi","seed":%d}`, gatewaytest.PoisonSeed)
	newKeyedClient(t, cluster.StartGateway(nil)).sendRequest("POST /v1/completions", body).expectStatus(http.StatusGone)
	expectFinalBill(t, cluster, 0, 0)
}

func TestKeyedTurnOfRemovedEngineIsNotBilled(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 20, func(config *nodeconfig.Config) { config.Self.Fingerprint = "vocabulary:old" })
	member := cluster.StartGateway(nil)
	startNewNode := func(index int) {
		cluster.StartNode(index, 20, func(config *nodeconfig.Config) { config.Self.Fingerprint = "vocabulary:new" })
	}
	var rollout sync.WaitGroup
	rollout.Go(func() {
		gatewaytest.WaitUntil(t, "the turn has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
		startNewNode(2)
		startNewNode(3)
		gatewaytest.WaitUntil(t, "the new nodes are ready", func() bool { return member.GetStats().ReadyNodes == 4 })
		cluster.CrashNodes("node-0")
		cluster.WaitForLog("session reconfigured")
		eventCount := member.GetStats().EventsDelivered
		gatewaytest.WaitUntil(t, "the turn continues", func() bool { return member.GetStats().EventsDelivered > eventCount+10 })
		cluster.CrashNodes("node-1")
		startNewNode(0)
		startNewNode(1)
	})
	defer rollout.Wait()
	body := newKeyedClient(t, member).sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":4000}`).readBody()
	if !strings.Contains(body, "session_unavailable") {
		t.Errorf("the response is %s, expected session_unavailable", body)
	}
	expectFinalBill(t, cluster, 0, 0)
}

// failSilentSession crashes both nodes behind open connections, and then stores the failure that a
// gateway with proof of their exit would. The first gateway has none.
func (c *proxiedCluster) failSilentSession(t *testing.T) {
	c.network.Cut(proxy.Path{From: proxy.Any, To: proxy.Any})
	c.CrashNodes("node-0", "node-1")
	time.Sleep(2 * time.Second) // The first gateway suspects them.
	var key string
	if err := c.Directory.ScanRecords(t.Context(), func(recordKey string, _ wire.Record) { key = recordKey }); err != nil {
		t.Fatal(err)
	}
	callDirectory := func(request wire.DirectoryRequest) wire.DirectoryResult {
		results := make(chan wire.DirectoryResult, 1)
		c.Directory.Call(request, func(result wire.DirectoryResult) { results <- result })
		result := <-results
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return result
	}
	current := callDirectory(wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key})
	failed := wire.Record{UID: current.Record.UID, Epoch: current.Record.Epoch + 1, Proposer: 1, Failure: wire.CodeSessionLost}
	callDirectory(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: current.Version, Next: failed})
}

// TestRetryDoesNotHideLossFromOtherGateway lets a retry delete the failed record before the turn's gateway reads it.
func TestRetryDoesNotHideLossFromOtherGateway(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startProxiedCluster(t, 2)
	other := c.StartGateway(nil)
	response := newKeyedClient(t, c.gateway).sendRequest("POST /v1/responses", endlessResponse)
	for !strings.Contains(response.readEvent(), "output_text.delta") {
		continue
	}
	c.failSilentSession(t)
	newKeyedClient(t, other).sendRequest("POST /v1/responses", endlessResponse).expectStatus(503) // No node is left.
	if body := response.readBody(); !strings.Contains(body, "session_lost") {
		t.Errorf("the stream ends with %s, expected session_lost", body[max(len(body)-600, 0):])
	}
	expectFinalBill(t, c.Cluster, 0, 0)
}

func TestRetryOfCancelledTurnAddsNoBill(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":10000}`
	c := startProxiedCluster(t, 2)
	other := c.StartGateway(nil)
	c.cutLastEvents()
	first := newKeyedClient(t, c.gateway).sendRequest("POST /v1/completions", body).expectStatus(503)
	sessionPath := "/v1/sessions/" + first.Header.Get("Tandem-Session-Id")
	newClient(t, other).sendRequest("POST "+sessionPath+"/cancel", "").readBody()
	newKeyedClient(t, other).sendRequest("POST /v1/completions", body).expectStatus(http.StatusGone)
	waitForBill(t, c.Cluster, 1, countTokenEvents(newClient(t, other).sendRequest("GET "+sessionPath+"/events", "").readBody()))
}

func TestJoinedRetryOfLostResponseIsRetryable(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startProxiedCluster(t, 2)
	other := c.StartGateway(nil)
	const body = `{"model":"fake","input":"Hi","max_output_tokens":10000}`
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, member := range []*gatewaytest.Gateway{c.gateway, other} {
		requests.Go(func() {
			if response := newKeyedClient(t, member).sendRequest("POST /v1/responses", body); response.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("the response is %d %s, expected 503", response.StatusCode, response.readBody())
			}
		})
		gatewaytest.WaitUntil(t, "the request has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
	}
	c.crashAllNodes()
}

// TestAbandonedTurnOfWaitingClientIsRetried cuts a gateway off until the owner has cancelled its turn for lack of a reader.
func TestAbandonedTurnOfWaitingClientIsRetried(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":100}`
	c := startConfiguredProxiedCluster(t, 2, func(config *nodeconfig.Config) { config.AbandonTimeout = 2 * time.Second })
	observer := c.StartGateway(nil)
	var fault sync.WaitGroup
	fault.Go(func() {
		gatewaytest.WaitUntil(t, "the turn has a token", func() bool { return c.gateway.GetStats().EventsDelivered > 0 })
		c.network.Cut(proxy.Path{From: "gateway-0", To: proxy.Any}, proxy.Path{From: proxy.Any, To: "gateway-0"})
		waitForIdleSession(t, c.Cluster, observer)
		c.network.Heal()
	})
	defer fault.Wait()
	newKeyedClient(t, c.gateway).sendRequest("POST /v1/completions", body).expectStatus(http.StatusServiceUnavailable)
	newKeyedClient(t, c.gateway).sendRequest("POST /v1/completions", body).expectStatus(http.StatusOK).readBody()
	waitForBill(t, c.Cluster, 1, 100)
}

// TestKeyedBackgroundResponseIsBilledOnlyIfAccepted cuts the gateway off between the reply and the claim.
func TestKeyedBackgroundResponseIsBilledOnlyIfAccepted(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const body = `{"model":"fake","input":"Hi","max_output_tokens":5,"background":true}`
	c := startProxiedCluster(t, 2)
	other := c.StartGateway(nil)
	c.cutAtMessage(isConfirmation, getSenderPaths)
	newKeyedClient(t, c.gateway).sendRequest("POST /v1/responses", body).expectStatus(http.StatusServiceUnavailable)
	waitForBill(t, c.Cluster, 0, 0)
	newKeyedClient(t, other).sendRequest("POST /v1/responses", body).expectStatus(http.StatusOK)
	waitForBill(t, c.Cluster, 1, 5)
}

// TestJoinedRequestsAreBilledOnceThroughFailover repeats the calls of two joined requests at the turn's next owner.
func TestJoinedRequestsAreBilledOnceThroughFailover(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":100}`
	cluster := gatewaytest.StartCluster(t, 3, 20)
	var requests sync.WaitGroup
	var member *gatewaytest.Gateway
	for range 2 {
		member = cluster.StartGateway(nil)
		client := newKeyedClient(t, member)
		requests.Go(func() { client.sendRequest("POST /v1/completions", body).expectStatus(http.StatusOK) })
		gatewaytest.WaitUntil(t, "the request has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
	}
	var sessionID string
	if err := cluster.Directory.ScanRecords(t.Context(), func(key string, _ wire.Record) { _, sessionID = tenant.SplitKey(key) }); err != nil {
		t.Fatal(err)
	}
	cluster.CrashNodes(newClient(t, member).getStatus(sessionID).Owner)
	requests.Wait()
	waitForBill(t, cluster, 1, 100)
}

// TestKeyHasOneBill lets a key's turn be generated twice. The second must not give its tenant another sample.
func TestKeyHasOneBill(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 0)
	client := newKeyedClient(t, cluster.StartGateway(nil))
	generateAndDelete := func(input string) (choices string) {
		response := client.sendRequest("POST /v1/completions", fmt.Sprintf(`{"model":"fake-agent","prompt":%q,"max_tokens":3}`, input))
		_, choices, _ = strings.Cut(response.expectStatus(http.StatusOK).readBody(), `"choices"`)
		client.sendRequest("DELETE /v1/sessions/"+response.Header.Get("Tandem-Session-Id"), "").expectStatus(http.StatusNoContent).readBody()
		return choices
	}
	expectEqualText(t, generateAndDelete("Hi"), generateAndDelete("Hi"))
	expectFinalBill(t, cluster, 1, 3)
	generateAndDelete("Another input")
	expectFinalBill(t, cluster, 2, 6)
}
