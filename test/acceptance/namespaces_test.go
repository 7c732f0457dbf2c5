package acceptance

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const (
	namespaceVariable  = "ACCEPTANCE_IN_NAMESPACE"
	ethernetHeaderSize = 14
	tcpIPHeaderSize    = 52
	packetSize         = 1500
)

var (
	useNamespaces  = flag.Bool("namespaces", false, "run members in network namespaces; needs Linux, root, unshare, ip, tc and nft")
	bridgeCounter  atomic.Int64
	counterPattern = regexp.MustCompile(`counter (\S+) \{\s*packets (\d+) bytes (\d+)`)
	tlsDirectory   string
)

// enterNamespace replaces this process by one in private network and mount namespaces,
// so that no test changes the machine's network.
func enterNamespace() {
	if os.Getenv(namespaceVariable) != "" {
		return
	}
	const script = `ip link set lo up && mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns && exec "$@"`
	arguments := slices.Concat([]string{"env", namespaceVariable + "=1", "unshare", "--net", "--mount", "sh", "-c", script, "sh"}, os.Args)
	log.Panic(syscall.Exec("/usr/bin/env", arguments, os.Environ()))
}

// createCertificates fills tlsDirectory, and makes fetchURL trust it.
func createCertificates(directory string) {
	tlsDirectory = directory
	if output, err := exec.Command(*binaryPath, "certs", "--dir", directory).CombinedOutput(); err != nil {
		log.Panicf("tandem certs: %v\n%s", err, output)
	}
	authority, err := os.ReadFile(filepath.Join(directory, "ca.pem"))
	if err != nil {
		log.Panic(err)
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "member.pem"), filepath.Join(directory, "member-key.pem"))
	if err != nil {
		log.Panic(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool(), ServerName: "tandem-member"}
	config.RootCAs.AppendCertsFromPEM(authority)
	adminClient.Transport = &http.Transport{TLSClientConfig: config}
}

// bridge connects the members' namespaces. Its rules apply to packets between
// members, and not to those of the test's clients.
type bridge struct {
	cluster      *cluster
	name, subnet string
}

func (b *bridge) runScript(format string, arguments ...any) string {
	script := fmt.Sprintf(format, arguments...)
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		b.cluster.t.Errorf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

// getNamespace returns the name of m's namespace and of its port on the bridge.
func (b *bridge) getNamespace(m *member) string {
	return b.name + "p" + strings.TrimPrefix(m.Address, b.subnet)
}

// addMember creates a namespace. Up to 1 Gbit/s it turns segmentation offload off, so
// that the bridge counts and drops real packets. Above that, this takes too much CPU.
func (b *bridge) addMember(kind string, index, firstHost int) *member {
	m := &member{Name: fmt.Sprint(kind, "-", index), Address: fmt.Sprint(b.subnet, firstHost+index)}
	m.AdminURL, m.Log = "https://"+m.Address+":7001", filepath.Join(b.cluster.directory, m.Name+".log")
	segmentCount := 1
	if b.cluster.getNumericFlag("--link-gbps", 10) > 1 {
		segmentCount = 64
	}
	b.runScript(`ip netns add %[1]s
		ip link add %[1]s master %[2]s up type veth peer name eth0 netns %[1]s
		ip -n %[1]s address add %[3]s/24 dev eth0
		ip -n %[1]s link set eth0 gso_max_segs %[4]d up
		ip -n %[1]s link set lo up`, b.getNamespace(m), b.name, m.Address, segmentCount)
	m.Command = []string{"ip", "netns", "exec", b.getNamespace(m), *binaryPath, kind,
		"--name=" + m.Name, "--listen=" + m.Address + ":7000", "--admin-listen=" + m.Address + ":7001", "--tls-dir=" + tlsDirectory}
	return m
}

// startBridgedCluster starts three coordinators and each other member in its own namespace.
// It passes all flags but --nodes, --racks and --gateways to the nodes.
func startBridgedCluster(t *testing.T, flags string) *cluster {
	c, number := newCluster(t, flags), bridgeCounter.Add(1)
	b := &bridge{cluster: c, name: fmt.Sprint("br", number), subnet: fmt.Sprintf("10.0.%d.", number)}
	c.bridge, c.defaultAPIKey = b, minorKey
	b.runScript(`ip link add %[1]s address 02:00:00:00:00:01 up type bridge
		ip address add %[2]s1/24 dev %[1]s
		nft 'add table bridge %[1]s; add chain bridge %[1]s counters { type filter hook forward priority 0; }'
		nft 'add chain bridge %[1]s faults { type filter hook forward priority 1; }'`, b.name, b.subnet)
	var endpoints, peers []string
	for index := range 3 {
		m := b.addMember("coordinator", index, 10)
		endpoints, peers = append(endpoints, m.Address+":7000"), append(peers, m.Name+"="+m.Address+":2380")
		c.Coordinators = append(c.Coordinators, m)
	}
	for _, m := range c.Coordinators {
		m.Command = append(m.Command, "--peer-listen="+m.Address+":2380", "--data-dir="+filepath.Join(c.directory, m.Name), "--initial-cluster="+strings.Join(peers, ","))
	}
	etcdFlag := "--etcd-endpoints=" + strings.Join(endpoints, ",")
	for index := range int(c.getNumericFlag("--gateways", 1)) {
		m := b.addMember("gateway", index, 20)
		m.URL = "http://" + m.Address + ":8080"
		m.Command = append(m.Command, etcdFlag, "--http-listen="+m.Address+":8080", "--api-keys="+writeKeyFile(t))
		c.Gateways = append(c.Gateways, m)
	}
	nodeFlags := strings.Fields(regexp.MustCompile(`--(nodes|racks|gateways) \d+`).ReplaceAllString(flags, ""))
	nodeCount := c.getNumericFlag("--nodes", 4)
	for index := range int(nodeCount) {
		m := b.addMember("node", index, 128)
		m.Rack = fmt.Sprint("rack-", index%int(c.getNumericFlag("--racks", nodeCount)))
		m.Command = slices.Concat(m.Command, []string{etcdFlag, "--rack=" + m.Rack}, nodeFlags)
		b.runScript(`nft 'add counter bridge %[1]s sent-%[2]s; add counter bridge %[1]s received-%[2]s
			add rule bridge %[1]s counters ip saddr %[3]s ip daddr %[4]s128/25 counter name sent-%[2]s
			add rule bridge %[1]s counters ip daddr %[3]s ip saddr %[4]s128/25 counter name received-%[2]s'`, b.name, m.Name, m.Address, b.subnet)
		c.Nodes = append(c.Nodes, m)
	}
	for _, m := range c.listMembers() {
		c.startMember(m)
	}
	t.Cleanup(func() {
		c.saveDiagnostics()
		for _, m := range c.listMembers() {
			_ = m.process.Kill() // A failed test may leave a member that has exited.
		}
		c.waitForExit(time.Minute, c.listMembers()...)
	})
	c.waitForReadiness(c.listMembers()...)
	return c
}

// startMonitor samples the Ethernet bytes between nodes until the returned function is called.
func (b *bridge) startMonitor() (stopMonitor func() [][]sample) {
	ctx, cancel := context.WithCancel(context.Background())
	samples := make([][]sample, len(b.cluster.Nodes))
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(sampleInterval / 3) {
			start := time.Now()
			listing := b.runScript("exec nft list counters table bridge %s", b.name)
			end, byteCounts := time.Now(), map[string]float64{}
			for _, match := range counterPattern.FindAllStringSubmatch(listing, -1) {
				packetCount, _ := strconv.ParseFloat(match[2], 64)
				byteCount, _ := strconv.ParseFloat(match[3], 64)
				mergedCount := max(0, byteCount/packetSize-packetCount) // Packets that offload has hidden.
				byteCounts[match[1]] = byteCount + ethernetHeaderSize*packetCount + (ethernetHeaderSize+tcpIPHeaderSize)*mergedCount
			}
			expectEqual(b.cluster.t, "counter count", len(byteCounts), 2*len(samples))
			for index, node := range b.cluster.Nodes {
				samples[index] = append(samples[index], sample{start: start, end: end, sent: byteCounts["sent-"+node.Name], received: byteCounts["received-"+node.Name]})
			}
		}
	})
	return func() [][]sample { cancel(); group.Wait(); return samples }
}

func joinAddresses(members []*member) string {
	var addresses []string
	for _, m := range members {
		addresses = append(addresses, m.Address)
	}
	return strings.Join(addresses, ",")
}

// dropPackets drops percent of the packets from senders to receivers.
func (b *bridge) dropPackets(senders, receivers []*member, percent int) {
	b.runScript("nft 'add rule bridge %s faults ip saddr {%s} ip daddr {%s} numgen random mod 100 <= %d counter drop'", b.name, joinAddresses(senders), joinAddresses(receivers), percent-1)
}

// removeDropRules fails the test if the rules had no effect.
func (b *bridge) removeDropRules() {
	listing := b.runScript("nft list chain bridge %[1]s faults; nft flush chain bridge %[1]s faults", b.name)
	expectEqual(b.cluster.t, "presence of dropped packets", regexp.MustCompile(`packets [1-9]`).MatchString(listing), true)
}

// throttleLink limits both directions of m's link until the returned function is called.
func (b *bridge) throttleLink(m *member, rate string) (undo func()) {
	b.runScript("tc qdisc add dev %[1]s root %[2]s; tc -n %[1]s qdisc add dev eth0 root %[2]s", b.getNamespace(m), "tbf burst 32kb latency 50ms rate "+rate)
	return func() {
		b.runScript("tc qdisc del dev %[1]s root; tc -n %[1]s qdisc del dev eth0 root", b.getNamespace(m))
	}
}
