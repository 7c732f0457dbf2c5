package sdk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

const forcedCallCount = 3

// longNote is the only argument that the model may write, so its call outlasts a kill, and shows a lost byte.
var longNote = strings.Repeat("the river is 漢 wide ", 20)

// toolForcer is a proxy that makes a model with random weights call a tool forcedCallCount times, and then
// answer. It replaces each request's tools and tool choice, and removes the instructions, whose prefill would take minutes.
type toolForcer struct {
	cluster *testCluster
	servers []*exec.Cmd
	steps   *stepServer

	mutex sync.Mutex
	// killedNode is the node whose server was killed in the second call.
	killedNode, killedRequestID string
	requestCount                int
	lastBody                    []byte
}

func (f *toolForcer) rewriteRequest(request *httputil.ProxyRequest) {
	t := f.cluster.t
	gateway, _ := url.Parse(f.cluster.Gateways[0].URL)
	request.SetURL(gateway)
	var body jsonObject
	if json.NewDecoder(request.In.Body).Decode(&body) != nil {
		return
	}
	schema := jsonObject{"type": "object", "properties": jsonObject{"note": jsonObject{"const": longNote}}, "required": []string{"note"}, "additionalProperties": false}
	body["tools"] = []jsonObject{{"type": "namespace", "name": "mcp__steps", "tools": []jsonObject{{"type": "function", "name": "take_step", "parameters": schema}}}}
	body["instructions"], body["tool_choice"], body["parallel_tool_calls"] = "Be brief.", "required", false
	items, _ := body["input"].([]any)
	body["input"] = slices.DeleteFunc(items, func(item any) bool { return item.(jsonObject)["role"] == "developer" })
	if f.steps.callCount.Load() >= forcedCallCount {
		body["tool_choice"], body["text"] = "none", jsonObject{"format": jsonObject{"type": "json_schema", "name": "answer", "schema": jsonObject{"const": "Done."}}}
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		t.Error(err)
	}
	request.Out.Body, request.Out.ContentLength = io.NopCloser(bytes.NewReader(encoded)), int64(len(encoded))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestCount, f.lastBody = f.requestCount+1, encoded
}

// writerFunc is an io.Writer that observes a stream.
type writerFunc func([]byte)

func (write writerFunc) Write(data []byte) (int, error) {
	write(data)
	return len(data), nil
}

// observeResponse kills the server that generates the second call, at its first arguments.
func (f *toolForcer) observeResponse(response *http.Response) error {
	observer := writerFunc(func(data []byte) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.requestCount == 2 && f.killedNode == "" && bytes.Contains(data, []byte("response.function_call_arguments.delta")) {
			f.killedNode = f.cluster.getStatus(response.Header.Get("Tandem-Session-Id")).Owner
			f.killedRequestID = response.Header.Get("X-Request-Id")
			index := slices.IndexFunc(f.cluster.Nodes, func(node member) bool { return node.Name == f.killedNode })
			checkError(f.cluster.t, f.servers[index].Process.Kill())
		}
	})
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.TeeReader(response.Body, observer), response.Body}
	return nil
}

func TestLlamaServerKillDuringCodexToolLoop(t *testing.T) {
	directory := os.Getenv("TANDEM_TEST_LLAMA")
	if directory == "" {
		t.Skip("needs llama.cpp; run .ci/run llama")
	}
	forcer := &toolForcer{steps: &stepServer{isBrief: true}}
	var addresses []string
	for range 3 {
		address := findFreeAddress(t)
		_, port, _ := net.SplitHostPort(address)
		addresses, forcer.servers = append(addresses, address), append(forcer.servers, startProcess(t, []string{
			filepath.Join(directory, "bin/llama-server"), "--model", filepath.Join(directory, "models/random-1.gguf"), "--alias", "fake-agent",
			"--port", port, "--threads", "1", "--parallel", "1", "--ctx-size", "8192", "--override-kv", "llama.context_length=int:8192", "--log-disable",
		}))
	}
	forcer.cluster = startCluster(t, "--nodes=3", "--upstream="+strings.Join(addresses, ","))
	proxy := httptest.NewServer(refuseOtherHosts(t, &httputil.ReverseProxy{Rewrite: forcer.rewriteRequest, ModifyResponse: forcer.observeResponse}))
	t.Cleanup(proxy.Close)
	toolServer := httptest.NewServer(forcer.steps)
	t.Cleanup(toolServer.Close)
	runCodex(t, proxy.URL, toolServer.URL)

	forcer.mutex.Lock()
	defer forcer.mutex.Unlock()
	waitUntil(t, "another node has finished the interrupted call", func() bool {
		return slices.ContainsFunc(forcer.cluster.Nodes, func(node member) bool {
			log, _ := os.ReadFile(filepath.Join(forcer.cluster.directory, node.Name+".log"))
			return node.Name != forcer.killedNode && bytes.Contains(log, fmt.Appendf(nil, `"request_id":%q`, forcer.killedRequestID))
		})
	})
	expectEqual(t, "tool call count", forcer.steps.callCount.Load(), forcedCallCount)
	expectEqual(t, "request count", forcer.requestCount, forcedCallCount+1)
	expectEqual(t, "count of intact arguments in the history", bytes.Count(forcer.lastBody, fmt.Appendf(nil, `\"%s\"`, longNote)), forcedCallCount)
}
