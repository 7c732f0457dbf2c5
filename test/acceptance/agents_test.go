package acceptance

import (
	"math"
	"sync"
	"syscall"
	"testing"
	"time"
)

// cacheSlackTokens is the permitted lag of a buddy's blocks, plus two partial blocks.
const cacheSlackTokens = 256 + 32

var systemPrompts = []string{generatePrompt(10000), generatePrompt(15000), generatePrompt(20000)}

func (c *cluster) reportCacheError(description string, a answer, knownTokens int) {
	now := time.Now()
	c.t.Errorf("%s: %s in session %s has %d cached of %d input tokens, expected %d; host stall: %v",
		now.Format(time.StampMilli), description, a.sessionID, a.cachedTokens, a.inputTokens, knownTokens, hostStalls.findLongest(now.Add(-pauseLimit), now))
}

func (c *cluster) newConversation(apiKey, systemPrompt string) *conversation {
	number := sessionCounter.Add(1)
	return &conversation{cluster: c, path: conversationPaths[number%3], apiKey: apiKey, seed: number, history: []message{{"system", systemPrompt}}}
}

// newAgentWorkload grows a history to about 80,000 tokens in 33 turns, with heavy-tailed
// think times, regenerations, edits and concurrent branches.
func newAgentWorkload(isCacheExpected bool) workload {
	return func(w *worker) {
		sendInput := func(v *conversation, kind string, inputTokens, maxTokens int) {
			if isCacheExpected {
				v.continueFromCache(kind, inputTokens, maxTokens)
			} else {
				v.sendMessage(generatePrompt(inputTokens), maxTokens)
			}
		}
		v := w.cluster.newConversation(w.apiKey, systemPrompts[w.random.IntN(len(systemPrompts))])
		v.sendMessage(generatePrompt(500), 20)
		for index := 0; index < 33 && w.ctx.Err() == nil; index++ {
			inputTokens, maxTokens := 200+w.random.IntN(4000), 5+w.random.IntN(60)
			switch w.random.IntN(20) {
			case 0:
				a := v.sendMessage(v.removeTurns(1), maxTokens)
				if isCacheExpected && a.cachedTokens < a.inputTokens-cacheSlackTokens {
					w.cluster.reportCacheError("regeneration on "+v.path, a, a.inputTokens)
				}
			case 1:
				v.removeTurns(min(2, len(v.history)/2))
				sendInput(v, "edit", inputTokens, maxTokens)
			case 2:
				branch := *v
				var group sync.WaitGroup
				group.Go(func() { sendInput(&branch, "branch", inputTokens, maxTokens) })
				sendInput(v, "branch", inputTokens, maxTokens)
				group.Wait()
			default:
				sendInput(v, "next turn", inputTokens, maxTokens)
			}
			w.sleepUpTo(time.Duration(min(20, 0.2*math.Exp(1.5*w.random.NormFloat64()))*float64(time.Second)) + 1)
		}
	}
}

func TestAgents(t *testing.T) {
	requireLongRun(t)
	const flags = "--nodes 8 --racks 4 --gateways 3 --api-keys KEYS --cache-timeout 30s --block-size 1024 "
	for _, s := range []scenario{
		{name: "no_faults", flags: flags, clientCount: 40, workloads: []workload{newAgentWorkload(true)}, warmup: 40 * time.Second},
		{name: "one_buddy", flags: flags, clientCount: 40, workloads: []workload{newAgentWorkload(true)}, warmup: 15 * time.Second, faults: rackFaults},
		{name: "two_buddies", flags: flags + "--buddies 2", clientCount: 40, workloads: []workload{newAgentWorkload(true)}, warmup: 15 * time.Second, faults: rackFaults},
		{name: "full_memory", flags: flags + "--memory 48MiB", clientCount: 24, workloads: []workload{newAgentWorkload(false)}, warmup: 30 * time.Second, faults: rackFaults, isOverloaded: true},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.runScenario(t)
		})
	}
}

// TestPrefixCost compares cached_tokens with the nodes' work, and expects no new
// session for a next turn and no sharing between tenants.
func TestPrefixCost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes 3 --gateways 2 --block-size 1024 --instant-prompts --api-keys "+writeKeyFile(t))
	var uncachedTokens, outputTokens int
	for _, path := range conversationPaths {
		v := c.newConversation(dominantKey, generatePrompt(4000))
		v.path = path
		answers := []answer{v.sendMessage("first", 2)}
		for range 4 {
			answers = append(answers, v.continueFromCache("next turn", 500, 2))
		}
		for _, a := range answers {
			expectEqual(t, "session of a next turn on "+path, a.sessionID, answers[0].sessionID)
		}
		v.apiKey = minorKey
		other := v.sendMessage("last", 2)
		expectEqual(t, "cached tokens of another tenant", other.cachedTokens, 0)
		for _, a := range append(answers, other) {
			uncachedTokens += a.inputTokens - a.cachedTokens
			outputTokens += a.outputTokens
		}
	}
	exposition := c.scrapeNodes()
	expectEqual(t, "prefilled tokens", int(sumSeries(exposition, "tokens_prefilled_total", "")), uncachedTokens)
	if sentCount, limit := int(sumSeries(exposition, "blocks_sent_total", "")), 2*(uncachedTokens+outputTokens)/16; sentCount > limit {
		t.Errorf("%d blocks were sent, expected at most %d for a buddy and a standby", sentCount, limit)
	}
	c.checkUsage()
}

// TestBranches starts 24 branches of one history at once, and loses its owner while they stream.
func TestBranches(t *testing.T) {
	runWithKillAndFreeze(t, "--nodes 8 --racks 4 --gateways 3 --block-size 1024", func(c *cluster, signal syscall.Signal) {
		parent := c.newConversation("", generatePrompt(30000))
		owners := c.findNodes(c.findLastOwner(parent.sendMessage("first", 20).sessionID))
		var group sync.WaitGroup
		for range 24 {
			branch := *parent
			group.Go(func() {
				branch.continueFromCache("branch", 100, 200)
				branch.continueFromCache("next turn", 100, 20)
			})
		}
		time.Sleep(2 * time.Second)
		c.sendSignal(signal, owners...)
		group.Wait()
		parent.continueFromCache("parent's next turn", 100, 20)
		c.undoSignal(signal, owners...)
		c.checkRecord()
		c.checkUsage()
	})
}

// TestCompetingTenants lets one tenant exceed its quota with the largest prompts. The
// other tenant must get no refusal, and each first token within pauseLimit.
func TestCompetingTenants(t *testing.T) {
	requireLongRun(t)
	largePrompt := generatePrompt(1000000)
	sendLargePrompts := func(w *worker) {
		s := w.cluster.newSession()
		s.apiKey = twoStreamsKey
		q := s.newTurn(s.id+largePrompt, 1).request
		go func() {
			time.Sleep(pauseLimit)
			s.sendRequest("DELETE", "")
		}()
		w.cluster.sendRequest(q)
		w.sleepUpTo(time.Second)
	}
	runInteractiveSession := func(w *worker) {
		s := w.cluster.newSession()
		s.apiKey = minorKey
		defer s.deleteSession()
		for range 5 {
			u := s.newTurn(w.generateInput(500), 20)
			u.request.handleEvent = u.verifyEvent
			if r := w.cluster.sendRequest(u.request); u.outcome != "length" || r.HeaderDelay+r.FirstTokenDelay > pauseLimit {
				t.Errorf("the minor tenant's turn failed or was late: %s", encodeJSON(r.exchange))
				return
			}
		}
	}
	scenario{
		flags: "--gateways 2 --block-size 256 --api-keys KEYS", clientCount: 20, faults: nodeFaults,
		workloads: []workload{sendLargePrompts, runInteractiveSession},
	}.runScenario(t)
}
