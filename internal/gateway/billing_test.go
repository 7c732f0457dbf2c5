package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/test/proxy"
)

// cutLastEvents keeps all messages from the first gateway, from its event 38 on.
func (c *proxiedCluster) cutLastEvents() {
	isLate := func(message wire.Message) bool {
		events, isEvents := message.(*wire.Events)
		if !isEvents {
			return false
		}
		// After a stall, one message with an earlier FirstID can have all remaining events.
		var entry wire.Entry
		nextID := events.FirstID
		for data, err := events.Entries, error(nil); len(data) > 0 && err == nil; {
			if data, err = entry.Decode(data); entry.IsEvent() {
				nextID++
			}
		}
		return nextID > 38
	}
	c.cutAtMessage(isLate, func(proxy.Path) proxy.Path { return proxy.Path{From: proxy.Any, To: "gateway-0"} })
}

func (c *proxiedCluster) crashAllNodes() {
	c.CrashNodes("node-0", "node-1")
	for _, listener := range c.listeners[:2] {
		listener.Refuse()
		listener.CloseConnections()
	}
}

func waitForBill(t *testing.T, cluster *gatewaytest.Cluster, expectedTurns, expectedTokens int) {
	t.Helper()
	gatewaytest.WaitUntil(t, fmt.Sprintf("%d turns with %d output tokens are billed", expectedTurns, expectedTokens), func() bool {
		lines, tokenCount := cluster.ListBilledTurns(), 0
		for _, line := range lines {
			tokenCount += line.OutputTokens
		}
		return len(lines) == expectedTurns && tokenCount == expectedTokens
	})
}

// expectFinalBill is waitForBill once every session has ended, so that no record can follow.
func expectFinalBill(t *testing.T, cluster *gatewaytest.Cluster, expectedTurns, expectedTokens int) {
	t.Helper()
	gatewaytest.WaitUntil(t, "no session is live", func() bool {
		isLive := false
		err := cluster.Directory.ScanRecords(t.Context(), func(_ string, record wire.Record) { isLive = isLive || record.Failure == "" })
		return err == nil && !isLive
	})
	waitForBill(t, cluster, expectedTurns, expectedTokens)
}

func countTokenEvents(events string) int { return strings.Count(events, "event: token") }

// TestLostSessionIsBilledByItsDoneEntry loses a session while its last events are in transit.
func TestLostSessionIsBilledByItsDoneEntry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for maxTokens, expectedTurns := range map[int]int{40: 1, 10_000: 0} {
		t.Run(fmt.Sprint("max_tokens=", maxTokens), func(t *testing.T) {
			t.Parallel()
			c := startProxiedCluster(t, 2)
			other := newClient(t, c.StartGateway(nil))
			c.cutLastEvents()
			response := newClient(t, c.gateway).createSession("a", maxTokens)
			gatewaytest.WaitUntil(t, "the turn has 41 events", func() bool { return other.getStatus("a").LastEventID > 40 })
			c.crashAllNodes()
			if count := countTokenEvents(response.expectErrorEvent("session_lost", false)); count == 0 || count >= 40 {
				t.Errorf("the stream has %d tokens, expected 1 to 39", count)
			}
			expectFinalBill(t, c.Cluster, expectedTurns, expectedTurns*maxTokens)
		})
	}
}

// TestTenantCannotEndTurnForFree ends streams of three APIs by each means that their client has.
func TestTenantCannotEndTurnForFree(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 100, func(config *nodeconfig.Config) { config.AbandonTimeout = 2 * time.Second })
	first, second := cluster.StartGateway(nil), cluster.StartGateway(nil)
	for route, body := range map[string]string{
		"POST /v1/sessions":    `{"model":"fake","prompt":"Hi","max_tokens":10000}`,
		"POST /v1/completions": `{"model":"fake","prompt":"Hi","max_tokens":10000,"stream":true}`,
		"POST /v1/responses":   endlessResponse,
	} {
		endings := []string{"disconnect", "DELETE /v1/sessions/ID", "POST /v1/sessions/ID/cancel"}
		if route == "POST /v1/responses" {
			endings = append(endings, "DELETE /v1/responses/resp_ID_0", "POST /v1/responses/resp_ID_0/cancel")
		}
		for _, ending := range endings {
			t.Run(route+" "+ending, func(t *testing.T) {
				t.Parallel()
				response := newClient(t, first).sendRequest(route, body).expectStatus(http.StatusOK)
				sessionID := response.Header.Get("Tandem-Session-Id")
				for range 10 {
					response.readEvent()
				}
				other := newClient(t, second)
				tokenCount := other.getStatus(sessionID).LastEventID
				if ending == "disconnect" {
					response.Body.Close()
				} else {
					other.sendRequest(strings.Replace(ending, "ID", sessionID, 1), "").readBody()
				}
				gatewaytest.WaitUntil(t, fmt.Sprintf("at least %d tokens are billed", tokenCount), func() bool {
					return slices.ContainsFunc(cluster.ListBilledTurns(), func(line usage.Line) bool {
						return line.Session == sessionID && line.Outcome == "cancelled" && line.OutputTokens >= tokenCount
					})
				})
			})
		}
	}
}

func TestTurnThatDrainEndsIsFree(t *testing.T) {
	t.Parallel()
	for _, isStreamed := range []bool{false, true} {
		t.Run(fmt.Sprint("stream=", isStreamed), func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.StartCluster(t, 2, 20, func(config *nodeconfig.Config) { config.CacheTimeout = 0 })
			member := cluster.StartGateway(func(config *gateway.Config) { config.DrainTimeout = 100 * time.Millisecond })
			var drain sync.WaitGroup
			drain.Go(func() {
				gatewaytest.WaitUntil(t, "the turn has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
				member.Drain()
			})
			defer drain.Wait()
			request := fmt.Sprintf(`{"model":"fake","prompt":"Hi","max_tokens":4000,"stream":%t}`, isStreamed)
			if body := newClient(t, member).sendRequest("POST /v1/completions", request).readBody(); !strings.Contains(body, "gateway_draining") {
				t.Errorf("the response is %s, expected gateway_draining", body)
			}
			expectFinalBill(t, cluster, 0, 0)
		})
	}
}

func TestSilentNodesHoldNoStreamQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startProxiedCluster(t, 2, func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, "acme streams=1") })
	client := newClient(t, c.gateway).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	response := client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":4000,"stream":true}`).expectStatus(200)
	c.network.Cut(proxy.Path{From: proxy.Any, To: proxy.Any})
	c.CrashNodes("node-0", "node-1") // Their proxies still accept connections.
	if body := response.readBody(); !strings.Contains(body, "session_unavailable") {
		t.Fatalf("the stream is %s, expected session_unavailable", body)
	}
	client.createSession("a", 1).expectRefusal(503, "no_capacity")
}
