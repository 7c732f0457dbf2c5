package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// startStreamInCell returns a long stream whose session is in cellName.
func (f cellFixture) startStreamInCell(cellName string) (stream *client.Stream) {
	waitUntil(f.t, "a stream starts in "+cellName, func() bool {
		var owner *cluster.Member
		stream, owner = startStream(f.t, f.Cluster, &http.Client{Timeout: commandTimeout}, 100_000)
		if owner.Cell != cellName {
			f.expectStatus(http.StatusNoContent, 0, "DELETE", "sessions/"+stream.SessionID(), "")
		}
		return owner.Cell == cellName
	})
	return stream
}

// readEnding returns the error code or the finish reason of stream.
func readEnding(t *testing.T, stream *client.Stream) string {
	t.Helper()
	for {
		event, err := stream.Next()
		if failure := new(client.Error); errors.As(err, &failure) {
			return failure.Code
		}
		if requireNoError(t, err); event.Done != nil {
			return event.Done.FinishReason
		}
	}
}

// waitForOwnerLog waits until a node of cell-1 has logged the session of stream with a field that matches pattern, and returns that field.
func (f cellFixture) waitForOwnerLog(stream *client.Stream, pattern string) string {
	f.t.Helper()
	expected := regexp.MustCompile(stream.SessionID() + ".*(" + pattern + ")")
	var match []string
	waitUntil(f.t, "the owner logs "+pattern, func() bool {
		match = expected.FindStringSubmatch(readTextFile(f.t, f.Nodes[2].LogPath) + readTextFile(f.t, f.Nodes[3].LogPath))
		return match != nil
	})
	return match[1]
}

func TestCellRemovalEndsStreams(t *testing.T) {
	for _, option := range []string{"--force", "--lost"} {
		for _, hasStore := range []bool{false, true} {
			t.Run(fmt.Sprint(option, " store=", hasStore), func(t *testing.T) { checkCellRemoval(t, option, hasStore) })
		}
	}
}

func checkCellRemoval(t *testing.T, option string, hasStore bool) {
	const lostField, cancelledField = `"cause":"session_lost"`, `"outcome":"cancelled"`
	arguments := []string{"--abandon-timeout=1h"}
	if !hasStore {
		arguments = append(arguments, "--store=")
	}
	f := startCells(t, arguments...)
	stream := f.startStreamInCell("cell-1")
	if option == "--lost" {
		f.signalMembers(syscall.SIGKILL, f.Coordinators[1])
		f.runCellCommand(0, "remove", "1", option)
		f.expectFailureCount(1)
	} else {
		closed := f.startStreamInCell("cell-1")
		closed.Close()
		f.runCellCommand(0, "remove", "1", option)
		f.waitForOwnerLog(closed, lostField)
		f.expectFailureCount(2)
	}
	if ending := readEnding(t, stream); ending != "session_lost" {
		t.Errorf("the stream ends with %s, expected session_lost", ending)
	}
	path := "sessions/" + stream.SessionID()
	if hasStore {
		f.expectStatus(http.StatusGone, 0, "GET", path+"/events", "")
		f.expectStatus(http.StatusNoContent, 0, "DELETE", path, "")
	}
	f.expectStatus(http.StatusNotFound, 0, "GET", path, "")
	for _, node := range f.Nodes[2:4] {
		if billed := regexp.MustCompile(stream.SessionID() + ".*" + cancelledField).FindString(readTextFile(t, node.LogPath)); billed != "" {
			t.Errorf("%s bills the lost turn: %s", node.Name, billed)
		}
	}
}

func TestForcedRemovalLosesNoIdleStoredSession(t *testing.T) {
	t.Parallel()
	f := startCells(t, "--abandon-timeout=1h")
	waitUntil(t, "cell-1 has an idle session", func() bool {
		created := f.sendRequest(0, "POST", "sessions", `{"model":"fake","prompt":"Hello","max_tokens":1}`)
		return strings.Contains(f.sendRequest(0, "GET", "sessions/"+created.sessionID, "").body, `"cell":"cell-1"`) && strings.Contains(created.body, "event: done")
	})
	running := f.startStreamInCell("cell-1")
	f.runCellCommand(0, "remove", "1", "--force")
	f.expectFailureCount(1)
	for _, node := range f.Nodes[2:4] {
		content, err := os.ReadFile(node.LogPath)
		requireNoError(t, err)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, "session failed") && !strings.Contains(line, running.SessionID()) {
				t.Errorf("%s reports %s", node.Name, line)
			}
		}
	}
}

func (f cellFixture) expectFailureCount(expected int) {
	f.t.Helper()
	count := 0
	waitUntil(f.t, "the status counts the failed sessions", func() bool {
		count = f.fetchOverview().EventTotals[history.Failure].Count
		return count >= expected
	})
	if count > expected {
		f.t.Errorf("the status counts %d failed sessions, expected %d", count, expected)
	}
}

func TestStreamSurvivesChangeOfEndpoints(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--cells=2", "--nodes=4", "--racks=2", "--block-size=16")
	f := cellFixture{local, t}
	f.runCellCommand(0, "drain", "1")
	_, rest := startChatStream(t, f.Gateways[0], 160, "running", false)
	endpoint := f.ListEndpoints("cell-0")[0]
	f.runCellCommand(0, "add", "0="+endpoint+","+strings.Replace(endpoint, "127.0.0.1", "localhost", 1))
	f.expectStatus(http.StatusOK, 0, "POST", "sessions", formatCreate("next", "Hello"))
	end, err := io.ReadAll(rest)
	requireNoError(t, err)
	requireContains(t, string(end), `"finish_reason":"length"`)
}

func TestGatewayReloadsWithEndpointsOfRemainingCell(t *testing.T) {
	f := startCells(t)
	gateway := f.Gateways[0]
	f.runCellCommand(0, "remove", "0")
	gateway.SetFlag("cell", "1")
	gateway.SetFlag("etcd-endpoints", f.ListEndpoints("cell-1")[0])
	successor, err := cluster.StartProcess(gateway.Command, gateway.LogPath)
	requireNoError(t, err)
	t.Cleanup(successor.Kill)
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	requireNoError(t, f.WaitForExit(ctx, gateway))
	f.expectStatus(http.StatusOK, 0, "POST", "sessions", `{"model":"fake","prompt":"Hello","max_tokens":1}`)
}

func TestRepairKeepsSessionsWithReusedIDs(t *testing.T) {
	f, path := startCells(t), filepath.Join(t.TempDir(), "snapshot")
	f.runCellCommand(0, "drain", "0")
	f.runCellCommand(0, "drain", "1")
	f.checkNamedSessions(false)
	runTandem(t, 0, "coordinator", "snapshot", path, "--etcd-endpoints", f.EtcdEndpoints[0])
	for index := range namedSessionCount {
		f.expectStatus(http.StatusNoContent, index, "DELETE", fmt.Sprint("sessions/named-", index), "")
	}
	f.runCellCommand(0, "add", "0")
	f.runCellCommand(0, "drain", "2")
	f.checkNamedSessions(false)
	f.runCellCommand(0, "add", "2")
	f.restoreLastCell(path)
	if counts := f.checkNamedSessions(true); counts["cell-0"] != namedSessionCount {
		t.Errorf("the session counts are %v, expected all in cell-0", counts)
	}
}

func TestOnlyCellStartsFromEmptyDirectories(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--cells=2", "--nodes=4", "--racks=2", "--block-size=16")
	f := cellFixture{local, t}
	gateway, coordinator, endpoint := f.Gateways[0], f.Coordinators[1], f.ListEndpoints("cell-1")[0]
	requireContains(t, f.runCellCommand(1, "repair", "--only-cell"), "the cluster has 2 cells")
	f.runCellCommand(0, "remove", "0")
	for _, member := range []*cluster.Member{gateway, f.Coordinators[0], coordinator} {
		f.signalMembers(syscall.SIGKILL, member)
		requireNoError(t, f.WaitForExit(t.Context(), member))
	}
	requireNoError(t, os.RemoveAll(filepath.Join(f.Directory, coordinator.Name+".etcd")))
	gateway.SetFlag("cell", "1")
	gateway.SetFlag("etcd-endpoints", endpoint)
	requireNoError(t, f.Restart(t.Context(), coordinator))
	requireNoError(t, f.WaitUntilReady(t.Context(), coordinator))
	requireNoError(t, f.Restart(t.Context(), gateway))
	waitUntil(t, "a member has stored the cell's ID", func() bool {
		return strings.Contains(runTandem(t, 0, "cell", "list", "--etcd-endpoints", endpoint), "cell-1")
	})
	requireContains(t, runTandem(t, 1, "cell", "repair", "--etcd-endpoints", endpoint), "--only-cell")
	requireContains(t, runTandem(t, 0, "cell", "repair", "--only-cell", "--etcd-endpoints", endpoint), "cell-1  active")
	waitUntil(t, "a create with a client's ID succeeds", func() bool {
		return f.sendRequest(0, "POST", "sessions", formatCreate("named", "Hello")).status == http.StatusOK
	})
}
