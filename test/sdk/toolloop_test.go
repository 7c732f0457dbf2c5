package sdk

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
)

var pythonPath = flag.String("python", "", "a Python with python/requirements.txt; enables the tests that also need Node.js and javascript/node_modules")

// slowTokenRate makes the arguments of a tool call take at least 0.4 s, so that a
// kill at their start precedes their end.
const slowTokenRate = "--token-rate=20"

// runChatToolLoop returns the JSON of a whole conversation with a fixed seed.
func runChatToolLoop(t *testing.T, cluster *testCluster, url string) string {
	request := openai.ChatCompletionNewParams{
		Model:    "fake-agent",
		Seed:     openai.Int(1),
		Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("How deep is the Nile?")},
		Tools: []openai.ChatCompletionToolUnionParam{openai.ChatCompletionFunctionTool(openai.FunctionDefinitionParam{
			Name:       "get_depth",
			Parameters: map[string]any{"type": "object", "properties": json.RawMessage(`{"river":{"type":"string"}}`), "required": []string{"river"}},
		})},
	}
	for _, expectedReason := range []string{"tool_calls", "stop"} {
		var result openai.ChatCompletionAccumulator
		stream := cluster.client.Chat.Completions.NewStreaming(t.Context(), request, option.WithBaseURL(url+"/v1"))
		_, err := readEvents(stream, func(_ int, chunk openai.ChatCompletionChunk) {
			expectEqual(t, "AddChunk", result.AddChunk(chunk), true)
		})
		checkError(t, err)
		expectEqual(t, "finish_reason", result.Choices[0].FinishReason, expectedReason)
		request.Messages = append(request.Messages, result.Choices[0].Message.ToParam())
		for _, call := range result.Choices[0].Message.ToolCalls {
			var arguments struct{ River string }
			checkError(t, json.Unmarshal([]byte(call.Function.Arguments), &arguments))
			request.Messages = append(request.Messages, openai.ToolMessage(arguments.River+" is 8 m deep.", call.ID))
		}
	}
	conversation, err := json.Marshal(request.Messages)
	checkError(t, err)
	return string(conversation)
}

func TestChatToolLoopSurvivesKill(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, slowTokenRate)
	proxy := startKillingProxy(cluster)
	actual := runChatToolLoop(t, cluster, proxy.URL)
	proxy.checkToolLoop(t)
	expectEqual(t, "conversation", actual, runChatToolLoop(t, cluster, cluster.Gateways[0].URL))
}

// runIsolatedProgram runs a client that must print an answer. It can reach only url, and gets
// no variables but those that configure clients, and environment.
func runIsolatedProgram(t *testing.T, url, homeDirectory string, environment []string, arguments ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	command.WaitDelay = time.Second
	command.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + homeDirectory,
		"OPENAI_BASE_URL=" + url + "/v1", "OPENAI_API_KEY=" + apiKey, "OPENAI_AGENTS_DISABLE_TRACING=1",
		"ANTHROPIC_BASE_URL=" + url, "ANTHROPIC_API_KEY=" + apiKey, "LANGSMITH_TRACING=false",
		"HTTP_PROXY=" + url, "HTTPS_PROXY=" + url, "NO_PROXY=127.0.0.1", "NODE_USE_ENV_PROXY=1",
	}, environment...)
	answer, err := command.Output()
	t.Logf("%s", answer)
	checkError(t, err)
	expectEqual(t, "the answer is empty", strings.TrimSpace(string(answer)) == "", false)
}

// runClient runs a program that must finish one tool loop through proxy.
func runClient(t *testing.T, proxy *killingProxy, homeDirectory string, arguments ...string) {
	runIsolatedProgram(t, proxy.URL, homeDirectory, nil, arguments...)
	proxy.checkToolLoop(t)
}

func startClientTest(t *testing.T) *killingProxy {
	if *pythonPath == "" {
		t.Skip("needs -python; see .ci/checks/agents")
	}
	t.Parallel()
	return startKillingProxy(startCluster(t, "--nodes=3", slowTokenRate))
}

func TestFrameworksSurviveKill(t *testing.T) {
	t.Parallel()
	for _, language := range []struct{ interpreter, script, clients string }{
		{*pythonPath, "python/tool_loop.py", "openai-chat openai-responses agents langchain anthropic"},
		{"node", "javascript/tool-loop.ts", "openai-chat openai-responses agents vercel-chat vercel-responses langchain anthropic"},
	} {
		for client := range strings.FieldsSeq(language.clients) {
			t.Run(language.script+"/"+client, func(t *testing.T) {
				runClient(t, startClientTest(t), t.TempDir(), language.interpreter, language.script, client)
			})
		}
	}
}

// codexConfig takes the base URL. Its other settings stop requests to OpenAI's servers.
const codexConfig = `
model = "fake-agent"
model_provider = "tandem"
model_providers.tandem = { name = "Tandem", base_url = "%s/v1", env_key = "OPENAI_API_KEY" }

analytics.enabled = false
feedback.enabled = false
check_for_update_on_startup = false
features = { apps = false, plugins = false, statsig_gates = false, daemon_auto_start = false }
`

// configureCodex returns the command that runs Codex CLI against url, without a prompt.
func configureCodex(t *testing.T, url, homeDirectory string) []string {
	checkError(t, os.Mkdir(filepath.Join(homeDirectory, ".codex"), 0o700))
	checkError(t, os.WriteFile(filepath.Join(homeDirectory, ".codex/config.toml"), fmt.Appendf(nil, codexConfig, url), 0o600))
	return []string{"javascript/node_modules/.bin/codex", "exec", "--skip-git-repo-check", "--sandbox=read-only", "--cd", t.TempDir()}
}

func TestCodexSurvivesKill(t *testing.T) {
	proxy := startClientTest(t)
	homeDirectory := t.TempDir()
	runClient(t, proxy, homeDirectory, append(configureCodex(t, proxy.URL, homeDirectory), "List the files.")...)
}
