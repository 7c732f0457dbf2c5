package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// The time from one start of the process to the next. It doubles while starts fail.
const (
	minStartInterval = 250 * time.Millisecond
	maxStartInterval = 30 * time.Second
)

// Config describes an engine process. Its output goes to the node's standard error.
type Config struct {
	// Command is the argument vector.
	Command []string
	// DefaultEnvironment has NAME=VALUE pairs that the node's environment overrides.
	DefaultEnvironment []string
	// StagingSize is the number of bytes of shared memory for block copies; 0 selects the default.
	StagingSize int64
	// BlockMemorySize is the number of bytes of shared memory in which the node stores the blocks of an engine with
	// groups; 0 selects the default. Only the pages in use cost memory, unless the engine pins them.
	BlockMemorySize int64
}

// Engine implements engine.Engine with an engine process. The process ends whenever Run
// returns, and the next call of Run starts another.
type Engine struct {
	config Config
	info   engine.Info
	memory *blockMemory
	// client is that of the latest process which had the expected info.
	client atomic.Pointer[client]

	// Only Start and Run use these.
	lastStart     time.Time
	startInterval time.Duration
}

// Start starts an engine process and waits until it is ready, however long it loads.
// The process is killed when ctx ends.
func Start(ctx context.Context, config Config) (*Engine, error) {
	if len(config.Command) == 0 {
		return nil, errors.New("the engine's command is empty")
	}
	memory, err := createBlockMemory(cmp.Or(config.BlockMemorySize, DefaultBlockMemorySize))
	if err != nil {
		return nil, err
	}
	e := &Engine{config: config, memory: memory, lastStart: time.Now(), startInterval: minStartInterval}
	c, err := startClient(ctx, config, memory)
	if err != nil {
		return nil, err
	}
	e.info = c.info
	e.client.Store(c)
	return e, nil
}

// Info implements engine.Engine.
func (e *Engine) Info() engine.Info { return e.info }

// GetBlockMemory returns the memory in which all Blocks and Objects must be, unless it is empty.
func (e *Engine) GetBlockMemory() engine.BlockMemory { return e.memory.BlockMemory }

// GetPID returns the ID of the engine process, or 0 while none is ready.
func (e *Engine) GetPID() int {
	if c := e.client.Load(); c.lifetime.Err() == nil {
		return c.process.command.Process.Pid
	}
	return 0
}

// Render implements engine.Engine. It fails while no process is ready.
func (e *Engine) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	return e.client.Load().renderInput(ctx, input)
}

// Send implements engine.Engine.
func (e *Engine) Send(commands []engine.Command) { e.client.Load().sequences.sendCommands(commands) }

// Run implements engine.Engine. It returns as soon as the process exits, misses its
// heartbeats or violates the protocol.
func (e *Engine) Run(ctx context.Context, emit func([]engine.Event)) error {
	if e.GetPID() == 0 {
		if err := e.restartProcess(ctx); err != nil {
			return err
		}
	}
	c := e.client.Load()
	defer context.AfterFunc(ctx, c.stop)()
	c.sequences.startEvents(emit)
	<-c.lifetime.Done()
	return context.Cause(c.lifetime)
}

func (e *Engine) restartProcess(ctx context.Context) error {
	// Two copies of the model may not fit in memory.
	if err := waitForValue(ctx, e.client.Load().process.exited); err != nil {
		return err
	}
	if err := waitForValue(ctx, time.After(e.startInterval-time.Since(e.lastStart))); err != nil {
		return err
	}
	e.lastStart = time.Now()
	e.startInterval = min(2*e.startInterval, maxStartInterval)
	c, err := startClient(ctx, e.config, e.memory)
	if err != nil {
		return err
	}
	if !c.info.IsEquivalent(e.info) {
		c.stop()
		return fmt.Errorf("the restarted engine describes itself as %+v, expected %+v; restart the node to change its engine", c.info, e.info)
	}
	e.startInterval = minStartInterval
	e.client.Store(c)
	return nil
}

func waitForValue[T any](ctx context.Context, channel <-chan T) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-channel:
		return nil
	}
}
