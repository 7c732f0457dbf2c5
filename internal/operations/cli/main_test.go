package cli

import (
	"context"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

const commandTimeout = time.Minute

// TestMain makes the test binary act as tandem when it is given a subcommand.
func TestMain(m *testing.M) {
	if os.Getenv(engineVariable) != "" {
		if err := serveFakeEngine(); err != nil {
			log.Fatal(err)
		}
		return
	}
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
	} else if NewCommand().Execute() != nil {
		os.Exit(1)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireContains(t *testing.T, output string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(output, text) {
			t.Fatalf("the output lacks %q:\n%s", text, output)
		}
	}
}

// runTandem runs a command in an empty directory and returns its output.
func runTandem(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	executable, err := os.Executable()
	requireNoError(t, err)
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir = t.TempDir()
	temporaryDirectory := t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	if entries, _ := os.ReadDir(temporaryDirectory); len(entries) > 0 {
		t.Errorf("tandem %v did not remove the temporary files %v", arguments, entries)
	}
	if command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("tandem %v: %v, expected exit code %d:\n%s", arguments, err, expectedExitCode, output)
	}
	return string(output)
}

var waitUntil = polling.NewWaiter(commandTimeout)

// launchCluster runs "tandem cluster" in directory until the end of the test.
func launchCluster(t *testing.T, directory string, arguments ...string) (*cluster.Process, *cluster.Cluster) {
	t.Helper()
	longtest.SkipUnlessEnabled(t)
	logPath := filepath.Join(t.TempDir(), "launcher.log")
	launcher, err := cluster.StartProcess(slices.Concat([]string{os.Args[0], "cluster", "--port=0", "--dir", directory}, arguments), logPath)
	requireNoError(t, err)
	t.Cleanup(func() {
		_ = launcher.Signal(syscall.SIGTERM)
		<-launcher.Exited()
		logPaths, _ := filepath.Glob(filepath.Join(directory, "*.log"))
		for _, path := range append(logPaths, logPath) {
			if content, _ := os.ReadFile(path); t.Failed() || strings.Contains(string(content), "DATA RACE") {
				t.Errorf("%s:\n%s", path, content)
			}
		}
	})
	var local *cluster.Cluster
	waitUntil(t, "the manifest exists", func() bool {
		local, err = cluster.Load(directory)
		return err == nil || launcher.GetExitState() != nil
	})
	requireNoError(t, err)
	return launcher, local
}
