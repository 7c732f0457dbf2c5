package harness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/proxy"
)

const isolatedVariable = "FAULT_SUITE_ISOLATED"

// IsolateProcess restarts the program in its own network and mount namespaces,
// unless it already runs there. The topology Namespaces requires it: nothing
// touches the machine's network, and everything ends with the process.
func IsolateProcess() error {
	if os.Getenv(isolatedVariable) != "" {
		return runScript("mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up")
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{"unshare", "--net", "--mount"}, os.Args...), append(os.Environ(), isolatedVariable+"=1"))
}

func runScript(format string, arguments ...any) error {
	script := fmt.Sprintf(format, arguments...)
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, output)
	}
	return nil
}

// namespaceNetwork implements the topology Namespaces; only one may exist at a
// time. Each member has a namespace and a bridge port with its name. Its HTTP
// listeners stay on the loopback interface of that namespace.
type namespaceNetwork struct {
	config   Config
	manifest *cluster.Manifest
	// adminServers forward each admin address into its member's namespace.
	adminServers []*http.Server
}

func (n *namespaceNetwork) configureMember(manifest *cluster.Manifest, member *cluster.Member) error {
	if os.Getenv(isolatedVariable) == "" {
		return errors.New("the topology Namespaces requires IsolateProcess")
	}
	if n.manifest == nil {
		n.manifest = manifest
		n.assignAddresses()
		err := runScript(`ip link add bridge0 type bridge; ip address add 10.201.0.1/24 dev bridge0; ip link set bridge0 up
			nft 'add table bridge faults; add chain bridge faults cuts { type filter hook forward priority 0; }'`)
		if err != nil {
			return err
		}
	}
	host, _, _ := net.SplitHostPort(member.Address)
	// Without segmentation offload, the counters include every packet's headers.
	err := runScript(`ip netns add %[1]s; ip link add %[1]s type veth peer name eth0 netns %[1]s; ip link set %[1]s master bridge0 up
		ip -n %[1]s address add %[2]s/24 dev eth0; ip -n %[1]s link set eth0 gso_max_segs 1 up; ip -n %[1]s link set lo up`, member.Name, host)
	if err == nil && n.config.ShapeLinks && slices.Contains(manifest.Nodes, member) {
		shape := fmt.Sprintf("root tbf rate %.0fbit burst 64kb latency 100ms", n.config.LinkGbps*1e9)
		err = runScript("tc qdisc add dev %[1]s %[2]s; tc -n %[1]s qdisc add dev eth0 %[2]s", member.Name, shape)
	}
	if err != nil {
		return err
	}
	member.Command = append([]string{"ip", "netns", "exec", member.Name}, member.Command...)
	return n.forwardAdminAddress(member)
}

// assignAddresses moves the member-to-member and etcd addresses to the bridge.
func (n *namespaceNetwork) assignAddresses() {
	var replacements []string
	for index, member := range n.manifest.ListMembers() {
		for _, address := range []*string{&member.Address, &member.PeerAddress} {
			if _, port, err := net.SplitHostPort(*address); err == nil {
				assigned := fmt.Sprintf("10.201.0.%d:%s", index+2, port)
				replacements, *address = append(replacements, *address, assigned), assigned
			}
		}
	}
	replaceAll := func(values []string) {
		for index, value := range values {
			values[index] = strings.NewReplacer(replacements...).Replace(value)
		}
	}
	replaceAll(n.manifest.EtcdEndpoints)
	for _, member := range n.manifest.ListMembers() {
		replaceAll(member.Command)
	}
}

func (n *namespaceNetwork) forwardAdminAddress(member *cluster.Member) error {
	target, err := url.Parse(member.AdminURL)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", target.Host)
	if err != nil {
		return err
	}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return dialInNamespace(ctx, member.Name, address)
	}}
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, err error) {
		http.Error(writer, err.Error(), http.StatusBadGateway)
	}
	server := &http.Server{Handler: forwarder}
	n.adminServers = append(n.adminServers, server)
	go func() { _ = server.Serve(listener) }() // Returns at Close.
	return nil
}

func (n *namespaceNetwork) setRunning(*cluster.Member, bool) error { return nil }

func (n *namespaceNetwork) dialGateway(ctx context.Context, _, address string) (net.Conn, error) {
	index := slices.IndexFunc(n.manifest.Gateways, func(gateway *cluster.Member) bool { return strings.HasSuffix(gateway.URL, address) })
	return dialInNamespace(ctx, n.manifest.Gateways[index].Name, address)
}

// Cut drops the packets of paths at the bridge.
func (n *namespaceNetwork) Cut(paths ...proxy.Path) {
	formatMatch := func(selector, name string) string {
		switch name {
		case proxy.Any:
			return ""
		case proxy.Etcd:
			name = "coordinator-*"
		}
		return fmt.Sprintf("%s %q", selector, name)
	}
	var rules strings.Builder
	for _, path := range paths {
		fmt.Fprintf(&rules, "add rule bridge faults cuts %s %s drop; ", formatMatch("iifname", path.From), formatMatch("oifname", path.To))
	}
	n.applyRules(rules.String())
}

func (n *namespaceNetwork) Heal() { n.applyRules("flush chain bridge faults cuts") }

func (n *namespaceNetwork) applyRules(rules string) {
	if err := runScript("nft '%s'", rules); err != nil {
		panic(err) // configureMember has shown that nft works.
	}
}

func (n *namespaceNetwork) Close() {
	for _, server := range n.adminServers {
		server.Close()
	}
	if n.manifest == nil {
		return
	}
	// These fail only for what a failed start did not create.
	for _, member := range n.manifest.ListMembers() {
		_ = runScript("ip link delete %[1]s; ip netns delete %[1]s", member.Name)
	}
	_ = runScript("ip link delete bridge0; nft delete table bridge faults")
}
