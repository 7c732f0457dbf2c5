package schema

import (
	"fmt"
	"regexp"
	regexpsyntax "regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

const (
	maxPatternSize = 4096
	// maxPatternPositions limits countPositions, on which the work for each token depends.
	maxPatternPositions = 20_000
)

// patternToken matches ECMAScript's spelling of RE2's \x{1234}, also as a surrogate pair, any other escape,
// a POSIX class and a bracket.
var patternToken = regexp.MustCompile(`\\u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2})|\\u[0-9a-fA-F]{4}|\\.|\[:\^?[a-z]+:]|[\[\]]`)

// spaceClasses holds the ranges of ECMAScript's classes, whose white space is not only ASCII. Each ends
// with an escape that cannot start a range.
var spaceClasses = map[string]string{
	`\s`: `\v\p{Zs}\x{2028}\x{2029}\x{feff}\s`,
	`\S`: `\x00-\x08\x0e-\x1f!-\x9f\xa1-\x{167f}\x{1681}-\x{1fff}\x{200b}-\x{2027}\x{202a}-\x{202e}` +
		`\x{2030}-\x{205e}\x{2060}-\x{2fff}\x{3001}-\x{fefe}\x{ff00}-\x{10ffff}\d`,
}

type pattern = regexpsyntax.Regexp

// consumeParseSteps reports whether the budget allows to parse the pattern source.
func (c *compiler) consumeParseSteps(source string) bool {
	const stepsPerUnicodeClass = 200
	return c.ConsumeSteps(len(source) + stepsPerUnicodeClass*strings.Count(strings.ToLower(source), `\p`))
}

// translatePattern converts ECMAScript's syntax to that of package regexp.
func translatePattern(source string) string {
	isInClass := false
	return patternToken.ReplaceAllStringFunc(source, func(token string) string {
		switch ranges := spaceClasses[token]; {
		case token == "[" || token == "]":
			isInClass = token == "["
		case ranges != "" && isInClass:
			return ranges
		case ranges != "":
			return "[" + ranges + "]"
		case strings.HasPrefix(token, `\u`) && token != `\u`:
			return fmt.Sprintf(`\x{%x}`, decodeEscape(token))
		}
		return token
	})
}

func decodeEscape(escape string) rune {
	var units []rune
	for digits := range strings.SplitSeq(escape[len(`\u`):], `\u`) {
		unit, _ := strconv.ParseUint(digits, 16, 16) // patternToken has matched four digits.
		units = append(units, rune(unit))
	}
	if len(units) == 2 {
		return utf16.DecodeRune(units[0], units[1])
	}
	return units[0]
}

// parsePattern returns a pattern for whole strings that contain a match of source. Its only
// characters are classes and case-sensitive literals.
func parsePattern(source string) (*pattern, error) {
	if len(source) > maxPatternSize {
		return nil, fmt.Errorf("it exceeds %d bytes", maxPatternSize)
	}
	parsed, err := regexpsyntax.Parse(translatePattern(source), regexpsyntax.Perl)
	if err != nil {
		return nil, err
	}
	if hasInnerAssertion(parsed, true, true) {
		return nil, fmt.Errorf(`it has \b or \B, or ^ or $ between other parts`)
	}
	if countPositions(parsed) > maxPatternPositions {
		return nil, fmt.Errorf("its repetitions expand to more than %d characters", maxPatternPositions)
	}
	return padPattern(padPattern(spellClasses(parsed), regexpsyntax.OpBeginText), regexpsyntax.OpEndText), nil
}

func newPattern(operator regexpsyntax.Op, parts ...*pattern) *pattern {
	return &pattern{Op: operator, Sub: parts}
}

func newClass(ranges ...rune) *pattern { return &pattern{Op: regexpsyntax.OpCharClass, Rune: ranges} }

// spellClasses replaces dots and case-insensitive literals, into which the parser also turns [Yy].
func spellClasses(parsed *pattern) *pattern {
	switch {
	case parsed.Op == regexpsyntax.OpAnyChar:
		return newClass(0, utf8.MaxRune)
	case parsed.Op == regexpsyntax.OpAnyCharNotNL:
		return newClass(0, '\n'-1, '\n'+1, '\r'-1, '\r'+1, '\u2027', '\u202a', utf8.MaxRune)
	case parsed.Op == regexpsyntax.OpLiteral && parsed.Flags&regexpsyntax.FoldCase != 0:
		var classes []*pattern
		for _, character := range parsed.Rune {
			ranges := []rune{character, character}
			for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
				ranges = append(ranges, other, other)
			}
			slices.Sort(ranges)
			classes = append(classes, newClass(ranges...))
		}
		return newPattern(regexpsyntax.OpConcat, classes...)
	}
	for index, part := range parsed.Sub {
		parsed.Sub[index] = spellClasses(part)
	}
	return parsed
}

// padPattern lets any text precede or follow each match of parsed that lacks anchor. It modifies parsed,
// which must have no inner assertion.
func padPattern(parsed *pattern, anchor regexpsyntax.Op) *pattern {
	_, maxCount := getRepeatCounts(parsed)
	if maxCount == 0 || !containsOperator(parsed, anchor) {
		padding := newPattern(regexpsyntax.OpStar, newClass(0, utf8.MaxRune))
		if anchor == regexpsyntax.OpBeginText {
			return newPattern(regexpsyntax.OpConcat, padding, parsed)
		}
		return newPattern(regexpsyntax.OpConcat, parsed, padding)
	}
	if minCount, _ := getRepeatCounts(parsed); minCount == 0 {
		return padPattern(newPattern(regexpsyntax.OpAlternate, parsed.Sub[0], newPattern(regexpsyntax.OpEmptyMatch)), anchor)
	}
	for index, part := range parsed.Sub {
		if parsed.Op == regexpsyntax.OpAlternate || containsOperator(part, anchor) {
			parsed.Sub[index] = padPattern(part, anchor)
		}
	}
	return parsed
}

// countPositions returns the number of characters in parsed once its counted repetitions are expanded.
func countPositions(parsed *pattern) (count int) {
	if len(parsed.Sub) == 0 {
		count, _ = measureLength(parsed)
	}
	for _, part := range parsed.Sub {
		count += countPositions(part)
	}
	minCount, maxCount := getRepeatCounts(parsed)
	if maxCount == grammar.Unbounded {
		maxCount = max(minCount, 1)
	}
	return count * maxCount
}

// hasInnerAssertion reports whether parsed has an assertion that its position does not
// satisfy. isFirst and isLast state that nothing can precede and follow parsed.
func hasInnerAssertion(parsed *pattern, isFirst, isLast bool) bool {
	switch parsed.Op {
	case regexpsyntax.OpBeginText:
		return !isFirst
	case regexpsyntax.OpEndText:
		return !isLast
	case regexpsyntax.OpBeginLine, regexpsyntax.OpEndLine, regexpsyntax.OpWordBoundary, regexpsyntax.OpNoWordBoundary:
		return true
	}
	if _, maxCount := getRepeatCounts(parsed); maxCount > 1 {
		isFirst, isLast = false, false
	}
	isChoice := parsed.Op == regexpsyntax.OpAlternate
	for index, part := range parsed.Sub {
		if hasInnerAssertion(part, isFirst && (isChoice || index == 0), isLast && (isChoice || index == len(parsed.Sub)-1)) {
			return true
		}
	}
	return false
}

func containsOperator(parsed *pattern, operator regexpsyntax.Op) bool {
	return parsed.Op == operator || slices.ContainsFunc(parsed.Sub, func(part *pattern) bool { return containsOperator(part, operator) })
}

// getRepeatCounts returns how often the operands of parsed occur.
func getRepeatCounts(parsed *pattern) (minCount, maxCount int) {
	switch parsed.Op {
	case regexpsyntax.OpStar:
		return 0, grammar.Unbounded
	case regexpsyntax.OpPlus:
		return 1, grammar.Unbounded
	case regexpsyntax.OpQuest:
		return 0, 1
	case regexpsyntax.OpRepeat:
		if parsed.Max < 0 {
			return parsed.Min, grammar.Unbounded
		}
		return parsed.Min, parsed.Max
	default:
		return 1, 1
	}
}

// measureLength returns the number of characters in the shortest and the longest match.
func measureLength(parsed *pattern) (shortest, longest int) {
	switch parsed.Op {
	case regexpsyntax.OpLiteral:
		return len(parsed.Rune), len(parsed.Rune)
	case regexpsyntax.OpCharClass, regexpsyntax.OpAnyChar, regexpsyntax.OpAnyCharNotNL:
		return 1, 1
	}
	for index, part := range parsed.Sub {
		partShortest, partLongest := measureLength(part)
		if parsed.Op == regexpsyntax.OpAlternate && index > 0 {
			shortest = min(shortest, partShortest)
			longest = max(longest, partLongest)
		} else {
			shortest += partShortest
			longest += partLongest
		}
	}
	minCount, maxCount := getRepeatCounts(parsed)
	return shortest * minCount, min(longest*maxCount, grammar.Unbounded)
}

// compilePattern takes a result of parsePattern, or a part of one.
func (s *syntax) compilePattern(parsed *pattern) expression {
	if s.GetError() != nil {
		return grammar.Nothing
	}
	var parts []expression
	for _, part := range parsed.Sub {
		parts = append(parts, s.compilePattern(part))
	}
	switch parsed.Op {
	case regexpsyntax.OpLiteral:
		return s.compileCharacters(parsed.Rune, grammar.Empty)
	case regexpsyntax.OpCharClass:
		return s.compileClass(parsed.Rune...)
	case regexpsyntax.OpAlternate, regexpsyntax.OpNoMatch:
		return s.Choice(parts...)
	default:
		// Concatenations, groups, repetitions, and anchors, which have no parts.
		minCount, maxCount := getRepeatCounts(parsed)
		return s.Repeat(s.Sequence(parts...), minCount, maxCount)
	}
}
