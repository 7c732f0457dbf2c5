package completion

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// toolSet holds the tools that a request declares, and its choice among them.
type toolSet struct {
	// compacted holds the tools of the items that this request's own compaction has replaced. They
	// stay callable if no other tool remains, unlike those of earlier summaries.
	compacted []Tool
	declared  []Tool
	// unloaded holds, for a name or a namespace, the indexes of the deferred tools that RestoreTools may
	// yet load. isLoaded reports for each declared tool whether it has done so.
	unloaded map[ToolReference][]int
	isLoaded []bool
	// omittedNames lists the tools that the server would have to run or to define, and
	// omissionError is the refusal of the first.
	omittedNames  []string
	omissionError *api.Error
	// hasHostedSearch reports that the server is to search the deferred tools. The model
	// gets all of them instead.
	hasHostedSearch bool
	// isRestricted reports that only the tools in allowed may be called.
	isRestricted bool
	allowed      []allowedTool
	// isForced reports that the choice names one tool, which OpenAI's APIs then call exactly once.
	isForced bool
	// modePath is that of the field that requires a call.
	modePath string
}

// DeclareTools sets the tools of the request, before its conversation is read.
func (o *Options) DeclareTools(tools []Tool) {
	o.tools.declared = tools
	o.UnloadDeferredTools()
}

// OmitTool reports a hosted or built-in tool to the client as ignored, and to the model as unavailable.
func (o *Options) OmitTool(tool *jsonbody.Object) {
	o.IgnoreField(tool.Value)
	toolType := tool.GetField("type").GetString()
	if strings.HasPrefix(toolType, string(ToolSearch)) {
		o.tools.hasHostedSearch = true
		return
	}
	name := fmt.Sprintf("%.64s", cmp.Or(tool.GetField("name").GetString(), toolType))
	o.tools.omittedNames = append(o.tools.omittedNames, name)
	if o.tools.omissionError == nil {
		o.tools.omissionError = api.NewFieldError(tool.GetPath(), "is the hosted or built-in tool %q, which is not supported, and the request has no other tool", name)
	}
}

// AllowOnlyOmittedTools accepts a request whose tools are all omitted. It is for a count, which has no answer.
func (o *Options) AllowOnlyOmittedTools() { o.tools.omissionError = nil }

// describeOmittedTools returns the note that tells the model which tools it lacks, if any.
func (s *toolSet) describeOmittedTools() string {
	if len(s.omittedNames) == 0 {
		return ""
	}
	return "[These tools are not available, so do not claim to have used them: " + strings.Join(s.omittedNames, ", ") + ".]"
}

// RestoreTools makes the tools of reference callable from item on. It adds the definitions of those that
// are deferred, but only once: short references must not multiply a long definition. hasDefinition
// reports whether it has added one.
func (o *Options) RestoreTools(item *Item, reference ToolReference) (hasDefinition bool) {
	item.ToolChanges = append(item.ToolChanges, ToolChange{Tools: reference})
	for _, index := range o.tools.unloaded[reference] {
		if o.tools.isHidden(index) && !o.tools.isLoaded[index] {
			o.tools.isLoaded[index], hasDefinition = true, true
			item.LoadTool(o.tools.declared[index])
		}
	}
	delete(o.tools.unloaded, reference)
	return hasDefinition
}

// RedefineTool is item.LoadTool for a definition that replaces a declared one with its name.
func (o *Options) RedefineTool(item *Item, tool Tool) {
	for _, index := range o.tools.unloaded[ToolReference{Name: tool.Function.Name}] {
		o.tools.isLoaded[index] = true
	}
	delete(o.tools.unloaded, ToolReference{Name: tool.Function.Name})
	tool.IsRedefinition = true
	item.LoadTool(tool)
}

// UnloadDeferredTools lets RestoreTools load each tool once more, after a summary has replaced
// the items that hold the definitions.
func (o *Options) UnloadDeferredTools() {
	o.tools.unloaded, o.tools.isLoaded = map[ToolReference][]int{}, make([]bool, len(o.tools.declared))
	for index, tool := range o.tools.declared {
		if tool.IsDeferred {
			for _, reference := range []ToolReference{{Name: tool.Function.Name}, {Namespace: tool.Namespace}} {
				o.tools.unloaded[reference] = append(o.tools.unloaded[reference], index)
			}
		}
	}
}

func (s *toolSet) isHidden(index int) bool { return s.declared[index].IsDeferred && !s.hasHostedSearch }
