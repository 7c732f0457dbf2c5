package upstream

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
)

// encoder converts the chunks of one turn to token events.
type encoder struct {
	// remainingCount tokens may follow those of the returned events.
	remainingCount int
	isFinished     bool
	// pending joins the chunks that have no events yet.
	pending Chunk
}

// addChunk returns the events that chunk releases, without their ID.
func (e *encoder) addChunk(chunk Chunk) ([]engine.Event, error) {
	if e.isFinished {
		return nil, nil
	}
	pending := &e.pending
	pending.Append(chunk)
	isLast := pending.Finish != engine.FinishNone || len(pending.Tokens) >= e.remainingCount
	switch {
	case len(pending.State) > MaxDriverStateSize:
		return nil, fmt.Errorf("the driver's state of %d bytes exceeds %d", len(pending.State), MaxDriverStateSize)
	case len(pending.Tokens) == 0 && isLast:
		return nil, errors.New("the server ended the turn without a token")
	case len(pending.Tokens) == 0 || pending.IsHeld && !isLast:
		return nil, nil
	case len(pending.Tokens) > e.remainingCount:
		pending.Tokens, pending.Finish = pending.Tokens[:e.remainingCount], engine.FinishNone
	}
	events, err := encodeChunk(pending, isLast)
	e.remainingCount -= len(events)
	e.isFinished, e.pending = isLast, Chunk{}
	return events, err
}

// Append adds the tokens and the output of next to c, and adopts its state.
func (c *Chunk) Append(next Chunk) {
	c.Tokens, c.Text = append(c.Tokens, next.Tokens...), append(c.Text, next.Text...)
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

// encodeChunk consumes the output of chunk. isLast reports that the turn ends with it.
func encodeChunk(chunk *Chunk, isLast bool) ([]engine.Event, error) {
	events := make([]engine.Event, len(chunk.Tokens))
	for index, token := range chunk.Tokens {
		event, rest := &events[index], chunk.Tokens[index+1:]
		*event = engine.Event{Kind: engine.EventToken, Token: token}
		moveOutput(chunk, event)
		state := checkpoint{finish: chunk.Finish, remainingCount: len(rest), driverState: chunk.State}
		switch hasOutput := len(chunk.Text)+len(chunk.Deltas) > 0; {
		case hasOutput && len(rest) == 0:
			return nil, fmt.Errorf("the output of %d tokens exceeds %d bytes each", len(chunk.Tokens), engine.MaxTextSize)
		case !hasOutput && len(rest) <= MaxChunkTokens:
			state.tokens = rest
		case !hasOutput && isLast:
			state.continuation = continuationCounted
		default:
			state.continuation = continuationLost
		}
		event.State = state.encode()
	}
	events[0].PrefilledTokens, events[len(events)-1].Finish = chunk.PrefilledTokens, chunk.Finish
	return events, nil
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
