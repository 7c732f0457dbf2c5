// Package caching_test checks prefix reuse through the HTTP APIs of real processes.
package caching_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/operations/cli"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const (
	blockSize     = 1024
	bytesPerToken = blockSize / fake.TokensPerBlock
	// maxLostTokens is the end of an input that its continuation may compute again: the
	// partial block, and the one with the template's last marker.
	maxLostTokens = 2 * fake.TokensPerBlock
)

// TestMain lets the test binary stand in for tandem when it is started as a member.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) == 1 || strings.HasPrefix(os.Args[1], "-"):
		m.Run()
	case os.Args[1] == optionalLimitCommand:
		err = runOptionalLimitNode(os.Args[2:])
	default:
		err = cli.NewCommand().Execute()
	}
	if err != nil {
		os.Exit(1)
	}
}

// testCluster sends each request through the next gateway.
type testCluster struct {
	*cluster.Cluster
	t            testing.TB
	tenant       string
	requestCount int
}

// startCluster starts six nodes on three racks, and two gateways. With tenants, it requires API keys.
func startCluster(t *testing.T, tenants ...string) *testCluster {
	options := cluster.Options{
		Directory: t.TempDir(), NodeCount: 6, RackCount: 3, GatewayCount: 2, NodeMemoryBytes: 256 << 20,
		NodeArguments: []string{fmt.Sprint("--block-size=", blockSize), "--token-rate=200", "--prefill-rate=200000"},
	}
	if len(tenants) > 0 {
		options.GatewayArguments = []string{"--api-keys=" + gatewaytest.WriteKeyFile(t, tenants...)}
	}
	return startClusterWith(t, options)
}

func startClusterWith(t testing.TB, options cluster.Options) *testCluster {
	if _, isTest := t.(*testing.T); isTest {
		longtest.SkipUnlessEnabled(t)
	}
	started, err := cluster.Start(t.Context(), options)
	c := &testCluster{Cluster: started, t: t}
	c.checkError(err)
	t.Cleanup(started.Stop)
	return c
}

func (c *testCluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func generateText(seed, tokenCount int) string {
	return workload.Text{Seed: uint64(seed), TokenCount: tokenCount}.Generate()
}

type object = map[string]any

// sendRequest requires a successful status.
func (c *testCluster) sendRequest(method, url string, body object) (http.Header, []byte) {
	c.t.Helper()
	var encoded bytes.Buffer
	if body != nil {
		c.checkError(json.NewEncoder(&encoded).Encode(body))
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, url, &encoded)
	c.checkError(err)
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+gatewaytest.GetAPIKey(c.tenant))
	response, err := http.DefaultClient.Do(request)
	c.checkError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	c.checkError(err)
	if response.StatusCode >= http.StatusMultipleChoices {
		c.t.Fatalf("%s %s: status %d: %s", method, url, response.StatusCode, content)
	}
	return response.Header, content
}

func (c *testCluster) selectURL(path string) string {
	c.requestCount++
	return c.Gateways[c.requestCount%len(c.Gateways)].URL + path
}

// answer is what the tests need of the response of any API.
type answer struct {
	sessionID, id, text       string
	inputTokens, cachedTokens int
}

func findNumber(content []byte, pattern string) (value float64) {
	if match := regexp.MustCompile(pattern + `([0-9.e+]+)`).FindSubmatch(content); match != nil {
		value, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return value
}

func (c *testCluster) generateAnswer(path string, body object) answer {
	c.t.Helper()
	header, content := c.sendRequest(http.MethodPost, c.selectURL(path), body)
	var parsed struct {
		ID      string
		Choices []struct {
			Text    string
			Message struct{ Content string }
		}
		Content []struct{ Text string }
		Output  []struct{ Content []struct{ Text string } }
	}
	c.checkError(json.Unmarshal(content, &parsed))
	// The Messages API does not count cached tokens among its input_tokens.
	readTokens := int(findNumber(content, `"cache_read_input_tokens":`))
	result := answer{
		sessionID: header.Get("Tandem-Session-Id"), id: parsed.ID,
		inputTokens:  int(findNumber(content, `"(?:prompt|input)_tokens":`)) + readTokens,
		cachedTokens: int(findNumber(content, `"cached_tokens":`)) + readTokens,
	}
	switch {
	case len(parsed.Choices) > 0:
		result.text = parsed.Choices[0].Text + parsed.Choices[0].Message.Content
	case len(parsed.Output) > 0:
		result.text = parsed.Output[0].Content[0].Text
	default:
		result.text = parsed.Content[0].Text
	}
	return result
}

// api sends a history of user and assistant texts in turn.
type api func(c *testCluster, history []string) answer

func listMessages(history []string) (messages []object) {
	for index, text := range history {
		messages = append(messages, object{"role": []string{"user", "assistant"}[index%2], "content": text})
	}
	return messages
}

func sendChat(c *testCluster, history []string) answer {
	return c.generateAnswer("/v1/chat/completions", object{"model": "fake", "max_tokens": 20, "messages": listMessages(history)})
}

func sendStoredResponse(c *testCluster, history []string) answer {
	return c.generateAnswer("/v1/responses", object{"model": "fake", "max_output_tokens": 20, "input": listMessages(history), "store": true})
}

var apis = map[string]api{
	"chat":             sendChat,
	"stored responses": sendStoredResponse,
	"responses": func(c *testCluster, history []string) answer {
		return c.generateAnswer("/v1/responses", object{"model": "fake", "max_output_tokens": 20, "input": listMessages(history), "store": false})
	},
	"messages": func(c *testCluster, history []string) answer {
		return c.generateAnswer("/v1/messages", object{"model": "fake", "max_tokens": 20, "messages": listMessages(history)})
	},
	"completions": func(c *testCluster, history []string) answer {
		return c.generateAnswer("/v1/completions", object{"model": "fake", "max_tokens": 20, "prompt": strings.Join(history, "")})
	},
}

// conversation is a client that resends its history.
type conversation struct {
	send    api
	history []string
	answers []answer
}

func (c *testCluster) addTurn(v *conversation, input string) answer {
	v.history = append(slices.Clip(v.history), input)
	result := v.send(c, v.history)
	v.history = append(v.history, result.text)
	v.answers = append(v.answers, result)
	return result
}

// continueConversation requires that the turn runs in the session of the previous one, on its blocks.
func (c *testCluster) continueConversation(v *conversation, description string) {
	c.t.Helper()
	previous := v.answers[len(v.answers)-1]
	next := c.addTurn(v, generateText(len(v.history), 200))
	if next.sessionID != previous.sessionID || next.cachedTokens < previous.inputTokens-maxLostTokens {
		c.t.Errorf("%s: turn %d has %d cached tokens in session %s, expected %d in session %s",
			description, len(v.answers), next.cachedTokens, next.sessionID, previous.inputTokens, previous.sessionID)
	}
}

func (c *testCluster) sumMetric(name string, members ...*cluster.Member) (sum float64) {
	for _, member := range members {
		if c.IsRunning(member) {
			_, content := c.sendRequest(http.MethodGet, member.AdminURL+"/metrics", nil)
			if !bytes.Contains(content, []byte("\n"+name+" ")) {
				c.t.Fatalf("%s has no metric %s", member.Name, name)
			}
			sum += findNumber(content, "\n"+name+" ")
		}
	}
	return sum
}

func (c *testCluster) sumNodeMetric(name string) float64 {
	return c.sumMetric("tandem_node_"+name, c.Nodes...)
}

// waitForCopies waits until sessionCount sessions have an owner, a buddy and a standby, all complete.
func (c *testCluster) waitForCopies(sessionCount float64) {
	c.t.Helper()
	gatewaytest.WaitUntil(c.t, fmt.Sprint(sessionCount, " sessions have three complete copies"), func() bool {
		return c.sumNodeMetric("sessions_owned")+c.sumNodeMetric("sessions_cached") == sessionCount &&
			c.sumNodeMetric("sessions_backed") == sessionCount && c.sumNodeMetric("sessions_standing") == sessionCount &&
			c.sumNodeMetric("sessions_repairing")+c.sumNodeMetric("sessions_standby_incomplete") == 0
	})
}

// waitForHeldTokens waits until the nodes hold three copies of tokenCount tokens, within 5%.
func (c *testCluster) waitForHeldTokens(tokenCount int) {
	c.t.Helper()
	expectedBytes := float64(3 * tokenCount * bytesPerToken)
	gatewaytest.WaitUntil(c.t, fmt.Sprint("the nodes hold ", expectedBytes, " bytes"), func() bool {
		heldBytes := c.sumNodeMetric("held_bytes")
		return heldBytes >= 0.95*expectedBytes && heldBytes <= 1.05*expectedBytes
	})
}

func (c *testCluster) stopMembers(signal syscall.Signal, members ...*cluster.Member) {
	for _, member := range members {
		c.checkError(c.Signal(member, signal))
	}
	for _, member := range members {
		c.checkError(c.WaitForExit(c.t.Context(), member))
	}
}

func (c *testCluster) restartMembers(members ...*cluster.Member) {
	for _, member := range members {
		c.checkError(c.Restart(c.t.Context(), member))
	}
	c.checkError(c.WaitUntilReady(c.t.Context(), members...))
}
