package generation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

const (
	tokenInterval   = 25 * time.Millisecond
	progressTimeout = 500 * time.Millisecond
)

var errInjected = errors.New("injected engine failure")

// fixture connects a Scheduler to an engine that executes each command at once.
type fixture struct {
	*Scheduler
	now clock.Time
	// With isStuck the engine queues its commands. With failsProbes it fails each probe.
	isStuck, failsProbes bool
	queued               []Command
	probeCount           int
	// lost lists the results of CheckHealth.
	lost []*Sequence
}

func newFixture(tokenRate float64, maxSequences int) *fixture {
	info := engine.Info{Models: []string{"model"}, BlockSize: 400, TokensPerBlock: 4, ProgressTimeout: progressTimeout, MaxSequences: maxSequences, NeedsPacing: true}
	f := &fixture{Scheduler: NewScheduler(Config{Engine: info, TokenRate: tokenRate, MaxStreams: 4})}
	f.runFor(time.Millisecond)
	_ = f.emitEvent(engine.Event{Kind: engine.EventReady})
	return f
}

func (f *fixture) emitEvent(event engine.Event) error {
	_, err := f.HandleOutput(f.now.Running, &Output{Event: event})
	return err
}

// startTurn opens a sequence that needs no prefill, and may generate tokenCount tokens.
func (f *fixture) startTurn(tokenCount int) *Sequence {
	sequence := f.StartSequence(f.now.Running, 1, &engine.Sequence{Tokens: []uint32{0}}, nil)
	f.SetCeiling(sequence, 1+tokenCount)
	return sequence
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		f.now = clock.Time{Monotonic: f.now.Monotonic.Add(time.Millisecond), Running: f.now.Running.Add(time.Millisecond)}
		f.lost = append(f.lost, f.CheckHealth(f.now.Running)...)
		f.TakeCommands(f.now, func(commands []Command) { f.queued = append(f.queued, commands...) })
		for !f.isStuck && len(f.queued) > 0 {
			f.executeCommand(f.queued[0])
			f.queued = f.queued[1:]
		}
	}
}

func (f *fixture) executeCommand(command Command) {
	sequence := f.byID[command.ID]
	if sequence == nil {
		return
	}
	if sequence.UID == 0 && command.Kind == engine.CommandStart {
		f.probeCount++
	}
	switch {
	case sequence.UID == 0 && f.failsProbes:
		_ = f.emitEvent(engine.Event{Kind: engine.EventClosed, ID: command.ID, Err: errInjected})
	case command.Kind == engine.CommandClose:
		_ = f.emitEvent(engine.Event{Kind: engine.EventClosed, ID: command.ID})
	default:
		for sequence.length < command.Limit {
			_ = f.emitEvent(engine.Event{Kind: engine.EventToken, ID: command.ID})
		}
	}
}

func requireTokenCount(t *testing.T, sequence *Sequence, minCount, maxCount int) {
	t.Helper()
	if count := sequence.length - sequence.GetStartLength(); count < minCount || count > maxCount {
		t.Fatalf("sequence %d has generated %d tokens, expected %d to %d", sequence.id, count, minCount, maxCount)
	}
}

func (f *fixture) requireHealth(t *testing.T, isHealthy, canStart bool) {
	t.Helper()
	if mayStart := f.CanStart(0) && f.RequestSlot(f.now.Running, 1); f.IsHealthy() != isHealthy || mayStart != canStart {
		t.Fatalf("IsHealthy is %t and CanStart is %t with failure %v, expected %t and %t", f.IsHealthy(), mayStart, f.GetFailure(), isHealthy, canStart)
	}
}

func TestTokensInOneSecond(t *testing.T) {
	for name, test := range map[string]struct {
		tokenRate                                  float64
		sequenceCount, ceiling, minCount, maxCount int
	}{
		"the token rate":                         {40, 4, 1000, 40, 41},
		"sequences beyond MaxStreams take turns": {40, 10, 1000, 16, 17},
		"the ceiling":                            {40, 1, 7, 7, 7},
		"no ceiling yet":                         {40, 1, 0, 0, 0},
		"unpaced":                                {0, 10, 1000, 1000, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(test.tokenRate, 0)
			var sequences []*Sequence
			for range test.sequenceCount {
				sequences = append(sequences, f.startTurn(test.ceiling))
			}
			f.runFor(time.Second)
			for _, sequence := range sequences {
				requireTokenCount(t, sequence, test.minCount, test.maxCount)
			}
			f.requireHealth(t, true, true)
		})
	}
}

func TestFirstTokenDoesNotWaitForRound(t *testing.T) {
	f := newFixture(40, 0)
	f.startTurn(100)
	f.runFor(tokenInterval / 5)
	sequence := f.startTurn(100)
	f.runFor(time.Millisecond)
	requireTokenCount(t, sequence, 1, 1)
}

func TestPauseCausesNoBurst(t *testing.T) {
	f := newFixture(40, 0)
	sequence := f.startTurn(1)
	f.runFor(10 * tokenInterval)
	f.SetCeiling(sequence, 100)
	f.runFor(tokenInterval)
	requireTokenCount(t, sequence, 2, 3)
	f.isStuck = true
	f.runFor(10 * tokenInterval)
	f.isStuck = false
	f.runFor(tokenInterval)
	// The engine was allowed two tokens ahead, and one round has passed since.
	requireTokenCount(t, sequence, 5, 6)
}

func TestFailedSequenceCausesProbe(t *testing.T) {
	for name, event := range map[string]engine.Event{
		"error":              {Kind: engine.EventClosed, Err: errInjected},
		"unrequested close":  {Kind: engine.EventClosed},
		"token beyond limit": {Kind: engine.EventToken},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(40, 0)
			failed := f.startTurn(0)
			other := f.startTurn(4)
			event.ID = failed.id
			err := f.emitEvent(event)
			repeatedErr := f.emitEvent(event)
			if err == nil || repeatedErr != nil || !failed.IsClosed() {
				t.Fatalf("errors are %v and %v, and IsClosed is %t; expected one error that closes the sequence", err, repeatedErr, failed.IsClosed())
			}
			f.requireHealth(t, true, false)
			f.runFor(time.Second)
			f.requireHealth(t, true, true)
			requireTokenCount(t, other, 4, 4)
			if f.probeCount != 1 || !slices.Equal(f.ListSequences(), []*Sequence{other}) {
				t.Fatalf("%d probes ran and %d sequences are open, expected 1 of each", f.probeCount, len(f.ListSequences()))
			}
		})
	}
}

func TestEngineIsUnhealthyUntilProbePasses(t *testing.T) {
	f := newFixture(40, 0)
	f.failsProbes = true
	f.RequestProbe()
	f.runFor(3 * probeInterval)
	f.requireHealth(t, false, false)
	if f.probeCount != 3 || !errors.Is(f.GetFailure(), errInjected) {
		t.Fatalf("%d probes gave failure %v, expected 3 and %v", f.probeCount, f.GetFailure(), errInjected)
	}
	f.failsProbes = false
	f.runFor(probeInterval)
	f.requireHealth(t, true, true)
}

func TestStuckEngineLosesItsSequences(t *testing.T) {
	for name, addWork := range map[string]func(*fixture){
		"token": func(f *fixture) { f.startTurn(1) },
		"prefill": func(f *fixture) {
			f.StartSequence(f.now.Running, 2, &engine.Sequence{Tokens: make([]uint32, 100)}, nil)
		},
		"close": func(f *fixture) { f.CloseSequence(f.startTurn(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(40, 0)
			waiting := f.startTurn(0)
			f.isStuck = true
			f.runFor(2 * progressTimeout)
			addWork(f)
			f.runFor(progressTimeout)
			f.requireHealth(t, true, true)
			f.runFor(time.Millisecond)
			f.requireHealth(t, false, false)
			if !slices.Contains(f.lost, waiting) || !waiting.IsClosed() {
				t.Fatalf("sequence %+v is not closed and among the %d lost ones", waiting, len(f.lost))
			}
			f.runFor(2 * progressTimeout)
			f.isStuck = false
			f.runFor(tokenInterval)
			f.requireHealth(t, true, true)
		})
	}
}

func TestRestartedEngineMustPassProbe(t *testing.T) {
	f := newFixture(40, 0)
	running := f.startTurn(100)
	f.CloseSequence(f.startTurn(100))
	f.isStuck = true
	f.RequestProbe()
	f.runFor(tokenInterval)
	lost := f.HandleFailure(errInjected)
	if !slices.Equal(lost, []*Sequence{running}) {
		t.Fatalf("%d sequences are lost, expected the running one without the closed one and the probe", len(lost))
	}
	f.isStuck = false
	f.runFor(time.Second)
	_ = f.emitEvent(engine.Event{Kind: engine.EventReady})
	f.requireHealth(t, false, false)
	f.runFor(tokenInterval)
	f.requireHealth(t, true, true)
}

func TestSequenceCountsUntilEngineClosesIt(t *testing.T) {
	f := newFixture(40, 1)
	f.CloseSequence(f.startTurn(0))
	f.requireHealth(t, true, false)
	f.runFor(time.Millisecond)
	f.requireHealth(t, true, true)
}

func TestSuspectsStartOneAtATime(t *testing.T) {
	f := newFixture(40, 0)
	f.startTurn(1).FaultCount = MaxFaultCount
	if f.CanStart(1) || !f.CanStart(0) {
		t.Fatalf("beside a suspect, CanStart is %t for a suspect and %t for others", f.CanStart(1), f.CanStart(0))
	}
	f.runFor(time.Millisecond)
	if !f.CanStart(1) {
		t.Fatal("a suspect cannot start after the previous one's first token")
	}
}
