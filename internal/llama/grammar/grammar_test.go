package grammar

import (
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func TestRuneRangeMatchesExactlyItsCodePoints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codePoints := rapid.Int32Range(0, utf8.MaxRune)
		low := codePoints.Draw(t, "low")
		high := codePoints.Draw(t, "high")
		rules := New()
		expression := rules.RuneRange(low, high)
		for _, value := range append(rapid.SliceOf(codePoints).Draw(t, "values"), low-1, low, high, high+1) {
			actual := rules.MatchesEmpty(rules.Consume(expression, string(value)))
			if utf8.ValidRune(value) && actual != (low <= value && value <= high) {
				t.Fatalf("match of %U is %t", value, actual)
			}
		}
		for _, invalid := range []string{"\x80", "\xc0", "\xe0\x80", "\xed\xa0", "\xf4\x90"} {
			if rules.Consume(expression, invalid) != Nothing {
				t.Fatalf("the invalid prefix %q is allowed", invalid)
			}
		}
	})
}

func TestTextUntilEndsAtTheFirstTag(t *testing.T) {
	rules := New()
	expression := rules.TextUntil("<ab", rules.Literal("!"), true)
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`(<|<a|<ab|b|!){0,6}`).Draw(t, "text")
		_, rest, hasTag := strings.Cut(text, "<ab")
		if actual := rules.MatchesEmpty(rules.Consume(expression, text)); actual != (!hasTag || rest == "!") {
			t.Fatalf("match is %t", actual)
		}
	})
}

// A matcher that keeps a stack for each alternative would need 2^200 here.
func TestAmbiguousRecursionStaysSmall(t *testing.T) {
	const depth = 200
	rules := New()
	var value Expression
	value = rules.Lazy(func() Expression {
		opening := rules.Literal("[")
		return rules.Choice(rules.Literal("x"), rules.Sequence(opening, value, rules.Literal("]")), rules.Sequence(opening, value, rules.Literal(")")))
	})
	rest := rules.Consume(value, strings.Repeat("[", depth)+"x"+strings.Repeat("])", depth/2))
	if !rules.MatchesEmpty(rest) || rules.Len() > 10*depth*depth {
		t.Errorf("match is %t with %d expressions", rules.MatchesEmpty(rest), rules.Len())
	}
}
