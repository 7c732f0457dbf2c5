package prompt

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestOnlyTheFirstChunkGetsASpacePrefix(t *testing.T) {
	tokens := llamatest.NewVocabulary()
	tokenize := tokens.Tokenize
	tokens.Tokenize = func(text string) []uint32 { return tokenize(" " + text) }
	for _, text := range []string{"a<think>b", strings.Repeat("a", 2*maxRunSize+1)} {
		actual := tokens.Decode(newTokenizer(tokens).appendText(nil, text))
		if actual != " "+text {
			t.Errorf("%.20q became %.20q with %d spaces, expected only a leading one", text, actual, strings.Count(actual, " "))
		}
	}
}
