package completion

import (
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// maxNamespaceSize limits a name that is copied into the name of each of its tools.
const maxNamespaceSize = 128

// QualifyToolName returns the name by which a model calls a function of namespace,
// which may be empty.
func QualifyToolName(namespace, name string) string {
	if namespace == "" {
		return name
	}
	return namespace + "." + name
}

// ReadTools adds an array of tools in either of OpenAI's notations. Only functions
// are offered to the model.
func (o *Options) ReadTools(field jsonbody.Value) {
	for element := range field.ListElements("an array") {
		tool := element.GetObject()
		if tool.GetField("type").GetString() != "namespace" {
			o.readTool("", tool)
			continue
		}
		nameField := tool.GetField("name").Require()
		namespace := nameField.GetString()
		if namespace == "" || len(namespace) > maxNamespaceSize {
			nameField.RecordRefusal("must have 1 to %d bytes, got %d", maxNamespaceSize, len(namespace))
		}
		o.Namespaces = append(o.Namespaces, namespace)
		for member := range tool.GetField("tools").ListElements("an array") {
			o.readTool(namespace, member.GetObject())
		}
	}
}

func (o *Options) readTool(namespace string, tool *jsonbody.Object) {
	if !isFunction(tool) {
		o.IgnoreField(tool.Value)
		return
	}
	o.ReadFunction(namespace, GetNested(tool, "function"), "parameters")
}

func isFunction(tool *jsonbody.Object) bool {
	toolType := tool.GetField("type").GetString()
	return toolType == "" || toolType == "function"
}

// ReadFunction adds a tool whose JSON schema is in the field called schemaName.
func (o *Options) ReadFunction(namespace string, function *jsonbody.Object, schemaName string) {
	tool := engine.Tool{
		Name:        QualifyToolName(namespace, function.GetField("name").Require().GetString()),
		Description: function.GetField("description").GetString(),
		Parameters:  function.GetField(schemaName).GetObjectJSON(),
		Strict:      function.GetField("strict").GetBool(),
	}
	RefuseUnreadContent(function, true)
	o.Parameters.Tools = append(o.Parameters.Tools, tool)
	if o.toolNames == nil {
		o.toolNames = map[string]bool{}
	}
	o.toolNames[tool.Name] = true
}

// ReadToolChoice reads tool_choice and parallel_tool_calls, after the tools.
func (o *Options) ReadToolChoice(body *jsonbody.Object) {
	o.Parameters.SingleToolCall = !body.GetField("parallel_tool_calls").GetBoolOrTrue()
	field := body.GetField("tool_choice")
	if !field.IsObject() {
		o.readToolMode(field)
		return
	}
	choice := field.GetObject()
	switch {
	case isFunction(choice):
		o.RequireToolCall(field)
		o.allowFunction(choice)
	case choice.GetField("type").GetString() == "allowed_tools":
		allowed := GetNested(choice, "allowed_tools")
		o.readToolMode(allowed.GetField("mode"))
		for element := range allowed.GetField("tools").Require().ListElements("an array") {
			tool := element.GetObject()
			if isFunction(tool) {
				o.allowFunction(tool)
			}
		}
		if o.Parameters.AllowedTools != nil {
			return
		}
		if o.Parameters.ToolChoice == engine.ToolChoiceRequired {
			field.RecordRefusal("requires a tool call, but allows no function")
		}
		o.Parameters.ToolChoice = engine.ToolChoiceNone
	default:
		field.RecordRefusal("can force only a function, got the type %s", choice.GetField("type"))
	}
}

func (o *Options) readToolMode(field jsonbody.Value) {
	mode := field.GetString()
	switch {
	case mode == "none":
		o.Parameters.ToolChoice = engine.ToolChoiceNone
	case mode == "required" || mode == "any":
		o.RequireToolCall(field)
	case mode != "" && mode != "auto":
		field.RecordRefusal("must be auto, none, required or an object that names a function, got %s", field)
	}
}

func (o *Options) allowFunction(tool *jsonbody.Object) {
	function := GetNested(tool, "function")
	o.AllowTool(function.GetField("namespace").GetString(), function.GetField("name"))
}

// RequireToolCall makes the model call a tool, as field demands.
func (o *Options) RequireToolCall(field jsonbody.Value) {
	if len(o.Parameters.Tools) == 0 {
		field.RecordRefusal("requires a tool call, but tools has no function")
	}
	o.Parameters.ToolChoice = engine.ToolChoiceRequired
	o.structuredPath = field.GetPath()
}

// AllowTool adds the function that nameField names to the only ones that may be called.
func (o *Options) AllowTool(namespace string, nameField jsonbody.Value) {
	name := QualifyToolName(namespace, nameField.Require().GetString())
	if !o.toolNames[name] {
		nameField.RecordRefusal("must be the name of a function in tools, got %s", nameField)
	}
	o.Parameters.AllowedTools = append(o.Parameters.AllowedTools, name)
}
