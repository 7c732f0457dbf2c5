package openai_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/testimage"
)

const compactionFields = `"context_management":[{"type":"compaction","compact_threshold":1}]`

// faultyStore lets a test act between a conversation's write and its reply.
type faultyStore struct {
	*gatewaytest.Store
	// afterWrite, unless it is nil, follows each applied write of a conversation, and returns its result.
	afterWrite atomic.Pointer[func() error]
	// beforeResponse, unless it is nil, precedes the first write of the next response.
	beforeResponse atomic.Pointer[func()]
}

func (s *faultyStore) Create(ctx context.Context, key string, data []byte) error {
	if strings.Contains(string(data), `"input_hash"`) {
		if action := s.beforeResponse.Swap(nil); action != nil {
			(*action)()
		}
	}
	err := s.Store.Create(context.WithoutCancel(ctx), key, data)
	if afterWrite := s.afterWrite.Load(); err == nil && afterWrite != nil && strings.Contains(string(data), "document.conv_") {
		return (*afterWrite)()
	}
	return err
}

// interceptWrite calls action after the next write of a conversation, which then returns result.
func (s *faultyStore) interceptWrite(result error, action func()) {
	s.afterWrite.Store(new(func() error {
		s.afterWrite.Store(nil)
		action()
		return result
	}))
}

// interceptResponse calls action once the next response has read its conversation, and before it joins that.
func (s *faultyStore) interceptResponse(action func()) { s.beforeResponse.Store(&action) }

// damageObjects inverts a byte of each object with text. A second call repairs them.
func (s *faultyStore) damageObjects(t *testing.T, text string) {
	for _, key := range buckettest.ListKeys(t, s.Memory, sessionstore.RootPrefix) {
		if data, _ := s.Memory.Get(t.Context(), key); strings.Contains(string(data), text) {
			damaged := []byte(string(data))
			damaged[len(damaged)-1] ^= 0xff
			expectEqual(t, "error", s.Put(t.Context(), key, damaged), nil)
		}
	}
}

type testConversation struct {
	testClient
	id      string
	store   *faultyStore
	cluster *gatewaytest.Cluster
}

func startConversation(t *testing.T, tokenRate float64, items ...string) *testConversation {
	c := &testConversation{store: &faultyStore{Store: gatewaytest.NewStore()}}
	c.cluster = gatewaytest.StartClusterWithStore(t, c.store, 3, tokenRate)
	c.testClient = testClient{t: t, url: c.cluster.StartGateway(nil).URL}
	c.id = c.sendRequest("POST /v1/conversations", formatItems(items...)).readResult(200).ID
	return c
}

// replaceCluster leaves only the store.
func (c *testConversation) replaceCluster() {
	c.cluster.CrashNodes("node-0", "node-1", "node-2")
	c.cluster = gatewaytest.StartClusterWithStore(c.t, c.store, 3, 0)
	c.url = c.cluster.StartGateway(nil).URL
}

func formatItems(items ...string) string { return `{"items":[` + strings.Join(items, ",") + `]}` }

func formatUserItem(text string) string { return fmt.Sprintf(`{"role":"user","content":%q}`, text) }

func (c *testConversation) getPath() string { return "/v1/conversations/" + c.id }

func (c *testConversation) addItems(items ...string) *testReply {
	return c.sendRequest("POST "+c.getPath()+"/items", formatItems(items...))
}

func (c *testConversation) formatBody(fields string) string {
	return fmt.Sprintf(`{"model":"fake-agent","seed":1,"conversation":%q,%s}`, c.id, fields)
}

func (c *testConversation) respond(fields string) *testReply {
	return c.sendRequest("POST /v1/responses", c.formatBody(fields))
}

// listAll returns the items of all pages of path.
func (c testClient) listAll(path string) (items []item) {
	for cursor := ""; ; cursor = items[len(items)-1].ID {
		page := c.sendRequest("GET "+path+"?order=asc&limit=100&after="+cursor, "").readResult(200)
		if items = append(items, page.Data...); !page.HasMore {
			return items
		}
	}
}

func (c *testConversation) listItems() []item { return c.listAll(c.getPath() + "/items") }

// listNextInput returns the items that the model gets in the conversation's next response.
func (c *testConversation) listNextInput() []item {
	return c.listAll("/v1/responses/" + c.respond(`"prompt_cache_options":{"prewarm":true}`).readResult(200).ID + "/input_items")
}

// getLabel returns the text of a user's message, and otherwise the item's type.
func (i item) getLabel() string {
	if i.Role == "user" {
		return i.Content[0].Text
	}
	return i.Type
}

func joinLabels(items []item) string {
	var labels []string
	for _, item := range items {
		labels = append(labels, item.getLabel())
	}
	return strings.Join(labels, " ")
}

func TestResponseWithoutInputAddsOnlyItsOutput(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0, formatUserItem("a"))
	c.respond(`"input":[]`).readResult(200)
	c.addItems(formatUserItem("b")).readResult(200)
	c.respond(`"store":true`).readResult(200)
	expectEqual(t, "items", joinLabels(c.listItems()), "a message b message")
}

func TestResentItemsAreAddedOnce(t *testing.T) {
	t.Parallel()
	const (
		call   = `{"type":"function_call","id":"fc_1","call_id":"c1","name":"depth","arguments":"{}"}`
		output = `{"type":"function_call_output","call_id":"c1","output":"64"}`
	)
	c := startConversation(t, 0, `{"id":"m1","role":"user","content":"a"}`, call)
	expected := c.sendRequest("POST /v1/responses/input_tokens", c.formatBody(`"input":[`+output+`]`)).readResult(200).InputTokens
	response := c.respond(`"input":[` + call + `,{"id":"m1"},` + output + `]`).readResult(200)
	expectEqual(t, "input tokens", response.Usage.InputTokens, expected)
	c.respond(fmt.Sprintf(`"input":[{"type":"item_reference","id":%q},{"id":"m1","role":"user","content":"b"}]`, response.Output[0].ID)).readResult(200)
	expectEqual(t, "ID of a resent item", c.addItems(call).readResult(200).Data[0].ID, "fc_1")
	expectEqual(t, "items", joinLabels(c.listItems()), "a function_call function_call_output message b message")
}

func TestItemsAreListedAsAdded(t *testing.T) {
	t.Parallel()
	longText, imageURL := strings.Repeat(`long \"text\" `, 200), "data:image/jpg;base64,"+base64.StdEncoding.EncodeToString(testimage.NewPNG(200, 1))
	items := []string{
		`{"type":"shell_call","id":"1","status":"completed","call_id":"s1","action":{"commands":["ls"]}}`,
		`{"type":"shell_call_output","id":"2","status":"completed","call_id":"s1","output":[{"stdout":"a","stderr":""}]}`,
		`{"type":"file_search_call","id":"3","queries":["q"],"status":"completed","results":null}`,
		`{"type":"function_call","id":"4","status":"completed","call_id":"c1","namespace":"crm","name":"find","arguments":"{}"}`,
		`{"type":"function_call_output","id":"5","call_id":"c1","output":"` + longText + `","status":"incomplete"}`,
		`{"type":"reasoning","id":"6","status":"completed","summary":[]}`,
		`{"type":"mcp_approval_request","id":"7","status":"completed","name":"n","arguments":"{}","server_label":"s"}`,
		`{"type":"reasoning","id":"8","status":"completed","summary":[{"type":"summary_text","text":"thought"}]}`,
		`{"type":"message","id":"9","status":"completed","role":"assistant","phase":"commentary","content":[{"type":"refusal","refusal":"no"},
			{"type":"output_text","text":"` + longText + `","logprobs":[],"annotations":[{"type":"url_citation","url":"u"}]}]}`,
		`{"type":"message","id":"10","status":"completed","role":"user","content":[{"type":"input_image","detail":"high","image_url":"` + imageURL + `"}]}`,
	}
	var expected struct{ Items []any }
	expectEqual(t, "error", json.Unmarshal([]byte(formatItems(items...)), &expected), nil)
	c := startConversation(t, 0, items...)
	expectItems := func() {
		var actual struct{ Data []any }
		body := c.sendRequest("GET "+c.getPath()+"/items?order=asc&limit=10", "").readBody()
		if err := json.Unmarshal([]byte(body), &actual); err != nil || !reflect.DeepEqual(actual.Data, expected.Items) {
			t.Fatalf("items are %.3000s, expected %.3000s", body, formatItems(items...))
		}
	}
	expectItems()
	expectEqual(t, "the store has the image in base64", c.store.HasText(t, imageURL), false)
	input := `"input":[` + strings.Join(items, ",") + `]`
	expectEqual(t, "answer", c.respond(`"input":[]`).readResult(200).getText(), c.sendAgentRequest("responses", `"seed":1,`+input).readResult(200).getText())
	c.sendRequest("DELETE "+c.getPath()+"/items/3", "").readResult(200)
	expectEqual(t, "results in the input", strings.Count(joinLabels(c.listNextInput()), "function_call_output"), 2)

	c.id = c.sendRequest("POST /v1/conversations", "").readResult(200).ID
	c.respond(input).readResult(200)
	expectItems()
}

func TestConversationEndpointsRefuseUnknownFields(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0)
	c.sendRequest("POST /v1/conversations", `{"input":[`+formatUserItem("a")+`]}`).expectRefusal(400, "input")
	c.sendRequest("POST "+c.getPath(), `{"topic":"rivers"}`).expectRefusal(400, "metadata")
	c.sendRequest("POST "+c.getPath(), `{"metadata":{},"topic":"rivers"}`).expectRefusal(400, "topic")
	c.sendRequest("POST "+c.getPath()+"/items", `{"items":[],"role":"user"}`).expectRefusal(400, "role")
	c.addItems(`{"type":"compaction_trigger"}`).expectRefusal(400, "items")
	c.sendRequest("POST "+c.getPath(), `{"metadata":null}`).readResult(200)
}

func TestChangeWithLostReplyAppliesOnce(t *testing.T) {
	t.Parallel()
	for _, result := range []error{objectstore.ErrExists, errors.New("the reply was lost")} {
		c := startConversation(t, 0, `{"id":"m1","role":"user","content":"a"}`)
		c.store.interceptWrite(result, func() { c.sendRequest("POST "+c.getPath(), `{"metadata":{}}`).readResult(200) })
		id := c.addItems(formatUserItem("b")).readResult(200).Data[0].ID
		c.store.interceptWrite(result, func() { c.addItems(formatUserItem("c")).readResult(200) })
		c.sendRequest("DELETE "+c.getPath()+"/items/m1", "").readResult(200)
		c.store.interceptWrite(result, func() { c.sendRequest("POST "+c.getPath(), `{"metadata":{"n":"2"}}`).readResult(200) })
		c.sendRequest("POST "+c.getPath(), `{"metadata":{"n":"1"}}`).readResult(200)
		for range 2 {
			response := gatewaytest.SendRequest(t, c.url, "POST "+c.getPath()+"/items", formatItems(formatUserItem("d")), http.Header{"Idempotency-Key": {"k"}})
			newTestReply(t, response).readResult(200)
		}
		expectEqual(t, "items", joinLabels(c.listItems()), "b c d")
		expectEqual(t, "ID", c.listItems()[0].ID, id)
		expectEqual(t, "metadata", c.sendRequest("GET "+c.getPath(), "").readResult(200).Metadata["n"], "2")
		c.store.interceptWrite(result, func() {})
		c.sendRequest("DELETE "+c.getPath(), "").readResult(200)
	}
}

func TestSummaryReplacesOnlyItemsThatItCovers(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0, `{"id":"m1","role":"user","content":"a"}`)
	c.store.interceptResponse(func() { c.addItems(formatUserItem("c")).readResult(200) })
	c.respond(`"input":"b",` + compactionFields).readResult(200)
	expectEqual(t, "items", joinLabels(c.listItems()), "a c b compaction message")
	expectEqual(t, "input", joinLabels(c.listNextInput()), "compaction c message")

	c.store.interceptResponse(func() { c.respond(`"input":"d"`).readResult(200) })
	c.respond(`"input":[{"type":"compaction_trigger"}]`).readResult(200)
	expectEqual(t, "input ends with the concurrent response", strings.HasSuffix(joinLabels(c.listNextInput()), "compaction d message"), true)

	c.store.interceptResponse(func() {
		c.sendRequest("DELETE "+c.getPath()+"/items/m1", "").readResult(200)
		c.addItems(formatUserItem("f")).readResult(200)
	})
	c.respond(`"input":"e",` + compactionFields).readResult(200)
	expectEqual(t, "input has the item that followed a delete", strings.Contains(joinLabels(c.listNextInput()), " f "), true)
}

func TestCompactionTriggerShrinksConversation(t *testing.T) {
	t.Parallel()
	var items []string
	for index := range 10 {
		items = append(items, formatUserItem(strings.Repeat(fmt.Sprint("Document ", index, ". "), 100)))
	}
	const trigger = `{"type":"compaction_trigger"}`
	c := startConversation(t, 0, items...)
	c.respond(`"input":[` + trigger + `]`).readResult(200)
	previous := c.sendAgentRequest("responses", `"seed":1,"input":[`+strings.Join(items, ",")+`,`+trigger+`]`).readResult(200)
	expected := c.sendAgentRequest("responses", `"input":"a",`+formatPrevious(previous.ID)).readResult(200)
	expectEqual(t, "input tokens", c.respond(`"input":"a"`).readResult(200).Usage.InputTokens, expected.Usage.InputTokens)
}

func TestUnreadableResponseStaysInItsConversation(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0)
	id := c.respond(`"input":"a","metadata":{"k":"in-response"}`).readResult(200).ID
	c.replaceCluster()
	c.store.damageObjects(t, "in-response")
	c.sendRequest("GET "+c.getPath()+"/items", "").expectText(500, id)
	c.store.damageObjects(t, "in-response")
	expectEqual(t, "items", joinLabels(c.listItems()), "a message")
}

func TestDamagedObjectsCanBeDeleted(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0)
	damagedID := c.respond(`"input":"b","metadata":{"k":"in-response"}`).readResult(200).ID
	c.replaceCluster()
	c.store.damageObjects(t, "in-response")
	c.sendRequest("DELETE /v1/responses/"+damagedID, "").readResult(200)
	expectEqual(t, "the store has the response", c.store.HasText(t, "in-response"), false)
	intactID := c.respond(`"input":"c"`).readResult(200).ID
	c.addItems(formatUserItem("in-conversation")).readResult(200)
	c.store.damageObjects(t, "in-conversation")
	c.sendRequest("GET "+c.getPath(), "").expectText(500, "store_corrupt")
	c.sendRequest("DELETE /v1/responses/"+intactID, "").readResult(200)
	c.sendRequest("DELETE "+c.getPath(), "").readResult(200)
	expectEqual(t, "the store has the conversation", c.store.HasText(t, "in-conversation"), false)
	c.sendRequest("DELETE "+c.getPath(), "").readResult(404)
}

func TestDeletedUnfinishedResponseLeavesItsConversation(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		c := startConversation(t, 20)
		id := c.respond(`"input":"secret","background":true,"ignore_eos":true,"max_output_tokens":10000`).readResult(200).ID
		if isLost {
			c.replaceCluster()
		}
		c.sendRequest("DELETE /v1/responses/"+id, "").readResult(200)
		expectEqual(t, "the store has the input", c.store.HasText(t, "secret"), false)
		expectEqual(t, "items", joinLabels(c.listItems()), "")
	}
}

func TestKeyedRetryOutlivesConversation(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0)
	fields := fmt.Sprintf(`"input":"a","conversation":%q`, c.id)
	expected := c.createKeyedResponse(fields).readBody()
	c.sendRequest("DELETE "+c.getPath(), "").readResult(200)
	expectEqual(t, "retry", c.createKeyedResponse(fields).readBody(), expected)
}

func TestResponseCannotExceedConversationLimit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// The model gets nothing of this item.
	largeItem := `{"type":"reasoning","encrypted_content":"` + strings.Repeat("a", 20<<20) + `"}`
	c := startConversation(t, 0, largeItem)
	c.respond(`"input":[` + largeItem + `,` + formatUserItem("a") + `]`).readResult(200)
	c.respond(`"input":[`+largeItem+`,`+formatUserItem("b")+`]`).expectRefusal(413, "conversation")
	c.respond(`"input":"c"`).readResult(200)
}

func TestFinishedResponseOutlivesItsSessionInConversation(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0)
	reply := c.respond(`"input":"a"`)
	reply.readResult(200)
	expectEqual(t, "body", c.sendRequest("DELETE "+reply.getSessionPath(), "").readBody(), "")
	reply = c.respond(`"input":"b"`)
	reply.readResult(200)
	key := tenant.Tenant{}.MakeKey(reply.Header.Get(api.SessionIDHeader))
	expectEqual(t, "error", c.cluster.StartGateway(nil).DeleteSession(t.Context(), key), nil)
	expectEqual(t, "items", joinLabels(c.listItems()), "a message b message")
}

func TestReadsOfLargeConversationAreCharged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := startConversation(t, 0, `{"type":"reasoning","encrypted_content":"`+strings.Repeat("a", 24<<20)+`"}`)
	// Each write holds its request's memory until the next request has its answer.
	var depth atomic.Int64
	var isRefused atomic.Bool
	var addItem func()
	addItem = func() {
		if depth.Add(1) < 8 {
			c.store.interceptWrite(nil, addItem)
		}
		if strings.Contains(c.addItems(formatUserItem("a")).readBody(), "no_capacity") {
			isRefused.Store(true)
		}
	}
	addItem()
	expectEqual(t, "a request is refused", isRefused.Load(), true)
	c.store.afterWrite.Store(nil)
	c.addItems(formatUserItem("b")).readResult(200)
}

func TestKeyedRetrySummarizesNewItems(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0, formatUserItem("a"))
	fields := fmt.Sprintf(`"seed":1,"input":"b","conversation":%q,%s`, c.id, compactionFields)
	// The first attempt has its summary, and is then refused.
	c.store.interceptResponse(func() { c.store.damageObjects(t, "document.conv_") })
	c.createKeyedResponse(fields).readResult(500)
	c.store.damageObjects(t, "document.conv_")
	c.addItems(formatUserItem("c")).readResult(200)
	actual := c.createKeyedResponse(fields).readResult(200)
	c.id = c.sendRequest("POST /v1/conversations", formatItems(formatUserItem("a"), formatUserItem("c"))).readResult(200).ID
	expectEqual(t, "summary", actual.Output[0].EncryptedContent, c.respond(`"input":"b",` + compactionFields).readResult(200).Output[0].EncryptedContent)
}

func TestUnusualJSONOfItemsIsKeptOrRefused(t *testing.T) {
	t.Parallel()
	c := startConversation(t, 0)
	c.addItems(`{"type":"reasoning","id":1}`).expectRefusal(400, "items[0].id")
	longText := strings.Repeat(`\\\"\u00e4<`, 400)
	c.addItems(
		`{"\u0069d":"\ud800\"","role":"USER","content":"x","content":"`+longText+`\ud800","n":1e400,"m":{"a":1,"a":2}}`,
		`{"id":"`+longText+`","role":"user","content":[{"type":"text","text":"`+longText+`"}]}`,
		`{"role":"assistant","content":null}`,
	).readResult(200)
	items, expected := c.listItems(), strings.Repeat(`\"ä<`, 400)
	expectEqual(t, "items", joinLabels(items), expected+"\ufffd "+expected+" message")
	expectEqual(t, "IDs", items[0].ID+items[1].ID, "\ufffd\""+expected)
}
