package gateway_test

import (
	"strings"
	"testing"
)

// TestTwoReadersAreBilledWhatTheyReceived loses a session after its owner has written the turn's record.
func TestTwoReadersAreBilledWhatTheyReceived(t *testing.T) {
	t.Parallel()
	const maxTokens, eventsRoute = 40, "GET /v1/sessions/a/events"
	countTokens := func(events string) int { return strings.Count(events, "event: token") }
	startTurn := func(t *testing.T) (*proxiedCluster, *testResponse) {
		t.Parallel()
		c := startProxiedCluster(t, 2)
		c.cutLastEvents()
		return c, newClient(t, c.gateway).createSession("a", maxTokens)
	}
	t.Run("both lose the last tokens", func(t *testing.T) {
		c, first := startTurn(t)
		second := newClient(t, c.gateway).sendRequest(eventsRoute, "")
		c.WaitForLog(`"outcome":"length"`)
		c.crashAllNodes()
		receivedCount := max(countTokens(first.expectErrorEvent("session_lost", false)), countTokens(second.expectErrorEvent("session_lost", false)))
		c.WaitForLog(`"interrupted":true`)
		c.WaitForLog(`"msg":"delivery"`)
		c.expectBilledTokens(t, receivedCount)
	})
	t.Run("one replays the finished turn", func(t *testing.T) {
		c, first := startTurn(t)
		other := newClient(t, c.StartGateway(nil))
		c.WaitForLog(`"outcome":"length"`)
		receivedCount := countTokens(other.sendRequest(eventsRoute, "").expectStatus(200).readBody())
		c.crashAllNodes()
		first.expectErrorEvent("session_lost", false)
		c.WaitForLog(`"interrupted":true`)
		c.WaitForLog(`"msg":"delivery"`)
		c.expectBilledTokens(t, receivedCount)
	})
	t.Run("one gets the finished response", func(t *testing.T) {
		t.Parallel()
		c := startProxiedCluster(t, 2)
		c.cutLastEvents()
		other := newClient(t, c.StartGateway(nil))
		first := newClient(t, c.gateway).sendRequest("POST /v1/responses", `{"model":"fake","input":"Hi","max_output_tokens":40,"stream":true}`)
		c.WaitForLog(`"outcome":"length"`)
		other.sendRequest("GET /v1/responses/resp_"+first.Header.Get("Tandem-Session-Id")+"_0", "").expectStatus(200).readBody()
		c.crashAllNodes()
		c.WaitForLog(`"interrupted":true`)
		c.expectBilledTokens(t, maxTokens)
	})
}

// failResumedStream resumes session a after its first token, and loses the session with further tokens
// in transit. It returns the number of tokens that the client has received.
func (c *proxiedCluster) failResumedStream(t *testing.T, other testClient) (receivedCount int) {
	resumed := newClient(t, c.gateway).withHeader("Last-Event-ID", "1").sendRequest("GET /v1/sessions/a/events", "")
	// Tokens from before the resumption are billed in any case, so the stream must have those.
	resumedID := other.getStatus("a").LastEventID
	for receivedCount = 1; receivedCount <= resumedID; receivedCount++ {
		resumed.readEvent()
	}
	c.cancelAfterCut(t, other)
	c.failSilentSession(t)
	return receivedCount + strings.Count(resumed.readBody(), "event: token")
}

func TestTokensLostByResumedStreamAreNotBilled(t *testing.T) {
	t.Parallel()
	c := startProxiedCluster(t, 2)
	other := newClient(t, c.StartGateway(nil))
	first := newClient(t, c.gateway).createSession("a", 10_000)
	first.readEvent()
	first.Body.Close()
	c.WaitForLog("client disconnected")
	waitForBill(t, c.Cluster, 1, c.failResumedStream(t, other))
}
