package sdk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
)

const subagentHeader = "X-Openai-Subagent"

var agentIDPattern = regexp.MustCompile(`agent_id\\":\\"([\w-]+)`)

// delegationProxy makes Codex CLI spawn one subagent and wait for it, which fake-agent would not
// choose to do. It kills the node that generates the subagent's answer.
type delegationProxy struct {
	cluster *testCluster
	// namespace has the tools for subagents, and spawnArguments are those of spawn_agent.
	namespace      string
	spawnArguments jsonObject

	mutex                         sync.Mutex
	subagentCount, handshakeCount int
	lastRootBody                  string
}

// selectCall replaces the request's tools with the next one to call, whose schema admits only its arguments.
func (p *delegationProxy) selectCall(request *http.Request, content []byte) []byte {
	var body jsonObject
	checkError(p.cluster.t, json.Unmarshal(content, &body))
	name, arguments := "spawn_agent", p.spawnArguments
	switch callCount := bytes.Count(content, []byte(`"type":"function_call"`)); {
	case request.Header.Get(subagentHeader) != "" || callCount > 1:
		name = ""
	case callCount == 1:
		name, arguments = "wait_agent", jsonObject{"timeout_ms": 60_000}
		if match := agentIDPattern.FindSubmatch(content); match != nil {
			arguments["targets"] = []string{string(match[1])}
		}
	}
	body["tool_choice"] = "none"
	if name != "" {
		function := jsonObject{"type": "function", "name": name, "parameters": jsonObject{"const": arguments}}
		body["tools"], body["tool_choice"] = []jsonObject{{"type": "namespace", "name": p.namespace, "tools": []jsonObject{function}}}, "required"
	}
	content, err := json.Marshal(body)
	checkError(p.cluster.t, err)
	return content
}

func (p *delegationProxy) rewriteRequest(request *httputil.ProxyRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request.SetURL(&url.URL{Scheme: "http", Host: strings.TrimPrefix(p.cluster.Gateways[0].URL, "http://")})
	if request.In.Method != http.MethodPost {
		p.handshakeCount++
		return
	}
	content, err := io.ReadAll(request.In.Body)
	checkError(p.cluster.t, err)
	if request.In.Header.Get(subagentHeader) == "" {
		p.lastRootBody = string(content)
	}
	content = p.selectCall(request.In, content)
	request.Out.Body, request.Out.ContentLength = io.NopCloser(bytes.NewReader(content)), int64(len(content))
}

func (p *delegationProxy) observeResponse(response *http.Response) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if response.Request.Method != http.MethodPost {
		return nil
	}
	if ignored := response.Header.Get("Tandem-Ignored-Options"); response.StatusCode != http.StatusOK || strings.Contains(ignored, "input[") {
		p.cluster.t.Errorf("status is %d and the ignored fields are %q, expected 200 with the whole input", response.StatusCode, ignored)
	} else if response.Request.Header.Get(subagentHeader) != "" {
		p.subagentCount++
		p.cluster.killOwner(response.Header.Get("Tandem-Session-Id"))
	}
	return nil
}

func TestCodexSubagentSurvivesKill(t *testing.T) {
	if *pythonPath == "" {
		t.Skip("needs -python; see .ci/checks/agents")
	}
	t.Parallel()
	for _, test := range []struct {
		flag, namespace, answerMarker string
		spawnArguments                jsonObject
	}{
		{"--disable", "multi_agent_v1", `\"completed\":`, jsonObject{"message": "Measure the Nile."}},
		{"--enable", "collaboration", "FINAL_ANSWER", jsonObject{"message": "Measure the Nile.", "task_name": "nile"}},
	} {
		t.Run(test.namespace, func(t *testing.T) {
			t.Parallel()
			observer := &delegationProxy{cluster: startCluster(t, "--nodes=3", "--instant-prompts", slowTokenRate), namespace: test.namespace, spawnArguments: test.spawnArguments}
			proxy := &httputil.ReverseProxy{Rewrite: observer.rewriteRequest, ModifyResponse: observer.observeResponse}
			server := httptest.NewServer(refuseOtherHosts(t, proxy))
			t.Cleanup(server.Close)
			homeDirectory := t.TempDir()
			runIsolatedProgram(t, server.URL, homeDirectory, nil, append(configureCodex(t, server.URL, homeDirectory),
				test.flag, "multi_agent_v2", "-c", "model_providers.tandem.supports_websockets=true", "Delegate the task.")...)

			observer.mutex.Lock()
			defer observer.mutex.Unlock()
			expectEqual(t, "request count of the subagent", observer.subagentCount, 1)
			_, afterWait, _ := strings.Cut(observer.lastRootBody, `"type":"function_call_output"`)
			expectEqual(t, "the answer is in "+afterWait[:min(len(afterWait), 2000)], strings.Contains(afterWait, test.answerMarker), true)
			expectEqual(t, fmt.Sprint("each agent gives up WebSockets at once, of ", observer.handshakeCount), observer.handshakeCount <= 2, true)
		})
	}
}
