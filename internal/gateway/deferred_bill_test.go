package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func shortenRetention(config *nodeconfig.Config) {
	config.CacheTimeout, config.AbandonTimeout = 0, 2*time.Second
}

// TestUnreceivedTurnIsFree gives a request only session_unavailable, after its turn has ended.
func TestUnreceivedTurnIsFree(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for route, body := range map[string]string{
		"POST /v1/completions": shortCompletion,
		"POST /v1/responses":   `{"model":"fake","input":"Hi","max_output_tokens":40}`,
		"POST /v1/messages":    `{"model":"fake","messages":[{"role":"user","content":"Hi"}],"max_tokens":40}`,
	} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			c := startConfiguredProxiedCluster(t, 2, shortenRetention)
			c.cutLastEvents()
			newClient(t, c.gateway).sendRequest(route, body).expectStatus(http.StatusServiceUnavailable).readBody()
			expectFinalBill(t, c.Cluster, 0, 0)
		})
	}
}

// stallingStore delays the writes of the objects with stalledText while isStalled holds.
type stallingStore struct {
	*gatewaytest.Store
	stalledText          string
	isStalled, hasWaited atomic.Bool
}

func (s *stallingStore) Create(ctx context.Context, key string, data []byte) error {
	for s.isStalled.Load() && strings.HasPrefix(key, sessionstore.RootPrefix) && bytes.Contains(data, []byte(s.stalledText)) && ctx.Err() == nil {
		s.hasWaited.Store(true)
		time.Sleep(10 * time.Millisecond)
	}
	return s.Store.Create(ctx, key, data)
}

// startAfterToken runs action once member has had a token. The caller must call wait.
func startAfterToken(t *testing.T, member *gatewaytest.Gateway, action func()) (wait func()) {
	var group sync.WaitGroup
	group.Go(func() {
		gatewaytest.WaitUntil(t, "the turn has a token", func() bool { return member.GetStats().EventsDelivered > 0 })
		action()
	})
	return group.Wait
}

func TestResponseRefusedForTheStoreIsFree(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store := &stallingStore{Store: gatewaytest.NewStore()}
	cluster := gatewaytest.StartClusterWithStore(t, store, 3, 20)
	member := cluster.StartGateway(nil)
	wait := startAfterToken(t, member, func() { store.isStalled.Store(true) })
	defer wait()
	body := newClient(t, member).sendRequest("POST /v1/responses", `{"model":"fake","input":"Unreceived","max_output_tokens":100}`).readBody()
	store.isStalled.Store(false)
	if !strings.Contains(body, "store_unavailable") {
		t.Fatalf("the response is %s, expected store_unavailable", body)
	}
	expectFinalBill(t, cluster, 0, 0)
	gatewaytest.WaitUntil(t, "the input has left the store", func() bool { return !store.HasText(t, "Unreceived") })
}

// TestResponseOfDeletedConversationIsFree deletes the conversation while the start of a response is being stored.
func TestResponseOfDeletedConversationIsFree(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, key := range []string{"", "key"} {
		t.Run("key="+key, func(t *testing.T) {
			t.Parallel()
			store := &stallingStore{Store: gatewaytest.NewStore(), stalledText: "Refused"}
			cluster := gatewaytest.StartClusterWithStore(t, store, 3, 0)
			client := newClient(t, cluster.StartGateway(nil))
			id := regexp.MustCompile(`conv_\w+`).FindString(client.sendRequest("POST /v1/conversations", "{}").readBody())
			store.isStalled.Store(true)
			var deletion sync.WaitGroup
			defer deletion.Wait()
			deletion.Go(func() {
				gatewaytest.WaitUntil(t, "the start of the turn is being stored", store.hasWaited.Load)
				client.sendRequest("DELETE /v1/conversations/"+id, "").readBody()
				store.isStalled.Store(false)
			})
			body := fmt.Sprintf(`{"model":"fake","input":"Refused","max_output_tokens":1,"stream":true,"conversation":%q}`, id)
			client.withHeader("Idempotency-Key", key).sendRequest("POST /v1/responses", body).expectStatus(http.StatusNotFound).readBody()
			expectFinalBill(t, cluster, 0, 0)
			gatewaytest.WaitUntil(t, "the input has left the store", func() bool { return !store.HasText(t, "Refused") })
		})
	}
}

func TestCancelledChoiceMakesNoOtherFree(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"POST /v1/sessions/ID/cancel", "DELETE /v1/sessions/ID"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.StartCluster(t, 3, 100, shortenRetention)
			client := newClient(t, cluster.StartGateway(nil))
			response := client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":10000,"n":4,"stream":true}`)
			for event := ""; !strings.Contains(event, `"index":3`); {
				event = response.readEvent()
			}
			client.sendRequest(strings.Replace(route, "ID", response.Header.Get("Tandem-Session-Id"), 1), "").readBody()
			response.readBody()
			gatewaytest.WaitUntil(t, "4 choices are billed", func() bool { return len(cluster.ListBilledTurns()) == 4 })
		})
	}
}

// TestFinishedChoicesOfFailedRequestAreFree drains the gateway while the second choice runs.
func TestFinishedChoicesOfFailedRequestAreFree(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 20, shortenRetention)
	member := cluster.StartGateway(func(config *gateway.Config) {
		config.APIKeysPath, config.DrainTimeout = gatewaytest.WriteKeyFile(t, "acme streams=1"), 100*time.Millisecond
	})
	wait := startAfterToken(t, member, func() {
		gatewaytest.WaitUntil(t, "the second choice runs", func() bool { return member.GetStats().EventsDelivered > 12 })
		member.Drain()
	})
	defer wait()
	client := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	if body := client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":10,"n":128}`).readBody(); !strings.Contains(body, "gateway_draining") {
		t.Errorf("the response is %s, expected gateway_draining", body)
	}
	expectFinalBill(t, cluster, 0, 0)
}

// TestEarlyChoicesOfLongRequestAreBilled has choices that end over wire.MinDeferralTimeout before their request.
func TestEarlyChoicesOfLongRequestAreBilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 20, shortenRetention)
	member := cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, "acme streams=1") })
	client := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":40,"n":7}`).expectStatus(http.StatusOK).readBody()
	expectFinalBill(t, cluster, 7, 280)
}

// TestChoicesKeepTheirStream has other requests of the tenant wait for its only stream.
func TestChoicesKeepTheirStream(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 200)
	member := cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, "acme streams=1") })
	client := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	var hasEnded atomic.Bool
	for range 4 {
		defer startAfterToken(t, member, func() {
			for !hasEnded.Load() {
				client.sendRequest("POST /v1/completions", shortCompletion).readBody()
			}
		})()
	}
	defer hasEnded.Store(true)
	client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":4,"n":24}`).expectStatus(http.StatusOK).readBody()
}

// TestUnstreamedTurnThatTenantEndsIsBilled disconnects before the answer.
func TestUnstreamedTurnThatTenantEndsIsBilled(t *testing.T) {
	t.Parallel()
	for path, body := range map[string]string{
		"/v1/completions": `{"model":"fake","prompt":"Hi","max_tokens":10000}`,
		"/v1/responses":   `{"model":"fake","input":"Hi","max_output_tokens":10000}`,
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.StartCluster(t, 3, 100)
			member := cluster.StartGateway(nil)
			ctx, disconnect := context.WithCancel(t.Context())
			defer startAfterToken(t, member, disconnect)()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, member.URL+path, strings.NewReader(body))
			if response, err := http.DefaultClient.Do(request); err == nil {
				response.Body.Close()
			}
			gatewaytest.WaitUntil(t, "the turn is billed", func() bool { return len(cluster.ListBilledTurns()) == 1 })
		})
	}
}

// TestChoicesHaveNoGapsBeforeTheirError replays a request whose first choice was cancelled, so that the other has a backlog.
func TestChoicesHaveNoGapsBeforeTheirError(t *testing.T) {
	t.Parallel()
	client := newKeyedClient(t, gatewaytest.StartCluster(t, 2, 500).StartGateway(nil))
	const body = `{"model":"fake","prompt":"Hi","max_tokens":100000,"n":2,"stream":true}`
	first := client.sendRequest("POST /v1/completions", body)
	var expected []string
	for len(expected) < 200 {
		if event := first.readEvent(); strings.Contains(event, `"index":1`) {
			expected = append(expected, event)
		}
	}
	client.sendRequest("POST /v1/sessions/"+first.Header.Get("Tandem-Session-Id")+"/cancel", "").readBody()
	first.readBody()
	for range 20 {
		events := strings.SplitAfter(client.sendRequest("POST /v1/completions", body).readBody(), "\n\n")
		events = slices.DeleteFunc(events, func(event string) bool { return !strings.Contains(event, `"index":1`) })
		if count := min(len(events), len(expected)); !slices.Equal(events[:count], expected[:count]) {
			t.Fatalf("the replay of the second choice has the events %q, expected a prefix of %q", events[:count], expected)
		}
	}
}

func TestChoicesBeginInOrder(t *testing.T) {
	t.Parallel()
	client := newClient(t, gatewaytest.StartCluster(t, 3, 0).StartGateway(nil))
	body := client.sendRequest("POST /v1/chat/completions", `{"model":"fake","messages":[{"role":"user","content":"Hi"}],"max_tokens":300,"n":128,"stream":true}`).readBody()
	for index := 1; index < 128; index++ {
		if strings.Index(body, fmt.Sprintf(`"index":%d,`, index)) < strings.Index(body, fmt.Sprintf(`"index":%d,`, index-1)) {
			t.Fatalf("choice %d begins before choice %d", index, index-1)
		}
	}
}

// TestEndOfCachedSessionSparesLaterRequest names the session of an ended completion while another request continues it.
func TestEndOfCachedSessionSparesLaterRequest(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"POST /v1/sessions/ID/cancel", "DELETE /v1/sessions/ID"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			member := gatewaytest.StartCluster(t, 3, 100).StartGateway(nil)
			client, prompt := newClient(t, member), strings.Repeat("word ", 1000)
			first := client.sendRequest("POST /v1/completions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1}`, prompt))
			first.readBody()
			sessionID := first.Header.Get("Tandem-Session-Id")
			defer startAfterToken(t, member, func() {
				gatewaytest.WaitUntil(t, "the second turn has a token", func() bool { return member.GetStats().EventsDelivered > 2 })
				client.sendRequest(strings.Replace(route, "ID", sessionID, 1), "").readBody()
			})()
			second := client.sendRequest("POST /v1/completions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":100}`, prompt+"and more"))
			second.expectStatus(http.StatusOK).readBody()
			expectEqualText(t, second.Header.Get("Tandem-Session-Id"), sessionID)
		})
	}
}

// TestFinishedChoicesPinNoMemory has choices whose logs together exceed the memory of the nodes.
func TestFinishedChoicesPinNoMemory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 0, func(config *nodeconfig.Config) { config.MemoryBytes = 16 << 20 })
	member := cluster.StartGateway(func(config *gateway.Config) {
		config.APIKeysPath, config.QueueTimeout = gatewaytest.WriteKeyFile(t, "acme streams=1"), 30*time.Second
	})
	client := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	body := fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1,"n":64}`, strings.Repeat("word", 100_000))
	if result := client.sendRequest("POST /v1/completions", body).expectStatus(http.StatusOK).readBody(); !strings.Contains(result, `"index":63`) {
		t.Fatalf("the response is %.300s, expected 64 choices", result)
	}
	waitForBill(t, cluster, 64, 64)
}

// TestNamedTurnOfCachedSessionCanBeCancelled waits for the headers that a slow request without a stream gets.
func TestNamedTurnOfCachedSessionCanBeCancelled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	client, prompt := newClient(t, gatewaytest.StartCluster(t, 3, 10).StartGateway(nil)), strings.Repeat("word ", 1000)
	first := client.sendRequest("POST /v1/completions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1}`, prompt))
	first.readBody()
	second := client.sendRequest("POST /v1/completions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":10000}`, prompt+"and more"))
	defer second.Body.Close()
	sessionID := second.Header.Get("Tandem-Session-Id")
	expectEqualText(t, sessionID, first.Header.Get("Tandem-Session-Id"))
	client.sendRequest("POST /v1/sessions/"+sessionID+"/cancel", "").expectStatus(http.StatusOK).readBody()
}
