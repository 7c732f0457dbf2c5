package cli

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

const alertsPath = "../../../deploy/prometheus/alerts.yml"

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

// findNames returns the values of the first group of pattern, of which there must be some.
func findNames(t *testing.T, pattern, text string) map[string]bool {
	t.Helper()
	names := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		names[match[1]] = true
	}
	if len(names) == 0 {
		t.Fatalf("no match of %s", pattern)
	}
	return names
}

// The cluster is idle, because increase() misses the first event of a series that
// did not exist before it.
func TestAlertMetricsAreExportedFromTheStart(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--nodes=2")
	var exposition strings.Builder
	for _, member := range local.ListMembers() {
		response, err := http.Get(member.AdminURL + "/metrics")
		requireNoError(t, err)
		_, err = io.Copy(&exposition, response.Body)
		response.Body.Close()
		requireNoError(t, err)
	}
	isExported := findNames(t, `(?m)^(\w+)`, exposition.String())
	for name := range findNames(t, `\b((?:tandem|etcd)_\w+)`, readTextFile(t, alertsPath)) {
		if !isExported[name] {
			t.Errorf("%s uses %s, which no member exports", alertsPath, name)
		}
	}
}

func TestRunbookCoversEveryAlert(t *testing.T) {
	hasSection := findNames(t, `(?m)^### (\w+)$`, readTextFile(t, "../../../docs/runbook.md"))
	for name := range findNames(t, `alert: (\w+)`, readTextFile(t, alertsPath)) {
		if !hasSection[name] {
			t.Errorf("the runbook has no section for %s", name)
		}
	}
}
