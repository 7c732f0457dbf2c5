package anthropic

import (
	"encoding/json"
	"regexp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

const (
	// fileProperties are the arguments that the text editor and the memory share.
	fileProperties = `"path":{"type":"string"},"view_range":{"type":"array","items":{"type":"integer"},"minItems":2,"maxItems":2},` +
		`"file_text":{"type":"string"},"old_str":{"type":"string"},"new_str":{"type":"string"},"insert_line":{"type":"integer"},"insert_text":{"type":"string"}`
	fileCommands = `"view" shows the directory or the file at path, or the lines in view_range, counted from 1. "create" writes file_text to it. ` +
		`"str_replace" replaces old_str, which must occur exactly once, with new_str. "insert" adds `
	editorSchema = `{"type":"object","properties":{"command":{"type":"string","enum":["view","create","str_replace","insert"]},` +
		fileProperties + `},"required":["command","path"]}`
)

// clientTools holds Anthropic's own tools that a client runs, as functions without names. A key is a
// type, or a type without its version. The tools that need screenshots are missing.
var clientTools = map[string]engine.Tool{
	"bash": {
		Description: "Runs a command in a persistent bash shell, and returns its output. With restart, it starts a new shell instead.",
		Parameters:  json.RawMessage(`{"type":"object","properties":{"command":{"type":"string"},"restart":{"type":"boolean"}},"required":["command"]}`),
	},
	"text_editor_20241022": firstEditor,
	"text_editor_20250124": firstEditor,
	"text_editor_20250429": firstEditor,
	"text_editor": {
		Description: "Reads and edits text files. " + fileCommands + "insert_text after the line insert_line.",
		Parameters:  json.RawMessage(editorSchema),
	},
	"memory": {
		Description: "Keeps your notes between conversations, as files in the directory /memories. View that directory before you start a task. " +
			fileCommands + `insert_text after the line insert_line. "delete" removes it. "rename" moves old_path to new_path.`,
		Parameters: json.RawMessage(`{"type":"object","properties":{"command":{"type":"string","enum":["view","create","str_replace","insert","delete","rename"]},` +
			fileProperties + `,"old_path":{"type":"string"},"new_path":{"type":"string"}},"required":["command"]}`),
	},
	"wait": {
		Description: "Waits until a tool call that is still running has a result, or for timeout_seconds.",
		Parameters:  json.RawMessage(`{"type":"object","properties":{"timeout_seconds":{"type":"integer","minimum":1}}}`),
	},
}

var firstEditor = engine.Tool{
	Description: "Reads and edits text files. " + fileCommands + "new_str after the line insert_line.",
	Parameters:  json.RawMessage(editorSchema),
}

var versionPattern = regexp.MustCompile(`_\d{8}$`)

func readTools(body *jsonbody.Object, options *completion.Options) {
	var tools []completion.Tool
	for element := range body.GetField("tools").ListElements("an array") {
		if tool, isSupported := readTool(element.GetObject(), options); isSupported {
			tools = append(tools, tool)
		}
	}
	options.DeclareTools(tools)
	for server := range body.GetField("mcp_servers").ListElements("an array") {
		options.OmitTool(server.GetObject())
	}
}

// readTool omits Anthropic's own tools, except for clientTools.
func readTool(object *jsonbody.Object, options *completion.Options) (tool completion.Tool, isSupported bool) {
	typeField := object.GetField("type")
	toolType := typeField.GetString()
	function, isClientTool := clientTools[toolType]
	if !isClientTool {
		function, isClientTool = clientTools[versionPattern.ReplaceAllString(toolType, "")]
	}
	switch {
	case toolType == "" || toolType == "custom":
		return options.ReadFunction("", object, "input_schema"), true
	case isClientTool:
		tool = options.ReadFunction("", object, "input_schema")
		if tool.Function.Parameters == nil {
			tool.Function.Description, tool.Function.Parameters = function.Description+tool.Function.Description, function.Parameters
		}
		return tool, true
	case toolType == "function":
		typeField.RecordRefusal("must be custom, with name and input_schema; function is OpenAI's notation")
	default:
		options.OmitTool(object)
	}
	return completion.Tool{}, false
}

func readToolChoice(field jsonbody.Value, options *completion.Options) {
	if field.IsNull() {
		return
	}
	choice := field.GetObject()
	choiceType := choice.GetField("type").Require()
	switch choiceType.GetString() {
	case "auto":
		options.Parameters.ToolChoice = engine.ToolChoiceAuto
	case "none":
		options.Parameters.ToolChoice = engine.ToolChoiceNone
	case "any":
		options.RequireToolCall(field)
	case "tool":
		options.RequireToolCall(field)
		options.AllowTool(completion.ReadToolName(choice.GetField("name")), choice.GetField("name"))
	default:
		choiceType.RecordRefusal("must be auto, none, any or tool, got %s", choiceType)
	}
	options.Parameters.SingleToolCall = choice.GetField("disable_parallel_tool_use").GetBool()
	options.CheckUnreadOptions(choice)
}
