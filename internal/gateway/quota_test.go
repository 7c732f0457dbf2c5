package gateway_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestContextQuota uses texts that take about 60% of the quota, so one fits and two do not.
func TestContextQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	text := strings.Repeat("word", 20_000)
	var tenants []string
	for _, name := range []string{"sessions", "chat", "responses", "long", "log", "shared", "logprobs"} {
		tenants = append(tenants, name+" context-bytes=1M")
	}
	setMemory := func(config *nodeconfig.Config) { config.MemoryBytes = 1 << 30 } // for the max_tokens of the tenant "long"
	member := gatewaytest.StartCluster(t, 3, 200, setMemory).StartGateway(func(config *gateway.Config) {
		config.APIKeysPath = gatewaytest.WriteKeyFile(t, tenants...)
	})
	runAsTenant := func(name string, test func(*testing.T, testClient)) {
		t.Run(name, func(t *testing.T) { test(t, newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey(name))) })
	}

	runAsTenant("sessions", func(_ *testing.T, client testClient) {
		createLarge := func(id string, maxTokens int) *testResponse {
			return client.sendRequest("POST /v1/sessions", fmt.Sprintf(`{"id":%q,"model":"fake","prompt":%q,"max_tokens":%d}`, id, text, maxTokens))
		}
		createLarge("idle", 1).expectStatus(200).readBody()
		createLarge("running", 1).expectRefusal(429, "quota_exceeded")
		createLarge("idle", 1).expectStatus(200).readBody()
		client.sendRequest("POST /v1/sessions/idle/turns", fmt.Sprintf(`{"after":2,"input":%q,"max_tokens":1}`, text)).expectRefusal(429, "quota_exceeded")
		client.startTurn("idle", 2, 1).expectStatus(200).readBody()
		client.sendRequest("DELETE /v1/sessions/idle", "").expectStatus(204)
		for range 5 {
			createLarge("running", 12_000).expectStatus(200)
			createLarge("excess", 1).expectRefusal(429, "quota_exceeded")
			client.sendRequest("DELETE /v1/sessions/running", "").expectStatus(204)
		}
	})

	runAsTenant("shared", func(t *testing.T, client testClient) {
		createSession := func(prompt string) *testResponse {
			response := client.sendRequest("POST /v1/sessions", fmt.Sprintf(`{"model":"fake","prompt":%q,"max_tokens":1}`, prompt))
			response.readBody()
			return response
		}
		for range 6 { // They leave 168 KB, and at least three of them share 5 KB of blocks.
			createSession(text[:len(text)/4]).expectStatus(200)
		}
		gatewaytest.WaitUntil(t, "shared blocks count once, and Retry-After is the idle timeout", func() bool {
			header := createSession(text + text).expectStatus(429).Header
			remainingBytes, _ := strconv.Atoi(header.Get("X-Ratelimit-Remaining-Context-Bytes"))
			retrySeconds, _ := strconv.Atoi(header.Get("Retry-After"))
			return remainingBytes > 180_000 && retrySeconds > 3500 && retrySeconds < 3610
		})
	})

	runAsTenant("chat", func(_ *testing.T, client testClient) {
		// Finished conversations remain as caches, which do not count.
		for index := range 20 {
			body := fmt.Sprintf(`{"model":"fake","max_tokens":8,"stream":true,"messages":[{"role":"user","content":"%d %s"}]}`, index, text)
			client.sendRequest("POST /v1/chat/completions", body).expectStatus(200).readBody()
		}
	})

	runAsTenant("responses", func(t *testing.T, client testClient) {
		createResponse := func(fields string) *testResponse {
			return client.sendRequest("POST /v1/responses", `{"model":"fake","max_output_tokens":16,`+fields+`}`)
		}
		var ids []string
		fields := fmt.Sprintf(`"input":%q`, text)
		for range 10 {
			var response struct{ ID string }
			if err := json.Unmarshal([]byte(createResponse(fields).expectStatus(200).readBody()), &response); err != nil {
				t.Fatal(err)
			}
			ids = append(ids, response.ID)
			fields = fmt.Sprintf(`"input":"Continue.","previous_response_id":%q`, response.ID)
		}
		unrelated := fmt.Sprintf(`"input":"Another %s"`, text)
		createResponse(unrelated).expectStatus(429)
		for _, id := range ids {
			client.sendRequest("DELETE /v1/responses/"+id, "").expectStatus(200)
		}
		createResponse(unrelated).expectStatus(200)
	})

	runAsTenant("long", func(_ *testing.T, client testClient) {
		client.createSession("excess", 500_000).expectRefusal(429, "quota_exceeded")
		client.sendRequest("POST /v1/responses", `{"model":"fake-agent","input":"Hello","ignore_eos":true,"max_output_tokens":100000}`).expectStatus(429)
		client.createSession("running", 30_000).expectStatus(200)
		client.createSession("excess", 30_000).expectRefusal(429, "quota_exceeded")
		for range 5 {
			client.sendRequest("POST /v1/responses", `{"model":"fake-agent","input":"Hello"}`).expectStatus(200)
		}
	})

	runAsTenant("logprobs", func(t *testing.T, client testClient) {
		// Each of the 21 log probabilities of a token takes at least 9 bytes.
		const tokenCount, minResponseSize = 100, 100 * 21 * 9
		body := fmt.Sprintf(`{"model":"fake","input":"a","max_output_tokens":%d,"top_logprobs":20,"include":["message.output_text.logprobs"]}`, tokenCount)
		client.sendRequest("POST /v1/responses", body).expectStatus(200).readBody()
		gatewaytest.WaitUntil(t, "the finished response counts with its log probabilities", func() bool {
			remainingBytes, _ := strconv.Atoi(client.sendRequest("GET /v1/models", "").Header.Get("X-Ratelimit-Remaining-Context-Bytes"))
			return remainingBytes < 1<<20-minResponseSize && remainingBytes > 1<<20-2*minResponseSize
		})
	})

	runAsTenant("log", func(t *testing.T, client testClient) {
		// Metadata is in the log, but not in the context.
		const metadataSize = 16 * 500
		metadata := map[int]string{}
		for index := range 16 {
			metadata[index] = text[:500]
		}
		encoded, _ := json.Marshal(metadata)
		body := fmt.Sprintf(`{"model":"fake","max_output_tokens":1,"input":"a","metadata":%s}`, encoded)
		admittedBytes := 0
		for admittedBytes <= 1<<20 && client.sendRequest("POST /v1/responses", body).StatusCode == 200 {
			admittedBytes += metadataSize
		}
		if admittedBytes < 1<<19 || admittedBytes > 1<<20 {
			t.Errorf("%d bytes of metadata were admitted, expected 0.5 to 1 MiB", admittedBytes)
		}
	})
}
