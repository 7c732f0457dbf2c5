package main

import (
	"context"
	"fmt"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

// toyEngine picks words at random. Where a real engine stores attention keys and
// values in a block, this one stores the tokens themselves.
type toyEngine struct {
	modelName string
	commands  *queue.Queue[engine.Command]
}

func newToyEngine(modelName string) *toyEngine {
	return &toyEngine{modelName: modelName, commands: queue.New[engine.Command]()}
}

func (e *toyEngine) Info() engine.Info {
	return engine.Info{
		Models:         []string{e.modelName},
		EndlessModels:  []string{e.modelName},
		Fingerprint:    "toy-v2/" + e.modelName,
		BlockSize:      tokensPerBlock * tokenSize,
		TokensPerBlock: tokensPerBlock,
		IsExact:        true,
		SupportsRaw:    true, // It has neither control tokens nor reasoning.
	}
}

// Render returns one token for each byte of text.
func (e *toyEngine) Render(_ context.Context, input engine.Input) ([]uint32, error) {
	if input.Parameters.Schema != nil || input.Parameters.ToolChoice == engine.ToolChoiceRequired {
		return nil, fmt.Errorf("%w: model %q supports neither JSON formats nor tool calls", engine.ErrInvalidInput, e.modelName)
	}
	if len(input.Tokens) > 0 {
		return input.Tokens, nil // Every ID is valid here. A real engine must refuse those beyond its vocabulary.
	}
	text := []byte(input.Text)
	for _, message := range input.Messages {
		text = fmt.Appendf(text, "%s: %q\n", message.Role, message.Text)
	}
	tokens := make([]uint32, len(text))
	for index := range tokens {
		tokens[index] = uint32(text[index])
	}
	return tokens, nil
}

func (e *toyEngine) Send(commands []engine.Command) { e.commands.Push(commands...) }

func (e *toyEngine) Run(ctx context.Context, emit func([]engine.Event)) error {
	e.commands.PopAll(nil) // These commands belong to an earlier call.
	emit([]engine.Event{{Kind: engine.EventReady}})
	sequences := map[engine.SequenceID]*toySequence{}
	for ctx.Err() == nil {
		for _, command := range e.commands.PopAll(nil) {
			e.executeCommand(sequences, command)
		}
		events := runSteps(sequences)
		if len(events) > 0 {
			emit(events)
			continue
		}
		select {
		case <-ctx.Done():
		case <-e.commands.Ready():
		}
	}
	return ctx.Err()
}

func (e *toyEngine) executeCommand(sequences map[engine.SequenceID]*toySequence, command engine.Command) {
	if command.Kind == engine.CommandStart {
		sequences[command.ID] = newToySequence(e.modelName, command.Sequence)
	}
	if sequence := sequences[command.ID]; sequence != nil {
		sequence.limit = max(sequence.limit, command.Limit)
		sequence.isClosing = sequence.isClosing || command.Kind == engine.CommandClose
	}
}

// runSteps would be one batched forward pass in a real engine.
func runSteps(sequences map[engine.SequenceID]*toySequence) (events []engine.Event) {
	for id, sequence := range sequences {
		event, hasEvent := sequence.runStep()
		if !hasEvent {
			continue
		}
		event.ID = id
		events = append(events, event)
		if event.Kind == engine.EventClosed {
			delete(sequences, id)
		}
	}
	return events
}
