package prompt

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// Two noncharacters escape a client's text while it passes through the template.
const (
	// separator follows each character that could start a special token.
	separator = "\ufdd0"
	// escapePrefix introduces the client's own uses of these two.
	escapePrefix = "\ufdd1"
)

// maxRunSize limits a run of one class of characters in a call of Tokenize. Some of
// llama.cpp's pre-tokenizers use std::regex, which recurses for every character.
const maxRunSize = 2048

var (
	noncharacterEscapes = []string{separator, escapePrefix + "0", escapePrefix, escapePrefix + "1"}
	// noncharacterEscaper is the inverse of unescaper for a text whose special tokens are intended.
	noncharacterEscaper = strings.NewReplacer(noncharacterEscapes...)
	unescaper           = strings.NewReplacer(separator, "", escapePrefix+"0", separator, escapePrefix+"1", escapePrefix)
)

// tokenizer lets only a template's own text become special tokens: control tokens,
// and added tokens that look like tags, such as <tool_response>.
type tokenizer struct {
	vocabulary *vocabulary.Vocabulary
	// specialTokens is indexed by the first byte. The longest token comes first.
	specialTokens [256][]uint32
	escaper       *strings.Replacer
	maxTokenSize  int
	// chunkPrefix absorbs the space that a SentencePiece vocabulary adds in each call of
	// Tokenize. It is a line feed for such a vocabulary, and otherwise empty.
	chunkPrefix       string
	chunkPrefixTokens []uint32
}

// segment is a special token and the unescaped text up to the next one.
type segment struct {
	// token is -1 in the first segment.
	token int
	text  string
	// generated, if set, are tokens that follow text.
	generated []uint32
}

func newTokenizer(tokens *vocabulary.Vocabulary) *tokenizer {
	t := &tokenizer{vocabulary: tokens}
	replacements := slices.Clone(noncharacterEscapes)
	for id, token := range tokens.Tokens {
		t.maxTokenSize = max(t.maxTokenSize, len(token.Text))
		first, size := utf8.DecodeRuneInString(token.Text)
		isSpecial := token.IsControl || token.IsAdded && (first == '<' || first == '[')
		if !isSpecial || size == len(token.Text) {
			continue
		}
		t.specialTokens[token.Text[0]] = append(t.specialTokens[token.Text[0]], uint32(id))
		if !slices.Contains(replacements, string(first)) {
			replacements = append(replacements, string(first), string(first)+separator)
		}
	}
	for _, ids := range t.specialTokens {
		slices.SortStableFunc(ids, func(a, b uint32) int { return cmp.Compare(len(tokens.Tokens[b].Text), len(tokens.Tokens[a].Text)) })
	}
	t.escaper = strings.NewReplacer(replacements...)
	if ids := tokens.Tokenize("\n"); tokens.Decode(ids) == " \n" {
		t.chunkPrefix = "\n"
		t.chunkPrefixTokens = ids
	}
	return t
}

// escapeText returns a form of text in which no special token starts, whatever follows.
func (t *tokenizer) escapeText(text string) string {
	return t.escaper.Replace(strings.ToValidUTF8(text, string(utf8.RuneError)))
}

// matchSpecialToken returns the special token that text starts with, or -1.
func (t *tokenizer) matchSpecialToken(text string) int {
	for _, id := range t.specialTokens[text[0]] {
		if strings.HasPrefix(text, t.vocabulary.Tokens[id].Text) {
			return int(id)
		}
	}
	return -1
}

// splitSegments splits a template's output at its special tokens.
func (t *tokenizer) splitSegments(rendered string) []segment {
	segments := []segment{{token: -1}}
	for index := 0; index < len(rendered); {
		id := t.matchSpecialToken(rendered[index:])
		if id < 0 {
			index++
			continue
		}
		token := t.vocabulary.Tokens[id]
		text := rendered[:index]
		rendered = rendered[index+len(token.Text):]
		index = 0
		if token.StripsLeft {
			text = strings.TrimRightFunc(text, unicode.IsSpace)
		}
		if token.StripsRight {
			rendered = strings.TrimLeftFunc(rendered, unicode.IsSpace)
		}
		segments[len(segments)-1].text = unescaper.Replace(text)
		segments = append(segments, segment{token: id})
	}
	segments[len(segments)-1].text = unescaper.Replace(rendered)
	return segments
}

func (t *tokenizer) getMinTokenCount(segments []segment) int {
	count := len(segments) - 1
	for _, segment := range segments {
		count += len(segment.text)/t.maxTokenSize + len(segment.generated)
	}
	return count
}

// BatchTokenizer applies vocabulary.Vocabulary.Tokenize to each of texts.
type BatchTokenizer func(texts []string) ([][]uint32, error)

func (t *tokenizer) tokenizeEach(texts []string) (results [][]uint32, _ error) {
	for _, text := range texts {
		results = append(results, t.vocabulary.Tokenize(text))
	}
	return results, nil
}

// tokenizeSegments normally calls tokenize once. No text becomes a special token.
func (t *tokenizer) tokenizeSegments(segments []segment, tokenize BatchTokenizer) (tokens []uint32, _ error) {
	var chunks []string
	chunkCounts := make([]int, len(segments))
	for index, segment := range segments {
		prefix := ""
		for text := strings.ToValidUTF8(segment.text, string(utf8.RuneError)); text != ""; prefix = t.chunkPrefix {
			size := t.getChunkSize(text)
			chunks, text = append(chunks, prefix+text[:size]), text[size:]
			chunkCounts[index]++
		}
	}
	results, err := tokenize(chunks)
	if err != nil {
		return nil, err
	}
	for index, segment := range segments {
		if segment.token >= 0 {
			tokens = append(tokens, uint32(segment.token))
		}
		for offset, result := range results[:chunkCounts[index]] {
			if offset > 0 {
				if result, err = t.removeChunkPrefix(chunks[offset], result, tokenize); err != nil {
					return nil, err
				}
			}
			tokens = append(tokens, result...)
		}
		chunks, results = chunks[chunkCounts[index]:], results[chunkCounts[index]:]
		tokens = append(tokens, segment.generated...)
	}
	return tokens, nil
}

// removeChunkPrefix takes the tokens of a chunk that starts with chunkPrefix, and returns those of its rest.
func (t *tokenizer) removeChunkPrefix(chunk string, tokens []uint32, tokenize BatchTokenizer) ([]uint32, error) {
	prefixCount := min(len(t.chunkPrefixTokens), len(tokens))
	if slices.Equal(tokens[:prefixCount], t.chunkPrefixTokens) {
		return tokens[prefixCount:], nil
	}
	results, err := tokenize([]string{chunk[len(t.chunkPrefix):]}) // chunkPrefix has merged with the rest.
	return slices.Concat(results...), err
}

// getChunkSize returns how much of text to pass to Tokenize. A chunk ends inside an
// added special token, which Tokenize would match, and after maxRunSize.
func (t *tokenizer) getChunkSize(text string) int {
	var runStart int
	var runClass [3]bool
	for index, character := range text {
		if id := t.matchSpecialToken(text[index:]); id >= 0 && t.vocabulary.Tokens[id].IsAdded {
			return index + utf8.RuneLen(character)
		}
		class := [3]bool{unicode.IsLetter(character), unicode.IsNumber(character), unicode.IsSpace(character)}
		if class != runClass {
			runStart = index
			runClass = class
		}
		if index-runStart >= maxRunSize {
			return index
		}
	}
	return len(text)
}
