package vllm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

// excludedLogprob is the server's value for a token that a grammar excludes.
const excludedLogprob = -9999

// candidate is a token with its log probability. A stream has either its ID, or a Name of the form token_id:ID.
type candidate struct {
	ID    uint32      `json:"token_id"`
	Name  string      `json:"token"`
	Value float32     `json:"logprob"`
	Top   []candidate `json:"top_logprobs"`
}

// speller caches the texts of single tokens, which the server does not send beside their IDs.
type speller struct {
	client *upstream.Client
	model  string
	// prefix precedes each token when that is decoded, which keeps the space before a word.
	prefix []uint32
	// texts maps a token to its bytes. A part of a character is U+FFFD.
	texts sync.Map
}

func newSpeller(ctx context.Context, client *upstream.Client, renderer *chat.Renderer, model string) (*speller, error) {
	prefix, err := renderer.TokenizeText(ctx, "a", false)
	return &speller{client: client, model: model, prefix: prefix}, err
}

// fetchTexts adds tokens to the cache, with one request.
func (s *speller) fetchTexts(ctx context.Context, tokens []uint32) error {
	if len(tokens) == 0 {
		return nil
	}
	sequences := [][]uint32{s.prefix}
	for _, token := range tokens {
		sequences = append(sequences, append(slices.Clip(s.prefix), token))
	}
	texts, err := decodeSequences(ctx, s.client, s.model, false, sequences...)
	if err != nil {
		return err
	}
	for index, token := range tokens {
		s.texts.Store(token, []byte(strings.TrimPrefix(texts[1+index], texts[0])))
	}
	return nil
}

// convertLogprobs returns the upstream.Chunk.Logprobs of choice, with at most topCount of the likeliest tokens.
func (s *speller) convertLogprobs(ctx context.Context, choice *chat.Choice, topCount int) ([][]engine.Logprob, error) {
	var logprobs struct {
		Content []candidate `json:"content"`
	}
	if err := json.Unmarshal(choice.Logprobs, &logprobs); err != nil || len(logprobs.Content) != len(choice.Tokens) {
		return nil, fmt.Errorf("the server sent the log probabilities %.200s for %d tokens", choice.Logprobs, len(choice.Tokens))
	}
	rows := make([][]engine.Logprob, len(choice.Tokens))
	for index, generated := range logprobs.Content {
		top := slices.DeleteFunc(generated.Top, func(c candidate) bool { return c.Value <= excludedLogprob })
		slices.SortStableFunc(top, func(a, b candidate) int { return cmp.Compare(b.Value, a.Value) })
		rows[index] = []engine.Logprob{{Token: choice.Tokens[index], Value: generated.Value}}
		for _, c := range top[:min(len(top), topCount)] {
			if c.Name != "" {
				if _, err := fmt.Sscanf(c.Name, "token_id:%d", &c.ID); err != nil {
					return nil, fmt.Errorf("the server named a token %q, expected its ID", c.Name)
				}
			}
			rows[index] = append(rows[index], engine.Logprob{Token: c.ID, Value: c.Value})
		}
		if err := s.addTexts(ctx, rows[index]); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (s *speller) addTexts(ctx context.Context, row []engine.Logprob) error {
	var missing []uint32
	for _, logprob := range row {
		if _, isCached := s.texts.Load(logprob.Token); !isCached {
			missing = append(missing, logprob.Token)
		}
	}
	err := s.fetchTexts(ctx, missing)
	for index := range row {
		text, _ := s.texts.Load(row[index].Token)
		row[index].Bytes, _ = text.([]byte)
	}
	return err
}
