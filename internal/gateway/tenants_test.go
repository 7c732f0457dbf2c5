package gateway_test

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestTenants(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	keysPath := gatewaytest.WriteKeyFile(t, "a", "b", "c streams=2", "e streams=1")
	cluster := gatewaytest.StartCluster(t, 3, 200)
	useKeys := func(config *gateway.Config) { config.APIKeysPath = keysPath }
	first, second := cluster.StartGateway(useKeys), cluster.StartGateway(useKeys)
	newTenantClient := func(t *testing.T, member *gatewaytest.Gateway, tenantName string) testClient {
		return newClient(t, member).withHeader("Authorization", "bearer "+gatewaytest.GetAPIKey(tenantName))
	}

	t.Run("isolation", func(t *testing.T) {
		newClient(t, first).sendRequest("GET /readyz", "").expectStatus(200)
		newClient(t, first).createSession("shared", 1).expectRefusal(401, "unauthorized")
		newTenantClient(t, first, "x").createSession("shared", 1).expectRefusal(401, "unauthorized")
		owner, other := newTenantClient(t, first, "a"), newTenantClient(t, first, "b")
		owner.createSession("shared", 1).expectStatus(200).readBody()
		expectNoSession(other, "shared")
		other.createSession("shared", 2).expectEvents(joinEvents(predictEvents(t, testPrompt, 2)))
		owner.sendRequest("GET /v1/sessions/shared/events", "").expectEvents(joinEvents(predictEvents(t, testPrompt, 1)))
	})

	t.Run("streams quota", func(t *testing.T) {
		client := newTenantClient(t, first, "c")
		client.createSession("long", 100_000).expectStatus(200)
		for index := range 20 {
			client.createSession(fmt.Sprint("short", index), 5).expectStatus(200).readBody()
		}
		for index, route := range []string{"POST /v1/sessions/0/cancel", "DELETE /v1/sessions/1", "DELETE /v1/sessions/2"} {
			client.createSession(fmt.Sprint(index), 100_000).expectStatus(200).Body.Close()
			client.createSession("excess", 1).expectRefusal(429, "quota_exceeded")
			client.startTurn("short0", 6, 1).expectRefusal(429, "quota_exceeded")
			client.createSession("long", 100_000).readEvent()
			client.sendRequest(route, "").readBody()
		}
		for range 64 - 4 { // The session has four readers already.
			client.sendRequest("GET /v1/sessions/long/events", "").readEvent()
		}
		client.sendRequest("GET /v1/sessions/long/events", "").expectErrorEvent("quota_exceeded", true)
	})

	t.Run("quota spans gateways", func(t *testing.T) {
		local, remote := newTenantClient(t, first, "e"), newTenantClient(t, second, "e")
		hasStatus := func(client testClient, status int) func() bool {
			// A turn of a missing session passes the quota check, but starts nothing.
			return func() bool {
				response := client.startTurn("missing", 1, 1)
				response.readBody()
				return response.StatusCode == status
			}
		}
		local.createSession("long", 100_000).expectStatus(200).Body.Close()
		gatewaytest.WaitUntil(t, "the other gateway enforces the quota", hasStatus(remote, 429))
		remote.createSession("long", 100_000).readEvent()
		remote.sendRequest("POST /v1/sessions/long/cancel", "").expectStatus(200)
		gatewaytest.WaitUntil(t, "the other gateway frees the quota", hasStatus(remote, 404))
		gatewaytest.WaitUntil(t, "the first gateway frees the quota", hasStatus(local, 404))
	})

	t.Run("reload", func(t *testing.T) {
		if err := os.WriteFile(keysPath, []byte(gatewaytest.GetAPIKey("new")+" a\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		client := newTenantClient(t, first, "new")
		gatewaytest.WaitUntil(t, "the new key is valid", func() bool {
			return strings.Contains(client.sendRequest("GET /v1/sessions/shared", "").readBody(), `"idle"`)
		})
		newTenantClient(t, first, "a").sendRequest("GET /v1/sessions/shared", "").expectRefusal(401, "unauthorized")
	})

	t.Run("reload with an invalid line", func(t *testing.T) {
		if err := os.WriteFile(keysPath, []byte("invalid\n"+gatewaytest.GetAPIKey("a")+" a\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		gatewaytest.WaitUntil(t, "the valid line applies", func() bool {
			return strings.Contains(newTenantClient(t, first, "a").sendRequest("GET /v1/sessions/shared", "").readBody(), `"idle"`)
		})
		newTenantClient(t, first, "new").sendRequest("GET /v1/sessions/shared", "").expectRefusal(401, "unauthorized")
		if problems := first.ListProblems(); len(problems) != 1 || !strings.Contains(problems[0], "line 1") {
			t.Errorf("problems are %q, expected one that names line 1", problems)
		}
	})
}

// publicListener reports a non-loopback address without listening on one.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 8080} }

func TestPublicListenerRequiresKeys(t *testing.T) {
	if _, err := gateway.New(gateway.Config{HTTPListener: publicListener{}}); !strings.Contains(fmt.Sprint(err), "--api-keys") {
		t.Fatalf("error is %v, expected it to name --api-keys", err)
	}
}
