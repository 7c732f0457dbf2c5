package openai

import (
	"encoding/json"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// responseItem is the JSON representation of an input or output item.
type responseItem struct {
	ID     string `json:"id"`
	Type   string `json:"type"`
	Status string `json:"status"`

	Role    engine.Role   `json:"role,omitempty"`
	Summary []contentPart `json:"summary,omitzero"`
	Content []contentPart `json:"content,omitzero"`

	CallID    string `json:"call_id,omitempty"`
	Namespace string `json:"namespace,omitempty"`
	Name      string `json:"name,omitempty"`
	// Arguments is a string, except in a call of the tool search.
	Arguments any     `json:"arguments,omitempty"`
	Input     *string `json:"input,omitempty"`
	Output    any     `json:"output,omitempty"`

	Execution        string          `json:"execution,omitempty"`
	Tools            json.RawMessage `json:"tools,omitempty"`
	EncryptedContent *string         `json:"encrypted_content,omitempty"`

	// A built-in tool's call has Action or Operation, and a configuration_update Reasoning, Text or Tools.
	Action    json.RawMessage `json:"action,omitempty"`
	Operation json.RawMessage `json:"operation,omitempty"`
	Reasoning json.RawMessage `json:"reasoning,omitempty"`
	Text      json.RawMessage `json:"text,omitempty"`
}

type contentPart struct {
	Type        string        `json:"type"`
	Text        string        `json:"text"`
	ImageURL    string        `json:"image_url,omitempty"`
	Detail      string        `json:"detail,omitempty"`
	Annotations []struct{}    `json:"annotations,omitzero"`
	Logprobs    *logprobArray `json:"logprobs,omitzero"`
}

func newContentPart(partType, text string) contentPart {
	part := contentPart{Type: partType, Text: text}
	if partType == "output_text" {
		part.Annotations, part.Logprobs = []struct{}{}, newLogprobObjects(nil)
	}
	return part
}

// setLogprobs gives the item of an output's part its log probabilities, if it has any.
func (i *responseItem) setLogprobs(part *completion.Part) {
	if len(part.Logprobs) > 0 {
		i.Content[0].Logprobs = newLogprobObjects(part.Logprobs)
	}
}

func newContentParts(partType string, texts []string) []contentPart {
	parts := make([]contentPart, len(texts))
	for index, text := range texts {
		parts[index] = newContentPart(partType, text)
	}
	return parts
}

// formatItem returns the representation of item in the response.
func (r *savedResponse) formatItem(item completion.Item, status string) responseItem {
	result := responseItem{ID: item.ID, Status: status, CallID: item.CallID}
	switch {
	case item.IsSummary:
		result.Type = "compaction"
		result.EncryptedContent = new(encodeSummary(item))
	case item.Update != nil:
		result.Type = "configuration_update"
		update := jsonbody.Parse(item.Update.JSON)
		result.Reasoning, result.Text = update.GetField("reasoning").GetJSON(), update.GetField("text").GetJSON()
		result.Tools = update.GetField("tools").GetJSON()
	case item.ToolsJSON != nil && item.Kind == completion.KindText:
		result.Type = "additional_tools"
		result.Role = item.Role
		result.Tools = item.ToolsJSON
	case item.ToolsJSON != nil:
		result.Type = "tool_search_output"
		result.Execution = "client"
		result.Tools = item.ToolsJSON
	case item.Kind == completion.KindText:
		result.Type = "message"
		result.Role = item.Role
		partType := "input_text"
		if item.Role == engine.RoleAssistant {
			partType = "output_text"
		}
		result.Content = formatContent(partType, item)
	case item.Kind == completion.KindReasoning:
		result.Type = "reasoning"
		if r.metadata.HasSummary {
			result.Summary = newContentParts("summary_text", item.Texts)
		} else {
			result.Summary = []contentPart{}
			result.Content = newContentParts("reasoning_text", item.Texts)
		}
	case item.Kind == completion.KindToolCall:
		r.formatToolCall(&result, item)
	case item.Kind == completion.KindToolResult:
		result.Type = "function_call_output"
		if item.IsCustom {
			result.Type = "custom_tool_call_output"
		}
		result.Name, result.Output = item.Name, formatToolOutput(item)
	}
	return result
}

func (r *savedResponse) formatToolCall(result *responseItem, item completion.Item) {
	arguments := strings.Join(item.Texts, "")
	result.Namespace, result.Name = r.metadata.SplitToolName(item.Name)
	switch toolType, builtInType := r.metadata.ToolTypes[item.Name], r.metadata.BuiltInTypes[item.Name]; {
	// A call that was cut off stays a function's, because a built-in tool's item needs all arguments.
	case builtInType != "" && strings.HasPrefix(strings.TrimSpace(arguments), "{") && json.Valid([]byte(arguments)):
		result.Type, result.Name = string(builtInType)+"_call", ""
		if builtInType == "apply_patch" {
			result.Operation = json.RawMessage(arguments)
		} else {
			result.Action = json.RawMessage(arguments)
		}
	case item.IsCustom || toolType == completion.ToolCustom:
		result.Type = "custom_tool_call"
		result.Input = new(completion.DecodeCustomInput(arguments))
	case toolType == completion.ToolSearch:
		if !json.Valid([]byte(arguments)) {
			arguments = "{}" // They have not started, or were cut off.
		}
		result.Type = "tool_search_call"
		result.Name = ""
		result.Execution = "client"
		result.Arguments = json.RawMessage(arguments)
	default:
		result.Type = "function_call"
		result.Arguments = arguments
	}
}

// newOutputItem returns the part at index of the response's output as an item.
func (r *savedResponse) newOutputItem(index int, part completion.Part) completion.Item {
	item := completion.Item{Kind: part.Kind, ID: formatOutputID(r.turn, part.Kind, index), Name: part.Name, Texts: []string{string(part.Text)}}
	if part.Kind == completion.KindText {
		item.Role = engine.RoleAssistant
	}
	if part.Kind == completion.KindToolCall {
		item.CallID = r.callIDs.FormatID(callPrefix, index)
		item.IsCustom = r.metadata.ToolTypes[part.Name] == completion.ToolCustom
	}
	return item
}

// listOutputItems returns the items of a finished response, which has at least one unless it is a prewarm.
func (r *savedResponse) listOutputItems(output *completion.Output) []completion.Item {
	if r.metadata.IsPrewarm {
		return nil
	}
	if r.metadata.IsCompaction {
		item := completion.NewSummaryItem(output.GetSummary(), false)
		item.ID = summaryIDPrefix + r.turn.String()
		return []completion.Item{item}
	}
	parts := output.Parts
	if len(parts) == 0 {
		parts = []completion.Part{{Kind: completion.KindText}}
	}
	items := make([]completion.Item, len(parts))
	for index, part := range parts {
		items[index] = r.newOutputItem(index, part)
	}
	return items
}
