package upstream

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
)

// maxSilentTokens is the number of consecutive tokens without output that are saved at once. A parser that withholds
// more may release more output than one token can carry, so the further ones wait for that output.
const maxSilentTokens = 256

// encoder converts the chunks of one turn to token events.
type encoder struct {
	// remainingCount tokens may follow those of the returned events.
	remainingCount int
	isFinished     bool
	// silentCount tokens have been returned since the last one with output.
	silentCount int
	// pending joins the chunks that have no events yet.
	pending Chunk
}

// addChunk returns the event that chunk releases, if any, without its ID. No chunk may follow isFinished.
func (e *encoder) addChunk(chunk Chunk) ([]engine.Event, error) {
	pending := &e.pending
	pending.Append(chunk)
	isLast := pending.Finish != engine.FinishNone || len(pending.Tokens) >= e.remainingCount
	silentCount := 0
	if len(pending.Text)+len(pending.Deltas) == 0 {
		silentCount = e.silentCount + len(pending.Tokens)
	}
	switch {
	case len(pending.State) > MaxDriverStateSize:
		return nil, fmt.Errorf("the driver's state of %d bytes exceeds %d", len(pending.State), MaxDriverStateSize)
	case len(pending.Tokens) == 0 && isLast:
		return nil, errors.New("the server ended the turn without a token")
	case len(pending.Tokens) == 0 || (pending.IsHeld || silentCount > maxSilentTokens) && !isLast:
		return nil, nil
	case len(pending.Tokens) > e.remainingCount:
		pending.Tokens, pending.Finish = pending.Tokens[:e.remainingCount], engine.FinishNone
	}
	event, err := encodeChunk(pending)
	e.remainingCount -= len(pending.Tokens)
	e.isFinished, e.silentCount, e.pending = isLast, silentCount, Chunk{}
	return []engine.Event{event}, err
}

// Append adds the tokens and the output of next to c, and adopts its state.
func (c *Chunk) Append(next Chunk) {
	c.Tokens, c.Text = append(c.Tokens, next.Tokens...), append(c.Text, next.Text...)
	c.Logprobs = append(c.Logprobs, next.Logprobs...)
	for _, delta := range next.Deltas {
		if count := len(c.Deltas); count == 0 || c.Deltas[count-1].Kind != delta.Kind || delta.Kind == engine.DeltaToolName {
			c.Deltas = append(c.Deltas, engine.Delta{Kind: delta.Kind})
		}
		last := &c.Deltas[len(c.Deltas)-1]
		last.Text = append(last.Text, delta.Text...)
	}
	if len(next.Tokens) > 0 {
		c.State = next.State
	}
	c.Finish, c.IsHeld = next.Finish, c.IsHeld || next.IsHeld
	c.PrefilledTokens = max(c.PrefilledTokens, next.PrefilledTokens)
}

// encodeChunk consumes the output of chunk, which its first tokens carry.
func encodeChunk(chunk *Chunk) (engine.Event, error) {
	events := make([]engine.Event, len(chunk.Tokens))
	for index, token := range chunk.Tokens {
		events[index] = engine.Event{Kind: engine.EventToken, Token: token}
		if index < len(chunk.Logprobs) {
			events[index].Logprobs = chunk.Logprobs[index]
		}
		moveOutput(chunk, &events[index])
	}
	if len(chunk.Text)+len(chunk.Deltas) > 0 {
		return engine.Event{}, fmt.Errorf("the output of %d tokens exceeds %d bytes each", len(chunk.Tokens), engine.MaxTextSize)
	}
	events[0].PrefilledTokens = chunk.PrefilledTokens
	last := events[len(events)-1]
	last.Preceding, last.Finish, last.State = events[:len(events)-1], chunk.Finish, chunk.State
	return last, nil
}

// moveOutput moves as much of the output of chunk as fits to event, in the order in which clients receive it.
func moveOutput(chunk *Chunk, event *engine.Event) {
	freeSize := engine.MaxTextSize
	cutText := func(text *[]byte) []byte {
		size := min(len(*text), freeSize)
		for size > 0 && size < len(*text) && !utf8.RuneStart((*text)[size]) {
			size--
		}
		part := (*text)[:size:size]
		*text, freeSize = (*text)[size:], freeSize-size
		return part
	}
	for len(chunk.Text)+len(chunk.Deltas) > 0 && freeSize > utf8.UTFMax {
		if len(chunk.Text) > 0 && (len(chunk.Deltas) == 0 || chunk.Deltas[0].Kind != engine.DeltaReasoning) {
			event.Text = cutText(&chunk.Text)
			if len(chunk.Text) > 0 {
				return
			}
			continue
		}
		delta := &chunk.Deltas[0]
		if freeSize--; delta.Kind == engine.DeltaToolName && len(delta.Text) > freeSize {
			return
		}
		event.Deltas = append(event.Deltas, engine.Delta{Kind: delta.Kind, Text: cutText(&delta.Text)})
		if len(delta.Text) > 0 {
			return
		}
		chunk.Deltas = chunk.Deltas[1:]
	}
}
