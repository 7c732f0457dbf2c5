package acceptance

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// partition reports whether bytes from sender to receiver are held back.
type partition func(sender, receiver *member) bool

// network is a set of TCP proxies, one in front of each member.
type network struct {
	cluster   *cluster
	partition atomic.Pointer[partition]
	// unidentifiedCount counts the connections whose dialer is not known yet. Any
	// partition would hold their bytes back, even between healthy members.
	unidentifiedCount atomic.Int64
}

// findDialer returns the member whose process has the other end of connection, or nil if it has closed that end.
func (n *network) findDialer(connection net.Conn) *member {
	socket, err := findPeerSocket(connection)
	if err != nil {
		return nil
	}
	for _, m := range slices.Concat(n.cluster.Nodes, n.cluster.Gateways) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.cluster.getPID(m)))
		for _, path := range paths {
			if target, _ := os.Readlink(path); target == socket {
				return m
			}
		}
	}
	return nil
}

func (n *network) forwardConnection(inbound net.Conn, listener *member) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", listener.Address)
	if err != nil {
		return
	}
	defer outbound.Close()
	var dialer *member
	isIdentified := make(chan struct{})
	n.unidentifiedCount.Add(1)
	go func() {
		defer n.unidentifiedCount.Add(-1)
		defer close(isIdentified)
		dialer = n.findDialer(inbound)
	}()
	isBlocked := func(isFromDialer bool) bool {
		p := n.partition.Load()
		if p == nil {
			return false
		}
		<-isIdentified
		return dialer != nil && (isFromDialer && (*p)(dialer, listener) || !isFromDialer && (*p)(listener, dialer))
	}
	copyBytes := func(destination, source net.Conn) {
		defer destination.Close()
		for buffer := make([]byte, 32<<10); ; {
			count, readError := source.Read(buffer)
			for isBlocked(source == inbound) {
				time.Sleep(pollInterval)
			}
			if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
				return
			}
		}
	}
	go copyBytes(inbound, outbound)
	copyBytes(outbound, inbound)
}

// startProxy returns the address of a new proxy for m.
func (n *network) startProxy(m *member) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(n.cluster.t, err)
	n.cluster.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(connection, m)
		}
	}()
	return listener.Addr().String()
}

// startNetwork restarts the nodes and gateways of c behind proxies.
func startNetwork(c *cluster) *network {
	n, members := &network{cluster: c}, slices.Concat(c.Nodes, c.Gateways)
	c.sendSignal(syscall.SIGKILL, members...)
	c.waitForExit(pauseLimit, members...)
	etcdFlag := "--etcd-endpoints=" + n.startProxy(c.Coordinators[0])
	for _, m := range members {
		m.Command = slices.DeleteFunc(m.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd-endpoints") })
		m.Command = append(m.Command, etcdFlag, "--advertise="+n.startProxy(m))
	}
	c.restartMembers(members...)
	return n
}

// newPartition blocks both directions between two sets of members.
func newPartition(first, second []*member) partition {
	return func(sender, receiver *member) bool {
		return slices.Contains(first, sender) && slices.Contains(second, receiver) || slices.Contains(second, sender) && slices.Contains(first, receiver)
	}
}

// TestPartitions applies one cut at a time, for longer than a registration lasts.
func TestPartitions(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	requireLongRun(t)
	for name, buildPartitions := range map[string]func(c *cluster) []partition{
		"complete": func(c *cluster) []partition {
			all, rack := slices.Concat(c.Nodes, c.Gateways, c.Coordinators), c.findNodes("rack-1")
			return []partition{
				newPartition(c.Nodes[:1], all),
				func(sender, receiver *member) bool {
					return slices.Contains(rack, sender) != slices.Contains(rack, receiver)
				},
				func(sender, _ *member) bool { return sender == c.Nodes[2] },
				func(_, receiver *member) bool { return receiver == c.Nodes[3] },
			}
		},
		"partial": func(c *cluster) []partition {
			return []partition{
				newPartition(c.Nodes[:1], c.Nodes[1:2]),
				newPartition(c.Nodes[2:3], c.Nodes),
				newPartition(c.Nodes[3:4], c.Gateways),
				newPartition(c.Nodes[4:5], c.Coordinators),
				newPartition(c.Gateways[1:], c.Coordinators),
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--queue-timeout 0 --nodes 6 --racks 3 --gateways 2 --block-size 1024")
			n := startNetwork(c)
			stopMonitor := c.startMonitor()
			defer func() { c.checkLinkBudget("metrics", stopMonitor()) }()
			defer c.checkRecord("no_capacity", "directory_unavailable", "not_found", "session_deleted")
			stopLoad := c.startLoad(36, mixedWorkloads[:6])
			defer stopLoad()
			for index, p := range buildPartitions(c) {
				c.waitForFullProtection()
				waitUntil(t, time.Minute, "all dialers are identified", func() bool { return n.unidentifiedCount.Load() == 0 })
				outageName := fmt.Sprint("partition-", index)
				c.beginOutage(outageName, "")
				n.partition.Store(&p)
				time.Sleep(6500 * time.Millisecond)
				n.partition.Store(nil)
				c.endOutage(outageName)
			}
			if sumSeries(c.scrapeNodes(), "failovers_total", "silent") == 0 {
				t.Error("the partitions caused no failover")
			}
			stopLoad()
			c.waitForEmptyNodes()
		})
	}
}
