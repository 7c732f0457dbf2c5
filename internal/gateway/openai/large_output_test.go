package openai_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestOversizedResultIsRefusedByName(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	reply := client.sendRequest("POST /v1/completions", `{"model":"fake","prompt":"Hi","n":128,"logprobs":20,"max_tokens":9000}`)
	expectEqual(t, "status", reply.StatusCode, http.StatusBadRequest)
	if body := reply.readBody(); !strings.Contains(body, "n * max_tokens * (top_logprobs + 6) must be at most 28000000") {
		t.Errorf("the response is %s, expected the limit", body)
	}
	expectEqual(t, "billed turns", len(cluster.ListBilledTurns()), 0)
}

// TestLargeResultIsSentWhileItIsEncoded checks that by the absence of its length.
func TestLargeResultIsSentWhileItIsEncoded(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL}
	reply := client.sendRequest("POST /v1/chat/completions",
		`{"model":"fake","messages":[{"role":"user","content":"Hi"}],"n":2,"logprobs":true,"top_logprobs":20,"max_tokens":300}`)
	expectEqual(t, "Content-Length", reply.ContentLength, -1)
	var result struct {
		Choices []struct {
			Logprobs struct{ Content []json.RawMessage }
		}
	}
	if err := json.Unmarshal([]byte(reply.readBody()), &result); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "log probabilities of the last choice", len(result.Choices[1].Logprobs.Content), 300)
}

// TestLargeEventsOfResponseAreWhole also resumes at each of the last events, which repeat all log probabilities.
func TestLargeEventsOfResponseAreWhole(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL}
	body := client.sendRequest("POST /v1/responses", `{"model":"fake","input":"Hi","top_logprobs":20,"max_output_tokens":200,"stream":true}`).readBody()
	events := strings.SplitAfter(strings.ReplaceAll(body, "\r", ""), "\n\n")
	events = events[:len(events)-1]
	var last struct {
		Response       struct{ ID string }
		SequenceNumber json.Number `json:"sequence_number"`
	}
	decodeEvent := func(event string) {
		if _, data, _ := strings.Cut(event, "data: "); json.Unmarshal([]byte(data), &last) != nil {
			t.Fatalf("the event %.200s is not valid", event)
		}
	}
	decodeEvent(events[0])
	for index := len(events) - 4; index < len(events); index++ {
		decodeEvent(events[index-1])
		resumed := client.sendRequest("GET /v1/responses/"+last.Response.ID+"?stream=true&starting_after="+last.SequenceNumber.String(), "").readBody()
		expectEqual(t, "the resumed stream is the end of the first", resumed == strings.Join(events[index:], ""), true)
		decodeEvent(events[index])
		expectEqual(t, "tokens with alternatives", strings.Count(events[index], `"top_logprobs":[`), 200)
	}
}
