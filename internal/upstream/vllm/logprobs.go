package vllm

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/caldera-inference/tandem/engine"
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

// convertLogprobs returns the upstream.Chunk.Logprobs of choice, with at most topCount of the likeliest tokens.
// output has the turn's tokens, up to the end of choice.
func convertLogprobs(ctx context.Context, speller *chat.Speller, output []uint32, choice *chat.Choice, topCount int) ([][]engine.Logprob, error) {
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
		if err := addSpellings(ctx, speller, output[:len(output)-len(rows)+index], rows[index]); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func addSpellings(ctx context.Context, speller *chat.Speller, preceding []uint32, row []engine.Logprob) error {
	tokens := make([]uint32, len(row))
	for index, logprob := range row {
		tokens[index] = logprob.Token
	}
	spellings, err := speller.SpellAlternatives(ctx, preceding, tokens)
	for index, spelling := range spellings {
		row[index].Bytes = spelling
	}
	return err
}
