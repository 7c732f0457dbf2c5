package gateway_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// storedCluster is one of several clusters that follow each other on a store.
type storedCluster struct {
	*gatewaytest.Cluster
	testClient
	gateway *gatewaytest.Gateway
}

func startStoredCluster(t *testing.T, store *gatewaytest.Store, nodeCount int, tokenRate float64, options ...func(*nodeconfig.Config)) storedCluster {
	cluster := gatewaytest.StartClusterWithStore(t, store, nodeCount, tokenRate, options...)
	member := cluster.StartGateway(nil)
	return storedCluster{cluster, newClient(t, member), member}
}

// replaceCluster crashes the two nodes of c, and starts a cluster with an empty directory.
func (c storedCluster) replaceCluster(store *gatewaytest.Store, nodeCount int) storedCluster {
	c.CrashNodes("node-0", "node-1")
	return startStoredCluster(c.t, store, nodeCount, 0)
}

func evictAtOnce(config *nodeconfig.Config) { config.ResidentTimeout = time.Millisecond }

func (c storedCluster) waitForEviction() {
	gatewaytest.WaitUntil(c.t, "the directory has no record", func() bool {
		count := 0
		return c.Directory.ScanRecords(c.t.Context(), func(string, wire.Record) { count++ }) == nil && count == 0
	})
}

// deleteRecord ends a residency without its owner's knowledge.
func (c storedCluster) deleteRecord(key string) error {
	results := make(chan wire.DirectoryResult, 1)
	c.Directory.Call(wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key}, func(result wire.DirectoryResult) { results <- result })
	read := <-results
	c.Directory.Call(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: read.Version}, func(result wire.DirectoryResult) { results <- result })
	return errors.Join(read.Err, (<-results).Err)
}

type testStoredResponse struct {
	ID, Status string
	Output     []struct {
		ID      string
		Content []struct{ Text string }
	}
	body string
}

func (r testStoredResponse) getText() string { return r.Output[len(r.Output)-1].Content[0].Text }

func (r testStoredResponse) getSessionID() string { return strings.Split(r.ID, "_")[1] }

func formatResponseBody(model, input, previousID string) string {
	if previousID != "" {
		input += `","previous_response_id":"` + previousID
	}
	return fmt.Sprintf(`{"model":%q,"seed":1,"max_output_tokens":16,"input":"%s"}`, model, input)
}

func (c testClient) createResponse(model, input, previousID string) (response testStoredResponse) {
	c.t.Helper()
	response.body = c.sendRequest("POST /v1/responses", formatResponseBody(model, input, previousID)).expectStatus(http.StatusOK).readBody()
	if err := json.Unmarshal([]byte(response.body), &response); err != nil {
		c.t.Fatal(err)
	}
	return response
}

func (c testClient) expectResponse(expected testStoredResponse) {
	c.t.Helper()
	actual := c.sendRequest("GET /v1/responses/"+expected.ID, "").expectStatus(http.StatusOK).readBody()
	expectEqualText(c.t, actual, expected.body)
}

func (c testClient) expectErrorCode(route, body string, status int, code string) {
	c.t.Helper()
	if text := c.sendRequest(route, body).expectStatus(status).readBody(); !strings.Contains(text, fmt.Sprintf(`"code":%q`, code)) {
		c.t.Fatalf("%s: refusal is %s, expected code %s", route, text, code)
	}
}

func TestSessionOutlivesItsCluster(t *testing.T) {
	t.Parallel()
	store, events := gatewaytest.NewStore(), predictEvents(t, testPrompt, 20, 5000, 20)
	first := startStoredCluster(t, store, 2, 0)
	created := first.createSession("a", 20)
	created.expectEvents(joinEvents(events[:21]))
	first.startTurn("a", 21, 5000).expectEvents(joinEvents(events[21:5022]))
	markedID := wire.LifetimeEphemeral.MarkSessionID(rand.Text()) // Any random ID may have that mark.
	first.createSession(markedID, 20).readBody()

	c := first.replaceCluster(store, 0)
	if status := c.getStatus("a"); status.State != "idle" || status.Protection != "stored" || status.LastEventID != 5022 || status.Owner != "" {
		t.Errorf("status is %+v", status)
	}
	for after, end := range map[int]int{0: 21, 20: 21, 21: 5022, 100: 5022} {
		c.sendRequest(fmt.Sprint("GET /v1/sessions/a/events?after=", after), "").expectEvents(joinEvents(events[after:end]))
	}
	c.sendRequest("GET /v1/sessions/"+markedID+"/events", "").expectEvents(joinEvents(events[:21]))
	c.sendRequest("GET /v1/sessions/a/events?after=5022", "").expectStatus(http.StatusNoContent)
	c.sendRequest("GET /v1/sessions/a/events?after=5023", "").expectRefusal(http.StatusBadRequest, "invalid_request")
	c.sendRequest("POST /v1/sessions/a/cancel", "").expectStatus(http.StatusOK)
	c.sendRequest("GET /v1/sessions/a?uid=1", "").expectRefusal(http.StatusNotFound, "not_found")
	c.sendRequest("GET /v1/sessions/b", "").expectRefusal(http.StatusNotFound, "not_found")

	c = startStoredCluster(t, store, 2, 0)
	c.createSession("a", 21).expectRefusal(http.StatusConflict, "conflict")
	c.createSession("a", 20).expectEvents(joinEvents(events[:21]))
	continued := c.startTurn("a", 5022, 20)
	continued.expectEvents(joinEvents(events[5022:]))
	if before, after := created.Header.Get("Tandem-Session-Uid"), continued.Header.Get("Tandem-Session-Uid"); before != after {
		t.Errorf("the UID has changed from %s to %s", before, after)
	}
}

func TestLostTurnFailsItsSessionAndABranchContinues(t *testing.T) {
	t.Parallel()
	store, events := gatewaytest.NewStore(), predictEvents(t, testPrompt, 3, 4, 20)
	first := startStoredCluster(t, store, 2, 100)
	first.createSession("a", 3).readBody()
	first.startTurn("a", 4, 4).readBody()
	first.startTurn("a", 9, 100_000).readEvent()

	c := first.replaceCluster(store, 2)
	if status := c.getStatus("a"); status.State != "failed" || status.LastEventID != 9 {
		t.Errorf("status is %+v", status)
	}
	for _, after := range []int{9, 10} {
		c.sendRequest(fmt.Sprint("GET /v1/sessions/a/events?after=", after), "").expectRefusal(http.StatusGone, "session_lost")
	}
	c.startTurn("a", 9, 100_000).expectRefusal(http.StatusGone, "session_lost")
	c.sendRequest("GET /v1/sessions/a/events?after=4", "").expectEvents(joinEvents(events[4:9]))

	const route = "POST /v1/sessions/a/branch"
	c.sendRequest(route, `{"id":"b","after":8}`).expectRefusal(http.StatusBadRequest, "invalid_request")
	c.sendRequest(route, `{"id":"a","after":9}`).expectRefusal(http.StatusConflict, "conflict")
	for range 2 {
		c.sendRequest(route, `{"id":"b","after":9}`).expectStatus(http.StatusOK)
		c.startTurn("b", 9, 20).expectEvents(joinEvents(events[9:]))
	}
	c.createSession("other", 4).readBody()
	c.sendRequest(route, `{"id":"other","after":4}`).expectRefusal(http.StatusConflict, "conflict")
	// The source of this branch is resident, and has later turns.
	id := c.sendRequest("POST /v1/sessions/b/branch", `{"after":4}`).expectStatus(http.StatusOK).Header.Get("Tandem-Session-Id")
	c.startTurn(id, 4, 4).expectEvents(joinEvents(events[4:9]))
	sessions, _ := client.New(client.Config{Gateways: []string{c.url}})
	branch, err := sessions.BranchSession(t.Context(), id, 9)
	if err != nil {
		t.Fatal(err)
	}
	c.startTurn(branch.ID, 9, 20).expectEvents(joinEvents(events[9:]))

	c.sendRequest("DELETE /v1/sessions/a", "").expectStatus(http.StatusNoContent)
	c.createSession("a", 3).expectEvents(joinEvents(events[:4]))
}

func TestResponsesOutliveTheirCluster(t *testing.T) {
	t.Parallel()
	for _, model := range []string{"fake", "fake-agent"} {
		store := gatewaytest.NewStore()
		first := startStoredCluster(t, store, 2, 0)
		root := first.withHeader("Idempotency-Key", "key").createResponse(model, "One", "")
		last := first.createResponse(model, strings.Repeat("Two ", 50_000), root.ID)
		reference := startStoredCluster(t, gatewaytest.NewStore(), 2, 0)
		expected := reference.createResponse(model, "Three", reference.createResponse(model, strings.Repeat("Two ", 50_000), reference.createResponse(model, "One", "").ID).ID)

		c := first.replaceCluster(store, 0)
		c.expectResponse(root)
		c.expectResponse(last)
		c.sendRequest("GET /v1/responses/"+last.ID+"/input_items", "").expectStatus(http.StatusOK).readBody()
		expectEqualText(t, c.withHeader("Idempotency-Key", "key").createResponse(model, "One", "").body, root.body)
		c.withHeader("Idempotency-Key", "key").expectErrorCode("POST /v1/responses", formatResponseBody(model, "Other", ""), http.StatusConflict, "conflict")

		c = startStoredCluster(t, store, 2, 0)
		c.createResponse("fake-random", "On another model", last.ID)
		next := c.createResponse(model, "Three", last.ID)
		if next.getText() != expected.getText() || next.getSessionID() != last.getSessionID() {
			t.Errorf("%s continues %s with %s: %q, expected the same session and %q", model, last.ID, next.ID, next.getText(), expected.getText())
		}
		c.expectResponse(root)
	}
}

func TestReferencesToOneStoredSessionLoadItOnce(t *testing.T) {
	t.Parallel()
	const turnCount = 20
	store := gatewaytest.NewStore()
	first := startStoredCluster(t, store, 2, 0)
	var previous testStoredResponse
	var references []string
	for range turnCount {
		previous = first.createResponse("fake", "Go on.", previous.ID)
		references = append(references, fmt.Sprintf(`{"id":%q}`, previous.Output[0].ID))
	}
	c := first.replaceCluster(store, 2)
	store.ReadCount.Store(0)
	c.sendRequest("POST /v1/responses/input_tokens", `{"model":"fake","input":[`+strings.Join(references, ",")+`]}`).expectStatus(http.StatusOK)
	if count := store.ReadCount.Load(); count > 3*turnCount {
		t.Errorf("the gateway has read %d objects of a session that has %d", count, 2*turnCount)
	}
}

func TestEvictedSessionReturnsAtItsNextTurn(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store, events := gatewaytest.NewStore(), predictEvents(t, testPrompt, 3, 3, 3)
	c := startStoredCluster(t, store, 3, 0, evictAtOnce)
	c.createSession("a", 3).expectEvents(joinEvents(events[:4]))
	for after := 4; after < len(events); after += 4 {
		c.waitForEviction()
		c.startTurn("a", after, 3).expectEvents(joinEvents(events[after : after+4]))
	}
	c.waitForEviction()
	c.sendRequest("DELETE /v1/sessions/a", "").expectStatus(http.StatusNoContent)
	c.sendRequest("DELETE /v1/sessions/a", "").expectRefusal(http.StatusNotFound, "not_found")
	if store.HasText(t, testPrompt) {
		t.Error("the store has the deleted session's text")
	}
	c.createSession("a", 4).expectEvents(joinEvents(predictEvents(t, testPrompt, 4)))
}

func TestSessionOutlivesItsNodesInTheSameDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	events := predictEvents(t, testPrompt, 3, 3)
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 100)
	c.createSession("a", 3).readBody()
	c.createSession("b", 3).readBody()
	running := c.createSession("running", 100_000)
	running.readEvent()
	c.CrashNodes("node-0", "node-1")
	running.expectErrorEvent("session_lost", false)
	c.sendRequest("GET /v1/sessions/a/events", "").expectEvents(joinEvents(events[:4]))
	c.sendRequest("DELETE /v1/sessions/b", "").expectStatus(http.StatusNoContent)
	c.StartNode(2, 0)
	c.StartNode(3, 0)
	gatewaytest.WaitUntil(t, "the new nodes are ready", func() bool { return c.gateway.GetStats().ReadyNodes == 2 })
	c.startTurn("a", 4, 3).expectEvents(joinEvents(events[4:]))
	c.sendRequest("GET /v1/sessions/b", "").expectRefusal(http.StatusNotFound, "not_found")
	// The gateway also counts b if its deletion overtakes the read of the store which shows that it was idle.
	gatewaytest.WaitUntil(t, "a failure is recorded", func() bool { return countFailures(c.gateway, "/running") > 0 })
	if count := countFailures(c.gateway, "/a", "/running"); count != 1 {
		t.Errorf("the gateway counts %d failed sessions, expected only the running one", count)
	}
}

func TestSlowReaderGetsItsTurnAfterTheNodesHaveGone(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const tokenCount = 200_000 // The events exceed the sockets' buffers.
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 0)
	expected := c.createSession("a", tokenCount).readBody()
	reader := c.sendRequest("GET /v1/sessions/a/events", "")
	first := reader.readEvent()
	c.CrashNodes("node-0", "node-1")
	expectEqualText(t, first+reader.readBody(), strings.ReplaceAll(expected, ": keep-alive\n", ""))
}

func TestDeletedResponsesLeaveTheStore(t *testing.T) {
	t.Parallel()
	for _, isResident := range []bool{true, false} {
		store := gatewaytest.NewStore()
		c := startStoredCluster(t, store, 2, 0)
		first := c.createResponse("fake-agent", "first-secret", "")
		second := c.createResponse("fake-agent", "second-secret", first.ID)
		if !isResident {
			c = c.replaceCluster(store, 0)
		}
		for index, deleted := range []testStoredResponse{second, first} {
			secret := []string{"second-secret", "first-secret"}[index]
			c.expectResponse(first)
			if !store.HasText(t, secret) {
				t.Fatalf("the store lacks %s", secret)
			}
			c.sendRequest("DELETE /v1/responses/"+deleted.ID, "").expectStatus(http.StatusOK)
			c.expectErrorCode("GET /v1/responses/"+deleted.ID, "", http.StatusNotFound, "not_found")
			if store.HasText(t, secret) {
				t.Errorf("isResident %v: the store has %s after its delete", isResident, secret)
			}
		}
	}
}

func TestLostResponseKeepsNoDeletedText(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	first := startStoredCluster(t, store, 2, 200)
	confirmed := first.createResponse("fake", "first-secret", "")
	body := strings.Replace(formatResponseBody("fake", "lost-secret", confirmed.ID), `:16,`, `:100000,"background":true,`, 1)
	var lost testStoredResponse
	if err := json.Unmarshal([]byte(first.sendRequest("POST /v1/responses", body).expectStatus(http.StatusOK).readBody()), &lost); err != nil {
		t.Fatal(err)
	}
	c := first.replaceCluster(store, 2)
	c.expectErrorCode("GET /v1/responses/"+lost.ID, "", http.StatusGone, "session_lost")
	c.expectResponse(confirmed)
	for _, deleted := range []testStoredResponse{c.createResponse("fake", "Again", confirmed.ID), confirmed} {
		c.sendRequest("DELETE /v1/responses/"+deleted.ID, "").expectStatus(http.StatusOK)
	}
	if store.HasText(t, "-secret") {
		t.Error("the store has deleted text")
	}
}

func TestDamagedObjectFailsOnlyItsSession(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	first := startStoredCluster(t, store, 2, 0)
	for _, id := range []string{"intact", "corrupt", "missing"} {
		first.createSession(id, 3).readBody()
	}
	c := first.replaceCluster(store, 2)
	if store.Put(t.Context(), sessionstore.FormatObjectKey("/corrupt", 2), []byte("other bytes")) != nil || store.Delete(t.Context(), sessionstore.FormatObjectKey("/missing", 1)) != nil {
		t.Fatal("cannot damage the objects")
	}
	for _, id := range []string{"corrupt", "missing"} {
		c.sendRequest("GET /v1/sessions/"+id+"/events", "").expectRefusal(http.StatusInternalServerError, "store_corrupt")
		c.startTurn(id, 4, 3).expectRefusal(http.StatusInternalServerError, "store_corrupt")
		c.sendRequest("DELETE /v1/sessions/"+id, "").expectStatus(http.StatusNoContent)
		c.createSession(id, 3).expectEvents(joinEvents(predictEvents(t, testPrompt, 3)))
	}
	c.startTurn("intact", 4, 3).expectEvents(joinEvents(predictEvents(t, testPrompt, 3, 3)[4:]))
}

func TestUnstoredRequestsNeedNoStore(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	c := startStoredCluster(t, store, 2, 0)
	for _, isDown := range []bool{false, true} {
		store.IsDown.Store(isDown)
		for route, body := range map[string]string{
			"POST /v1/chat/completions": `{"model":"fake","max_tokens":3,"messages":[{"role":"user","content":"Hi"}]}`,
			"POST /v1/messages":         `{"model":"fake","max_tokens":3,"messages":[{"role":"user","content":"Hi"}]}`,
			"POST /v1/completions":      `{"model":"fake","max_tokens":3,"prompt":"Hi"}`,
			"POST /v1/responses":        `{"model":"fake","max_output_tokens":16,"input":"Hi","store":false}`,
		} {
			keyed := c.withHeader("Idempotency-Key", fmt.Sprint(route, isDown))
			for _, sender := range []testClient{c.testClient, keyed, keyed} {
				sender.sendRequest(route, body).expectStatus(http.StatusOK).readBody()
			}
		}
	}
	if keys := buckettest.ListKeys(t, store.Memory, sessionstore.RootPrefix); len(keys) > 0 {
		t.Errorf("the store has %q", keys)
	}
	c.sendRequest("GET /v1/sessions/unknown", "").expectRefusal(http.StatusServiceUnavailable, "store_unavailable")
}

// startTenants starts a gateway with the key file of tenants, and returns a client for each.
func startTenants(t *testing.T, cluster *gatewaytest.Cluster, tenants ...string) (clients []testClient) {
	member := cluster.StartGateway(func(config *gateway.Config) { config.APIKeysPath = gatewaytest.WriteKeyFile(t, tenants...) })
	for _, line := range tenants {
		clients = append(clients, newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey(strings.Fields(line)[0])))
	}
	return clients
}

func TestTenantsCannotNameEachOthersObjects(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	tenants := []string{"acme", "Acme", "..", "."}
	owner := startTenants(t, gatewaytest.StartClusterWithStore(t, store, 2, 0), tenants...)[0]
	owner.createSession("a", 3).readBody()
	response := owner.createResponse("fake", "Hi", "")
	clients := startTenants(t, gatewaytest.StartClusterWithStore(t, store, 0, 0), tenants...)
	for _, other := range clients[1:] {
		for _, route := range []string{"GET /v1/sessions/a", "DELETE /v1/sessions/a", "POST /v1/sessions/a/branch", "GET /v1/responses/" + response.ID, "DELETE /v1/responses/" + response.ID} {
			other.expectErrorCode(route, `{"after":4}`, http.StatusNotFound, "not_found")
		}
	}
	clients[0].expectResponse(response)
}

func TestStoredBytesQuota(t *testing.T) {
	t.Parallel()
	clients := startTenants(t, gatewaytest.StartClusterWithStore(t, gatewaytest.NewStore(), 2, 0), "small stored-bytes=30KiB", "other")
	small, input := clients[0], strings.Repeat("x", 10<<10)
	first := small.createResponse("fake", input, "")
	small.createSession("a", 3).expectStatus(http.StatusOK).readBody()
	small.createResponse("fake", "y"+input, "")
	small.expectErrorCode("POST /v1/responses", formatResponseBody("fake", "Hi", ""), http.StatusTooManyRequests, "quota_exceeded")
	small.expectErrorCode("POST /v1/sessions/a/branch", `{"after":4}`, http.StatusTooManyRequests, "quota_exceeded")
	small.createSession("a", 3).expectStatus(http.StatusOK).readBody() // A repetition stores nothing.
	small.sendRequest("POST /v1/responses", `{"model":"fake","max_output_tokens":16,"input":"Hi","store":false}`).expectStatus(http.StatusOK).readBody()
	clients[1].createResponse("fake", input+input, "")
	small.sendRequest("DELETE /v1/responses/"+first.ID, "").expectStatus(http.StatusOK)
	small.createResponse("fake", "Hi", "")
}

func TestExpiredTextLeavesTheStore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	store := gatewaytest.NewStore()
	clients := startTenants(t, gatewaytest.StartClusterWithStore(t, store, 2, 0, evictAtOnce), "brief idle-timeout=2s", "other")
	kept := clients[1].createResponse("fake", "Hi", "")
	earliestExpiry := time.Now().Add(2 * time.Second).Round(0) // The store uses the wall clock.
	expired := clients[0].createResponse("fake", "expired-secret", "")
	hasText, read := store.HasText(t, "expired-secret"), clients[0].sendRequest("GET /v1/responses/"+expired.ID, "")
	if body := read.readBody(); time.Now().Before(earliestExpiry) && (!hasText || body != expired.body) {
		t.Errorf("before its expiry, the response is %s and hasText is %t, expected %s and true", body, hasText, expired.body)
	}
	gatewaytest.WaitUntil(t, "the sweep has removed the text", func() bool { return !store.HasText(t, "expired-secret") })
	clients[0].expectErrorCode("GET /v1/responses/"+expired.ID, "", http.StatusNotFound, "not_found")
	clients[1].expectResponse(kept)
}

func TestGatewayReportsProblemsOfTheStore(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	store.IsDown.Store(true)
	c := startStoredCluster(t, store, 2, 0)
	c.StartGateway(func(config *gateway.Config) { config.Store, config.Self.Store = nil, "" })
	gatewaytest.WaitUntil(t, "both problems are listed", func() bool {
		problems := strings.Join(c.gateway.ListProblems(), "\n")
		return strings.Contains(problems, "the store does not answer") && strings.Contains(problems, "gateway-1 has none")
	})
}

func TestDeletedConversationItemsLeaveTheStore(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	clients := startTenants(t, gatewaytest.StartClusterWithStore(t, store, 0, 0), "acme", "other")
	var conversation struct{ ID string }
	body := clients[0].sendRequest("POST /v1/conversations", `{"items":[{"id":"a","role":"user","content":"first-secret"}]}`).expectStatus(http.StatusOK).readBody()
	if err := json.Unmarshal([]byte(body), &conversation); err != nil {
		t.Fatal(err)
	}
	path := "/v1/conversations/" + conversation.ID
	clients[0].sendRequest("POST "+path+"/items", `{"items":[{"role":"user","content":"second-secret"}]}`).expectStatus(http.StatusOK)
	clients[1].expectErrorCode("DELETE "+path, "", http.StatusNotFound, "not_found")
	for _, step := range [][2]string{{path + "/items/a", "first-secret"}, {path, "second-secret"}} {
		hadText := store.HasText(t, step[1])
		if clients[0].sendRequest("DELETE "+step[0], "").expectStatus(http.StatusOK); !hadText || store.HasText(t, step[1]) {
			t.Errorf("the delete of %s has not removed %s", step[0], step[1])
		}
	}
}

func countFailures(member *gatewaytest.Gateway, keys ...string) (count int) {
	for _, event := range member.GetHistory().ListEvents(func(key string) bool { return slices.Contains(keys, key) }) {
		if event.Kind == history.Failure {
			count++
		}
	}
	return count
}

func TestResponseOfAConversationIsDeletedAfterTheStoreIsTurnedOff(t *testing.T) {
	t.Parallel()
	c := startStoredCluster(t, gatewaytest.NewStore(), 2, 0)
	var conversation struct{ ID string }
	if err := json.Unmarshal([]byte(c.sendRequest("POST /v1/conversations", "{}").expectStatus(http.StatusOK).readBody()), &conversation); err != nil {
		t.Fatal(err)
	}
	response := c.createResponse("fake", `Hi","conversation":"`+conversation.ID, "")
	withoutStore := newClient(t, c.StartGateway(func(config *gateway.Config) { config.Store = nil }))
	withoutStore.sendRequest("DELETE /v1/responses/"+response.ID, "").expectStatus(http.StatusOK)
	withoutStore.expectErrorCode("GET /v1/responses/"+response.ID, "", http.StatusNotFound, "not_found")
}

// The owner crashes before it has told the reader, so the gateway finds only that the record has gone.
func TestStreamTellsDeletionFromEviction(t *testing.T) {
	t.Parallel()
	changes := map[string]func(sessionstore.Store, context.Context, *sessionstore.Session, time.Time) error{
		"evicted": func(sessionstore.Store, context.Context, *sessionstore.Session, time.Time) error { return nil },
		"deleted": func(store sessionstore.Store, ctx context.Context, session *sessionstore.Session, _ time.Time) error {
			return store.Write(ctx, sessionstore.NewTombstone(session.Head.Key, session.Head.Sequence+1, session.Head.UID))
		},
		"erased": func(store sessionstore.Store, ctx context.Context, session *sessionstore.Session, now time.Time) error {
			return errors.Join(store.MarkLost(ctx, session, now), store.EraseTurn(ctx, session, session.Log.GetLastTurn(), now))
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const key = "/a"
			bucket := gatewaytest.NewStore()
			c, store := startStoredCluster(t, bucket, 2, 100), sessionstore.Store{Bucket: bucket}
			c.createSession("a", 3).readBody() // The erasure of a session's only turn deletes the session.
			running := c.startTurn("a", 4, 100_000)
			for range 3 { // The store has none of these.
				running.readEvent()
			}
			session, err := store.Load(t.Context(), key)
			if err = errors.Join(err, change(store, t.Context(), session, time.Now()), c.deleteRecord(key)); err != nil {
				t.Fatal(err)
			}
			c.CrashNodes("node-0", "node-1")
			if name == "evicted" {
				running.expectErrorEvent("session_unavailable", true)
			} else {
				running.expectErrorEvent("session_deleted", false)
			}
		})
	}
}
