package output

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
)

// gbnfMatcher interprets the subset of GBNF that FormatGBNF writes, as llama.cpp does: with a set of stacks.
type gbnfMatcher struct {
	rules map[string][]string
	// stacks has the remaining symbols of each way to match. Each is empty or starts with a class.
	stacks map[string]bool
}

func newGBNFMatcher(text string) *gbnfMatcher {
	m := &gbnfMatcher{rules: map[string][]string{`""`: {""}}, stacks: map[string]bool{}}
	for line := range strings.Lines(text) {
		name, body, _ := strings.Cut(strings.TrimSpace(line), " ::= ")
		m.rules[name] = strings.Split(body, " | ")
	}
	m.addStack("root")
	return m
}

func (m *gbnfMatcher) addStack(stack string) {
	top, rest, _ := strings.Cut(stack, " ")
	if top == "" || top[0] == '[' {
		m.stacks[stack] = true
		return
	}
	for _, option := range m.rules[top] {
		m.addStack(strings.TrimSpace(option + " " + rest))
	}
}

func isInClass(class string, character rune) bool {
	for rest := class[1 : len(class)-1]; rest != ""; {
		var low, high rune
		low, _, rest, _ = strconv.UnquoteChar(rest, 0)
		if high = low; strings.HasPrefix(rest, "-") {
			high, _, rest, _ = strconv.UnquoteChar(rest[1:], 0)
		}
		if low <= character && character <= high {
			return true
		}
	}
	return false
}

// consumeCharacter returns the matcher for what follows character.
func (m *gbnfMatcher) consumeCharacter(character rune) *gbnfMatcher {
	next := &gbnfMatcher{rules: m.rules, stacks: map[string]bool{}}
	for stack := range m.stacks {
		if top, rest, _ := strings.Cut(stack, " "); top != "" && isInClass(top, character) {
			next.addStack(rest)
		}
	}
	return next
}

// A random walk compares the characters that both allow, and exports the rest again at some of its steps.
func TestGBNFMatchesWhatTheConstraintDoes(t *testing.T) {
	const maxStackCount = 256
	characters := []rune("{}[]\":,\n -.0123456789\\<>/_abcefghiklmnorstuéß߿ࠀ漢字\ud7ff\ue000🙂🦩")
	formats := []Format{
		{Reasoning: ReasoningStarted, Parameters: engine.Parameters{Tools: []engine.Tool{{Name: "find"}}}},
		{Parameters: engine.Parameters{Tools: []engine.Tool{{Name: "find"}, {Name: "fit"}}, ToolChoice: engine.ToolChoiceRequired}},
	}
	for _, schema := range []string{
		`{}`, `{"enum":["é漢🙂","é字🦩"]}`, `{"type":"string","pattern":"^([é-字]*a?)*🙂$"}`,
		`{"type":"string","pattern":"^a+$","minLength":140,"maxLength":400}`, `{"type":"array","items":{"const":1},"minItems":130,"maxItems":131}`,
		`{"type":"number","minimum":-12.5,"maximum":98765.4321}`, `{"type":"integer","minimum":100,"multipleOf":7}`,
		`{"type":"object","properties":{"a":{"$ref":"#"},"b":{"type":"boolean"}},"additionalProperties":false}`,
	} {
		formats = append(formats, Format{Parameters: engine.Parameters{Schema: json.RawMessage(schema)}})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, format := range slices.Repeat(formats, 3) {
		constraint, err := NewConstraint(t.Context(), format)
		var matcher *gbnfMatcher
		for output := ""; len(output) < 420 && err == nil; {
			if matcher == nil || random.IntN(100) == 0 {
				var text string
				text, err = constraint.FormatGBNF(t.Context())
				matcher = newGBNFMatcher(text)
			}
			if matcher.stacks[""] != constraint.AllowsEnd() || len(matcher.stacks) > maxStackCount {
				t.Fatalf("schema %s after %q: %d stacks, and the end is %v", format.Parameters.Schema, output, len(matcher.stacks), matcher.stacks[""])
			}
			var allowed []rune
			for _, character := range characters {
				isAllowed := constraint.AllowsText(string(character))
				if isAllowed != (len(matcher.consumeCharacter(character).stacks) > 0) {
					t.Fatalf("schema %s after %q: only one of both allows %q", format.Parameters.Schema, output, character)
				}
				if isAllowed {
					allowed = append(allowed, character)
				}
			}
			if len(allowed) == 0 {
				break
			}
			next := allowed[random.IntN(len(allowed))]
			if slices.Equal(allowed, []rune(`"a`)) {
				next = 'a' // This reaches maxLength.
			}
			constraint.AddText(string(next))
			matcher, output = matcher.consumeCharacter(next), output+string(next)
		}
		if err != nil {
			t.Fatalf("schema %s: %v", format.Parameters.Schema, err)
		}
	}
}

func TestHugeGBNFIsRefused(t *testing.T) {
	constraint, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Schema: json.RawMessage(`{"type":"integer","multipleOf":1234567}`)}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := constraint.FormatGBNF(t.Context()); !errors.Is(err, engine.ErrInvalidInput) {
		t.Errorf("FormatGBNF returned %v, expected invalid input", err)
	}
}

func TestUnicodeCategoryIsOneClass(t *testing.T) {
	constraint, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Schema: json.RawMessage(`{"type":"string","pattern":"^[\\p{L} ]{1,100}$"}`)}})
	if err != nil {
		t.Fatal(err)
	}
	text, err := constraint.FormatGBNF(t.Context())
	if count := len(newGBNFMatcher(text).consumeCharacter('"').consumeCharacter('漢').stacks); err != nil || count == 0 || count > 10 {
		t.Errorf("the server tracks %d stacks with the error %v, expected 1 to 10", count, err)
	}
}
