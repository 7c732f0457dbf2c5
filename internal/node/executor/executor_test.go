package executor

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	blockSize  = 64
	blockCount = 3
	stateSize  = 8
)

func newExecutor(t *testing.T) *Executor {
	store, err := blockstore.New(blockSize, blockCount*blockSize)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return New(engine.Info{BlockSize: blockSize, TokensPerBlock: 1, StateSize: stateSize}, store)
}

func startSequence(e *Executor, id engine.SequenceID, handles ...blockstore.Handle) engine.Blocks {
	command := generation.Command{Command: engine.Command{Kind: engine.CommandStart, ID: id, Sequence: &engine.Sequence{Tokens: make([]uint32, blockCount)}}, Blocks: handles}
	return e.AppendCommands(nil, []generation.Command{command})[0].Sequence.Blocks
}

func emitEvent(e *Executor, event engine.Event) generation.Output {
	return e.AppendOutputs(nil, []engine.Event{event})[0]
}

// appendBlock appends a block that is filled with value, and returns a copy of it.
func appendBlock(t *testing.T, blocks engine.Blocks, value byte) []byte {
	block, err := blocks.Append()
	if err != nil {
		t.Fatal(err)
	}
	content := bytes.Repeat([]byte{value}, blockSize)
	copy(block, content)
	return content
}

func requireReferenced(t *testing.T, e *Executor, expected int) {
	t.Helper()
	if actual := e.store.CountReferenced(); actual != expected {
		t.Fatalf("%d blocks are referenced, expected %d", actual, expected)
	}
}

func TestBlockLivesUntilItsLastReference(t *testing.T) {
	e := newExecutor(t)
	content := appendBlock(t, startSequence(e, 1), 'a')
	published := emitEvent(e, engine.Event{Kind: engine.EventProgress, ID: 1}).Blocks
	published = append(published, emitEvent(e, engine.Event{Kind: engine.EventClosed, ID: 1}).Blocks...)
	if len(published) != 1 || published[0].Checksum != blockstore.ComputeChecksum(content) {
		t.Fatalf("published blocks are %+v, expected one with checksum %d", published, blockstore.ComputeChecksum(content))
	}
	requireReferenced(t, e, 1)

	// The node drops its reference while the next sequence still reads the block.
	blocks := startSequence(e, 2, published[0].Handle)
	e.store.Release(published[0].Handle)
	nextContent := appendBlock(t, blocks, 'b')
	if blocks.Len() != 2 || !bytes.Equal(blocks.At(0), content) {
		t.Fatalf("the first of %d blocks is %q, expected %q", blocks.Len(), blocks.At(0), content)
	}
	published = emitEvent(e, engine.Event{Kind: engine.EventClosed, ID: 2}).Blocks
	if len(published) != 1 || !bytes.Equal(e.store.GetBytes(published[0].Handle), nextContent) {
		t.Fatalf("published blocks are %+v, expected only the appended one", published)
	}
	emitEvent(e, engine.Event{Kind: engine.EventClosed, ID: 2})
	requireReferenced(t, e, 1)
	e.store.Release(published[0].Handle)
	requireReferenced(t, e, 0)
}

func TestFailedEventPublishesNoBlock(t *testing.T) {
	longestText := make([]byte, engine.MaxTextSize)
	for name, test := range map[string]struct {
		event   engine.Event
		isValid bool
	}{
		"largest token":     {engine.Event{Kind: engine.EventToken, Text: longestText, State: make([]byte, stateSize)}, true},
		"empty token":       {engine.Event{Kind: engine.EventToken}, true},
		"long text":         {engine.Event{Kind: engine.EventToken, Text: make([]byte, engine.MaxTextSize+1)}, false},
		"long delta":        {engine.Event{Kind: engine.EventToken, Text: []byte("a"), Deltas: []engine.Delta{{Text: longestText}}}, false},
		"many empty deltas": {engine.Event{Kind: engine.EventToken, Deltas: make([]engine.Delta, engine.MaxTextSize+1)}, false},
		"partial character": {engine.Event{Kind: engine.EventToken, Text: []byte("漢")[:2]}, false},
		"invalid delta":     {engine.Event{Kind: engine.EventToken, Deltas: []engine.Delta{{Text: []byte{0xff}}, {}}}, false},
		"invalid preceding": {engine.Event{Kind: engine.EventToken, Preceding: []engine.Event{{Text: []byte{0xff}}}}, false},
		"large state":       {engine.Event{Kind: engine.EventToken, State: make([]byte, stateSize+1)}, false},
		"engine error":      {engine.Event{Kind: engine.EventClosed, Err: errors.New("injected failure")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := newExecutor(t)
			appendBlock(t, startSequence(e, 1), 'a')
			test.event.ID = 1
			output := emitEvent(e, test.event)
			if (output.Err == nil) != test.isValid || (len(output.Blocks) == 1) != test.isValid {
				t.Fatalf("the output has error %v and %d blocks, but isValid is %t", output.Err, len(output.Blocks), test.isValid)
			}
			e.ReleaseSequences()
			requireReferenced(t, e, len(output.Blocks))
		})
	}
}

func TestFullStoreFailsAppend(t *testing.T) {
	e := newExecutor(t)
	blocks := startSequence(e, 1)
	for range blockCount {
		appendBlock(t, blocks, 'a')
	}
	_, err := blocks.Append()
	if !errors.Is(err, blockstore.ErrFull) || blocks.Len() != blockCount {
		t.Fatalf("Append gave error %v and %d blocks, expected ErrFull and %d", err, blocks.Len(), blockCount)
	}
	e.ReleaseSequences()
	e.ReleaseSequences()
	requireReferenced(t, e, 0)
}

// recordingRenderer keeps the argument of Render.
type recordingRenderer struct {
	engine.Engine
	input engine.Input
}

func (r *recordingRenderer) Render(_ context.Context, input engine.Input) ([]uint32, error) {
	r.input = input
	return nil, nil
}

func TestPanicOfRenderIsAnError(t *testing.T) {
	if _, err := RenderRequest(t.Context(), (*recordingRenderer)(nil), "model", &wire.Request{}); err == nil || errors.Is(err, engine.ErrInvalidInput) {
		t.Errorf("error is %v, expected a failure of the engine", err)
	}
}

func TestRenderRequest(t *testing.T) {
	date := time.Date(2026, time.March, 4, 0, 0, 0, 0, time.UTC)
	messages := []engine.Message{{Role: engine.RoleUser, Text: "a"}}
	for name, test := range map[string]struct {
		request     wire.Request
		expected    engine.Input
		expectedErr error
	}{
		"first turn":    {request: wire.Request{Operation: wire.OperationCreate, Input: []byte("a")}, expected: engine.Input{Model: "model", Text: "a"}},
		"appended turn": {request: wire.Request{Operation: wire.OperationTurn, Input: []byte("a")}, expected: engine.Input{Model: "model", Text: "a", IsContinuation: true}},
		"resent history": {
			request:  wire.Request{Operation: wire.OperationContinue, IsConversation: true, Input: wire.AppendMessages(nil, messages...)},
			expected: engine.Input{Model: "model", Messages: messages},
		},
		"malformed conversation": {request: wire.Request{IsConversation: true, Input: []byte{0xff}}, expectedErr: engine.ErrInvalidInput},
		"malformed parameters":   {request: wire.Request{Parameters: []byte("{")}, expectedErr: engine.ErrInvalidInput},
	} {
		test.request.Trace.ArrivalTime = date.Add(23 * time.Hour).Unix()
		if test.expectedErr == nil {
			test.expected.Date = date
		}
		var renderer recordingRenderer
		_, err := RenderRequest(t.Context(), &renderer, "model", &test.request)
		if difference := cmp.Diff(test.expected, renderer.input); !errors.Is(err, test.expectedErr) || difference != "" {
			t.Errorf("%s: error is %v, expected %v; the input differs by %s", name, err, test.expectedErr, difference)
		}
	}
}
