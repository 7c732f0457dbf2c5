package chat

import (
	"context"
	"fmt"
	"testing"
)

func TestSplitCharacterBelongsToItsLastToken(t *testing.T) {
	pieces := []string{"a", " \xe2", "\x82", "\xac", "\xe6\x97", "\xa5\xe4", "\xb8\xad"}
	speller := &Speller{prefix: []uint32{0}, decodeSequences: func(_ context.Context, sequences ...[]uint32) (texts []string, _ error) {
		for _, sequence := range sequences {
			text := ""
			for _, token := range sequence {
				text += pieces[token]
			}
			texts = append(texts, string([]rune(text)))
		}
		return texts, nil
	}}
	spellings, err := speller.SpellTokens(t.Context(), []uint32{0, 1}, []uint32{2, 3, 4, 5, 6, 0})
	if actual, expected := fmt.Sprintf("%q", spellings), `["" " €" "" "" "日中" "a"]`; err != nil || actual != expected {
		t.Errorf("got %s and %v, expected %s", actual, err, expected)
	}
}
