package acceptance

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// TestPopularPrefix runs more turns on one prefix than three nodes have slots.
// It must be prefilled once, and stored once on each node.
func TestPopularPrefix(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--nodes 8 --racks 4 --gateways 3 --block-size 4096 --max-streams 24")
	const prefixTokens = 20000
	prefix := generatePrompt(prefixTokens)
	c.newConversation("", prefix).sendMessage("first", 20)
	var group sync.WaitGroup
	for range 100 {
		group.Go(func() { c.newConversation("", prefix).continueFromCache("new conversation", 20, 100) })
	}
	group.Wait()
	for _, node := range c.Nodes {
		if copyCount := node.getMetric("allocated_bytes") / (prefixTokens / 16 * 4096); copyCount >= 2 {
			t.Errorf("%s holds %.1f times the prefix's blocks, expected under 2", node.Name, copyCount)
		}
	}
	if prefilled := sumSeries(c.scrapeNodes(), "tokens_prefilled_total", ""); prefilled >= 2*prefixTokens {
		t.Errorf("%v tokens were prefilled for a prefix of %d", prefilled, prefixTokens)
	}
}

// runSharedPrompt shares a part of its blocks with sessions that are deleted at any time.
func runSharedPrompt(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	if s.runTurn(systemPrompts[w.random.IntN(2)][:w.random.IntN(40000)], 1+w.random.IntN(40)).outcome == "length" {
		w.sleepUpTo(time.Second)
		s.runTurn(w.generateInput(100), 20)
	}
}

// runInterruptedConversation disconnects from a request, and then sends it twice at once.
func runInterruptedConversation(w *worker) {
	v := w.cluster.newConversation(w.apiKey, systemPrompts[0][:w.random.IntN(8000)+1])
	for index := 0; index < 10 && w.ctx.Err() == nil; index++ {
		input := "x" + w.generateInput(300)
		interrupted, duplicate := *v, *v
		interrupted.appendMessage("user", input)
		q := interrupted.buildRequest(models[index%2], 200)
		q.handleEvent = func(string) bool { return w.random.IntN(6) > 0 }
		w.cluster.sendRequest(q)
		duplicate.seed += w.random.Uint64N(2)
		var group sync.WaitGroup
		group.Go(func() { duplicate.sendMessage(input, 10) })
		v.sendMessage(input, 10)
		group.Wait()
	}
}

// runResponseTree continues, reads and deletes stored responses in random order.
func runResponseTree(w *worker) {
	type treeNode struct {
		id, text string
		inputs   []string // From the root to this response.
	}
	c, s := w.cluster, w.newSession()
	sendRequest := func(method, suffix, body string, status int, code string) storedResponse {
		r := c.retryRequest(request{method: method, path: responsesPath + suffix, body: body, apiKey: w.apiKey})
		c.expectResponse(r, status, code)
		return decodeJSON[storedResponse](c, r.body)
	}
	var nodes []treeNode
	deleteRandomNode := func() {
		index := w.random.IntN(len(nodes))
		sendRequest("DELETE", "/"+nodes[index].id, "", 200, "")
		sendRequest("GET", "/"+nodes[index].id, "", 404, "not_found")
		nodes = slices.Delete(nodes, index, index+1)
	}
	for step := 0; step < 20 && w.ctx.Err() == nil; step++ {
		child := treeNode{inputs: []string{"x" + w.generateInput(400)}}
		body := object{"model": "fake", "seed": s.seed, "max_output_tokens": 9, "input": child.inputs[0]}
		if len(nodes) > 0 {
			parent := nodes[min(len(nodes)-1, w.random.IntN(2*len(nodes)))]
			expectEqual(c.t, "stored text of "+parent.id, sendRequest("GET", "/"+parent.id, "", 200, "").getText(), parent.text)
			body["previous_response_id"] = parent.id
			child.inputs = slices.Concat(parent.inputs, child.inputs)
		}
		v := newVerifier(s.seed, s.verifier.blockSize)
		for _, input := range child.inputs {
			child.text = v.generateText(renderUserMessage(input), 9)
		}
		created := sendRequest("POST", "", encodeJSON(body), 200, "")
		expectEqual(c.t, "text of "+created.ID, created.getText(), child.text)
		child.id = created.ID
		nodes = append(nodes, child)
		if w.random.IntN(3) == 0 {
			deleteRandomNode()
		}
	}
	for len(nodes) > 0 {
		deleteRandomNode()
	}
}

func TestSharedContexts(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{"one_buddy": "", "two_buddies": "--buddies 2", "full_memory": "--memory 16MiB"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario{
				flags: "--nodes 6 --racks 3 --gateways 3 --block-size 1024 " + flags, clientCount: 45,
				workloads: []workload{runSharedPrompt, runInterruptedConversation, runResponseTree}, faults: slices.Repeat(rackFaults, 2),
				isOverloaded: name == "full_memory",
			}.runScenario(t)
		})
	}
}

// TestCacheCausesNoRefusal sends unstored histories whose logs alone exceed the memory.
func TestCacheCausesNoRefusal(t *testing.T) {
	requireLongRun(t)
	c := startCheckedCluster(t, "--memory 32MiB --block-size 64 --instant-prompts")
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 150 {
				c.newConversation("", generatePrompt(50000)).sendMessage("first", 1)
			}
		})
	}
	group.Wait()
}

// runConversationUntilFailure accepts any broken stream, but no wrong text. It then resends the request.
func runConversationUntilFailure(w *worker) {
	c := w.cluster
	v := c.newConversation(w.apiKey, systemPrompts[0][:4000])
	v.appendMessage("user", "first")
	for len(v.history) < 20 && w.ctx.Err() == nil {
		r := c.sendRequest(v.buildRequest("fake", 20))
		actual := c.parseAnswer(r)
		expectedText := newVerifier(v.seed, int(c.getNumericFlag("--block-size", defaultBlockSize))).generateText(renderHistory(v.history), 20)
		isBroken := r.TransportError != "" || r.Error.Message != ""
		if !strings.HasPrefix(expectedText, actual.text) || !isBroken && actual.text != expectedText {
			c.t.Errorf("text is %q, expected %q: %s", actual.text, expectedText, encodeJSON(r.exchange))
		}
		if !isBroken {
			v.appendMessage("assistant", actual.text)
			v.appendMessage("user", generatePrompt(100))
		}
		w.sleepUpTo(retryInterval)
	}
}
