package openai_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/testtools/testimage"
)

func TestExpiredImageURLBecomesNote(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	member := gatewaytest.StartCluster(t, 3, 0).StartGateway(func(config *gateway.Config) { config.ImageHosts = imagefile.Hosts{server.Listener.Addr().String()} })
	client := testClient{t: t, url: member.URL}
	sendForm := func(name, suffix string) *testReply {
		fields := strings.TrimSuffix(strings.Replace(imageForms[name].fields, "URL", server.URL, 1), "]")
		return client.sendAgentRequest(imageForms[name].path, fields+suffix+"]")
	}
	expectNote := func(reply *testReply) {
		reply.readResult(200)
		expectEqual(t, "the image is reported", reply.Header.Get(completion.IgnoredOptionsHeader) != "", true)
	}
	for _, name := range []string{"tool of a chat", "tool of a response", "tool of a message"} {
		expectNote(sendForm(name, ""))
	}
	for _, name := range []string{"user of a chat", "user of a response"} {
		sendForm(name, "").expectText(400, "404")
		expectNote(sendForm(name, `,{"role":"assistant","content":"A river."},`+riverQuestion))
	}
}

func TestMediaIsAcceptedAfterCompaction(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0, responseCall, `{"type":"function_call_output","call_id":"c1","output":"64"}`)
	const file = `{"role":"user","content":[{"type":"input_image","file_id":"f1"},{"type":"input_file","file_id":"f2"}]}`
	c.addItems(file).readResult(200)
	c.respond(`"input":[` + file + `]`).readResult(200)
	summary := fmt.Sprintf(`{"type":"compaction","encrypted_content":"tandem-summary:%s"}`, base64.StdEncoding.EncodeToString([]byte("Rivers.")))
	c.sendAgentRequest("responses", `"input":[`+file+`,`+summary+`,`+riverQuestion+`]`).readResult(200)

	reply := c.sendAgentRequest("messages", `"messages":[{"role":"user","content":[{"type":"image","source":{"type":"url","url":"`+newImageURL(0)+`"}}]},
		{"role":"assistant","content":[{"type":"compaction","content":"Rivers."},{"type":"text","text":"Yes."}]},`+riverQuestion+`]`)
	reply.readResult(200)
	expectEqual(t, "ignored options", reply.Header.Get(completion.IgnoredOptionsHeader), "")
}

func TestOnlySentSeedIsInherited(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const branchCount = 4
	for seed, expectedCount := range map[string]int{"null": branchCount, "7": 1} {
		parent := client.sendAgentRequest("responses", `"input":"a","seed":`+seed).readResult(200)
		parent = client.sendAgentRequest("responses", `"input":"b",`+formatPrevious(parent.ID)).readResult(200)
		texts := map[string]bool{}
		for range branchCount {
			texts[client.sendAgentRequest("responses", `"input":"c",`+formatPrevious(parent.ID)).readResult(200).getText()] = true
		}
		expectEqual(t, "distinct answers with seed "+seed, len(texts), expectedCount)
	}
}

func TestPromptAfterAssistantInputIsTheSameWithAKey(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	parent := client.sendAgentRequest("responses", `"seed":1,"input":[`+riverQuestion+`,{"role":"assistant","content":"Well."}]`).readResult(200)
	fields := `"input":"More.",` + formatPrevious(parent.ID)
	expected := client.sendAgentRequest("responses/input_tokens", fields).readResult(200).InputTokens
	expectEqual(t, "input tokens", client.sendAgentRequest("responses", fields).readResult(200).Usage.InputTokens, expected)
}

func TestKeyedRetryKeepsCallIDsAfterImageExpires(t *testing.T) {
	t.Parallel()
	var isExpired atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if !isExpired.Swap(true) {
			_, _ = writer.Write(testimage.NewPNG(imageSide, 0))
		}
	}))
	defer server.Close()
	member := gatewaytest.StartCluster(t, 3, 0).StartGateway(func(config *gateway.Config) { config.ImageHosts = imagefile.Hosts{server.Listener.Addr().String()} })
	body := `{"model":"fake-agent","tool_choice":"required","tools":[{"type":"function","function":{"name":"find"}}],` +
		strings.Replace(imageForms["tool of a chat"].fields, "URL", server.URL, 1) + `}`
	getCallID := func() string {
		response := gatewaytest.SendRequest(t, member.URL, "POST /v1/chat/completions", body, http.Header{"Idempotency-Key": {"k"}})
		return newTestReply(t, response).readResult(200).Choices[0].Message.ToolCalls[0].ID
	}
	expectEqual(t, "ID of the call", getCallID(), getCallID())
}
