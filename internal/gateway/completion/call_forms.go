package completion

import "strings"

// CallForms tells how to present a model's calls to the client. It is saved with stored responses.
type CallForms struct {
	// Namespaces lists the namespaces of the tools.
	Namespaces []string `json:"namespaces,omitempty"`
	// AmbiguousNames maps a qualified name to its namespace if it starts with another namespace
	// and a dot.
	AmbiguousNames map[string]string `json:"ambiguous_names,omitempty"`
	// ToolTypes and BuiltInTypes hold the Tool.Type and the Tool.BuiltInType that are not empty, by qualified name.
	ToolTypes    map[string]ToolType `json:"tool_types,omitempty"`
	BuiltInTypes map[string]ToolType `json:"built_in_types,omitempty"`
}

func newCallForms(tools []Tool) CallForms {
	forms := CallForms{AmbiguousNames: map[string]string{}, ToolTypes: map[string]ToolType{}, BuiltInTypes: map[string]ToolType{}}
	isNamespace := map[string]bool{}
	for _, tool := range tools {
		if tool.Type != ToolFunction {
			forms.ToolTypes[tool.Function.Name] = tool.Type
		}
		if tool.BuiltInType != "" {
			forms.BuiltInTypes[tool.Function.Name] = tool.BuiltInType
		}
		if tool.Namespace != "" && !isNamespace[tool.Namespace] {
			isNamespace[tool.Namespace] = true
			forms.Namespaces = append(forms.Namespaces, tool.Namespace)
		}
	}
	for _, tool := range tools {
		name := tool.Function.Name
		for length := range min(len(name), maxNamespaceSize+1) {
			if name[length] == '.' && length != len(tool.Namespace) && isNamespace[name[:length]] {
				forms.AmbiguousNames[name] = tool.Namespace
			}
		}
	}
	return forms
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
