package cli

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	testPrompt = "A confidential prompt."
	testAPIKey = "test-key-0123456789"
)

// startStream starts a session and returns its stream and its owner.
func startStream(t *testing.T, local *cluster.Cluster, httpClient *http.Client, maxTokens int) (*client.Stream, *cluster.Member) {
	t.Helper()
	api, err := client.New(client.Config{Gateways: []string{local.Gateways[0].URL}, APIKey: testAPIKey, HTTPClient: httpClient, RetryTimeout: -1})
	requireNoError(t, err)
	stream, err := api.CreateSession(t.Context(), client.CreateRequest{Model: fake.RandomModel, Prompt: testPrompt, MaxTokens: maxTokens})
	requireNoError(t, err)
	t.Cleanup(stream.Close)
	status, err := api.GetStatus(t.Context(), stream.SessionID())
	requireNoError(t, err)
	owner, err := local.FindMember(status.Owner)
	requireNoError(t, err)
	return stream, owner
}

func TestDemo(t *testing.T) {
	t.Parallel()
	requireContains(t, runTandem(t, 0, "demo"), "SIGKILL", "Pause: ", "identical")
}

func TestClusterLifecycle(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Each iteration reuses the directory of the previous one.
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		launcher, local := launchCluster(t, directory, "--nodes=3", "--racks=2", "--memory=1g", "--block-size=1k", "--idle-timeout=7s")
		restarted, paused := local.Nodes[2], local.Nodes[1]
		requireNoError(t, local.Restart(t.Context(), restarted))
		requireNoError(t, local.WaitUntilReady(t.Context(), restarted))

		var status struct{ Config nodeconfig.Config }
		requireNoError(t, admin.NewClient(nil).GetJSON(t.Context(), restarted.AdminURL+"/v1/node", &status))
		config := status.Config
		if config.Self.Name != "node-2" || config.Self.Rack != "rack-0" || config.Self.Address != restarted.Address ||
			config.MemoryBytes != 1<<30 || config.Engine.BlockSize != 1024 || config.IdleTimeout != 7*time.Second {
			t.Errorf("the restarted node has the configuration %+v", config)
		}

		if signal == syscall.SIGTERM {
			requireContains(t, runTandem(t, 1, "cluster", "--port=0", "--dir", directory), "another cluster is running")
			requireNoError(t, local.Signal(paused, syscall.SIGSTOP))
		}
		requireNoError(t, launcher.Signal(signal))
		waitUntil(t, "the launcher has exited", func() bool { return launcher.GetExitState() != nil })
		// An orphan may remain a zombie, so its port is the evidence of its exit.
		waitUntil(t, "no member listens", func() bool { return !slices.ContainsFunc(local.ListMembers(), isListening) })
		if state := launcher.GetExitState(); signal == syscall.SIGTERM && !state.Success() {
			t.Errorf("the launcher ended with %v", state)
		}
	}
}

func isListening(member *cluster.Member) bool {
	connection, err := net.Dial("tcp", member.Address)
	return err == nil && connection.Close() == nil
}

func TestClusterWithTooFewNodesRefusesSessions(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--nodes=2", "--buddies=2")
	response, err := http.Post(local.Gateways[0].URL+"/v1/sessions", "application/json", strings.NewReader(`{"model":"fake","prompt":"a","max_tokens":1}`))
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("status is %s, expected 503", response.Status)
	}
}

func TestDrainWithTLSAndAPIKeys(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runTandem(t, 0, "certs", "--dir", directory)
	keysPath := filepath.Join(directory, "keys.txt")
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" tenant-a\n"), 0o600))
	_, local := launchCluster(t, directory, "--nodes=3", "--tls", "--log-level=debug", "--api-keys", keysPath,
		"--https-cert", filepath.Join(directory, certs.HTTPSFile), "--https-key", filepath.Join(directory, certs.HTTPSKeyFile))

	authority, err := os.ReadFile(filepath.Join(directory, certs.CAFile))
	requireNoError(t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	stream, owner := startStream(t, local, &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}, 80)

	requireContains(t, runTandem(t, 0, "drain", "--dir", directory, owner.Name), "draining "+owner.Name, "is drained")
	waitUntil(t, "the node has exited", func() bool { return !local.IsRunning(owner) })
	verifier := fake.NewVerifier(fake.RandomModel, 0, fake.DefaultBlockSize)
	verifier.AppendInput(testPrompt)
	for event, err := range stream.Events() {
		requireNoError(t, err)
		if event.Done == nil {
			requireNoError(t, verifier.CheckToken(event.Token, event.Text))
		}
	}

	requireContains(t, runTandem(t, 1, "drain", "--dir", directory, owner.Name), "no running node or gateway")
	requireContains(t, runTandem(t, 0, "drain", "--etcd-endpoints", local.EtcdEndpoints[0], "--tls-dir", local.TLSDirectory, "gateway-0"), "is drained")
	waitUntil(t, "the gateway has exited", func() bool { return !local.IsRunning(local.Gateways[0]) })
	for _, member := range local.ListMembers() {
		content, err := os.ReadFile(member.LogPath)
		requireNoError(t, err)
		if strings.Contains(string(content), testPrompt) || strings.Contains(string(content), testAPIKey) {
			t.Errorf("%s contains the prompt or the API key", member.LogPath)
		}
	}
}

func TestFirstSignalDrainsAndSecondExits(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--nodes=3", "--drain-timeout=1h", "--block-size=16")
	stream, _ := startStream(t, local, nil, 100000)
	gateway := local.Gateways[0]
	requireNoError(t, local.Signal(gateway, syscall.SIGTERM))
	waitUntil(t, "readiness fails", func() bool { return admin.NewClient(nil).Probe(t.Context(), gateway.AdminURL+"/readyz") != nil })
	for range 20 {
		_, err := stream.Next()
		requireNoError(t, err)
	}
	requireNoError(t, local.Signal(gateway, syscall.SIGTERM))
	waitUntil(t, "the gateway has exited", func() bool { return !local.IsRunning(gateway) })
}
