package cli

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/engine/remote"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	// engineVariable makes the test binary act as an engine process.
	engineVariable  = "SERVE_FAKE_ENGINE"
	engineBlockSize = 4096
)

func serveFakeEngine() error {
	instance, err := fake.New(fake.Config{BlockSize: engineBlockSize})
	if err != nil {
		return err
	}
	return remote.Serve(context.Background(), instance)
}

func formatEngineFlag(t *testing.T) string {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	return fmt.Sprintf("--engine-command=%s=1 %q", engineVariable, executable)
}

func readEnginePID(t *testing.T, directory, nodeName string) int {
	t.Helper()
	local, err := cluster.Load(directory)
	requireNoError(t, err)
	node, err := local.FindMember(nodeName)
	requireNoError(t, err)
	if node.EnginePID <= 0 {
		t.Fatalf("%s has the engine_pid %d", nodeName, node.EnginePID)
	}
	return node.EnginePID
}

func TestStreamSurvivesEngineProcessFailure(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		_, local := launchCluster(t, t.TempDir(), "--nodes=3", formatEngineFlag(t))
		stream, owner := startStream(t, local, nil, 80)
		enginePID := readEnginePID(t, local.Directory, owner.Name)
		verifier := fake.NewVerifier(fake.RandomModel, 0, engineBlockSize)
		verifier.AppendInput(testPrompt)
		previous := time.Now()
		var longestGap time.Duration
		for event, err := range stream.Events() {
			requireNoError(t, err)
			longestGap = max(longestGap, time.Since(previous))
			previous = time.Now()
			if event.Done == nil {
				requireNoError(t, verifier.CheckToken(event.Token, event.Text))
			}
			if event.ID == 40 {
				requireNoError(t, syscall.Kill(enginePID, signal))
			}
		}
		t.Logf("signal %q: the longest gap is %v", signal, longestGap)
		if longestGap > 3*time.Second {
			t.Errorf("signal %q paused the stream for more than 3 s", signal)
		}
		waitUntil(t, "the manifest has a new engine_pid", func() bool { return readEnginePID(t, local.Directory, owner.Name) != enginePID })
	}
}

func TestCheckEngine(t *testing.T) {
	t.Parallel()
	requireContains(t, runTandem(t, 0, "check-engine", formatEngineFlag(t)), "Passed as an exact engine")
	requireContains(t, runTandem(t, 1, "check-engine", "--engine-command=echo no weights"), "no weights", "before it was ready")
	requireContains(t, runTandem(t, 1, "check-engine", "--engine-command=true", "--model=a.gguf"), "pass only one")
}
