package llamaserver

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// speller recovers the tokens that end inside a character. The server streams only their text and number,
// together with the next token that ends outside one.
type speller struct {
	vocabulary *vocabulary.Vocabulary
	ids        map[string]uint32
	maxSize    int
}

func newSpeller(tokens *vocabulary.Vocabulary) *speller {
	s := &speller{vocabulary: tokens, ids: make(map[string]uint32, len(tokens.Tokens))}
	for id, token := range tokens.Tokens {
		if !token.IsControl && !token.IsEnd {
			s.ids[token.Text], s.maxSize = uint32(id), max(s.maxSize, len(token.Text))
		}
	}
	return s
}

// recoverTokens returns count tokens that spell text and end with last, and reports whether others do too. If the
// model's bytes were invalid, text has U+FFFD in their place, and the result is the shortest spelling of that instead.
func (s *speller) recoverTokens(text string, count int, last uint32) (tokens []uint32, isAmbiguous bool) {
	if count <= 1 {
		return []uint32{last}, false
	}
	token := s.vocabulary.Tokens[last]
	prefix, isSuffix := strings.CutSuffix(text, token.Text)
	anyEnd := func(int) bool { return true }
	switch {
	case token.IsControl || token.IsEnd:
		tokens, _ = s.spellText(text, count-1, anyEnd)
	case !isSuffix:
		tokens, _ = s.spellText(text, count, anyEnd)
		return tokens, false
	default:
		isInsideCharacter := func(end int) bool { return end < len(text) && !utf8.RuneStart(text[end]) }
		if tokens, isAmbiguous = s.spellText(prefix, count-1, isInsideCharacter); len(tokens) != count-1 {
			tokens, _ = s.spellText(prefix, count-1, anyEnd)
			isAmbiguous = false
		}
	}
	return append(tokens, last), isAmbiguous
}

// spellText returns count tokens for text if it can, and otherwise as few as it can. Each ends at an offset that mayEnd accepts.
func (s *speller) spellText(text string, count int, mayEnd func(end int) bool) (_ []uint32, isAmbiguous bool) {
	// sizes[end][n] has the possible sizes of the last of n tokens that spell text[:end].
	sizes := make([]map[int][]int, len(text)+1)
	sizes[0] = map[int][]int{0: nil}
	for end := 1; end <= len(text); end++ {
		sizes[end] = map[int][]int{}
		for size := 1; size <= min(end, s.maxSize) && mayEnd(end); size++ {
			if _, isToken := s.ids[text[end-size:end]]; isToken {
				for previousCount := range sizes[end-size] {
					sizes[end][previousCount+1] = append(sizes[end][previousCount+1], size)
				}
			}
		}
	}
	if _, isPossible := sizes[len(text)][count]; !isPossible {
		count = 0
		for other := range sizes[len(text)] {
			if count == 0 || other < count {
				count = other
			}
		}
	}
	tokens := make([]uint32, count)
	for end := len(text); count > 0; count-- {
		start := end - slices.Max(sizes[end][count])
		isAmbiguous = isAmbiguous || len(sizes[end][count]) > 1
		tokens[count-1], end = s.ids[text[start:end]], start
	}
	return tokens, isAmbiguous
}
