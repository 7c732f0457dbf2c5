package acceptance

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// forwardedFlags has enough gateways for forwarding, even with one of them down.
const forwardedFlags = "--cells 2 --nodes 8 --racks 4 --gateways 10 --block-size 256 --instant-prompts "

func (m *member) getGatewayMetric(name string) float64 {
	_, exposition := fetchURL(m.AdminURL + "/metrics")
	return sumSeries(strings.ReplaceAll(exposition, "tandem_gateway_", "tandem_node_"), name, "")
}

// selectBusiestForwarder fails the test if no gateway forwards. It spares gateway 0, as runResponseChain requires.
func selectBusiestForwarder(c *cluster, _ *rand.Rand) []*member {
	counts := map[*member]float64{}
	for _, sign := range []float64{-1, 1} {
		time.Sleep(300 * time.Millisecond)
		for _, gateway := range c.Gateways {
			counts[gateway] += sign * gateway.getGatewayMetric("forwarded_frames_total")
		}
	}
	busiest := slices.MaxFunc(c.Gateways[1:], func(a, b *member) int { return cmp.Compare(counts[a], counts[b]) })
	if counts[busiest] == 0 {
		c.t.Error("no gateway forwards a frame")
	}
	return []*member{busiest}
}

func selectForwarderAndNode(c *cluster, random *rand.Rand) []*member {
	return append(selectBusiestForwarder(c, random), selectNode(c, random)...)
}

// TestForwarderFaults relies on the checks that no connection to a healthy gateway breaks or pauses for 3 s.
func TestForwarderFaults(t *testing.T) {
	requireLongRun(t)
	scenario{flags: forwardedFlags + "--tls --api-keys KEYS", clientCount: 40, workloads: mixedWorkloads, faults: []fault{
		{selectBusiestForwarder, syscall.SIGKILL, time.Second},
		{selectBusiestForwarder, syscall.SIGSTOP, 7 * time.Second},
		{selectBusiestForwarder, syscall.SIGTERM, 0},
		{selectForwarderAndNode, syscall.SIGKILL, time.Second},
		{selectForwarderAndNode, syscall.SIGSTOP, 3500 * time.Millisecond},
	}}.runScenario(t)
}

func TestCacheAndKeysThroughForwarders(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, forwardedFlags)
	stopKeyedLoad := c.startLoad(16, []workload{runKeyedConversation})
	defer stopKeyedLoad()
	stopCachedLoad := c.startLoad(16, []workload{runCachedConversation})
	time.Sleep(4 * time.Second)
	stopCachedLoad()
	c.injectFaults([]fault{{selectBusiestForwarder, syscall.SIGKILL, time.Second}, {selectBusiestForwarder, syscall.SIGSTOP, 2 * time.Second}})
	stopKeyedLoad()
	c.checkUsage()
}

// TestForwardingBesideRelease rolls a node and two gateways back to the last release, and forward again.
// Forwarding continues at each step.
func TestForwardingBesideRelease(t *testing.T) {
	if *releasePath == "" {
		t.Skip("needs -release")
	}
	requireLongRun(t)
	c := startCheckedCluster(t, forwardedFlags+"--cache-timeout 1s", "no_capacity", "session_deleted")
	stopLoad := c.startLoad(30, mixedWorkloads)
	defer stopLoad()
	for _, step := range []struct {
		member                 *member
		executable             string
		expectedForwardedCells float64
	}{
		{c.Nodes[0], *releasePath, 2}, {c.Gateways[0], *releasePath, 2}, {c.Gateways[1], *releasePath, 2},
		{c.Gateways[1], *binaryPath, 2}, {c.Gateways[0], *binaryPath, 2}, {c.Nodes[0], *binaryPath, 2},
	} {
		step.member.Command[0] = step.executable
		c.waitForFullProtection()
		if slices.Contains(c.Gateways, step.member) {
			c.replaceGateway(step.member)
		} else {
			c.sendSignal(syscall.SIGTERM, step.member)
			c.restartMembers(step.member)
		}
		waitUntil(t, time.Minute, "the last gateway has the expected forwarders", func() bool {
			return c.Gateways[9].getGatewayMetric("forwarded_cells") == step.expectedForwardedCells
		})
	}
	stopLoad()
	c.waitForEmptyNodes()
}
