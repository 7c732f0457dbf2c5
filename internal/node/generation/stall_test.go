package generation

import (
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// runSteps serves sequences in round-robin order, one batch of tokenCount tokens every 100 ms.
func (f *fixture) runSteps(stepCount, tokenCount int, sequences []*Sequence) {
	for range stepCount {
		for _, sequence := range sequences {
			f.runFor(100 * time.Millisecond)
			for range tokenCount {
				_ = f.emitEvent(engine.Event{Kind: engine.EventToken, ID: sequence.id})
			}
		}
	}
}

func TestOnlySkippedSequenceIsStuck(t *testing.T) {
	for _, tokenCount := range []int{1, 16} {
		f := newFixture(0, 0)
		f.isStuck = true // runSteps replaces the fixture's engine
		var sequences []*Sequence
		for range 10 {
			sequences = append(sequences, f.startTurn(1000))
		}
		f.runSteps(3, tokenCount, sequences)
		slices.Reverse(sequences) // The first sequence now waits for almost two steps.
		f.runSteps(3, tokenCount, sequences)
		if len(f.lost) != 0 {
			t.Fatalf("%d sequences of a slow engine with %d tokens for each step are stuck, expected 0", len(f.lost), tokenCount)
		}
		f.runSteps(3, tokenCount, sequences[1:])
		if !slices.Equal(f.lost, sequences[:1]) {
			t.Fatalf("%d sequences are stuck with %d tokens for each step, expected only the skipped one", len(f.lost), tokenCount)
		}
	}
}

func TestOnlyEarlierPrefillsExcuseAStall(t *testing.T) {
	f := newFixture(0, 0)
	f.isStuck = true
	earlier, waiting := f.startTurn(1), f.startTurn(1)
	for range 20 {
		f.runFor(100 * time.Millisecond)
		_ = f.emitEvent(engine.Event{Kind: engine.EventProgress, ID: earlier.id})
	}
	_ = f.emitEvent(engine.Event{Kind: engine.EventToken, ID: earlier.id})
	for index := range 9 {
		if index < 5 && len(f.lost) > 0 {
			t.Fatalf("a sequence is stuck after %d later prefills", index)
		}
		later := f.startTurn(1)
		f.runSteps(1, 1, []*Sequence{later})
		f.CloseSequence(later)
		_ = f.emitEvent(engine.Event{Kind: engine.EventClosed, ID: later.id})
	}
	if !slices.Equal(f.lost, []*Sequence{waiting}) || !waiting.IsFaultAmbiguous {
		t.Fatalf("%d sequences are stuck, expected the overtaken one with an ambiguous fault", len(f.lost))
	}
}
