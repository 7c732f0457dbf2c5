package openai_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/testimage"
)

const (
	imageSide    = 64
	chatCall     = `{"role":"assistant","tool_calls":[{"id":"c1","function":{"name":"find","arguments":"{}"}}]}`
	responseCall = `{"type":"function_call","call_id":"c1","name":"find","arguments":"{}"}`
)

// imageForms has each position at which an API accepts an image. URL and DATA stand for the file.
var imageForms = map[string]struct{ path, fields string }{
	"user of a chat":     {"chat/completions", `"messages":[{"role":"user","content":[{"type":"text","text":"See"},{"type":"image_url","image_url":{"url":"URL"}}]}]`},
	"string in a chat":   {"chat/completions", `"messages":[{"role":"user","content":[{"type":"text","text":"See"},{"type":"image_url","image_url":"URL"}]}]`},
	"user of a response": {"responses", `"input":[{"role":"user","content":[{"type":"input_text","text":"See"},{"type":"input_image","image_url":"URL","detail":"auto"}]}]`},
	"user of a message": {"messages", `"messages":[{"role":"user","content":[{"type":"text","text":"See"},
		{"type":"image","source":{"type":"base64","media_type":"image/png","data":"DATA"}}]}]`},
	"tool of a chat": {"chat/completions", `"messages":[` + riverQuestion + `,` + chatCall + `,
		{"role":"tool","tool_call_id":"c1","content":[{"type":"image_url","image_url":{"url":"URL"}}]}]`},
	"tool of a response": {"responses", `"input":[` + riverQuestion + `,` + responseCall + `,
		{"type":"function_call_output","call_id":"c1","output":[{"type":"input_image","image_url":"URL"}]}]`},
	"tool's screenshot": {"responses", `"input":[` + riverQuestion + `,` + responseCall + `,
		{"type":"computer_call_output","call_id":"c1","output":{"type":"computer_screenshot","image_url":"URL"}}]`},
	"tool of a message": {"messages", `"messages":[` + riverQuestion + `,` + findCall + `,
		{"role":"user","content":[{"type":"tool_result","tool_use_id":"c1","content":[{"type":"image","source":{"type":"url","url":"URL"}}]}]}]`},
}

func startClusterWithoutVision(t *testing.T) *gatewaytest.Cluster {
	cluster := gatewaytest.StartCluster(t, 0, 0)
	cluster.LacksVision = true
	for index := range 3 {
		cluster.StartNode(index, 0)
	}
	return cluster
}

func (c testClient) sendImageForm(name string, file []byte) *testReply {
	replacer := strings.NewReplacer("URL", imagefile.FormatDataURL(file), "DATA", base64.StdEncoding.EncodeToString(file))
	return c.sendAgentRequest(imageForms[name].path, `"seed":1,`+replacer.Replace(imageForms[name].fields))
}

// formatImageInput returns the input of a response with one message for each of addresses.
func formatImageInput(addresses ...string) string {
	var messages []string
	for _, address := range addresses {
		messages = append(messages, fmt.Sprintf(`{"role":"user","content":[{"type":"input_image","image_url":%q}]}`, address))
	}
	return `"seed":1,"input":[` + strings.Join(messages, ",") + `]`
}

func newImageURL(seed int) string {
	return imagefile.FormatDataURL(testimage.NewPNG(imageSide, byte(seed)))
}

// predictImageAnswer sets the Digest of each image in messages to that of file.
func predictImageAnswer(t *testing.T, file []byte, messages ...engine.Message) string {
	for _, message := range messages {
		for index := range message.Images {
			message.Images[index].Digest = engine.NewImage(file).Digest
		}
	}
	answer, err := fake.PredictAnswer(engine.Input{Messages: messages}, 1, gatewaytest.BlockSize)
	expectEqual(t, "error", err, nil)
	return answer.Text
}

func (r *testReply) expectText(status int, expected string) {
	r.t.Helper()
	if body := r.readBody(); r.StatusCode != status || !strings.Contains(body, expected) {
		r.t.Fatalf("reply is %d %.1000s, expected %d with %.200q", r.StatusCode, body, status, expected)
	}
}

func (r *testReply) expectIgnored(expected string) {
	r.t.Helper()
	expectEqual(r.t, "ignored options", r.Header.Get(completion.IgnoredOptionsHeader), expected)
}

func TestEachAPIShowsImagesToModel(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	answers := map[string]bool{}
	for name := range imageForms {
		for seed := range byte(2) { // The second file has the size of the first, whose blocks are cached.
			file := testimage.NewPNG(imageSide, seed)
			messages := []engine.Message{{Role: engine.RoleUser, Text: "See", Images: []engine.ImagePosition{{Offset: 3}}}}
			if strings.HasPrefix(name, "tool") {
				messages = []engine.Message{
					{Role: engine.RoleUser, Text: "Name a river."},
					{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "c1", Name: "find", Arguments: "{}"}}},
					{Role: engine.RoleTool, ToolCallID: "c1", Images: []engine.ImagePosition{{}}},
				}
			}
			expected := predictImageAnswer(t, file, messages...)
			answers[expected] = true
			reply := client.sendImageForm(name, file)
			reply.expectText(200, fmt.Sprintf("%q", expected))
			reply.expectIgnored("")
		}
	}
	expectEqual(t, "count of different answers", len(answers), 4)

	chat := `"seed":1,"n":2,` + strings.Replace(imageForms["user of a chat"].fields, "URL", newImageURL(0), 1)
	choices := client.sendAgentRequest("chat/completions", chat).readResult(200).Choices
	expectEqual(t, "the first of two choices is a known answer", len(choices) == 2 && answers[choices[0].Message.Content], true)

	input := formatImageInput(newImageURL(0))
	expectEqual(t, "token count", client.sendAgentRequest("responses/input_tokens", input).readResult(200).InputTokens,
		client.sendAgentRequest("responses", input).readResult(200).Usage.InputTokens)
	client.sendRequest("POST /v1/responses", `{"model":"fake",`+input+`}`).expectRefusal(400, "input[0].content[0].type")
	client.sendRequest("POST /v1/responses", `{"model":"absent",`+input+`}`).expectText(404, "no node serves model")
	client.sendAgentRequest("responses", strings.Replace(input, "user", "system", 1)).expectRefusal(400, "input[0].content[0].type")
}

func TestOneNodeWithoutVisionKeepsNoteAndRefusal(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t, 3, 0)
	first := testClient{t: t, url: cluster.StartGateway(nil).URL}.sendAgentRequest("responses", formatImageInput(newImageURL(0))).readResult(200)
	cluster.LacksVision = true
	cluster.StartNode(3, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	for name := range imageForms {
		reply := client.sendImageForm(name, []byte("This file is never read."))
		if strings.HasPrefix(name, "tool") {
			reply.readResult(200)
			expectEqual(t, name+" is reported", strings.Contains(reply.Header.Get(completion.IgnoredOptionsHeader), "[2]"), true)
		} else {
			reply.expectText(400, "supports only text")
		}
	}
	reply := client.sendAgentRequest("responses", `"input":"More.",`+formatPrevious(first.ID))
	reply.readResult(200)
	reply.expectIgnored("history.images")
}

func TestResentScreenshotsHitCache(t *testing.T) {
	t.Parallel()
	const imageCount = 100
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 2, 0).StartGateway(nil).URL}
	sendHistory := func(count, firstSeed int) result {
		var addresses []string
		for index := range count {
			addresses = append(addresses, newImageURL(index))
		}
		addresses[0] = newImageURL(firstSeed)
		reply := client.sendAgentRequest("responses", strings.ReplaceAll(formatImageInput(addresses...), `},{"role"`, `},{"role":"assistant","content":"Next."},{"role"`))
		response := reply.readResult(200)
		gatewaytest.WaitUntil(t, "both nodes have the blocks", func() bool {
			return strings.Contains(client.sendRequest("GET "+reply.getSessionPath(), "").readBody(), `"complete_copies":2`)
		})
		return response
	}
	first := sendHistory(imageCount-1, 0)
	expectEqual(t, "all images count as input", first.Usage.InputTokens > (imageCount-1)*fake.ImageTokenCount, true)
	expectEqual(t, "the earlier images are cached", sendHistory(imageCount, 0).Usage.Details.CachedTokens > first.Usage.InputTokens-fake.TokensPerBlock, true)
	expectEqual(t, "nothing after a changed image is cached", sendHistory(imageCount, imageCount).Usage.Details.CachedTokens <= fake.TokensPerBlock, true)
}

func TestStoredImagesOutlastCluster(t *testing.T) {
	t.Parallel()
	store := gatewaytest.NewStore()
	cluster := gatewaytest.StartClusterWithStore(t, store, 3, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	startChain := func() string {
		first := client.sendAgentRequest("responses", formatImageInput(newImageURL(0))).readResult(200)
		second := client.sendAgentRequest("responses", `"input":"More.",`+formatPrevious(first.ID)).readResult(200)
		third := client.sendImageForm("tool of a response", testimage.NewPNG(imageSide, 2)).readResult(200)
		client.sendRequest("GET /v1/responses/"+third.ID+"/input_items", "").expectText(200, `"output":[{"type":"input_image"`)
		return client.sendAgentRequest("responses", formatImageInput(newImageURL(1))+`,`+formatPrevious(second.ID)).readResult(200).ID
	}
	continueChain := func(id string) result {
		return client.sendAgentRequest("responses", `"input":"Compare them.",`+formatPrevious(id)).readResult(200)
	}
	expected, storedID := continueChain(startChain()), startChain()
	expectEqual(t, "both images count as input", expected.Usage.InputTokens > 2*fake.ImageTokenCount, true)
	items := strings.Replace(formatImageInput(newImageURL(0)), `"seed":1,"input"`, `"items"`, 1)
	conversationID := client.sendRequest("POST /v1/conversations", `{`+items+`}`).readResult(200).ID
	cluster.CrashNodes("node-0", "node-1", "node-2")

	client.url = gatewaytest.StartClusterWithStore(t, store, 3, 0).StartGateway(nil).URL
	client.sendRequest("GET /v1/responses/"+storedID+"/input_items", "").expectText(200, newImageURL(0))
	reply := client.sendAgentRequest("responses", `"input":"Compare them.",`+formatPrevious(storedID))
	actual := reply.readResult(200)
	expectEqual(t, "answer", actual.getText(), expected.getText())
	expectEqual(t, "cached tokens", actual.Usage.Details.CachedTokens, 0)
	client.sendRequest("POST "+reply.getSessionPath()+"/turns", fmt.Sprintf(`{"after":%d,"input":"More."}`, client.getLastEventID(reply))).expectText(409, "the session has images")

	expectEqual(t, "answer in a conversation", client.sendAgentRequest("responses", fmt.Sprintf(`"seed":1,"conversation":%q`, conversationID)).readResult(200).getText(),
		predictImageAnswer(t, testimage.NewPNG(imageSide, 0), engine.Message{Role: engine.RoleUser, Images: []engine.ImagePosition{{}}}))
}

func (c testClient) getLastEventID(reply *testReply) (id int) {
	_, text, _ := strings.Cut(c.sendRequest("GET "+reply.getSessionPath(), "").readBody(), `"last_event_id":`)
	_, err := fmt.Sscanf(text, "%d", &id)
	expectEqual(c.t, "error", err, nil)
	return id
}

func TestImageURLsNeedAllowedHost(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		expectEqual(t, "fetched path", request.URL.Path, "/allowed")
		_, _ = writer.Write(testimage.NewPNG(imageSide, 0))
	}))
	defer server.Close()
	cluster := gatewaytest.StartCluster(t, 3, 0)
	client := testClient{t: t, url: cluster.StartGateway(nil).URL}
	client.sendAgentRequest("responses", formatImageInput(server.URL)).expectText(400, "--image-hosts does not allow")

	client.url = cluster.StartGateway(func(config *gateway.Config) { config.ImageHosts = imagefile.Hosts{server.Listener.Addr().String()} }).URL
	expectEqual(t, "answer", client.sendAgentRequest("responses", formatImageInput(server.URL+"/allowed", server.URL+"/allowed")).readResult(200).getText(),
		client.sendAgentRequest("responses", formatImageInput(newImageURL(0), newImageURL(0))).readResult(200).getText())
}

func TestImageRefusals(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	for name := range imageForms {
		reply := client.sendImageForm(name, []byte("<svg/>"))
		if strings.HasPrefix(name, "tool") { // An agent cannot remove it from its history.
			reply.readResult(200)
			expectEqual(t, name+" is reported", reply.Header.Get(completion.IgnoredOptionsHeader) != "", true)
		} else {
			reply.expectText(400, "must be a PNG, JPEG, GIF or WebP image")
		}
	}
	client.sendAgentRequest("responses", `"input":[{"role":"user","content":[{"type":"input_image","file_id":"f1"}]}]`).expectText(400, "keeps no uploaded files")
	addresses := make([]string, wire.MaxImageCount+1)
	for index := range addresses {
		addresses[index] = imagefile.FormatDataURL(testimage.NewPNG(1, 0))
	}
	client.sendAgentRequest("responses", formatImageInput(addresses...)).expectText(413, "has 2001 images")
	client.sendAgentRequest("responses/input_tokens", formatImageInput(addresses[1:]...)).readResult(200)
}
