package llamaserver

import (
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestRecoverTokens(t *testing.T) {
	table := llamatest.NewVocabulary(" \xf0\x9f", "\x99\x82")
	head, tail, end := uint32(len(table.Tokens)-2), uint32(len(table.Tokens)-1), uint32(table.EndID)
	for _, test := range []struct {
		text     string
		count    int
		expected []uint32
	}{
		{" 🙂", 2, []uint32{head, tail}},
		{" 🙂", 3, []uint32{head, 0x99, 0x82}},
		{"🙂", 3, []uint32{0xf0, 0x9f, tail}},
		// The server has replaced invalid bytes, so no spelling has its count.
		{"\ufffda", 2, []uint32{0xef, 0xbf, 0xbd, 'a'}},
		{"\ufffd", 2, []uint32{0xef, 0xbf, 0xbd, end}},
	} {
		if actual, _ := newSpeller(table).recoverTokens(test.text, test.count, test.expected[len(test.expected)-1]); !slices.Equal(actual, test.expected) {
			t.Errorf("%d tokens for %q are %v, expected %v", test.count, test.text, actual, test.expected)
		}
	}
}

func TestWithheldTokensEndInsideACharacter(t *testing.T) {
	table := llamatest.NewVocabulary(" \xf0\x9f", "\xf0\x9f\x99", "\xf0\x9f", "\x9f\x99")
	speller, head := newSpeller(table), uint32(len(table.Tokens)-4)
	// The server would have streamed a space that is a token of its own.
	if actual, isAmbiguous := speller.recoverTokens(" 🙂", 3, 0x82); !slices.Equal(actual, []uint32{head, 0x99, 0x82}) || isAmbiguous {
		t.Errorf("got the tokens %v with isAmbiguous %v, expected only those that start with %d", actual, isAmbiguous, head)
	}
	if _, isAmbiguous := speller.recoverTokens("🙂", 3, 0x82); !isAmbiguous {
		t.Error("a character with two spellings is not ambiguous")
	}
}
