package openai_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestTokenLimitOfTextCompletionMayExceedContext(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	for _, limit := range []string{"1048576", "2000000"} {
		client.sendRequest("POST /v1/completions", `{"model":"fake-agent","prompt":"Hi","max_tokens":`+limit+`}`).readResult(200)
		refusal := client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","max_tokens":`+limit+`}`).readResult(400)
		expectEqual(t, "code for a model that never ends its turn", refusal.Error.Code, "context_length_exceeded")
	}
}

func TestPromptOfTokenIDsEqualsItsText(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL}
	expected := predictText(t, newVerifier(0), "abcde", 8)
	// The fake model's tokens are the little-endian values of "abcd" and "e".
	for _, prompt := range []string{`"abcde"`, `[1684234849,101]`, `[[1684234849,101]]`} {
		reply := client.sendRequest("POST /v1/completions", `{"model":"fake","max_tokens":8,"prompt":`+prompt+`}`)
		expectEqual(t, "text after "+prompt, reply.readResult(200).getText(), expected)
		expectEqual(t, "ignored options", reply.Header.Get(completion.IgnoredOptionsHeader), "")
	}
}

func TestEngineWithoutRawPromptsIsAnnounced(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	cluster.LacksRawSupport = true
	cluster.StartNode(2, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	client.sendRequest("POST /v1/completions", `{"model":"fake","max_tokens":1,"prompt":[1]}`).expectRefusal(400, "prompt")
	reply := client.sendRequest("POST /v1/completions", `{"model":"fake","max_tokens":1,"prompt":"Hi"}`)
	reply.readResult(200)
	expectEqual(t, "ignored options", reply.Header.Get(completion.IgnoredOptionsHeader), "prompt.control_tokens")
}
