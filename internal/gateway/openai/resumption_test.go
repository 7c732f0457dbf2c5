package openai_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func formatResumeRoute(responseID string, sequenceNumber int) string {
	return fmt.Sprintf("GET /v1/responses/%s?stream=true&starting_after=%d", responseID, sequenceNumber)
}

// TestLateDisconnectSparesResumedResponse closes the first connection after the client has resumed, as
// it appears to a gateway that was frozen.
func TestLateDisconnectSparesResumedResponse(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 200)
	firstURL := cluster.StartGateway(nil).URL
	for name, url := range map[string]string{"same gateway": firstURL, "other gateway": cluster.StartGateway(nil).URL} {
		t.Run(name, func(t *testing.T) {
			first := testClient{t: t, url: firstURL}.createResponse(`"stream":true,"max_output_tokens":100`)
			resumed := testClient{t: t, url: url}.sendRequest(formatResumeRoute(first.readEvent().Response.ID, 0), "")
			first.Body.Close()
			_, last := resumed.readStream()
			expectEqual(t, "output tokens", last.Response.Usage.OutputTokens, 100)
		})
	}
}

func TestPollsDoNotSpareDisconnectedResponse(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 100)
	clients := []testClient{{t: t, url: cluster.StartGateway(nil).URL}, {t: t, url: cluster.StartGateway(nil).URL}}
	for round := range 10 {
		reply := clients[0].createResponse(`"stream":true,"max_output_tokens":100000`)
		id := reply.readEvent().Response.ID
		var pollers sync.WaitGroup
		for range 4 {
			pollers.Go(func() {
				for start := time.Now(); clients[round%2].sendRequest("GET /v1/responses/"+id, "").readResult(200).Status != "cancelled"; {
					if time.Since(start) > 10*time.Second {
						t.Errorf("round %d: the response is not cancelled after 10 s", round)
						return
					}
				}
			})
		}
		time.Sleep(20 * time.Millisecond)
		reply.Body.Close()
		if pollers.Wait(); t.Failed() {
			return
		}
	}
}

// TestRetryBeforeFirstTokenNeedsNoPreviousResponse deletes that response during a prefill of a second.
func TestRetryBeforeFirstTokenNeedsNoPreviousResponse(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 0, 0)
	cluster.PrefillRate = 1000
	for index := range 3 {
		cluster.StartNode(index, 0)
	}
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	previous := client.sendAgentRequest("responses", `"input":"Hi"`).readResult(200)
	fields := `"input":"` + strings.Repeat("word", 1000) + `","stream":true,` + formatPrevious(previous.ID)
	first := client.createKeyedResponse(fields)
	client.sendRequest("DELETE /v1/responses/"+previous.ID, "").readResult(200)
	retry := client.createKeyedResponse(fields)
	expectEqual(t, "status of the retry", retry.StatusCode, 200)
	expectEqual(t, "repeated response", retry.readBody(), first.readBody())
}

func TestResumptionReadsEachEventOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const tokenCount = 3000
	gateway := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil)
	client := testClient{t: t, url: gateway.URL}
	reply := client.createResponse(fmt.Sprint(`"stream":true,"max_output_tokens":`, tokenCount))
	_, last := reply.readStream()
	events := strings.SplitAfter(reply.readBody(), "}\n\n")
	for _, cursor := range []int{0, 1, 2, 3, 4, tokenCount / 2, last.SequenceNumber - 5, last.SequenceNumber - 4, last.SequenceNumber - 1, last.SequenceNumber} {
		formerCount := gateway.GetStats().EventsDelivered
		if client.sendRequest(formatResumeRoute(last.Response.ID, cursor), "").readBody() != strings.Join(events[cursor+1:], "") {
			t.Errorf("the events after sequence number %d differ from those of the first stream", cursor)
		}
		expectEqual(t, fmt.Sprint("events read for sequence number ", cursor), gateway.GetStats().EventsDelivered-formerCount, tokenCount+1)
	}
}

// BenchmarkResumption resumes long responses together, as after a gateway's crash.
func BenchmarkResumption(b *testing.B) {
	const responseCount, tokenCount = 32, 75_000
	url := gatewaytest.StartCluster(b, 3, 0, func(config *nodeconfig.Config) { config.MemoryBytes = 1 << 30 }).StartGateway(nil).URL
	ids := make([]string, responseCount)
	runForEach := func(action func(id *string)) {
		var group sync.WaitGroup
		for index := range ids {
			group.Go(func() { action(&ids[index]) })
		}
		group.Wait()
	}
	runForEach(func(id *string) {
		response := gatewaytest.SendRequest(b, url, "POST /v1/responses", formatResponseBody(fmt.Sprint(`"max_output_tokens":`, tokenCount)), nil)
		defer response.Body.Close()
		var created result
		if err := json.NewDecoder(response.Body).Decode(&created); err != nil {
			b.Error(err)
		}
		*id = created.ID
	})
	for b.Loop() {
		runForEach(func(id *string) {
			response := gatewaytest.SendRequest(b, url, formatResumeRoute(*id, tokenCount*99/100), "", nil)
			response.Body.Close()
			if response.StatusCode != 200 {
				b.Errorf("status is %d, expected 200", response.StatusCode)
			}
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*responseCount*tokenCount), "ns/token")
}
