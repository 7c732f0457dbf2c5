package jsonsample

import (
	"fmt"
	"strings"
	"testing"
)

func TestLongLocationsAreRefused(t *testing.T) {
	text := fmt.Sprintf(`{"properties":{%q:{"allOf":[%s{}]}}}`, strings.Repeat("a", 30_000), strings.Repeat(`{"type":5},`, 200))
	if _, err := Compile([]byte(text)); err == nil || len(err.Error()) > 200 {
		t.Errorf("error is %.200v, expected a short refusal", err)
	}
}

func TestPropertyPatternsCountAsSteps(t *testing.T) {
	patterns := make([]string, 100)
	for index := range patterns {
		patterns[index] = fmt.Sprintf(`"^%d[a-z]{8}$":true`, index)
	}
	root, err := compileAnyDraft([]byte(`{"patternProperties":{` + strings.Join(patterns, ",") + `}}`))
	if err != nil {
		t.Fatal(err)
	}
	v := validator{remainingSteps: maxSteps}
	if !v.isValid([]byte(`{"a":1,"b":2}`), constraints{root}) || maxSteps-v.remainingSteps < 2*len(patterns) {
		t.Errorf("the validation took %d steps, expected success and one for each name and pattern", maxSteps-v.remainingSteps)
	}
}
