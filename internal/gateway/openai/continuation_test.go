package openai_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestContinuations(t *testing.T) {
	t.Parallel()
	url := gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL
	for name, check := range map[string]func(t *testing.T, client testClient){
		"unstored request":      checkUnstoredContinuation,
		"short branch":          checkShortBranch,
		"seed of another model": checkSeedOfAnotherModel,
		"reported seed":         checkReportedSeed,
	} {
		t.Run(name, func(t *testing.T) { check(t, testClient{t: t, url: url}) })
	}
}

// A stored session's whole log is charged to its tenant, and is kept for the idle timeout.
func checkUnstoredContinuation(t *testing.T, client testClient) {
	question := `{"role":"user","content":"` + strings.Repeat("text", 500) + `"}`
	first := client.createResponse(`"input":[` + question + `]`)
	stored := first.readResult(200)
	client.createResponse(`"store":false,` + formatPrevious(stored.ID)).readResult(200)
	client.createChat(`"messages":[` + question + `,{"role":"assistant","content":"Yes."},` + question + `]`).readResult(200)

	var session struct {
		ContextTokens int `json:"context_tokens"`
	}
	expectEqual(t, "decoding error", json.Unmarshal([]byte(client.sendRequest("GET "+first.getSessionPath(), "").readBody()), &session), nil)
	expectEqual(t, "context_tokens of the stored session", session.ContextTokens, stored.Usage.TotalTokens)
}

func checkShortBranch(t *testing.T, client testClient) {
	parent := formatPrevious(client.createResponse(`"input":"Write a report."`).readResult(200).ID)
	sibling := client.createResponse(`"input":"Go on, please.","max_output_tokens":1000,` + parent).readResult(200)
	client.createResponse(`"input":"Try another way, please.",` + parent).readResult(200)
	usage := client.createResponse(formatPrevious(sibling.ID)).readResult(200).Usage
	if usage.Details.CachedTokens < 1000 {
		t.Errorf("cached_tokens is %d of %d, expected the sibling's 1000 output tokens among them", usage.Details.CachedTokens, usage.InputTokens)
	}
}

// JavaScript decodes each number as a float64.
func checkReportedSeed(t *testing.T, client testClient) {
	for range 3 {
		var first struct {
			result
			Seed float64
		}
		if err := json.Unmarshal([]byte(client.createResponse(`"model":"fake-agent"`).readBody()), &first); err != nil {
			t.Fatal(err)
		}
		repeated := client.createResponse(fmt.Sprintf(`"model":"fake-agent","seed":%.0f`, first.Seed)).readResult(200)
		expectEqual(t, "text with the reported seed", repeated.getText(), first.getText())
	}
}

func checkSeedOfAnotherModel(t *testing.T, client testClient) {
	fields := `"model":"fake-agent",` + formatPrevious(client.createResponse(`"seed":7`).readResult(200).ID)
	expectEqual(t, "text without a seed", client.createResponse(fields).readResult(200).getText(), client.createResponse(`"seed":7,`+fields).readResult(200).getText())
}
