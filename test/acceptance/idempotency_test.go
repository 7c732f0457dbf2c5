package acceptance

import (
	"crypto/rand"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// sendKeyedMessage sends one request with an Idempotency-Key from two clients at once, each until
// it has a whole answer, and once more afterwards. With fake-random, a second generation would differ.
func (v *conversation) sendKeyedMessage(input string, maxTokens int) {
	c := v.cluster
	v.appendMessage("user", input)
	q := v.buildRequest("fake-random", maxTokens)
	q.header["Idempotency-Key"] = rand.Text()
	var mutex sync.Mutex
	var answers []answer
	requestAnswer := func() (a answer) {
		for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
			r := c.sendRequest(q)
			a = c.parseAnswer(r)
			mutex.Lock()
			answers = append(answers, a)
			mutex.Unlock()
			if !r.isRetryable() && r.Error.Code != "session_unavailable" || time.Now().After(deadline) {
				c.expectResponse(r, 200, "")
				return a
			}
		}
	}
	var group sync.WaitGroup
	group.Go(func() { requestAnswer() })
	requestAnswer()
	group.Wait()
	last := requestAnswer()
	expectEqual(c.t, "output tokens of "+last.sessionID, last.outputTokens, maxTokens)
	for _, a := range answers {
		if !strings.HasPrefix(last.text, a.text) || a.outputTokens == maxTokens && a != last {
			c.t.Errorf("%s: %s, request %s: an attempt got %+v, but the last %+v", time.Now().Format(time.StampMilli), v.path, q.header["X-Request-Id"], a, last)
		}
	}
	c.expectUsage(q, usageRecord{Outcome: "length", InputTokens: last.inputTokens, CachedTokens: last.cachedTokens, OutputTokens: maxTokens})
	q.body += " "
	if r := c.retryRequest(q); r.Status != 409 {
		c.t.Errorf("another body for the key of %s, expected 409: %s", last.sessionID, encodeJSON(r.exchange))
	}
	v.appendMessage("assistant", last.text)
}

func runKeyedConversation(w *worker) {
	v := w.cluster.newConversation(w.apiKey, generatePrompt(300))
	for index := 0; index < 5 && w.ctx.Err() == nil; index++ {
		v.sendKeyedMessage(generatePrompt(50), 16+w.random.IntN(30))
	}
}

// TestIdempotencyKeys repeats keyed requests through each kind of single fault.
func TestIdempotencyKeys(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{"one_cell": "--nodes 4", "two_cells": "--nodes 8 --cells 2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, flags+" --racks 4 --gateways 2 --block-size 256 --instant-prompts")
			stopLoad := c.startLoad(40, []workload{runKeyedConversation, runKeyedConversation, runKeyedConversation, runShortTurns})
			defer stopLoad()
			c.injectFaults([]fault{
				{selectLastGateway, syscall.SIGKILL, time.Second}, {selectNode, syscall.SIGKILL, time.Second},
				{selectLastGateway, syscall.SIGSTOP, 7 * time.Second}, {selectNode, syscall.SIGSTOP, 7 * time.Second},
				{selectRack, syscall.SIGKILL, time.Second}, {selectNode, syscall.SIGSTOP, 300 * time.Millisecond},
				{selectNode, syscall.SIGTERM, 0},
			})
			stopLoad()
			c.checkUsage()
		})
	}
}
