package main

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/workload"
)

// TestMain lets the test binary stand in for the command when it is started as a member.
func TestMain(m *testing.M) {
	if len(os.Args) == 1 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
	} else {
		main()
	}
}

// measureKill verifies two streams with prompts of 2,000 tokens through a kill.
func measureKill(t *testing.T, usesValkey bool, prefillRate float64) report.Fault {
	s := &settings{
		engine: fake.Config{PrefillRate: prefillRate, InstantPrompts: true}, blockSize: 1024, memory: 64 << 20, tokenRate: 40,
		directory: t.TempDir(), nodeCount: 2, gatewayCount: 1, valkeyServer: "valkey-server",
	}
	directory, stopped := s.directory, make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { stopped <- runCluster(ctx, s, usesValkey) }()
	var local *cluster.Cluster
	for ; local == nil; local, _ = cluster.Load(directory) {
		select {
		case err := <-stopped:
			t.Fatal(err)
		case <-time.After(200 * time.Millisecond):
		}
	}
	defer func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}()

	result, err := bench.Run(ctx, bench.Config{
		Workload: workload.Spec{Name: workload.Steady, PromptTokens: 2000, MaxTokens: 5000, TurnCount: 1, MaxContextTokens: 1 << 20, TenantCount: 1},
		Cluster:  local, APIs: []string{bench.APISession}, Models: []string{fake.RandomModel},
		BlockSize: 1024, StreamCount: 2, IdleCount: 2, IdleTokens: 2000, FloodTokens: 1,
		StartRate: 100, Duration: time.Second, WaitTimeout: 30 * time.Second, FaultKinds: []string{"kill"}, FaultCount: 1, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	if !result.Summary.Passed || result.Faults[0].VictimStreams != 1 {
		t.Fatalf("failures %q, faults %+v", result.FailureSamples, result.Faults)
	}
	return result.Faults[0]
}

func TestReplayPaysThePrefill(t *testing.T) {
	if fault := measureKill(t, false, 2000); fault.Pause < 950 {
		t.Errorf("the pause is %v, expected the prefill's 1000 ms", fault.Pause)
	}
}

func TestValkeyRestoresWithoutPrefill(t *testing.T) {
	if _, err := exec.LookPath("valkey-server"); err != nil {
		t.Skip(err)
	}
	if fault := measureKill(t, true, 100); fault.Pause > 3000 {
		t.Errorf("the pause is %v, limit 3000 ms; a prefill would take 20 s", fault.Pause)
	}
}
