package harness

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// loopbackNetwork implements the topologies Proxied and Direct.
type loopbackNetwork struct {
	*proxy.Network
	hasProxies bool
	ports      cluster.PortSet
	// listeners holds the proxies whose target is the member.
	listeners map[*cluster.Member][]*proxy.Listener
}

func newLoopbackNetwork(config Config, recorder *history.Recorder) *loopbackNetwork {
	return &loopbackNetwork{
		Network:    proxy.NewNetwork(recorder, config.BlockSize),
		hasProxies: config.Topology == Proxied,
		listeners:  map[*cluster.Member][]*proxy.Listener{},
	}
}

func (n *loopbackNetwork) configureMember(manifest *cluster.Manifest, member *cluster.Member) error {
	if !n.hasProxies {
		return nil
	}
	// Under a light load, each further thread only adds the cost of waking it.
	member.Command = append([]string{"env", fmt.Sprint("GOMAXPROCS=", min(2, (runtime.GOMAXPROCS(0)+1)/2))}, member.Command...)
	if slices.Contains(manifest.Coordinators, member) {
		return nil
	}
	var err error
	addListener := func(target *cluster.Member, listener *proxy.Listener) string {
		n.listeners[target] = append(n.listeners[target], listener)
		if err = cmp.Or(err, n.ports.Err()); err == nil {
			err = startAccepting(listener)
		}
		return listener.Address
	}
	member.SetFlag("advertise", addListener(member, n.AddMemberProxy(member.Name, n.ports.ReserveAddress(), member.Address)))
	var endpoints []string
	for _, coordinator := range manifest.Coordinators {
		endpoints = append(endpoints, addListener(coordinator, n.AddEtcdProxy(member.Name, n.ports.ReserveAddress(), coordinator.Address)))
	}
	member.SetFlag("etcd-endpoints", strings.Join(endpoints, ","))
	return err
}

// startAccepting retries, because a process that another cluster has forked holds
// a copy of every socket, including a closed listener's, until its exec.
func startAccepting(listener *proxy.Listener) error {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	return pollUntil(ctx, func(context.Context) error { return listener.Accept() })
}

func (n *loopbackNetwork) setRunning(member *cluster.Member, isRunning bool) error {
	for _, listener := range n.listeners[member] {
		if !isRunning {
			listener.Refuse()
		} else if err := startAccepting(listener); err != nil {
			return err
		}
	}
	return nil
}

func (n *loopbackNetwork) dialGateway(ctx context.Context, protocol, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, protocol, address)
}

func (n *loopbackNetwork) Close() {
	n.Network.Close()
	n.ports.ReleaseAll()
}
