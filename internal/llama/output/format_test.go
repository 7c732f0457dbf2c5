package output

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

func TestCompilationOfAllToolsHasOneBudget(t *testing.T) {
	tool := engine.Tool{Name: "tool", Parameters: []byte(`{"properties":{"a":{"pattern":"` + strings.Repeat(`\\pL`, 100) + `"}}}`)}
	for toolCount, isAccepted := range map[int]bool{1: true, 100: false} {
		_, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Tools: slices.Repeat([]engine.Tool{tool}, toolCount)}})
		if isAccepted != (err == nil) || (err != nil && !strings.Contains(err.Error(), "too complex")) {
			t.Errorf("%d tools: error is %v, expected acceptance to be %t", toolCount, err, isAccepted)
		}
	}
}

func TestWorkEndsWithItsContext(t *testing.T) {
	format := Format{Parameters: engine.Parameters{Schema: []byte(`{"type":"string"}`)}}
	ctx, cancel := context.WithCancel(t.Context())
	constraint, err := NewConstraint(ctx, format)
	if err != nil {
		t.Fatal(err)
	}
	cancel()
	if _, err := NewConstraint(ctx, format); !errors.Is(err, context.Canceled) {
		t.Errorf("NewConstraint returned %v, expected context.Canceled", err)
	}
	constraint.StartToken(ctx)
	if constraint.AllowsText(`"`) || !errors.Is(constraint.GetError(), context.Canceled) {
		t.Errorf("GetError returned %v, expected context.Canceled and no allowed text", constraint.GetError())
	}
}

func TestIgnoredPatternsCountAsSteps(t *testing.T) {
	property := `{"pattern":"\\b` + strings.Repeat(`\\pL`, 1000) + `","anyOf":[{}` + strings.Repeat(",{}", 100) + `]}`
	tools := []engine.Tool{{Name: "tool", Parameters: []byte(`{"properties":{"a":` + property + `}}`)}}
	if _, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Tools: tools}}); err == nil {
		t.Error("error is nil, expected that the schema is too complex")
	}
}

func TestManyRecursiveToolsAreAccepted(t *testing.T) {
	var tools []engine.Tool
	for index := range 256 {
		name := strings.Repeat("a", 500) + strconv.Itoa(index)
		tools = append(tools, engine.Tool{Name: "tool", Parameters: []byte(`{"properties":{"` + name + `":{"$ref":"#"}}}`)})
	}
	if _, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Tools: tools}}); err != nil {
		t.Error(err)
	}
}
