package completion

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
)

// selectFunctions takes the namespace and the name of each function.
func selectFunctions(functions ...[2]string) (*Plan, *api.Error) {
	var tools []Tool
	for _, function := range functions {
		tools = append(tools, Tool{Namespace: function[0], Function: engine.Tool{Name: QualifyToolName(function[0], function[1])}})
	}
	options := &Options{}
	options.DeclareTools(tools)
	return options.Validate(nil, api.Model{})
}

func TestToolNamesWithDotsKeepTheirNamespace(t *testing.T) {
	functions := [][2]string{{"", "files.read"}, {"files", "write"}, {"files.local", "list"}, {"files", "local.copy"}}
	for range 2 {
		plan, _ := selectFunctions(functions...)
		for _, expected := range functions {
			if namespace, name := plan.CallForms.SplitToolName(QualifyToolName(expected[0], expected[1])); [2]string{namespace, name} != expected {
				t.Errorf("the call has namespace %q and name %q, expected %q", namespace, name, expected)
			}
		}
		slices.Reverse(functions)
	}
}

func TestToolsWithOneQualifiedNameAreRefused(t *testing.T) {
	if _, err := selectFunctions([2]string{"", "files.read"}, [2]string{"files", "read"}); err == nil || err.Param != "tools" {
		t.Errorf("the error is %v, expected a refusal of tools", err)
	}
	if _, err := selectFunctions([2]string{"files", "read"}, [2]string{"files", "read"}); err != nil {
		t.Errorf("a repeated tool is refused: %v", err)
	}
}
