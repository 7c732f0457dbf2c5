package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// newAgedStore returns a store whose objects are a day old as soon as they are written, until stopAging is called.
func newAgedStore() (store *gatewaytest.Store, stopAging func()) {
	var isStopped atomic.Bool
	store = gatewaytest.NewStore()
	store.Now = func() time.Time {
		if isStopped.Load() {
			return time.Now()
		}
		return time.Now().Add(-24 * time.Hour)
	}
	return store, func() { isStopped.Store(true) }
}

func setIdleTimeout(timeout time.Duration) func(*nodeconfig.Config) {
	return func(config *nodeconfig.Config) { config.IdleTimeout = timeout }
}

func waitForSweep(t *testing.T, member *gatewaytest.Gateway) {
	start := time.Now()
	gatewaytest.WaitUntil(t, "a later sweep has ended", func() bool { return member.GetStoreStatus().SweptAt.After(start) })
}

func TestStoredSessionFollowsCurrentFlag(t *testing.T) {
	t.Parallel()
	store, stopAging := newAgedStore()
	first := startStoredCluster(t, store, 2, 0, evictAtOnce, setIdleTimeout(48*time.Hour))
	response := first.createResponse("fake", "secret", "")
	first.waitForEviction()
	stopAging()
	startStoredCluster(t, store, 2, 0, setIdleTimeout(25*time.Hour)).expectResponse(response)
	lowered := startStoredCluster(t, store, 2, 0, setIdleTimeout(23*time.Hour))
	gatewaytest.WaitUntil(t, "the response has expired", func() bool {
		return lowered.sendRequest("GET /v1/responses/"+response.ID, "").StatusCode == http.StatusNotFound
	})
}

// The objects are older than the idle timeout, as they are if requests have renewed the resident session for that long.
func TestCrashStartsIdleTimeoutOfResidentSession(t *testing.T) {
	t.Parallel()
	store, stopAging := newAgedStore()
	first := startStoredCluster(t, store, 2, 0)
	response := first.createResponse("fake", "Hi", "")
	first.expectResponse(response)
	stopAging()
	first.replaceCluster(store, 2).expectResponse(response)
}

func TestLostResidencyExpires(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store := gatewaytest.NewStore()
	first := startStoredCluster(t, store, 2, 0)
	first.createResponse("fake", "secret", "")
	first.CrashNodes("node-0", "node-1")
	startStoredCluster(t, store, 2, 0, setIdleTimeout(time.Second))
	gatewaytest.WaitUntil(t, "the sweep has removed the text", func() bool { return !store.HasText(t, "secret") })
}

func TestConversationOutlastsItsRunningResponse(t *testing.T) {
	t.Parallel()
	store, _ := newAgedStore()
	cluster := gatewaytest.StartClusterWithStore(t, store, 2, 1)
	creator := cluster.StartGateway(func(config *gateway.Config) { config.IdleTimeout = 48 * time.Hour })
	var used, unused struct{ ID string }
	for _, conversation := range []any{&used, &unused} {
		body := newClient(t, creator).sendRequest("POST /v1/conversations", "{}").expectStatus(http.StatusOK).readBody()
		if err := json.Unmarshal([]byte(body), conversation); err != nil {
			t.Fatal(err)
		}
	}
	body := fmt.Sprintf(`{"model":"fake","input":"Hi","conversation":%q,"max_output_tokens":1000,"background":true}`, used.ID)
	newClient(t, creator).sendRequest("POST /v1/responses", body).expectStatus(http.StatusOK).readBody()
	sender := newClient(t, cluster.StartGateway(nil))
	creator.Drain()
	gatewaytest.WaitUntil(t, "the unused conversation has expired", func() bool {
		return sender.sendRequest("GET /v1/conversations/"+unused.ID, "").StatusCode == http.StatusNotFound
	})
	sender.sendRequest("GET /v1/conversations/"+used.ID, "").expectStatus(http.StatusOK)
}

// keyedGateway is a gateway whose key file a test changes.
type keyedGateway struct {
	*gatewaytest.Gateway
	testClient
	keysPath string
}

func startKeyedGateway(t *testing.T, cluster *gatewaytest.Cluster, tenants ...string) keyedGateway {
	path := gatewaytest.WriteKeyFile(t, tenants...)
	member := cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = path })
	return keyedGateway{member, newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme")), path}
}

func (g keyedGateway) replaceKeys(tenants ...string) {
	if err := os.Rename(gatewaytest.WriteKeyFile(g.t, tenants...), g.keysPath); err != nil {
		g.t.Fatal(err)
	}
}

func waitForOption(t *testing.T, cluster *gatewaytest.Cluster, expected time.Duration) {
	options := make(chan time.Duration, 100)
	go cluster.Directory.WatchRetention(t.Context(), func(current directory.Retention) {
		var table retention.Table
		_ = json.Unmarshal(current.Table, &table) // It is empty at first.
		options <- table["acme"].Option
	})
	gatewaytest.WaitUntil(t, fmt.Sprint("the directory has the option ", expected), func() bool { return len(options) > 0 && <-options == expected })
}

func TestResidentSessionFollowsKeyFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	first, second := startKeyedGateway(t, cluster, "acme idle-timeout=1s"), startKeyedGateway(t, cluster, "acme idle-timeout=90d")
	waitForOption(t, cluster, 90*24*time.Hour)
	first.createSession("a", 3).expectStatus(http.StatusOK).readBody()
	time.Sleep(3 * time.Second)
	first.getStatus("a")
	second.replaceKeys("acme idle-timeout=1s")
	gatewaytest.WaitUntil(t, "the session has expired", func() bool {
		return first.sendRequest("GET /v1/sessions/a", "").StatusCode == http.StatusNotFound
	})
}

func TestAbsentGatewayKeepsItsLongerTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	longer := startKeyedGateway(t, cluster, "acme idle-timeout=90d")
	waitForOption(t, cluster, 90*24*time.Hour)
	longer.createSession("a", 3).expectStatus(http.StatusOK).readBody()
	shorter := startKeyedGateway(t, cluster, "acme idle-timeout=1s")
	longer.Drain()
	<-longer.Stopped
	time.Sleep(3 * time.Second)
	shorter.getStatus("a")
}

func TestTenantWithoutKeyKeepsItsTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store, _ := newAgedStore()
	cluster := gatewaytest.StartClusterWithStore(t, store, 2, 0, evictAtOnce)
	first := startKeyedGateway(t, cluster, "acme idle-timeout=25h")
	first.createResponse("fake", "secret", "")
	storedCluster{Cluster: cluster, testClient: first.testClient}.waitForEviction()
	first.replaceKeys("other")
	gatewaytest.WaitUntil(t, "the key is revoked", func() bool {
		return first.sendRequest("GET /v1/models", "").StatusCode == http.StatusUnauthorized
	})
	waitForSweep(t, first.Gateway)
	first.Drain()
	<-first.Stopped
	second := startKeyedGateway(t, gatewaytest.StartClusterWithStore(t, store, 2, 0), "other")
	if waitForSweep(t, second.Gateway); !store.HasText(t, "secret") {
		t.Error("the sweep has deleted a session of 24 h whose tenant last had idle-timeout=25h")
	}
}
