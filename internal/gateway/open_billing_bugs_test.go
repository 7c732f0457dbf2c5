package gateway_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/test/proxy"
)

// cancelAfterCut cancels the turn of session a through other, once it has tokens that the first gateway cannot receive.
func (c *proxiedCluster) cancelAfterCut(t *testing.T, other testClient) {
	c.network.Cut(proxy.Path{From: proxy.Any, To: "gateway-0"})
	lastEventID := other.getStatus("a").LastEventID
	gatewaytest.WaitUntil(t, "the turn has further tokens", func() bool { return other.getStatus("a").LastEventID > lastEventID+2 })
	other.sendRequest("POST /v1/sessions/a/cancel", "").readBody()
	c.WaitForLog(`"outcome":"cancelled"`)
}

// listBillViolations compares the bill of the only turn with the most tokens that a reader has received.
func (c *proxiedCluster) listBillViolations(receivedCount int) []string {
	switch lines := c.ListBilledTurns(); {
	case len(lines) != 1:
		return []string{fmt.Sprintf("the billed turns are %+v, expected one", lines)}
	case lines[0].OutputTokens < receivedCount:
		return []string{fmt.Sprintf("too few tokens are billed: %d, expected %d", lines[0].OutputTokens, receivedCount)}
	case lines[0].OutputTokens > receivedCount:
		return []string{fmt.Sprintf("too many tokens are billed: %d, expected %d", lines[0].OutputTokens, receivedCount)}
	}
	return nil
}

// TestReaderWithoutDeliveryLineIsBilled discards the log of the second reader's gateway. One that is
// killed during the read, or runs 6a90e0b, writes no delivery line either.
func TestReaderWithoutDeliveryLineIsBilled(t *testing.T) {
	t.Parallel()
	c := startProxiedCluster(t, 2)
	other := newClient(t, c.StartGateway(func(config *gateway.Config) { config.Logger = slog.New(slog.DiscardHandler) }))
	first := newClient(t, c.gateway).createSession("a", 10_000)
	first.readEvent()
	c.cancelAfterCut(t, other)
	receivedCount := strings.Count(other.sendRequest("GET /v1/sessions/a/events", "").readBody(), "event: token")
	c.failSilentSession(t)
	first.readBody()
	c.WaitForLog(`"interrupted":true`)
	knownissue.Issue{Violation: "^too few tokens are billed"}.CheckViolations(t, c.listBillViolations(receivedCount)...)
}

// TestTokensLostAfterGatewayCrashAreNotBilled discards the log of the first stream's gateway, which
// also writes no delivery line if it is killed.
func TestTokensLostAfterGatewayCrashAreNotBilled(t *testing.T) {
	t.Parallel()
	c := startProxiedCluster(t, 2)
	other := newClient(t, c.StartGateway(func(config *gateway.Config) { config.Logger = slog.New(slog.DiscardHandler) }))
	first := other.createSession("a", 10_000)
	first.readEvent()
	first.Body.Close()
	receivedCount := c.failResumedStream(t, other)
	c.WaitForLog(`"failed":true`)
	knownissue.Issue{Violation: "^too many tokens are billed"}.CheckViolations(t, c.listBillViolations(receivedCount)...)
}
