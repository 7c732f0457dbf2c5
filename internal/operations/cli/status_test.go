package cli

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/overview"
)

func TestStatus(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	keysPath := filepath.Join(directory, "keys.txt")
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme\n"), 0o600))
	_, local := launchCluster(t, directory, "--nodes=3", "--tls", "--block-size=16", "--api-keys", keysPath)
	stream, owner := startStream(t, local, nil, 10000)
	runStatus := func(expectedExitCode int, arguments ...string) string {
		t.Helper()
		return runTandem(t, expectedExitCode, append([]string{"status", "--dir", directory}, arguments...)...)
	}

	requireContains(t, runStatus(0), "node-2  rack-2", "1/576", "gateway-0")
	requireContains(t, runStatus(0, "node", owner.Name), owner.Rack, "Headroom")
	requireContains(t, runStatus(0, "gateway-0", "--json"), `"kind": "gateway"`, `"streams": 1`)
	requireContains(t, runStatus(0, "session", stream.SessionID(), "--tenant=acme"), "generating", "owner", "buddy")
	requireContains(t, runStatus(0, stream.SessionID(), "--tenant=acme", "--json"), `"state": "generating"`)
	requireContains(t, runStatus(0, stream.SessionID()), "acme", "generating")
	requireContains(t, runStatus(1, stream.SessionID(), "--tenant=other"), "not found")

	for _, baseURL := range []string{local.Gateways[0].AdminURL, startDashboardServer(t, directory)} {
		for _, path := range []string{"/", "/static/main.js", "/v1/overview"} {
			requireHTTPStatus(t, baseURL+path, nil, http.StatusOK)
			requireHTTPStatus(t, baseURL+path, http.Header{"Origin": {"https://example.com"}}, http.StatusForbidden)
		}
	}
	requireHTTPStatus(t, local.Gateways[0].URL+"/v1/overview", http.Header{"Authorization": {"Bearer " + testAPIKey}}, http.StatusNotFound)

	requireNoError(t, local.Signal(owner, syscall.SIGSTOP))
	var snapshot overview.Snapshot
	requireNoError(t, json.Unmarshal([]byte(runStatus(0, "--json")), &snapshot))
	if len(snapshot.Nodes) != 3 || snapshot.Total.MaxStreams != 2*192 {
		t.Errorf("expected 3 nodes of which 2 respond, received %+v", snapshot)
	}
	waitUntil(t, "the failover is listed", func() bool {
		return regexp.MustCompile(`failover +\w+_silent +` + owner.Name).MatchString(runStatus(0))
	})
}

func TestStatusRejectsInvalidArguments(t *testing.T) {
	t.Parallel()
	requireContains(t, runTandem(t, 1, "status"), "--dir or --etcd-endpoints")
	requireContains(t, runTandem(t, 1, "status", "rack", "a"), "expected cell, node, gateway or session")
	requireContains(t, runTandem(t, 1, "status", "node", ""), "is empty")
	requireContains(t, runTandem(t, 1, "status", "--serve=127.0.0.1:0", "--json"), "neither arguments nor --json")
	if err := serveDashboard(t.Context(), ":0", nil, nil, t.Output()); err == nil {
		t.Error("--serve accepted an address that is not loopback")
	}
}

// startDashboardServer runs "tandem status --serve" and returns its base URL.
func startDashboardServer(t *testing.T, clusterDirectory string) (baseURL string) {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "status.log")
	process, err := cluster.StartProcess([]string{os.Args[0], "status", "--dir", clusterDirectory, "--serve=127.0.0.1:0"}, logPath)
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, process.Signal(syscall.SIGTERM))
		if <-process.Exited(); !process.GetExitState().Success() {
			t.Errorf("tandem status --serve ended with %v", process.GetExitState())
		}
	})
	waitUntil(t, "the URL is printed", func() bool {
		output, _ := os.ReadFile(logPath)
		baseURL = string(regexp.MustCompile(`http://[\d.:]+`).Find(output))
		return baseURL != ""
	})
	return baseURL
}

func requireHTTPStatus(t *testing.T, url string, header http.Header, expected int) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireNoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		t.Errorf("GET %s with headers %v: status is %d, expected %d", url, header, response.StatusCode, expected)
	}
}

func TestStatusAndMetricsNameEachNodesModels(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, local := launchCluster(t, directory, "--nodes=2")
	requireContains(t, fetchMetrics(t, local.Nodes[0]), `tandem_node_model_info{model="fake"} 1`, `tandem_node_model_info{model="fake-random"} 1`)
	waitUntil(t, "both nodes' rows name their models", func() bool {
		return strings.Count(runTandem(t, 0, "status", "--dir", directory), "  fake,fake-") == 2
	})
}
