package generation

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

func TestOnlyATestEngineIsPaced(t *testing.T) {
	f := newFixture(40, 0)
	f.config.Engine.NeedsPacing = false
	f.Scheduler = NewScheduler(f.config)
	_ = f.emitEvent(engine.Event{Kind: engine.EventReady})
	sequence := f.startTurn(400)
	f.runFor(time.Millisecond)
	requireTokenCount(t, sequence, 400, 400)
}

func TestTokenRateIsThatOfOneGeneratingSequence(t *testing.T) {
	const idleRate, stepTokens, stepInterval = 40, 3, 20 * time.Millisecond
	f := newFixture(0, 0)
	f.isStuck = true // The test emits the tokens.
	var rate float64
	runSteps := func(duration time.Duration, sequences ...*Sequence) {
		for range duration / stepInterval {
			f.runFor(stepInterval)
			for _, sequence := range sequences {
				for range min(stepTokens, sequence.limit-sequence.length) {
					_ = f.emitEvent(engine.Event{Kind: engine.EventToken, ID: sequence.id})
				}
			}
			rate = f.EstimateTokenRate(f.now.Running, idleRate)
		}
	}
	sequences := []*Sequence{f.startTurn(1000), f.startTurn(1000), f.startTurn(10)} // The last one waits at its limit.
	runSteps(progressTimeout / 2)                                                   // the prefill
	if runSteps(2*time.Second, sequences...); rate < 140 || rate > 155 {
		t.Errorf("the rate is %v, expected about 150", rate)
	}
	if runSteps(15*time.Second, sequences...); rate < idleRate || rate > idleRate+5 {
		t.Errorf("the rate is %v long after the last token, expected about %v", rate, idleRate)
	}
}

func TestStepsKeepTheMeanRate(t *testing.T) {
	const stepTokens = 3
	f := newFixture(150, 0)
	f.config.Engine.TokensPerStep = stepTokens
	sequence := f.startTurn(1000)
	for range 1000 {
		previousLength := sequence.length
		f.runFor(time.Millisecond)
		if tokenCount := sequence.length - previousLength; tokenCount%stepTokens != 0 {
			t.Fatalf("the sequence got %d tokens at once, expected steps of %d", tokenCount, stepTokens)
		}
	}
	requireTokenCount(t, sequence, 150, 150+stepTokens)
}
