package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"
)

func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), *binaryPath, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode {
		t.Errorf("tandem %q: %v, expected exit code %d\n%s", arguments, err, expectedExitCode, output)
	}
	return string(output)
}

func TestFlagDefaults(t *testing.T) {
	help := runCommand(t, 0, "cluster", "--help")
	for name, value := range map[string]string{
		"max-streams": "192", "link-gbps": "10", "token-rate": "40", "prefill-rate": "10000", "block-size": "65536",
		"buddies": "1", "pause-limit": "3s", "protection": "full", "max-context-tokens": "1048576", "abandon-timeout": "1m0s", "resident-timeout": "1h0m0s",
	} {
		if !regexp.MustCompile(`--` + name + ` .*\(default ` + value + `\)`).MatchString(help) {
			t.Errorf("help lacks --%s with default %s", name, value)
		}
	}
}

func TestCommands(t *testing.T) {
	requireLongRun(t)
	runCommand(t, 0, "demo")
	for _, invalidFlag := range []string{"--block-size=24", "--buddies=3", "--nodes=0", "--link-gbps=0", "--token-rate=-1", "--memory=x"} {
		runCommand(t, 1, "cluster", "--port=0", "--dir", t.TempDir(), invalidFlag)
	}
	c := startCluster(t, "--gateways 2 --tls --drain-timeout 3s")
	u := c.startStreams(1, 400)[0]
	runCommand(t, 0, "status", "--dir", c.directory)
	runCommand(t, 0, "drain", "--dir", c.directory, u.session.getStatus().Owner)
	expectEqual(t, "protection after a drain", u.session.getStatus().Protection, "full")
	q, isSignalled := u.request, false
	q.gateway = c.Gateways[1]
	q.handleEvent = func(string) bool {
		if !isSignalled {
			c.sendSignal(syscall.SIGTERM, q.gateway)
		}
		isSignalled = true
		return true
	}
	c.expectResponse(c.sendRequest(q), 200, "gateway_draining")
	c.waitForExit(pauseLimit, q.gateway)
	u.expectOutcome("length")
	c.checkRecord()
}

// TestClusterShutdown includes a restarted and a frozen member.
func TestClusterShutdown(t *testing.T) {
	requireLongRun(t)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGKILL} {
		c := startCluster(t, "--gateways 2 --coordinators 3")
		members := slices.Concat(c.Gateways, c.Nodes, c.Coordinators)
		for _, m := range members {
			for _, path := range []string{"/readyz", "/healthz", "/metrics", "/debug/pprof/"} {
				status, _ := fetchURL(m.AdminURL + path)
				expectEqual(t, "status of "+m.Name+path, status, 200)
			}
		}
		c.newSession().runTurn("", 1)
		c.checkRecord()
		c.sendSignal(syscall.SIGKILL, c.Nodes[0])
		c.restartMembers(c.Nodes[0])
		if signal != syscall.SIGKILL { // Only a running launcher can end a frozen member.
			c.sendSignal(syscall.SIGSTOP, c.Nodes[1])
		}
		requireNoError(t, c.launcher.Process.Signal(signal))
		c.waitForExit(10*time.Second, members...)
		if signal != syscall.SIGKILL {
			requireNoError(t, c.launcher.Wait())
			_, err := os.Stat(filepath.Join(c.directory, "cluster.json"))
			expectEqual(t, "absence of cluster.json", os.IsNotExist(err), true)
		}
	}
}
