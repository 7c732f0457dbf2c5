package bench_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/cli"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// TestMain lets the test binary stand in for tandem when it is started as a member.
func TestMain(m *testing.M) {
	if len(os.Args) == 1 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
	} else if cli.NewCommand().Execute() != nil {
		os.Exit(1)
	}
}

func executeBench(t *testing.T, arguments ...string) (stdout []byte, err error) {
	var output bytes.Buffer
	command := cli.NewCommand()
	command.SetArgs(append([]string{"bench"}, arguments...))
	command.SetOut(&output)
	command.SetErr(t.Output())
	err = command.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func runBench(t *testing.T, flags string, paths ...string) *report.Report {
	t.Helper()
	output, err := executeBench(t, append(strings.Fields(flags), paths...)...)
	result, parseError := report.Parse(output)
	if parseError != nil {
		t.Fatal(err, parseError)
	}
	if err != nil {
		t.Fatal(err, result.FailureSamples)
	}
	return result
}

const smallCluster = "--json --nodes 3 --memory 256MiB --block-size 1024 --streams 9 --warmup 0s "

func TestFaultsAreMeasuredAndReportsMerge(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "report.json")
	result := runBench(t, smallCluster+"--fault kill,pause --faults 2 --baseline 2s --max-pause 3s --idle-sessions 3 --replay 1 --output", path)
	if len(result.Faults) != 2 || len(result.Replays) != 1 || result.ContinuedIdleCount != 3 || result.Summary.WireOverBlockBytes < 1 {
		t.Fatalf("faults %+v, replays %+v, summary %+v", result.Faults, result.Replays, result.Summary)
	}
	for _, fault := range result.Faults {
		if fault.VictimStreams < 3 || fault.Failovers < int64(fault.VictimStreams) || fault.FullProtection <= 0 {
			t.Errorf("fault %+v did not move the streams of the busiest node", fault)
		}
		if fault.BaselineGap <= 0 || fault.PeakBudgetShare <= 0 {
			t.Errorf("fault %+v lacks a baseline gap or a budget share", fault)
		}
	}
	if pause := result.Faults[1].Pause; pause < 100 {
		t.Errorf("the pause of a stopped node is %v, which is too short for its detection", pause)
	}
	if merged := runBench(t, "merge --json", path, path); merged.TokenCount != 2*result.TokenCount {
		t.Errorf("two merged reports of %d tokens have %d", result.TokenCount, merged.TokenCount)
	}
}

// repairInterrupter calls itself for each line of progress that reports a repair.
type repairInterrupter func()

func (interrupt repairInterrupter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("repairing")) {
		interrupt()
	}
	return len(line), nil
}

// The failovers of a fault that the report lacks would count as those from healthy nodes.
func TestInterruptedFaultIsReported(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var output bytes.Buffer
	command := cli.NewCommand()
	// With two nodes, the repair lasts until the victim's registration has expired.
	command.SetArgs(strings.Fields("bench " + smallCluster + "--nodes 2 --fault kill --faults 1 --baseline 1s"))
	command.SetOut(&output)
	command.SetErr(repairInterrupter(cancel))
	err := command.ExecuteContext(ctx)
	if result, parseError := report.Parse(output.Bytes()); err == nil || parseError != nil || len(result.Faults) != 1 {
		t.Errorf("the run returned %v, expected an error and one fault in %s", err, &output)
	}
}

func TestStreamsSurviveCrashOfOwnerAndBuddy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	result := runBench(t, smallCluster+"--nodes 5 --racks 5 --model fake-random --fault pair-kill --faults 1 --baseline 1s --max-pause 3s")
	if len(result.Faults) != 1 || len(result.Faults[0].Victims) != 2 {
		t.Fatalf("the faults are %+v, expected one with two victims", result.Faults)
	}
}

func TestOpenAIStreamsVerify(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, api := range []string{"--api chat", "--api responses --turns 3"} {
		result := runBench(t, smallCluster+"--token-rate 100 --max-tokens 10 --duration 2s "+api)
		if result.TurnCount <= 9 {
			t.Errorf("%s: no turn was completed", api)
		}
	}
}

func TestAgentsThatResendTheirHistoryVerify(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	result := runBench(t, smallCluster+"--workload agent --api chat,responses-history,responses-stored --gateways 2 --branch-share 0.4 "+
		"--system-tokens 300 --prompt-tokens 50 --input-tokens 30 --max-tokens 5 --time-scale 0.01 --token-rate 100 --duration 3s")
	if result.TurnFirstToken.ComputePercentiles().Count == 0 || result.BranchFirstToken.ComputePercentiles().Count == 0 {
		t.Errorf("%d turns lack a continuation or a branch", result.MeasuredTurnCount)
	}
	if turns := result.Summary.Turns; turns.PrefillOverMinimum < 0.8 || turns.ReplicatedBytes == 0 {
		t.Errorf("turns cost %+v, which is less than their minimum", turns)
	}
}

func TestRunningClusterWithDeadMembers(t *testing.T) {
	t.Parallel()
	local, err := cluster.Start(t.Context(), cluster.Options{
		Directory: t.TempDir(), NodeCount: 4, GatewayCount: 2, NodeMemoryBytes: 256 << 20, NodeArguments: []string{"--block-size=1024"},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Stop()
	for _, member := range []*cluster.Member{local.Nodes[0], local.Gateways[0]} {
		if err := local.SignalGroup(member, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		if err := local.WaitForExit(t.Context(), member); err != nil {
			t.Fatal(err)
		}
	}
	result := runBench(t, "--json --streams 4 --warmup 0s --duration 1s --dir", local.Directory)
	if len(result.Members) != 5 || result.TokenCount == 0 {
		t.Errorf("the report has %d members and %d tokens, expected the 5 that run", len(result.Members), result.TokenCount)
	}
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	for flags, expected := range map[string]string{
		"--streams 0":                    "streams 0 must be",
		"--fault Kill,reboot":            `fault "reboot" must be one of`,
		"--api chat --model fake-random": "cannot verify the model fake-random",
		"--workload sparse":              `workload "sparse" must be one of`,
		"--branch-share 0.1":             "api session cannot branch",
		"--binary absent/tandem":         "--binary",
		"--dir absent":                   "no local cluster is running",
		"--dir absent --nodes 3":         "--nodes configures a new cluster",
		"--gateways localhost:1":         "must have the form http://",
		"--until 1000":                   "must be in the future",
		"--plot absent/gaps.svg":         "cannot write absent/gaps.svg",
		"merge cluster_test.go":          "is not a report",
	} {
		if _, err := executeBench(t, strings.Fields(flags)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", flags, err, expected)
		}
	}
}

func TestConversationsStartThroughOpeningGateway(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	local, err := cluster.Start(t.Context(), cluster.Options{
		Directory: t.TempDir(), NodeCount: 3, GatewayCount: 2, NodeMemoryBytes: 256 << 20, NodeArguments: []string{"--block-size=256"},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer local.Stop()
	result := runBench(t, "--json --api session,chat --streams 8 --block-size 256 --warmup 0s --duration 1s --gateways", local.Gateways[0].URL, "--opening-gateways", local.Gateways[1].URL)
	if result.SessionCount != 8 || result.TurnCount != 12 {
		t.Errorf("%d sessions had %d turns, expected 8 of which 4 had an opening turn", result.SessionCount, result.TurnCount)
	}
}
