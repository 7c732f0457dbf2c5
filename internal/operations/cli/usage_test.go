package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

func TestInvalidUsageNamesCause(t *testing.T) {
	t.Parallel()
	tlsDirectory := filepath.Join(t.TempDir(), "tls")
	requireContains(t, runTandem(t, 0, "certs", "--dir", tlsDirectory), "valid until")
	var ports cluster.PortSet
	defer ports.ReleaseAll()
	// Members that start by mistake use only addresses of this test.
	endpoints := " --etcd-endpoints " + ports.ReserveAddress()
	node, gateway := "node"+endpoints, "gateway --http-listen 127.0.0.1:0"+endpoints

	for _, test := range []struct{ commandLine, expected string }{
		{"clutser", "Did you mean this?"},
		{"certs", "--dir is required"},
		{"drain", "one node or gateway"},
		{"drain node-0", "no local cluster is running in .tandem"},
		{"cluster --port 0 --nodes 0", "nodes 0 must be from 1"},
		{"cluster --port 0 --gateways 0", "gateways 0"},
		{"cluster --port 70000", "port 70000"},
		{node + " --memory 4X", "such as 65536, 512MiB or 4G"},
		{node + " --block-size 100", "multiple of 16"},
		{node + " --listen :0", "--tls-dir is required"},
		{node + " --admin-listen :0", "--tls-dir is required"},
		{node + " --etcd-endpoints 0.0.0.0:0", "--tls-dir is required"},
		{node + " --listen :0 --tls-dir " + tlsDirectory, "set --advertise"},
		{node + " --tls-dir absent", "tandem certs --dir absent"},
		{gateway + " --http-listen :0", "--api-keys is required"},
		{gateway + " --https-cert https.pem", "must be set together"},
		{gateway + " --api-keys absent.txt", "absent.txt"},
	} {
		requireContains(t, runTandem(t, 1, strings.Fields(test.commandLine)...), test.expected)
	}
}

func TestClusterPassesEnvironmentOnAndShowsNodeError(t *testing.T) {
	t.Setenv("TANDEM_MAX_STREAMS", "-5")
	requireContains(t, runTandem(t, 1, "cluster", "--port=0", "--nodes=2"), "node-0 failed to start", "max-streams -5 must be positive")
}

func TestVersion(t *testing.T) {
	requireContains(t, runTandem(t, 0, "version"), "tandem version", " go1.")
}
