package turn

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

// TestUnspellableSchemaIsRefused uses a vocabulary without the byte 0xf1, as SmolLM2's is.
func TestUnspellableSchemaIsRefused(t *testing.T) {
	table := llamatest.NewVocabulary()
	table.Tokens[0xf1].Text = "a"
	parameters := engine.Parameters{Schema: json.RawMessage("{\"const\":\"\U00040000\"}")}
	turn, err := NewFactory(table, "").NewTurn(t.Context(), parameters, 0, 0, table.Tokenize("Hi"), nil)
	for count := 0; err == nil && !turn.IsFinished() && count < 1000; count++ {
		_, err = turn.DrawToken(t.Context(), make([]float32, len(table.Tokens)))
	}
	if !errors.Is(err, engine.ErrInvalidInput) || !strings.Contains(err.Error(), "vocabulary") {
		t.Errorf("the error is %v, expected an invalid input that names the vocabulary", err)
	}
}
