package sdk

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/openai/openai-go/v3/option"
)

// failoverConfig takes HAProxy's address and those of two gateways. The first gets all
// requests while it lives.
const failoverConfig = `
global
	maxconn 500
listen tandem
	bind %s
	mode http
	option redispatch
	option httpchk GET /readyz
	timeout connect 1s
	timeout client 1m
	timeout server 1m
	server first %s check inter 500 fall 2
	server second %s check backup
`

// The responses that follow these steps suffer a crash.
const nodeCrashStep, gatewayCrashStep = 5, 10

// compactedSize is that of eight results. Only a compaction shortens a request by as much.
const compactedSize = 8 * 8400

// omittedImagePattern matches the path of the image in a stepServer's result, in both APIs.
var omittedImagePattern = regexp.MustCompile(`content\[\d+\]\.content\[1\]|output\[\d\]`)

// faultSchedule observes the responses that an agent gets, and causes the crashes.
type faultSchedule struct {
	cluster *testCluster
	steps   *stepServer

	mutex                           sync.Mutex
	hasKilledNode, hasKilledGateway bool
	hasImage, hasOmittedImage       bool
	hasCompacted                    bool
	maxRequestSize                  int64
}

func (s *faultSchedule) observeResponse(response *http.Response) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request, sessionID, stepIndex := response.Request, response.Header.Get("Tandem-Session-Id"), s.steps.callCount.Load()
	s.cluster.t.Logf("step %d: %s %s with %d bytes: %s", stepIndex, request.Method, request.URL.Path, request.ContentLength, response.Status)
	if sessionID == "" {
		return nil
	}
	s.hasOmittedImage = s.hasOmittedImage || omittedImagePattern.MatchString(response.Header.Get("Tandem-Ignored-Options"))
	s.hasCompacted = s.hasCompacted || stepIndex > 0 && request.ContentLength < s.maxRequestSize-compactedSize
	s.maxRequestSize = max(s.maxRequestSize, request.ContentLength)
	if stepIndex == nodeCrashStep && !s.hasKilledNode {
		s.hasKilledNode = true
		s.cluster.killOwner(sessionID)
	}
	if stepIndex == gatewayCrashStep && !s.hasKilledGateway {
		s.hasKilledGateway = true
		return syscall.Kill(s.cluster.Gateways[0].PID, syscall.SIGKILL)
	}
	return nil
}

// observeRequests records whether a request to handler has a PNG file in base64.
func (s *faultSchedule) observeRequests(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The handler fails for a partial body.
		s.mutex.Lock()
		s.hasImage = s.hasImage || bytes.Contains(body, []byte("iVBORw0KGgo"))
		s.mutex.Unlock()
		request.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(writer, request)
	}
}

// startFaultyCluster returns the URL of a cluster that requires apiKey, behind HAProxy and a faultSchedule.
func startFaultyCluster(t *testing.T, steps *stepServer) (string, *faultSchedule) {
	keysPath := filepath.Join(t.TempDir(), "keys")
	checkError(t, os.WriteFile(keysPath, []byte(apiKey+" agents\n"), 0o600))
	cluster := startCluster(t, "--gateways=2", "--api-keys="+keysPath, "--instant-prompts", slowTokenRate, fmt.Sprint("--max-context-tokens=", contextTokens))
	getAddress := func(index int) string { return strings.TrimPrefix(cluster.Gateways[index].URL, "http://") }
	configPath, address := writeProxyConfig(t, failoverConfig, getAddress(0), getAddress(1))
	startProcess(t, []string{"haproxy", "-f", configPath})
	waitUntil(t, "HAProxy is ready", func() bool {
		return cluster.client.Execute(t.Context(), http.MethodGet, "models", nil, nil, option.WithBaseURL("http://"+address+"/v1")) == nil
	})

	schedule := &faultSchedule{cluster: cluster, steps: steps}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.ModifyResponse = schedule.observeResponse
	server := httptest.NewServer(refuseOtherHosts(t, schedule.observeRequests(proxy)))
	t.Cleanup(server.Close)
	return server.URL, schedule
}

const stepPrompt = "Take all steps."

func runClaudeCode(t *testing.T, clusterURL, toolsURL string) {
	homeDirectory := t.TempDir()
	program, err := filepath.Abs("javascript/node_modules/@anthropic-ai/claude-code/cli-wrapper.cjs")
	checkError(t, err)
	environment := []string{
		"ANTHROPIC_MODEL=fake-agent", "ANTHROPIC_DEFAULT_HAIKU_MODEL=fake-agent", fmt.Sprint("CLAUDE_CODE_MAX_CONTEXT_TOKENS=", contextTokens),
		"CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1", "TMPDIR=" + homeDirectory,
		"ENABLE_TOOL_SEARCH=false", // fake-agent cannot write the query that would load the tool.
	}
	runIsolatedProgram(t, clusterURL, homeDirectory, environment, "env", "-C", homeDirectory, "node", program, "--print", stepPrompt,
		"--allowedTools=mcp__steps__take_step", "--mcp-config", fmt.Sprintf(`{"mcpServers":{"steps":{"type":"http","url":%q}}}`, toolsURL))
}

func runCodex(t *testing.T, clusterURL, toolsURL string) {
	homeDirectory := t.TempDir()
	runIsolatedProgram(t, clusterURL, homeDirectory, nil, append(configureCodex(t, clusterURL, homeDirectory),
		"-c", fmt.Sprint("model_context_window=", contextTokens), "-c", fmt.Sprintf("mcp_servers.steps.url=%q", toolsURL), stepPrompt)...)
}

func TestCodingAgentsFinishLongRunThroughCrashes(t *testing.T) {
	if *pythonPath == "" {
		t.Skip("needs -python and haproxy; see .ci/checks/agents")
	}
	t.Parallel()
	for name, runAgent := range map[string]func(t *testing.T, clusterURL, toolsURL string){"Claude Code": runClaudeCode, "Codex": runCodex} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			steps := &stepServer{}
			toolServer := httptest.NewServer(steps)
			t.Cleanup(toolServer.Close)
			clusterURL, schedule := startFaultyCluster(t, steps)
			runAgent(t, clusterURL, toolServer.URL)

			schedule.mutex.Lock()
			defer schedule.mutex.Unlock()
			expectEqual(t, "tool call count", steps.callCount.Load(), stepCount)
			expectEqual(t, "a node was killed", schedule.hasKilledNode, true)
			expectEqual(t, "a gateway was killed", schedule.hasKilledGateway, true)
			expectEqual(t, "an image was sent", schedule.hasImage, true)
			expectEqual(t, "an image was omitted", schedule.hasOmittedImage, false)
			expectEqual(t, "the history was compacted", schedule.hasCompacted, true)
		})
	}
}
