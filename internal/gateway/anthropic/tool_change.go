package anthropic

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// toolChanges records the tool_addition and tool_removal blocks of a conversation, which its
// compaction block must repeat.
type toolChanges struct {
	blocks []string
	// isInSystemMessage marks the blocks that a summary does not replace.
	isInSystemMessage map[string]bool
}

// listBlocks omits each block that a later one repeats.
func (c *toolChanges) listBlocks() (blocks []json.RawMessage) {
	isListed := map[string]bool{}
	for _, block := range slices.Backward(c.blocks) {
		if !isListed[block] {
			isListed[block] = true
			blocks = append(blocks, json.RawMessage(block))
		}
	}
	slices.Reverse(blocks)
	return blocks
}

func formatToolChange(block *jsonbody.Object) string {
	return fmt.Sprintf(`{"type":%s,"tool":%s}`, block.GetField("type").Require().GetJSON(), block.GetField("tool").Require().GetObjectJSON())
}

// readToolChange adds a tool_addition or a tool_removal to item.
func (r *messageRequest) readToolChange(item *completion.Item, block *jsonbody.Object) {
	text := formatToolChange(block)
	r.toolChanges.blocks = append(r.toolChanges.blocks, text)
	if item.Role == engine.RoleSystem {
		r.toolChanges.isInSystemMessage[text] = true
	}
	target := block.GetField("tool").GetObject()
	isRemoval := block.GetField("type").GetString() == "tool_removal"
	switch targetType := target.GetField("type").GetString(); {
	case targetType == "tool_reference" && isRemoval:
		item.RemoveTools(completion.ReadToolName(target.GetField("name")), "this tool: "+string(target.GetJSON()))
	case targetType == "tool_reference":
		r.loadNamedTool(item, target.GetField("name"))
	case isRemoval: // The model never had the tools of an MCP server.
		r.options.IgnoreField(target.Value)
		return
	case targetType == "tool_definition":
		if tool, isSupported := readTool(target.GetField("definition").Require().GetObject(), r.options); isSupported {
			r.options.RedefineTool(item, tool)
		}
	default:
		r.options.OmitTool(target)
		return
	}
	r.options.IgnoreUnreadFields(target)
}

// readSummarizedToolChanges adds the tool_changes of a compaction block as a system message, unless
// the request still has the system messages that they come from.
func (r *messageRequest) readSummarizedToolChanges(field jsonbody.Value) {
	var blocks []*jsonbody.Object
	hasNewBlock := false
	for element := range field.ListElements("an array") {
		block := element.GetObject()
		blocks = append(blocks, block)
		hasNewBlock = hasNewBlock || !r.toolChanges.isInSystemMessage[formatToolChange(block)]
	}
	if !hasNewBlock {
		return
	}
	item := completion.Item{Kind: completion.KindText, Role: engine.RoleSystem}
	for _, block := range blocks {
		r.readContent(&item, block)
	}
	r.items = append(r.items, item)
}

// loadNamedTool adds only the name of a tool that the model already knows.
func (r *messageRequest) loadNamedTool(item *completion.Item, nameField jsonbody.Value) {
	if reference := completion.ReadToolName(nameField); !r.options.RestoreTools(item, reference) {
		item.Texts = append(item.Texts, reference.Name+"\n")
	}
}
