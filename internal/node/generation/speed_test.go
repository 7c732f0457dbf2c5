package generation

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
)

const assumedImportRate = 1e6

// newTimedFixture has blocks of 4 tokens and 400 bytes, and an engine that emits nothing by itself.
func newTimedFixture() *fixture {
	f := newFixture(0, 0)
	f.config.Engine.CacheTokens, f.config.ImportRate = 1<<20, assumedImportRate
	return f
}

func (f *fixture) emitBlocks(sequence *Sequence, delay time.Duration, tokenCount int) {
	f.now.Running = f.now.Running.Add(delay)
	_, _ = f.HandleOutput(f.now.Running, &Output{Event: engine.Event{Kind: engine.EventProgress, ID: sequence.id}, Blocks: make([]blockstore.Block, tokenCount/4)})
}

func (f *fixture) startPrompt(tokenCount int) *Sequence {
	return f.StartSequence(f.now.Running, 1, &engine.Sequence{Tokens: make([]uint32, tokenCount), OutputStart: tokenCount}, nil)
}

func requireRates(t *testing.T, f *fixture, contextTokens int, expected restorelimit.Rates) {
	t.Helper()
	if actual := f.GetRates(contextTokens); actual != expected {
		t.Errorf("the rates at %d tokens are %+v, expected %+v", contextTokens, actual, expected)
	}
}

func TestPrefillRateFollowsThePosition(t *testing.T) {
	f := newTimedFixture()
	sequence := f.startPrompt(32_000)
	f.emitBlocks(sequence, 5*time.Second, 2000) // compiles a kernel
	f.emitBlocks(sequence, 500*time.Millisecond, 2000)
	requireRates(t, f, 1000, restorelimit.Rates{Import: assumedImportRate})
	for range 6 {
		f.emitBlocks(sequence, 500*time.Millisecond, 2000)
	}
	for range 4 {
		f.emitBlocks(sequence, 2*time.Second, 4000)
	}
	peer := newTimedFixture()
	peer.RecordPeerRates(f.DescribeRates())
	for _, node := range []*fixture{f, peer} {
		requireRates(t, node, 1000, restorelimit.Rates{Prefill: 4000, Import: assumedImportRate})
		requireRates(t, node, 100_000, restorelimit.Rates{Prefill: 2000, Import: assumedImportRate})
	}
	if rates := peer.DescribeRates(); rates != nil {
		t.Errorf("a node passes on the rates %+v of another", rates)
	}
	f.config.Engine.PrefillRate = 3000
	requireRates(t, f, 1000, restorelimit.Rates{Prefill: 3000, Import: assumedImportRate})
	requireRates(t, f, 100_000, restorelimit.Rates{Prefill: 2000, Import: assumedImportRate})
}

func TestPrefillRateOmitsIdleTimeAndSmallPrompts(t *testing.T) {
	f := newTimedFixture()
	runBursts := func(promptCount int) {
		for range minSampleCount {
			var sequences []*Sequence
			for range promptCount {
				sequences = append(sequences, f.startPrompt(128))
			}
			for _, sequence := range sequences {
				f.emitBlocks(sequence, 80*time.Millisecond/time.Duration(promptCount), 128)
			}
			f.now.Running = f.now.Running.Add(time.Minute)
		}
	}
	runBursts(1)
	requireRates(t, f, 0, restorelimit.Rates{Import: assumedImportRate})
	runBursts(4)
	requireRates(t, f, 0, restorelimit.Rates{Prefill: 6400, Import: assumedImportRate})
}

func TestImportRateFollowsLargeRestores(t *testing.T) {
	f := newTimedFixture()
	runRestores := func(blockCount, outputCount int, duration time.Duration) {
		for range minSampleCount {
			start := &engine.Sequence{Tokens: make([]uint32, 4*blockCount+4), OutputStart: 4*blockCount + 4 - outputCount}
			first, second := f.StartSequence(f.now.Running, 1, start, make([]blockstore.Handle, blockCount)), f.StartSequence(f.now.Running, 2, start, make([]blockstore.Handle, blockCount))
			f.emitBlocks(first, duration/2, 4)
			f.emitBlocks(second, duration/2, 4)
		}
	}
	runRestores(10, 1, 200*time.Millisecond) // waits for a step
	runRestores(1000, 0, time.Millisecond)   // a next turn
	requireRates(t, f, 0, restorelimit.Rates{Import: assumedImportRate})
	runRestores(1000, 1, 2*time.Second)
	requireRates(t, f, 0, restorelimit.Rates{Import: 400_000})
}

func TestPrefillRateIncludesTheTokensAfterASnapshot(t *testing.T) {
	f := newTimedFixture()
	f.config.Engine.Groups = []cachelayout.Group{{ObjectSize: 400, TokensPerObject: 4}, {ObjectSize: 400, TokensPerObject: 4, Retention: cachelayout.RetainLast}}
	f.layout = f.config.Engine.NewLayout()
	for range minSampleCount {
		start := &engine.Sequence{Tokens: make([]uint32, 9000), OutputStart: 9000, RestorePosition: 4000}
		f.emitBlocks(f.StartSequence(f.now.Running, 1, start, make([]blockstore.Handle, 2000)), 500*time.Millisecond, 1000)
	}
	requireRates(t, f, 9000, restorelimit.Rates{Prefill: 10_000, Import: assumedImportRate})
}

func TestPrefillRateIsNotThatOfTheExport(t *testing.T) {
	f := newTimedFixture()
	sequence := f.startPrompt(131_000)
	for range 16 { // Each step computes 8,000 tokens in 500 ms, and exports them in 100 ms.
		f.emitBlocks(sequence, 410*time.Millisecond, 800)
		for range 9 {
			f.emitBlocks(sequence, 10*time.Millisecond, 800)
		}
	}
	requireRates(t, f, 131_000, restorelimit.Rates{Prefill: 16_000, Import: assumedImportRate})
}
