package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/member/transport"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/executor"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// engineStopTimeout is how long a stopping node waits for the engine.
	engineStopTimeout = time.Second
	// engineRestartDelay separates a failure of the engine from its next start.
	engineRestartDelay = 200 * time.Millisecond
	restartLogInterval = 10 * time.Second
	// renderTimeout ends a call of engine.Engine.Render, which then counts as the engine's failure.
	renderTimeout = 30 * time.Second
	// releaseBatchSize blocks share one lock of the store. It is within storeSlackBlocks.
	releaseBatchSize = 256
	// resultBatchSize directory results hold the driver for about a millisecond.
	resultBatchSize = 16
	// Engine work above these sizes can compute for a millisecond or more.
	largePrefillTokens = 512
	largeInputBytes    = 512 << 10
)

var errEngineStopped = errors.New("the engine stopped")

// environment implements host.Environment and transport.Handler. The Host calls it
// with the driver locked, so no method waits for the engine: a stuck engine must not stop
// the Host from handing sessions over.
type environment struct {
	*transport.Transport
	node          *Node
	executor      *executor.Executor
	ctx           context.Context     // of engine calls
	storeUsers    sync.WaitGroup      // engine calls and disk jobs
	commands      []engine.Command    // reused by SendCommands
	released      []blockstore.Handle // until flushReleases
	outputs       sync.Pool           // of *[]generation.Output
	results       *queue.Queue[wire.DirectoryResult]
	malformedLog  rate.Sometimes
	diskErrorLog  rate.Sometimes
	storeErrorLog rate.Sometimes
	// cancelRun ends the latest call of engine.Engine.Run.
	cancelRun atomic.Pointer[context.CancelCauseFunc]
}

func newEnvironment(n *Node) *environment {
	return &environment{
		node:          n,
		executor:      executor.New(n.config.Session.Engine, n.store),
		outputs:       sync.Pool{New: func() any { return new([]generation.Output) }},
		diskErrorLog:  rate.Sometimes{Interval: time.Minute},
		storeErrorLog: rate.Sometimes{Interval: 5 * time.Second},
		results:       queue.New[wire.DirectoryResult](),
		malformedLog:  rate.Sometimes{Interval: 5 * time.Second},
	}
}

// start begins accepting connections and running the engine until ctx ends.
func (e *environment) start(ctx context.Context) {
	config := &e.node.config
	e.ctx = ctx
	go e.deliverResults()
	defer e.storeUsers.Go(e.runEngine)
	// The lock delays the first frame until e.Transport is set.
	e.node.driver.Update(func(clock.Monotonic) {
		e.Transport = transport.New(transport.Config{
			Self:         config.Session.Self,
			Listener:     config.Listener,
			ServerTLS:    config.ServerTLS,
			ClientTLS:    config.ClientTLS,
			Handler:      e,
			Store:        e.node.store,
			HandleBlocks: e.handleBlocks,
			Logger:       config.Logger,
		})
	})
}

// stop follows the end of the context of start. It reports whether all engine
// calls and disk jobs have returned.
func (e *environment) stop() bool {
	e.Close()
	e.node.driver.View(func() {}) // Later calls of Render see that e.ctx has ended.
	idle := make(chan struct{})
	go func() {
		e.storeUsers.Wait()
		close(idle)
	}()
	select {
	case <-idle:
		return true
	case <-time.After(engineStopTimeout):
		return false
	}
}

func (e *environment) flushHost(now clock.Monotonic) (next clock.Monotonic) {
	defer e.flushReleases()
	defer e.FlushBlocks()
	return e.node.host.Flush(now)
}

// updateHost passes a result to the Host, unless the node is stopping: a cancellation error
// would count against a session that its buddy can save, and the store may be unmapped.
func (e *environment) updateHost(deliver func(now clock.Monotonic)) {
	e.node.driver.Update(func(now clock.Monotonic) {
		if e.ctx.Err() == nil {
			deliver(now)
		}
	})
}

func (e *environment) runEngine() {
	restartLog := rate.Sometimes{Interval: restartLogInterval}
	for {
		ctx, cancel := context.WithCancelCause(e.ctx)
		e.cancelRun.Store(&cancel)
		var hasStarted atomic.Bool
		cancel(cmp.Or(e.node.config.Engine.Run(ctx, func(events []engine.Event) {
			hasStarted.Store(true)
			e.handleEvents(events)
		}), errEngineStopped))
		err := context.Cause(ctx)
		if !hasStarted.Load() && e.ctx.Err() == nil { // The Host reports only the first of consecutive failures.
			restartLog.Do(func() { e.node.config.Logger.Warn("cannot start the engine", "error", err) })
		}
		e.updateHost(func(now clock.Monotonic) {
			e.executor.ReleaseSequences()
			e.node.host.HandleEngineFailure(now, err)
		})
		if !waitForInterval(e.ctx, engineRestartDelay) {
			return
		}
	}
}

func (e *environment) RestartEngine(cause error) { (*e.cancelRun.Load())(cause) }

func (e *environment) handleEvents(events []engine.Event) {
	outputs := e.outputs.Get().(*[]generation.Output)
	*outputs = e.executor.AppendOutputs((*outputs)[:0], events)
	e.updateHost(func(now clock.Monotonic) { e.node.host.HandleOutputs(now, *outputs) })
	clear(*outputs)
	e.outputs.Put(outputs)
}

func (e *environment) SendCommands(commands []generation.Command) {
	for index := range commands {
		command := &commands[index]
		heldTokens := len(command.Blocks) * e.node.config.Session.Engine.TokensPerBlock
		if command.Kind == engine.CommandStart && len(command.Sequence.Tokens)-heldTokens > largePrefillTokens {
			go processors.Reserve()
		}
	}
	e.commands = e.executor.AppendCommands(e.commands[:0], commands)
	e.node.config.Engine.Send(e.commands)
	clear(e.commands)
}

func (e *environment) Render(job *call.RenderJob) (cancel func()) {
	ctx, cancel := context.WithTimeout(e.ctx, renderTimeout)
	if e.ctx.Err() != nil {
		return cancel
	}
	e.storeUsers.Go(func() {
		defer cancel()
		if len(job.Request.Input) > largeInputBytes {
			processors.Reserve()
		}
		job.SetResult(executor.RenderRequest(ctx, e.node.config.Engine, job.Model, job.Request))
		e.updateHost(func(now clock.Monotonic) { e.node.host.HandleRendered(now, job) })
	})
	return cancel
}

func (e *environment) ReleaseBlock(block blockstore.Handle) {
	e.released = append(e.released, block)
	if len(e.released) == releaseBatchSize {
		e.flushReleases()
	}
}

func (e *environment) flushReleases() {
	e.node.store.Release(e.released...)
	e.released = e.released[:0]
}

func (e *environment) Report(event telemetry.Event) { e.node.events.recordEvent(event) }

func (e *environment) CallDirectory(request wire.DirectoryRequest) {
	// The directory's callback must not block.
	e.node.config.Directory.Call(request, func(result wire.DirectoryResult) { e.results.Push(result) })
}

// deliverResults passes the results of one transaction to the Host together.
func (e *environment) deliverResults() {
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-e.results.Ready():
		}
		for batch := range slices.Chunk(e.results.PopAll(nil), resultBatchSize) {
			e.updateHost(func(now clock.Monotonic) {
				for _, result := range batch {
					e.node.host.HandleDirectoryResult(now, result)
				}
			})
		}
	}
}

func (e *environment) HandleFrames(from wire.MemberID, frames [][]byte) {
	var err error
	e.node.driver.Update(func(now clock.Monotonic) {
		for _, frame := range frames {
			err = cmp.Or(e.node.host.HandleFrame(now, from, frame), err)
		}
		e.node.driver.Yield() // The acknowledgements of a step then make one frame for a gateway.
	})
	if err != nil {
		e.malformedLog.Do(func() { e.node.config.Logger.Warn("ignored malformed frame", "peer_id", from, "error", err) })
	}
}

func (e *environment) HandleRefused(peer wire.MemberID) {
	e.node.driver.Update(func(now clock.Monotonic) { e.node.host.HandleRefused(now, peer) })
}

func (e *environment) handleBlocks(from wire.MemberID, blocks []transport.ReceivedBlock) {
	e.node.driver.Update(func(now clock.Monotonic) {
		for _, received := range blocks {
			e.node.host.HandleBlock(now, from, received.Header, received.Block)
		}
	})
}
