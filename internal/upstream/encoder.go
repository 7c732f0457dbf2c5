package upstream

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
)

const (
	// maxSilentTokens is the number of consecutive tokens without output that are saved at once. A parser that withholds
	// more may release more output than one token can carry, so the further ones wait for that output.
	maxSilentTokens = 256
	// tokenCapacity is the output above which earlier tokens take a part. The rest of
	// engine.MaxTextSize is for the deltas' kinds, and for a name or character that cannot be split.
	tokenCapacity = engine.MaxTextSize - 4096
)

// encoder converts the chunks of one turn to token events. Each token gets its own output,
// also in a group, because the node ends the turn at the token that completes a stop string.
type encoder struct {
	// remainingCount tokens may follow those of the returned events.
	remainingCount int
	isFinished     bool
	// silentCount tokens have been returned since the last one with output.
	silentCount int
	pending     group
}

// group joins the chunks that have no events yet.
type group struct {
	// Chunk has no output.
	Chunk
	parts []engine.Delta
	// size is the number of bytes in parts. sizes has for each token those that belong to it and the earlier ones.
	size  int
	sizes []int
}

func (g *group) addChunk(chunk Chunk, spellings [][]byte) {
	parts, sizes := chunk.listParts(), make([]int, len(chunk.Tokens))
	if len(spellings) == len(sizes) {
		sizes = alignParts(parts, spellings)
	}
	for _, size := range sizes {
		g.sizes = append(g.sizes, g.size+size)
	}
	for _, part := range parts {
		g.parts, g.size = append(g.parts, part), g.size+len(part.Text)
	}
	if len(chunk.Tokens) > 0 {
		g.sizes[len(g.sizes)-1] = g.size
	}
	chunk.Text, chunk.Deltas = nil, nil
	g.Append(chunk)
}

// addChunk returns the event that chunk releases, if any, without its ID. No chunk may follow isFinished.
// spellings has the bytes of each of its tokens. Without them, its last token gets its output.
func (e *encoder) addChunk(chunk Chunk, spellings [][]byte) ([]engine.Event, error) {
	pending := &e.pending
	pending.addChunk(chunk, spellings)
	isLast := pending.Finish != engine.FinishNone || len(pending.Tokens) >= e.remainingCount
	silentCount := 0
	if len(pending.parts) == 0 {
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
	event, err := pending.encodeEvent()
	e.remainingCount -= len(pending.Tokens)
	e.isFinished, e.silentCount, e.pending = isLast, silentCount, group{}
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

// HasOutput reports whether c has text or deltas.
func (c *Chunk) HasOutput() bool { return len(c.Text)+len(c.Deltas) > 0 }

// encodeEvent consumes the parts of g.
func (g *group) encodeEvent() (engine.Event, error) {
	events, totalSize := make([]engine.Event, len(g.Tokens)), g.size
	g.sizes[len(events)-1] = totalSize
	for index := len(events) - 1; index > 0; index-- {
		g.sizes[index-1] = max(g.sizes[index-1], g.sizes[index]-tokenCapacity)
	}
	for index, token := range g.Tokens {
		events[index] = engine.Event{Kind: engine.EventToken, Token: token}
		if index < len(g.Logprobs) {
			events[index].Logprobs = g.Logprobs[index]
		}
		g.moveOutput(&events[index], min(g.sizes[index], (index+1)*tokenCapacity)-(totalSize-g.size))
	}
	if g.size > 0 {
		return engine.Event{}, fmt.Errorf("the output of %d tokens exceeds %d bytes each", len(g.Tokens), tokenCapacity)
	}
	events[0].PrefilledTokens = g.PrefilledTokens
	last := events[len(events)-1]
	last.Preceding, last.Finish, last.State = events[:len(events)-1], g.Finish, g.State
	return last, nil
}

// moveOutput moves at most maxSize bytes of the parts to event. It splits no name and no character.
func (g *group) moveOutput(event *engine.Event, maxSize int) {
	for freeSize := engine.MaxTextSize; len(g.parts) > 0; g.parts = g.parts[1:] {
		part := &g.parts[0]
		size := min(len(part.Text), maxSize, freeSize-1)
		for size > 0 && size < len(part.Text) && (part.Kind == engine.DeltaToolName || !utf8.RuneStart(part.Text[size])) {
			size--
		}
		if size > 0 && part.Kind == kindText {
			event.Text = append(event.Text, part.Text[:size]...)
		} else if size > 0 {
			event.Deltas = append(event.Deltas, engine.Delta{Kind: part.Kind, Text: slices.Clip(part.Text[:size])})
		}
		size = max(size, 0)
		part.Text, g.size, maxSize, freeSize = part.Text[size:], g.size-size, maxSize-size, freeSize-size-1
		if len(part.Text) > 0 {
			return
		}
	}
}
