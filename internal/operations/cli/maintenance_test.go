package cli

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

func isURLReady(t *testing.T, baseURL string) bool {
	return admin.NewClient(nil).Probe(t.Context(), baseURL+"/readyz") == nil
}

// restartMember runs the command of member again, until the test ends.
func (c *observedCluster) restartMember(member *cluster.Member, arguments ...string) {
	process, err := cluster.StartProcess(slices.Concat(member.Command, arguments), member.LogPath)
	requireNoError(c.t, err)
	c.t.Cleanup(func() {
		process.Kill()
		<-process.Exited()
	})
}

func TestLossAndRestoreOfDirectory(t *testing.T) {
	t.Parallel()
	dataDirectory, snapshotPath := t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	c := launchObservedCluster(t, "--nodes=2", "--coordinators=1")
	c.runCommand(0, "coordinator", "snapshot", snapshotPath)
	c.runCommand(0, "drain", "node-0")
	waitUntil(t, "node-0 has exited", func() bool { return !c.IsRunning(c.Nodes[0]) })
	c.restartMember(c.Nodes[0])
	waitUntil(t, "a turn without a reader runs", func() bool {
		return postRequest(c.Gateways[0].URL+"/v1/responses", `{"model":"fake","input":"a","background":true,"max_output_tokens":100000}`) == nil
	})
	requireNoError(t, c.Signal(c.Coordinators[0], syscall.SIGKILL))
	waitUntil(t, "only the load balancer's check passes", func() bool {
		return !isURLReady(t, c.Nodes[0].AdminURL) && !isURLReady(t, c.Gateways[0].AdminURL) && isURLReady(t, c.Gateways[0].URL)
	})
	runTandem(t, 0, slices.Concat([]string{"coordinator", "restore", snapshotPath}, c.Coordinators[0].Command[2:], []string{"--data-dir", dataDirectory})...)
	c.restartMember(c.Coordinators[0], "--data-dir", dataDirectory)
	waitUntil(t, "the restored coordinator is ready", func() bool { return isURLReady(t, c.Coordinators[0].AdminURL) })
	// The snapshot lists the first process of node-0, which is no successor of the second.
	c.waitForOutput(`(?s)node-0 +rack-0 +ready.*sessions failed in the last 10 minutes: 1 \(session_lost\)`, "status")
}

func TestSuccessorExportsErrorsOfExitedPredecessor(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	gateway := c.Gateways[0]
	c.createSession("deleted", 100_000, http.StatusOK)
	c.restartMember(gateway)
	c.waitForOutput("gateway-0-draining", "status")
	c.runCommand(0, "sessions", "delete", "deleted")
	waitUntil(t, "the predecessor has exited", func() bool { return !c.IsRunning(gateway) })
	response, err := http.Get(gateway.AdminURL + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	requireContains(t, string(metrics), `tandem_gateway_stream_errors_total{code="session_deleted"} 1`+"\n")
}

func TestDrainFailsIfGatewayEndsStreams(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2", "--drain-timeout=100ms")
	c.createSession("interrupted", 100_000, http.StatusOK)
	requireContains(t, c.runCommand(1, "drain", "gateway-0"), "gateway_draining")
}

func TestNodeWithStalledLogRegistersAndDrains(t *testing.T) {
	t.Parallel()
	c := launchObservedCluster(t, "--nodes=2")
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	requireNoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, _ = writer.WriteString(strings.Repeat("x", 1<<22)) // It times out once the pipe is full.
	arguments := slices.Concat(c.Nodes[0].Command[1:], []string{"--name=stalled", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"})
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	node := exec.CommandContext(ctx, c.Nodes[0].Command[0], arguments...)
	node.Stderr = writer
	requireNoError(t, node.Start())
	c.waitForOutput(`stalled +rack-0 +ready`, "status")
	requireNoError(t, node.Process.Signal(syscall.SIGTERM))
	requireNoError(t, node.Wait())
}

type silentGateway struct{}

func (silentGateway) SendRequest(ctx context.Context, _, _ string) error {
	<-ctx.Done()
	return context.Cause(ctx)
}

func TestDeletesEndIfGatewayIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, ids := time.Now(), make([]string, 10*deleteConcurrency)
		failures := sendDeletes(t.Context(), silentGateway{}, "", tenant.Tenant{}, ids)
		if len(failures) != len(ids) || time.Since(start) != deleteSilenceTimeout {
			t.Errorf("%d of %d deletes failed after %v, expected all after %v", len(failures), len(ids), time.Since(start), deleteSilenceTimeout)
		}
	})
}
