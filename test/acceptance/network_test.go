package acceptance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// networkFaultDuration is longer than a registration lasts.
const networkFaultDuration = 9 * time.Second

// networkFault starts a fault. It returns the members that a failover may replace
// or whose clients may have to reconnect, and the function that ends the fault.
type networkFault func(c *cluster) (affected []*member, undo func())

// newIsolation drops shares of the packets that the selected members send to all others, and receive from them.
func newIsolation(selectMembers func(*cluster) []*member, sentPercent, receivedPercent int) networkFault {
	return func(c *cluster) ([]*member, func()) {
		side := selectMembers(c)
		others := slices.DeleteFunc(c.listMembers(), func(m *member) bool { return slices.Contains(side, m) })
		if sentPercent > 0 {
			c.bridge.dropPackets(side, others, sentPercent)
		}
		if receivedPercent > 0 {
			c.bridge.dropPackets(others, side, receivedPercent)
		}
		return side, c.bridge.removeDropRules
	}
}

func newNodeSelector(name string) func(*cluster) []*member {
	return func(c *cluster) []*member { return c.findNodes(name) }
}

// newSideSelector selects a rack, the last gateway and etcd's leader.
func newSideSelector(rack string) func(*cluster) []*member {
	return func(c *cluster) []*member {
		return slices.Concat(c.findNodes(rack), selectLastGateway(c, nil), selectEtcdLeader(c, nil))
	}
}

// newPartialCut separates the node at index from the members whose names start with prefix.
func newPartialCut(index int, prefix string) networkFault {
	return func(c *cluster) ([]*member, func()) {
		node := c.Nodes[index : index+1]
		peers := slices.DeleteFunc(c.listMembers(), func(m *member) bool { return !strings.HasPrefix(m.Name, prefix) })
		c.bridge.dropPackets(node, peers, 100)
		c.bridge.dropPackets(peers, node, 100)
		if strings.HasPrefix(prefix, "node") { // Either end of a cut between nodes may be replaced.
			return slices.Concat(node, peers), c.bridge.removeDropRules
		}
		return node, c.bridge.removeDropRules
	}
}

func newUniformLoss(percent int) networkFault {
	return func(c *cluster) ([]*member, func()) {
		c.bridge.dropPackets(c.listMembers(), c.listMembers(), percent)
		return c.Nodes, c.bridge.removeDropRules
	}
}

func newThrottle(index int, rate string) networkFault {
	return func(c *cluster) ([]*member, func()) {
		return c.Nodes[index : index+1], c.bridge.throttleLink(c.Nodes[index], rate)
	}
}

// injectNetworkFault applies f at full protection.
func (c *cluster) injectNetworkFault(f networkFault) {
	c.waitForFullProtection()
	start := time.Now()
	affected, undo := f(c)
	for _, m := range affected {
		c.addOutage(&outage{Member: m.Name, Signal: "network", Start: start})
	}
	time.Sleep(networkFaultDuration)
	undo()
	c.waitForReadiness(affected...)
	time.Sleep(pauseLimit)
}

func requireNamespaces(t *testing.T) {
	if !*useNamespaces {
		t.Skip("needs -namespaces")
	}
	t.Parallel()
}

// The link, the streams of a node and their contexts are each a tenth of production or less.
const networkFlags = "--nodes 6 --racks 3 --gateways 2 --link-gbps 1 --cache-timeout 1s "

func runNetworkFaults(t *testing.T, faults []networkFault, workloads []workload) {
	t.Parallel()
	c := startBridgedCluster(t, "--queue-timeout 0 "+networkFlags)
	c.registerChecks("no_capacity", "directory_unavailable", "session_deleted")
	c.registerCauseCheck(false)
	stopLoad := c.startLoad(48, workloads)
	defer stopLoad()
	time.Sleep(pauseLimit)
	for _, f := range faults {
		c.injectNetworkFault(f)
	}
	stopLoad()
	c.waitForEmptyNodes()
}

func TestNetworkFaults(t *testing.T) {
	requireNamespaces(t)
	for name, faults := range map[string][]networkFault{
		"cutoffs": {
			newIsolation(newNodeSelector("node-0"), 100, 100), newIsolation(newNodeSelector("node-1"), 100, 0),
			newIsolation(newNodeSelector("node-2"), 0, 100), newIsolation(newNodeSelector("rack-0"), 100, 100),
		},
		"splits": {
			newIsolation(newSideSelector("rack-0"), 100, 100), newIsolation(newSideSelector("rack-1"), 100, 0), newIsolation(newSideSelector("rack-2"), 0, 100),
		},
		"partial_cuts": {newPartialCut(0, "node-1"), newPartialCut(2, "node"), newPartialCut(3, "gateway"), newPartialCut(4, "coordinator")},
		"packet_loss": {
			newIsolation(newNodeSelector("node-0"), 2, 2), newIsolation(newNodeSelector("node-1"), 10, 10),
			newIsolation(newNodeSelector("node-2"), 30, 30), newIsolation(newNodeSelector("node-3"), 0, 50), newIsolation(newNodeSelector("node-4"), 20, 0),
		},
		"packet_loss_everywhere": {newUniformLoss(1), newUniformLoss(3)},
		"throttles":              {newThrottle(0, "100mbit"), newThrottle(1, "20mbit"), newThrottle(2, "5mbit"), newThrottle(3, "1mbit")},
	} {
		t.Run(name, func(t *testing.T) {
			runNetworkFaults(t, faults, slices.Concat(mixedWorkloads[:6], []workload{runLongStream, runAgentSession}))
		})
	}
}

// TestRequestsOnFaultyLinks creates, continues and deletes sessions while one node's link is lossy or throttled.
func TestRequestsOnFaultyLinks(t *testing.T) {
	requireNamespaces(t)
	faultsByName := map[string][]networkFault{"throttles": {newThrottle(0, "10mbit"), newThrottle(1, "2mbit"), newThrottle(2, "500kbit"), newThrottle(3, "100kbit")}}
	for index, percent := range []int{10, 25, 40, 60, 80} {
		selectMembers := newNodeSelector(fmt.Sprint("node-", index))
		faultsByName["outbound_loss"] = append(faultsByName["outbound_loss"], newIsolation(selectMembers, percent, 0))
		faultsByName["inbound_loss"] = append(faultsByName["inbound_loss"], newIsolation(selectMembers, 0, percent))
	}
	for name, faults := range faultsByName {
		t.Run(name, func(t *testing.T) {
			runNetworkFaults(t, faults, []workload{runLongStream, runShortTurns, runDeleteAndReuse, runDuplicateRequests, runChatCompletion, runResponseChain})
		})
	}
}

// TestRandomSplits divides all members at random. Pauses and final errors are legal
// then, but a wrong event is not, and the healed cluster must work and be empty.
func TestRandomSplits(t *testing.T) {
	requireNamespaces(t)
	c := startBridgedCluster(t, networkFlags+"--block-size 1024")
	stopLoad := c.startLoad(60, []workload{runTurnsUntilFailure, runTurnsUntilFailure, runConversationUntilFailure})
	defer stopLoad()
	members, random := c.listMembers(), rand.New(rand.NewPCG(*randomSeed, 0))
	for range 12 {
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		_, undo := newIsolation(func(*cluster) []*member { return members[:len(members)/2] }, 100, 100*random.IntN(2))(c)
		time.Sleep(time.Duration(200+random.IntN(8000)) * time.Millisecond)
		undo()
		time.Sleep(time.Duration(500+random.IntN(3000)) * time.Millisecond)
	}
	c.waitForReadiness(members...)
	stopLoad()
	c.waitForAbandonedSessions()
	c.waitForEmptyNodes()
	c.newSession().runTurn("", 1)
	c.checkUsage()
}
