package anthropic

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// The types of the edits in context_management, and their defaults.
const (
	editClearThinking = "clear_thinking_20251015"
	editClearToolUses = "clear_tool_uses_20250919"
	editCompact       = "compact_20260112"

	defaultKeptThinkingTurns = 1
	defaultKeptToolUses      = 3
	defaultClearingThreshold = 100_000

	clearedResult = "[This result was cleared to shorten the conversation.]"
)

// clearingEdit removes old content from a conversation.
type clearingEdit struct {
	// clearItems returns a copy of items without that content, and its own counts.
	clearItems func(items []completion.Item) ([]completion.Item, appliedEdit)
	// The edit applies if the input exceeds tokenThreshold, and shrinks by minClearedTokens.
	tokenThreshold, minClearedTokens uint64
}

// appliedEdit is the JSON representation of a clearingEdit's effect.
type appliedEdit struct {
	Type          string `json:"type"`
	InputTokens   uint64 `json:"cleared_input_tokens"`
	ThinkingTurns int    `json:"cleared_thinking_turns,omitempty"`
	ToolUses      int    `json:"cleared_tool_uses,omitempty"`
}

// contextReport is the context_management of a message.
type contextReport struct {
	AppliedEdits []appliedEdit `json:"applied_edits"`
}

func (r *messageRequest) readContextManagement(field jsonbody.Value) {
	if field.IsEmpty() {
		return
	}
	r.format.contextReport = &contextReport{AppliedEdits: []appliedEdit{}}
	management := field.GetObject()
	var editTypes []string
	for element := range management.GetField("edits").ListElements("an array") {
		edit := element.GetObject()
		editType := edit.GetField("type").Require().GetString()
		switch editType {
		case editClearThinking:
			r.readThinkingEdit(edit)
		case editClearToolUses:
			r.readToolUsesEdit(edit)
		case editCompact:
			r.readCompactEdit(edit)
		default:
			r.options.IgnoreField(element)
			continue
		}
		r.options.CheckUnreadOptions(edit)
		if slices.Contains(editTypes, editType) {
			element.RecordRefusal("must not repeat the type %s", editType)
			return
		}
		editTypes = append(editTypes, editType)
	}
	r.options.CheckUnreadOptions(management)
}

// readQuantity reads an object such as {"type":"input_tokens","value":1000}.
func readQuantity(field jsonbody.Value, unit string, defaultValue uint64) uint64 {
	if field.IsNull() {
		return defaultValue
	}
	quantity := field.GetObject()
	if unitField := quantity.GetField("type").Require(); unitField.GetString() != unit {
		unitField.RecordRefusal("must be %s, got %s", unit, unitField)
	}
	return quantity.GetField("value").Require().GetUint()
}

func readNameSet(field jsonbody.Value) map[string]bool {
	names := map[string]bool{}
	for element := range field.ListElements("an array") {
		names[element.GetString()] = true
	}
	return names
}

func (r *messageRequest) readThinkingEdit(edit *jsonbody.Object) {
	keep := edit.GetField("keep")
	if keep.Equals(`"all"`) || keep.IsObject() && keep.GetObject().GetField("type").Equals(`"all"`) {
		return
	}
	keptCount := readQuantity(keep, "thinking_turns", defaultKeptThinkingTurns)
	r.clearingEdits = append(r.clearingEdits, clearingEdit{clearItems: func(items []completion.Item) ([]completion.Item, appliedEdit) {
		return clearThinking(items, keptCount)
	}})
}

// clearThinking keeps the reasoning of the last keptCount turns that have any. A turn includes
// its tool calls, and ends at the user's next message.
func clearThinking(items []completion.Item, keptCount uint64) (kept []completion.Item, applied appliedEdit) {
	applied.Type = editClearThinking
	var turnCount uint64
	isCounted := false
	for _, item := range slices.Backward(items) {
		if item.Role == engine.RoleUser {
			isCounted = false
		} else if item.Kind == completion.KindReasoning && !isCounted {
			isCounted = true
			turnCount++
		}
		if item.Kind != completion.KindReasoning || turnCount <= keptCount {
			kept = append(kept, item)
		}
	}
	slices.Reverse(kept)
	applied.ThinkingTurns = int(turnCount - min(turnCount, keptCount))
	return kept, applied
}

// toolUseRule selects the tool calls whose results are cleared.
type toolUseRule struct {
	useThreshold, keptCount uint64
	excludedTools           map[string]bool
	// The arguments are cleared too if clearsAllInputs is set or inputTools has the tool.
	clearsAllInputs bool
	inputTools      map[string]bool
}

func (r *messageRequest) readToolUsesEdit(edit *jsonbody.Object) {
	rule := &toolUseRule{
		keptCount:     readQuantity(edit.GetField("keep"), "tool_uses", defaultKeptToolUses),
		excludedTools: readNameSet(edit.GetField("exclude_tools")),
	}
	if inputs := edit.GetField("clear_tool_inputs"); inputs.IsArray() {
		rule.inputTools = readNameSet(inputs)
	} else {
		rule.clearsAllInputs = inputs.GetBool()
	}
	clearing := clearingEdit{clearItems: rule.clearItems, minClearedTokens: readQuantity(edit.GetField("clear_at_least"), "input_tokens", 0)}
	if trigger := edit.GetField("trigger"); trigger.GetObject().GetField("type").Equals(`"tool_uses"`) {
		rule.useThreshold = readQuantity(trigger, "tool_uses", 0)
	} else {
		clearing.tokenThreshold = readQuantity(trigger, "input_tokens", defaultClearingThreshold)
	}
	r.clearingEdits = append(r.clearingEdits, clearing)
}

func (rule *toolUseRule) clearItems(items []completion.Item) ([]completion.Item, appliedEdit) {
	applied := appliedEdit{Type: editClearToolUses}
	var remainingCount uint64
	for index := range items {
		if items[index].Kind == completion.KindToolCall {
			remainingCount++
		}
	}
	if remainingCount <= rule.useThreshold {
		return items, applied
	}
	items = slices.Clone(items)
	clearedCalls := map[string]*completion.Item{}
	for index := range items {
		item := &items[index]
		switch call := clearedCalls[item.CallID]; {
		case item.Kind == completion.KindToolCall:
			delete(clearedCalls, item.CallID) // Clients may reuse an ID.
			if remainingCount > rule.keptCount && !rule.excludedTools[item.Name] {
				clearedCalls[item.CallID] = item
			}
			remainingCount--
		// A result that loads a tool holds the only copy of its definition.
		case item.Kind == completion.KindToolResult && call != nil && item.Tools == nil:
			item.Texts, item.Images = []string{clearedResult}, nil
			if rule.clearsAllInputs || rule.inputTools[call.Name] {
				call.Texts = []string{"{}"}
			}
			applied.ToolUses++
		}
	}
	return items, applied
}

// applyClearingEdits replaces r.items, and returns the number of tokens that it removed.
func (r *messageRequest) applyClearingEdits(conversation completion.Conversation) (totalCount uint64, err *api.Error) {
	for _, edit := range r.clearingEdits {
		items, applied := edit.clearItems(r.items)
		if applied.ThinkingTurns+applied.ToolUses == 0 {
			continue
		}
		originalCount, err := conversation.CountTokens(r.items)
		if err != nil {
			return 0, err
		}
		if originalCount <= edit.tokenThreshold {
			continue
		}
		editedCount, err := conversation.CountTokens(items)
		if err != nil {
			return 0, err
		}
		applied.InputTokens = originalCount - min(editedCount, originalCount)
		if applied.InputTokens >= max(edit.minClearedTokens, 1) {
			r.items = items
			r.format.contextReport.AppliedEdits = append(r.format.contextReport.AppliedEdits, applied)
			totalCount += applied.InputTokens
		}
	}
	return totalCount, nil
}
