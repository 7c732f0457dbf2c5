package turn

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

// TestUnspellableSchemaIsRefused uses a vocabulary without the byte 0xf1, as SmolLM2's is.
func TestUnspellableSchemaIsRefused(t *testing.T) {
	table := llamatest.NewVocabulary()
	table.Tokens[0xf1].Text = "a"
	parameters := engine.Parameters{Schema: json.RawMessage("{\"const\":\"\U00040000\"}")}
	turn, err := NewFactory(table, "").NewTurn(t.Context(), parameters, 0, 0, table.Tokenize("Hi"), nil)
	var violations []string
	if err == nil {
		for count := 0; err == nil && !turn.IsFinished() && count < 1000; count++ {
			_, err = turn.DrawToken(t.Context(), make([]float32, len(table.Tokens)))
		}
		if err != nil {
			violations = append(violations, err.Error())
		}
	} else if !strings.Contains(err.Error(), "vocabulary") {
		t.Fatal(err)
	}
	knownissue.Issue{Violation: "^no token of the model's vocabulary continues the JSON schema$"}.CheckViolations(t, violations...)
}
