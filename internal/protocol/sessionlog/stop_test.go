package sessionlog

import (
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestStopStringsCoverTextButNotReasoning(t *testing.T) {
	texts := []string{"", "a", "bc", "", "defghijklmnopqrs", "t", "", "u", "vw"}
	reasoning := []engine.Delta{{Kind: engine.DeltaReasoning, Text: []byte("xy")}}
	allTexts := strings.Join(texts, "") + "xy"
	for start := range len(allTexts) {
		for end := start + 1; end <= len(allTexts); end++ {
			stop, l := allTexts[start:end], New(16)
			l.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: len(texts), Stop: []string{stop}}})
			for index, text := range texts {
				l.AppendEntry(&wire.Entry{Kind: wire.EntryToken, Text: []byte(text), Deltas: reasoning})
				expected := strings.Contains(strings.Join(texts[:index+1], ""), stop)
				if l.HasStopString() != expected {
					t.Fatalf("HasStopString is %t for %q at token %d", !expected, stop, index)
				}
				if expected {
					break
				}
			}
		}
	}
}
