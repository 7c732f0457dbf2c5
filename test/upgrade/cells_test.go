package upgrade_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// startMember runs a member of cell 1 until the test ends.
func (r *rollout) startMember(ports *cluster.PortSet, executable, kind, name string, flags ...string) *cluster.Member {
	adminAddress := ports.ReserveAddress()
	member := &cluster.Member{Name: name, Address: ports.ReserveAddress(), AdminURL: "http://" + adminAddress, LogPath: filepath.Join(r.Directory, name+".log")}
	checkError(r.t, ports.Err())
	member.Command = append([]string{executable, kind, "--cell=1", "--name=" + name, "--listen=" + member.Address, "--admin-listen=" + adminAddress}, flags...)
	process, err := cluster.StartProcess(member.Command, member.LogPath)
	checkError(r.t, err)
	r.t.Cleanup(process.Kill)
	member.PID = process.GetPID()
	return member
}

// startSecondCell returns the endpoint of the cell's only coordinator.
func (r *rollout) startSecondCell(executable string) string {
	ports := new(cluster.PortSet)
	r.t.Cleanup(ports.ReleaseAll)
	coordinator := r.startMember(ports, executable, "coordinator", "new-coordinator", "--peer-listen="+ports.ReserveAddress(), "--data-dir="+filepath.Join(r.Directory, "new.etcd"))
	var nodes []*cluster.Member
	for index := range 3 {
		nodes = append(nodes, r.startMember(ports, executable, "node", fmt.Sprint("new-node-", index), "--etcd-endpoints="+coordinator.Address, fmt.Sprint("--rack=rack-", index),
			fmt.Sprint("--block-size=", blockSize), "--instant-prompts", "--memory=256MiB"))
	}
	checkError(r.t, r.WaitUntilReady(r.t.Context(), nodes...))
	return coordinator.Address
}

// countNewSessionsByCell creates sessions with the Go client.
func (r *rollout) countNewSessionsByCell() map[string]int {
	counts := map[string]int{}
	for range 32 {
		stream, err := r.client.CreateSession(r.t.Context(), client.CreateRequest{Model: fake.Model, Prompt: "Hello", MaxTokens: 1})
		checkError(r.t, err)
		stream.Close()
		status, err := r.client.GetStatus(r.t.Context(), stream.SessionID())
		checkError(r.t, err)
		counts[status.Cell]++
	}
	return counts
}

func TestReleaseBecomesTheFirstCell(t *testing.T) {
	r := startRelease(t)
	runCellCommand := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), r.currentPath, slices.Concat([]string{"cell"}, arguments, []string{"--etcd-endpoints", r.EtcdEndpoints[0]})...).CombinedOutput()
		return string(output), err
	}
	newCell := "1=" + r.startSecondCell(r.currentPath)
	r.startLoad()
	r.advanceIdleClients()

	for _, member := range slices.Concat(r.Nodes, r.Gateways) {
		r.restartMember(member, syscall.SIGTERM, r.currentPath)
	}
	output, err := runCellCommand("add", newCell)
	if err != nil || slices.ContainsFunc(r.EtcdEndpoints, func(endpoint string) bool { return !strings.Contains(output, endpoint) }) {
		t.Fatalf("tandem cell add returns %v, expected a list with the endpoints %v:\n%s", err, r.EtcdEndpoints, output)
	}
	r.advanceIdleClients()
	if counts := r.countNewSessionsByCell(); counts["cell-1"] == 0 {
		t.Errorf("the counts of new sessions are %v", counts)
	}
	r.continueIdleClients()
	r.rollCoordinators(r.currentPath) // A large cluster upgrades them last.

	// No session ID of the release names its cell, and now none has its home there.
	if output, err := runCellCommand("drain", "0"); err != nil {
		t.Fatalf("tandem cell drain: %v\n%s", err, output)
	}
	r.continueIdleClients()
	r.checkCacheHits()
}
