package llama

import (
	"slices"
	"testing"
)

func TestPlannerSharesEachStep(t *testing.T) {
	// A step has prefill work for 100 tokens at position 0, or for 10 at position 9,000.
	planner := planner{weightWork: 1000, attentionWork: 1, workPerSecond: 100_000 / prefillDuration.Seconds()}
	newSequence := func(slot, computedCount, remainingCount int) *sequence {
		return &sequence{slot: slot, tokens: make([]uint32, computedCount+remainingCount), computedCount: computedCount}
	}
	slots := []*sequence{newSequence(0, 9000, 5000), newSequence(1, 50, 1), nil, nil}
	checkStep := func(description string, expected ...int) {
		actual := make([]int, len(slots))
		for _, chunk := range planner.planStep(slots) {
			actual[chunk.Slot] = len(chunk.Tokens)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: token counts are %v, expected %v", description, actual, expected)
		}
	}
	checkStep("a stream beside a long prompt", 10, 1, 0, 0)
	slots[2] = newSequence(2, 0, 50)
	checkStep("a new prompt goes first", 5, 1, 50, 0)
	slots[3] = newSequence(3, 9000, 30)
	slots[3].isResumed = true
	checkStep("an interrupted stream goes first", 0, 1, 0, 10)
	checkStep("an interrupted stream stays first", 0, 1, 0, 10)
}
