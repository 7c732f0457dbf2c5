package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// cellFixture is a local cluster of three cells and two gateways.
type cellFixture struct {
	*cluster.Cluster
	t *testing.T
}

func startCells(t *testing.T, arguments ...string) cellFixture {
	arguments = append(arguments, "--cells=3", "--nodes=6", "--racks=2", "--gateways=2", "--block-size=16", "--instant-prompts")
	_, local := launchCluster(t, t.TempDir(), arguments...)
	return cellFixture{local, t}
}

type cellResponse struct {
	status          int
	sessionID, body string
}

func (f cellFixture) sendRequest(gatewayIndex int, method, path, body string) cellResponse {
	request, _ := http.NewRequestWithContext(f.t.Context(), method, f.Gateways[gatewayIndex%2].URL+"/v1/"+path, strings.NewReader(body))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return cellResponse{body: err.Error()}
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return cellResponse{response.StatusCode, response.Header.Get("Tandem-Session-Id"), string(content)}
}

func (f cellFixture) expectStatus(expected, gatewayIndex int, method, path, body string) cellResponse {
	f.t.Helper()
	response := f.sendRequest(gatewayIndex, method, path, body)
	if response.status != expected {
		f.t.Errorf("%s %s %.80s: %+v, expected status %d", method, path, body, response, expected)
	}
	return response
}

func (f cellFixture) runCellCommand(expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	return runTandem(f.t, expectedExitCode, slices.Concat([]string{"cell"}, arguments, []string{"--dir", f.Directory})...)
}

func formatCreate(id, prompt string) string {
	return fmt.Sprintf(`{"id":%q,"model":"fake","prompt":%q,"max_tokens":1}`, id, prompt)
}

const namedSessionCount = 24

// checkNamedSessions creates or replays sessions with fixed IDs, and counts them by cell.
func (f cellFixture) checkNamedSessions(mustExist bool) map[string]int {
	counts := map[string]int{}
	for index := range namedSessionCount {
		id := fmt.Sprint("named-", index)
		if mustExist {
			f.expectStatus(http.StatusConflict, index, "POST", "sessions", formatCreate(id, "other"))
		}
		f.expectStatus(http.StatusOK, index, "POST", "sessions", formatCreate(id, "first"))
		var status struct{ Cell, Owner string }
		requireNoError(f.t, json.Unmarshal([]byte(f.expectStatus(http.StatusOK, index+1, "GET", "sessions/"+id, "").body), &status))
		if owner, err := f.FindMember(status.Owner); err != nil || owner.Cell != status.Cell {
			f.t.Fatalf("the status %+v does not match the manifest", status)
		}
		counts[status.Cell]++
	}
	return counts
}

// startRaces makes both gateways create the same ID with different bodies, again and again.
func (f cellFixture) startRaces() (stop func()) {
	stopped := make(chan struct{})
	var races sync.WaitGroup
	races.Go(func() {
		for index := 0; ; index++ {
			id, responses := fmt.Sprint("race-", index%16), make([]cellResponse, 2)
			var creates sync.WaitGroup
			for gateway := range responses {
				creates.Go(func() {
					responses[gateway] = f.sendRequest(gateway, "POST", "sessions", formatCreate(id, fmt.Sprint(gateway)))
				})
			}
			creates.Wait()
			if first, second := responses[0].status, responses[1].status; min(first, second) != http.StatusOK || max(first, second) != http.StatusConflict {
				f.t.Errorf("two creates of %s get the responses %+v", id, responses)
			}
			f.expectStatus(http.StatusNoContent, index, "DELETE", "sessions/"+id, "")
			select {
			case <-stopped:
				return
			default:
			}
		}
	})
	return func() {
		close(stopped)
		races.Wait()
	}
}

func TestCellsChangeUnderLoad(t *testing.T) {
	f := startCells(t, "--tls")
	defer f.startRaces()()
	requireContains(t, f.runCellCommand(0, "remove", "2"), "Removed cell-2")
	if counts := f.checkNamedSessions(false); len(counts) != 2 || counts["cell-2"] > 0 {
		t.Fatalf("without cell-2, the session counts are %v", counts)
	}
	requireContains(t, f.runCellCommand(1, "add", "2="+f.ListEndpoints("cell-1")[0]), "serves cell-1, not cell-2")
	f.runCellCommand(0, "add", "Cell-2="+f.ListEndpoints("cell-2")[0])
	f.checkNamedSessions(true)
	f.runCellCommand(0, "drain", "0")
	f.runCellCommand(0, "drain", "1")
	requireContains(t, f.runCellCommand(1, "drain", "2"), "only active cell")
	f.checkNamedSessions(true)
	for index := range namedSessionCount {
		f.expectStatus(http.StatusNoContent, index, "DELETE", fmt.Sprint("sessions/named-", index), "")
		f.expectStatus(http.StatusNotFound, index+1, "GET", fmt.Sprint("sessions/named-", index), "")
	}
	f.runCellCommand(0, "remove", "0")
	if counts := f.checkNamedSessions(false); counts["cell-2"] != namedSessionCount {
		t.Fatalf("with only cell-2 active, the session counts are %v", counts)
	}
	requireContains(t, f.runCellCommand(0, "add", "1"), "cell-1  active")
	f.checkNamedSessions(true)
}

func TestWrongEtcdIsRefused(t *testing.T) {
	f := startCells(t)
	endpoints := "--etcd-endpoints=" + f.ListEndpoints("cell-1")[0]
	requireContains(t, runTandem(t, 1, "node", endpoints), "serves cell-1, not cell-0")
	requireContains(t, runTandem(t, 1, "node", endpoints, "--cell=1", "--cluster-name=other"), `not "other"`)
	requireContains(t, runTandem(t, 1, "gateway", endpoints, "--cell=2", "--http-listen=127.0.0.1:0"), "serves cell-1, not cell-2")
	requireContains(t, runTandem(t, 0, "drain", "node-5", "--dir", f.Directory), "is drained")
	requireContains(t, runTandem(t, 0, "drain", "gateway-1", "--dir", f.Directory), "is drained")
}

// runChats checks that later turns and branches find their cell, and counts the conversations by cell.
func (f cellFixture) runChats(topic string) map[string]int {
	counts := map[string]int{}
	for index := range 16 {
		messages := fmt.Sprintf(`{"role":"system","content":%q},{"role":"user","content":"%s %d"}`, strings.Repeat("system ", 100), topic, index)
		var cells []string
		for turn, suffix := range []string{"", "next", "branch"} {
			if suffix != "" {
				suffix = fmt.Sprintf(`,{"role":"assistant","content":"answer"},{"role":"user","content":%q}`, suffix)
			}
			response := f.expectStatus(http.StatusOK, index+turn, "POST", "chat/completions", `{"model":"fake","max_tokens":1,"messages":[`+messages+suffix+`]}`)
			cells = append(cells, parseCellName(response.sessionID))
		}
		if len(slices.Compact(slices.Clone(cells))) != 1 {
			f.t.Errorf("a conversation's first turn, next turn and branch run in %v", cells)
		}
		counts[cells[0]]++
	}
	return counts
}

func TestConversationsAvoidAFailedCell(t *testing.T) {
	f := startCells(t)
	if counts := f.runChats("healthy"); len(counts) != 3 {
		t.Errorf("the conversation counts are %v", counts)
	}
	requireNoError(t, f.Signal(f.Coordinators[0], syscall.SIGSTOP))
	if counts := f.runChats("no quorum"); counts["cell-0"] > 0 {
		t.Errorf("without the quorum of cell-0, the conversation counts are %v", counts)
	}
	requireNoError(t, f.Restart(t.Context(), f.Gateways[0]))
	requireNoError(t, f.WaitUntilReady(t.Context(), f.Gateways[0]))
	for _, node := range f.Nodes[2:4] {
		requireNoError(t, f.Signal(node, syscall.SIGSTOP))
	}
	if counts := f.runChats("frozen"); len(counts) != 1 || counts["cell-2"] == 0 {
		t.Errorf("with cell-1 frozen too, the conversation counts are %v", counts)
	}
}

// restoreLastCell restores cell-2 from the snapshots at path, repairs it, and waits for the named sessions.
func (f cellFixture) restoreLastCell(path string) {
	coordinator := f.Coordinators[2]
	requireNoError(f.t, f.Signal(coordinator, syscall.SIGKILL))
	requireNoError(f.t, f.WaitForExit(f.t.Context(), coordinator))
	requireNoError(f.t, os.RemoveAll(filepath.Join(f.Directory, coordinator.Name+".etcd")))
	runTandem(f.t, 0, append([]string{"coordinator", "restore", path + ".cell-2"}, coordinator.Command[2:]...)...)
	requireNoError(f.t, f.Restart(f.t.Context(), coordinator))
	requireNoError(f.t, f.WaitUntilReady(f.t.Context(), coordinator))
	f.runCellCommand(0, "repair")
	waitUntil(f.t, "every gateway finds every session", func() bool {
		for index := range 2 * namedSessionCount {
			if f.sendRequest(index, "GET", fmt.Sprint("sessions/named-", index/2), "").status != http.StatusOK {
				return false
			}
		}
		return true
	})
}

func TestRepairAfterRestore(t *testing.T) {
	f, path := startCells(t), filepath.Join(t.TempDir(), "snapshot")
	requireContains(t, runTandem(t, 0, "coordinator", "snapshot", path, "--etcd-endpoints", f.EtcdEndpoints[0]), path+".cell-0", path+".cell-2")
	f.runCellCommand(0, "drain", "2")
	f.checkNamedSessions(false)
	f.runCellCommand(0, "add", "2") // It now has only pointers, which the snapshot lacks.
	f.restoreLastCell(path)
	f.checkNamedSessions(true)

	requireNoError(t, f.Signal(f.Coordinators[2], syscall.SIGKILL))
	f.runCellCommand(0, "remove", "2", "--lost")
	f.checkNamedSessions(true)
}
