package cli

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// postTurn sends a request whose ID is requestID, with that as its idempotency key if hasKey is set.
func postTurn(t *testing.T, gateway *cluster.Member, path, body, requestID string, hasKey bool) (*http.Response, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Request-Id", requestID)
	if hasKey {
		request.Header.Set("Idempotency-Key", requestID)
	}
	return http.DefaultClient.Do(request)
}

// fetchKeyedTurn returns the status and the body of the answer, or the text of an error.
func fetchKeyedTurn(t *testing.T, gateway *cluster.Member, path, body, key string) string {
	response, err := postTurn(t, gateway, path, body, key, true)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err.Error()
	}
	return response.Status + " " + string(content)
}

// listBilledLines returns the output of tandem usage --json for requestID.
func listBilledLines(t *testing.T, directory, requestID string) []usage.Line {
	output, _ := runUsageCommand("", directory, "--json") // It fails until there is a record.
	var period usage.Period
	_, err := period.ReadLog(strings.NewReader(output))
	requireNoError(t, err)
	return slices.DeleteFunc(period.ListLines(), func(line usage.Line) bool { return line.RequestID != requestID })
}

func waitForOnlyLine(t *testing.T, directory, requestID string) usage.Line {
	t.Helper()
	waitUntil(t, requestID+" is billed", func() bool { return len(listBilledLines(t, directory, requestID)) > 0 })
	lines := listBilledLines(t, directory, requestID)
	if len(lines) != 1 {
		t.Errorf("%s is billed as %+v, expected one turn", requestID, lines)
	}
	return lines[0]
}

const chatPath = "/v1/chat/completions"

func formatChatBody(maxTokens int, isStreamed bool) string {
	return fmt.Sprintf(`{"model":"fake-random","max_tokens":%d,"stream":%t,"messages":[{"role":"user","content":%q}]}`,
		maxTokens, isStreamed, strings.Repeat("The river is wide. ", 200))
}

func TestIdempotencyKeyGetsOneTurn(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, local := launchCluster(t, directory, "--nodes=4", "--gateways=2", "--block-size=16")
	for key, request := range map[string]struct{ path, body string }{
		"chat":           {chatPath, formatChatBody(5, false)},
		"chat stream":    {chatPath, formatChatBody(5, true)},
		"message stream": {"/v1/messages", formatChatBody(5, true)},
		"text":           {"/v1/completions", `{"model":"fake-random","max_tokens":5,"prompt":"Hello"}`},
		"response":       {"/v1/responses", `{"model":"fake-random","max_output_tokens":5,"input":"Hello"}`},
		"unstored":       {"/v1/responses", `{"model":"fake-random","max_output_tokens":5,"input":"Hello","store":false,"stream":true}`},
		"background":     {"/v1/responses", `{"model":"fake-agent","max_output_tokens":5,"input":"Hello","background":true}`},
	} {
		var answers [3]string
		var group sync.WaitGroup
		for index, gateway := range local.Gateways {
			group.Go(func() { answers[index] = fetchKeyedTurn(t, gateway, request.path, request.body, key) })
		}
		group.Wait()
		waitForOnlyLine(t, directory, key)
		answers[2] = fetchKeyedTurn(t, local.Gateways[1], request.path, request.body, key)
		if !strings.HasPrefix(answers[0], "200") || answers[1] != answers[0] || answers[2] != answers[0] {
			t.Errorf("the answers for key %q are %q, expected equal successes", key, answers)
		}
		requireContains(t, fetchKeyedTurn(t, local.Gateways[0], request.path, strings.Replace(request.body, "5", "6", 1), key), "409 ", "Idempotency-Key")
		waitForOnlyLine(t, directory, key)
	}

	nextBody := strings.Replace(formatChatBody(5, false), "]", `,{"role":"assistant","content":"Yes"},{"role":"user","content":"Why?"}]`, 1)
	fetchKeyedTurn(t, local.Gateways[0], chatPath, nextBody, "next")
	if line := waitForOnlyLine(t, directory, "next"); line.CachedTokens < line.InputTokens*9/10 {
		t.Errorf("the next turn is billed as %+v, expected nearly all of its input to be cached", line)
	}
}

// startChatStream returns the rest of a stream that has begun with start.
func startChatStream(t *testing.T, gateway *cluster.Member, maxTokens int, requestID string, hasKey bool) (start string, rest io.Reader) {
	response, err := postTurn(t, gateway, chatPath, formatChatBody(maxTokens, true), requestID, hasKey)
	requireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	reader := bufio.NewReader(response.Body)
	for range 8 {
		line, err := reader.ReadString('\n')
		requireNoError(t, err)
		start += line
	}
	return start, reader
}

func TestGatewayCrashCostsOnlyARetry(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, local := launchCluster(t, directory, "--nodes=3", "--gateways=2", "--block-size=16")
	start, _ := startChatStream(t, local.Gateways[0], 100, "keyed", true)
	startChatStream(t, local.Gateways[0], 100_000, "unkeyed", false)
	requireNoError(t, local.Signal(local.Gateways[0], syscall.SIGKILL))

	requireContains(t, fetchKeyedTurn(t, local.Gateways[1], chatPath, formatChatBody(100, true), "keyed"), "200 OK "+start, `"finish_reason":"length"`)
	if line := waitForOnlyLine(t, directory, "keyed"); line.OutputTokens != 100 {
		t.Errorf("the turn with a key is billed as %+v, expected 100 output tokens", line)
	}
	waitUntil(t, "the turn without a key has ended", func() bool {
		return strings.Count(fetchMetrics(t, local.Nodes...), "tandem_node_sessions_generating 0\n") == len(local.Nodes)
	})
	if lines := listBilledLines(t, directory, "unkeyed"); len(lines) > 0 {
		t.Errorf("the turn without a key is billed as %+v, expected it to be free", lines)
	}
}

func TestRetryOfLostTurnStartsAnother(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--nodes=5", "--racks=5", "--block-size=16")
	gateway := local.Gateways[0]
	start, rest := startChatStream(t, gateway, 100_000, "lost", true)
	lostID := regexp.MustCompile(`chatcmpl-(\w+)_0-\d+`).FindStringSubmatch(start)
	lost := eventReader{t: t, sessionID: lostID[1]}
	replicas := lost.listReplicas(local)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range replicas {
			requireNoError(t, local.Signal(node, signal))
		}
	}
	end, _ := io.ReadAll(rest) // The gateway may abort the connection after the error event.
	requireContains(t, string(end), "session_lost")
	if retried, _ := startChatStream(t, gateway, 100_000, "lost", true); strings.Contains(retried, lostID[0]) {
		t.Errorf("the retry starts with %q, expected another session", retried)
	}
}
