package upstream

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/upstream/mockserver"
)

const (
	toolName, jsonQuestion = "save_note", "Answer in JSON."
	stopText               = "🦩 39"
	textTokenCount         = 600
	// faultEventCount events with output precede a fault.
	faultEventCount = 20
	// maxAttemptCount streams may end before their fault takes effect.
	maxAttemptCount = 10
)

// constantText is the only value that constantSchema allows, so a lost or repeated byte shows with any model.
var (
	constantText   = buildConstantText()
	constantSchema = object{"type": "object", "properties": object{"text": object{"const": constantText}}, "required": []string{"text"}, "additionalProperties": false}
)

func buildConstantText() (text string) {
	for index := range 40 {
		text += fmt.Sprintf("%d é漢🦩 ", index)
	}
	return text
}

// turnCase is a request, and the way in which its stream must end.
type turnCase struct {
	name, path, finish string
	body               object
	// isText reports that the turn ends at its token limit. Any other returns constantText, up to its stop string.
	isText bool
}

func newQuestion(text string) []object { return []object{{"role": "user", "content": text}} }

var turnCases = []turnCase{
	{name: "text in Chat Completions", path: "/v1/chat/completions", finish: "length", isText: true, body: object{
		"messages": newQuestion("Count from 1 to 1000."), "max_tokens": textTokenCount, "stream_options": object{"include_usage": true},
	}},
	{name: "JSON in Responses", path: "/v1/responses", finish: "completed", body: object{
		"input": jsonQuestion, "text": object{"format": object{"type": "json_schema", "name": "note", "schema": constantSchema}},
	}},
	{name: "tool call in Messages", path: "/v1/messages", finish: "tool_use", body: object{
		"messages": newQuestion("Save it."), "max_tokens": 2000, "tools": []object{{"name": toolName, "input_schema": constantSchema}},
		"tool_choice": object{"type": "any", "disable_parallel_tool_use": true},
	}},
}

func (test *turnCase) checkAnswer(t testing.TB, result *answer) {
	t.Helper()
	var document struct{ Text string }
	switch {
	case test.isText && result.finish == "stop" && result.countOutputTokens() <= textTokenCount: // The model has ended the turn.
	case result.finish != test.finish || result.header.Get("Tandem-Protection") != "log":
		t.Errorf("the finish is %q and Tandem-Protection %q, expected %q and log", result.finish, result.header.Get("Tandem-Protection"), test.finish)
	case test.isText && result.countOutputTokens() != textTokenCount:
		t.Errorf("the usage has %d output tokens, expected %d", result.countOutputTokens(), textTokenCount)
	case test.body["stop"] != nil:
		if expected, _, _ := strings.Cut(constantText, stopText); !strings.HasSuffix(result.output, `"`+expected) {
			t.Errorf("the output %q does not end before the stop string", result.output)
		}
	case !test.isText && (json.Unmarshal([]byte(result.output), &document) != nil || document.Text != constantText):
		t.Errorf("the output %q is not valid for its schema", result.output)
	}
}

// fault breaks a node or its server, and returns the repair.
type fault struct {
	name   string
	inject func(c *testCluster, node *cluster.Member) (repair func())
}

func signalNode(signal syscall.Signal) func(*testCluster, *cluster.Member) func() {
	return func(c *testCluster, node *cluster.Member) func() {
		mustSucceed(c.t, c.Signal(node, signal))
		return func() {
			if signal == syscall.SIGSTOP {
				mustSucceed(c.t, c.Signal(node, syscall.SIGCONT))
			} else {
				mustSucceed(c.t, c.Restart(c.t.Context(), node))
			}
		}
	}
}

var faults = []fault{
	{"kill server", func(c *testCluster, node *cluster.Member) func() {
		c.getServer(node).Kill()
		return c.getServer(node).Restore
	}},
	{"kill node", signalNode(syscall.SIGKILL)},
	{"freeze server", func(c *testCluster, node *cluster.Member) func() {
		c.getServer(node).Freeze()
		return c.getServer(node).Restore
	}},
	{"freeze node", signalNode(syscall.SIGSTOP)},
	{"drain node", signalNode(syscall.SIGTERM)},
}

// interruptTurn injects fault into a stream of test, and reports whether another node has continued that.
func (c *testCluster) interruptTurn(test *turnCase, fault fault) (hasMoved bool) {
	const metric = "tandem_node_tokens_generated_total"
	mustSucceed(c.t, c.WaitUntilReady(c.t.Context(), c.Nodes...))
	tokenCounts := map[*cluster.Member]float64{}
	for _, node := range c.Nodes {
		tokenCounts[node] = c.getMetric(node, metric)
	}
	body := maps.Clone(test.body)
	body["model"], body["temperature"] = c.model, 0
	var owner *cluster.Member
	repair := func() {}
	result, err := readAnswer(c.t.Context(), c.url+test.path, body, func(partial *answer) {
		if len(partial.arrivalTimes) != faultEventCount || owner != nil {
			return
		}
		if owner = c.getOwner(partial.getSessionID()); owner != nil {
			delete(tokenCounts, owner)
			repair = fault.inject(c, owner)
		}
	})
	if err != nil {
		c.t.Fatalf("%s, %s: %v", test.name, fault.name, err)
	}
	test.checkAnswer(c.t, result)
	for node, count := range tokenCounts {
		hasMoved = hasMoved || owner != nil && c.getMetric(node, metric) > count
	}
	c.t.Logf("%s, %s: moved %v, longest gap %v", test.name, fault.name, hasMoved, result.getLongestGap())
	repair()
	return hasMoved
}

func (c *testCluster) checkFaults(tests []turnCase, faults []fault) {
	for _, fault := range faults {
		for _, test := range tests {
			for attemptCount := 1; !c.interruptTurn(&test, fault); attemptCount++ {
				if attemptCount == maxAttemptCount {
					c.t.Fatalf("%s, %s: no other node has continued any of %d streams", test.name, fault.name, attemptCount)
				}
			}
		}
	}
}

// stopCase has a stop string near the end of its only valid answer.
var stopCase = turnCase{name: "stop string in Chat Completions", path: "/v1/chat/completions", finish: "stop", body: object{
	"messages": newQuestion(jsonQuestion), "stop": stopText, "response_format": object{"type": "json_schema", "json_schema": object{"name": "note", "schema": constantSchema}},
}}

func TestMockServerCrash(t *testing.T) {
	t.Parallel()
	startCluster(t, startMockServers(t, 3)).checkFaults([]turnCase{turnCases[2], stopCase}, faults[:1])
}

func TestNodeTakesSlotsFromServer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for argument, expected := range map[string]float64{"--upstream-timeout=3s": 64, "--max-streams=100": 100} {
		c := startCluster(t, startMockServers(t, 1), argument)
		if actual := c.getMetric(c.Nodes[0], "tandem_node_max_streams"); actual != expected {
			t.Errorf("with %s the node has %v slots, expected %v", argument, actual, expected)
		}
	}
}

// Control tokens have no text, so each run of them is one group, which far exceeds the sequence's limit.
func TestLargeGroupsSurviveNodeCrash(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const runCount, runLength = 4, 3000
	part := strings.Repeat("a", faultEventCount)
	getAnswer := func(string) string { return strings.Repeat(part+strings.Repeat("<|im_start|>", runLength), runCount) }
	c := startCluster(t, []server{mockServer{mockserver.Start(t, mockserver.Config{GetAnswer: getAnswer})}})
	body := object{"model": c.model, "messages": newQuestion("Hello"), "max_tokens": 16_000, "stream_options": object{"include_usage": true}}
	var owner *cluster.Member
	result, err := readAnswer(t.Context(), c.url+"/v1/chat/completions", body, func(partial *answer) {
		if len(partial.output) > len(part) && owner == nil {
			if owner = c.getOwner(partial.getSessionID()); owner != nil {
				mustSucceed(t, c.Signal(owner, syscall.SIGKILL))
			}
		}
	})
	mustSucceed(t, err)
	if expected := runCount*(len(part)+runLength) + 1; result.output != strings.Repeat(part, runCount) || result.countOutputTokens() != expected {
		t.Errorf("got %q in %d tokens, expected %d letters in %d", result.output, result.countOutputTokens(), runCount*len(part), expected)
	}
}

func TestMockServerFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startCluster(t, startMockServers(t, 2))
	for index := range faults {
		c.checkFaults(turnCases[index%len(turnCases):][:1], faults[index:][:1])
	}
}

func TestLlamaServerFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startLlamaServers(t, 3, llamatest.RandomModel))
	c.checkFaults(turnCases, faults)
	c.checkFaults([]turnCase{stopCase}, faults[:1])
}

// By default the slots of llama-server share one context, which fits only one of these turns.
func TestLlamaServerCacheOverflow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startLlamaServers(t, 3, llamatest.RandomModel, "--ctx-size", "2048"))
	var clients errgroup.Group
	for index := range 9 {
		clients.Go(func() error {
			body := maps.Clone(turnCases[1].body)
			body["model"], body["input"] = c.model, strings.Repeat(fmt.Sprint(index), 600)
			result, err := readAnswer(t.Context(), c.url+turnCases[1].path, body, nil)
			if err == nil {
				turnCases[1].checkAnswer(t, result)
			}
			return err
		})
	}
	mustSucceed(t, clients.Wait())
}

func TestConversationStaysWithItsServer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	servers := startMockServers(t, 3)
	c := startCluster(t, servers)
	messages := newQuestion(strings.Repeat("A long question. ", 100))
	hasSeveralRequests := func(s server) bool {
		requests, _ := s.(mockServer).ListRequests()
		return len(requests) > 1
	}
	for range 3 {
		body := object{"model": c.model, "messages": messages, "max_tokens": 5, "stream_options": object{"include_usage": true}, "cache_salt": "a"}
		result, err := readAnswer(t.Context(), c.url+"/v1/chat/completions", body, nil)
		mustSucceed(t, err)
		if ignored := result.header.Get("Tandem-Ignored-Options"); ignored != "cache_salt" {
			t.Errorf("Tandem-Ignored-Options is %q, expected cache_salt", ignored)
		}
		// A lookup can time out on a slow host, so one hit suffices.
		if result.usage.Details.CachedTokens > 1500 && slices.ContainsFunc(servers, hasSeveralRequests) {
			return
		}
		messages = append(messages, object{"role": "assistant", "content": result.output}, object{"role": "user", "content": "Continue."})
	}
	t.Error("no later turn has found the prefix of its conversation")
}

func TestSurvivorsShareThePrefills(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const streamCount, promptLength = 60, 10
	var servers []server
	for range 3 {
		servers = append(servers, mockServer{mockserver.Start(t, mockserver.Config{TokenInterval: 100 * time.Millisecond})})
	}
	c := startCluster(t, servers)
	for index := range streamCount {
		stream, err := c.api.CreateSession(t.Context(), client.CreateRequest{Model: c.model, Prompt: fmt.Sprintf("%0*d", promptLength, index), MaxTokens: 10_000})
		mustSucceed(t, err)
		_, err = stream.Next()
		mustSucceed(t, err)
		t.Cleanup(stream.Close)
	}
	countRequests := func(index int) (openCount, resumedCount int) {
		requests, openCount := servers[index].(mockServer).ListRequests()
		return openCount, len(slices.DeleteFunc(requests, func(request mockserver.Request) bool { return len(request.Prompt) <= promptLength }))
	}
	mustSucceed(t, c.Signal(c.Nodes[0], syscall.SIGKILL))
	var openCounts, resumedCounts [3]int
	waitUntil(t, "the survivors run all streams", func() bool {
		for index := range servers {
			openCounts[index], resumedCounts[index] = countRequests(index)
		}
		return openCounts[1]+openCounts[2] == streamCount
	})
	if t.Logf("the servers have resumed %v turns", resumedCounts); resumedCounts[1] == 0 || resumedCounts[2] == 0 {
		t.Error("one survivor prefills for all streams")
	}
}
