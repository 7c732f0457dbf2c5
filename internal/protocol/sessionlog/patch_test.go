package sessionlog

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestCommonPrefixEndsAtFirstDifference(t *testing.T) {
	const length = 1000
	original := make([]byte, length)
	parts := [][]byte{original[:10], nil, original[10:600], original[600:]}
	for expected := range length {
		changed := make([]byte, length)
		changed[expected] = 1
		for _, value := range [][]byte{changed, original[:expected]} {
			if whole, split := CountCommonPrefix(original, value), countSharedBytes(value, parts); whole != expected || split != expected {
				t.Fatalf("common prefix of %d bytes has %d bytes, and %d with parts, expected %d", len(value), whole, split, expected)
			}
		}
	}
}

func TestUnchangedParametersCostNothingForEachEarlierTurn(t *testing.T) {
	log, parameters := New(16), []byte(`{"temperature":0}`)
	countAllocations := func(addedTurnCount int) float64 {
		for range addedTurnCount {
			turn := &wire.Turn{Model: "model", MaxTokens: 1}
			log.SetPatches(turn, parameters, nil)
			log.AppendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn})
			log.AppendEntry(&wire.Entry{Kind: wire.EntryDone})
		}
		return testing.AllocsPerRun(10, func() { log.ReadParameters(log.GetLastTurn()) })
	}
	expected := countAllocations(2)
	if actual := countAllocations(100); actual != expected {
		t.Errorf("ReadParameters makes %v allocations after 102 turns, and %v after 2", actual, expected)
	}
}
