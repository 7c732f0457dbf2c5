package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/member/transport"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/executor"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// engineStopTimeout is how long a stopping node waits for engine calls.
	engineStopTimeout = time.Second
	// Engine calls above these sizes can compute for a millisecond or more.
	largePrefillTokens = 512
	largeContextTokens = 64 << 10
	largeTextBytes     = 64 << 10
)

// environment implements session.Environment and transport.Handler. The Host
// calls it with the driver locked, so every engine call moves to another
// goroutine: a stuck engine must not stop the Host from handing sessions over.
type environment struct {
	*transport.Transport
	node         *Node
	executor     *executor.Executor
	ctx          context.Context // of engine calls
	engineCalls  sync.WaitGroup
	steps        chan []*session.Sequence
	prefills     chan *session.Sequence
	malformedLog rate.Sometimes
}

func newEnvironment(n *Node) *environment {
	return &environment{
		node:         n,
		executor:     executor.New(n.config.Engine, n.store),
		steps:        make(chan []*session.Sequence, 1),
		prefills:     make(chan *session.Sequence, 1),
		malformedLog: rate.Sometimes{Interval: 5 * time.Second},
	}
}

// start begins accepting connections and running engine calls until ctx ends.
func (e *environment) start(ctx context.Context) {
	config := &e.node.config
	e.ctx = ctx
	e.engineCalls.Go(func() {
		serveRequests(ctx, e.steps, func(batch []*session.Sequence) {
			e.executor.Step(ctx, batch)
			e.completeCall(e.node.host.HandleStepped)
		})
	})
	e.engineCalls.Go(func() {
		serveRequests(ctx, e.prefills, func(sequence *session.Sequence) {
			if len(sequence.Input) > largePrefillTokens {
				processors.Reserve()
			}
			e.executor.Prefill(ctx, sequence)
			e.completeCall(func(now wire.Instant) { e.node.host.HandlePrefilled(now, sequence) })
		})
	})
	// The lock delays the first frame until e.Transport is set.
	e.node.driver.Update(func(wire.Instant) {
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
// calls have returned.
func (e *environment) stop() bool {
	e.Close()
	e.node.driver.View(func() {}) // Later calls of startCall see that e.ctx has ended.
	idle := make(chan struct{})
	go func() {
		e.engineCalls.Wait()
		close(idle)
	}()
	select {
	case <-idle:
		return true
	case <-time.After(engineStopTimeout):
		return false
	}
}

func (e *environment) flushHost(now wire.Instant) (next wire.Instant) {
	defer e.FlushBlocks()
	return e.node.host.Flush(now)
}

func serveRequests[T any](ctx context.Context, requests <-chan T, serve func(T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-requests:
			serve(request)
		}
	}
}

func (e *environment) startCall(call func()) {
	if e.ctx.Err() == nil {
		e.engineCalls.Go(call)
	}
}

// completeCall delivers the result of an engine call, unless the node is
// stopping: a cancellation error would fail a session that its buddy can save.
func (e *environment) completeCall(deliver func(now wire.Instant)) {
	if e.ctx.Err() == nil {
		e.node.driver.Update(deliver)
	}
}

func (e *environment) Tokenize(job *session.TokenizeJob) {
	e.startCall(func() {
		if len(job.Text) > largeTextBytes {
			processors.Reserve()
		}
		e.executor.Tokenize(job)
		e.completeCall(func(now wire.Instant) { e.node.host.HandleTokenized(now, job) })
	})
}

func (e *environment) OpenSequence(sequence *session.Sequence, restore session.Restore) {
	open := e.executor.PrepareOpen(sequence, restore)
	e.startCall(func() {
		if restore.TokenCount > largeContextTokens {
			processors.Reserve()
		}
		open(e.ctx)
		e.completeCall(func(now wire.Instant) { e.node.host.HandleOpened(now, sequence) })
	})
}

func (e *environment) CloseSequence(sequence *session.Sequence) {
	e.startCall(e.executor.PrepareClose(sequence))
}

func (e *environment) Prefill(sequence *session.Sequence) { e.prefills <- sequence }

func (e *environment) Step(batch []*session.Sequence) { e.steps <- batch }

func (e *environment) ReleaseBlock(block blockstore.Handle) { e.node.store.Release(block) }

func (e *environment) Report(event session.Event) { e.node.events.recordEvent(event) }

func (e *environment) CallDirectory(request wire.DirectoryRequest) {
	e.node.config.Directory.Call(request, func(result wire.DirectoryResult) {
		// The directory's callback must not block. Results of one transaction also
		// wait for the driver together this way, and share a flush.
		go e.node.driver.Update(func(now wire.Instant) {
			if e.ctx.Err() == nil { // Otherwise the store may be unmapped.
				e.node.host.HandleDirectoryResult(now, result)
			}
		})
	})
}

func (e *environment) HandleFrames(from wire.MemberID, frames [][]byte) {
	var err error
	e.node.driver.Update(func(now wire.Instant) {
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
	e.node.driver.Update(func(now wire.Instant) { e.node.host.HandleRefused(now, peer) })
}

func (e *environment) handleBlocks(from wire.MemberID, blocks []transport.ReceivedBlock) {
	e.node.driver.Update(func(now wire.Instant) {
		for _, received := range blocks {
			e.node.host.HandleBlock(now, from, received.Header, received.Block)
		}
	})
}
