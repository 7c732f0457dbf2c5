package openai_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func formatPrevious(responseID string) string {
	return fmt.Sprintf(`"previous_response_id":%q`, responseID)
}

func formatReference(messageID string) string {
	return fmt.Sprintf(`"input":[{"type":"item_reference","id":%q},{"role":"user","content":"Hi"}]`, messageID)
}

func TestEndpoints(t *testing.T) {
	t.Parallel()
	keysPath := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(keysPath, []byte("key-a-7f3a9c1e5b82d4 a\nkey-b-7f3a9c1e5b82d4 b\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := gatewaytest.StartCluster(t, 3, 500)
	useKeys := func(config *gateway.Config) { config.APIKeysPath = keysPath }
	first, second := cluster.StartGateway(useKeys), cluster.StartGateway(useKeys)
	// Each check gets clients of one tenant on two gateways.
	for name, check := range map[string]func(t *testing.T, client, peer testClient){
		"models":            checkModels,
		"chat":              checkChat,
		"interrupted chat":  checkInterruptedChat,
		"conversation":      checkConversation,
		"item reference":    checkItemReference,
		"background":        checkBackground,
		"cancel":            checkCancel,
		"disconnect":        checkDisconnect,
		"unstored response": checkUnstoredResponse,
		"unknown response":  checkUnknownResponse,
	} {
		t.Run(name, func(t *testing.T) {
			check(t, testClient{t, first.URL, "key-a-7f3a9c1e5b82d4"}, testClient{t, second.URL, "key-a-7f3a9c1e5b82d4"})
		})
	}
}

func checkModels(t *testing.T, client, _ testClient) {
	expectEqual(t, "second model", client.sendRequest("GET /v1/models", "").readResult(200).Data[1].ID, "fake-agent")
	expectEqual(t, "model", client.sendRequest("GET /v1/models/fake", "").readResult(200).ID, "fake")
	client.sendRequest("GET /v1/models/vendor/other", "").expectRefusal(404, "model")
	client.createChat(`"model":"other"`).expectRefusal(404, "model")
	expectEqual(t, "code", client.createChat(`"max_tokens":2000000`).readResult(400).Error.Code, "context_length_exceeded")
	client.apiKey = "invalid"
	client.sendRequest("GET /v1/models", "").expectRefusal(401, "")
}

func checkChat(t *testing.T, client, peer testClient) {
	verifier := newVerifier(7)
	expected := predictText(t, verifier, userInput, 20)
	reply := client.createChat(`"seed":7,"temperature":0.2`)
	completion := reply.readResult(200)
	expectEqual(t, "text", completion.getText(), expected)
	expectEqual(t, "finish_reason", completion.Choices[0].FinishReason, "length")
	expectEqual(t, "total_tokens", completion.Usage.TotalTokens, verifier.CountTokens())
	expectEqual(t, "ignored options", reply.Header.Get("Tandem-Ignored-Options"), "temperature")
	peer.waitForDeletion(reply)

	reply = client.createChat(`"seed":7,"stream":true`)
	text, _ := reply.readStream()
	expectEqual(t, "streamed text", text, expected)
	peer.waitForDeletion(reply)
}

func checkInterruptedChat(t *testing.T, client, peer testClient) {
	reply := client.createChat(`"stream":true,"max_tokens":100000`)
	reply.readEvent()
	reply.Body.Close()
	peer.waitForDeletion(reply)

	reply = client.createChat(`"stream":true,"max_tokens":100000`)
	peer.sendRequest("POST "+reply.getSessionPath()+"/cancel", "").readResult(200)
	_, last := reply.readStream()
	expectEqual(t, "code", last.Error.Code, "cancelled")
}

func checkConversation(t *testing.T, client, peer testClient) {
	const instructions = `"instructions":"Be brief.",`
	verifier := newVerifier(3)
	first := client.createResponse(instructions + `"seed":3`).readResult(200)
	expectEqual(t, "first text", first.getText(), predictText(t, verifier, "\n<|system|>\nBe brief."+userInput, 20))

	expected := predictText(t, verifier, userInput, 20)
	second := peer.createResponse(instructions + formatPrevious(first.ID)).readResult(200)
	expectEqual(t, "second text", second.getText(), expected)
	expectEqual(t, "cached blocks", second.Usage.Details.CachedTokens/fake.TokensPerBlock, first.Usage.TotalTokens/fake.TokensPerBlock)
	expectEqual(t, "retrieved text", peer.waitForStatus(first.ID, "incomplete").getText(), first.getText())

	repeated := client.createResponse(instructions + `"metadata":{"attempt":"2"},` + formatPrevious(first.ID)).readResult(200)
	expectEqual(t, "the repetition has the same ID", repeated.ID == second.ID, false)
	expectEqual(t, "repeated text", repeated.getText(), expected)
	expectEqual(t, "its metadata", peer.waitForStatus(repeated.ID, "incomplete").Metadata["attempt"], "2")
	expectEqual(t, "the original's metadata", peer.waitForStatus(second.ID, "incomplete").Metadata["attempt"], "")
	for _, change := range []string{`"seed":4,`, `"model":"fake-random",`, `"input":"a branch","store":false,`} {
		branch := client.createResponse(instructions + change + formatPrevious(first.ID)).readResult(200)
		expectEqual(t, "the text is unchanged with "+change, branch.getText() == expected, false)
	}

	third := client.createResponse(instructions + formatPrevious(second.ID)).readResult(200)
	expectEqual(t, "third text", third.getText(), predictText(t, verifier, userInput, 20))
	client.sendRequest("DELETE /v1/responses/"+second.ID, "").readResult(200)
	expectNoResponse(peer, second.ID)
	for _, other := range []result{first, repeated, third} {
		expectEqual(t, "text after another's deletion", peer.waitForStatus(other.ID, "incomplete").getText(), other.getText())
	}
	fourth := peer.createResponse(instructions + formatPrevious(third.ID)).readResult(200)
	expectEqual(t, "fourth text", fourth.getText(), predictText(t, verifier, userInput, 20))
}

func checkItemReference(t *testing.T, client, peer testClient) {
	first := client.createResponse(`"store":true`).readResult(200)
	second := peer.createResponse(formatReference(first.Output[0].ID)).readResult(200)
	expectEqual(t, "text", second.getText(), predictText(t, newVerifier(0), "\n<|assistant|>\n"+first.getText()+userInput, 20))

	var page struct {
		FirstID string `json:"first_id"`
	}
	if err := json.Unmarshal([]byte(peer.sendRequest("GET /v1/responses/"+first.ID+"/input_items", "").readBody()), &page); err != nil {
		t.Fatal(err)
	}
	third := peer.createResponse(formatReference(page.FirstID)).readResult(200)
	expected := peer.createResponse(`"input":[{"role":"user","content":"Hi"},{"role":"user","content":"Hi"}]`).readResult(200)
	expectEqual(t, "text after an input item", third.getText(), expected.getText())
	peer.createResponse(formatReference(page.FirstID+"1")).expectRefusal(404, "input[0].id")
}

func checkBackground(t *testing.T, client, peer testClient) {
	expected := predictText(t, newVerifier(0), userInput, 200)
	started := client.createResponse(`"background":true,"max_output_tokens":200`).readResult(200)
	expectEqual(t, "status", started.Status, "in_progress")
	expectEqual(t, "text", peer.waitForStatus(started.ID, "incomplete").getText(), expected)

	reply := client.createResponse(`"background":true,"stream":true,"max_output_tokens":200`)
	route := "GET /v1/responses/" + reply.readEvent().Response.ID
	reply.Body.Close()
	replay := peer.sendRequest(route+"?stream=true", "")
	text, last := replay.readStream()
	expectEqual(t, "replayed text", text, expected)
	events := replay.readBody()
	expectEqual(t, "query form", reply.received+"\n"+peer.sendRequest(route+"?stream=true&starting_after=0", "").readBody(), events)
	expectEqual(t, "body form", reply.received+"\n"+peer.sendRequest(route+"?starting_after=0", `{"stream":true}`).readBody(), events)
	peer.sendRequest(route+"?stream=true&starting_after=x", "").expectRefusal(400, "starting_after")
	route += "?stream=true&starting_after="
	expectEqual(t, "replay after the last event", peer.sendRequest(fmt.Sprint(route, last.SequenceNumber), "").readBody(), "")
	peer.sendRequest(fmt.Sprint(route, last.SequenceNumber+1), "").expectRefusal(400, "starting_after")
}

func checkCancel(t *testing.T, client, peer testClient) {
	reply := client.createResponse(`"background":true,"stream":true,"max_output_tokens":100000`)
	id := reply.readEvent().Response.ID
	peer.createResponse(formatPrevious(id)).expectRefusal(400, "previous_response_id")
	peer.sendRequest("GET /v1/responses/"+id+"?stream=true&starting_after=99999", "").expectRefusal(400, "starting_after")
	cancelled := peer.sendRequest("POST /v1/responses/"+id+"/cancel", "").readResult(200)
	text, last := reply.readStream()
	expectEqual(t, "status", cancelled.Status, "cancelled")
	expectEqual(t, "streamed status", last.Response.Status, "cancelled")
	expectEqual(t, "streamed text", text, cancelled.getText())

	next := client.createResponse(`"background":true,"max_output_tokens":200,` + formatPrevious(id)).readResult(200)
	peer.sendRequest("POST /v1/responses/"+id+"/cancel", "").readResult(200)
	peer.waitForStatus(next.ID, "incomplete")
}

func checkDisconnect(_ *testing.T, client, peer testClient) {
	reply := client.createResponse(`"stream":true,"max_output_tokens":100000`)
	id := reply.readEvent().Response.ID
	reply.Body.Close()
	peer.waitForStatus(id, "cancelled")
}

// An SDK's timeout closes the connection of a request that is not streamed, and the SDK
// then sends that request again.
func TestRetryAfterTimeoutIsANewResponse(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 100)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	fields := `"max_output_tokens":200,` + formatPrevious(client.createResponse(`"stream":false`).readResult(200).ID)
	ctx, disconnect := context.WithCancel(t.Context())
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, client.url+"/v1/responses", strings.NewReader(formatResponseBody(fields)))
	go func() { _, _ = http.DefaultClient.Do(request) }()

	// The response follows event 21 of the first one's session, or starts another session.
	var runningID string
	gatewaytest.WaitUntil(t, "the turn has started", func() bool {
		err := cluster.Directory.ScanRecords(t.Context(), func(key string, _ wire.Record) {
			_, sessionID := tenant.SplitKey(key)
			for _, id := range []string{"resp_" + sessionID + "_0", "resp_" + sessionID + "_21"} {
				if strings.Contains(client.sendRequest("GET /v1/responses/"+id, "").readBody(), "in_progress") {
					runningID = id
				}
			}
		})
		return err == nil && runningID != ""
	})
	disconnect()
	client.waitForStatus(runningID, "cancelled")
	expectEqual(t, "output_tokens of the retry", client.createResponse(fields).readResult(200).Usage.OutputTokens, 200)
}

func checkUnstoredResponse(_ *testing.T, client, peer testClient) {
	reply := client.createResponse(`"store":false`)
	expectNoResponse(peer, reply.readResult(200).ID)
	peer.waitForDeletion(reply)
}

func checkUnknownResponse(t *testing.T, client, peer testClient) {
	reply := client.createResponse(`"store":true`)
	id := reply.readResult(200).ID
	// Event 21 starts a turn of the session API, and event 5 is inside the response.
	client.sendRequest("POST "+reply.getSessionPath()+"/turns", `{"after":21,"input":"x","max_tokens":1}`).readStream()
	for _, suffix := range []string{"5", "21", "23", "999", "x"} {
		expectNoResponse(peer, strings.TrimSuffix(id, "0")+suffix)
	}
	expectNoResponse(testClient{t, client.url, "key-b-7f3a9c1e5b82d4"}, id)
	peer.waitForStatus(id, "incomplete")
}

func expectNoResponse(client testClient, id string) {
	client.t.Helper()
	for _, route := range []string{"GET %s", "GET %s?stream=true", "GET %s/input_items", "POST %s/cancel", "DELETE %s"} {
		client.sendRequest(fmt.Sprintf(route, "/v1/responses/"+id), "").expectRefusal(404, "")
	}
	expectEqual(client.t, "code", client.createResponse(formatPrevious(id)).readResult(400).Error.Code, "previous_response_not_found")
	client.createResponse(formatReference(strings.Replace(id, "resp", "msg", 1))).expectRefusal(404, "input[0].id")
}

// listReplicas returns the names of the owner and the buddies of reply's session.
func listReplicas(client testClient, reply *testReply) []string {
	var status struct {
		Owner   string
		Buddies []string
	}
	if body := client.sendRequest("GET "+reply.getSessionPath(), "").readBody(); json.Unmarshal([]byte(body), &status) != nil || status.Owner == "" {
		client.t.Fatalf("status is %s, expected an owner", body)
	}
	return append([]string{status.Owner}, status.Buddies...)
}

func TestStopStringSpansFailover(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 4, 50)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	// The stop string starts inside token 2 and takes 2 s to generate.
	texts := predictTexts(t, newVerifier(0), userInput, 103)
	expected := texts[0] + texts[1] + texts[2][:2]
	stop, _ := json.Marshal(strings.TrimPrefix(strings.Join(texts, ""), expected))
	fields := fmt.Sprintf(`"stream":true,"stop":%s,`, stop)
	for route, body := range map[string]string{
		"POST /v1/chat/completions": formatChatBody(fields + `"max_tokens":200`),
		"POST /v1/responses":        formatResponseBody(fields + `"max_output_tokens":200`),
	} {
		reply := client.sendRequest(route, body)
		for text := ""; text != expected; {
			text += reply.readEvent().getText()
		}
		cluster.CrashNodes(listReplicas(client, reply)[0])
		text, last := reply.readStream()
		expectEqual(t, "text after the failover", text, "")
		if last.Response != nil {
			expectEqual(t, "status", last.Response.Status, "completed")
			expectEqual(t, "replay", client.sendRequest("GET /v1/responses/"+last.Response.ID+"?stream=true", "").readBody(), reply.readBody())
		} else {
			expectEqual(t, "error", last.Error.Code, "")
			expectEqual(t, "finish_reason", last.Choices[0].FinishReason, "stop")
		}
	}
}
