package upstream_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/mockserver"
)

type generateFunc func(ctx context.Context, request *upstream.Request, emit func(upstream.Chunk)) error

// stubDriver needs no server, so it can run on a simulated clock.
type stubDriver struct {
	upstream.Driver
	slotCount int
	generate  generateFunc
}

func (d stubDriver) Describe(context.Context, []upstream.Model) (upstream.Description, error) {
	return upstream.Description{Models: []string{mockserver.Model}, MaxContextTokens: 1 << 20, SlotCount: d.slotCount}, nil
}

func (stubDriver) CheckHealth(context.Context) error { return nil }

func (d stubDriver) Generate(ctx context.Context, request *upstream.Request, emit func(upstream.Chunk)) error {
	return d.generate(ctx, request, emit)
}

func startStubNode(t *testing.T, slotCount int, generate generateFunc) *testNode {
	return runEngine(t, upstream.NewWithDriver(t, mockserver.Model, stubDriver{slotCount: slotCount, generate: generate}))
}

func newTurn(promptLength, maxTokens int) engine.Sequence {
	return engine.Sequence{Model: mockserver.Model, Tokens: make([]uint32, promptLength), OutputStart: promptLength, MaxTokens: maxTokens}
}

// replayChunks returns a driver that continues only after one of chunks that is not held, and needs its state.
func replayChunks(chunks ...upstream.Chunk) generateFunc {
	return func(_ context.Context, request *upstream.Request, emit func(upstream.Chunk)) error {
		var previous upstream.Chunk
		for index, chunk := range chunks {
			if slices.Equal(previous.Tokens, request.Tokens[request.OutputStart:]) && !previous.IsHeld && slices.Equal(previous.State, request.State) {
				for _, chunk := range chunks[index:] {
					emit(chunk)
				}
				return nil
			}
			previous.Append(chunk)
		}
		return fmt.Errorf("cannot continue after %v with the state %q", request.Tokens[request.OutputStart:], request.State)
	}
}

func newDelta(kind engine.DeltaKind, text string) []engine.Delta {
	return []engine.Delta{{Kind: kind, Text: []byte(text)}}
}

func TestChunksAreAtomic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, replayChunks(
			upstream.Chunk{Tokens: []uint32{1, 2, 3}, Deltas: newDelta(engine.DeltaReasoning, "why"), State: []byte("first")},
			upstream.Chunk{Tokens: []uint32{4, 5}, Text: []byte("text"), State: []byte("second")},
			upstream.Chunk{Tokens: []uint32{6}, Deltas: newDelta(engine.DeltaToolName, "f"), IsHeld: true},
			upstream.Chunk{Tokens: slices.Repeat([]uint32{7}, 200), Deltas: newDelta(engine.DeltaToolArguments, "{")},
			upstream.Chunk{Deltas: newDelta(engine.DeltaToolArguments, "}"), Finish: engine.FinishToolCalls},
		))
		node.checkContinuations(newTurn(10, 999), "206 tokens, text text, deltas [why f {}], finish 2")
		node.checkContinuations(newTurn(10, 150), "150 tokens, text text, deltas [why f {], finish 0")
	})
}

func TestLargeOutputIsDividedAmongTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := strings.Repeat("漢", engine.MaxTextSize/2)
		node := startStubNode(t, 0, replayChunks(upstream.Chunk{
			Tokens: make([]uint32, 9), Text: []byte(text), Finish: engine.FinishToolCalls,
			Deltas: slices.Concat(newDelta(engine.DeltaReasoning, text), newDelta(engine.DeltaToolName, "f"), newDelta(engine.DeltaToolArguments, text)),
		}))
		log, err := node.finishTurn(newTurn(10, 99), nil)
		mustSucceed(t, err)
		if describeOutput(log) != fmt.Sprintf("9 tokens, text %s, deltas [%[1]s f %[1]s], finish 2", text) {
			t.Error("the output has changed")
		}
		for index, event := range log {
			size := len(event.Text)
			for _, delta := range event.Deltas {
				size += 1 + len(delta.Text)
			}
			if size > engine.MaxTextSize || len(event.Text)%len("漢") != 0 || len(event.State) > node.Info().StateSize {
				t.Errorf("token %d has %d bytes of output, %d of text and %d of state", index, size, len(event.Text), len(event.State))
			}
		}
	})
}

func TestTurnContinuesAroundLargeChunk(t *testing.T) {
	for _, chunk := range []upstream.Chunk{
		{Tokens: make([]uint32, 9), Text: []byte(strings.Repeat("a", 2*engine.MaxTextSize))},
		{Tokens: make([]uint32, 900), Text: []byte("a")},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := startStubNode(t, 0, replayChunks(chunk, upstream.Chunk{Tokens: []uint32{1}, Finish: engine.FinishStop}))
			node.checkContinuations(newTurn(10, 999), fmt.Sprintf("%d tokens, text %s, deltas [], finish 1", len(chunk.Tokens)+1, chunk.Text))
		})
	}
}

// A parser may withhold a whole tool call, and release it with the turn's last token.
func TestLastTokenReleasesLargeOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := strings.Repeat("a", 2*engine.MaxTextSize)
		chunks := slices.Repeat([]upstream.Chunk{{Tokens: make([]uint32, 50)}}, 19)
		node := startStubNode(t, 0, replayChunks(append(chunks, upstream.Chunk{Tokens: []uint32{1}, Text: []byte(text), Finish: engine.FinishStop})...))
		node.checkContinuations(newTurn(10, 999), "951 tokens, text "+text+", deltas [], finish 1")
	})
}

func TestOnlyTheFirstPrefillIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, func(_ context.Context, _ *upstream.Request, emit func(upstream.Chunk)) error {
			emit(upstream.Chunk{IsPrefilling: true, PrefilledTokens: 7})
			emit(upstream.Chunk{Tokens: []uint32{1}, Finish: engine.FinishStop})
			return nil
		})
		for outputCount, expected := range []int{7, 0} {
			log, err := node.finishTurn(newTurn(10, 99), make([]engine.Event, outputCount))
			if mustSucceed(t, err); log[outputCount].PrefilledTokens != expected {
				t.Errorf("after %d tokens, PrefilledTokens is %d, expected %d", outputCount, log[outputCount].PrefilledTokens, expected)
			}
		}
	})
}

func TestPrefillMayBeReportedAfterTheLastToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, func(_ context.Context, _ *upstream.Request, emit func(upstream.Chunk)) error {
			emit(upstream.Chunk{Tokens: []uint32{1}})
			time.Sleep(time.Second)
			emit(upstream.Chunk{PrefilledTokens: 7})
			return nil
		})
		log, err := node.finishTurn(newTurn(10, 1), nil)
		if mustSucceed(t, err); log[0].PrefilledTokens != 7 {
			t.Errorf("PrefilledTokens is %d, expected 7", log[0].PrefilledTokens)
		}
	})
}

func TestAbortedStreamFailsItsSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, replayChunks(upstream.Chunk{Tokens: []uint32{1}}, upstream.Chunk{Tokens: []uint32{2}, IsHeld: true}))
		if log, err := node.finishTurn(newTurn(10, 99), nil); len(log) != 1 || err == nil {
			t.Errorf("got %d tokens and error %v, expected one token and a failure", len(log), err)
		}
	})
}

// Each request prefills for a second, and one slot runs one request.
func TestResumedTurnsStartShortestFirst(t *testing.T) {
	const expected = "[100 200 9000 30000 50000 10]"
	for slotCount := range 2 {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			startTimes := map[int]time.Time{}
			node := startStubNode(t, slotCount, func(_ context.Context, request *upstream.Request, emit func(upstream.Chunk)) error {
				mutex.Lock()
				startTimes[request.OutputStart] = time.Now()
				mutex.Unlock()
				time.Sleep(time.Second)
				emit(upstream.Chunk{Tokens: []uint32{1}, Finish: engine.FinishStop})
				return nil
			})
			for _, length := range []int{50_000, 100, 30_000, 200, 9000} {
				node.startSequence(newTurn(length, 99), make([]engine.Event, 1))
				time.Sleep(time.Millisecond)
			}
			node.startSequence(newTurn(10, 99), nil)
			time.Sleep(time.Minute)
			mutex.Lock()
			defer mutex.Unlock()
			order := []int{50_000, 30_000, 9000, 200, 100, 10}
			slices.SortStableFunc(order, func(a, b int) int { return startTimes[a].Compare(startTimes[b]) })
			isOverlapping := startTimes[200].Sub(startTimes[100]) < time.Second
			if fmt.Sprint(order) != expected || isOverlapping != (slotCount == 0) {
				t.Errorf("with %d slots the order is %v, and the overlap of the short ones %v; expected %s", slotCount, order, isOverlapping, expected)
			}
		})
	}
}

func TestProgressCoversOnlyThePrefill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, func(ctx context.Context, _ *upstream.Request, _ func(upstream.Chunk)) error {
			<-ctx.Done()
			return ctx.Err()
		})
		id := node.startSequence(newTurn(4000, 99), nil)
		var counts []int
		for range 4 {
			time.Sleep(2 * time.Minute)
			node.startSequence(newTurn(100_000, 99), nil) // It is too late to explain the silence.
			counts = append(counts, len(node.listEvents(id, engine.EventProgress)))
		}
		if counts[0] == 0 || counts[1] == counts[0] || counts[3] != counts[1] {
			t.Errorf("the counts of progress events are %v, expected them to grow for two to four minutes", counts)
		}
	})
}
