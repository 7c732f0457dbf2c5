package openai

import (
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// readConfigurationUpdate adds an item that changes the effort, the format or the tools.
func (r *responseRequest) readConfigurationUpdate(object *jsonbody.Object) {
	reasoning, text := object.GetField("reasoning").GetObject(), object.GetField("text").GetObject()
	format := text.GetField("format")
	item := completion.Item{Kind: completion.KindText, Role: engine.RoleDeveloper, Update: &completion.Update{
		Effort:    completion.GetEffort(reasoning.GetField("effort")),
		HasFormat: !format.IsEmpty(), Schema: r.options.ReadSchema(format),
		JSON: object.GetJSON(),
	}}
	tools := object.GetField("tools").GetObject()
	replacement := tools.GetField("replace")
	if !replacement.IsNull() {
		item.RemoveTools(completion.ToolReference{}, "any tool, except for those that follow.")
	}
	for element := range tools.GetField("remove").ListElements("an array") {
		if reference := r.readChangedTool(element); reference != (completion.ToolReference{}) {
			item.RemoveTools(reference, describeTools(reference))
		}
	}
	for _, entries := range []jsonbody.Value{replacement, tools.GetField("add")} {
		for element := range entries.ListElements("an array") {
			r.readAddedTool(&item, element.GetObject())
		}
	}
	r.options.IgnoreUnreadFields(reasoning, text)
	r.options.CheckUnreadOptions(tools)
	r.addItem(object, item)
}

// readAddedTool adds the definition or the reference in entry to item.
func (r *responseRequest) readAddedTool(item *completion.Item, entry *jsonbody.Object) {
	if field := entry.GetField("reference"); !field.IsNull() {
		if reference := r.readChangedTool(field); reference != (completion.ToolReference{}) && !r.options.RestoreTools(item, reference) {
			item.Texts = append(item.Texts, "You can call "+describeTools(reference)+"\n")
		}
	} else {
		for _, tool := range r.options.ReadToolOrNamespace(entry.GetField("definition").Require().GetObject()) {
			r.options.RedefineTool(item, tool)
		}
	}
	r.options.IgnoreUnreadFields(entry)
}

func describeTools(reference completion.ToolReference) string {
	if reference.Namespace != "" {
		return "the tools of this namespace: " + reference.Namespace
	}
	return "this tool: " + reference.Name
}

// readChangedTool reports the change of a hosted tool as ignored, and returns an empty reference for it.
func (r *responseRequest) readChangedTool(field jsonbody.Value) completion.ToolReference {
	reference, _ := r.options.ReadToolReference(field.GetObject())
	if reference == (completion.ToolReference{}) {
		r.options.IgnoreField(field)
	}
	return reference
}
