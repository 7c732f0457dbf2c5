package prompt

import (
	"math"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestOnlyTheFirstChunkGetsASpacePrefix(t *testing.T) {
	tokens := llamatest.NewVocabulary()
	tokenize := tokens.Tokenize
	tokens.Tokenize = func(text string) []uint32 { return tokenize(" " + text) }
	for _, text := range []string{"a<think>b", strings.Repeat("a", 2*maxRunSize+1)} {
		ids, err := NewRenderer(tokens, "", math.MaxInt).Render(engine.Input{Text: text})
		if actual := tokens.Decode(ids); err != nil || actual != " "+text {
			t.Errorf("%.20q became %.20q with %d spaces, expected only a leading one", text, actual, strings.Count(actual, " "))
		}
	}
}
