package upstream_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/llamaserver"
	"github.com/caldera-inference/tandem/internal/upstream/mockserver"
)

var waitUntil = polling.NewWaiter(time.Minute)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newConfig(url string) upstream.Config {
	return upstream.Config{
		URL: url, SilenceTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
		Drivers: map[string]func(*upstream.Client) upstream.Driver{"llamacpp": llamaserver.New},
	}
}

// blockCounter is an engine.Blocks without content.
type blockCounter int

func (b *blockCounter) Len() int      { return int(*b) }
func (b *blockCounter) At(int) []byte { return nil }
func (b *blockCounter) Append() ([]byte, error) {
	*b++
	return nil, nil
}

// testNode runs an engine, and records its events.
type testNode struct {
	*upstream.Engine
	t *testing.T
	// failure receives the result of Run.
	failure chan error

	mutex  sync.Mutex
	lastID engine.SequenceID
	// events has each element of engine.Event.Preceding as an event of its own, before its group's last.
	events map[engine.SequenceID][]engine.Event
}

func startNode(t *testing.T, config upstream.Config) *testNode {
	instance, err := upstream.Open(t.Context(), config)
	mustSucceed(t, err)
	return runEngine(t, instance)
}

func runEngine(t *testing.T, instance *upstream.Engine) *testNode {
	n := &testNode{Engine: instance, t: t, failure: make(chan error, 1), events: map[engine.SequenceID][]engine.Event{}}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	t.Cleanup(cancel)
	group.Go(func() {
		n.failure <- instance.Run(ctx, func(events []engine.Event) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			for _, event := range events {
				n.events[event.ID] = append(append(n.events[event.ID], event.Preceding...), event)
			}
		})
	})
	waitUntil(t, "the engine is ready", func() bool { return len(n.listEvents(0, engine.EventReady)) > 0 })
	return n
}

func (n *testNode) listEvents(id engine.SequenceID, kind engine.EventKind) []engine.Event {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(n.events[id]), func(event engine.Event) bool { return event.Kind != kind })
}

func (n *testNode) renderTurn(parameters engine.Parameters, maxTokens int) engine.Sequence {
	prompt, err := n.Render(n.t.Context(), engine.Input{Model: mockserver.Model, Parameters: parameters, Messages: []engine.Message{{Role: engine.RoleUser, Text: "Hello"}}})
	mustSucceed(n.t, err)
	encoded, err := json.Marshal(parameters)
	mustSucceed(n.t, err)
	return engine.Sequence{Model: mockserver.Model, Parameters: encoded, Tokens: prompt, OutputStart: len(prompt), MaxTokens: maxTokens}
}

// startSequence continues turn after the tokens of log.
func (n *testNode) startSequence(turn engine.Sequence, log []engine.Event) engine.SequenceID {
	if turn.Tokens = slices.Clone(turn.Tokens); turn.Blocks == nil {
		turn.Blocks = new(blockCounter)
	}
	for _, event := range log {
		turn.Tokens, turn.State = append(turn.Tokens, event.Token), event.State
	}
	n.lastID++
	n.Send([]engine.Command{{Kind: engine.CommandStart, ID: n.lastID, Limit: turn.OutputStart + turn.MaxTokens, Sequence: &turn}})
	return n.lastID
}

// finishTurn returns log with the rest of the turn, or the error of its sequence.
func (n *testNode) finishTurn(turn engine.Sequence, log []engine.Event) (result []engine.Event, err error) {
	id := n.startSequence(turn, log)
	waitUntil(n.t, "the turn has ended", func() bool {
		if closes := n.listEvents(id, engine.EventClosed); len(closes) > 0 {
			err = closes[0].Err
		}
		result = slices.Concat(log, n.listEvents(id, engine.EventToken))
		return err != nil || len(result) >= turn.MaxTokens || len(result) > 0 && result[len(result)-1].Finish != engine.FinishNone
	})
	n.Send([]engine.Command{{Kind: engine.CommandClose, ID: id}})
	return result, err
}

// describeOutput returns what a client gets of log.
func describeOutput(log []engine.Event) string {
	var output upstream.Chunk
	for _, event := range log {
		output.Append(upstream.Chunk{Text: event.Text, Deltas: event.Deltas, Finish: event.Finish})
	}
	var deltas []string
	for _, delta := range output.Deltas {
		deltas = append(deltas, string(delta.Text))
	}
	return fmt.Sprintf("%d tokens, text %s, deltas %s, finish %d", len(log), output.Text, deltas, output.Finish)
}

// isInsideGroup reports whether the token at index of log belongs to the same event as its predecessor.
func isInsideGroup(log []engine.Event, index int) bool {
	for end := index; end < len(log); end++ {
		if end-len(log[end].Preceding) < index {
			return true
		}
	}
	return false
}

// checkContinuations finishes turn from its start, and again after each of its events.
func (n *testNode) checkContinuations(turn engine.Sequence, expected string) {
	n.t.Helper()
	var reference []engine.Event
	for count := 0; count == 0 || count < len(reference); count++ {
		if isInsideGroup(reference, count) {
			continue
		}
		log, err := n.finishTurn(turn, reference[:count])
		if actual := describeOutput(log); err != nil || actual != expected {
			n.t.Fatalf("after %d tokens: got %.300q and error %v, expected %.300q", count, actual, err, expected)
		}
		if count == 0 {
			reference = log
		}
	}
}
