package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
)

func TestConformance(t *testing.T) {
	enginetest.Run(t, func(*testing.T) engine.Engine { return newToyEngine("toy") })
}

func TestStreamSurvivesKill(t *testing.T) {
	const tokenCount = 20_000 // The toy engine needs about a second for these.
	directory := t.TempDir()
	tandem := buildBinary(t, "../../cmd/tandem", filepath.Join(directory, "tandem"))
	toyNode := buildBinary(t, ".", filepath.Join(directory, "toy-node"))

	startProcess(t, syscall.SIGTERM, tandem, "cluster", "--dir", directory, "--port=0", "--nodes=2")
	var manifest struct {
		Gateways      []struct{ URL string }
		EtcdEndpoints []string `json:"etcd_endpoints"`
	}
	retryUntilSuccess(t, func() error {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &manifest)
	})
	nodes := map[string]*os.Process{}
	for _, name := range []string{"toy-0", "toy-1", "toy-2"} {
		nodes[name] = startProcess(t, syscall.SIGKILL, toyNode, "--name", name, "--rack", name, "--etcd-endpoints", manifest.EtcdEndpoints[0],
			"--store", filepath.Join(directory, "store"))
	}

	api, err := client.New(client.Config{Gateways: []string{manifest.Gateways[0].URL}, RetryTimeout: -1})
	requireNoError(t, err)
	generateText := func(killEventID uint64) string {
		var stream *client.Stream
		retryUntilSuccess(t, func() (err error) {
			stream, err = api.CreateSession(t.Context(), client.CreateRequest{Model: "toy", Prompt: strings.Repeat("A prompt. ", 100), MaxTokens: tokenCount})
			return err
		})
		var text strings.Builder
		for event, err := range stream.Events() {
			requireNoError(t, err)
			text.WriteString(event.Text)
			if event.ID == killEventID {
				status, err := api.GetStatus(t.Context(), stream.SessionID())
				requireNoError(t, err)
				if status.LastEventID > tokenCount {
					t.Fatal("the turn has ended before the kill")
				}
				requireNoError(t, nodes[status.Owner].Kill())
			}
		}
		return text.String()
	}
	if expected, actual := generateText(0), generateText(40); expected == "" || actual != expected {
		t.Errorf("the text with a kill differs from that without: it has %d bytes, expected %d", len(actual), len(expected))
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildBinary(t *testing.T, sourceDirectory, outputPath string) string {
	t.Helper()
	if output, err := exec.Command("go", "build", "-C", sourceDirectory, "-o", outputPath).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", sourceDirectory, err, output)
	}
	return outputPath
}

// startProcess runs executable until the end of the test, when it sends stopSignal.
func startProcess(t *testing.T, stopSignal os.Signal, executable string, arguments ...string) *os.Process {
	t.Helper()
	command := exec.Command(executable, arguments...)
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(stopSignal)
		_ = command.Wait()
	})
	return command.Process
}

func retryUntilSuccess(t *testing.T, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(30 * time.Second)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}
