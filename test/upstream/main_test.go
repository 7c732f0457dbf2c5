// Package upstream tests clusters whose nodes drive inference servers. Without a real server it uses a mock.
package upstream

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
	"github.com/caldera-inference/tandem/test/harness"
)

const waitTimeout = 5 * time.Minute

var (
	waitUntil = polling.NewWaiter(waitTimeout)

	binaryDirectory string
	buildBinaries   = sync.OnceValue(func() error { return harness.BuildBinaries(binaryDirectory, false) })
)

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "tandem-upstream"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testCluster has three nodes, which get its servers in turn.
type testCluster struct {
	*cluster.Cluster
	t          testing.TB
	servers    []server
	api        *client.Client
	url, model string
}

func startCluster(t testing.TB, servers []server, nodeArguments ...string) *testCluster {
	mustSucceed(t, buildBinaries())
	directory, err := os.MkdirTemp(t.ArtifactDir(), "cluster")
	mustSucceed(t, err)
	options := cluster.Options{Executable: filepath.Join(binaryDirectory, "tandem"), Directory: directory, NodeCount: 3, NodeArguments: nodeArguments}
	for _, server := range servers {
		options.Upstreams = append(options.Upstreams, server.getURL())
	}
	local, err := cluster.Start(t.Context(), options)
	mustSucceed(t, err)
	t.Cleanup(local.Stop)
	status, err := cluster.FetchEngineStatus(t.Context(), local.Nodes[0])
	mustSucceed(t, err)
	api, err := client.New(client.Config{Gateways: []string{local.Gateways[0].URL}})
	mustSucceed(t, err)
	return &testCluster{Cluster: local, t: t, servers: servers, api: api, url: local.Gateways[0].URL, model: status.Models[0]}
}

func (c *testCluster) getServer(node *cluster.Member) server {
	return c.servers[slices.Index(c.Nodes, node)%len(c.servers)]
}

// getOwner returns nil if the turn has ended. It also checks that the status reports the protection log.
func (c *testCluster) getOwner(sessionID string) *cluster.Member {
	status, err := c.api.GetStatus(c.t.Context(), sessionID)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	mustSucceed(c.t, err)
	if status.Protection != client.ProtectionLog && status.Protection != client.ProtectionRepairing {
		c.t.Errorf("the session has the protection %q, expected log", status.Protection)
	}
	owner, err := c.FindMember(status.Owner)
	mustSucceed(c.t, err)
	return owner
}

func (c *testCluster) getMetric(node *cluster.Member, name string) float64 {
	return fetchMetric(c.t, node.AdminURL, name)
}

func fetchMetric(t testing.TB, baseURL, name string) float64 {
	response, err := http.Get(baseURL + "/metrics")
	mustSucceed(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	mustSucceed(t, err)
	match := regexp.MustCompile(fmt.Sprintf(`(?m)^%s (.*)$`, name)).FindSubmatch(metrics)
	if match == nil {
		t.Fatalf("%s has no metric %s", baseURL, name)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	mustSucceed(t, err)
	return value
}
