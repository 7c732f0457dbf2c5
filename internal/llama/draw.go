package llama

import (
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// maxDrawWait is how long a step waits for its draws. A sequence with a slower one, as under
// a complex schema, joins a later step.
const maxDrawWait = 20 * time.Millisecond

// drawResult is the result of turn.Turn.DrawToken. Both event and err are nil after the turn's end.
type drawResult struct {
	sequence *sequence
	event    *engine.Event
	err      error
}

// startDraw adds the next token of open to s.draws, in the background, and then closes done.
func (s *scheduler) startDraw(open *sequence, logits []float32) (done chan struct{}) {
	done, logits = make(chan struct{}), slices.Clone(logits)
	go func() {
		defer close(done)
		var event *engine.Event
		current, err := open.getTurn()
		if err == nil && !current.IsFinished() {
			event, err = current.DrawToken(open.ctx, logits)
		}
		s.draws.Push(drawResult{open, event, err})
	}()
	return done
}

func waitForDraws(draws []chan struct{}) {
	timeout := time.After(maxDrawWait)
	for _, done := range draws {
		select {
		case <-done:
		case <-timeout:
			return
		}
	}
}

// applyDraws releases the tokens that have been drawn, as far as their limits allow.
func (s *scheduler) applyDraws() {
	for _, result := range s.draws.PopAll(nil) {
		switch open := result.sequence; {
		case s.slots[open.slot] != open:
		case result.err != nil:
			s.closeSequence(open, result.err)
		default:
			open.nextToken = result.event
			s.releaseToken(open)
		}
	}
}
