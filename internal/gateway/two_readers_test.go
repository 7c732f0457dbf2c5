package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestTwoReadersAreBilledWhatTheyReceived loses a session after its owner has written the turn's record.
func TestTwoReadersAreBilledWhatTheyReceived(t *testing.T) {
	t.Parallel()
	const maxTokens, eventsRoute = 40, "GET /v1/sessions/a/events"
	countTokens := func(events string) int { return strings.Count(events, "event: token") }
	checkBill := func(t *testing.T, c *proxiedCluster, receivedCount int, expectedViolation string) {
		c.WaitForLog(`"msg":"usage","member":"gateway-0"`)
		var violations []string
		switch lines := c.ListBilledTurns(); {
		case len(lines) != 1:
			t.Fatalf("the billed turns are %+v, expected one", lines)
		case lines[0].OutputTokens > receivedCount:
			violations = append(violations, fmt.Sprintf("too many: %d tokens are billed, and %d were received", lines[0].OutputTokens, receivedCount))
		case lines[0].OutputTokens < receivedCount:
			violations = append(violations, fmt.Sprintf("too few: %d tokens are billed, and %d were received", lines[0].OutputTokens, receivedCount))
		}
		knownissue.Issue{Violation: expectedViolation}.CheckViolations(t, violations...)
	}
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
		checkBill(t, c, receivedCount, "^too many: 40 ")
	})
	t.Run("one replays the finished turn", func(t *testing.T) {
		c, first := startTurn(t)
		other := newClient(t, c.StartGateway(nil))
		c.WaitForLog(`"outcome":"length"`)
		receivedCount := countTokens(other.sendRequest(eventsRoute, "").expectStatus(200).readBody())
		c.crashAllNodes()
		first.expectErrorEvent("session_lost", false)
		checkBill(t, c, receivedCount, "^too few: .* 40 were received")
	})
}
