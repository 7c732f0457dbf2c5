package completion

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// toolSet holds the tools that a request declares, from which SelectTools derives those of the model.
type toolSet struct {
	declared []Tool
	// isLoaded reports for each declared tool whether LoadDeferredTool has loaded it.
	isLoaded []bool
	// indexes maps the name of each declared tool to its index.
	indexes map[string]int
	// allowsNamespaces reports that the tool choice names a namespace.
	allowsNamespaces bool
	// summarized holds the tools of the items that a summary has replaced. They stay callable if the
	// tool choice names them.
	summarized []Tool
	// compacted holds the tools of the items that this request's own compaction has replaced. They
	// stay callable if no other tool remains.
	compacted []Tool
	// hasSummary reports that the conversation may have loaded tools which no item holds.
	hasSummary bool
	// selected maps each name in Parameters.Tools to its namespace, and conflictError refuses
	// tools of two namespaces that have one such name.
	selected      map[string]string
	conflictError *api.Error
	// omittedNames lists the tools that the server would have to run or to define, and
	// omissionError is the refusal of the first.
	omittedNames  []string
	omissionError *api.Error
	// hasHostedSearch reports that the server is to search the deferred tools. The model
	// gets all of them instead.
	hasHostedSearch bool
	// isIncomplete reports that items are missing which may load further tools. pendingChecks then
	// holds the checks of the tool choice.
	isIncomplete  bool
	pendingChecks []func() *api.Error
}

// CallForms tells how to present a model's calls to the client. It is saved with stored responses.
type CallForms struct {
	// Namespaces lists the namespaces of the tools.
	Namespaces []string `json:"namespaces,omitempty"`
	// AmbiguousNames maps a qualified name to its namespace if it starts with another namespace
	// and a dot.
	AmbiguousNames map[string]string `json:"ambiguous_names,omitempty"`
	// ToolTypes holds the type of each tool that is not a function, by its qualified name.
	ToolTypes map[string]ToolType `json:"tool_types,omitempty"`
}

// SplitToolName is the inverse of QualifyToolName.
func (f *CallForms) SplitToolName(qualifiedName string) (namespace, name string) {
	if namespace, isAmbiguous := f.AmbiguousNames[qualifiedName]; isAmbiguous {
		return namespace, strings.TrimPrefix(qualifiedName, QualifyToolName(namespace, ""))
	}
	for _, namespace := range f.Namespaces {
		name, isMember := strings.CutPrefix(qualifiedName, QualifyToolName(namespace, ""))
		if isMember {
			return namespace, name
		}
	}
	return "", qualifiedName
}

// DeclareTools sets the tools of the request, before its conversation is read.
func (o *Options) DeclareTools(tools []Tool) {
	o.tools.declared = tools
	o.tools.isLoaded = make([]bool, len(tools))
	o.tools.indexes = make(map[string]int, len(tools))
	for index := range tools {
		o.tools.indexes[tools[index].Function.Name] = index
	}
}

// RedefineTool replaces the declared tool with the name of tool, if there is one.
func (o *Options) RedefineTool(tool Tool) {
	if index, isDeclared := o.tools.indexes[tool.Function.Name]; isDeclared {
		o.tools.declared[index].Function = tool.Function
	}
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

// checkOmittedTools refuses a request that has only omitted tools. Agents send one to run
// such a tool, and take any answer for its result.
func (o *Options) checkOmittedTools() *api.Error {
	if len(o.Parameters.Tools) > 0 || o.Parameters.ToolChoice == engine.ToolChoiceNone {
		return nil
	}
	return o.tools.omissionError
}

// describeOmittedTools returns the note that tells the model which tools it lacks, if any.
func (s *toolSet) describeOmittedTools() string {
	if len(s.omittedNames) == 0 {
		return ""
	}
	return "[These tools are not available, so do not claim to have used them: " + strings.Join(s.omittedNames, ", ") + ".]"
}

// LoadDeferredTool loads the deferred tool called name into item. It reports false for any
// other tool, and for one that it has loaded before: short references must not multiply a
// long definition.
func (o *Options) LoadDeferredTool(item *Item, name string) bool {
	index, isDeclared := o.tools.indexes[name]
	if !isDeclared || !o.tools.isHidden(index) || o.tools.isLoaded[index] {
		return false
	}
	o.tools.isLoaded[index] = true
	item.LoadTool(o.tools.declared[index])
	return true
}

// UnloadDeferredTools lets LoadDeferredTool load each tool once more, after a summary has replaced
// the items that hold the definitions.
func (o *Options) UnloadDeferredTools() { clear(o.tools.isLoaded) }

func (s *toolSet) isHidden(index int) bool { return s.declared[index].IsDeferred && !s.hasHostedSearch }

// LoadTool makes tool callable from the item on. Its definition becomes a part of the item's
// text, so the prompt before the item, and its cache, stay as they are.
func (i *Item) LoadTool(tool Tool) {
	i.Tools = append(i.Tools, tool)
	i.Texts = append(i.Texts, "You can now also call this function: "+string(jsonbody.Append(nil, tool.Function))+"\n")
}

// SelectTools sets Parameters.Tools and CallForms to the declared tools that are not
// deferred, followed by those that items load.
func (o *Options) SelectTools(items []Item) {
	o.Parameters.Tools = nil
	o.CallForms = CallForms{ToolTypes: map[string]ToolType{}, AmbiguousNames: map[string]string{}}
	o.tools.selected = make(map[string]string, len(o.tools.declared))
	for index, tool := range o.tools.declared {
		if !o.tools.isHidden(index) {
			o.selectTool(tool)
		}
	}
	o.tools.summarized = listLastDefinitions(items, func(item *Item) []Tool { return item.SummarizedTools })
	o.tools.hasSummary = slices.ContainsFunc(items, func(item Item) bool { return item.IsSummary })
	for _, tool := range listLastDefinitions(items, func(item *Item) []Tool { return item.Tools }) {
		// A template explains how to call tools only if it has one.
		tool.Function.IsInMessages = len(o.Parameters.Tools) > 0
		o.selectTool(tool)
	}
	isAllowed := make(map[string]bool, len(o.Parameters.AllowedTools))
	for _, name := range o.Parameters.AllowedTools {
		o.selectNamedTool(name)
		isAllowed[name] = true
	}
	for _, tool := range o.tools.summarized {
		if isAllowed[tool.Function.Name] {
			o.selectTool(tool)
		}
	}
	if len(o.Parameters.Tools) == 0 {
		// No call could load the deferred tools.
		for _, tool := range slices.Concat(o.tools.declared, o.tools.compacted) {
			o.selectTool(tool)
		}
	}
	o.recordAmbiguousNames()
}

// listLastDefinitions returns the last definition of each tool that getTools finds in items, in the order of their first ones.
func listLastDefinitions(items []Item, getTools func(*Item) []Tool) (tools []Tool) {
	indexes := map[[2]string]int{}
	for index := range items {
		for _, tool := range getTools(&items[index]) {
			key := [2]string{tool.Namespace, tool.Function.Name}
			if toolIndex, isLoaded := indexes[key]; isLoaded {
				tools[toolIndex] = tool
				continue
			}
			indexes[key] = len(tools)
			tools = append(tools, tool)
		}
	}
	return tools
}

func (o *Options) recordAmbiguousNames() {
	isNamespace := map[string]bool{}
	for _, namespace := range o.CallForms.Namespaces {
		isNamespace[namespace] = true
	}
	for name, namespace := range o.tools.selected {
		for length := range min(len(name), maxNamespaceSize+1) {
			if name[length] == '.' && length != len(namespace) && isNamespace[name[:length]] {
				o.CallForms.AmbiguousNames[name] = namespace
			}
		}
	}
}

// selectNamedTool makes the tool called name callable even if it is deferred.
func (o *Options) selectNamedTool(name string) (exists bool) {
	if index, isDeclared := o.tools.indexes[name]; isDeclared {
		o.selectTool(o.tools.declared[index])
	}
	_, exists = o.tools.selected[name]
	return exists
}

func (o *Options) selectTool(tool Tool) {
	name, forms := tool.Function.Name, &o.CallForms
	if namespace, isSelected := o.tools.selected[name]; isSelected {
		if namespace != tool.Namespace {
			o.tools.conflictError = api.NewFieldError("tools", "has two tools that the model would call %.200q, in the namespaces %q and %q", name, namespace, tool.Namespace)
		}
		return
	}
	o.tools.selected[name] = tool.Namespace
	o.Parameters.Tools = append(o.Parameters.Tools, tool.Function)
	if tool.Type != ToolFunction {
		forms.ToolTypes[name] = tool.Type
	}
	isLastNamespace := len(forms.Namespaces) > 0 && forms.Namespaces[len(forms.Namespaces)-1] == tool.Namespace
	if tool.Namespace != "" && !isLastNamespace {
		forms.Namespaces = append(forms.Namespaces, tool.Namespace)
	}
}
