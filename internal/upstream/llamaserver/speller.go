package llamaserver

import (
	"strings"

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

// recoverTokens returns count tokens that spell text and end with last. If the model's bytes were invalid,
// text has U+FFFD in their place, and the result is the shortest spelling of that instead.
func (s *speller) recoverTokens(text string, count int, last uint32) []uint32 {
	if count <= 1 {
		return []uint32{last}
	}
	token := s.vocabulary.Tokens[last]
	if token.IsControl || token.IsEnd {
		return append(s.spellText(text, count-1), last)
	}
	if prefix, isSuffix := strings.CutSuffix(text, token.Text); isSuffix {
		return append(s.spellText(prefix, count-1), last)
	}
	return s.spellText(text, count)
}

// spellText returns count tokens for text if it can, and otherwise as few as it can.
func (s *speller) spellText(text string, count int) []uint32 {
	// sizes[end][n] is the size of the last of n tokens that spell text[:end].
	sizes := make([]map[int]int, len(text)+1)
	sizes[0] = map[int]int{0: 0}
	for end := 1; end <= len(text); end++ {
		sizes[end] = map[int]int{}
		for size := 1; size <= min(end, s.maxSize); size++ {
			if _, isToken := s.ids[text[end-size:end]]; isToken {
				for previousCount := range sizes[end-size] {
					sizes[end][previousCount+1] = size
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
		start := end - sizes[end][count]
		tokens[count-1], end = s.ids[text[start:end]], start
	}
	return tokens
}
