package openai_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	compactionRule   = `"context_management":[{"type":"compaction","compact_threshold":1000}]`
	compactingFields = compactionRule + `,"input":[` + longQuestion + `]`
)

func TestAutomaticCompaction(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	short := client.sendAgentRequest("responses", compactionRule+`,"input":"Hi"`).readResult(200)
	expectEqual(t, "item count below the threshold", len(short.Output), 1)

	reply := client.sendAgentRequest("responses", compactionRule+`,"stream":true,"input":"<long>",`+formatPrevious(short.ID))
	text, last := reply.readStream()
	response, stream := last.Response, reply.readBody()
	expectEqual(t, "item count", len(response.Output), 2)
	summary := response.Output[0]
	expectEqual(t, "first type", summary.Type, "compaction")
	expectEqual(t, "streamed text", text, response.Output[1].Content[0].Text)
	expectEqual(t, "the answer is the second item", strings.Contains(stream, `"output_index":1,"content_index":0`), true)
	expectEqual(t, "the answer's input is the summary", response.Usage.InputTokens < longTextTokens/4, true)

	path := "GET /v1/responses/" + response.ID
	expectEqual(t, "stored summary", client.sendRequest(path, "").readResult(200).Output[0].EncryptedContent, summary.EncryptedContent)
	events := strings.SplitAfter(stream, "\n\n")
	for _, after := range []int{1, 2, last.SequenceNumber - 1} {
		replay := client.sendRequest(fmt.Sprint(path, "?stream=true&starting_after=", after), "").readBody()
		expectEqual(t, "replay", replay, strings.Join(events[after+1:], ""))
	}
	for _, fields := range []string{
		fmt.Sprintf(`"input":[%s,{"type":"compaction","encrypted_content":%q},%s]`, longQuestion, summary.EncryptedContent, riverQuestion),
		fmt.Sprintf(`"input":[%s,{"id":%q},%s]`, longQuestion, summary.ID, riverQuestion),
		`"input":"Hi",` + formatPrevious(response.ID),
	} {
		expectSummaryAsInput(client, fields, response.Usage.InputTokens)
		expectSummaryAsInput(client, compactionRule+","+fields, response.Usage.InputTokens)
	}

	background := client.sendAgentRequest("responses", compactingFields+`,"background":true`)
	background.readResult(200)
	expectEqual(t, "ignored options", background.Header.Get("Tandem-Ignored-Options"), "context_management")
}

func TestRetryGetsTheSameSummary(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	body := `{"model":"fake-agent","stream":true,"store":false,` + strings.ReplaceAll(compactingFields, "<long>", longText) + `}`
	readStream := func() string {
		return newTestReply(t, gatewaytest.SendRequest(t, url, "POST /v1/responses", body, http.Header{"Idempotency-Key": {"job-1"}})).readBody()
	}
	first := readStream()
	expectEqual(t, "the response is compacted", strings.Contains(first, `"type":"compaction"`), true)
	expectEqual(t, "repeated response", readStream(), first)
}

// TestFaultsDuringSummary relies on the header, which is sent before the summary ends and names its session.
func TestFaultsDuringSummary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	startSummary := func(t *testing.T) (*gatewaytest.Cluster, *gatewaytest.Gateway, testClient, *testReply) {
		t.Parallel()
		cluster := gatewaytest.StartCluster(t, 4, 10)
		member := cluster.StartGateway(nil)
		client := testClient{t: t, url: member.URL}
		return cluster, member, client, client.sendAgentRequest("responses", compactingFields+`,"seed":1,"stream":true,"max_output_tokens":2`)
	}
	t.Run("node crash and gateway drain", func(t *testing.T) {
		cluster, member, client, reply := startSummary(t)
		cluster.CrashNodes(listReplicas(client, reply)[0])
		member.Drain()
		_, last := reply.readStream()
		expectEqual(t, "last event", last.Type, "response.incomplete")
		expectEqual(t, "first type", last.Response.Output[0].Type, "compaction")
	})
	t.Run("lost session", func(t *testing.T) {
		cluster, _, _, reply := startSummary(t)
		cluster.CrashNodes("node-0", "node-1", "node-2", "node-3")
		expectEqual(t, "error code", reply.readEvent().Error.Code, "session_lost")
		expectEqual(t, "next event", reply.readEvent(), nil)
	})
	t.Run("disconnect", func(t *testing.T) {
		_, member, client, reply := startSummary(t)
		expectEqual(t, "error", reply.Body.Close(), nil)
		gatewaytest.WaitUntil(t, "the summary has ended", func() bool {
			return !strings.Contains(client.sendRequest("GET "+reply.getSessionPath(), "").readBody(), `"state":"generating"`)
		})
		member.Drain()
		<-member.Stopped
	})
}
