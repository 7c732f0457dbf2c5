package turn

import (
	"context"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
)

// FormatGBNF returns the grammar with which a server can draw the rest of the turn, or "" if it needs none.
func (t *Turn) FormatGBNF(ctx context.Context) (string, error) {
	if t.isFreeText {
		return "", nil
	}
	return t.constraint.FormatGBNF(ctx)
}

// HasText reports whether token adds anything to a turn's output.
func (f *Factory) HasText(token uint32) bool { return f.visibleTexts[token] != "" }

// AddTokens returns the events for tokens that a server has drawn, without their IDs. With isEnd, the last
// of them ends the turn. If the turn does not allow them, it returns none and stays unchanged.
func (t *Turn) AddTokens(ctx context.Context, tokens []uint32, isEnd bool) (events []*engine.Event, err error) {
	texts := make([]string, len(tokens))
	for index, token := range tokens {
		if !isEnd || index < len(tokens)-1 {
			texts[index] = t.factory.visibleTexts[token]
		}
	}
	t.constraint.StartToken(ctx)
	needsCompleteOutput := isEnd && !slices.Contains(t.stopTokens, tokens[len(tokens)-1])
	if text := strings.Join(texts, ""); !t.isFreeText && !t.constraint.AllowsOutput(text, needsCompleteOutput) {
		return nil, t.constraint.GetError()
	}
	for index, token := range tokens {
		event, err := t.addText(token, texts[index], isEnd && index == len(tokens)-1)
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}
