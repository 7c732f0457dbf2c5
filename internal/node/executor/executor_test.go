package executor

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const testBlockSize = 64

// newExecutor fails the test if it ends with a referenced block.
func newExecutor(t *testing.T, backend engine.Engine) *Executor {
	t.Helper()
	store, err := blockstore.New(testBlockSize, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if count, err := store.CountReferenced(), store.Close(); count != 0 || err != nil {
			t.Errorf("store closed with %d referenced blocks and error %v", count, err)
		}
	})
	return New(backend, store)
}

func TestRestoredSequenceContinuesStream(t *testing.T) {
	backend, err := fake.New(fake.Config{BlockSize: testBlockSize})
	if err != nil {
		t.Fatal(err)
	}
	e := newExecutor(t, backend)
	job := &session.TokenizeJob{Model: fake.Model, Text: []byte(strings.Repeat("four", 35))}
	e.Tokenize(job)
	tokens := wire.DecodeTokens(nil, job.Tokens)
	original, restore := &session.Sequence{Input: tokens}, session.Restore{Model: fake.Model, Seed: 5}
	e.PrepareOpen(original, restore)(t.Context())
	e.Prefill(t.Context(), original)
	if original.Consumed != 35 || len(original.NewBlocks) != 2 {
		t.Fatalf("Prefill consumed %d tokens into %d blocks, expected 35 and 2: %v", original.Consumed, len(original.NewBlocks), original.Output.Err)
	}
	e.PrepareClose(original)()

	restore.State, restore.TokenCount, restore.LoadTokens = original.State, 35, func() []uint32 { return tokens }
	for _, block := range original.NewBlocks {
		if block.Checksum != blockstore.ComputeChecksum(e.store.GetBytes(block.Handle)) {
			t.Errorf("block %d has a wrong checksum", block.Handle)
		}
		restore.Blocks = append(restore.Blocks, block.Handle)
	}
	restored := &session.Sequence{}
	open := e.PrepareOpen(restored, restore)
	for _, block := range original.NewBlocks {
		e.store.Release(block.Handle)
	}
	open(t.Context())
	verifier := fake.NewVerifier(fake.Model, 5, testBlockSize)
	verifier.AppendInput(string(job.Text))
	for range 100 {
		e.Step(t.Context(), []*session.Sequence{restored})
		if err := errors.Join(restored.Output.Err, verifier.CheckToken(restored.Output.Token, string(restored.Output.Text))); err != nil {
			t.Fatal(err)
		}
		for _, block := range restored.NewBlocks {
			e.store.Release(block.Handle)
		}
		restored.NewBlocks = nil
	}
	e.PrepareClose(restored)()
}

// scriptedEngine is an engine and its sequence, with fixed results.
type scriptedEngine struct {
	engine.Engine
	openErr      error
	consumed     int
	appendsBlock bool
	stateSize    int
	output       engine.Output
	blocks       engine.Blocks
}

func (s *scriptedEngine) Info() engine.Info { return engine.Info{TokensPerBlock: 1000} }

func (s *scriptedEngine) Open(_ context.Context, snapshot engine.Snapshot) (engine.Sequence, error) {
	s.blocks = snapshot.Blocks
	return s, s.openErr
}

func (s *scriptedEngine) Step(_ context.Context, _ []engine.Sequence, outputs []engine.Output) {
	if outputs[0] = s.output; s.appendsBlock {
		_, outputs[0].Err = s.blocks.Append()
	}
}

func (s *scriptedEngine) Prefill(context.Context, []uint32) (int, error) { return s.consumed, nil }
func (s *scriptedEngine) AppendState([]byte) []byte                      { return make([]byte, s.stateSize) }
func (s *scriptedEngine) Close()                                         {}

func TestInvalidEngineResultFailsSequence(t *testing.T) {
	for expected, backend := range map[string]*scriptedEngine{
		"open error":               {openErr: errors.New("open error")},
		"prefilled 0 tokens":       {},
		"prefilled 1001 tokens":    {consumed: 1001},
		"0 blocks for 1000 tokens": {consumed: 1000},
		"1 blocks for 2 tokens":    {consumed: 1, appendsBlock: true},
		"state of 65537 bytes":     {consumed: 1, stateSize: engine.MaxStateSize + 1},
		"text of 4097 bytes":       {consumed: 1, output: engine.Output{Text: make([]byte, engine.MaxTextSize+1)}},
		"not valid UTF-8":          {consumed: 1, output: engine.Output{Text: []byte{0xff}}},
		"step error":               {consumed: 1, output: engine.Output{Err: errors.New("step error")}},
	} {
		e, sequence := newExecutor(t, backend), &session.Sequence{Input: make([]uint32, 1000)}
		if e.PrepareOpen(sequence, session.Restore{})(t.Context()); sequence.Output.Err == nil {
			e.Prefill(t.Context(), sequence)
		}
		if sequence.Output.Err == nil {
			e.Step(t.Context(), []*session.Sequence{sequence})
		}
		if err := sequence.Output.Err; err == nil || !strings.Contains(err.Error(), expected) || len(sequence.NewBlocks) != 0 {
			t.Errorf("sequence has error %v and %d new blocks, expected %q and none", err, len(sequence.NewBlocks), expected)
		}
		e.PrepareClose(sequence)()
	}
}

func TestStepDoesNotAllocate(t *testing.T) {
	backend, err := fake.New(fake.Config{BlockSize: testBlockSize})
	if err != nil {
		t.Fatal(err)
	}
	e, ctx, batch := newExecutor(t, backend), t.Context(), []*session.Sequence{{}}
	e.PrepareOpen(batch[0], session.Restore{Model: fake.Model})(ctx)
	if count := testing.AllocsPerRun(fake.TokensPerBlock-2, func() { e.Step(ctx, batch) }); count != 0 {
		t.Errorf("Step made %v allocations", count)
	}
}
