package completion

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// allowedTool is an entry of a tool choice.
type allowedTool struct {
	ToolReference
	// path is that of the field with the name.
	path string
	// isOptional reports that the entry is no error if the tool is hosted, and so unknown to the model.
	isOptional bool
}

// ReadToolOptions reads the tools and their choice, in an API whose conversations load no tools.
func (o *Options) ReadToolOptions(body *jsonbody.Object) {
	tools := o.ReadTools(body.GetField("tools"))
	for index := range tools {
		tools[index].IsDeferred = false
	}
	o.DeclareTools(tools)
	o.ReadToolChoice(body)
}

// ReadToolChoice reads tool_choice and parallel_tool_calls in either of OpenAI's notations.
func (o *Options) ReadToolChoice(body *jsonbody.Object) {
	o.Parameters.SingleToolCall = !body.GetField("parallel_tool_calls").GetBoolOrTrue()
	field := body.GetField("tool_choice")
	if !field.IsObject() {
		o.readToolMode(field)
		return
	}
	choice := field.GetObject()
	if choice.GetField("type").GetString() != "allowed_tools" {
		o.RequireToolCall(field)
		reference, nameField := o.ReadToolReference(choice)
		if reference == (ToolReference{}) {
			field.RecordRefusal("can force only a tool that the client runs, got the type %s", choice.GetField("type"))
		}
		o.AllowTool(reference, nameField)
		o.tools.isForced = reference.Name != ""
		return
	}
	allowed := GetNested(choice, "allowed_tools")
	o.readToolMode(allowed.GetField("mode"))
	o.tools.isRestricted = true
	for element := range allowed.GetField("tools").Require().ListElements("an array") {
		tool := element.GetObject()
		reference, nameField := o.ReadToolReference(tool)
		if reference != (ToolReference{}) {
			o.tools.allowed = append(o.tools.allowed, allowedTool{reference, nameField.GetPath(), !isNamedTool(tool)})
		}
	}
	o.IgnoreUnreadFields(choice, allowed)
}

// ReadToolReference returns the tool or the namespace that object names, and the field with that
// name. The reference is empty for a hosted tool, which the model never gets.
func (o *Options) ReadToolReference(object *jsonbody.Object) (reference ToolReference, nameField jsonbody.Value) {
	nameField = object.GetField("type")
	// Clients repeat the definition here.
	object.GetField("description")
	object.GetField("parameters")
	switch toolType := readToolType(object); {
	case isNamedTool(object):
		function := GetNested(GetNested(object, "function"), "custom")
		nameField = function.GetField("name")
		reference.Name = QualifyToolName(function.GetField("namespace").GetString(), readName(nameField))
		o.IgnoreUnreadFields(function)
	case toolType == "namespace":
		nameField = object.GetField("name")
		reference.Namespace = readName(nameField)
	case toolType == ToolSearch:
		reference.Name = string(ToolSearch)
	default:
		reference.Name = o.BuiltInTools[toolType].Name
	}
	o.IgnoreUnreadFields(object)
	return reference, nameField
}

// ReadToolName returns the reference to a tool without a namespace.
func ReadToolName(field jsonbody.Value) ToolReference { return ToolReference{Name: readName(field)} }

func readName(field jsonbody.Value) string {
	name := field.Require().GetString()
	if name == "" {
		field.RecordRefusal("must not be empty")
	}
	return name
}

func isNamedTool(tool *jsonbody.Object) bool {
	toolType := readToolType(tool)
	return toolType == ToolFunction || toolType == ToolCustom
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

// RequireToolCall makes the model call a tool, as field demands.
func (o *Options) RequireToolCall(field jsonbody.Value) {
	o.Parameters.ToolChoice, o.tools.modePath = engine.ToolChoiceRequired, field.GetPath()
}

// AllowTool adds the tools of reference, which nameField names, to the only ones that may be called.
func (o *Options) AllowTool(reference ToolReference, nameField jsonbody.Value) {
	o.tools.isRestricted = true
	o.tools.allowed = append(o.tools.allowed, allowedTool{ToolReference: reference, path: nameField.GetPath()})
}

// AllowsNamespace reports whether the tool choice names a namespace, to which any earlier item may add tools.
func (o *Options) AllowsNamespace() bool {
	return slices.ContainsFunc(o.tools.allowed, func(tool allowedTool) bool { return tool.Namespace != "" })
}
