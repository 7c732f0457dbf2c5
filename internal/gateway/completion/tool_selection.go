package completion

import (
	"cmp"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// toolSelection derives the tools of a turn from those of the request and of its conversation.
type toolSelection struct {
	// known holds every tool that a tool choice may name, and knownIndexes maps each name to its first index.
	known        []Tool
	knownIndexes map[string]int
	// selected holds the tools that the model gets, and selectedIndexes maps each name to its index.
	selected        []Tool
	selectedIndexes map[string]int
	conflictError   *api.Error
}

// selectTools sets the tools of Parameters, those that may be called, and CallForms.
func (p *Plan) selectTools() *api.Error {
	states := newToolStates(p.items)
	loaded := listLastDefinitions(p.items, func(item *Item) []Tool { return item.Tools })
	summarized := listLastDefinitions(p.items, func(item *Item) []Tool { return item.SummarizedTools })
	s := toolSelection{known: slices.Concat(p.tools.declared, summarized), knownIndexes: map[string]int{}, selectedIndexes: map[string]int{}}
	for index, tool := range slices.Backward(s.known) {
		s.knownIndexes[tool.Function.Name] = index
	}
	for _, tool := range slices.Concat(summarized, loaded) {
		if index, isKnown := s.knownIndexes[tool.Function.Name]; isKnown && tool.IsRedefinition {
			s.known[index] = tool
		}
	}
	for index := range p.tools.declared {
		if !p.tools.isHidden(index) {
			s.selectTool(s.known[index])
		}
	}
	for _, tool := range loaded {
		// A template explains how to call tools only if it has one.
		tool.Function.IsInMessages = len(s.selected) > 0
		s.selectTool(tool)
	}
	if len(s.selected) == 0 { // No call could load the other tools.
		for _, tool := range slices.Concat(s.known[:len(p.tools.declared)], p.tools.compacted) {
			s.selectTool(tool)
		}
	}
	if err := p.applyToolChoice(&s); err != nil {
		return err
	}
	for _, tool := range s.selected {
		p.Parameters.Tools = append(p.Parameters.Tools, tool.Function)
	}
	p.CallForms = newCallForms(s.selected)
	return cmp.Or(s.conflictError, p.excludeRemovedTools(&s, states))
}

// applyToolChoice selects the tools that the choice names, even if they are deferred or summarized.
func (p *Plan) applyToolChoice(s *toolSelection) *api.Error {
	parameters := &p.Parameters
	isRequired := parameters.ToolChoice == engine.ToolChoiceRequired
	if isRequired && len(s.selected) == 0 {
		return api.NewFieldError(p.tools.modePath, "requires a tool call, but tools has no function")
	}
	if !p.tools.isRestricted {
		return nil
	}
	hasTool := map[string]bool{} // by the namespaces that the choice names
	for _, entry := range p.tools.allowed {
		switch {
		case entry.Namespace != "":
			hasTool[entry.Namespace] = false
		case s.selectNamedTool(entry.Name):
			parameters.AllowedTools = append(parameters.AllowedTools, entry.Name)
		case !entry.isOptional:
			return api.NewFieldError(entry.path, "must be the name of a function in tools, got %.64q", entry.Name)
		}
	}
	for _, tool := range s.known {
		if _, isAllowed := hasTool[tool.Namespace]; isAllowed {
			s.selectTool(tool)
		}
	}
	for _, tool := range s.selected {
		if _, isAllowed := hasTool[tool.Namespace]; isAllowed {
			hasTool[tool.Namespace] = true
			parameters.AllowedTools = append(parameters.AllowedTools, tool.Function.Name)
		}
	}
	// A search may yet load a namespace, and a summary may have replaced the items that did.
	mayAllowNothing := !isRequired && slices.ContainsFunc(p.items, func(item Item) bool { return item.IsSummary })
	for _, entry := range p.tools.allowed {
		if entry.Namespace == "" || hasTool[entry.Namespace] {
			continue
		}
		if parameters.AllowedTools == nil && !mayAllowNothing {
			return api.NewFieldError(entry.path, "must be the name of a declared or loaded namespace, got %.64q", entry.Namespace)
		}
		p.IgnorePath(entry.path)
	}
	return p.checkAllowedTools("requires a tool call, but allows no function")
}

// excludeRemovedTools keeps the model from calling the tools that the conversation has removed. They stay
// in the prompt, which keeps its cache.
func (p *Plan) excludeRemovedTools(s *toolSelection, states toolStates) *api.Error {
	if p.Parameters.ToolChoice == engine.ToolChoiceNone || !slices.ContainsFunc(s.selected, states.isRemoved) {
		return nil
	}
	names := p.Parameters.AllowedTools
	if names == nil {
		for _, tool := range s.selected {
			names = append(names, tool.Function.Name)
		}
	}
	p.Parameters.AllowedTools = slices.DeleteFunc(names, func(name string) bool { return states.isRemoved(s.selected[s.selectedIndexes[name]]) })
	return p.checkAllowedTools("requires a call of a tool that the conversation has removed")
}

// checkAllowedTools forbids calls if AllowedTools is empty, or refuses with cause a choice that requires one.
func (p *Plan) checkAllowedTools(cause string) *api.Error {
	if len(p.Parameters.AllowedTools) > 0 {
		return nil
	}
	if p.Parameters.ToolChoice == engine.ToolChoiceRequired {
		return api.NewFieldError("tool_choice", "%s", cause)
	}
	p.Parameters.ToolChoice = engine.ToolChoiceNone
	return nil
}

func (s *toolSelection) selectNamedTool(name string) (exists bool) {
	if _, isSelected := s.selectedIndexes[name]; isSelected {
		return true
	}
	index, isKnown := s.knownIndexes[name]
	if isKnown {
		s.selectTool(s.known[index])
	}
	return isKnown
}

func (s *toolSelection) selectTool(tool Tool) {
	name := tool.Function.Name
	index, isSelected := s.selectedIndexes[name]
	if !isSelected {
		s.selectedIndexes[name] = len(s.selected)
		s.selected = append(s.selected, tool)
		return
	}
	switch other := s.selected[index]; {
	case other.Namespace != tool.Namespace:
		s.conflictError = api.NewFieldError("tools", "has two tools that the model would call %.200q, in the namespaces %q and %q", name, other.Namespace, tool.Namespace)
	case other.BuiltInType != tool.BuiltInType:
		s.conflictError = api.NewFieldError("tools", "has the built-in tool %q and another tool that the model would call %q", cmp.Or(other.BuiltInType, tool.BuiltInType), name)
	}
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
