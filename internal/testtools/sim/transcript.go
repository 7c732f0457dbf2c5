package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// transcript is the reference model of a session: its released turns and events,
// verified against the fake engine's definition.
type transcript struct {
	model    string
	seed     uint64
	verifier *fake.Verifier
	entries  [][]byte
	// events[i] is the encoded event with ID i+1.
	events [][]byte
	// turns is indexed by the ID of the event before the turn.
	turns map[uint64]*wire.Turn

	// running is the turn without a done event, if any, and text its output.
	running     *wire.Turn
	text        string
	outputCount int
}

func newTranscript() transcript { return transcript{turns: map[uint64]*wire.Turn{}} }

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
		if t.verifier == nil {
			t.model, t.seed = entry.Turn.Model, entry.Turn.Seed
			t.verifier = fake.NewVerifier(t.model, t.seed, storedBlockSize)
		}
		t.turns[t.getLastEventID()], t.running, t.text, t.outputCount = entry.Turn, entry.Turn, "", 0
		t.verifier.AppendInput(string(entry.Turn.Context.Suffix))
	case wire.EntryToken:
		if reason := t.getFinishReason(); reason != wire.FinishCancelled {
			return fmt.Errorf("event %d is a token, expected finish reason %v", len(t.events), reason)
		}
		t.text, t.outputCount = t.text+string(entry.Text), t.outputCount+1
		return t.verifier.CheckToken(entry.Token, string(entry.Text))
	default:
		expected := wire.Done{
			Reason: t.getFinishReason(), InputTokens: len(t.running.Context.Suffix) / wire.TokenSize, CachedTokens: entry.Done.CachedTokens, State: entry.Done.State,
			OutputTokens: t.outputCount, ContextTokens: t.verifier.CountTokens(),
		}
		if t.running = nil; !reflect.DeepEqual(entry.Done, expected) {
			return fmt.Errorf("event %d is %+v, expected %+v", len(t.events), entry.Done, expected)
		}
	}
	return nil
}

// hasTurn reports whether request, a create or a turn, is part of the transcript.
func (t *transcript) hasTurn(request *wire.Request) bool {
	turn, exists := t.turns[request.After]
	return exists && string(turn.Context.Suffix) == string(request.Input) && uint64(turn.MaxTokens) == request.MaxTokens &&
		slices.Equal(turn.Stop, request.Stop) &&
		(request.After > 0 || t.model == request.Model && t.seed == request.Seed)
}
