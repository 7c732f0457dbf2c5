package acceptance

import (
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

var (
	modelPath        = flag.String("model", "", "absolute path of a GGUF file for TestRealModel")
	libraryDirectory = flag.String("llama-library", "", "absolute path of llama.cpp's libraries, for -model")
)

// modelFault interrupts members of a session, and returns the function that restores them.
type modelFault func(c *cluster, status sessionStatus) (undo func())

func newSignalFault(signal syscall.Signal, isOwner bool) modelFault {
	return func(c *cluster, status sessionStatus) func() {
		victims := c.findNodes(status.Owner)
		if !isOwner {
			victims = c.findNodes(status.Buddies[0])
		}
		c.sendSignal(signal, victims...)
		return func() { c.undoSignal(signal, victims...) }
	}
}

func (c *cluster) getEnginePID(node *member) int {
	_, body := fetchURL(node.AdminURL + "/v1/engine")
	return decodeJSON[struct {
		PID int `json:"engine_pid"`
	}](c, body).PID
}

func newEngineFault(signal syscall.Signal) modelFault {
	return func(c *cluster, status sessionStatus) func() {
		owner := c.findNodes(status.Owner)[0]
		pid := c.getEnginePID(owner)
		if pid <= 0 {
			c.t.Fatalf("engine_pid of %s is %d", owner.Name, pid)
		}
		c.beginOutage(owner.Name, "engine "+signal.String())
		requireNoError(c.t, syscall.Kill(pid, signal))
		return func() {
			waitUntil(c.t, retryTimeout, owner.Name+" has a new engine", func() bool {
				newPID := c.getEnginePID(owner)
				return newPID > 0 && newPID != pid
			})
			c.waitForReadiness(owner)
		}
	}
}

var memberFaults = []modelFault{
	newSignalFault(syscall.SIGKILL, true), newSignalFault(syscall.SIGSTOP, true), newSignalFault(syscall.SIGTERM, true), newSignalFault(syscall.SIGKILL, false),
}

// compareInterruptedRuns repeats a session of two turns, beside a second one, with
// each fault in its first turn. The bytes must equal those of an uninterrupted run.
func (c *cluster) compareInterruptedRuns(create object, faults []modelFault) {
	runSession := func(seed int, f modelFault) string {
		s, body, undo := c.newSession(), maps.Clone(create), func() {}
		body["id"], body["seed"] = s.id, seed
		var events []string
		c.expectResponse(c.retryRequest(request{method: "POST", path: "/v1/sessions", body: encodeJSON(body), handleEvent: func(event string) bool {
			events = append(events, event)
			if len(events) == 2 && f != nil {
				status := s.getStatus()
				expectEqual(c.t, "state at the fault", status.State, "generating")
				undo = f(c, status)
			}
			return true
		}}), 200, "")
		q := s.buildRequest("POST", "/turns")
		q.body = encodeJSON(object{"after": len(events), "input": " And then, 漢字 🙂", "max_tokens": 16})
		next := c.retryRequest(q)
		c.expectResponse(next, 200, "")
		s.deleteSession()
		undo()
		return strings.Join(events, "") + next.body
	}
	for seed, f := range faults {
		expected := runSession(seed, nil)
		var group sync.WaitGroup
		group.Go(func() { expectEqual(c.t, fmt.Sprint("run beside fault ", seed), runSession(seed, nil), expected) })
		expectEqual(c.t, fmt.Sprint("run with fault ", seed), runSession(seed, f), expected)
		group.Wait()
	}
}

func TestToolCalls(t *testing.T) {
	requireLongRun(t)
	schema := object{"type": "object", "required": []string{"path"}, "properties": object{"path": object{"type": "string", "minLength": 200}}}
	startCheckedCluster(t, "--token-rate 20").compareInterruptedRuns(object{
		"model": "fake-agent", "prompt": generatePrompt(500) + " parallel",
		"tools": []object{{"type": "function", "function": object{"name": "read_file", "parameters": schema}}},
	}, memberFaults)
}

func TestRealModel(t *testing.T) {
	if *modelPath == "" {
		t.Skip("needs -model and -llama-library")
	}
	model := strings.TrimSuffix(filepath.Base(*modelPath), ".gguf")
	c := startCheckedCluster(t, fmt.Sprintf("--gateways 2 --llama-threads 1 --model %s --llama-library %s --api-keys %s", *modelPath, *libraryDirectory, writeKeyFile(t)))
	c.defaultAPIKey = minorKey
	c.compareInterruptedRuns(object{"model": model, "prompt": "The history of the Roman Empire begins with", "max_tokens": 48, "temperature": 0.9, "frequency_penalty": 0.3},
		slices.Concat(memberFaults, []modelFault{newEngineFault(syscall.SIGKILL), newEngineFault(syscall.SIGSTOP)}))

	// After its owner's crash, a history must hit the cache and give the text of a tenant without one.
	for _, path := range conversationPaths {
		v := c.newConversation(minorKey, path+strings.Repeat(" You are a careful assistant.", 20))
		v.path = path
		fetchAnswer := func() answer {
			r := c.retryRequest(v.buildRequest(model, 24))
			c.expectResponse(r, 200, "")
			return c.parseAnswer(r)
		}
		v.appendMessage("user", "Describe Paris.")
		first := fetchAnswer()
		undo := newSignalFault(syscall.SIGKILL, true)(c, sessionStatus{Owner: c.findLastOwner(first.sessionID)})
		v.appendMessage("assistant", first.text)
		v.appendMessage("user", "And Rome?")
		cached := fetchAnswer()
		if cached.cachedTokens < first.inputTokens-16 {
			c.reportCacheError("next turn on "+path, cached, first.inputTokens)
		}
		v.apiKey = dominantKey
		uncached := fetchAnswer()
		if uncached.cachedTokens > 16 { // Its own earlier requests share the start of the template.
			c.reportCacheError("another tenant's turn on "+path, uncached, 0)
		}
		expectEqual(t, "text after a cache hit", cached.text, uncached.text)
		expectEqual(t, "presence of text", cached.text != "", true)
		undo()
	}
}
