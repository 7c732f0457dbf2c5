package sdk

import "testing"

func TestRepliesMatchSchemas(t *testing.T) {
	if *pythonPath == "" {
		t.Skip("needs -python; see .ci/checks/agents")
	}
	t.Parallel()
	cluster := startCluster(t, "--nodes=2", "--token-rate=0")
	runIsolatedProgram(t, cluster.Gateways[0].URL, t.TempDir(), nil, *pythonPath, "python/schemas.py")
}
