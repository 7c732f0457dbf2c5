package upstream

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/testtools/scriptedmodel"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

// stopTokenCount is the position of " t4" in the script.
const stopTokenCount = 22

type faultCase struct {
	name string
	// word is the first output that the failed node does not get.
	word         string
	options      object
	expected     output
	finishReason string
}

var faultCases = []faultCase{
	{"reasoning and the token limit", " r5", object{"max_tokens": 19}, output{scriptedmodel.Reasoning, "The t0 t1", nil}, "length"},
	{"text and a stop string", " t3", object{"stop": " t2 t3 t4"}, output{scriptedmodel.Reasoning, "The t0 t1", nil}, "stop"},
	{"tool call", " a5", object{"tools": chat.ConvertTools(listTools(false))}, output{scriptedmodel.Reasoning, scriptedmodel.Text, bothCalls}, "tool_calls"},
	{"strict tool call", " a5", object{"tools": chat.ConvertTools(listTools(true))}, output{scriptedmodel.Reasoning, scriptedmodel.Text, bothCalls}, "tool_calls"},
	{
		"JSON answer", " j5", object{"response_format": object{"type": "json_schema", "json_schema": object{"name": "answer", "schema": jsontext.Value(scriptedmodel.Schema)}}},
		output{scriptedmodel.Reasoning, scriptedmodel.Document, nil}, "stop",
	},
}

func newFaultBody(caseIndex int) object {
	// The long prefix tends to keep the streams on one node.
	body := object{"model": modelName, "temperature": 0, "max_tokens": 200, "top_k": caseIndex + 1, "messages": []object{{"role": "user", "content": strings.Repeat("Hello. ", 20)}}}
	maps.Copy(body, faultCases[caseIndex].options)
	return body
}

type faultTest struct {
	cluster *testCluster
	gateway *upstream.Client
	trap    atomic.Pointer[trap]
	// references has each case's completion without a fault.
	references []completion
}

func testStockFaults(t *testing.T, servers []*stockServer, keyPath string) {
	f := &faultTest{references: make([]completion, len(faultCases))}
	var proxies []server
	for index := range 3 {
		proxies = append(proxies, startProxy(t, &proxy{server: servers[index%len(servers)], nodeIndex: index, trap: &f.trap}))
	}
	// A paused stream must not time out.
	f.cluster = startCluster(t, proxies, "--upstream-key-file="+keyPath, "--upstream-timeout=6s", "--engine-timeout="+waitTimeout.String())
	var err error
	f.gateway, err = upstream.NewClient(upstream.Config{URL: f.cluster.url})
	mustSucceed(t, err)
	runConcurrently(len(faultCases), func(index int) {
		test := faultCases[index]
		actual, err := readCompletion(t.Context(), f.gateway, newFaultBody(index))
		if f.references[index] = actual; err != nil || actual.FinishReason != test.finishReason || !cmp.Equal(trimOutput(actual.Output), test.expected) {
			t.Errorf("%s without a fault: error %v, %+v, expected %+v", test.name, err, actual, test)
		}
	})
	if t.Failed() {
		return
	}
	for _, fault := range []struct {
		name     string
		isServer bool
		signal   syscall.Signal
	}{
		{"node crashes", false, syscall.SIGKILL},
		{"node freezes", false, syscall.SIGSTOP},
		{"server freezes", true, syscall.SIGSTOP},
		{"server crashes", true, syscall.SIGKILL},
	} {
		t.Run(fault.name, func(t *testing.T) { f.injectFault(t, fault.isServer, fault.signal) })
	}
}

// injectFault sends signal once a node has a paused stream of every case, and checks all streams.
func (f *faultTest) injectFault(t *testing.T, isServer bool, signal syscall.Signal) {
	mustSucceed(t, f.cluster.WaitUntilReady(t.Context(), f.cluster.Nodes...))
	trap := &trap{pauses: make(chan pause), released: make(chan struct{}), victimIndex: -1, isCrash: signal == syscall.SIGKILL}
	var streams sync.WaitGroup
	releaseStreams := sync.OnceFunc(func() {
		f.trap.Store(nil)
		close(trap.released)
		streams.Wait()
	})
	defer releaseStreams()
	f.trap.Store(trap)

	victimIndex := f.pauseAllCases(t, trap, &streams)
	node, s := f.cluster.Nodes[victimIndex], f.cluster.servers[victimIndex]
	switch {
	case !isServer:
		mustSucceed(t, f.cluster.Signal(node, signal))
	case trap.isCrash:
		s.Kill()
	default:
		s.Freeze()
	}
	trap.victimIndex = victimIndex
	releaseStreams()

	switch {
	case isServer && signal == syscall.SIGSTOP:
		s.Restore()
	case signal == syscall.SIGSTOP:
		mustSucceed(t, f.cluster.Signal(node, syscall.SIGCONT))
	case !isServer:
		mustSucceed(t, f.cluster.WaitForExit(t.Context(), node))
		mustSucceed(t, f.cluster.Restart(t.Context(), node))
	}
}

// pauseAllCases starts streams until one node has one of every case, and returns that node's index.
func (f *faultTest) pauseAllCases(t *testing.T, trap *trap, streams *sync.WaitGroup) int {
	missingCases := make([][]int, len(f.cluster.Nodes))
	for index := range missingCases {
		for caseIndex := range faultCases {
			missingCases[index] = append(missingCases[index], caseIndex)
		}
	}
	for {
		missing := slices.MinFunc(missingCases, func(a, b []int) int { return len(a) - len(b) })
		if len(missing) == 0 {
			return slices.IndexFunc(missingCases, func(cases []int) bool { return len(cases) == 0 })
		}
		for _, caseIndex := range missing {
			streams.Go(func() { f.checkStream(t, caseIndex) })
		}
		for range len(missing) {
			select {
			case paused := <-trap.pauses:
				missingCases[paused.nodeIndex] = slices.DeleteFunc(missingCases[paused.nodeIndex], func(index int) bool { return index == paused.caseIndex })
			case <-time.After(waitTimeout):
				t.Fatal("timeout waiting until a stream reaches its word")
			}
		}
	}
}

func (f *faultTest) checkStream(t *testing.T, caseIndex int) {
	test, expected := faultCases[caseIndex], f.references[caseIndex]
	actual, err := readCompletion(t.Context(), f.gateway, newFaultBody(caseIndex))
	// A chunk's text is on its first token, so the token that completes a stop string depends on the server's chunks.
	if test.options["stop"] != nil && actual.Usage.CompletionTokens > 0 && actual.Usage.CompletionTokens <= stopTokenCount {
		expected.Usage.CompletionTokens = actual.Usage.CompletionTokens
	}
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Errorf("%s: error %v (-without a fault +actual):\n%s", test.name, err, difference)
	}
}
