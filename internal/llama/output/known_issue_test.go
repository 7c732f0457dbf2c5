package output

import (
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestCallInModelsOwnFormatIsParsed uses the format of Llama 3.
func TestCallInModelsOwnFormatIsParsed(t *testing.T) {
	parser := NewParser(Format{Parameters: engine.Parameters{Tools: []engine.Tool{{Name: "find"}}}})
	var event engine.Event
	parser.ParseText(`{"name": "find", "parameters": {}}`, &event)
	parser.EndTurn(&event)
	var violations []string
	if len(event.Deltas) == 0 {
		violations = append(violations, "the call arrives as the text "+string(event.Text))
	}
	knownissue.Issue{Violation: `^the call arrives as the text \{"name": "find"`}.CheckViolations(t, violations...)
}
