package cli

import (
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

func TestLocalClusterKeepsUsageOfEarlierRuns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	countTurns := func(arguments ...string) int {
		output, _ := runUsageCommand("", append(arguments, "--json")...) // It fails without records.
		return strings.Count(output, `"id":`)
	}
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
		launcher, local := launchCluster(t, directory, "--nodes=3", "--memory=256m")
		response, err := http.Post(local.Gateways[0].URL+"/v1/responses", "application/json", strings.NewReader(`{"model":"fake","input":"a","max_output_tokens":16}`))
		requireNoError(t, err)
		response.Body.Close()
		waitUntil(t, "the directory has the record of each run", func() bool { return countTurns(directory) == index+1 })
		requireNoError(t, launcher.Signal(signal))
		waitUntil(t, "the launcher has exited", func() bool { return launcher.GetExitState() != nil })
	}
	if count := countTurns("--store", filepath.Join(directory, "store")); count != 2 {
		t.Errorf("the store has the records of %d turns, expected 2", count)
	}
}
