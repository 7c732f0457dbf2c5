package schema

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

const (
	firstSurrogate, lastSurrogate = 0xd800, 0xdfff
	firstSupplementary            = 0x10000
	// escapedCharacters[index] has the escape of escapeLetters[index].
	escapedCharacters, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`
	// escapedPunctuation is the printable ASCII that common encoders escape.
	escapedPunctuation = `"\/<>&'`
)

// escapeDigit is a hexadecimal digit of an escape, after prefix. It adds bitCount bits of the code point to firstValue.
type escapeDigit struct {
	prefix               string
	firstValue, bitCount int
}

var (
	basicDigits     = []escapeDigit{{"", 0, 4}, {"", 0, 4}, {"", 0, 4}, {"", 0, 4}}
	surrogateDigits = []escapeDigit{{"", 0xd, 0}, {"", 8, 2}, {"", 0, 4}, {"", 0, 4}, {`\u`, 0xd, 0}, {"", 0xc, 2}, {"", 0, 4}, {"", 0, 4}}
)

// compileCharacters matches text inside a string, and then rest.
func (s *syntax) compileCharacters(text []rune, rest expression) expression {
	for _, character := range slices.Backward(text) {
		rest = s.Sequence(s.compileClass(character, character), rest)
	}
	return rest
}

// compileClass matches one character inside a string, also as an escape. ranges has the first
// and the last code point of each range, in ascending order.
func (s *syntax) compileClass(ranges ...rune) expression {
	if !s.ConsumeSteps(len(ranges)) {
		return grammar.Nothing
	}
	var key []byte
	for _, bound := range ranges {
		key = binary.AppendUvarint(key, uint64(bound))
	}
	return compileCached(s.classes, string(key), func() expression {
		options := []expression{s.compileEscapes(ranges)}
		for bounds := range slices.Chunk(slices.Concat(clipRanges(ranges, ' ', '"'-1), clipRanges(ranges, '"'+1, '\\'-1), clipRanges(ranges, '\\'+1, utf8.MaxRune)), 2) {
			options = append(options, s.RuneRange(bounds[0], bounds[1]))
		}
		return s.Choice(options...)
	})
}

// clipRanges returns the part of ranges from low to high.
func clipRanges(ranges []rune, low, high rune) (clipped []rune) {
	start, _ := slices.BinarySearch(ranges, low)
	for index := start &^ 1; index < len(ranges) && ranges[index] <= high; index += 2 {
		clipped = append(clipped, max(ranges[index], low), min(ranges[index+1], high))
	}
	return clipped
}

// compileEscapes returns Nothing if no encoder escapes a character of ranges.
func (s *syntax) compileEscapes(ranges []rune) expression {
	contains := func(character rune) bool { return clipRanges(ranges, character, character) != nil }
	if len(ranges) == 0 || ranges[0] >= ' ' && ranges[len(ranges)-1] <= '~' && !strings.ContainsFunc(escapedPunctuation, contains) {
		return grammar.Nothing
	}
	basicRanges := slices.Concat(clipRanges(ranges, 0, firstSurrogate-1), clipRanges(ranges, lastSurrogate+1, firstSupplementary-1))
	codes := s.Choice(s.compileEscapeDigits(basicRanges, 0, basicDigits), s.compileEscapeDigits(ranges, firstSupplementary, surrogateDigits))
	options := []expression{s.Sequence(s.Literal("u"), codes)}
	for index, character := range escapedCharacters {
		if contains(character) {
			options = append(options, s.Literal(escapeLetters[index:index+1]))
		}
	}
	return s.Sequence(s.Literal(`\`), s.Choice(options...))
}

// compileEscapeDigits matches the last digits of the escapes for ranges, after those that select the code points from start on.
func (s *syntax) compileEscapeDigits(ranges []rune, start rune, digits []escapeDigit) expression {
	size := rune(1)
	for _, digit := range digits {
		size <<= digit.bitCount
	}
	if ranges = clipRanges(ranges, start, start+size-1); ranges == nil || !s.ConsumeSteps(1) {
		return grammar.Nothing
	}
	if len(digits) == 0 {
		return grammar.Empty
	}
	isFull := ranges[1]-ranges[0] == size-1
	rests := make([]expression, 1<<digits[0].bitCount)
	for index := range rests {
		if rests[index] = rests[0]; index == 0 || !isFull {
			rests[index] = s.compileEscapeDigits(ranges, start+rune(index)*(size>>digits[0].bitCount), digits[1:])
		}
	}
	return s.Sequence(s.Literal(digits[0].prefix), s.branchOnDigit(digits[0].firstValue, rests))
}
