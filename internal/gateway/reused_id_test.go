package gateway_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const sessionUIDHeader = "Tandem-Session-Uid"

func TestRequestsDoNotReachLaterSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 200)
	configure := func(config *gateway.Config) {
		config.APIKeysPath = gatewaytest.WriteKeyFile(t, "unlimited", "limited streams=100")
	}
	gateways := []*gatewaytest.Gateway{cluster.StartGateway(configure), cluster.StartGateway(configure)}
	for _, tenantName := range []string{"unlimited", "limited"} {
		// Only current sees each delete and create. outdated has cached the first session's record.
		outdated := newClient(t, gateways[0]).withHeader("X-Api-Key", gatewaytest.GetAPIKey(tenantName))
		current := newClient(t, gateways[1]).withHeader("X-Api-Key", gatewaytest.GetAPIKey(tenantName))
		for index, test := range []struct {
			route, body string
			status      int
		}{
			{"GET /v1/sessions/%s?uid=%s", "", 200},
			{"GET /v1/sessions/%s/events?after=1&uid=%s", "", 200},
			{"POST /v1/sessions/%s/turns?uid=%s", `{"after":2,"input":"a","max_tokens":1}`, 200},
			{"POST /v1/sessions/%s/cancel?uid=%s", "", 200},
			{"DELETE /v1/sessions/%s?uid=%s", "", 204},
		} {
			id := fmt.Sprint(index)
			createSession := func(sender testClient) (uid string) {
				response := sender.createSession(id, 1).expectStatus(200)
				response.readBody()
				return response.Header.Get(sessionUIDHeader)
			}
			firstUID := createSession(outdated)
			current.sendRequest("DELETE /v1/sessions/"+id, "").expectStatus(204)
			secondUID := createSession(current)
			for _, sender := range []testClient{outdated, current} {
				sender.sendRequest(fmt.Sprintf(test.route, id, firstUID), test.body).expectRefusal(404, "not_found")
				sender.sendRequest(fmt.Sprintf(test.route, id, ""), test.body).expectRefusal(400, "invalid_request")
			}
			if status := current.getStatus(id + "?uid=" + secondUID); status.LastEventID != 2 {
				t.Errorf("%s has changed the second session to %+v", test.route, status)
			}
			current.sendRequest("DELETE /v1/sessions/"+id, "").expectStatus(204)
			outdated.sendRequest(fmt.Sprintf(test.route, id, createSession(current)), test.body).expectStatus(test.status).readBody()
		}
	}
}

func TestBoundClientDoesNotReachLaterSession(t *testing.T) {
	t.Parallel()
	member := gatewaytest.StartCluster(t, 3, 200).StartGateway(nil)
	sessions, err := client.New(client.Config{Gateways: []string{member.URL}})
	if err != nil {
		t.Fatal(err)
	}
	stream, err := sessions.CreateSession(t.Context(), client.CreateRequest{ID: "a", Model: "fake", Prompt: testPrompt, MaxTokens: 1})
	if err != nil {
		t.Fatal(err)
	}
	stream.Close()
	bound := sessions.BindSession(stream.SessionUID())
	if err := bound.DeleteSession(t.Context(), "a"); err != nil {
		t.Fatal(err)
	}
	newClient(t, member).createSession("a", 1).expectStatus(200).readBody()
	if _, err := bound.StartTurn(t.Context(), "a", client.TurnRequest{After: 2, Input: "a", MaxTokens: 1}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the turn's error is %v, expected ErrNotFound", err)
	}
	if err := sessions.DeleteSession(t.Context(), "a"); err != nil {
		t.Errorf("the unbound client cannot delete the second session: %v", err)
	}
}

func TestCreateDuringDeleteNeedsQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const sessionCount = 60
	member := gatewaytest.StartCluster(t, 3, 200).StartGateway(func(config *gateway.Config) {
		config.APIKeysPath = gatewaytest.WriteKeyFile(t, "acme streams=1")
	})
	sender := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("acme"))
	for index := range sessionCount {
		sender.createSession(fmt.Sprint(index), 1).expectStatus(200).readBody()
	}
	sender.createSession("running", 100_000).expectStatus(200)
	for index := range sessionCount {
		var deletion sync.WaitGroup
		deletion.Go(func() { sender.sendRequest(fmt.Sprint("DELETE /v1/sessions/", index), "").readBody() })
		response := sender.createSession(fmt.Sprint(index), 2)
		deletion.Wait()
		if body := response.readBody(); response.StatusCode != 409 && response.StatusCode != 429 {
			t.Fatalf("create %d has status %d, expected 409 or 429: %s", index, response.StatusCode, body)
		}
	}
}
