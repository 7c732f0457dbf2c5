package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	// endlessTokens outlast every test.
	endlessTokens = 100_000
	chatMessages  = `"messages":[{"role":"user","content":"a"}]`
)

// turnRequests holds a route and the fields of a body for each way to start a turn.
var turnRequests = map[string][2]string{
	"session":    {"POST /v1/sessions", `"prompt":"a","max_tokens":2`},
	"chat":       {"POST /v1/chat/completions", chatMessages + `,"max_tokens":2`},
	"text":       {"POST /v1/completions", `"prompt":"a","max_tokens":2,"stream":true`},
	"response":   {"POST /v1/responses", `"input":"a","max_output_tokens":2`},
	"background": {"POST /v1/responses", `"input":"a","max_output_tokens":2,"background":true`},
	"message":    {"POST /v1/messages", chatMessages + `,"max_tokens":2,"stream":true`},
}

// queueCluster has capacity for one turn, so the order of admission does not depend on timing.
type queueCluster struct {
	*gatewaytest.Cluster
	testClient
	gateway *gatewaytest.Gateway
}

func limitToOneTurn(config *nodeconfig.Config) { config.MaxStreams = 1 }

func startQueueGateway(t *testing.T, cluster *gatewaytest.Cluster, configure func(*gateway.Config)) queueCluster {
	member := cluster.StartGateway(func(config *gateway.Config) {
		if config.QueueTimeout = time.Hour; configure != nil {
			configure(config)
		}
	})
	return queueCluster{cluster, newClient(t, member), member}
}

func startQueueCluster(t *testing.T, configure func(*gateway.Config)) queueCluster {
	return startQueueGateway(t, gatewaytest.StartCluster(t, 2, 100, limitToOneTurn), configure)
}

// occupySlot starts a turn that runs until freeSlot.
func (c testClient) occupySlot() {
	response := c.createSession("first", endlessTokens).expectStatus(200)
	c.t.Cleanup(func() { response.Body.Close() })
}

func (c testClient) freeSlot() {
	c.sendRequest("POST /v1/sessions/first/cancel", "").expectStatus(200).readBody()
}

func (c queueCluster) waitForDepth(expected int) {
	gatewaytest.WaitUntil(c.t, fmt.Sprint(expected, " requests are queued"), func() bool { return c.gateway.GetQueueStatus().Count == expected })
}

// queuedRequest is a request that has had no status.
type queuedRequest struct {
	t         *testing.T
	responses chan *http.Response
	cancel    context.CancelFunc
}

// sendInBackground sends a body with fields and the model fake.
func (c testClient) sendInBackground(route, fields string) queuedRequest {
	ctx, cancel := context.WithCancel(c.t.Context())
	if !strings.Contains(route, "/turns") {
		fields = `"model":"fake",` + fields
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+strings.TrimPrefix(route, "POST "), strings.NewReader("{"+fields+"}"))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header = c.header
	result := queuedRequest{c.t, make(chan *http.Response, 1), cancel}
	go func() {
		response, _ := http.DefaultClient.Do(request) //nolint:bodyclose // The test's context ends it.
		result.responses <- response
	}()
	return result
}

// queueRequest returns once the request of sender is in the queue.
func (c queueCluster) queueRequest(sender testClient, route, fields string) queuedRequest {
	depth := c.gateway.GetQueueStatus().Count
	request := sender.sendInBackground(route, fields)
	c.waitForDepth(depth + 1)
	return request
}

func (c queueCluster) queueSession(sender testClient, id, tier string) queuedRequest {
	return c.queueRequest(sender, "POST /v1/sessions", fmt.Sprintf(`"id":%q,"prompt":"a","max_tokens":%d,"service_tier":%q`, id, endlessTokens, tier))
}

func (r queuedRequest) waitForResponse() *testResponse {
	r.t.Helper()
	gatewaytest.WaitUntil(r.t, "the request has a status", func() bool { return len(r.responses) > 0 })
	response := <-r.responses
	if response == nil {
		r.t.Fatal("the request has failed without a response")
	}
	return &testResponse{response, r.t, bufio.NewReader(response.Body)}
}

func TestEveryAPIWaitsForCapacity(t *testing.T) {
	t.Parallel()
	c := startQueueGateway(t, gatewaytest.StartClusterWithStore(t, gatewaytest.NewStore(), 2, 100, limitToOneTurn, evictAtOnce), nil)
	c.createSession("stored", 1).expectStatus(200).readBody()
	storedCluster(c).waitForEviction()
	c.occupySlot()
	requests := []queuedRequest{c.queueRequest(c.testClient, "POST /v1/sessions/stored/turns", `"after":2,"input":"a","max_tokens":2`)}
	for _, request := range turnRequests {
		requests = append(requests, c.queueRequest(c.testClient, request[0], request[1]))
	}
	chat := turnRequests["chat"]
	for range 2 { // The second is a retry, which shares the first one's turn.
		requests = append(requests, c.queueRequest(c.withHeader("Idempotency-Key", "key"), chat[0], chat[1]))
	}
	if depth := sumMetric(t, c.gateway, "tandem_gateway_queue_depth"); int(depth) != len(requests) {
		t.Errorf("the metric counts %v of %d requests", depth, len(requests))
	}
	for _, request := range requests {
		if len(request.responses) > 0 {
			t.Fatal("a queued request has a status")
		}
	}
	c.freeSlot()
	for _, request := range requests {
		request.waitForResponse().expectStatus(200).readBody()
	}
	turnCount := 2 + len(requests) - 1
	gatewaytest.WaitUntil(t, fmt.Sprint(turnCount, " turns are billed"), func() bool { return len(c.ListBilledTurns()) == turnCount })
	if count := sumMetric(t, c.gateway, "tandem_gateway_queue_wait_seconds"); int(count) != len(requests) {
		t.Errorf("the metric has the waits of %v of %d requests", count, len(requests))
	}
}

func TestQueueTimeoutNamesResource(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t, func(config *gateway.Config) { config.QueueTimeout = 50 * time.Millisecond })
	startQueueGateway(t, c.Cluster, nil).occupySlot()
	for name, request := range turnRequests {
		response := c.sendInBackground(request[0], request[1]).waitForResponse().expectStatus(503)
		body := response.readBody()
		if !strings.Contains(body, `"resource":"slots"`) || !strings.Contains(body, "--queue-timeout of 50ms") || response.Header.Get("Retry-After") == "" {
			t.Errorf("%s: the refusal is %s with the header %v", name, body, response.Header)
		}
	}
	if count := sumMetric(t, c.gateway, "tandem_gateway_capacity_refusals_total"); int(count) != len(turnRequests) {
		t.Errorf("the metric counts %v of %d refusals", count, len(turnRequests))
	}
}

// The response first waits for its previous one's session, and then tries a new session.
func TestNextResponseHasOneQueueTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const timeout = 5 * time.Second
	c := startQueueCluster(t, func(config *gateway.Config) { config.QueueTimeout = timeout })
	previous := c.createResponse("fake", "a", "")
	c.occupySlot()
	startTime := time.Now()
	c.sendRequest("POST /v1/responses", formatResponseBody("fake", "b", previous.ID)).expectStatus(503).readBody()
	if elapsed := time.Since(startTime); elapsed >= 2*timeout {
		t.Errorf("the refusal has taken %v, expected one timeout of %v", elapsed, timeout)
	}
}

func TestQueueTimeoutEndsAttemptInProgress(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startQueueCluster(t, func(config *gateway.Config) { config.QueueTimeout = time.Second })
	response := c.sendInBackground("POST /v1/sessions", fmt.Sprintf(`"prompt":%q,"max_tokens":1`, gatewaytest.HangingPrompt)).waitForResponse().expectStatus(503)
	if body := response.readBody(); !strings.Contains(body, "--queue-timeout") || !strings.Contains(body, `"retryable":true`) {
		t.Errorf("the refusal is %s, expected a retryable one that names --queue-timeout", body)
	}
}

func TestRequestThatCanNeverFitDoesNotWait(t *testing.T) {
	t.Parallel()
	c := startQueueGateway(t, gatewaytest.StartCluster(t, 2, 100, func(config *nodeconfig.Config) { config.MemoryBytes = 1 << 20 }), nil)
	c.createSession("large", 900_000).expectRefusal(503, "no_capacity")
}

func TestRepetitionPassesQueue(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t, nil)
	c.createSession("ended", 3).expectStatus(200).readBody()
	c.occupySlot()
	c.queueSession(c.testClient, "waiting", "priority")
	c.createSession("ended", 3).expectEvents(joinEvents(predictEvents(t, testPrompt, 3)))
}

func TestPriorityPassesEarlierRequests(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t, nil)
	c.occupySlot()
	earlier := []queuedRequest{c.queueSession(c.testClient, "flex", "flex"), c.queueSession(c.testClient, "default", "auto")}
	priority := c.queueSession(c.testClient, "priority", "priority")
	c.freeSlot()
	priority.waitForResponse().expectStatus(200)
	if len(earlier[0].responses)+len(earlier[1].responses) > 0 {
		t.Error("a lower tier has started too")
	}
}

func TestQueuedRequestEndsWithItsClient(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t, func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, "acme streams=2") })
	sender := c.withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	sender.occupySlot()
	for _, request := range turnRequests {
		queued := c.queueRequest(sender, request[0], request[1])
		sender.createSession("third", 1).expectRefusal(429, "quota_exceeded")
		queued.cancel()
		c.waitForDepth(0)
		gatewaytest.WaitUntil(t, "the quota is free", func() bool {
			response := sender.sendRequest("GET /v1/models", "")
			response.readBody()
			return response.Header.Get("X-Ratelimit-Remaining-Requests") == "1"
		})
	}
	sender.freeSlot()
	sender.createSession("last", 1).expectStatus(200).readBody()
	gatewaytest.WaitUntil(t, "only the two admitted turns are billed", func() bool { return len(c.ListBilledTurns()) == 2 })
}

func TestTenantGetsAtMostItsTier(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	clients := startTenants(t, cluster, "gold tier=priority", "plain", "batch tier=flex")
	for index, expected := range [][3]string{{"priority", "default", "flex"}, {"default", "default", "flex"}, {"flex", "flex", "flex"}} {
		for tierIndex, tier := range []string{"priority", "auto", "flex"} {
			body := fmt.Sprintf(`{"model":"fake","input":"a","max_output_tokens":1,"service_tier":%q}`, tier)
			response := clients[index].sendRequest("POST /v1/responses", body).expectStatus(200)
			granted := expected[tierIndex]
			if text := response.readBody(); response.Header.Get("Tandem-Service-Tier") != granted || !strings.Contains(text, `"service_tier":"`+granted+`"`) {
				t.Errorf("tenant %d asks for %s and gets %s with the header %v, expected %s", index, tier, text, response.Header, granted)
			}
		}
	}
	gatewaytest.WaitUntil(t, "the usage records name the tiers", func() bool {
		counts := map[string]int{}
		for _, line := range cluster.ListBilledTurns() {
			counts[line.ServiceTier]++
		}
		return maps.Equal(counts, map[string]int{"priority": 1, "": 3, "flex": 5})
	})
}

func TestFullQueueRefusesLowestTier(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t, func(config *gateway.Config) { config.QueueBytes = 100 << 10 })
	c.occupySlot()
	displaced := c.queueSession(c.testClient, "flex", "flex")
	admitted := c.sendInBackground("POST /v1/sessions", `"prompt":"a","max_tokens":1`)
	if body := displaced.waitForResponse().expectStatus(503).readBody(); !strings.Contains(body, `"resource":"queue"`) {
		t.Errorf("the refusal is %s", body)
	}
	c.freeSlot()
	admitted.waitForResponse().expectStatus(200).readBody()
}

func TestDrainServesQueuedRequests(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t, nil)
	other := startQueueGateway(t, c.Cluster, func(config *gateway.Config) { config.DrainTimeout = 0 })
	c.occupySlot()
	chat := turnRequests["chat"]
	served, aborted := c.queueRequest(c.testClient, chat[0], chat[1]), other.queueSession(other.testClient, "aborted", "default")
	c.gateway.Drain()
	other.gateway.Drain()
	aborted.waitForResponse().expectRefusal(503, "gateway_draining")
	c.freeSlot()
	served.waitForResponse().expectStatus(200).readBody()
}
