// Package executor performs the engine calls that a session.Host requests.
//
// Every call is synchronous and uses no goroutine or clock, so the node runtime
// and the deterministic simulator share this code. It also holds an engine to
// the contract of package engine: a violation fails one sequence and never
// reaches a session's log.
package executor

import (
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Executor calls one engine, whose blocks live in one store. Its methods may run
// concurrently as far as engine.Engine allows. They report errors in
// session.Sequence.Output.Err; a failed call yields no new blocks.
type Executor struct {
	engine         engine.Engine
	store          *blockstore.Store
	tokensPerBlock int
	// The arguments of engine.Step, which are reused.
	stepSequences []engine.Sequence
	stepOutputs   []engine.Output
}

// New returns an Executor. The block size of store must be that of backend.
func New(backend engine.Engine, store *blockstore.Store) *Executor {
	return &Executor{engine: backend, store: store, tokensPerBlock: backend.Info().TokensPerBlock}
}

// sequenceState is the value of session.Sequence.Engine.
type sequenceState struct {
	sequence   engine.Sequence // nil until opened
	blocks     blockList
	tokenCount int
}

func getState(sequence *session.Sequence) *sequenceState { return sequence.Engine.(*sequenceState) }

// Tokenize sets job.Tokens or job.Err.
func (e *Executor) Tokenize(job *session.TokenizeJob) {
	tokens, err := e.engine.Tokenize(job.Model, string(job.Text))
	job.Tokens, job.Err = wire.EncodeTokens(tokens), err
}

// PrepareOpen takes a reference to each of restore.Blocks, without calling the
// engine. It returns the function that opens the sequence.
func (e *Executor) PrepareOpen(sequence *session.Sequence, restore session.Restore) func(context.Context) {
	for _, handle := range restore.Blocks {
		e.store.Retain(handle)
	}
	state := &sequenceState{blocks: blockList{store: e.store, handles: restore.Blocks}, tokenCount: restore.TokenCount}
	sequence.Engine = state
	return func(ctx context.Context) {
		snapshot := engine.Snapshot{Model: restore.Model, Seed: restore.Seed, Blocks: &state.blocks, State: restore.State, Rebuild: restore.Rebuild}
		if restore.TokenCount > 0 {
			snapshot.Tokens = restore.LoadTokens()
		}
		opened, err := e.engine.Open(ctx, snapshot)
		if sequence.Output.Err = err; err == nil {
			state.sequence = opened
		}
	}
}

// Prefill consumes a prefix of sequence.Input.
func (e *Executor) Prefill(ctx context.Context, sequence *session.Sequence) {
	consumed, err := getState(sequence).sequence.Prefill(ctx, sequence.Input)
	if err == nil && (consumed < 1 || consumed > len(sequence.Input)) {
		err = fmt.Errorf("engine prefilled %d tokens, expected 1 to %d", consumed, len(sequence.Input))
	}
	if err == nil {
		err = e.collectResults(sequence, consumed)
	}
	if err != nil {
		consumed = 0
	}
	sequence.Consumed, sequence.Output.Err = consumed, err
}

// Step generates one token for each sequence of batch.
func (e *Executor) Step(ctx context.Context, batch []*session.Sequence) {
	sequences, outputs := e.stepSequences[:0], e.stepOutputs[:0]
	for _, sequence := range batch {
		sequences = append(sequences, getState(sequence).sequence)
		outputs = append(outputs, engine.Output{Text: sequence.Output.Text[:0]})
	}
	e.engine.Step(ctx, sequences, outputs)
	for index, sequence := range batch {
		output := outputs[index]
		switch {
		case output.Err != nil:
		case len(output.Text) > engine.MaxTextSize:
			output.Err = fmt.Errorf("engine's token text of %d bytes exceeds %d", len(output.Text), engine.MaxTextSize)
		case !utf8.Valid(output.Text):
			output.Err = errors.New("engine's token text is not valid UTF-8")
		default:
			output.Err = e.collectResults(sequence, 1)
		}
		sequence.Output = output
	}
	clear(sequences)
	e.stepSequences, e.stepOutputs = sequences, outputs
}

// collectResults sets State and NewBlocks after the engine has appended
// tokenCount tokens to sequence.
func (e *Executor) collectResults(sequence *session.Sequence, tokenCount int) error {
	state := getState(sequence)
	firstNewIndex := state.tokenCount / e.tokensPerBlock
	state.tokenCount += tokenCount
	if expected := state.tokenCount / e.tokensPerBlock; state.blocks.Len() != expected {
		return fmt.Errorf("engine has %d blocks for %d tokens, expected %d", state.blocks.Len(), state.tokenCount, expected)
	}
	if sequence.State = state.sequence.AppendState(sequence.State[:0]); len(sequence.State) > engine.MaxStateSize {
		return fmt.Errorf("engine's state of %d bytes exceeds %d", len(sequence.State), engine.MaxStateSize)
	}
	for _, handle := range state.blocks.handles[firstNewIndex:] {
		e.store.Retain(handle)
		checksum := blockstore.ComputeChecksum(e.store.GetBytes(handle))
		sequence.NewBlocks = append(sequence.NewBlocks, blockstore.Block{Handle: handle, Checksum: checksum})
	}
	return nil
}

// PrepareClose detaches the engine's state from sequence, without calling the
// engine. It returns the function that closes it and releases its blocks.
func (e *Executor) PrepareClose(sequence *session.Sequence) func() {
	state := getState(sequence)
	sequence.Engine = nil
	return func() {
		if state.sequence != nil {
			state.sequence.Close()
		}
		for _, handle := range state.blocks.handles {
			e.store.Release(handle)
		}
	}
}
