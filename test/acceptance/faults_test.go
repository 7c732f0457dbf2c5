package acceptance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// fault sends signal to the selected members, and undoes it after duration.
type fault struct {
	selectMembers func(*cluster, *rand.Rand) []*member
	signal        syscall.Signal
	duration      time.Duration
}

func selectNode(c *cluster, random *rand.Rand) []*member {
	return []*member{c.Nodes[random.IntN(len(c.Nodes))]}
}

func selectRack(c *cluster, random *rand.Rand) []*member {
	return c.findNodes(selectNode(c, random)[0].Rack)
}

func selectLastGateway(c *cluster, _ *rand.Rand) []*member { return c.Gateways[len(c.Gateways)-1:] }

func selectEtcdLeader(c *cluster, _ *rand.Rand) (leaders []*member) {
	waitUntil(c.t, 10*time.Second, "etcd has one leader", func() bool {
		leaders = slices.DeleteFunc(slices.Clone(c.Coordinators), func(m *member) bool {
			_, exposition := fetchURL(m.AdminURL + "/metrics")
			return !strings.Contains(exposition, "\netcd_server_is_leader 1")
		})
		return len(leaders) == 1
	})
	return leaders
}

func selectRackAndEtcdLeader(c *cluster, random *rand.Rand) []*member {
	return append(selectEtcdLeader(c, random), selectRack(c, random)...)
}

var (
	nodeFaults = []fault{
		{selectNode, syscall.SIGKILL, time.Second},
		{selectNode, syscall.SIGSTOP, 3500 * time.Millisecond},
		{selectNode, syscall.SIGTERM, 0},
		{selectNode, syscall.SIGSTOP, 230 * time.Millisecond},
		{selectNode, syscall.SIGKILL, 0},
	}
	rackFaults = slices.Concat(nodeFaults, []fault{
		{selectRack, syscall.SIGKILL, 3500 * time.Millisecond},
		{selectRack, syscall.SIGSTOP, 7 * time.Second},
		{selectRack, syscall.SIGTERM, 0},
	})
	allFaults = slices.Concat(rackFaults, []fault{
		{selectLastGateway, syscall.SIGKILL, time.Second},
		{selectLastGateway, syscall.SIGSTOP, 7 * time.Second},
		{selectLastGateway, syscall.SIGTERM, 0},
		{selectEtcdLeader, syscall.SIGKILL, time.Second},
		{selectEtcdLeader, syscall.SIGSTOP, 7 * time.Second},
		{selectRackAndEtcdLeader, syscall.SIGKILL, 3500 * time.Millisecond},
		{selectRackAndEtcdLeader, syscall.SIGSTOP, 7 * time.Second},
	})
)

// waitForFullProtection fails the test if repair takes over 2 minutes, but waits
// longer so that the remaining faults are still checked.
func (c *cluster) waitForFullProtection() {
	time.Sleep(time.Second)
	start := time.Now()
	c.waitForZeroMetrics(4*time.Minute, "sessions_repairing")
	if duration := time.Since(start); duration > 2*time.Minute {
		c.t.Errorf("full protection after %v, expected at most 2m0s", duration.Round(time.Second))
	} else if duration > 30*time.Second {
		c.t.Logf("full protection after %v", duration.Round(time.Second))
	}
	if c.getNumericFlag("--racks", 0) != 1 {
		c.waitForZeroMetrics(2*time.Minute, "sessions_same_rack", "sessions_repairing")
	}
}

// injectFaults applies one fault at a time, each at full protection.
func (c *cluster) injectFaults(faults []fault) {
	random := rand.New(rand.NewPCG(*randomSeed, 0))
	for _, f := range faults {
		c.waitForFullProtection()
		members := f.selectMembers(c, random)
		c.sendSignal(f.signal, members...)
		time.Sleep(f.duration)
		c.undoSignal(f.signal, members...)
		time.Sleep(300 * time.Millisecond)
	}
}

type scenario struct {
	name, flags string
	clientCount int
	workloads   []workload
	faults      []fault
	warmup      time.Duration // Load without faults.
	// isPeak requires that all clients are admitted before the first fault.
	// With -namespaces, the link is then also measured on a bridge.
	isPeak bool
	// hasQueuedInputs lets a body of 64 KiB or more wait a minute for its status.
	hasQueuedInputs bool
	// isOverloaded reports a load near or above the slots, the memory, the link or the prefill rate.
	isOverloaded bool
	// queueTimeout is the --queue-timeout. 0 selects its default, or with isOverloaded a refusal without delay.
	queueTimeout time.Duration
	// extraCodes are error codes that the workloads provoke and check themselves.
	extraCodes []string
	// gapLimit, unless 0, replaces pauseLimit between two tokens.
	gapLimit time.Duration
}

func (s scenario) runScenario(t *testing.T) {
	start := startCluster
	if *useNamespaces && s.isPeak {
		start = startBridgedCluster
	}
	if s.queueTimeout == 0 && !s.isOverloaded {
		s.queueTimeout = defaultQueueTimeout
	}
	c := start(t, fmt.Sprint("--cache-timeout 1s --queue-timeout ", s.queueTimeout, " ")+strings.Replace(s.flags, "KEYS", writeKeyFile(t), 1))
	c.gapLimit, c.queueTimeout = s.gapLimit, s.queueTimeout
	if s.hasQueuedInputs {
		c.largeInputTimeout = time.Minute
	}
	// Each workload checks that the last three occur only where it expects them.
	allowedCodes := []string{"no_capacity", "quota_exceeded", "not_found", "conflict", "session_deleted"}
	if len(c.Coordinators) > 1 {
		allowedCodes = append(allowedCodes, "directory_unavailable")
	}
	c.registerChecks(append(allowedCodes, s.extraCodes...)...)
	c.registerCauseCheck(s.isOverloaded)
	stopLoad := c.startLoad(s.clientCount, s.workloads)
	defer stopLoad()
	if s.isPeak {
		waitUntil(t, time.Minute, "all streams are admitted", func() bool {
			time.Sleep(time.Second)
			return int(sumSeries(c.scrapeNodes(), "sessions_generating", "")) >= s.clientCount
		})
		time.Sleep(15 * time.Second)
	}
	time.Sleep(s.warmup)
	c.injectFaults(s.faults)
	stopLoad()
	c.waitForEmptyNodes()
}

func TestSingleFaults(t *testing.T) {
	t.Parallel()
	faults := append(slices.Clone(nodeFaults[:3]), fault{selectLastGateway, syscall.SIGKILL, 0})
	scenario{flags: "--gateways 2 --block-size 1024", clientCount: 20, workloads: mixedWorkloads, faults: faults}.runScenario(t)
}

func TestConfigurations(t *testing.T) {
	requireLongRun(t)
	const large = "--nodes 8 --racks 4 --gateways 3 --coordinators 3 --block-size 4096 --drain-timeout 10s"
	const scaled = "--nodes 8 --racks 4 --block-size 4096 --link-gbps 0.625 --instant-prompts"
	shortInputs := mixedWorkloads[:6]
	for _, s := range []scenario{
		{name: "one_buddy", flags: large, clientCount: 150, workloads: mixedWorkloads, faults: allFaults},
		{name: "two_buddies", flags: large + " --buddies 2", clientCount: 150, workloads: mixedWorkloads, faults: allFaults},
		{name: "tls_and_tenants", flags: large + " --tls --api-keys KEYS", clientCount: 100, workloads: mixedWorkloads, faults: allFaults},
		{name: "defaults", flags: "", clientCount: 60, workloads: mixedWorkloads, faults: rackFaults},
		{name: "three_nodes", flags: "--nodes 3", clientCount: 30, workloads: mixedWorkloads, faults: rackFaults},
		{name: "four_nodes_two_buddies", flags: "--buddies 2", clientCount: 30, workloads: mixedWorkloads, faults: rackFaults},
		{name: "one_rack", flags: "--racks 1", clientCount: 30, workloads: mixedWorkloads, faults: nodeFaults},
		{name: "two_racks", flags: "--racks 2", clientCount: 30, workloads: mixedWorkloads, faults: rackFaults},
		{name: "three_nodes_two_racks", flags: "--nodes 3 --racks 2", clientCount: 30, workloads: mixedWorkloads, faults: nodeFaults},
		{name: "unpaced", flags: "--token-rate 0", clientCount: 10, workloads: mixedWorkloads, faults: nodeFaults},
		{name: "unpaced_smallest_blocks", flags: "--token-rate 0 --block-size 16", clientCount: 10, workloads: mixedWorkloads, faults: nodeFaults},
		{name: "large_blocks", flags: "--block-size 1048576", clientCount: 18, workloads: shortInputs, faults: nodeFaults},
		{name: "small_memory", flags: "--memory 64MiB", clientCount: 18, workloads: shortInputs, faults: nodeFaults, isOverloaded: true},
		{name: "few_streams", flags: "--max-streams 4", clientCount: 12, workloads: shortInputs[1:], faults: nodeFaults, isOverloaded: true},
		{name: "slow_link", flags: "--link-gbps 0.2", clientCount: 18, workloads: shortInputs, faults: nodeFaults, isOverloaded: true},
		{name: "slow_prefill", flags: "--prefill-rate 300", clientCount: 18, workloads: shortInputs, faults: nodeFaults},
		{name: "three_nodes_two_buddies", flags: "--nodes 3 --buddies 2", clientCount: 30, workloads: mixedWorkloads, faults: nodeFaults},
		{name: "two_racks_two_buddies", flags: "--nodes 6 --racks 2 --buddies 2", clientCount: 30, workloads: mixedWorkloads, faults: rackFaults},
		{name: "queue", flags: "--gateways 2 --max-streams 4", clientCount: 24, workloads: shortInputs[1:], faults: nodeFaults, isOverloaded: true, queueTimeout: 20 * time.Second},
		{name: "queue_without_buddies", flags: "--nodes 3 --buddies 2", clientCount: 10, workloads: shortInputs, faults: nodeFaults[:2], isOverloaded: true, queueTimeout: 20 * time.Second},
		{name: "two_streams", flags: "--max-streams 2", clientCount: 5, workloads: shortInputs[1:], faults: nodeFaults, isOverloaded: true},
		{name: "narrow_scatter", flags: "--nodes 8 --racks 4 --scatter-width 1", clientCount: 30, workloads: mixedWorkloads, faults: rackFaults},
		{name: "large_blocks_slow_link", flags: "--block-size 1048576 --link-gbps 1", clientCount: 6, workloads: shortInputs, faults: nodeFaults, isOverloaded: true},
		{name: "smallest_blocks_slow_link", flags: "--block-size 16 --link-gbps 0.04", clientCount: 30, workloads: mixedWorkloads, faults: nodeFaults},
		{name: "prompts_saturate_link", flags: "--block-size 4096 --link-gbps 0.1 --instant-prompts", clientCount: 100, workloads: mixedWorkloads, faults: nodeFaults, isOverloaded: true},
		{name: "agents", flags: scaled, clientCount: 800, workloads: []workload{runAgentSession}, faults: nodeFaults[:3], isOverloaded: true},
		{name: "agents_two_buddies", flags: scaled + " --buddies 2", clientCount: 400, workloads: []workload{runAgentSession}, faults: nodeFaults[:3], isOverloaded: true},
		{name: "drain_on_busy_link", flags: "--link-gbps 0.6", clientCount: 80, workloads: []workload{newEmptyPromptWorkload(10000)}, faults: nodeFaults[2:3], isPeak: true, isOverloaded: true},
		{name: "unpaced_large_blocks", flags: "--token-rate 0 --block-size 1048576 --link-gbps 2", clientCount: 200, workloads: []workload{newEmptyPromptWorkload(100)}, faults: nodeFaults[:2], isOverloaded: true},
		{name: "hold_until_copied", flags: "--hold-until-copied", clientCount: 30, workloads: shortInputs, faults: nodeFaults},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.runScenario(t)
		})
	}
}

// TestDrainWithoutEtcd expects a planned move whose swap is unresolved to stop no stream.
func TestDrainWithoutEtcd(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--block-size 1024")
	turns := c.startConcurrentTurns(40, 1000, 4000)
	for _, node := range c.Nodes[:3] {
		c.waitForFullProtection()
		c.sendSignal(syscall.SIGSTOP, c.Coordinators...)
		c.sendSignal(syscall.SIGTERM, node)
		time.Sleep(4500 * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, c.Coordinators...)
		c.restartMembers(node)
	}
	c.deleteSessions(turns)
}

// TestSlowNode lets a node run for only 2 ms in every 100 ms, which is too often for a
// suspicion. It must hand over its sessions.
func TestSlowNode(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--nodes 6 --block-size 1024")
	turns := c.startConcurrentTurns(60, 1000, 4000)
	for range 150 {
		c.sendSignal(syscall.SIGSTOP, c.Nodes[0])
		time.Sleep(98 * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, c.Nodes[0])
		time.Sleep(2 * time.Millisecond)
	}
	expectEqual(t, "sessions of the slow node", c.Nodes[0].getMetric("sessions_owned")+c.Nodes[0].getMetric("sessions_backed"), 0)
	c.deleteSessions(turns)
}
