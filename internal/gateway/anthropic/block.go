package anthropic

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// readBlock returns a content block of a message by role. The model sees the steps of a
// hosted tool as a call of a function and its result.
func (r *messageRequest) readBlock(role engine.Role, blockType string, block *jsonbody.Object) (item completion.Item) {
	switch {
	case blockType == "thinking":
		item.Kind = completion.KindReasoning
		item.Texts = []string{block.GetField("thinking").Require().GetString()}
	case blockType == "tool_use" || blockType == "server_tool_use" || blockType == "mcp_tool_use":
		item.Kind = completion.KindToolCall
		item.CallID = block.GetField("id").Require().GetString()
		item.Name = block.GetField("name").Require().GetString()
		item.Texts = []string{string(block.GetField("input").Require().GetObjectJSON())}
	case strings.HasSuffix(blockType, "tool_result"):
		item.Kind = completion.KindToolResult
		item.CallID = block.GetField("tool_use_id").Require().GetString()
		r.readResult(&item, blockType, block)
	default:
		item.Kind = completion.KindText
		item.Role = role
		r.readContent(&item, block)
	}
	if item.Kind != completion.KindText {
		r.options.CheckUnreadContent(block, item.Texts != nil)
	}
	return item
}

// readResult adds the content of a tool's result to item.
func (r *messageRequest) readResult(item *completion.Item, blockType string, result *jsonbody.Object) {
	r.options.AllowMedia()
	content := result.GetField("content")
	switch {
	case content.IsString():
		item.Texts = append(item.Texts, content.AliasString())
	case blockType == "tool_result" || blockType == "mcp_tool_result":
		for element := range content.ListElements("a string or an array of content blocks") {
			r.readContent(item, element.GetObject())
		}
	default:
		item.Texts = r.readHostedResult(result, content)
	}
	status := result.GetField("status").GetString()
	if result.GetField("is_error").GetBool() {
		status = "failed"
	}
	item.AddStatus(status)
}

// readHostedResult omits content that is encrypted, as the array of a web search is, or that is not text.
func (r *messageRequest) readHostedResult(result *jsonbody.Object, content jsonbody.Value) []string {
	if content.IsObject() {
		object := content.GetObject()
		fileType := object.GetField("file_type").GetString()
		switch contentType := object.GetField("type").GetString(); {
		case contentType == "web_fetch_result":
			document := object.GetField("content").Require().GetObject()
			texts := append(readLines(object, "url", "retrieved_at"), r.readDocument(document)...)
			r.options.IgnoreUnreadFields(object, document)
			return texts
		case !strings.Contains(contentType, "encrypted") && !strings.Contains(contentType, "redacted") && (fileType == "" || fileType == "text"):
			return []string{string(content.GetJSON())}
		}
	}
	return []string{r.options.OmitContent(result.Value, "The result")}
}

// readContent adds the text of block to item, and any tool that it loads.
func (r *messageRequest) readContent(item *completion.Item, block *jsonbody.Object) {
	var texts []string
	switch block.GetField("type").AliasString() {
	case "search_result":
		texts = append(readLines(block, "source", "title"), r.options.ReadTexts(block.GetField("content"))...)
	case "document":
		texts = r.readDocument(block)
	case "tool_reference":
		r.loadNamedTool(item, block.GetField("tool_name"))
	case "tool_addition", "tool_removal":
		r.readToolChange(item, block)
	default:
		item.Texts = append(item.Texts, r.options.ReadTextPart(block))
		return
	}
	item.Texts = append(item.Texts, texts...)
	r.options.CheckUnreadContent(block, true)
}

func (r *messageRequest) readDocument(block *jsonbody.Object) []string {
	heading := readLines(block, "title", "context")
	source := block.GetField("source").Require().GetObject()
	sourceType := source.GetField("type")
	if sourceType.GetString() != "text" && sourceType.GetString() != "content" {
		return append(heading, r.options.OmitMedia(block.Value, sourceType, "A file"))
	}
	return slices.Concat(heading, readLines(source, "data"), r.options.ReadTexts(source.GetField("content")))
}

// readLines returns one line for each of the named fields that is not empty.
func readLines(object *jsonbody.Object, names ...string) (lines []string) {
	for _, name := range names {
		text := object.GetField(name).GetString()
		if text != "" {
			lines = append(lines, text+"\n")
		}
	}
	return lines
}
