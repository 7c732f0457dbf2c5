package gateway_test

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

const backgroundRequest = `{"model":"fake","input":"Hello","max_output_tokens":16,"background":true}`

// proxiedCluster has one gateway, and a proxy in front of each member.
type proxiedCluster struct {
	*gatewaytest.Cluster
	network   *proxy.Network
	gateway   *gatewaytest.Gateway
	listeners []*proxy.Listener
}

func startProxiedCluster(t *testing.T, nodeCount int, options ...func(*gateway.Config)) *proxiedCluster {
	return startConfiguredProxiedCluster(t, nodeCount, func(*nodeconfig.Config) {}, options...)
}

func startConfiguredProxiedCluster(t *testing.T, nodeCount int, configureNode func(*nodeconfig.Config), options ...func(*gateway.Config)) *proxiedCluster {
	c := &proxiedCluster{network: proxy.NewNetwork(history.NewRecorder(gatewaytest.BlockSize, 0), gatewaytest.BlockSize)}
	var ports cluster.PortSet
	t.Cleanup(ports.ReleaseAll)
	t.Cleanup(c.network.Close)
	addProxy := func(member *wire.Member) {
		listener := c.network.AddMemberProxy(member.Name, ports.ReserveAddress(), member.Address)
		if err := listener.Accept(); err != nil {
			t.Fatal(err)
		}
		member.Address = listener.Address
		c.listeners = append(c.listeners, listener)
	}
	c.Cluster = gatewaytest.StartCluster(t, nodeCount, 20, configureNode, func(config *nodeconfig.Config) { addProxy(&config.Self) })
	c.gateway = c.StartGateway(func(config *gateway.Config) {
		addProxy(&config.Self)
		for _, configure := range options {
			configure(config)
		}
	})
	return c
}

// cutAtMessage cuts the result of getPath before the first message that matches is delivered. The
// channel then receives the path of that message.
func (c *proxiedCluster) cutAtMessage(matches func(wire.Message) bool, getPath func(proxy.Path) proxy.Path) <-chan proxy.Path {
	paths := make(chan proxy.Path, 1)
	c.network.SetInterceptor(func(packet proxy.Packet) bool {
		if packet.Message == nil || !matches(packet.Message.Body) {
			return false
		}
		c.network.Cut(getPath(packet.Path))
		paths <- packet.Path
		return true
	})
	return paths
}

func getSenderPaths(path proxy.Path) proxy.Path { return proxy.Path{From: path.From, To: proxy.Any} }

func isConfirmation(message wire.Message) bool {
	flow, isFlow := message.(*wire.Flow)
	return isFlow && flow.Action == wire.FlowConfirm
}

func TestTurnWithLostReplyGeneratesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startProxiedCluster(t, 2)
	isAcceptance := func(message wire.Message) bool {
		reply, isReply := message.(*wire.Reply)
		return isReply && reply.Turn.NeedsConfirmation
	}
	c.cutAtMessage(isAcceptance, func(path proxy.Path) proxy.Path { return proxy.Path{From: proxy.Any, To: path.To} })
	newClient(t, c.gateway).createSession("a", 5).expectStatus(503)
	other := newClient(t, c.StartGateway(nil))
	if body := other.sendRequest("GET /v1/sessions/a", "").readBody(); !strings.Contains(body, `"last_event_id":0`) {
		t.Errorf("the status is %s, expected no event", body)
	}
	other.createSession("a", 5).expectEvents(joinEvents(predictEvents(t, testPrompt, 5)))
}

func TestBackgroundResponseWaitsForItsClaim(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startProxiedCluster(t, 2)
	c.cutAtMessage(isConfirmation, getSenderPaths)
	newClient(t, c.gateway).sendRequest("POST /v1/responses", backgroundRequest).expectStatus(503)
	c.network.Heal()
	expectFinalBill(t, c.Cluster, 0, 0)
}

func TestTurnWithoutReaderSurvivesLostConfirmation(t *testing.T) {
	t.Parallel()
	c := startProxiedCluster(t, 3)
	paths := c.cutAtMessage(isConfirmation, getSenderPaths)
	client := newClient(t, c.gateway)
	client.createSession("a", 5).Body.Close()
	c.WaitForLog("client disconnected")
	c.CrashNodes((<-paths).To)
	c.network.Heal()
	gatewaytest.WaitUntil(t, "the turn has ended", func() bool { return client.getStatus("a").State == "idle" })
	client.sendRequest("GET /v1/sessions/a/events", "").expectEvents(joinEvents(predictEvents(t, testPrompt, 5)))
}
