package gateway_test

import (
	"encoding/json"
	"fmt"
	"net"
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

// These turns take 15 s, which is three times the abandon timeout of abandonKeyedTurn.
const (
	longCompletion       = `{"model":"fake","prompt":"Hi","max_tokens":300}`
	longUnstoredResponse = `{"model":"fake","input":"Hi","max_output_tokens":300,"store":false}`
)

var longBodiesByRoute = map[string]string{"POST /v1/completions": longCompletion, "POST /v1/responses": longUnstoredResponse}

// abandonKeyedTurn sends one request to each of gatewayCount gateways, all with the same key. It cuts
// those gateways off, and returns once each request has got 503 and the owner has cancelled the turn.
func abandonKeyedTurn(t *testing.T, gatewayCount int, route, body string) *proxiedCluster {
	c := startConfiguredProxiedCluster(t, 2, func(config *nodeconfig.Config) { config.AbandonTimeout = 5 * time.Second })
	members := []*gatewaytest.Gateway{c.gateway}
	for len(members) < gatewayCount {
		members = append(members, c.StartGateway(nil))
	}
	var requests sync.WaitGroup
	var paths []proxy.Path
	for index, member := range members {
		requests.Go(func() { newKeyedClient(t, member).sendRequest(route, body).expectStatus(http.StatusServiceUnavailable) })
		gatewaytest.WaitUntil(t, "the request has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
		name := fmt.Sprint("gateway-", index)
		paths = append(paths, proxy.Path{From: name, To: proxy.Any}, proxy.Path{From: proxy.Any, To: name})
	}
	c.network.Cut(paths...)
	requests.Wait()
	waitForIdleSession(t, c.Cluster, c.StartGateway(nil))
	return c
}

// readSessionStatuses returns the status of each session of cluster, as member reports it.
func readSessionStatuses(t *testing.T, cluster *gatewaytest.Cluster, member *gatewaytest.Gateway) (statuses []string) {
	err := cluster.Directory.ScanRecords(t.Context(), func(key string, _ wire.Record) {
		_, sessionID := tenant.SplitKey(key)
		statuses = append(statuses, newClient(t, member).sendRequest("GET /v1/sessions/"+sessionID, "").readBody())
	})
	if err != nil {
		t.Error(err)
	}
	return statuses
}

func waitForIdleSession(t *testing.T, cluster *gatewaytest.Cluster, member *gatewaytest.Gateway) {
	gatewaytest.WaitUntil(t, "the session is idle", func() bool {
		return strings.Contains(strings.Join(readSessionStatuses(t, cluster, member), ""), `"idle"`)
	})
}

func TestKeyOfAbandonedTurnStartsNewTurn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for route, body := range longBodiesByRoute {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			c := abandonKeyedTurn(t, 2, route, body)
			newKeyedClient(t, c.StartGateway(nil)).sendRequest(route, body).expectStatus(http.StatusOK).readBody()
			waitForBill(t, c.Cluster, 1, 300)
		})
	}
}

// TestAbandonedTurnStaysFreeAfterFailover crashes the owner of a turn whose gateway is cut off.
func TestAbandonedTurnStaysFreeAfterFailover(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startConfiguredProxiedCluster(t, 3, func(config *nodeconfig.Config) { config.AbandonTimeout = 5 * time.Second })
	observer := c.StartGateway(nil)
	var request sync.WaitGroup
	request.Go(func() {
		newKeyedClient(t, c.gateway).sendRequest("POST /v1/completions", longCompletion).expectStatus(http.StatusServiceUnavailable)
	})
	gatewaytest.WaitUntil(t, "the request has a token", func() bool { return c.gateway.GetStats().EventsDelivered > 0 })
	c.network.Cut(proxy.Path{From: "gateway-0", To: proxy.Any}, proxy.Path{From: proxy.Any, To: "gateway-0"})
	var status struct{ Owner string }
	if err := json.Unmarshal([]byte(readSessionStatuses(t, c.Cluster, observer)[0]), &status); err != nil {
		t.Fatal(err)
	}
	c.CrashNodes(status.Owner)
	request.Wait()
	waitForIdleSession(t, c.Cluster, observer)
	newKeyedClient(t, observer).sendRequest("POST /v1/completions", longCompletion).expectStatus(http.StatusOK).readBody()
	waitForBill(t, c.Cluster, 1, 300)
}

// TestKeyKeepsAbandonedStream retries a request whose client has received tokens of the turn.
func TestKeyKeepsAbandonedStream(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":300,"stream":true}`
	cluster := gatewaytest.StartCluster(t, 2, 20, func(config *nodeconfig.Config) { config.AbandonTimeout = 2 * time.Second })
	client := newKeyedClient(t, cluster.StartGateway(nil))
	first := client.sendRequest("POST /v1/completions", body)
	first.readEvent()
	first.Body.Close()
	cluster.WaitForLog(`"outcome":"cancelled"`)
	tokenCount := cluster.ListBilledTurns()[0].OutputTokens
	if events := client.sendRequest("POST /v1/completions", body).readBody(); !strings.Contains(events, `"cancelled"`) {
		t.Errorf("the retry gets %s, expected the cancelled turn", events)
	}
	waitForBill(t, cluster, 1, tokenCount)
}

// TestRetryCompletesBillOfDisconnectedRequest abandons a turn without a fault.
func TestRetryCompletesBillOfDisconnectedRequest(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const body = `{"model":"fake","prompt":"Hi","max_tokens":150}`
	cluster := gatewaytest.StartCluster(t, 2, 20, func(config *nodeconfig.Config) { config.AbandonTimeout = 2 * time.Second })
	member := cluster.StartGateway(nil)
	connection, err := net.Dial("tcp", strings.TrimPrefix(member.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	fmt.Fprintf(connection, "POST /v1/completions HTTP/1.1\r\nHost: gateway\r\nIdempotency-Key: key\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	gatewaytest.WaitUntil(t, "the turn has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
	connection.Close()
	cluster.WaitForLog(`"outcome":"cancelled"`)
	newKeyedClient(t, cluster.StartGateway(nil)).sendRequest("POST /v1/completions", body).expectStatus(http.StatusOK).readBody()
	waitForBill(t, cluster, 1, 150)
}
