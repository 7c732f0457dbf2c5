package sdk

import "testing"

func runPythonCheck(t *testing.T, script string) {
	if *pythonPath == "" {
		t.Skip("needs -python; see .ci/checks/agents")
	}
	t.Parallel()
	cluster := startCluster(t, "--nodes=2", "--token-rate=0", "--instant-prompts")
	runIsolatedProgram(t, cluster.Gateways[0].URL, t.TempDir(), nil, *pythonPath, "-B", script)
}

func TestRepliesMatchSchemas(t *testing.T) { runPythonCheck(t, "python/schemas.py") }

func TestEveryRequestFieldIsAppliedAnnouncedOrRefused(t *testing.T) {
	runPythonCheck(t, "python/request_fields.py")
}
