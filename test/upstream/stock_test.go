package upstream

import (
	"flag"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/caldera-inference/tandem/internal/testtools/scriptedmodel"
	"github.com/caldera-inference/tandem/internal/upstream"
)

const (
	modelName = "scripted"
	// slotCount is the number of requests that the serve scripts let a server run at once.
	slotCount = 16
)

var servePath = flag.String("serve", "", "absolute path of tools/vllm/serve or tools/sglang/serve")

// stockServer is a vLLM or SGLang server.
type stockServer struct {
	server
	client *upstream.Client
	models []upstream.Model
}

// startStockServers serves the scripted model if modelDirectory is empty.
func startStockServers(t testing.TB, count int, modelDirectory string, flags ...string) []server {
	if *servePath == "" {
		t.Skip("needs -serve")
	}
	if modelDirectory == "" {
		modelDirectory = t.TempDir()
		mustSucceed(t, scriptedmodel.Write(modelDirectory))
	}
	return startProcesses(t, count, append([]string{*servePath, modelDirectory, "--served-model-name", modelName, "--host", "127.0.0.1"}, flags...)...)
}

// runConcurrently calls run with each index below count, and waits for the calls.
func runConcurrently(count int, run func(index int)) {
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() { run(index) })
	}
	calls.Wait()
}

// TestStockServer shares its servers, which take up to a minute to start. The last test kills one.
func TestStockServer(t *testing.T) {
	const apiKey = "server-key"
	keyPath := filepath.Join(t.TempDir(), "key")
	mustSucceed(t, os.WriteFile(keyPath, []byte(apiKey), 0o600))
	var servers []*stockServer
	for _, process := range startStockServers(t, 2, "", "--api-key", apiKey) {
		client, err := upstream.NewClient(upstream.Config{URL: process.getURL(), KeyPath: keyPath})
		mustSucceed(t, err)
		var listing struct {
			Data []upstream.Model `json:"data"`
		}
		mustSucceed(t, client.GetJSON(t.Context(), "/v1/models", &listing))
		servers = append(servers, &stockServer{process, client, listing.Data})
	}
	t.Run("ContinuesAfterEveryChunk", func(t *testing.T) { testEveryChunk(t, servers) })
	t.Run("ReportsCachedTokens", func(t *testing.T) { testCachedTokens(t, servers[0]) })
	t.Run("KeepsTextFromBecomingControlTokens", func(t *testing.T) { testControlTokens(t, servers[0]) })
	t.Run("RefusesInvalidInput", func(t *testing.T) { testInvalidInput(t, servers[0]) })
	t.Run("AppliesOptions", func(t *testing.T) { testStockOptions(t, servers[0]) })
	t.Run("AbortsCanceledTurns", func(t *testing.T) { testAborts(t, servers[0]) })
	t.Run("Faults", func(t *testing.T) { testStockFaults(t, servers, keyPath) })
}
