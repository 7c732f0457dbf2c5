package completion

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestSplitterDividesTokensIntoParts(t *testing.T) {
	newDelta := func(kind engine.DeltaKind, text string) engine.Delta {
		return engine.Delta{Kind: kind, Text: []byte(text)}
	}
	splitter := NewSplitter([]string{"\nEND"})
	var parts []Part
	for _, entry := range []wire.Entry{
		{Deltas: []engine.Delta{newDelta(engine.DeltaReasoning, "Hm")}},
		{},
		{Text: []byte("Wait\n"), Deltas: []engine.Delta{newDelta(engine.DeltaReasoning, ".")}},
		{Deltas: []engine.Delta{newDelta(engine.DeltaToolName, "ls"), newDelta(engine.DeltaToolArguments, "{")}},
		{Deltas: []engine.Delta{newDelta(engine.DeltaToolArguments, "}"), newDelta(engine.DeltaToolName, "ls")}},
	} {
		entry.Kind = wire.EntryToken
		for _, fragment := range splitter.SplitEvent(&entry) {
			parts = AppendFragment(parts, fragment)
			if fragment.PartIndex != len(parts)-1 {
				t.Errorf("PartIndex is %d, expected %d", fragment.PartIndex, len(parts)-1)
			}
		}
	}
	expected := []Part{
		{Kind: KindReasoning, Text: []byte("Hm.")},
		{Kind: KindText, Text: []byte("Wait\n")},
		{Kind: KindToolCall, Name: "ls", Text: []byte("{}")},
		{Kind: KindToolCall, Name: "ls"},
	}
	if difference := cmp.Diff(expected, parts); difference != "" || splitter.ReasoningTokens != 2 {
		t.Errorf("%d reasoning tokens, expected 2; difference %s", splitter.ReasoningTokens, difference)
	}
}

// FuzzStopFilter compares the filter with a search of the whole text. "|"
// separates the tokens and the stop strings.
func FuzzStopFilter(f *testing.F) {
	f.Add("a|a|a|b|c", "aab")
	f.Add("x|ab|cd", "bc|abcd")
	f.Add("x|ab|c|d", "bc|abcd")
	f.Add(" 漢|字||E|N", "字x|END")
	f.Fuzz(func(t *testing.T, tokens, stopList string) {
		stop := strings.FieldsFunc(stopList, func(character rune) bool { return character == '|' })
		filter := newStopFilter(stop)
		var expected, actual string
		for token := range strings.SplitSeq(tokens, "|") {
			expected, actual = expected+token, actual+string(filter.releaseText([]byte(token)))
			if utf8.ValidString(tokens) && utf8.ValidString(stopList) && !utf8.ValidString(actual) {
				t.Fatalf("released text %q ends inside a character", actual)
			}
			end := len(expected)
			for _, text := range stop {
				if index := strings.Index(expected, text); index >= 0 {
					end = min(end, index)
				}
			}
			if end < len(expected) {
				expected = expected[:end]
				break
			}
			withheld := expected[len(actual):]
			if withheld != "" && !slices.ContainsFunc(stop, func(text string) bool { return strings.HasPrefix(text, withheld) }) {
				t.Fatalf("withheld text %q begins no stop string", withheld)
			}
		}
		if actual += string(filter.releaseRemainder()); actual != expected {
			t.Fatalf("text is %q, expected %q", actual, expected)
		}
	})
}

func TestTextDoesNotSplitToolCall(t *testing.T) {
	newToken := func(text string, kind engine.DeltaKind, delta string) wire.Entry {
		return wire.Entry{Kind: wire.EntryToken, Text: []byte(text), Deltas: []engine.Delta{{Kind: kind, Text: []byte(delta)}}}
	}
	splitter := NewSplitter(nil)
	var parts []Part
	for _, entry := range []wire.Entry{
		newToken("", engine.DeltaToolArguments, "no call"),
		newToken("", engine.DeltaToolName, "f"),
		newToken("a", engine.DeltaToolArguments, `{"a":"\"}`),
		newToken("b", engine.DeltaToolArguments, `"`),
		newToken("", engine.DeltaReasoning, "Hm"),
		newToken("", engine.DeltaToolArguments, "}"),
		newToken("c", engine.DeltaToolName, "g"),
		newToken("d", engine.DeltaToolArguments, "{"),
		{Kind: wire.EntryDone},
	} {
		for _, fragment := range splitter.SplitEvent(&entry) {
			parts = AppendFragment(parts, fragment)
		}
		clear(entry.Text) // A fragment is valid only while its entry is.
	}
	expected := []Part{
		{Kind: KindText, Text: []byte("no call")},
		{Kind: KindToolCall, Name: "f", Text: []byte(`{"a":"\"}"}`)},
		{Kind: KindText, Text: []byte("ab")},
		{Kind: KindReasoning, Text: []byte("Hm")},
		{Kind: KindText, Text: []byte("c")},
		{Kind: KindToolCall, Name: "g", Text: []byte("{")},
		{Kind: KindText, Text: []byte("d")},
	}
	if difference := cmp.Diff(expected, parts); difference != "" {
		t.Error(difference)
	}
}
