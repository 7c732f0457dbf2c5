package acceptance

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// replaceGateway starts a successor. It records no outage, so every exchange must succeed.
func (c *cluster) replaceGateway(gateway *member) {
	countTakeovers := func() int {
		content, err := os.ReadFile(gateway.Log)
		requireNoError(c.t, err)
		return strings.Count(string(content), "took over the port")
	}
	previousCount := countTakeovers()
	c.startMember(gateway)
	waitUntil(c.t, 30*time.Second, gateway.Name+" takes over", func() bool { return countTakeovers() > previousCount })
}

// TestRollingUpgrade rolls the nodes and gateways back to the last release and forward again, with
// a fault after each step.
func TestRollingUpgrade(t *testing.T) {
	if *releasePath == "" {
		t.Skip("needs -release")
	}
	requireLongRun(t)
	for name, listMembers := range map[string]func(*cluster) []*member{
		"nodes_first": func(c *cluster) []*member { return slices.Concat(c.Nodes, c.Gateways) },
		"interleaved": func(c *cluster) []*member { return slices.Concat(c.Gateways[:1], c.Nodes, c.Gateways[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCheckedCluster(t, "--nodes 5 --gateways 2 --block-size 256 --instant-prompts --cache-timeout 20s", "no_capacity", "session_deleted")
			stopLoad := c.startLoad(30, slices.Concat(mixedWorkloads, slices.Repeat([]workload{newAgentWorkload(false)}, 5)))
			defer stopLoad()
			for _, executable := range []string{*releasePath, *binaryPath} {
				for index, m := range listMembers(c) {
					m.Command[0] = executable
					c.waitForFullProtection()
					if slices.Contains(c.Gateways, m) {
						c.replaceGateway(m)
					} else {
						c.sendSignal(syscall.SIGTERM, m)
						c.restartMembers(m)
					}
					c.waitForFullProtection()
					victim, signal := c.Nodes[2*index%len(c.Nodes)], []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[index%2]
					c.sendSignal(signal, victim)
					time.Sleep(time.Second)
					c.undoSignal(signal, victim)
				}
				if executable == *binaryPath {
					v := c.newConversation("", generatePrompt(5000))
					v.sendMessage("first", 80)
					v.continueFromCache("next turn after the upgrade", 100, 1)
				}
			}
			stopLoad()
			c.waitForEmptyNodes()
		})
	}
}
