package output

import (
	"encoding/json"
	"errors"
	"fmt"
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
		`{"properties":{"a":{"const":1},"ab":{"const":2},"b":{"const":3}},"required":["b"],"additionalProperties":{"type":"null"}}`,
		`{"type":"string","pattern":"^(ab?|c)+$","minLength":3,"maxLength":40}`,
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

// The server gets a superset of a grammar with too many states, and a new one after each token that it must not draw.
func TestGBNFOfManyStatesIsExactForTheNextToken(t *testing.T) {
	var properties, members []string
	for index := range 300 {
		properties = append(properties, fmt.Sprintf(`"p%d":{"type":"null"}`, index))
		members = append(members, fmt.Sprintf(`"p%d":null`, 299-index))
	}
	for _, test := range []struct{ schema, prefix, invalid, valid string }{
		{`{"properties":{` + strings.Join(properties, ",") + `},"required":["p0"]}`, "{" + members[0], "}", "," + strings.Join(members[270:], ",") + "}"},
		{`{"properties":{` + strings.Join(properties, ",") + `}}`, `{"p1":nul`, `l,"p1"`, `l,"p10":null,"p0":null}`},
		{`{"type":"string","pattern":"@","maxLength":50000}`, `"a`, `bc"`, strings.Repeat("b", 2000) + `@c"`},
		{`{"type":"string","format":"email"}`, `"a`, `b..`, `b.c@example.org"`},
	} {
		constraint, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Schema: json.RawMessage(test.schema)}})
		if err != nil {
			t.Fatal(err)
		}
		constraint.AddText(test.prefix)
		text, err := constraint.FormatGBNF(t.Context())
		if err != nil || len(text) > 200_000 {
			t.Fatalf("%.60s: the grammar has %d bytes with the error %v", test.schema, len(text), err)
		}
		for rest, expected := range map[string]bool{test.invalid: false, test.valid: true} {
			matcher := newGBNFMatcher(text)
			for _, character := range rest {
				matcher = matcher.consumeCharacter(character)
			}
			if (len(matcher.stacks) > 0) != expected || matcher.stacks[""] != expected || constraint.AllowsText(rest) != expected {
				t.Errorf("%.60s: %.60s leaves %d stacks, expected acceptance to be %t", test.schema, rest, len(matcher.stacks), expected)
			}
		}
	}
}

func TestLargeEnumOfNumbersHasAGBNF(t *testing.T) {
	var values []string
	for index := range 5000 {
		values = append(values, fmt.Sprintf("%d.5", index))
	}
	constraint, err := NewConstraint(t.Context(), Format{Parameters: engine.Parameters{Schema: json.RawMessage(`{"enum":[` + strings.Join(values, ",") + `]}`)}})
	if err == nil {
		_, err = constraint.FormatGBNF(t.Context())
	}
	if err != nil {
		t.Error(err)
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
