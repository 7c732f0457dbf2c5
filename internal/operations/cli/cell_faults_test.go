package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
)

func (f cellFixture) signalMembers(signal syscall.Signal, members ...*cluster.Member) {
	for _, member := range members {
		requireNoError(f.t, f.Signal(member, signal))
	}
}

// startSessions creates sessions at once, with the Go client and as chats that have the request
// IDs prefix0, prefix1 and so on.
func (f cellFixture) startSessions(prefix string, sessionCount int) {
	sessions, err := client.New(client.Config{Gateways: []string{f.Gateways[0].URL}, RetryTimeout: -1})
	requireNoError(f.t, err)
	var group sync.WaitGroup
	stopwatch := hoststall.Start()
	for index := range sessionCount {
		group.Go(func() {
			stream, err := sessions.CreateSession(f.t.Context(), client.CreateRequest{Model: "fake", Prompt: "Hello", MaxTokens: 1})
			if err == nil {
				stream.Close()
				_, err = sessions.GetStatus(f.t.Context(), stream.SessionID())
			}
			if err != nil {
				f.t.Errorf("%s: the Go client gets %v", prefix, err)
			}
		})
		group.Go(func() {
			requestID := fmt.Sprint(prefix, index)
			response, err := postTurn(f.t, f.Gateways[1], chatPath, fmt.Sprintf(`{"model":"fake","max_tokens":1,"messages":[{"role":"user","content":%q}]}`, requestID), requestID, false)
			if err != nil || response.StatusCode != http.StatusOK {
				f.t.Errorf("%s gets %+v and the error %v", requestID, response, err)
				return
			}
			response.Body.Close()
		})
	}
	group.Wait()
	f.t.Logf("%s: %v", prefix, stopwatch.Elapsed())
	if elapsed := stopwatch.Elapsed(); elapsed > 3*time.Second {
		f.t.Errorf("%s: the sessions take %v to start", prefix, elapsed)
	}
}

func TestGeneratedIDsAvoidAFailedCell(t *testing.T) {
	const sessionCount = 12
	for name, listVictims := range map[string]func(cellFixture) []*cluster.Member{
		"no quorum": func(f cellFixture) []*cluster.Member { return f.Coordinators[1:2] },
		"frozen":    func(f cellFixture) []*cluster.Member { return slices.Concat(f.Coordinators[1:2], f.Nodes[2:4]) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startCells(t)
			f.signalMembers(syscall.SIGSTOP, listVictims(f)...)
			f.startSessions("undetected-", sessionCount)
			f.startSessions("detected-", sessionCount)
			output := runTandem(t, 0, "bench", "--gateways", f.Gateways[0].URL, "--block-size=16", "--instant-prompts", "--streams=12", "--max-tokens=4", "--duration=1s", "--json")
			requireContains(t, output, `"refusals": {}`)

			// The cell now executes the creates that other cells have replaced.
			f.signalMembers(syscall.SIGCONT, listVictims(f)...)
			f.waitForMetric(`tandem_gateway_cell_ready{cell="cell-1"} 1`) // Until then, the gateways can disagree.
			waitUntil(t, "cell-1 gets conversations again", func() bool { return f.runChats(time.Now().String())["cell-1"] > 0 })
			for index := range sessionCount {
				waitForOnlyLine(t, f.Directory, fmt.Sprint("undetected-", index))
			}
		})
	}
}

func TestOnlyNewIDsDependOnTheirHome(t *testing.T) {
	f := startCells(t)
	f.runCellCommand(0, "drain", "2")
	f.checkNamedSessions(false)
	f.runCellCommand(0, "add", "2") // It is now the home of sessions that run in other cells.
	f.signalMembers(syscall.SIGSTOP, f.Coordinators[2])
	f.waitForMetric(`tandem_gateway_cell_ready{cell="cell-2"} 0`)
	f.checkNamedSessions(true)

	statusCounts := map[int]int{}
	for index := 0; len(statusCounts) < 2 && index < namedSessionCount; index++ {
		statusCounts[f.sendRequest(index, "POST", "sessions", formatCreate(fmt.Sprint("new-", index), "first")).status]++
	}
	if statusCounts[http.StatusOK] == 0 || statusCounts[http.StatusServiceUnavailable] == 0 {
		t.Errorf("the status counts for new IDs are %v, expected both 200 and 503", statusCounts)
	}
}

func (f cellFixture) waitForMetric(line string) {
	f.t.Helper()
	for _, gateway := range f.Gateways {
		waitUntil(f.t, gateway.Name+" exports "+line, func() bool { return strings.Contains(fetchMetrics(f.t, gateway), line) })
	}
}

// fetchOverview returns an empty snapshot while the gateway still collects one.
func (f cellFixture) fetchOverview() (snapshot overview.Snapshot) {
	response, err := http.Get(f.Gateways[0].AdminURL + "/v1/overview")
	requireNoError(f.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted {
		requireNoError(f.t, json.NewDecoder(response.Body).Decode(&snapshot))
	}
	return snapshot
}

func TestDashboardAndAlertMetricsShowEachCell(t *testing.T) {
	t.Parallel()
	f := startCells(t)
	for _, node := range f.Nodes {
		requireContains(t, fetchMetrics(t, node), fmt.Sprintf(`tandem_node_info{cell=%q`, node.Cell))
		f.waitForMetric(fmt.Sprintf(`tandem_gateway_cell_ready{cell=%q} 1`, node.Cell))
	}
	// The gateways were started with the endpoints of this cell.
	f.signalMembers(syscall.SIGKILL, f.Coordinators[0])
	f.waitForMetric(`tandem_gateway_cell_ready{cell="cell-0"} 0`)
	waitUntil(t, "the dashboard shows that only cell-0 lacks its quorum", func() bool {
		cells := f.fetchOverview().Cells
		return len(cells) == 3 && !cells[0].HasQuorum && cells[1].HasQuorum && cells[1].ReadyNodeCount == 2 && cells[2].HasQuorum && cells[2].ReadyNodeCount == 2
	})
	f.waitForMetric(`tandem_gateway_cell_ready{cell="cell-2"} 1`)
	requireContains(t, runTandem(t, 1, "status", "--dir", f.Directory), "failovers wait in: cell-0", "node-5 (cell-2)")
}

func TestOneCellGetsAnotherEngineFirst(t *testing.T) {
	t.Parallel()
	f := startCells(t)
	f.runCellCommand(0, "drain", "1")
	f.checkNamedSessions(false)
	for _, node := range f.Nodes[2:4] {
		node.SetFlag("block-size", "32")
		requireNoError(t, f.Restart(t.Context(), node))
	}
	f.runCellCommand(0, "add", "1")
	f.waitForMetric(`tandem_gateway_cell_ready{cell="cell-1"} 1`)
	waitUntil(t, "cell-1 gets conversations", func() bool { return f.runChats(time.Now().String())["cell-1"] > 0 })
	f.checkNamedSessions(true)
	if output := runTandem(t, 0, "status", "--dir", f.Directory); strings.Contains(output, "fingerprint") {
		t.Errorf("the nodes of each cell have one engine, but the status is:\n%s", output)
	}
}

func TestStatusWarnsOfALargeRack(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 41 nodes")
	}
	c := launchObservedCluster(t, "--nodes=41", "--racks=1")
	c.waitForOutput(`over the measured limit of 40 nodes of a cell in one rack.*: cell-0 in rack-0 \(41\)`, "status")
}
