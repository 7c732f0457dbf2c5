// Package executor connects a node's generation commands to an engine and to the block
// store. It is deterministic and uses no timer, so the node runtime and the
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
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/executor/sequencememory"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Executor holds the block references of the open sequences. It is safe for concurrent use.
type Executor struct {
	layout    *cachelayout.Layout
	store     *blockstore.Store
	stateSize int

	mutex     sync.RWMutex
	sequences map[engine.SequenceID]*sequencememory.Memory
}

// New returns an Executor for an engine with info, whose block size must be that of store.
func New(info engine.Info, store *blockstore.Store) *Executor {
	return &Executor{layout: info.NewLayout(), store: store, stateSize: info.StateSize, sequences: map[engine.SequenceID]*sequencememory.Memory{}}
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
	parametersText, images := request.SplitParameters()
	if len(images) > 0 && !slices.Contains(renderer.Info().VisionModels, model) {
		return nil, fmt.Errorf("%w: model %q accepts no images on the selected node", engine.ErrInvalidInput, model)
	}
	parameters, err := engine.DecodeParameters(parametersText)
	if err != nil {
		return nil, err
	}
	input := engine.Input{Model: model, Parameters: parameters, Images: images, IsContinuation: request.Operation == wire.OperationTurn || request.OmitsStartToken}
	// A count has no ArrivalTime.
	input.Date = time.Unix(cmp.Or(request.Trace.ArrivalTime, time.Now().Unix()), 0).UTC().Truncate(24 * time.Hour)
	if len(images) > 0 {
		tenantName, _ := tenant.SplitKey(request.Key)
		input.CacheScope = blockindex.ComputeCacheScope(tenantName, model, wire.FormatFingerprint(renderer.Info()), request.CacheSalt)
		input.KeepsPlaceholders = request.Operation == wire.OperationCount
	}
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
			sequence := command.Sequence
			memory := sequencememory.New(e.layout, e.store, sequencememory.Start{
				Length: len(sequence.Tokens), Blocks: command.Blocks, RestorePosition: sequence.RestorePosition, SnapshotBlocks: command.SnapshotBlocks,
			})
			sequence.Blocks, sequence.Objects = memory, memory
			e.mutex.Lock()
			e.sequences[command.ID] = memory
			e.mutex.Unlock()
		}
		buffer = append(buffer, command.Command)
	}
	return buffer
}

// AppendOutputs appends events to buffer, with the blocks that they publish. Each snapshot
// gets an engine.EventProgress of its own.
func (e *Executor) AppendOutputs(buffer []generation.Output, events []engine.Event) []generation.Output {
	for _, event := range events {
		output := generation.Output{Event: event}
		if event.Kind == engine.EventToken {
			output.Err = e.validateToken(&event)
		}
		e.mutex.RLock()
		memory := e.sequences[event.ID]
		e.mutex.RUnlock()
		switch {
		case memory == nil:
			buffer = append(buffer, output)
		case event.Kind == engine.EventClosed:
			buffer = e.appendClose(buffer, output, memory)
		default:
			buffer = appendOutput(buffer, output, memory)
		}
	}
	return buffer
}

func appendOutput(buffer []generation.Output, output generation.Output, memory *sequencememory.Memory) []generation.Output {
	if output.Err != nil {
		return append(buffer, output)
	}
	if output.Kind == engine.EventToken {
		for range 1 + len(output.Preceding) {
			memory.RecordToken()
		}
	}
	output.Blocks = memory.PublishBlocks()
	buffer = append(buffer, output)
	for position, blocks := memory.PublishSnapshot(); blocks != nil; position, blocks = memory.PublishSnapshot() {
		progress := engine.Event{Kind: engine.EventProgress, ID: output.ID}
		buffer = append(buffer, generation.Output{Event: progress, Snapshot: generation.Snapshot{Position: position, Blocks: blocks}})
	}
	return buffer
}

func (e *Executor) appendClose(buffer []generation.Output, output generation.Output, memory *sequencememory.Memory) []generation.Output {
	start := len(buffer)
	buffer = appendOutput(buffer, output, memory)
	// The close stays the last event, after any snapshots.
	first, last := &buffer[start], &buffer[len(buffer)-1]
	first.Event, last.Event = last.Event, first.Event
	e.mutex.Lock()
	delete(e.sequences, output.ID)
	e.mutex.Unlock()
	memory.ReleaseBlocks()
	return buffer
}

func (e *Executor) validateToken(event *engine.Event) error {
	for index := range event.Preceding {
		if err := e.validateToken(&event.Preceding[index]); err != nil {
			return err
		}
	}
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
	for _, memory := range e.sequences {
		memory.ReleaseBlocks()
	}
	clear(e.sequences)
}
