package gateway_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// sumMetric returns the sum of a counter's or gauge's series, or a histogram's sample count.
func sumMetric(t *testing.T, member *gatewaytest.Gateway, name string) (sum float64) {
	families, err := member.Metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

func TestStreamSurvivesOwnerCrash(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 100)
	member := cluster.StartGateway(nil)
	client := newClient(t, member)
	response := client.createSession("a", 300)
	firstEvent := response.readEvent()
	cluster.CrashNodes(client.getStatus("a").Owner)
	expectEqualText(t, firstEvent+response.readBody(), joinEvents(predictEvents(t, testPrompt, 300)))
	pauseCount, eventCount := sumMetric(t, member, "tandem_gateway_pause_seconds"), sumMetric(t, member, "tandem_gateway_events_total")
	if pauseCount == 0 || eventCount != 301 {
		t.Errorf("metrics show %v pauses and %v events, expected a pause and 301 events", pauseCount, eventCount)
	}
}

func TestLostSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 100)
	client := newClient(t, cluster.StartGateway(nil))
	client.createSession("unused", 1).readBody()
	response := client.createSession("a", 100_000)
	cluster.CrashNodes("node-0", "node-1")

	response.expectErrorEvent("session_lost", false)
	expectEqualText(t, client.getStatus("a").State, "failed")
	client.sendRequest("GET /v1/sessions/a/events", "").expectRefusal(410, "session_lost")
	client.sendRequest("POST /v1/sessions/a/cancel", "").expectRefusal(410, "session_lost")
	client.createSession("a", 100_000).expectRefusal(410, "session_lost")
	client.startTurn("a", 1, 1).expectRefusal(410, "session_lost")
	client.sendRequest("DELETE /v1/sessions/a", "").expectStatus(204)
	expectNoSession(client, "a")
	client.createSession("b", 1).expectRefusal(503, "no_capacity")
	client.sendRequest("GET /readyz", "").expectStatus(503)

	gatewaytest.WaitUntil(t, "the sweeper fails the session that no client asks for", func() bool {
		results := make(chan wire.DirectoryResult, 1)
		cluster.Directory.Call(wire.DirectoryRequest{Key: "/unused"}, func(result wire.DirectoryResult) { results <- result })
		return (<-results).Record.Failure == wire.CodeSessionLost
	})
}

func TestDrainWaitsForStreams(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	member := gatewaytest.StartCluster(t, 2, 100).StartGateway(nil)
	client := newClient(t, member)
	response := client.createSession("a", 300)
	member.Drain()
	client.sendRequest("GET /readyz", "").expectStatus(503)
	client.sendRequest("GET /healthz", "").expectStatus(200)
	client.createSession("b", 1).expectRefusal(503, "gateway_draining")
	client.sendRequest("GET /v1/sessions/a/events", "").expectErrorEvent("gateway_draining", true)
	response.expectEvents(joinEvents(predictEvents(t, testPrompt, 300)))
	select {
	case <-member.Stopped:
	case <-time.After(gateway.DefaultDrainTimeout / 2):
		t.Fatal("the gateway did not stop after its last stream")
	}
	if refusalCount := sumMetric(t, member, "tandem_gateway_refusals_total"); refusalCount != 2 {
		t.Errorf("metrics show %v refusals, expected 2", refusalCount)
	}
}

func TestDrainTimeoutEndsStreamsResumably(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 2, 100)
	draining := cluster.StartGateway(func(config *gateway.Config) { config.DrainTimeout = 100 * time.Millisecond })
	other := newClient(t, cluster.StartGateway(nil))
	response := newClient(t, draining).createSession("a", 300)
	draining.Drain()
	received := response.expectErrorEvent("gateway_draining", true)
	lastEventID := strconv.Itoa(strings.Count(received, "\n\n"))
	remainder := other.withHeader("Last-Event-ID", lastEventID).sendRequest("GET /v1/sessions/a/events", "").readBody()
	expectEqualText(t, received+remainder, joinEvents(predictEvents(t, testPrompt, 300)))
}
