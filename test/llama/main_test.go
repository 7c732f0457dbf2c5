// Package llama tests clusters whose nodes run llama.cpp. Run it with .ci/run llama.
package llama

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

const waitTimeout = 2 * time.Minute

type testCluster struct {
	*cluster.Cluster
	t   testing.TB
	api *client.Client
	url string
}

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster starts a node for each of modelPaths. It paces the random models.
func startCluster(t testing.TB, modelPaths []string, nodeArguments ...string) *testCluster {
	t.Helper()
	executable := getExecutablePath(t)
	if strings.HasPrefix(filepath.Base(modelPaths[0]), "random") {
		executable = installPacedExecutable(t)
	}
	return startClusterWithExecutable(t, executable, modelPaths, nodeArguments...)
}

func getExecutablePath(t testing.TB) string { return llamatest.GetInstalledPath(t, "../tandem") }

func startClusterWithExecutable(t testing.TB, executable string, modelPaths []string, nodeArguments ...string) *testCluster {
	t.Helper()
	directory, err := os.MkdirTemp(t.ArtifactDir(), "cluster")
	mustSucceed(t, err)
	local, err := cluster.Start(t.Context(), cluster.Options{
		Executable:    executable,
		Directory:     directory,
		NodeCount:     len(modelPaths),
		NodeArguments: append(nodeArguments, "--model="+modelPaths[0], "--llama-library="+llamatest.GetInstalledPath(t, "lib")),
		ConfigureMember: func(manifest *cluster.Manifest, member *cluster.Member) error {
			if index := slices.Index(manifest.Nodes, member); index >= 0 {
				member.SetFlag("model", modelPaths[index])
			}
			return nil
		},
	})
	mustSucceed(t, err)
	t.Cleanup(local.Stop)
	// Without retries, a complete stream has used one connection.
	api, err := client.New(client.Config{Gateways: []string{local.Gateways[0].URL}, RetryTimeout: -1})
	mustSucceed(t, err)
	return &testCluster{Cluster: local, t: t, api: api, url: local.Gateways[0].URL}
}

func repeatModel(t testing.TB, name string, nodeCount int) []string {
	return slices.Repeat([]string{llamatest.GetModelPath(t, name)}, nodeCount)
}

// linkModel returns a path at which the model name has the name newName.
func linkModel(t testing.TB, name, newName string) string {
	path := filepath.Join(t.TempDir(), newName+".gguf")
	mustSucceed(t, os.Symlink(llamatest.GetModelPath(t, name), path))
	return path
}

var waitUntil = polling.NewWaiter(waitTimeout)

func (c *testCluster) getOwner(sessionID string) *cluster.Member {
	status, err := c.api.GetStatus(c.t.Context(), sessionID)
	mustSucceed(c.t, err)
	owner, err := c.FindMember(status.Owner)
	mustSucceed(c.t, err)
	return owner
}

func (c *testCluster) restartNode(node *cluster.Member) {
	mustSucceed(c.t, c.Restart(c.t.Context(), node))
	mustSucceed(c.t, c.WaitUntilReady(c.t.Context(), node))
}

func (c *testCluster) drainAndRestartNode(node *cluster.Member) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	mustSucceed(c.t, c.Signal(node, syscall.SIGTERM))
	mustSucceed(c.t, c.WaitForExit(ctx, node))
	c.restartNode(node)
}

// getEnginePID returns 0 while node has no engine.
func (c *testCluster) getEnginePID(node *cluster.Member) int {
	status, err := cluster.FetchEngineStatus(c.t.Context(), node)
	mustSucceed(c.t, err)
	return status.EnginePID
}

// waitForProtection waits until the sessions have their buddies again, after which
// the next fault is a single one.
func (c *testCluster) waitForProtection() {
	mustSucceed(c.t, c.WaitUntilReady(c.t.Context(), c.Nodes...))
	for _, node := range c.Nodes {
		waitUntil(c.t, node.Name+" has repaired its sessions", func() bool {
			response, err := http.Get(node.AdminURL + "/metrics")
			mustSucceed(c.t, err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			mustSucceed(c.t, err)
			return bytes.Contains(metrics, []byte("\ntandem_node_sessions_repairing 0\n")) && bytes.Contains(metrics, []byte("\ntandem_node_sessions_sealed 0\n"))
		})
	}
}
