package sessionlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestStopStringsCoverReasoningOnlyWithTags(t *testing.T) {
	tokens := [][2]string{{"", ""}, {"a", ""}, {"bc", ""}, {"", ""}, {"defghijklmnopqrs", ""}, {"t", ""}, {"", ""}, {"", "u"}, {"v", "w"}, {"", "x"}}
	const endTag = "\n</think>\n\n"
	textsByTags := map[wire.ReasoningTags][]string{
		wire.TagsNone: {"", "", "", "", "", "", "", "u", "w", "x"},
		wire.TagsEnd:  {"", "a", "bc", "", "defghijklmnopqrs", "t", "", endTag + "u", "v" + endTag + "w", "x"},
		wire.TagsBoth: {"", "<think>\na", "bc", "", "defghijklmnopqrs", "t", "", endTag + "u", "<think>\nv" + endTag + "w", "x"},
	}
	allTexts := strings.Join(slices.Concat(textsByTags[wire.TagsNone], textsByTags[wire.TagsBoth]), "")
	for tags, texts := range textsByTags {
		for start := range len(allTexts) {
			for end := start + 1; end <= min(start+20, len(allTexts)); end++ {
				stop, l := allTexts[start:end], New(16)
				l.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: len(tokens), Stop: []string{stop}, ReasoningTags: tags}})
				for index, token := range tokens {
					l.AppendEntry(&wire.Entry{Kind: wire.EntryToken, Text: []byte(token[1]), Deltas: []engine.Delta{{Kind: engine.DeltaReasoning, Text: []byte(token[0])}}})
					expected := strings.Contains(strings.Join(texts[:index+1], ""), stop)
					if l.HasStopString() != expected {
						t.Fatalf("HasStopString is %t for %q at token %d with tags %d", !expected, stop, index, tags)
					}
					if expected {
						break
					}
				}
			}
		}
	}
}
