package remote

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
)

type testBlocks struct {
	blockSize int
	data      [][]byte
}

func (b *testBlocks) Len() int            { return len(b.data) }
func (b *testBlocks) At(index int) []byte { return b.data[index] }
func (b *testBlocks) Append() ([]byte, error) {
	b.data = append(b.data, make([]byte, b.blockSize))
	return b.data[len(b.data)-1], nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func startEngine(t testing.TB, role, argument string) *Engine {
	t.Helper()
	instance, err := Start(t.Context(), makeConfig(role, argument))
	requireNoError(t, err)
	return instance
}

// testRun is one call of Engine.Run.
type testRun struct {
	engine *Engine
	// ctx ends with the result of Run.
	ctx    context.Context
	events chan engine.Event
	lastID engine.SequenceID
}

func startRun(t testing.TB, instance *Engine) (*testRun, error) {
	ctx, cancel := context.WithCancelCause(t.Context())
	run := &testRun{engine: instance, ctx: ctx, events: make(chan engine.Event, 10000)}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		cancel(instance.Run(ctx, func(events []engine.Event) {
			for _, event := range events {
				run.events <- event
			}
		}))
	})
	_, err := run.waitForEvent(engine.EventReady)
	return run, err
}

func (r *testRun) waitForEvent(kind engine.EventKind) (engine.Event, error) {
	for {
		select {
		case event := <-r.events:
			if event.Kind == kind || event.Err != nil {
				return event, event.Err
			}
		case <-r.ctx.Done():
			return engine.Event{}, context.Cause(r.ctx)
		}
	}
}

// generateTokens continues a prompt of zeros.
func (r *testRun) generateTokens(model string, promptLength, tokenCount int, blocks *testBlocks) (events []engine.Event, err error) {
	r.lastID++
	blocks.blockSize = r.engine.Info().BlockSize
	sequence := &engine.Sequence{Model: model, Tokens: make([]uint32, promptLength), OutputStart: promptLength, Blocks: blocks}
	r.engine.Send([]engine.Command{{Kind: engine.CommandStart, ID: r.lastID, Limit: promptLength + tokenCount, Sequence: sequence}})
	for range tokenCount {
		event, err := r.waitForEvent(engine.EventToken)
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	r.engine.Send([]engine.Command{{Kind: engine.CommandClose, ID: r.lastID}})
	_, err = r.waitForEvent(engine.EventClosed)
	return events, err
}

func TestConformance(t *testing.T) {
	enginetest.Run(t, func(t *testing.T) engine.Engine { return startEngine(t, "fake", "20000") }, fake.RandomModel)
}

// TestBlocksSurviveStaging exports and imports several times the ring and the windows.
func TestBlocksSurviveStaging(t *testing.T) {
	for _, blockSize := range []int{12240, 3 << 20} {
		run, err := startRun(t, startEngine(t, "importing", strconv.Itoa(blockSize)))
		requireNoError(t, err)
		promptLength := 4 * ringSize / blockSize * fake.TokensPerBlock
		var blocks testBlocks
		_, err = run.generateTokens(fake.Model, promptLength, 1, &blocks)
		requireNoError(t, err)
		events, err := run.generateTokens(fake.Model, promptLength, 3*blocks.Len(), &blocks)
		requireNoError(t, err)
		verifier := fake.NewVerifier(fake.Model, 0, blockSize)
		verifier.AppendTokens(make([]uint32, promptLength))
		for _, event := range events {
			requireNoError(t, verifier.CheckToken(event.Token, string(event.Text)))
		}
	}
}

func TestRender(t *testing.T) {
	instance := startEngine(t, "fake", "16")
	input := engine.Input{Model: fake.AgentModel, Parameters: engine.Parameters{Tools: []engine.Tool{{Name: "ping"}}}, Messages: []engine.Message{
		{Role: engine.RoleUser, Name: "ann", Text: "<é>"},
		{Role: engine.RoleAssistant, Tokens: []uint32{1, 1 << 31}},
		{Role: engine.RoleAssistant, ToolCalls: []engine.ToolCall{{ID: "1", Name: "ping", Arguments: "{}"}}},
		{Role: engine.RoleTool, ToolCallID: "1"},
	}}
	expected, err := fake.RenderInput(input)
	requireNoError(t, err)
	if actual, err := instance.Render(t.Context(), input); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("Render returned %v and error %v, expected %v", actual, err, expected)
	}
	if _, err := instance.Render(t.Context(), engine.Input{Model: "other"}); !errors.Is(err, engine.ErrInvalidInput) {
		t.Errorf("Render for an unknown model returned %v, expected ErrInvalidInput", err)
	}
}

func TestFailedProcessIsRestarted(t *testing.T) {
	t.Setenv("BLOCK_SIZE", "16")
	instance := startEngine(t, "fake", "$BLOCK_SIZE")
	for signal, expected := range map[syscall.Signal]string{syscall.SIGKILL: "exited", syscall.SIGSTOP: "no heartbeat", syscall.SIGTERM: "exited"} {
		run, err := startRun(t, instance)
		requireNoError(t, err)
		_, err = run.generateTokens(fake.Model, 100, 1, &testBlocks{})
		requireNoError(t, err)
		stopwatch := hoststall.Start()
		requireNoError(t, instance.client.Load().process.command.Process.Signal(signal))
		_, err = run.waitForEvent(engine.EventToken)
		requireError(t, err, expected)
		if elapsed := stopwatch.Elapsed(); elapsed > 3*time.Second {
			t.Errorf("signal %q was noticed after %v", signal, elapsed)
		}
		_, err = instance.Render(t.Context(), engine.Input{Model: fake.Model})
		requireError(t, err, expected)
	}
	t.Setenv("BLOCK_SIZE", "32")
	_, err := startRun(t, instance)
	requireError(t, err, "restart the node")
	t.Setenv("BLOCK_SIZE", "16")
	_, err = startRun(t, instance)
	requireNoError(t, err)
}

func TestStartFailures(t *testing.T) {
	for expected, config := range map[string]Config{
		"exit status 1": makeConfig("fake", "17"),
		"version 3":     makeConfig("scripted", ""),
		"no such file":  {Command: []string{t.TempDir() + "/absent"}},
	} {
		_, err := Start(t.Context(), config)
		requireError(t, err, expected)
	}
}

func TestProtocolViolationEndsRun(t *testing.T) {
	for expected := range violations {
		run, err := startRun(t, startEngine(t, "scripted", expected))
		requireNoError(t, err)
		_, err = run.generateTokens(fake.Model, 100, 1, &testBlocks{})
		requireError(t, err, expected)
	}
}

func TestFrozenProcessEndsWithNode(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	arguments := makeConfig("node", "").Command
	node := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	output, err := node.StdoutPipe()
	requireNoError(t, err)
	// The engine inherits this pipe, so Wait also waits for the engine's exit.
	node.Stderr = t.Output()
	node.WaitDelay = 30 * time.Second // A frozen engine never exits by itself.
	requireNoError(t, node.Start())
	var enginePID int
	_, err = fmt.Fscan(output, &enginePID)
	if err != nil || enginePID <= 0 {
		t.Fatalf("the node printed the engine's PID %d: %v", enginePID, err)
	}
	requireNoError(t, syscall.Kill(enginePID, syscall.SIGSTOP))
	start := time.Now()
	requireNoError(t, node.Process.Kill())
	requireError(t, node.Wait(), "killed")
	if time.Since(start) >= node.WaitDelay {
		t.Errorf("engine process %d outlived its node", enginePID)
		requireNoError(t, syscall.Kill(enginePID, syscall.SIGKILL))
	}
}

// BenchmarkRestore measures the time from a start with 98 MB of blocks to its first token.
func BenchmarkRestore(b *testing.B) {
	for _, blockSize := range []int{12240, 2 << 20} {
		b.Run(strconv.Itoa(blockSize), func(b *testing.B) {
			run, err := startRun(b, startEngine(b, "importing", strconv.Itoa(blockSize)))
			requireNoError(b, err)
			blockCount := 8000 * 12240 / blockSize
			var blocks testBlocks
			restoreSequence := func() {
				_, err := run.generateTokens(fake.RandomModel, blockCount*fake.TokensPerBlock, 1, &blocks)
				requireNoError(b, err)
			}
			restoreSequence() // Computes the blocks.
			restoreSequence() // Allocates the cache.
			b.SetBytes(int64(blockCount * blockSize))
			for b.Loop() {
				restoreSequence()
			}
		})
	}
}
