package anthropic

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// errorPrefix marks the result of a failed tool call, for which templates have no field.
const errorPrefix = "Error: "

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
	if result.GetField("is_error").GetBool() || result.GetField("status").GetString() == "failed" {
		item.Texts = append(item.Texts, errorPrefix)
	}
	content := result.GetField("content")
	switch {
	case content.IsString():
		item.Texts = append(item.Texts, content.AliasString())
	case blockType == "tool_result" || blockType == "mcp_tool_result":
		for element := range content.ListElements("a string or an array of content blocks") {
			r.readContent(item, element.GetObject())
		}
	default:
		// The results of hosted tools are encrypted, or refer to files on Anthropic's servers.
		item.Texts = append(item.Texts, r.options.OmitContent(result.Value, "The result"))
	}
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
		r.loadNamedTool(item, block.GetField("tool_name").Require().GetString())
	case "tool_addition":
		r.readAddedTool(item, block.GetField("tool").Require().GetObject())
	case "tool_removal":
		tool := block.GetField("tool").Require()
		texts = []string{"You can no longer call this tool: " + string(tool.GetObjectJSON()) + "\n"}
		if reference := tool.GetObject(); reference.GetField("type").GetString() == "tool_reference" {
			r.removedTools[reference.GetField("name").GetString()] = true
		}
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

func (r *messageRequest) readAddedTool(item *completion.Item, addition *jsonbody.Object) {
	switch addition.GetField("type").GetString() {
	case "tool_reference":
		r.loadNamedTool(item, addition.GetField("name").Require().GetString())
	case "tool_definition":
		if tool, isSupported := readTool(addition.GetField("definition").Require().GetObject(), r.options); isSupported {
			item.LoadTool(tool)
			r.options.RedefineTool(tool)
			delete(r.removedTools, tool.Function.Name)
		}
	default:
		r.options.OmitTool(addition)
	}
}

// loadNamedTool adds only the name of a tool that the model already knows.
func (r *messageRequest) loadNamedTool(item *completion.Item, name string) {
	delete(r.removedTools, name)
	if !r.options.LoadDeferredTool(item, name) {
		item.Texts = append(item.Texts, name+"\n")
	}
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
