package enginetest_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
)

// computation describes how a block was computed.
type computation struct {
	tokenIndex, openCount int
	isPrefill, isRestored bool
}

// inexactEngine is the fake engine with the rounding differences of a real one.
type inexactEngine struct {
	engine.Engine
	model           string
	claimsExactness bool
	changesBlock    func(computation) bool
	changeCommand   func(*engine.Command)

	mutex     sync.Mutex
	sequences map[engine.SequenceID]*recordedBlocks
}

type recordedBlocks struct {
	engine.Blocks
	startLength int
	isRestored  bool
	unpublished [][]byte
}

func (b *recordedBlocks) Append() ([]byte, error) {
	block, err := b.Blocks.Append()
	if err == nil {
		b.unpublished = append(b.unpublished, block)
	}
	return block, err
}

func newInexactEngine(t *testing.T, changesBlock func(computation) bool) *inexactEngine {
	t.Helper()
	instance, err := fake.New(fake.Config{BlockSize: 1024})
	if err != nil {
		t.Fatal(err)
	}
	return &inexactEngine{
		Engine: instance, model: fake.Model, claimsExactness: true, changesBlock: changesBlock, changeCommand: func(*engine.Command) {},
		sequences: map[engine.SequenceID]*recordedBlocks{},
	}
}

func (e *inexactEngine) Info() engine.Info {
	info := e.Engine.Info()
	info.Models = []string{e.model}
	info.IsExact = e.claimsExactness
	return info
}

func (e *inexactEngine) Send(commands []engine.Command) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	commands = slices.Clone(commands)
	for index, command := range commands {
		if command.Kind == engine.CommandStart {
			sequence := *command.Sequence
			e.sequences[command.ID] = &recordedBlocks{Blocks: sequence.Blocks, startLength: len(sequence.Tokens), isRestored: sequence.Blocks.Len() > 0}
			sequence.Blocks = e.sequences[command.ID]
			commands[index].Sequence = &sequence
		}
		e.changeCommand(&commands[index])
	}
	e.Engine.Send(commands)
}

func (e *inexactEngine) Run(ctx context.Context, emit func([]engine.Event)) error {
	return e.Engine.Run(ctx, func(events []engine.Event) {
		for _, event := range events {
			if event.Kind != engine.EventReady {
				e.changeBlocks(event)
			}
		}
		emit(events)
	})
}

func (e *inexactEngine) changeBlocks(event engine.Event) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	blocks := e.sequences[event.ID]
	for index, block := range blocks.unpublished {
		tokenIndex := (blocks.Len() - len(blocks.unpublished) + index + 1) * fake.TokensPerBlock
		if e.changesBlock(computation{tokenIndex, len(e.sequences), tokenIndex <= blocks.startLength, blocks.isRestored}) {
			block[0] ^= 1
		}
	}
	blocks.unpublished = nil
	if event.Kind == engine.EventClosed {
		delete(e.sequences, event.ID)
	}
}

func TestInexactEnginesFail(t *testing.T) {
	for name, test := range map[string]struct {
		changesBlock                func(computation) bool
		expectedQuick, expectedFull error
	}{
		"exact":               {func(computation) bool { return false }, nil, nil},
		"batch size":          {func(c computation) bool { return c.openCount > 1 }, enginetest.ErrInexact, enginetest.ErrInexact},
		"prefill kernel":      {func(c computation) bool { return c.isPrefill }, enginetest.ErrInexact, enginetest.ErrInexact},
		"cached prefix":       {func(c computation) bool { return c.isPrefill && c.isRestored }, nil, enginetest.ErrInexact},
		"long-context decode": {func(c computation) bool { return !c.isPrefill && c.tokenIndex > 1024 }, nil, enginetest.ErrInexact},
	} {
		instance := newInexactEngine(t, test.changesBlock)
		if err := enginetest.CheckExactness(t.Context(), instance, fake.Model); !errors.Is(err, test.expectedQuick) {
			t.Errorf("%s: CheckExactness returned %v, expected %v", name, err, test.expectedQuick)
		}
		if err := enginetest.Check(t.Context(), instance, instance); !errors.Is(err, test.expectedFull) {
			t.Errorf("%s: Check returned %v, expected %v", name, err, test.expectedFull)
		}
		instance.claimsExactness = false
		if err := enginetest.Check(t.Context(), instance, instance); err != nil {
			t.Errorf("%s, declared inexact: %v", name, err)
		}
	}
}

func TestContractViolationsFail(t *testing.T) {
	for expected, changeStart := range map[string]func(*engine.Command){
		"the limit":     func(command *engine.Command) { command.Limit += 2 },
		"a restore":     func(command *engine.Command) { command.Sequence.State = nil },
		"unknown model": func(command *engine.Command) { command.Sequence.Model = fake.Model },
	} {
		instance := newInexactEngine(t, func(computation) bool { return false })
		instance.changeCommand = func(command *engine.Command) {
			if command.Kind == engine.CommandStart {
				changeStart(command)
			}
		}
		if err := enginetest.Check(t.Context(), instance, instance); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Check returned %v, expected an error about %q", err, expected)
		}
	}
}

// An engine that takes a turn's output for a part of its prompt starts its JSON value again.
func TestEngineWithoutReplayFails(t *testing.T) {
	instance := newInexactEngine(t, func(computation) bool { return false })
	instance.claimsExactness = false
	instance.model = fake.AgentModel
	if err := enginetest.Check(t.Context(), instance, instance); err != nil {
		t.Fatal(err)
	}
	instance.changeCommand = func(command *engine.Command) {
		if command.Kind == engine.CommandStart && len(command.Sequence.Parameters) > 0 {
			command.Sequence.OutputStart = len(command.Sequence.Tokens)
		}
	}
	if err := enginetest.Check(t.Context(), instance, instance); err == nil || !strings.Contains(err.Error(), "expected JSON") {
		t.Errorf("Check returned %v, expected an error about JSON", err)
	}
}
