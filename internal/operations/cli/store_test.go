package cli

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// receivedResponse is what a client has received of a response.
type receivedResponse struct{ ID, body string }

// callGateway repeats a request that gets 503, as the SDKs do. It returns the status 0 if the gateway has not answered in full.
func callGateway(local *cluster.Cluster, method, path, body string) (status int, response receivedResponse) {
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(100 * time.Millisecond) {
		if status, response = callGatewayOnce(local, method, path, body); status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return status, response
		}
	}
}

func callGatewayOnce(local *cluster.Cluster, method, path, body string) (status int, response receivedResponse) {
	request, _ := http.NewRequest(method, local.Gateways[0].URL+path, strings.NewReader(body))
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, response
	}
	defer answer.Body.Close()
	content, err := io.ReadAll(answer.Body)
	if response.body = strings.TrimSpace(string(content)); err != nil || json.Unmarshal(content, &response) != nil {
		return 0, response
	}
	return answer.StatusCode, response
}

// agent extends one chain of responses, and deletes every third.
type agent struct{ confirmed, deleted []receivedResponse }

// runTurn reports whether the cluster has confirmed all its requests.
func (a *agent) runTurn(local *cluster.Cluster) (isConfirmed bool, answer string) {
	previousID := "null"
	if len(a.confirmed) > 0 {
		previousID = fmt.Sprintf("%q", a.confirmed[len(a.confirmed)-1].ID)
	}
	status, response := callGateway(local, "POST", "/v1/responses", `{"model":"fake-random","input":"Go on.","max_output_tokens":16,"previous_response_id":`+previousID+`}`)
	if status != http.StatusOK || response.ID == "" {
		return false, response.body
	}
	if (len(a.confirmed)+len(a.deleted))%3 != 2 {
		a.confirmed = append(a.confirmed, response)
		return true, ""
	}
	status, deletion := callGatewayOnce(local, "DELETE", "/v1/responses/"+response.ID, "")
	isConfirmed = status == http.StatusOK
	if status == http.StatusServiceUnavailable { // That attempt may have taken effect.
		status, deletion = callGateway(local, "DELETE", "/v1/responses/"+response.ID, "")
		isConfirmed = status == http.StatusOK || status == http.StatusNotFound
	}
	if isConfirmed {
		a.deleted = append(a.deleted, response)
	}
	return isConfirmed, deletion.body
}

func (a *agent) checkResponses(t *testing.T, local *cluster.Cluster) {
	for _, expected := range a.confirmed {
		if status, actual := callGateway(local, "GET", "/v1/responses/"+expected.ID, ""); actual != expected {
			t.Errorf("confirmed response %s has status %d and is\n%s, expected\n%s", expected.ID, status, actual.body, expected.body)
		}
	}
	for _, deleted := range a.deleted {
		if status, _ := callGateway(local, "GET", "/v1/responses/"+deleted.ID, ""); status != http.StatusNotFound {
			t.Errorf("deleted response %s has status %d", deleted.ID, status)
		}
	}
}

// survivalTest kills a whole cluster while agents use it, and starts it again.
type survivalTest struct {
	restartCount, agentCount int
	// beforeKill and afterKill, if set, add a fault to each kill.
	beforeKill, afterKill func()
}

func checkSurvival(t *testing.T, arguments ...string) {
	survivalTest{restartCount: 2, agentCount: 8}.run(t, arguments...)
}

func (s survivalTest) run(t *testing.T, arguments ...string) {
	const turnsBeforeKill = 5
	directory, agents := t.TempDir(), make([]agent, s.agentCount)
	for round := 0; round <= s.restartCount && !t.Failed(); round++ {
		launcher, local := launchCluster(t, directory, append(arguments, "--token-rate=200", "--block-size=1k")...)
		var warmedUp, finished sync.WaitGroup
		var isKilled atomic.Bool
		for index := range agents {
			warmedUp.Add(1)
			finished.Go(func() {
				signalWarmUp := sync.OnceFunc(warmedUp.Done)
				defer signalWarmUp()
				agents[index].checkResponses(t, local)
				for turnCount := 1; ; turnCount++ {
					if isConfirmed, answer := agents[index].runTurn(local); !isConfirmed {
						if !isKilled.Load() {
							t.Errorf("turn %d has failed: %s", turnCount, answer)
						}
						return
					}
					if turnCount == turnsBeforeKill {
						signalWarmUp()
					}
				}
			})
		}
		warmedUp.Wait()
		isKilled.Store(true)
		if s.beforeKill != nil {
			s.beforeKill()
		}
		for _, member := range local.ListMembers() {
			requireNoError(t, local.Signal(member, syscall.SIGKILL))
		}
		launcher.Kill()
		finished.Wait()
		waitUntil(t, "no member listens", func() bool { return !slices.ContainsFunc(local.ListMembers(), isListening) })
		if s.afterKill != nil {
			s.afterKill()
		}
	}
	var confirmedCount, deletedCount int
	for _, a := range agents {
		confirmedCount, deletedCount = confirmedCount+len(a.confirmed), deletedCount+len(a.deleted)
	}
	t.Logf("%d responses were confirmed and kept, and %d deleted", confirmedCount, deletedCount)
}

func TestConfirmedTurnsSurviveSIGKILLOfEverything(t *testing.T) {
	t.Parallel()
	t.Run("OneCell", func(t *testing.T) { checkSurvival(t, "--nodes=3") })
	t.Run("TwoCells", func(t *testing.T) { checkSurvival(t, "--nodes=4", "--cells=2") })
}

func TestConfirmedTurnsSurviveOnSeaweedFS(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkSurvival(t, "--nodes=3", "--store="+buckettest.FormatS3URL(buckettest.StartSeaweedFS(t), "sessions"))
}

func TestCommandsCoverTheStore(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, local := launchCluster(t, directory, "--nodes=2", "--resident-timeout=1s")
	var user agent
	if isConfirmed, answer := user.runTurn(local); !isConfirmed {
		t.Fatal(answer)
	}
	callGateway(local, "POST", "/v1/conversations", "")
	waitUntil(t, "both are only in the store", func() bool {
		return strings.Count(runTandem(t, 0, "sessions", "list", "--dir", directory), " stored ") == 2
	})
	requireContains(t, runTandem(t, 0, "status", "--dir", directory), "STORE", " available ")
	requireContains(t, runTandem(t, 0, "sessions", "delete", "--all-sessions", "--dir", directory), "Deleted 2 of 2")
	requireContains(t, runTandem(t, 0, "sessions", "list", "--dir", directory), "No session")

	for _, node := range local.Nodes {
		requireNoError(t, local.Signal(node, syscall.SIGTERM))
		requireNoError(t, local.WaitForExit(t.Context(), node))
	}
	requireContains(t, runTandem(t, 0, "usage", "--json", "--store", filepath.Join(directory, "store")), `"output_tokens":16`)
	requireContains(t, runTandem(t, 1, "usage", "--store", filepath.Join(directory, "other")), "is not the directory of a store")
}

func TestMemberCreatesNoSecondStore(t *testing.T) {
	t.Parallel()
	_, local := launchCluster(t, t.TempDir(), "--nodes=2")
	unmounted := filepath.Join(t.TempDir(), "unmounted")
	output := runTandem(t, 1, "node", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--etcd-endpoints", local.Coordinators[0].Address, "--store", unmounted)
	requireContains(t, output, "the directory has no store", "uses the store")
	if _, err := os.Stat(unmounted); err == nil {
		t.Errorf("the node has created %s", unmounted)
	}
}

func TestMemberRefusesAnUnusableStore(t *testing.T) {
	buckettest.SetStaticCredentials(t)
	var objects sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut { // It ignores If-None-Match.
			content, _ := io.ReadAll(request.Body)
			objects.Store(request.URL.Path, content)
		} else if content, exists := objects.Load(request.URL.Path); exists && request.Method == http.MethodGet {
			_, _ = writer.Write(content.([]byte))
		}
	}))
	defer server.Close()
	location := buckettest.FormatS3URL(server.URL, "")
	requireContains(t, runTandem(t, 1, "node", "--store", location), "--store "+location, "put-if-absent is not atomic")
	requireContains(t, runTandem(t, 1, "node", "--max-protocol-version=4"), "max-protocol-version 4 must be from 5 to 6")
}

func TestStoredSessionsContinueWhileTheirCellIsGone(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := startCells(t, "--resident-timeout=1s")
	var sessionID, responseID string
	waitUntil(t, "cell-1 has a session and a response", func() bool {
		created := f.sendRequest(0, "POST", "sessions", `{"model":"fake","prompt":"Hello","max_tokens":1}`)
		if id, _ := cell.ParseKey(created.sessionID); id == 1 {
			sessionID = created.sessionID
		}
		_, response := callGateway(f.Cluster, "POST", "/v1/responses", fmt.Sprintf(`{"model":"fake-agent","input":"%s","max_output_tokens":16}`, rand.Text()))
		if id, _ := cell.ParseKey(strings.Split(response.ID+"_", "_")[1]); id == 1 {
			responseID = response.ID
		}
		return sessionID != "" && responseID != ""
	})
	f.signalMembers(syscall.SIGKILL, f.Coordinators[1], f.Nodes[2], f.Nodes[3])
	for path, body := range map[string]string{
		"/v1/sessions/" + sessionID + "/branch": `{"after":2}`,
		"/v1/responses":                         `{"input":"Go on.","max_output_tokens":16,"previous_response_id":"` + responseID + `"}`,
	} {
		if status, response := callGateway(f.Cluster, "POST", path, body); status != http.StatusOK {
			t.Errorf("%s has status %d: %s", path, status, response.body)
		}
	}
}
