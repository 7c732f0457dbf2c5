package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
)

// parseCellName returns the cell that a generated session ID names.
func parseCellName(sessionID string) string {
	id, _ := cell.ParseKey(sessionID)
	return id.String()
}

type storedResponse struct {
	ID     string
	Output json.RawMessage
	Usage  struct {
		InputTokens int `json:"input_tokens"`
		Details     struct {
			CachedTokens int `json:"cached_tokens"`
		} `json:"input_tokens_details"`
	}
}

// createResponse continues previous, unless that is empty, and then requires a cache hit.
func (f cellFixture) createResponse(gatewayIndex int, input string, previous storedResponse) (created storedResponse, cellName string) {
	f.t.Helper()
	body := map[string]any{"model": "fake", "max_output_tokens": 2, "input": input}
	if previous.ID != "" {
		body["previous_response_id"] = previous.ID
	}
	encoded, _ := json.Marshal(body) // Strings and numbers always encode.
	response := f.expectStatus(http.StatusOK, gatewayIndex, "POST", "responses", string(encoded))
	requireNoError(f.t, json.Unmarshal([]byte(response.body), &created))
	if created.Usage.Details.CachedTokens < previous.Usage.InputTokens*9/10 {
		f.t.Errorf("a response after one of %d input tokens has the usage %+v, expected a cache hit", previous.Usage.InputTokens, created.Usage)
	}
	return created, parseCellName(response.sessionID)
}

func TestStoredResponsesWorkAcrossCells(t *testing.T) {
	t.Parallel()
	f := startCells(t)
	firstByCell := map[string]storedResponse{}
	for index := 0; len(firstByCell) < 3 && index < 100; index++ {
		first, cellName := f.createResponse(index, fmt.Sprint(index, strings.Repeat(" context", 500)), storedResponse{})
		firstByCell[cellName] = first
	}
	if len(firstByCell) != 3 {
		t.Fatalf("the responses are only in %v", slices.Collect(maps.Keys(firstByCell)))
	}
	f.runCellCommand(0, "drain", "2")
	for cellName, first := range firstByCell {
		second, secondCell := f.createResponse(0, "next", first)
		if secondCell != cellName {
			t.Errorf("a response in %s is continued in %s", cellName, secondCell)
		}
		// A draining cell gets no new session, so its branches cannot share the parent's blocks.
		parent := first
		if cellName == "cell-2" {
			parent.Usage.InputTokens = 0
		}
		branch, _ := f.createResponse(1, "next", parent)
		if branch.Usage.InputTokens != second.Usage.InputTokens {
			t.Errorf("in %s, a branch has %d input tokens, and its sibling %d", cellName, branch.Usage.InputTokens, second.Usage.InputTokens)
		}
		third, _ := f.createResponse(0, "last", branch)
		for index, response := range []storedResponse{first, second, branch, third} {
			requireContains(t, f.expectStatus(http.StatusOK, index, "GET", "responses/"+response.ID, "").body, string(response.Output))
			f.expectStatus(http.StatusOK, index+1, "GET", "responses/"+response.ID+"/input_items", "")
		}
		f.expectStatus(http.StatusOK, 1, "DELETE", "responses/"+third.ID, "")
		f.expectStatus(http.StatusNotFound, 0, "GET", "responses/"+third.ID, "")
	}
}

func TestResentHistoriesHitTheCacheAcrossCells(t *testing.T) {
	t.Parallel()
	f := startCells(t)
	for index := range 12 {
		first := fmt.Sprintf(`{"role":"user","content":"%d %s"}`, index, strings.Repeat("context ", 500))
		for turn, suffix := range []string{"", "next", "branch"} {
			requestID := fmt.Sprint("chat-", index, suffix)
			if suffix != "" {
				suffix = fmt.Sprintf(`,{"role":"assistant","content":"answer"},{"role":"user","content":%q}`, suffix)
			}
			response, err := postTurn(t, f.Gateways[turn%2], chatPath, `{"model":"fake","max_tokens":1,"messages":[`+first+suffix+`]}`, requestID, index%2 == 0)
			requireNoError(t, err)
			response.Body.Close()
			if line := waitForOnlyLine(t, f.Directory, requestID); turn > 0 && line.CachedTokens < line.InputTokens*9/10 {
				t.Errorf("%s is billed as %+v, expected nearly all of its input to be cached", requestID, line)
			}
		}
	}
}

func TestIdempotencyKeysSurviveChangesOfCells(t *testing.T) {
	t.Parallel()
	f := startCells(t)
	answers := make([]string, 12)
	repeatRequests := func() {
		for index := range answers {
			key, repeated := fmt.Sprint("key-", index), make([]string, len(f.Gateways))
			var group sync.WaitGroup
			for gatewayIndex, gateway := range f.Gateways {
				group.Go(func() { repeated[gatewayIndex] = fetchKeyedTurn(t, gateway, chatPath, formatChatBody(2, false), key) })
			}
			group.Wait()
			if answers[index] == "" {
				answers[index] = repeated[0]
			}
			if !strings.HasPrefix(answers[index], "200") || repeated[0] != answers[index] || repeated[1] != answers[index] {
				t.Errorf("the answers for %s are %q, expected the success %q", key, repeated, answers[index])
			}
			requireContains(t, fetchKeyedTurn(t, f.Gateways[index%2], chatPath, formatChatBody(3, false), key), "409 ")
			waitForOnlyLine(t, f.Directory, key)
		}
	}
	f.runCellCommand(0, "drain", "2")
	repeatRequests()
	f.runCellCommand(0, "add", "2")
	repeatRequests()
	f.runCellCommand(0, "drain", "0")
	repeatRequests()
}

func TestQuotaCountsTheStreamsOfAllCells(t *testing.T) {
	t.Parallel()
	const streamLimit = 12
	keysPath := filepath.Join(t.TempDir(), "keys.txt")
	requireNoError(t, os.WriteFile(keysPath, fmt.Append(nil, testAPIKey, " acme streams=", streamLimit), 0o600))
	f := startCells(t, "--api-keys", keysPath, "--token-rate=2")
	sendRequest := func(gatewayIndex int, route, body string) *http.Response {
		response := gatewaytest.SendRequest(t, f.Gateways[gatewayIndex].URL, route, body, http.Header{"X-Api-Key": {testAPIKey}})
		response.Body.Close()
		return response
	}
	var sessionIDs []string
	for range streamLimit {
		sessionIDs = append(sessionIDs, sendRequest(0, "POST /v1/sessions", `{"model":"fake","prompt":"Hello","max_tokens":10000}`).Header.Get("Tandem-Session-Id"))
	}
	if !slices.ContainsFunc(sessionIDs, func(id string) bool { return parseCellName(id) != parseCellName(sessionIDs[0]) }) {
		t.Fatalf("the sessions %v are in one cell", sessionIDs)
	}
	expectRemainder := func(remainder string, expectedStatus int) {
		waitUntil(t, "the other gateway has "+remainder+" streams left", func() bool {
			return sendRequest(1, "GET /v1/sessions/"+sessionIDs[1], "").Header.Get("X-Ratelimit-Remaining-Requests") == remainder
		})
		if response := sendRequest(1, "POST "+chatPath, formatChatBody(1, false)); response.StatusCode != expectedStatus {
			t.Errorf("with %s streams left, a chat gets %s", remainder, response.Status)
		}
	}
	expectRemainder("0", http.StatusTooManyRequests)
	sendRequest(0, "DELETE /v1/sessions/"+sessionIDs[0], "")
	expectRemainder("1", http.StatusOK)
}

func TestOneBusyTenantLoadsCellsEvenly(t *testing.T) {
	const streamCount = 360
	otherKey, keysPath := strings.ToLower(testAPIKey)+"-other", filepath.Join(t.TempDir(), "keys.txt")
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme\n"+otherKey+" other\n"), 0o600))
	f := startCells(t, "--api-keys", keysPath, "--token-rate=1")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	counts := map[string]int{}
	for index := range streamCount {
		key, system := testAPIKey, strings.Repeat("system ", 200)
		if index%5 == 0 {
			key, system = otherKey, fmt.Sprint(index, system)
		}
		body := fmt.Sprintf(`{"model":"fake","max_tokens":1000,"stream":true,"messages":[{"role":"system","content":%q},{"role":"user","content":"question %d"}]}`, system, index)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.Gateways[index%2].URL+chatPath, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("X-Api-Key", key)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("stream %d gets the status %s", index, response.Status)
		}
		counts[parseCellName(response.Header.Get("Tandem-Session-Id"))]++
	}
	loads := slices.Sorted(maps.Values(counts))
	t.Log("stream counts:", counts)
	if len(loads) != 3 || 10*loads[2] > 11*loads[0] {
		t.Errorf("the stream counts %v differ by more than a tenth", counts)
	}
}
