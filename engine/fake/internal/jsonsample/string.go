package jsonsample

import (
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// typicalLength is long enough that a random word is not the name of a command.
const typicalLength = 10

// formatPatterns describes some values of each format. Hosts are in reserved ranges.
var formatPatterns = map[string]string{
	"date":                  `202\d-0[1-9]-1\d`,
	"time":                  `1\d:[0-5]\d:[0-5]\dZ`,
	"date-time":             `202\d-0[1-9]-1\dT1\d:[0-5]\d:[0-5]\dZ`,
	"duration":              `P[1-9]\dD`,
	"period":                `202\d-01-01T00:00:00Z/P[1-9]D`,
	"email":                 `[a-z]{6}@example\.com`,
	"hostname":              `[a-z]{6}\.example`,
	"ipv4":                  `192\.0\.2\.1\d\d`,
	"ipv6":                  `2001:db8::[1-9]\d\d`,
	"uri":                   `https://[a-z]{6}\.example/`,
	"iri":                   `https://[a-z]{6}\.example/`,
	"uuid":                  `[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}`,
	"json-pointer":          `/[a-z]{6}`,
	"relative-json-pointer": `\d/[a-z]{6}`,
	"semver":                `\d\.\d\.\d`,
}

var (
	lookaround    = regexp.MustCompile(`\(\?<?[=!](?:\\.|\[(?:\\.|[^\]\\])*\]|\([^()]*\)|[^()\\])*\)`)
	unicodeEscape = regexp.MustCompile(`\\u(?:([[:xdigit:]]{4})|\{([[:xdigit:]]+)\})`)
)

// compilePattern approximates an ECMAScript expression. It drops lookarounds, and
// ignores the whole expression if it has other syntax that Go lacks.
func compilePattern(pattern string) (jsonschema.Regexp, error) {
	expression, err := regexp.Compile(unicodeEscape.ReplaceAllString(lookaround.ReplaceAllString(pattern, ""), `\x{$1$2}`))
	if err != nil {
		return regexp.MustCompile(""), nil
	}
	return expression, nil
}

func buildString(random *rand.Rand, schemas constraints, attempt int) []byte {
	minLength, maxLength := 0, maxTextSize
	var patterns []string
	isUnconstrained := true
	for _, s := range schemas {
		minLength, maxLength = narrowRange(minLength, maxLength, s.MinLength, s.MaxLength)
		if s.Format != nil && formatPatterns[s.Format.Name] != "" {
			patterns = append(patterns, formatPatterns[s.Format.Name])
		}
		if s.Pattern != nil && s.Pattern.String() != "" {
			patterns = append(patterns, s.Pattern.String())
		}
		isUnconstrained = isUnconstrained && s.Not == nil
	}
	if minLength > maxLength {
		return nil
	}
	length := min(max(typicalLength, minLength), maxLength)
	if len(patterns) > 0 {
		return buildMatch(random, patterns[attempt%len(patterns)], minLength, length)
	}
	text := encodeJSON(generateWord(random, length))
	if isUnconstrained && length >= typicalLength {
		text[length] = Wildcard
	}
	return text
}

func generateWord(random *rand.Rand, length int) string {
	alphabets := [...][]byte{[]byte("bdfghjklmnprstvz"), []byte("aeio")}
	word := make([]byte, length)
	for index := range word {
		word[index] = pickElement(random, alphabets[index%2])
	}
	return string(word)
}

// buildMatch returns a string that matches pattern, with about targetLength characters.
func buildMatch(random *rand.Rand, pattern string, minLength, targetLength int) []byte {
	expression, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil
	}
	builder := matchBuilder{random: random}
	builder.appendMatch(expression)
	builder = matchBuilder{random: random, spareLength: targetLength - len(builder.text)}
	builder.appendMatch(expression)
	// A pattern without a final anchor permits a suffix.
	return encodeJSON(string(builder.text) + strings.Repeat("a", max(minLength-len(builder.text), 0)))
}

type matchBuilder struct {
	random *rand.Rand
	text   []rune
	// spareLength is the number of characters that optional repetitions may add.
	spareLength int
}

func (b *matchBuilder) appendMatch(expression *syntax.Regexp) {
	switch expression.Op {
	case syntax.OpLiteral:
		b.text = append(b.text, expression.Rune...)
	case syntax.OpCharClass:
		b.appendCharacter(expression.Rune)
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		b.appendCharacter([]rune{'a', 'z'})
	case syntax.OpAlternate:
		b.appendMatch(pickElement(b.random, expression.Sub))
	case syntax.OpStar:
		b.appendRepetitions(expression.Sub[0], 0, -1)
	case syntax.OpPlus:
		b.appendRepetitions(expression.Sub[0], 1, -1)
	case syntax.OpQuest:
		b.appendRepetitions(expression.Sub[0], 0, b.random.IntN(2))
	case syntax.OpRepeat:
		b.appendRepetitions(expression.Sub[0], expression.Min, expression.Max)
	default:
		for _, part := range expression.Sub {
			b.appendMatch(part)
		}
	}
}

// appendRepetitions treats a maxCount of -1 as no limit.
func (b *matchBuilder) appendRepetitions(expression *syntax.Regexp, minCount, maxCount int) {
	for count := 0; count < minCount && len(b.text) <= maxTextSize; count++ {
		b.appendMatch(expression)
	}
	for count := minCount; count != maxCount && b.spareLength > 0; count++ {
		start, spareLength := len(b.text), b.spareLength
		b.appendMatch(expression)
		b.spareLength = spareLength - max(len(b.text)-start, 1)
		if b.spareLength < 0 {
			b.text = b.text[:start]
		}
	}
}

// appendCharacter draws from ranges, which has pairs of bounds. It prefers letters
// and digits to other printable ASCII characters, and those to the rest.
func (b *matchBuilder) appendCharacter(ranges []rune) {
	for _, preferred := range [][2]rune{{'a', 'z'}, {'A', 'Z'}, {'0', '9'}, {' ', '~'}} {
		var candidates []rune
		for index := 0; index < len(ranges); index += 2 {
			for character := max(ranges[index], preferred[0]); character <= min(ranges[index+1], preferred[1]); character++ {
				candidates = append(candidates, character)
			}
		}
		if len(candidates) > 0 {
			b.text = append(b.text, pickElement(b.random, candidates))
			return
		}
	}
	if len(ranges) > 0 {
		b.text = append(b.text, ranges[0])
	}
}
