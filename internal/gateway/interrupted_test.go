package gateway_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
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

func (c *proxiedCluster) expectBilledTokens(t *testing.T, expected int) {
	t.Helper()
	c.WaitForLog(`"msg":"usage","member":"gateway-0"`)
	if lines := c.ListBilledTurns(); len(lines) != 1 || lines[0].OutputTokens != expected {
		t.Errorf("the billed turns are %+v, expected one with %d output tokens", lines, expected)
	}
}

// TestTokensInTransitAreNotBilled loses the last events of a turn whose owner has written its usage record.
func TestTokensInTransitAreNotBilled(t *testing.T) {
	t.Parallel()
	const maxTokens = 40
	startCluster := func(t *testing.T) *proxiedCluster {
		t.Parallel()
		c := startProxiedCluster(t, 2)
		c.cutLastEvents()
		return c
	}
	t.Run("lost session", func(t *testing.T) {
		c := startCluster(t)
		response := newClient(t, c.gateway).createSession("a", maxTokens)
		c.WaitForLog(`"outcome":"length"`)
		c.crashAllNodes()
		c.expectBilledTokens(t, strings.Count(response.expectErrorEvent("session_lost", false), "event: token"))
	})
	t.Run("stream that cannot be resumed", func(t *testing.T) {
		c := startCluster(t)
		body := newClient(t, c.gateway).sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":40,"stream":true}`).readBody()
		if !strings.Contains(body, "session_unavailable") {
			t.Fatalf("the stream is %s, expected session_unavailable", body)
		}
		c.WaitForLog(`"outcome":"length"`)
		c.expectBilledTokens(t, strings.Count(body, `"text":`)-strings.Count(body, `"text":""`))
	})
	t.Run("request without a stream", func(t *testing.T) {
		c := startCluster(t)
		var crash sync.WaitGroup
		crash.Go(func() {
			c.WaitForLog(`"outcome":"length"`)
			c.crashAllNodes()
		})
		defer crash.Wait()
		body := newClient(t, c.gateway).sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":40}`).readBody()
		if !strings.Contains(body, "session_lost") {
			t.Fatalf("the response is %s, expected session_lost", body)
		}
		gatewaytest.WaitUntil(t, "no turn is billed", func() bool { return len(c.ListBilledTurns()) == 0 })
	})
	t.Run("another reader gets all tokens", func(t *testing.T) {
		c := startCluster(t)
		other := newClient(t, c.StartGateway(nil))
		response := newClient(t, c.gateway).createSession("a", maxTokens)
		other.sendRequest("GET /v1/sessions/a/events", "").expectEvents(joinEvents(predictEvents(t, testPrompt, maxTokens)))
		c.WaitForLog(`"outcome":"length"`)
		c.crashAllNodes()
		response.expectErrorEvent("session_lost", false)
		c.expectBilledTokens(t, maxTokens)
	})
}

// TestDrainRetractsUndeliveredTurn needs the retraction because a long turn has earlier records.
func TestDrainRetractsUndeliveredTurn(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 20)
	member := cluster.StartGateway(func(config *gateway.Config) { config.DrainTimeout = 100 * time.Millisecond })
	var drain sync.WaitGroup
	drain.Go(func() {
		gatewaytest.WaitUntil(t, "the turn has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
		member.Drain()
	})
	defer drain.Wait()
	newClient(t, member).sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":4000}`).expectStatus(503)
	cluster.WaitForLog(`"outcome":"undelivered"`)
}

func TestSilentNodesHoldNoStreamQuota(t *testing.T) {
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
