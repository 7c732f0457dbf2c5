package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// transcript is the reference model of a session: its released turns and events,
// verified against the fake engine's definition.
type transcript struct {
	layout   fake.Layout
	verifier *fake.Verifier
	entries  [][]byte
	// events[i] is the encoded event with ID i+1.
	events [][]byte
	// turns is indexed by the ID of the event before the turn.
	turns map[uint64]releasedTurn

	// running is the turn without a done event, if any, and text its output, if it has stop strings.
	running                 *wire.Turn
	text                    string
	inputCount, outputCount int
}

type releasedTurn struct {
	*wire.Turn
	// inputHash covers the encoded tokens of the request's whole input.
	inputHash uint64
}

func newTranscript(layout fake.Layout) transcript {
	return transcript{layout: layout, turns: map[uint64]releasedTurn{}}
}

func (t *transcript) getLastEventID() uint64 { return uint64(len(t.events)) }

// getFinishReason returns the only reason for which the running turn can end now.
func (t *transcript) getFinishReason() wire.FinishReason {
	switch {
	case slices.ContainsFunc(t.running.Stop, func(stop string) bool { return strings.Contains(t.text, stop) }):
		return wire.FinishStop
	case t.outputCount == t.running.MaxTokens:
		return wire.FinishLength
	}
	return wire.FinishCancelled
}

func (t *transcript) appendEntry(encoded []byte) error {
	var entry wire.Entry
	if _, err := entry.Decode(encoded); err != nil {
		return err
	}
	if (t.running == nil) != (entry.Kind == wire.EntryTurn) {
		return fmt.Errorf("entry of kind %d follows event %d", entry.Kind, len(t.events))
	}
	if t.entries = append(t.entries, encoded); entry.IsEvent() {
		t.events = append(t.events, encoded)
	}
	switch entry.Kind {
	case wire.EntryTurn:
		t.startTurn(entry.Turn)
	case wire.EntryToken:
		if reason := t.getFinishReason(); reason != wire.FinishCancelled {
			return fmt.Errorf("event %d is a token, expected finish reason %v", len(t.events), reason)
		}
		t.outputCount++
		if len(t.running.Stop) > 0 {
			t.text += string(entry.Text)
		}
		return t.verifier.CheckToken(entry.Token, string(entry.Text))
	default:
		expected := wire.Done{
			Reason: t.getFinishReason(), InputTokens: t.inputCount, CachedTokens: min(entry.Done.CachedTokens, t.inputCount), State: entry.Done.State,
			OutputTokens: t.outputCount, ContextTokens: t.verifier.CountTokens(), Abandonment: entry.Done.Abandonment,
		}
		if t.running = nil; !reflect.DeepEqual(entry.Done, expected) {
			return fmt.Errorf("event %d is %+v, expected %+v", len(t.events), entry.Done, expected)
		}
	}
	return nil
}

// startTurn restarts the model at the first turn, and at each that has a whole conversation as its input.
func (t *transcript) startTurn(turn *wire.Turn) {
	input := turn.Context.Suffix
	if t.verifier == nil || !turn.Signature.IsZero() {
		t.verifier = fake.NewVerifier(turn.Model, turn.Seed, storedBlockSize)
		t.verifier.SetLayout(t.layout)
		input = wire.EncodeTokens(computeContext(t.entries))
	}
	t.turns[t.getLastEventID()] = releasedTurn{turn, xxh3.Hash(input)}
	t.running = turn
	t.text = ""
	t.inputCount = t.verifier.AppendInput(string(input))
	t.outputCount = 0
}

// hasTurn reports whether request, a create or a turn, is part of the transcript.
func (t *transcript) hasTurn(request *wire.Request) bool {
	turn, exists := t.turns[request.After]
	return exists && turn.inputHash == xxh3.Hash(renderInput(request)) && (uint64(turn.MaxTokens) == request.MaxTokens || request.MaxTokens == 0) &&
		slices.Equal(turn.Stop, request.Stop) &&
		(request.Operation == wire.OperationTurn || turn.Model == request.Model && turn.Seed == request.Seed) &&
		(request.Operation != wire.OperationTurn || request.After > 0)
}

// renderInput returns the encoded tokens of request.
func renderInput(request *wire.Request) []byte {
	if !request.IsConversation {
		return request.Input
	}
	messages, err := wire.DecodeMessages(request.Input)
	requireNoError(err)
	tokens, err := fake.RenderInput(engine.Input{Model: request.Model, Messages: messages})
	requireNoError(err)
	return wire.EncodeTokens(tokens)
}
