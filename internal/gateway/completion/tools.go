package completion

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// maxNamespaceSize limits a name that is copied into the name of each of its tools.
const maxNamespaceSize = 128

// ToolType is the form in which a client expects the calls of a tool. The model sees a
// function in each case.
type ToolType string

// The tool types. Their values are those of OpenAI's API, and are saved with stored responses.
const (
	ToolFunction ToolType = ""
	// ToolCustom takes one text in place of arguments.
	ToolCustom ToolType = "custom"
	// ToolSearch is the client's search for further tools.
	ToolSearch ToolType = "tool_search"
)

// Tool is a tool that the client runs.
type Tool struct {
	Function engine.Tool `cbor:"1,keyasint"`
	// Namespace is a part of Function.Name; see QualifyToolName.
	Namespace string   `cbor:"2,keyasint,omitempty"`
	Type      ToolType `cbor:"3,keyasint,omitempty"`
	// IsDeferred hides the tool from the model until the conversation loads it.
	IsDeferred bool `cbor:"4,keyasint,omitempty"`
	// BuiltInType is the tool's key in Options.BuiltInTools, if it is one of those.
	BuiltInType ToolType `cbor:"440,keyasint,omitempty"`
	// IsRedefinition reports that the loaded tool replaces a declared one with its name.
	IsRedefinition bool `cbor:"441,keyasint,omitempty"`
}

// QualifyToolName returns the name by which a model calls a function of namespace,
// which may be empty.
func QualifyToolName(namespace, name string) string {
	if namespace == "" {
		return name
	}
	return namespace + "." + name
}

// ReadTools returns the tools in an array in either of OpenAI's notations.
func (o *Options) ReadTools(field jsonbody.Value) (tools []Tool) {
	for element := range field.ListElements("an array") {
		tools = append(tools, o.ReadToolOrNamespace(element.GetObject())...)
	}
	return tools
}

// ReadToolOrNamespace is ReadTools for one element.
func (o *Options) ReadToolOrNamespace(tool *jsonbody.Object) (tools []Tool) {
	if tool.GetField("type").GetString() != "namespace" {
		return o.appendTool(nil, "", tool)
	}
	nameField := tool.GetField("name").Require()
	namespace := nameField.GetString()
	if namespace == "" || len(namespace) > maxNamespaceSize {
		nameField.RecordRefusal("must have 1 to %d bytes, got %d", maxNamespaceSize, len(namespace))
	}
	o.IgnoreField(tool.GetField("description"))
	for member := range tool.GetField("tools").ListElements("an array") {
		tools = o.appendTool(tools, namespace, member.GetObject())
	}
	o.IgnoreUnreadFields(tool)
	return tools
}

func (o *Options) appendTool(tools []Tool, namespace string, tool *jsonbody.Object) []Tool {
	switch toolType := readToolType(tool); {
	case toolType == ToolFunction:
		tools = append(tools, o.ReadFunction(namespace, GetNested(tool, "function"), "parameters"))
	case toolType == ToolCustom:
		tools = append(tools, o.readCustomTool(namespace, GetNested(tool, "custom")))
	case toolType == ToolSearch && tool.GetField("execution").GetString() == "client":
		tools = append(tools, Tool{Type: ToolSearch, Function: engine.Tool{
			Name:        string(ToolSearch),
			Description: tool.GetField("description").GetString(),
			Parameters:  tool.GetField("parameters").GetObjectJSON(),
		}})
	case o.BuiltInTools[toolType].Name != "" && o.readIsLocal(tool):
		tools = append(tools, Tool{BuiltInType: toolType, Function: o.BuiltInTools[toolType]})
	default:
		o.OmitTool(tool)
		return tools
	}
	o.IgnoreUnreadFields(tool)
	return tools
}

// readIsLocal reports whether the client runs a built-in tool, rather than a container of the server.
func (o *Options) readIsLocal(tool *jsonbody.Object) bool {
	environment := tool.GetField("environment").GetObject()
	if !environment.IsNull() && environment.GetField("type").GetString() != "local" {
		return false
	}
	o.IgnoreUnreadFields(environment)
	return true
}

func readToolType(tool *jsonbody.Object) ToolType {
	toolType := tool.GetField("type").GetString()
	if toolType == "function" {
		return ToolFunction
	}
	return ToolType(toolType)
}

// ReadFunction returns a tool whose JSON schema is in the field called schemaName.
func (o *Options) ReadFunction(namespace string, function *jsonbody.Object, schemaName string) Tool {
	tool := Tool{Namespace: namespace, IsDeferred: function.GetField("defer_loading").GetBool(), Function: engine.Tool{
		Name:        QualifyToolName(namespace, function.GetField("name").Require().GetString()),
		Description: function.GetField("description").GetString(),
		Parameters:  function.GetField(schemaName).GetObjectJSON(),
		Strict:      function.GetField("strict").GetBool(),
	}}
	o.CheckUnreadContent(function, true)
	return tool
}

// readCustomTool returns a function with one string. The model reads the tool's grammar,
// but no engine enforces it.
func (o *Options) readCustomTool(namespace string, custom *jsonbody.Object) Tool {
	format := custom.GetField("format") // ReadFunction reports the unread fields.
	tool := o.ReadFunction(namespace, custom, "parameters")
	tool.Type = ToolCustom
	tool.Function.Parameters = json.RawMessage(customToolSchema)
	tool.Function.Strict = true

	formatObject := format.GetObject()
	grammar := GetNested(formatObject, "grammar")
	syntax := cmp.Or(grammar.GetField("syntax").GetString(), "lark")
	if definition := grammar.GetField("definition").GetString(); definition != "" {
		tool.Function.Description += fmt.Sprintf("\nThe string in \"input\" must match this %s grammar:\n%s", syntax, definition)
		o.IgnoreField(format)
	}
	o.IgnoreUnreadFields(formatObject, grammar)
	return tool
}
