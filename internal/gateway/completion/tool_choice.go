package completion

import (
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// ReadToolOptions reads the tools and their choice, in an API whose conversations load no tools.
func (o *Options) ReadToolOptions(body *jsonbody.Object) {
	tools := o.ReadTools(body.GetField("tools"))
	for index := range tools {
		tools[index].IsDeferred = false
	}
	o.DeclareTools(tools)
	o.SelectTools(nil)
	o.ReadToolChoice(body)
}

// ReadToolChoice reads tool_choice and parallel_tool_calls, after SelectTools.
func (o *Options) ReadToolChoice(body *jsonbody.Object) {
	o.Parameters.SingleToolCall = !body.GetField("parallel_tool_calls").GetBoolOrTrue()
	field := body.GetField("tool_choice")
	if !field.IsObject() {
		o.readToolMode(field)
		return
	}
	choice := field.GetObject()
	switch {
	case isNamedTool(choice):
		o.RequireToolCall(field)
		o.allowFunction(choice)
	case choice.GetField("type").GetString() == "allowed_tools":
		allowed := GetNested(choice, "allowed_tools")
		o.readToolMode(allowed.GetField("mode"))
		var namespaceFields []jsonbody.Value
		for element := range allowed.GetField("tools").Require().ListElements("an array") {
			// The model never gets a hosted tool.
			switch tool := element.GetObject(); {
			case isNamedTool(tool):
				o.allowFunction(tool)
			case readToolType(tool) == ToolSearch && o.selectNamedTool(string(ToolSearch)):
				o.Parameters.AllowedTools = append(o.Parameters.AllowedTools, string(ToolSearch))
			case readToolType(tool) == "namespace":
				namespaceFields = append(namespaceFields, tool.GetField("name").Require())
			}
		}
		if namespaceFields != nil {
			o.tools.allowsNamespaces = true
			o.checkTools(func() *api.Error { return o.allowNamespaces(namespaceFields) })
			return
		}
		if o.Parameters.AllowedTools != nil {
			return
		}
		if o.Parameters.ToolChoice == engine.ToolChoiceRequired {
			field.RecordRefusal("requires a tool call, but allows no function")
		}
		o.Parameters.ToolChoice = engine.ToolChoiceNone
	default:
		field.RecordRefusal("can force only a function or a custom tool, got the type %s", choice.GetField("type"))
	}
}

// allowNamespaces allows the declared and the loaded tools of the namespaces that nameFields name.
// A namespace without tools is ignored, because a search may load it, unless nothing else is allowed.
func (o *Options) allowNamespaces(nameFields []jsonbody.Value) *api.Error {
	hasTool := map[string]bool{}
	for _, field := range nameFields {
		hasTool[field.GetString()] = false
	}
	delete(hasTool, "")
	for _, tool := range slices.Concat(o.tools.declared, o.tools.summarized) {
		if _, isAllowed := hasTool[tool.Namespace]; isAllowed {
			o.selectTool(tool)
		}
	}
	for _, tool := range o.Parameters.Tools {
		namespace := o.tools.selected[tool.Name]
		if _, isAllowed := hasTool[namespace]; isAllowed {
			hasTool[namespace] = true
			o.Parameters.AllowedTools = append(o.Parameters.AllowedTools, tool.Name)
		}
	}
	o.recordAmbiguousNames()
	if len(o.Parameters.AllowedTools) == 0 {
		if field := nameFields[0]; !o.tools.hasSummary || o.Parameters.ToolChoice == engine.ToolChoiceRequired {
			field.RecordRefusal("must be the name of a declared or loaded namespace, got %s", field)
			return field.GetError()
		}
		o.Parameters.ToolChoice = engine.ToolChoiceNone
	}
	for _, field := range nameFields {
		if !hasTool[field.GetString()] {
			o.addIgnoredPath(field)
		}
	}
	return nil
}

// ExcludeTools keeps the model from calling the tools in isExcluded. They stay in the prompt,
// which keeps its cache. It must follow the reading of choiceField.
func (o *Options) ExcludeTools(isExcluded map[string]bool, choiceField jsonbody.Value) {
	if len(isExcluded) == 0 || len(o.Parameters.Tools) == 0 {
		return
	}
	names := o.Parameters.AllowedTools
	if names == nil {
		for _, tool := range o.Parameters.Tools {
			names = append(names, tool.Name)
		}
	}
	o.Parameters.AllowedTools = slices.DeleteFunc(names, func(name string) bool { return isExcluded[name] })
	if len(o.Parameters.AllowedTools) > 0 {
		return
	}
	if o.Parameters.ToolChoice == engine.ToolChoiceRequired {
		choiceField.RecordRefusal("requires a call of a tool that the conversation has removed")
	}
	o.Parameters.ToolChoice = engine.ToolChoiceNone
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

func (o *Options) allowFunction(tool *jsonbody.Object) {
	function := GetNested(GetNested(tool, "function"), "custom")
	o.AllowTool(function.GetField("namespace").GetString(), function.GetField("name"))
}

// RequireToolCall makes the model call a tool, as field demands.
func (o *Options) RequireToolCall(field jsonbody.Value) {
	o.checkTools(func() *api.Error {
		if len(o.Parameters.Tools) == 0 {
			field.RecordRefusal("requires a tool call, but tools has no function")
		}
		return field.GetError()
	})
	o.Parameters.ToolChoice = engine.ToolChoiceRequired
	o.structuredPath = field.GetPath()
}

// AllowTool adds the function that nameField names to the only ones that may be called.
func (o *Options) AllowTool(namespace string, nameField jsonbody.Value) {
	name := QualifyToolName(namespace, nameField.Require().GetString())
	o.selectNamedTool(name)
	o.checkTools(func() *api.Error {
		if !o.selectNamedTool(name) {
			nameField.RecordRefusal("must be the name of a function in tools, got %s", nameField)
		}
		return nameField.GetError()
	})
	o.Parameters.AllowedTools = append(o.Parameters.AllowedTools, name)
}

// DeferToolChecks makes ReadToolChoice leave its checks to CompleteTools, because stored items may load further tools.
func (o *Options) DeferToolChecks() { o.tools.isIncomplete = true }

// checkTools runs check now, or after DeferToolChecks in CompleteTools. check records its refusal in the body.
func (o *Options) checkTools(check func() *api.Error) {
	if o.tools.isIncomplete {
		o.tools.pendingChecks = append(o.tools.pendingChecks, check)
	} else {
		_ = check()
	}
}

// CompleteTools ends DeferToolChecks, if that applies. items must be the whole conversation.
func (o *Options) CompleteTools(items []Item) *api.Error {
	if !o.tools.isIncomplete {
		return nil
	}
	o.SelectTools(items)
	checks := o.tools.pendingChecks
	o.tools.isIncomplete, o.tools.pendingChecks = false, nil
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}
