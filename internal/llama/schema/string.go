package schema

import (
	"fmt"
	"regexp"
	regexpsyntax "regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

const (
	maxPatternSize = 4096
	// maxPatternPositions limits countPositions, on which the work for each token depends.
	maxPatternPositions = 20_000

	datePattern = `[12]\d{3}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)|` +
		`([12]\d(0[48]|[2468][048]|[13579][26])|2000)-02-29`
	timePattern  = `([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,6})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)`
	hostPattern  = `([a-z0-9]([a-z0-9-]{0,38}[a-z0-9])?\.){1,4}[a-z]{2,12}`
	octetPattern = `(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)`
)

var formatPatterns = map[string]string{
	"date":      datePattern,
	"time":      timePattern,
	"date-time": "(" + datePattern + ")T" + timePattern,
	"duration":  `P(\d{1,4}[YMWD]|(\d{1,4}D)?T(\d{1,4}H(\d{1,2}M)?|\d{1,4}M(\d{1,2}S)?|\d{1,6}S))`,
	"hostname":  hostPattern,
	"email":     `[\w+-]{1,20}(\.[\w+-]{1,20}){0,2}@` + hostPattern,
	"uri":       `[a-z]{2,12}://` + hostPattern + `(:\d{1,4})?(/[\w./?&=+~-]*)?`,
	"ipv4":      octetPattern + `(\.` + octetPattern + `){3}`,
	"ipv6":      `[0-9a-f]{1,4}(:[0-9a-f]{1,4}){7}`,
	"uuid":      `[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`,
}

// unicodeEscape matches ECMAScript's spelling of RE2's \x{1234}, also as a surrogate pair. It matches an
// escaped backslash too, which starts no escape.
var unicodeEscape = regexp.MustCompile(`\\u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2})|\\u[0-9a-fA-F]{4}|\\\\`)

type pattern = regexpsyntax.Regexp

func (c *compiler) compileString(schema object) expression {
	minLength := c.getCount(schema, "minLength", 0)
	maxLength := c.getCount(schema, "maxLength", grammar.Unbounded)
	if source := getKeyword[string](c, schema, "pattern"); source != "" && c.consumeParseSteps(source) {
		parsed, err := parsePattern(source, minLength, maxLength)
		if err == nil {
			return c.quoted(c.compilePattern(parsed))
		}
		c.reportUnenforceable(fmt.Sprintf("the pattern %.80q: %v", source, err))
	}
	// A format is an annotation, so it yields to the lengths.
	if source, isKnown := formatPatterns[getKeyword[string](c, schema, "format")]; isKnown {
		parsed, err := parsePattern("^(?:"+source+")$", minLength, maxLength)
		if err == nil {
			return c.quoted(c.compilePattern(parsed))
		}
	}
	return c.quoted(c.Repeat(c.character, minLength, maxLength))
}

// consumeParseSteps reports whether the budget allows to parse the pattern source.
func (c *compiler) consumeParseSteps(source string) bool {
	const stepsPerUnicodeClass = 200
	return c.ConsumeSteps(len(source) + stepsPerUnicodeClass*strings.Count(strings.ToLower(source), `\p`))
}

// translatePattern converts ECMAScript's syntax to that of package regexp.
func translatePattern(source string) string {
	return unicodeEscape.ReplaceAllStringFunc(source, func(escape string) string {
		if escape == `\\` {
			return escape
		}
		var units []rune
		for digits := range strings.SplitSeq(escape[len(`\u`):], `\u`) {
			unit, _ := strconv.ParseUint(digits, 16, 16) // unicodeEscape has matched four digits.
			units = append(units, rune(unit))
		}
		if len(units) == 2 {
			units[0] = utf16.DecodeRune(units[0], units[1])
		}
		return fmt.Sprintf(`\x{%x}`, units[0])
	})
}

// parsePattern returns a pattern for whole strings that contain a match of source
// and have a permitted length.
func parsePattern(source string, minLength, maxLength int) (*pattern, error) {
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
	parts := []*pattern{parsed}
	if parsed.Op == regexpsyntax.OpConcat {
		parts = parsed.Sub
	}
	// Text may surround a match that has no anchors, as far as the lengths can be kept.
	before := getPadding(parsed, regexpsyntax.OpBeginText)
	after := getPadding(parsed, regexpsyntax.OpEndText)
	for _, candidate := range [][]*pattern{slices.Concat(before, parts, after), slices.Concat(parts, after), parts} {
		whole := &pattern{Op: regexpsyntax.OpConcat, Sub: candidate}
		isLimited := limitLength(whole, minLength, maxLength)
		if isLimited {
			return whole, nil
		}
	}
	return nil, fmt.Errorf("it must itself keep the length within minLength %d and maxLength %d", minLength, maxLength)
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

func getPadding(parsed *pattern, anchor regexpsyntax.Op) []*pattern {
	if containsOperator(parsed, anchor) {
		return nil
	}
	return []*pattern{{Op: regexpsyntax.OpStar, Sub: []*pattern{{Op: regexpsyntax.OpAnyChar}}}}
}

func containsOperator(parsed *pattern, operator regexpsyntax.Op) bool {
	return parsed.Op == operator || slices.ContainsFunc(parsed.Sub, func(part *pattern) bool { return containsOperator(part, operator) })
}

// limitLength narrows one repeated character of the concatenation whole, if it has
// to, and reports whether all matches then have a permitted length.
func limitLength(whole *pattern, minLength, maxLength int) bool {
	shortest, longest := measureLength(whole)
	if minLength <= shortest && longest <= maxLength {
		return true
	}
	for index, part := range whole.Sub {
		minCount, maxCount := getRepeatCounts(part)
		if minCount == maxCount {
			continue
		}
		itemShortest, itemLongest := measureLength(part.Sub[0])
		restShortest, restLongest := measureLength(&pattern{Op: regexpsyntax.OpConcat, Sub: slices.Delete(slices.Clone(whole.Sub), index, index+1)})
		minCount = max(minCount, minLength-restShortest)
		maxCount = min(maxCount, grammar.SubtractCount(maxLength, restLongest))
		if itemShortest == 1 && itemLongest == 1 && minCount <= maxCount {
			whole.Sub[index] = &pattern{Op: regexpsyntax.OpRepeat, Sub: part.Sub, Min: minCount, Max: maxCount}
			return true
		}
	}
	return false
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
		for _, value := range parsed.Rune {
			parts = append(parts, s.characterRange(value, value))
		}
		return s.Sequence(parts...)
	case regexpsyntax.OpCharClass:
		for bounds := range slices.Chunk(parsed.Rune, 2) {
			if parsed.Rune[len(parsed.Rune)-1] == utf8.MaxRune {
				parts = append(parts, s.rangeWithoutSpaces(bounds[0], bounds[1]))
			} else {
				parts = append(parts, s.characterRange(bounds[0], bounds[1]))
			}
		}
		return s.Choice(parts...)
	case regexpsyntax.OpAnyChar:
		return s.character
	case regexpsyntax.OpAnyCharNotNL:
		return s.rangeWithoutSpaces(' ', utf8.MaxRune)
	case regexpsyntax.OpAlternate, regexpsyntax.OpNoMatch:
		return s.Choice(parts...)
	default:
		// Concatenations, groups, repetitions, and anchors, which have no parts.
		minCount, maxCount := getRepeatCounts(parsed)
		return s.Repeat(s.Sequence(parts...), minCount, maxCount)
	}
}

// rangeWithoutSpaces is characterRange for a negated class. It omits the characters that
// are white space or line breaks in ECMAScript, but not in package regexp.
func (s *syntax) rangeWithoutSpaces(low, high rune) expression {
	var options []expression
	for _, space := range "\v\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000\ufeff" {
		if low <= space && space <= high {
			options = append(options, s.characterRange(low, space-1))
			low = space + 1
		}
	}
	return s.Choice(append(options, s.characterRange(low, high))...)
}
