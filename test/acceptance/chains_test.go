package acceptance

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"
)

// chainedResponse is a stored response, and its counterpart in the reference cluster.
type chainedResponse struct {
	id, referenceID, instructions string
	history                       []message // From the root, without instructions.
}

type responseResult struct {
	storedResponse
	Usage apiUsage
}

// chainClient sends each request to cluster and to reference, which has no faults or deletes.
type chainClient struct {
	cluster, reference *cluster
}

func (client chainClient) deleteResponse(id string) {
	c := client.cluster
	c.expectResponse(c.retryRequest(request{method: "DELETE", path: responsesPath + "/" + id}), 200, "")
	body := encodeJSON(object{"input": "x", "previous_response_id": id})
	c.expectResponse(c.retryRequest(request{method: "POST", path: responsesPath, body: body}), 400, "previous_response_not_found")
}

// createChild returns nil if the request fails, which is legal if isParentDeleted.
func (client chainClient) createChild(parent *chainedResponse, input, instructions string, options object, isParentDeleted bool) *chainedResponse {
	c := client.cluster
	buildRequest := func(parentID string) request {
		body := object{"input": input, "instructions": instructions}
		maps.Copy(body, options)
		if parentID != "" {
			body["previous_response_id"] = parentID
		}
		q := request{method: "POST", path: responsesPath, body: encodeJSON(body)}
		q.assignRequestID()
		return q
	}
	q := buildRequest(parent.id)
	r := c.retryRequest(q)
	if isParentDeleted && r.Error.Code == "previous_response_not_found" {
		return nil
	}
	c.expectResponse(r, 200, "")
	if r.Status != 200 {
		return nil
	}
	actual := decodeJSON[responseResult](c, r.body)
	expected := decodeJSON[responseResult](c, client.reference.retryRequest(buildRequest(parent.referenceID)).body)
	name := actual.ID + " after " + parent.id
	expectEqual(c.t, "text of "+name, actual.getText(), expected.getText())
	expectEqual(c.t, "input_tokens of "+name, actual.Usage.InputTokens, expected.Usage.InputTokens)
	c.expectUsage(q, usageRecord{
		Outcome: "length", InputTokens: actual.Usage.InputTokens, CachedTokens: actual.Usage.InputDetails.CachedTokens, OutputTokens: actual.Usage.OutputTokens,
	})
	history := slices.Concat(parent.history, []message{{"user", input}, {"assistant", actual.getText()}})
	return &chainedResponse{actual.ID, expected.ID, instructions, history}
}

// checkHistory compares the input items with the client's history, and then resends that history.
func (client chainClient) checkHistory(stored *chainedResponse) {
	type itemList struct {
		Data []struct {
			Role    string
			Content [1]struct{ Text string }
		}
	}
	c := client.cluster
	r := c.retryRequest(request{method: "GET", path: responsesPath + "/" + stored.id + "/input_items?order=asc&limit=100"})
	c.expectResponse(r, 200, "")
	var items []message
	for _, item := range decodeJSON[itemList](c, r.body).Data {
		items = append(items, message{item.Role, item.Content[0].Text})
	}
	expected := stored.history[:len(stored.history)-1]
	if !slices.Equal(items, expected) {
		c.t.Errorf("input items of %s are %.20q, expected %.20q", stored.id, items, expected)
	}
	if stored.instructions != "" {
		v := c.newConversation("", stored.instructions)
		v.history = append(v.history, stored.history...)
		v.sendMessage("resent", 4)
	}
}

// runChain continues a response once or twice at a time, sometimes with other instructions
// or tools, and sometimes during the delete of that response or of another.
func (client chainClient) runChain(w *worker) {
	instructionChoices := []string{"", "Be brief.", systemPrompts[0][:2001]}
	tools := []object{{"type": "function", "name": "f", "parameters": object{"type": "object"}}}
	rootOptions := object{"model": "fake", "seed": w.random.Uint32(), "max_output_tokens": 5}
	responses := []*chainedResponse{client.createChild(&chainedResponse{}, "first", instructionChoices[w.random.IntN(3)], rootOptions, false)}
	for step := 0; step < 25 && w.ctx.Err() == nil && !w.cluster.t.Failed(); step++ {
		parent := responses[min(len(responses)-1, w.random.IntN(3*len(responses)))]
		var group sync.WaitGroup
		var deleted *chainedResponse
		if len(responses) > 1 && w.random.IntN(2) == 0 {
			deleted = responses[min(len(responses)-1, w.random.IntN(2*len(responses)))]
			delay := time.Duration(w.random.ExpFloat64() * float64(5*time.Millisecond))
			group.Go(func() {
				time.Sleep(delay)
				client.deleteResponse(deleted.id)
			})
		}
		children := make([]*chainedResponse, 1+w.random.IntN(3)/2)
		for index := range children {
			input := "x" + w.generateInput(300)
			options := object{"max_output_tokens": 4 + w.random.IntN(16)}
			instructions := parent.instructions
			switch w.random.IntN(10) {
			case 0:
				instructions = instructionChoices[w.random.IntN(3)]
			case 1:
				options["tools"] = tools
			}
			group.Go(func() { children[index] = client.createChild(parent, input, instructions, options, deleted == parent) })
		}
		group.Wait()
		responses = slices.DeleteFunc(append(responses, children...), func(r *chainedResponse) bool { return r == nil || r == deleted })
		client.checkHistory(responses[w.random.IntN(len(responses))])
	}
	for _, stored := range responses {
		if stored != nil {
			client.deleteResponse(stored.id)
		}
	}
}

// TestResponseChains expects that faults, deletes and concurrent branches change no response.
func TestResponseChains(t *testing.T) {
	requireLongRun(t)
	reference := startCluster(t, "--nodes 2 --block-size 256 --token-rate 0 --instant-prompts")
	runChain := func(w *worker) { chainClient{w.cluster, reference}.runChain(w) }
	scenario{
		flags: "--nodes 6 --racks 3 --gateways 3 --block-size 256", clientCount: 20,
		workloads: []workload{runChain}, faults: slices.Concat(rackFaults, nodeFaults), extraCodes: []string{"previous_response_not_found"},
	}.runScenario(t)
}
