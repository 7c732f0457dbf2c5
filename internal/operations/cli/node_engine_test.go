package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/engine/remote"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
)

const (
	// engineVariable makes the test binary act as an engine process. Its value is a stepDuration.
	engineVariable = "SERVE_FAKE_ENGINE"
	// layoutVariable is that engine's fake.Layout.
	layoutVariable  = "FAKE_ENGINE_LAYOUT"
	engineBlockSize = 4096
)

// timedEngine is the fake engine with the behavior of a real one: it needs no pacing, because
// each event takes stepDuration.
type timedEngine struct {
	engine.Engine
	stepDuration time.Duration
}

func (e timedEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.NeedsPacing, info.ProgressTimeout = false, commandTimeout
	return info
}

func (e timedEngine) Run(ctx context.Context, emit func([]engine.Event)) error {
	return e.Engine.Run(ctx, func(events []engine.Event) {
		for index := range events {
			time.Sleep(e.stepDuration)
			emit(events[index : index+1])
		}
	})
}

func serveFakeEngine() error {
	instance, err := fake.New(fake.Config{BlockSize: engineBlockSize, Layout: fake.Layout(os.Getenv(layoutVariable)), RecurrentSize: 3 * engineBlockSize})
	if err != nil {
		return err
	}
	stepDuration, err := time.ParseDuration(os.Getenv(engineVariable))
	if err != nil {
		return err
	}
	if stepDuration > 0 {
		return remote.Serve(context.Background(), timedEngine{instance, stepDuration})
	}
	return remote.Serve(context.Background(), instance)
}

// formatEngineFlag selects a timedEngine, or with a stepDuration of 0 the fake engine.
func formatEngineFlag(t *testing.T, stepDuration time.Duration) string {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	return fmt.Sprintf("--engine-command=%s=%v %q", engineVariable, stepDuration, executable)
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
	// The hybrid engine speaks version 2 of the protocol.
	for _, test := range []struct {
		signal syscall.Signal
		layout fake.Layout
	}{{syscall.SIGKILL, fake.LayoutFull}, {syscall.SIGSTOP, fake.LayoutFull}, {syscall.SIGKILL, fake.LayoutHybrid}} {
		signal := test.signal
		engineFlag := strings.Replace(formatEngineFlag(t, 0), "=", fmt.Sprintf("=%s=%s ", layoutVariable, test.layout), 1)
		_, local := launchCluster(t, t.TempDir(), "--nodes=3", engineFlag)
		stream, owner := startStream(t, local, nil, 80)
		enginePID := readEnginePID(t, local.Directory, owner.Name)
		verifier := fake.NewVerifier(fake.RandomModel, 0, engineBlockSize)
		verifier.SetLayout(test.layout)
		verifier.AppendInput(testPrompt)
		gap := hoststall.Start()
		var longestGap time.Duration
		for event, err := range stream.Events() {
			requireNoError(t, err)
			longestGap = max(longestGap, gap.Elapsed())
			gap = hoststall.Start()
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
	requireContains(t, runTandem(t, 0, "check-engine", formatEngineFlag(t, 0)), "Passed as an exact engine")
	requireContains(t, runTandem(t, 0, "check-engine", "--fake-layout=hybrid", "--fake-state-size=1KiB", "--block-size=256"), "Passed as an exact engine")
	requireContains(t, runTandem(t, 1, "check-engine", "--fake-layout=mamba"), "full or hybrid")
	requireContains(t, runTandem(t, 1, "check-engine", "--engine-command=echo no weights"), "no weights", "before it was ready")
	requireContains(t, runTandem(t, 1, "check-engine", "--engine-command=true", "--model=a.gguf"), "pass only one")
}

// A slow host only lowers the rate further. The simulator checks its effect on the link budget.
func TestNodeMeasuresTheRateOfItsEngineProcess(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--nodes=2", formatEngineFlag(t, 125*time.Millisecond))
	startStream(t, local, nil, 100_000)
	isBelowTen := regexp.MustCompile(`(?m)^tandem_node_token_rate \d(\.\d+)?$`).MatchString
	waitUntil(t, "the owner's rate has fallen from 40 to below 10 tokens a second", func() bool { return isBelowTen(fetchMetrics(t, local.Nodes...)) })
}

func TestNodeIsLiveButNotReadyWhileItsEngineLoads(t *testing.T) {
	t.Parallel()
	var addresses [2]string
	for index := range addresses { // No other test takes a port of these hosts before the node does.
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.77.%d:0", index+1))
		requireNoError(t, err)
		addresses[index] = listener.Addr().String()
		listener.Close()
	}
	node, err := cluster.StartProcess([]string{
		os.Args[0], "node", "--admin-listen", addresses[0], "--listen", addresses[1], "--engine-command=sleep 600",
	}, filepath.Join(t.TempDir(), "node.log"))
	requireNoError(t, err)
	defer func() {
		requireNoError(t, node.Signal(syscall.SIGTERM))
		<-node.Exited()
	}()
	getStatus := func(url string) int {
		response, err := http.Get(url)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	waitUntil(t, "/healthz passes", func() bool { return getStatus("http://"+addresses[0]+"/healthz") == http.StatusOK })
	if status := getStatus("http://" + addresses[0] + "/readyz"); status != http.StatusServiceUnavailable {
		t.Errorf("/readyz has status %d, expected 503", status)
	}
	if _, err := net.Dial("tcp", addresses[1]); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a peer's connection gives %v, expected a refusal", err)
	}
}
