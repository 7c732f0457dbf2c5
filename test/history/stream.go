package history

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sessionView merges what all clients of one session sent and received.
type sessionView struct {
	// turns and cancels are keyed by the ID of the event before the turn, or by the
	// cancel's parameter after.
	turns   map[uint64]Request
	cancels map[uint64]bool
	events  map[uint64]Event
	// mayEndCancelled reports a delete, which first cancels the last turn, and a fault that can delay the deletion.
	mayEndCancelled bool
}

// checkSingleStream checks promise 2: all clients of a session see one sequence
// of events, without gaps or duplicates, which is what the model generates from
// their requests, in the one valid encoding.
func (c *checker) checkSingleStream() {
	views := map[string]*sessionView{}
	for _, exchange := range c.Exchanges {
		sessionID := exchange.Request.SessionID
		if views[sessionID] == nil {
			views[sessionID] = &sessionView{map[uint64]Request{}, map[uint64]bool{}, map[uint64]Event{}, false}
		}
		if exchange.Operation == wire.OperationDelete && len(c.Faults) > 0 {
			views[sessionID].mayEndCancelled = true
		}
		if err := views[sessionID].addExchange(exchange); err != nil {
			c.reportf(sessionID, "request at %v: %v", exchange.SentAt, err)
		}
	}
	for sessionID, view := range views {
		if err := view.verifyEvents(c.BlockSize, c.Layout, c.limits.AllowAbandonment); err != nil {
			c.reportf(sessionID, "%v", err)
		}
	}
}

func (v *sessionView) addExchange(exchange *Exchange) error {
	cursor := exchange.Request.After
	switch exchange.Operation {
	case wire.OperationCreate, wire.OperationTurn:
		// A request without a response may have been applied.
		if _, isKnown := v.turns[cursor]; !isKnown || exchange.Status == http.StatusOK {
			v.turns[cursor] = exchange.Request
		}
	case wire.OperationCancel:
		v.cancels[cursor] = true
	}
	for index, event := range exchange.Events {
		fields := event.parseFields()
		if fields.kind != kindToken && index != len(exchange.Events)-1 {
			return fmt.Errorf("the stream continues after %q", event.Text)
		}
		if fields.kind == kindError {
			break
		}
		if cursor++; fields.id != cursor {
			return fmt.Errorf("received event %d, expected %d", fields.id, cursor)
		}
		if other, isKnown := v.events[cursor]; isKnown && other.Text != event.Text {
			return fmt.Errorf("received %q, but another connection received %q", event.Text, other.Text)
		}
		v.events[cursor] = event
	}
	return nil
}

func (v *sessionView) verifyEvents(blockSize int, layout fake.Layout, allowAbandonment bool) error {
	verifier := fake.NewVerifier(v.turns[0].Model, v.turns[0].Seed, blockSize)
	verifier.SetLayout(layout)
	var turn Request
	var inputCount, outputCount int
	isIdle, wasCancelled := true, false
	for after := range uint64(len(v.events)) {
		event, wasReceived := v.events[after+1]
		if !wasReceived {
			return fmt.Errorf("no client received event %d, so later events cannot be verified", after+1)
		}
		if isIdle {
			var wasRequested bool
			if turn, wasRequested = v.turns[after]; !wasRequested {
				return fmt.Errorf("event %d starts a turn that no client requested", after+1)
			}
			inputCount, outputCount, wasCancelled = verifier.AppendInput(turn.Prompt+turn.Input), 0, allowAbandonment
		}
		wasCancelled = wasCancelled || v.cancels[after] || v.mayEndCancelled && after+1 == uint64(len(v.events))

		fields := event.parseFields()
		var expected string
		if isIdle = outputCount == turn.MaxTokens || wasCancelled && fields.kind == kindDone; isIdle {
			reason := wire.FinishLength
			if outputCount < turn.MaxTokens {
				reason = wire.FinishCancelled
			}
			expected = FormatDone(after+1, wire.Done{Reason: reason, InputTokens: inputCount, OutputTokens: outputCount, ContextTokens: verifier.CountTokens()})
		} else {
			expected = FormatToken(after+1, fields.Token, fields.Text)
			outputCount++
		}
		if event.Text != expected {
			return fmt.Errorf("received %q, expected %q", event.Text, expected)
		}
		if !isIdle {
			if err := verifier.CheckToken(fields.Token, fields.Text); err != nil {
				return fmt.Errorf("event %d: %w", after+1, err)
			}
		}
	}
	return nil
}

// FormatToken returns the Event.Text of a token.
func FormatToken(id uint64, token uint32, text string) string {
	quoted, _ := json.Marshal(text) // A string cannot fail.
	return fmt.Sprintf("id: %d\nevent: token\ndata: {\"token\":%d,\"text\":%s}", id, token, quoted)
}

// FormatDone returns the Event.Text of a done event.
func FormatDone(id uint64, done wire.Done) string {
	return fmt.Sprintf("id: %d\nevent: done\ndata: "+`{"finish_reason":"%s","input_tokens":%d,"output_tokens":%d,"context_tokens":%d}`,
		id, done.Reason, done.InputTokens, done.OutputTokens, done.ContextTokens)
}
