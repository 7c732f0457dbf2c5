package caching_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/client"
)

const etcdRevision = "etcd_debugging_mvcc_current_revision"

func TestResentHistoryContinuesWithoutEtcd(t *testing.T) {
	c, sessionCount := startCluster(t), 0.0
	for name, send := range apis {
		v := &conversation{send: send}
		c.addTurn(v, name+generateText(0, 5000))
		sessionCount++
		c.waitForCopies(sessionCount)
		revision, sentBlocks := c.sumMetric(etcdRevision, c.Coordinators...), c.sumNodeMetric("blocks_sent_total")
		for range 5 {
			c.continueConversation(v, name)
		}
		c.waitForCopies(sessionCount)
		if writeCount := c.sumMetric(etcdRevision, c.Coordinators...) - revision; writeCount != 0 {
			t.Errorf("%s: 5 turns made %v etcd writes", name, writeCount)
		}
		newTokens := v.answers[5].inputTokens - v.answers[0].inputTokens + 5*20
		if sentTokens := (c.sumNodeMetric("blocks_sent_total") - sentBlocks) * blockSize / bytesPerToken; sentTokens > 2*1.1*float64(newTokens) {
			t.Errorf("%s: two followers received the blocks of %v tokens, of which %d are new", name, sentTokens, newTokens)
		}
	}
}

// Each request is repeated by a tenant that has sent nothing yet, and so has a cold cache.
func TestHitsChangeNoByteAndCrossNoTenant(t *testing.T) {
	var tenants []string
	for index := range 1 + 4*len(apis) {
		tenants = append(tenants, fmt.Sprint("tenant-", index))
	}
	c, coldTenants := startCluster(t, tenants...), tenants[1:]
	for name, send := range apis {
		c.tenant = tenants[0]
		v := &conversation{send: send}
		c.addTurn(v, name+generateText(0, 5000))
		next := append(slices.Clip(v.history), "next")
		// A continuation, its regeneration, an edit, and a first message that has grown.
		for index, history := range [][]string{next, next, append(slices.Clip(v.history), "edited"), {v.history[0] + " and more"}} {
			c.tenant = tenants[0]
			warm := send(c, history)
			c.tenant, coldTenants = coldTenants[0], coldTenants[1:]
			cold := send(c, history)
			if warm.cachedTokens < 5000-maxLostTokens || cold.cachedTokens != 0 || warm.text != cold.text || warm.text == "" {
				t.Errorf("%s, request %d: the tenant with the prefix got %+v, and another got %+v", name, index, warm, cold)
			}
		}
	}
}

func TestBranchesShareBlocksAndAreDeletedAlone(t *testing.T) {
	c := startCluster(t)
	parent := &conversation{send: sendStoredResponse}
	c.addTurn(parent, generateText(0, 10_000))
	for range 10 {
		c.continueConversation(parent, "parent")
	}
	parentTokens := parent.answers[10].inputTokens
	c.waitForHeldTokens(parentTokens)

	branch := &conversation{send: sendStoredResponse, history: parent.history[:2]}
	if first := c.addTurn(branch, generateText(1000, 4000)); first.cachedTokens < 10_000 {
		t.Errorf("the branch has %d cached tokens, expected at least 10000", first.cachedTokens)
	}
	c.waitForCopies(2)
	c.waitForHeldTokens(parentTokens + 4000)

	deleteResponses := func(v *conversation) {
		for _, stored := range v.answers {
			c.sendRequest(http.MethodDelete, c.selectURL("/v1/responses/"+stored.id), nil)
		}
	}
	deleteResponses(parent)
	c.waitForHeldTokens(14_000)
	c.continueConversation(branch, "branch")
	deleteResponses(branch)
	c.waitForHeldTokens(0)
	if repeated := c.addTurn(branch, "next"); repeated.cachedTokens != 0 {
		t.Errorf("%d tokens were cached after the deletion of all responses", repeated.cachedTokens)
	}
}

func TestPreviousResponseSelectsItsOwnSession(t *testing.T) {
	c := startCluster(t)
	for _, previous := range []answer{sendStoredResponse(c, []string{"Hello"}), sendStoredResponse(c, []string{"Hello"})} {
		next := c.generateAnswer("/v1/responses", object{"model": "fake", "max_output_tokens": 20, "input": "next", "previous_response_id": previous.id})
		if next.sessionID != previous.sessionID {
			t.Errorf("response %s was continued in session %s", previous.id, next.sessionID)
		}
	}
}

func TestPopularPromptIsPrefilledOnceAndSpreads(t *testing.T) {
	const streamCount, promptTokens = 120, 20_000
	c := startCluster(t)
	sessions, err := client.New(client.Config{Gateways: []string{c.Gateways[0].URL}})
	c.checkError(err)
	for index := range streamCount {
		stream, err := sessions.CreateSession(t.Context(), client.CreateRequest{Model: "fake", Prompt: fmt.Sprint(generateText(0, promptTokens), index), MaxTokens: 20_000})
		c.checkError(err)
		t.Cleanup(stream.Close)
		_, err = stream.Next()
		c.checkError(err)
	}
	// A node prefills the prompt itself if a stall of this machine makes the copy slow.
	if prefillCount := c.sumNodeMetric("tokens_prefilled_total") / promptTokens; prefillCount > 3.5 {
		t.Errorf("six nodes prefilled the prompt %.1f times, expected once", prefillCount)
	}
	for _, node := range c.Nodes {
		if load := c.sumMetric("tandem_node_sessions_generating", node); load > 1.25*streamCount/float64(len(c.Nodes)) {
			t.Errorf("%s generates %v of %d streams", node.Name, load, streamCount)
		}
	}
}

func TestSessionOfAClientIsNeverContinued(t *testing.T) {
	c, prompt := startCluster(t), generateText(0, 5000)
	c.sendRequest(http.MethodPost, c.selectURL("/v1/sessions"), object{"id": "named", "model": "fake", "prompt": prompt, "max_tokens": 20})
	if next := apis["completions"](c, []string{prompt, "more"}); next.sessionID == "named" || next.cachedTokens < 5000-maxLostTokens {
		t.Errorf("the completion is %+v, expected a new session with the prompt cached", next)
	}
	if _, status := c.sendRequest(http.MethodGet, c.selectURL("/v1/sessions/named"), nil); !bytes.Contains(status, []byte(`"last_event_id":21`)) {
		t.Errorf("the session's status is %s, expected last_event_id 21", status)
	}
}
