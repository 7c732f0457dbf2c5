package acceptance

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// TestBurstIsQueued sends over three times the turns that fit, in all tiers, and crashes a node while most of them wait.
func TestBurstIsQueued(t *testing.T) {
	requireLongRun(t)
	for name, test := range map[string]struct {
		flags            string
		releaseNodeCount int
	}{
		"forwarders": {flags: forwardedFlags},
		"release":    {flags: "--nodes 4 --gateways 2 --block-size 256", releaseNodeCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			if test.releaseNodeCount > 0 && *releasePath == "" {
				t.Skip("needs -release")
			}
			t.Parallel()
			const slotCount = 6
			c := startCheckedCluster(t, test.flags+" --max-streams 6 --queue-timeout 1m")
			c.queueTimeout, c.gapLimit = time.Minute, time.Minute // A flex turn may be paused.
			for _, node := range c.Nodes[:test.releaseNodeCount] {
				node.Command[0] = *releasePath
				c.sendSignal(syscall.SIGTERM, node)
				c.restartMembers(node)
			}
			var group sync.WaitGroup
			for index := range 3 * slotCount * len(c.Nodes) {
				u := c.newSession().newTurn(generatePrompt(100), 40)
				tier := []string{"flex", "default", "priority"}[index/(slotCount*len(c.Nodes))]
				u.request.body = strings.Replace(u.request.body, "{", `{"service_tier":"`+tier+`",`, 1)
				group.Go(func() {
					u.startStream()
					u.expectOutcome("length")
				})
				time.Sleep(5 * time.Millisecond)
			}
			c.sendSignal(syscall.SIGKILL, c.Nodes[0])
			group.Wait()
			waitCount := 0.0
			for _, gateway := range c.Gateways {
				waitCount += gateway.getGatewayMetric("queue_wait_seconds_count")
			}
			expectEqual(t, "some turns have waited", waitCount > 0, true)
		})
	}
}
