package llamaserver

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
	"github.com/caldera-inference/tandem/internal/upstream"
)

// separatorID is no token. /tokenize copies the numbers between its texts.
const separatorID = -1

// tagPattern matches tokens that must have been added, because no pre-tokenizer joins a word and a bracket after it.
var tagPattern = regexp.MustCompile(`^[<\[].*\pL.*[>\]]$`)

// tokenizeTexts tokenizes each of texts, in one request.
func (d *driver) tokenizeTexts(ctx context.Context, texts []string, parsesSpecial bool) ([][]uint32, error) {
	content := make([]any, 0, 2*len(texts))
	for _, text := range texts {
		content = append(content, text, separatorID)
	}
	var response struct {
		Tokens []int32 `json:"tokens"`
	}
	if err := d.client.PostJSON(ctx, "/tokenize", map[string]any{"content": content, "parse_special": parsesSpecial}, &response); err != nil {
		return nil, err
	}
	results := make([][]uint32, 0, len(texts))
	tokens := make([]uint32, 0, len(response.Tokens))
	for _, token := range response.Tokens {
		if token == separatorID {
			results, tokens = append(results, slices.Clip(tokens)), tokens[len(tokens):]
		} else {
			tokens = append(tokens, uint32(token))
		}
	}
	if len(results) != len(texts) {
		return nil, fmt.Errorf("%w: /tokenize returned %d parts for %d texts", upstream.ErrUnsupported, len(results), len(texts))
	}
	return results, nil
}

// fetchTexts returns the bytes of each token.
func (d *driver) fetchTexts(ctx context.Context) ([]vocabulary.Token, error) {
	var listing struct {
		Data []struct {
			Metadata struct {
				TokenCount int `json:"n_vocab"`
			} `json:"meta"`
		} `json:"data"`
	}
	if err := d.client.GetJSON(ctx, "/v1/models", &listing); err != nil {
		return nil, err
	}
	if len(listing.Data) == 0 || listing.Data[0].Metadata.TokenCount <= 0 {
		return nil, fmt.Errorf("%w: /v1/models reports no n_vocab", upstream.ErrUnsupported)
	}
	ids := make([]int, listing.Data[0].Metadata.TokenCount)
	for id := range ids {
		ids[id] = id
	}
	var response struct {
		Tokens []struct {
			// Piece is a string, or an array of bytes if those are not UTF-8.
			Piece jsontext.Value `json:"piece"`
		} `json:"tokens"`
	}
	if err := d.client.PostJSON(ctx, "/tokenize", map[string]any{"content": ids, "with_pieces": true}, &response); err != nil {
		return nil, err
	}
	tokens := make([]vocabulary.Token, len(response.Tokens))
	for id, token := range response.Tokens {
		var values []int
		if json.Unmarshal(token.Piece, &tokens[id].Text) != nil && json.Unmarshal(token.Piece, &values) != nil {
			return nil, fmt.Errorf("%w: /tokenize returned the piece %s", upstream.ErrUnsupported, token.Piece)
		}
		for _, value := range values {
			tokens[id].Text += string([]byte{byte(value)})
		}
	}
	return tokens, nil
}

// classifyTokens finds the special tokens, whose attributes the server does not report, by tokenizing their texts.
func (d *driver) classifyTokens(ctx context.Context, tokens []vocabulary.Token) error {
	isSymbol := func(character rune) bool { return unicode.In(character, unicode.P, unicode.S) }
	var ids []uint32
	var texts []string
	for id, token := range tokens {
		if utf8.ValidString(token.Text) && utf8.RuneCountInString(token.Text) > 2 && strings.ContainsFunc(token.Text, isSymbol) {
			ids, texts = append(ids, uint32(id)), append(texts, "\t"+token.Text+"\t")
		}
	}
	plainResults, err := d.tokenizeTexts(ctx, texts, false)
	if err != nil {
		return err
	}
	specialResults, err := d.tokenizeTexts(ctx, texts, true)
	if err != nil {
		return err
	}
	for index, id := range ids {
		token, result := &tokens[id], specialResults[index]
		isInPlain := slices.Contains(plainResults[index], id)
		token.IsControl, token.IsAdded = !isInPlain && slices.Contains(result, id), isInPlain && tagPattern.MatchString(token.Text)
		if token.IsControl || token.IsAdded {
			token.StripsLeft, token.StripsRight = result[0] == id, result[len(result)-1] == id
		}
	}
	return nil
}

// fetchVocabulary returns a vocabulary whose Tokenize knows only a line feed, which a prompt.Renderer probes.
func (d *driver) fetchVocabulary(ctx context.Context, server *properties) (*vocabulary.Vocabulary, error) {
	tokens, err := d.fetchTexts(ctx)
	if err == nil {
		err = d.classifyTokens(ctx, tokens)
	}
	if err != nil {
		return nil, err
	}
	lineFeed, err := d.tokenizeTexts(ctx, []string{"\n"}, false)
	if err != nil {
		return nil, err
	}
	var empty struct {
		Tokens []int `json:"tokens"`
	}
	if err := d.client.PostJSON(ctx, "/tokenize", map[string]any{"content": "", "add_special": true}, &empty); err != nil {
		return nil, err
	}
	findID := func(text string) int {
		return slices.IndexFunc(tokens, func(token vocabulary.Token) bool { return token.Text == text && text != "" })
	}
	result := &vocabulary.Vocabulary{
		Tokens: tokens, BeginID: findID(server.BeginText), EndID: findID(server.EndText),
		Tokenize: func(string) []uint32 { return lineFeed[0] },
	}
	if result.EndID < 0 {
		return nil, fmt.Errorf("%w: the model has no end token %q, so it cannot generate text", upstream.ErrUnsupported, server.EndText)
	}
	tokens[result.EndID].IsEnd = true
	result.NeedsBeginID = len(empty.Tokens) > 0 && empty.Tokens[0] == result.BeginID
	return result, nil
}
