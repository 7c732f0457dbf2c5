package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestSessionAPI(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, 3, 0)
	first, second := cluster.StartGateway(nil), cluster.StartGateway(nil)

	t.Run("turns replay and resume on any gateway", func(t *testing.T) {
		events := predictEvents(t, testPrompt, 2000, 5)
		for _, client := range []testClient{newClient(t, first), newClient(t, second)} {
			client.createSession("turns", 2000).expectEvents(joinEvents(events[:2001]))
			client.startTurn("turns", 2001, 5).expectEvents(joinEvents(events[2001:]))
			const read = "GET /v1/sessions/turns/events"
			client.sendRequest(read, "").expectEvents(joinEvents(events[:2001]))
			client.sendRequest(read+"?after=2001", "").expectEvents(joinEvents(events[2001:]))
			client.withHeader("Last-Event-ID", "1990").sendRequest(read+"?after=3", "").expectEvents(joinEvents(events[1990:2001]))
			client.sendRequest(read+"?after=2007", "").expectStatus(204)
			client.sendRequest(read+"?after=2008", "").expectRefusal(400, "invalid_request")
			client.sendRequest(read+"?after=18446744073709551615", "").expectRefusal(400, "invalid_request")
			client.sendRequest("HEAD /v1/sessions/turns/events", "").expectEvents("")
		}
	})

	t.Run("conflicts change nothing", func(t *testing.T) {
		client := newClient(t, first)
		client.createSession("conflict", 3).readBody()
		client.startTurn("conflict", 4, 3).readBody()
		client.createSession("conflict", 4).expectRefusal(409, "conflict")
		for _, after := range []int{0, 2, 4, 9} {
			client.startTurn("conflict", after, 9).expectRefusal(409, "conflict")
		}
		client.startTurn("conflict", 8, 1<<20).expectRefusal(413, "context_too_large")
		actual := client.getStatus("conflict")
		expected := sessionStatus{
			ID: "conflict", State: "idle", Protection: "full", LastEventID: 8, ContextTokens: 10,
			Epoch: max(actual.Epoch, 1), Owner: actual.Owner, Buddies: actual.Buddies,
		}
		if !cmp.Equal(actual, expected) || !strings.HasPrefix(actual.Owner, "node-") || len(actual.Buddies) != 1 {
			t.Errorf("status is %+v, expected %+v with an owner and a buddy", actual, expected)
		}
	})

	t.Run("generated ID and delete", func(t *testing.T) {
		client := newClient(t, first)
		response := client.sendRequest("POST /v1/sessions", `{"model":"fake-random","prompt":"","max_tokens":1}`)
		response.expectStatus(200).readBody()
		id := response.Header.Get("Tandem-Session-Id")
		newClient(t, second).sendRequest("DELETE /v1/sessions/"+id, "").expectStatus(204)
		expectNoSession(client, id)
		client.createSession(id, 2).expectEvents(joinEvents(predictEvents(t, testPrompt, 2)))
	})

	t.Run("refusals create nothing", func(t *testing.T) {
		client := newClient(t, first)
		client.createSession("refused", 0).expectRefusal(400, "invalid_request")
		client.createSession("refused", 1<<20).expectRefusal(413, "context_too_large")
		client.createSession("refused", 1<<62).expectRefusal(413, "context_too_large")
		client.sendRequest("POST /v1/sessions", `{"id":"refused","model":"x","prompt":"","max_tokens":1}`).expectRefusal(400, "model_not_found")
		client.withHeader("Expect", "100-continue").sendRequest("POST /v1/sessions", strings.Repeat(" ", 26<<20)).expectRefusal(413, "request_too_large")
		expectNoSession(client, "refused")
	})

	t.Run("other routes", func(t *testing.T) {
		client := newClient(t, first)
		client.sendRequest("GET /healthz", "").expectStatus(200)
		client.sendRequest("GET /readyz", "").expectStatus(200)
		client.sendRequest("GET /metrics", "").expectRefusal(404, "not_found")
		client.sendRequest("GET /v1/sessions/a%2Fb", "").expectRefusal(400, "invalid_request")
		response := client.sendRequest("PUT /v1/sessions/a", "")
		response.expectRefusal(405, "method_not_allowed")
		expectEqualText(t, response.Header.Get("Allow"), "GET, DELETE")
	})

	t.Run("origins", func(t *testing.T) {
		client := newClient(t, first)
		for _, origin := range []string{"http://remote.example:8080", "http://localhost.example", "null"} {
			client.withHeader("Origin", origin).createSession("origin", 1).expectRefusal(403, "forbidden_origin")
		}
		client.withHeader("Origin", "https://app.example").withHeader("Sec-Fetch-Site", "same-origin").createSession("origin", 1).expectStatus(200)
		local := client.withHeader("Origin", "http://localhost:3000")
		local.sendRequest("OPTIONS /v1/sessions", "").expectStatus(204)
		expectEqualText(t, local.createSession("origin", 1).expectStatus(200).Header.Get("Access-Control-Allow-Origin"), "http://localhost:3000")
	})

	t.Run("slow reader is paused and loses nothing", func(t *testing.T) {
		const tokenCount = 30_000
		client, expected := newClient(t, first), joinEvents(predictEvents(t, testPrompt, tokenCount))
		initialCount := second.GetStats().EventsDelivered
		// The kernel has enlarged the receive buffer of a connection that was read fast.
		http.DefaultClient.CloseIdleConnections()
		slow := newClient(t, second).createSession("slow", tokenCount)
		client.createSession("slow", tokenCount).expectEvents(expected)
		if deliveredCount := second.GetStats().EventsDelivered - initialCount; deliveredCount > tokenCount/2 {
			t.Errorf("the gateway took %d events for a client that reads none", deliveredCount)
		}
		slow.expectEvents(expected)
	})

	t.Run("largest context with every byte escaped", func(t *testing.T) {
		if testing.Short() {
			t.Skip("under the race detector, the in-process nodes stall past the suspect timeout")
		}
		const promptSize = (1<<20 - 1) * 4
		body := fmt.Sprintf(`{"model":"fake","max_tokens":1,"prompt":"%s"}`, strings.Repeat(`\u0001`, promptSize))
		newClient(t, first).sendRequest("POST /v1/sessions", body).expectEvents(joinEvents(predictEvents(t, strings.Repeat("\x01", promptSize), 1)))
	})

	gatewaytest.WaitUntil(t, "no call or stream remains", func() bool {
		return first.GetStats().Calls+first.GetStats().Streams+second.GetStats().Calls+second.GetStats().Streams == 0
	})
}

func expectNoSession(client testClient, id string) {
	client.t.Helper()
	for _, route := range []string{"GET /v1/sessions/%s", "GET /v1/sessions/%s/events", "POST /v1/sessions/%s/cancel", "DELETE /v1/sessions/%s"} {
		client.sendRequest(fmt.Sprintf(route, id), "").expectRefusal(404, "not_found")
	}
	client.startTurn(id, 2, 1).expectRefusal(404, "not_found")
}

func TestRunningTurns(t *testing.T) {
	t.Parallel()
	gateway := gatewaytest.StartCluster(t, 2, 100).StartGateway(nil)
	client := newClient(t, gateway)
	expectCancelled := func(response *testResponse) {
		t.Helper()
		if body := response.expectStatus(200).readBody(); !strings.Contains(body, `"finish_reason":"cancelled"`) {
			t.Fatalf("the turn was not cancelled: %s", body)
		}
	}

	response := client.createSession("a", 100_000)
	client.sendRequest("POST /v1/sessions/a/cancel?after=0", "").expectStatus(200)
	expectCancelled(response)

	doneID := client.getStatus("a").LastEventID
	client.startTurn("a", doneID, 100_000).expectStatus(200).Body.Close()
	gatewaytest.WaitUntil(t, "the disconnect ends the call", func() bool { return gateway.GetStats().Calls == 0 })
	client.sendRequest("POST /v1/sessions/a/cancel?after=0", "").expectStatus(200)
	if state := client.getStatus("a").State; state != "generating" {
		t.Fatalf("state after a disconnect and a late cancel is %s", state)
	}
	client.sendRequest("POST /v1/sessions/a/cancel", "").expectStatus(200)
	expectCancelled(client.startTurn("a", doneID, 100_000))

	response = client.createSession("b", 100_000)
	client.sendRequest("DELETE /v1/sessions/b", "").expectStatus(204)
	response.expectErrorEvent("session_deleted", false)
}
