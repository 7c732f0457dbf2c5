package acceptance

import (
	"fmt"
	"syscall"
	"testing"
	"time"
)

// newLongPromptWorkload sends a chat completion that may be refused, and ignores Retry-After.
func newLongPromptWorkload(apiKey string) workload {
	return func(w *worker) {
		v := w.cluster.newConversation(apiKey, generatePrompt(50000))
		v.appendMessage("user", "Hello")
		q := v.buildRequest("fake", 80)
		for w.ctx.Err() == nil {
			r := w.cluster.sendRequest(q)
			if r.Status == 200 {
				a := w.cluster.parseAnswer(r)
				expectEqual(w.cluster.t, "output tokens of "+a.sessionID, a.outputTokens, 80)
				w.cluster.expectUsage(q, usageRecord{Outcome: "length", InputTokens: a.inputTokens, CachedTokens: a.cachedTokens, OutputTokens: 80})
				return
			}
			w.sleepUpTo(2 * time.Second)
		}
	}
}

// TestOverloadWithLongPrompts offers several times the 64 slots, and crashes a node meanwhile.
// The streams that ran before must neither pause nor fail.
func TestOverloadWithLongPrompts(t *testing.T) {
	requireExclusiveRun(t)
	for _, factor := range []int{3, 10} {
		t.Run(fmt.Sprint("factor=", factor), func(t *testing.T) {
			c := startCluster(t, "--queue-timeout 0 --nodes 4 --gateways 2 --max-streams 16 --block-size 256 --prefill-rate 500000 --cache-timeout 1s")
			c.largeInputTimeout = time.Minute
			turns := c.startStreams(8, 700)
			stopLoad := c.startLoad(64*factor, []workload{newLongPromptWorkload("")})
			defer stopLoad()
			time.Sleep(6 * time.Second)
			c.sendSignal(syscall.SIGKILL, c.Nodes[0])
			time.Sleep(4 * time.Second)
			c.restartMembers(c.Nodes[0])
			for _, u := range turns {
				u.expectOutcome("length")
			}
			stopLoad()
			c.checkRecord("no_capacity")
			c.checkUsage()
		})
	}
}
