// Package executor connects a node's generation commands to an engine and to the block
// store. It uses no goroutine or timer, so the node runtime and the deterministic
// simulator share it.
//
// It also holds an engine to the contract of package engine: a violation fails one
// sequence and never reaches a session's log.
package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Executor holds the block references of the open sequences. It is safe for concurrent use.
type Executor struct {
	store     *blockstore.Store
	stateSize int

	mutex     sync.RWMutex
	sequences map[engine.SequenceID]*blockList
}

// New returns an Executor for an engine with info, whose block size must be that of store.
func New(info engine.Info, store *blockstore.Store) *Executor {
	return &Executor{store: store, stateSize: info.StateSize, sequences: map[engine.SequenceID]*blockList{}}
}

// RenderRequest converts the input of request to the tokens of model.
func RenderRequest(ctx context.Context, renderer engine.Engine, model string, request *wire.Request) (tokens []uint32, err error) {
	defer func() {
		// Otherwise one input would end each node to which its gateway repeats it.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the engine's Render panicked: %v", cause)
		}
		err = engine.TruncateError(err)
	}()
	parameters, err := engine.DecodeParameters(request.Parameters)
	if err != nil {
		return nil, err
	}
	input := engine.Input{Model: model, Parameters: parameters, IsContinuation: request.Operation == wire.OperationTurn}
	// A count has no ArrivalTime.
	input.Date = time.Unix(cmp.Or(request.Trace.ArrivalTime, time.Now().Unix()), 0).UTC().Truncate(24 * time.Hour)
	input.IsRaw = request.PromptForm.IsRaw()
	if request.PromptForm == wire.PromptTokens {
		if !renderer.Info().SupportsRaw {
			return nil, fmt.Errorf("%w: the engine accepts no token IDs", engine.ErrInvalidInput)
		}
		input.Tokens = wire.DecodeTokens(nil, request.Input)
		return renderer.Render(ctx, input)
	}
	if !request.IsConversation {
		input.Text = string(request.Input)
		return renderer.Render(ctx, input)
	}
	if input.IsContinuation && !renderer.Info().RendersSuffix {
		return nil, fmt.Errorf("%w: the engine renders only whole conversations", engine.ErrInvalidInput)
	}
	input.Messages, err = wire.DecodeMessages(request.Input)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrInvalidInput, err)
	}
	return renderer.Render(ctx, input)
}

// AppendCommands appends commands to buffer, ready for engine.Engine.Send. It takes a
// reference to each block of a new sequence.
func (e *Executor) AppendCommands(buffer []engine.Command, commands []generation.Command) []engine.Command {
	for _, command := range commands {
		if command.Kind == engine.CommandStart {
			e.store.Retain(command.Blocks...)
			blocks := &blockList{store: e.store, handles: command.Blocks, publishedCount: len(command.Blocks)}
			command.Sequence.Blocks = blocks
			e.mutex.Lock()
			e.sequences[command.ID] = blocks
			e.mutex.Unlock()
		}
		buffer = append(buffer, command.Command)
	}
	return buffer
}

// AppendOutputs appends events to buffer, with the blocks that they publish.
func (e *Executor) AppendOutputs(buffer []generation.Output, events []engine.Event) []generation.Output {
	for _, event := range events {
		output := generation.Output{Event: event}
		if event.Kind == engine.EventToken {
			output.Err = e.validateToken(&event)
		}
		e.mutex.RLock()
		blocks := e.sequences[event.ID]
		e.mutex.RUnlock()
		if blocks != nil && output.Err == nil {
			output.Blocks = blocks.publishBlocks()
		}
		if blocks != nil && event.Kind == engine.EventClosed {
			e.mutex.Lock()
			delete(e.sequences, event.ID)
			e.mutex.Unlock()
			blocks.releaseBlocks()
		}
		buffer = append(buffer, output)
	}
	return buffer
}

func (e *Executor) validateToken(event *engine.Event) error {
	textSize, isValid := len(event.Text), utf8.Valid(event.Text)
	for _, delta := range event.Deltas {
		textSize += 1 + len(delta.Text)
		isValid = isValid && utf8.Valid(delta.Text)
	}
	switch {
	case textSize > engine.MaxTextSize:
		return fmt.Errorf("engine's token text of %d bytes exceeds %d", textSize, engine.MaxTextSize)
	case !isValid:
		return errors.New("engine's token text is not valid UTF-8")
	case len(event.State) > e.stateSize:
		return fmt.Errorf("engine's state of %d bytes exceeds its declared StateSize of %d", len(event.State), e.stateSize)
	}
	return nil
}

// ReleaseSequences frees the blocks of all sequences, after engine.Engine.Run has returned.
func (e *Executor) ReleaseSequences() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, blocks := range e.sequences {
		blocks.releaseBlocks()
	}
	clear(e.sequences)
}
