package chat

import (
	"context"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// Speller finds the texts of single tokens, which the servers do not send beside their IDs. It is safe for concurrent use.
type Speller struct {
	// decodeSequences returns the text of each sequence, with control tokens.
	decodeSequences func(ctx context.Context, sequences ...[]uint32) ([]string, error)
	// prefix precedes each sequence when that is decoded, which keeps the space before a word.
	prefix []uint32
	// texts maps a token to its text, which is empty if it starts or ends inside a character.
	texts sync.Map
}

// NewSpeller returns the Speller for the tokenizer of r.
func (r *Renderer) NewSpeller(ctx context.Context, decodeSequences func(context.Context, ...[]uint32) ([]string, error)) (*Speller, error) {
	prefix, err := r.TokenizeText(ctx, "a", false)
	return &Speller{decodeSequences: decodeSequences, prefix: prefix}, err
}

// SpellSequences returns the text of each of sequences, with one request. Its last character may be missing or U+FFFD.
func (s *Speller) SpellSequences(ctx context.Context, sequences ...[]uint32) ([]string, error) {
	prefixed := [][]uint32{s.prefix}
	for _, sequence := range sequences {
		prefixed = append(prefixed, slices.Concat(s.prefix, sequence))
	}
	texts, err := s.decodeSequences(ctx, prefixed...)
	if err != nil {
		return nil, err
	}
	for index := range sequences {
		texts[1+index] = strings.TrimPrefix(texts[1+index], texts[0])
	}
	return texts[1:], nil
}

func omitIncomplete(text string) string {
	if replacement := string(utf8.RuneError); strings.HasPrefix(text, replacement) || strings.HasSuffix(text, replacement) {
		return ""
	}
	return text
}

// spellAlone returns the element of texts for each of tokens.
func (s *Speller) spellAlone(ctx context.Context, tokens []uint32) ([][]byte, error) {
	var missing [][]uint32
	isMissing := map[uint32]bool{}
	for _, token := range tokens {
		if _, isCached := s.texts.Load(token); !isCached && !isMissing[token] {
			missing, isMissing[token] = append(missing, []uint32{token}), true
		}
	}
	if len(missing) > 0 {
		texts, err := s.SpellSequences(ctx, missing...)
		if err != nil {
			return nil, err
		}
		for index, text := range texts {
			s.texts.Store(missing[index][0], []byte(omitIncomplete(text)))
		}
	}
	spellings := make([][]byte, len(tokens))
	for index, token := range tokens {
		text, _ := s.texts.Load(token)
		spellings[index] = text.([]byte)
	}
	return spellings, nil
}

// spellInContext spells each of tokens after getPreceding of its index. As in vLLM's own log probabilities, a
// character of several tokens belongs to the last of them.
func (s *Speller) spellInContext(ctx context.Context, tokens []uint32, getPreceding func(index int) []uint32) ([][]byte, error) {
	spellings, err := s.spellAlone(ctx, tokens)
	if err != nil {
		return nil, err
	}
	// Each pair of sequences has some preceding tokens without and with the token at an element of indexes.
	var indexes []int
	var sequences [][]uint32
	for index, token := range tokens {
		preceding := getPreceding(index)
		for count := 1; len(spellings[index]) == 0 && count <= min(len(preceding), utf8.UTFMax); count++ {
			start := preceding[len(preceding)-count:]
			indexes, sequences = append(indexes, index), append(sequences, start, append(slices.Clip(start), token))
		}
	}
	if len(indexes) == 0 {
		return spellings, nil
	}
	texts, err := s.SpellSequences(ctx, sequences...)
	if err != nil {
		return nil, err
	}
	for pairIndex, index := range indexes {
		if len(spellings[index]) == 0 && omitIncomplete(texts[2*pairIndex]) == "" {
			spellings[index] = []byte(omitIncomplete(texts[2*pairIndex+1]))
		}
	}
	return spellings, nil
}

// SpellTokens implements upstream.Driver.
func (s *Speller) SpellTokens(ctx context.Context, preceding, tokens []uint32) ([][]byte, error) {
	all := slices.Concat(preceding[max(len(preceding)-utf8.UTFMax, 0):], tokens)
	return s.spellInContext(ctx, tokens, func(index int) []uint32 { return all[:len(all)-len(tokens)+index] })
}

// SpellAlternatives returns the bytes that each of tokens would add after preceding.
func (s *Speller) SpellAlternatives(ctx context.Context, preceding, tokens []uint32) ([][]byte, error) {
	return s.spellInContext(ctx, tokens, func(int) []uint32 { return preceding })
}
