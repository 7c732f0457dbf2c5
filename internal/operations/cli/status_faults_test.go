package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/overview"
)

// observedCluster is a local cluster as its operator and its clients see it.
type observedCluster struct {
	*cluster.Cluster
	t         *testing.T
	directory string
}

func launchObservedCluster(t *testing.T, arguments ...string) *observedCluster {
	t.Helper()
	directory := t.TempDir()
	_, local := launchCluster(t, directory, append(arguments, "--block-size=16", "--token-rate=20")...)
	return &observedCluster{local, t, directory}
}

func (c *observedCluster) runCommand(expectedExitCode int, arguments ...string) string {
	c.t.Helper()
	return runTandem(c.t, expectedExitCode, append(arguments, "--dir", c.directory)...)
}

// waitForOutput repeats a command until its output matches pattern, and returns that output.
func (c *observedCluster) waitForOutput(pattern string, arguments ...string) (output string) {
	c.t.Helper()
	for deadline := time.Now().Add(commandTimeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if output = c.runCommand(0, arguments...); regexp.MustCompile(pattern).MatchString(output) {
			return output
		}
	}
	c.t.Fatalf("the output of tandem %v does not match %q:\n%s", arguments, pattern, output)
	return ""
}

// sendRequest returns the body of the response, which is closed at the end of the test.
func (c *observedCluster) sendRequest(route, requestID, body string, expectedStatus int) io.Reader {
	c.t.Helper()
	header := http.Header{"Authorization": {"Bearer " + testAPIKey}, "X-Request-Id": {requestID}}
	response := gatewaytest.SendRequest(c.t, c.Gateways[0].URL, route, body, header)
	c.t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != expectedStatus {
		c.t.Fatalf("%s: status %d, expected %d", route, response.StatusCode, expectedStatus)
	}
	return response.Body
}

// createSession returns after the first token.
func (c *observedCluster) createSession(id string, maxTokens, expectedStatus int) {
	c.t.Helper()
	body := fmt.Sprintf(`{"id":%q,"model":"fake","prompt":"Hello","max_tokens":%d}`, id, maxTokens)
	_, err := io.CopyN(io.Discard, c.sendRequest("POST /v1/sessions", "request-"+id, body, expectedStatus), 1)
	requireNoError(c.t, err)
}

func (c *observedCluster) signalNodes(signal syscall.Signal) {
	c.t.Helper()
	for _, node := range c.Nodes {
		requireNoError(c.t, c.Signal(node, signal))
	}
}

// startSuccessor starts a second process with the name of member.
func (c *observedCluster) startSuccessor(member *cluster.Member, arguments ...string) {
	c.t.Helper()
	command := slices.Concat(member.Command, arguments, []string{"--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"})
	process, err := cluster.StartProcess(command, filepath.Join(c.directory, "successor.log"))
	requireNoError(c.t, err)
	c.t.Cleanup(func() {
		_ = process.Signal(syscall.SIGKILL)
		<-process.Exited()
	})
}

func TestStatusKeepsLossesAfterGatewayRestartAndOmitsCaches(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--store=", "--nodes=2")
	for index := range 3 {
		c.createSession(fmt.Sprint(index), 1, http.StatusOK)
	}
	chat := fmt.Sprintf(`{"model":"fake","max_tokens":1,"messages":[{"role":"user","content":%q}]}`, strings.Repeat("cached ", 100))
	_, err := io.ReadAll(c.sendRequest("POST /v1/chat/completions", "chat", chat, http.StatusOK))
	requireNoError(t, err)
	c.waitForOutput(`total +0/384 +\d+ +3 +4 `, "status")
	c.signalNodes(syscall.SIGSTOP)
	c.signalNodes(syscall.SIGKILL)
	const warning = `sessions failed in the last 10 minutes: 3 \(session_lost\)`
	c.waitForOutput(`(?s)cache_loss +session_lost +- +1 .*`+warning, "status")

	c.runCommand(0, "drain", "gateway-0")
	c.startSuccessor(c.Gateways[0], "--http-listen=127.0.0.1:0")
	c.waitForOutput(`(?s)gateway-0 +not_ready.*`+warning, "status")
}

func TestStatusReportsStallWithoutFailover(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	c.createSession("stalled", 10000, http.StatusOK)
	c.signalNodes(syscall.SIGSTOP)
	c.waitForOutput("streams stalled for over 3 s in the last 10 minutes: 1", "status")
	c.signalNodes(syscall.SIGCONT)
	c.waitForOutput(`(?s)stall .*(pause +\w+ +\S+ +[\d.]+s|interruption)`, "status", "stalled")
	requireContains(t, c.waitForOutput(`(?s)node-0 +rack-0 +ready.*node-1 +rack-1 +ready`, "status"), "Health: critical")
}

func TestStatusReportsPausedGateway(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	c.createSession("paused", 10000, http.StatusOK)
	requireNoError(t, c.Signal(c.Gateways[0], syscall.SIGSTOP))
	time.Sleep(3500 * time.Millisecond)
	requireNoError(t, c.Signal(c.Gateways[0], syscall.SIGCONT))
	requireContains(t, c.waitForOutput("a stream paused for", "status"), "Health: critical")
}

func TestStatusReportsStallAfterQuorumReturns(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=3")
	owner := startReader(t, c.Gateways[0], "stalled", 10000).listReplicas(c.Cluster)[0]
	frozen := append(slices.Clone(c.Coordinators), owner)
	for _, member := range frozen {
		requireNoError(t, c.Signal(member, syscall.SIGSTOP))
	}
	time.Sleep(14 * time.Second)
	for _, member := range frozen {
		requireNoError(t, c.Signal(member, syscall.SIGCONT))
	}
	output := c.waitForOutput(`(?s)(node-\d +rack-\d +ready.*){3}streams stalled for over 3 s`, "status")
	requireContains(t, output, "Health: critical", "a stream paused for")
	c.waitForOutput(`outage +no_quorum +cell-0 +1 +\d\d`, "status")
}

func TestStatusReportsCrashOfNodeWithoutSessionsOnce(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=3", "--gateways=2")
	requireNoError(t, c.Signal(c.Nodes[1], syscall.SIGKILL))
	c.waitForOutput(`departure +- +node-1 +1 `, "status")
}

func TestStatusFindsEndedAndUnauthorizedRequests(t *testing.T) {
	t.Parallel()
	keysPath := filepath.Join(t.TempDir(), "keys.txt")
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme\n"), 0o600))
	c := launchObservedCluster(t, "--nodes=2", "--api-keys", keysPath)
	const route, body = "POST /v1/chat/completions", `{"model":"fake","max_tokens":1,"messages":[{"role":"user","content":"Hello"}]}`
	var completion struct{ ID string }
	requireNoError(t, json.NewDecoder(c.sendRequest(route, "chat", body, http.StatusOK)).Decode(&completion))
	c.runCommand(0, "sessions", "delete", "--tenant=acme", "--all-sessions")
	c.waitForOutput(`(?s)State: +ended.*Request: +chat at`, "status", completion.ID)

	response := gatewaytest.SendRequest(t, c.Gateways[0].URL, route, body, http.Header{"X-Request-Id": {"without-key"}})
	requireNoError(t, response.Body.Close())
	c.waitForOutput(`Refusal: +unauthorized`, "status", "without-key")
}

func TestMemoryUseIncludesLogs(t *testing.T) {
	requireContains(t, formatMemoryUse(&overview.Load{HeldBytes: 1 << 20, LogBytes: 2 << 20, MemoryBytes: 8 << 20}), "3MiB/8MiB")
}

func TestReplacedNodeDrains(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=3")
	c.createSession("moved", 10000, http.StatusOK)
	var status struct{ Buddies []string }
	requireNoError(t, json.NewDecoder(c.sendRequest("GET /v1/sessions/moved", "status", "", http.StatusOK)).Decode(&status))
	buddy, err := c.FindMember(status.Buddies[0])
	requireNoError(t, err)
	c.startSuccessor(buddy)
	waitUntil(t, "the replaced node has drained", func() bool {
		log, _ := os.ReadFile(filepath.Join(c.directory, buddy.Name+".log"))
		return strings.Contains(string(log), `"msg":"drained"`)
	})
	c.waitForOutput(`(?s)generating.*Protection: +full.*buddy +node-\d +rack-\d +\d`, "status", "moved")
}

func TestStatusWarnsOfStuckDrain(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2", "--store=") // The session could leave for a store.
	c.createSession("idle", 1, http.StatusOK)
	requireNoError(t, c.Signal(c.Nodes[0], syscall.SIGTERM))
	c.waitForOutput("Warning: drain has moved no session.*: node-0", "status")
}

func TestOperatorSeesAndDeletesTenantSessionsInAllCells(t *testing.T) {
	t.Parallel()
	keysPath := filepath.Join(t.TempDir(), "keys.txt")
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme streams=8\n"), 0o600))
	c := launchObservedCluster(t, "--nodes=4", "--cells=2", "--api-keys", keysPath)
	for index := range 8 {
		c.createSession(fmt.Sprint("run-", index), 10000, http.StatusOK)
	}
	c.createSession("refused", 1, http.StatusTooManyRequests)
	requireContains(t, c.waitForOutput(`(?s)acme +8 +\S+ +1 +0 +0.*Health: healthy`, "status"), "cell-1  active", "tenant's limit in the last 10 minutes: acme (1)")
	requireContains(t, c.runCommand(0, "status", "cell", "1"), "node-3 (cell-1)", "(2 more")
	requireContains(t, c.runCommand(1, "status", "cell", "2"), "not found")
	requireContains(t, c.runCommand(0, "status", "request-refused"), "acme", "quota_exceeded")
	requireContains(t, c.runCommand(0, "status", "request-run-3", "--json"), `"id": "run-3"`, "generating")
	requireContains(t, c.runCommand(0, "sessions", "list", "--tenant=acme"), "run-0    generating", "run-7", "cell-0", "cell-1")

	requireContains(t, c.runCommand(1, "sessions", "delete", "--tenant=acme"), "either session IDs or --all-sessions")
	requireContains(t, c.runCommand(0, "sessions", "delete", "--tenant=acm", "--all-sessions"), "Deleted 0 of 0")
	requireContains(t, c.runCommand(1, "sessions", "delete", "--tenant=acme", "run-0", "absent"), "Deleted 1 of 2", "does not exist")
	requireContains(t, c.runCommand(0, "sessions", "delete", "--tenant=acme", "--all-sessions"), "Deleted 7 of 7")
	requireContains(t, c.runCommand(0, "sessions", "list", "--tenant=acme"), "No session")
	c.sendRequest("GET /v1/sessions/run-5", "deleted", "", http.StatusNotFound)
}
