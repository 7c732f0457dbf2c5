package upgrade_test

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

var turnsStoreOn = flag.Bool("store", false, "run TestTurnStoreOnAndOff, which takes over a minute")

// TestTurnStoreOnAndOff follows docs/store.md under load. Sessions of the release get into the store, outlive all nodes
// there, and return to the release.
func TestTurnStoreOnAndOff(t *testing.T) {
	if !*turnsStoreOn {
		t.Skip("needs -store")
	}
	r := startRelease(t)
	r.advanceIdleClients()
	storePath := filepath.Join(r.Directory, "store")
	for _, member := range slices.Concat(r.Nodes, r.Gateways) {
		r.restartMember(member, syscall.SIGTERM, r.currentPath)
	}

	stopLoad := r.startLoad()
	for _, member := range slices.Concat(r.Nodes, r.Gateways) {
		member.SetFlag("store", storePath)
		r.restartMember(member, syscall.SIGTERM, r.currentPath)
	}
	stopLoad()
	gatewaytest.WaitUntil(t, "the nodes have stored every idle session", func() bool {
		return !slices.ContainsFunc(slices.Concat(r.idleClients...), func(idle turnRunner) bool {
			objects, _ := filepath.Glob(filepath.Join(storePath, sessionstore.FormatSessionPrefix(getSessionKey(idle)), "*"))
			return len(objects) == 0
		})
	})

	r.replaceAllNodes()
	r.continueIdleClients()

	r.startLoad()
	for _, member := range slices.Concat(r.Gateways, r.Nodes) {
		member.Command = slices.DeleteFunc(member.Command, func(argument string) bool { return strings.HasPrefix(argument, "--store=") })
		r.restartMember(member, syscall.SIGTERM, r.currentPath)
	}
	for _, member := range slices.Concat(r.Gateways, r.Nodes) {
		r.restartMember(member, syscall.SIGTERM, *releasePath)
	}
	r.continueIdleClients()
}

func getSessionKey(idle turnRunner) string {
	if responses, isResponse := idle.(*responseClient); isResponse {
		return "completions/" + strings.Split(responses.responses[0].ID, "_")[1]
	}
	return "sessions/" + idle.(*sessionClient).id
}

// replaceAllNodes kills all nodes at once.
func (r *rollout) replaceAllNodes() {
	for _, step := range []func(*cluster.Member) error{
		func(node *cluster.Member) error { return r.Signal(node, syscall.SIGKILL) },
		func(node *cluster.Member) error { return r.WaitForExit(r.t.Context(), node) },
		func(node *cluster.Member) error { return r.Restart(r.t.Context(), node) },
		func(node *cluster.Member) error { return r.WaitUntilReady(r.t.Context(), node) },
	} {
		for _, node := range r.Nodes {
			checkError(r.t, step(node))
		}
	}
}
