package sim

import (
	"context"
	"errors"
	"time"

	"github.com/caldera-inference/tandem/internal/node/executor"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errInjected = errors.New("injected engine error")

type sequencePhase int

const (
	phaseClosed sequencePhase = iota
	phaseIdle
	phaseBusy
)

// engineState runs a node's engine calls and holds the Host to their rules.
type engineState struct {
	executor                 *executor.Executor
	sequences                map[*session.Sequence]sequencePhase
	isStepping, isPrefilling bool
	stuckUntil               time.Duration
	failsNextCall            bool
	// isInexact makes the engine's blocks differ from those of any other call.
	isInexact bool
}

func (n *node) changePhase(sequence *session.Sequence, expected, next sequencePhase) {
	if actual := n.sequences[sequence]; actual != expected {
		n.world.failCheck("engine call", "%s uses a sequence in phase %d, expected %d", n.member.Name, actual, expected)
	}
	if n.sequences[sequence] = next; next == phaseClosed {
		delete(n.sequences, sequence)
	}
}

func (n *node) beginExclusiveCall(inProgress *bool, batch ...*session.Sequence) {
	if *inProgress {
		n.world.failCheck("engine call", "%s starts a second concurrent Step or Prefill", n.member.Name)
	}
	*inProgress = true
	for _, sequence := range batch {
		n.changePhase(sequence, phaseIdle, phaseBusy)
	}
}

// completeCall passes the results in batch to the Host after duration.
func (n *node) completeCall(duration time.Duration, batch []*session.Sequence, deliver func(now wire.Instant)) {
	w := n.world
	n.scheduleInput(max(duration, n.stuckUntil-w.now), localSource, func(now wire.Instant) {
		for _, sequence := range batch {
			n.changePhase(sequence, phaseBusy, phaseIdle)
			for index := range sequence.NewBlocks {
				block := &sequence.NewBlocks[index]
				if n.isInexact {
					block.Checksum = w.random.Uint64()
				}
				n.trackBlock(*block)
			}
			if err := sequence.Output.Err; err != nil {
				w.failCheck("engine error", "%s: %v", n.member.Name, err)
			}
			if n.failsNextCall {
				sequence.Output.Err, n.failsNextCall = errInjected, false
			}
		}
		deliver(now)
	})
}

// Tokenize implements session.Environment.
func (n *node) Tokenize(job *session.TokenizeJob) {
	n.executor.Tokenize(job)
	n.scheduleInput(n.world.drawOffset(2*time.Millisecond), localSource, func(now wire.Instant) { n.host.HandleTokenized(now, job) })
}

// OpenSequence implements session.Environment.
func (n *node) OpenSequence(sequence *session.Sequence, restore session.Restore) {
	w := n.world
	if restore.Rebuild {
		w.counts["rebuilds"]++
		if !w.config.Engine.ExactRebuild || w.mode != modeMultiple {
			w.failCheck("unnecessary rebuild", "%s rebuilds from token %d", n.member.Name, restore.TokenCount)
		}
	}
	for _, handle := range restore.Blocks {
		n.requireHeldBlock(handle)
	}
	n.changePhase(sequence, phaseClosed, phaseBusy)
	n.executor.PrepareOpen(sequence, restore)(context.Background())
	n.completeCall(w.drawOffset(3*time.Millisecond), []*session.Sequence{sequence}, func(now wire.Instant) { n.host.HandleOpened(now, sequence) })
}

// Prefill implements session.Environment.
func (n *node) Prefill(sequence *session.Sequence) {
	n.beginExclusiveCall(&n.isPrefilling, sequence)
	input := sequence.Input
	sequence.Input = input[:min(len(input), n.world.drawInt(1, 200))]
	n.executor.Prefill(context.Background(), sequence)
	sequence.Input = input
	n.completeCall(time.Duration(sequence.Consumed)*n.world.prefillTokenDuration, []*session.Sequence{sequence}, func(now wire.Instant) {
		n.isPrefilling = false
		n.host.HandlePrefilled(now, sequence)
	})
}

// Step implements session.Environment.
func (n *node) Step(batch []*session.Sequence) {
	n.beginExclusiveCall(&n.isStepping, batch...)
	n.executor.Step(context.Background(), batch)
	n.completeCall(time.Millisecond+n.world.drawOffset(8*time.Millisecond), batch, func(now wire.Instant) {
		n.isStepping = false
		n.host.HandleStepped(now)
	})
}

// CloseSequence implements session.Environment.
func (n *node) CloseSequence(sequence *session.Sequence) {
	n.changePhase(sequence, phaseIdle, phaseClosed)
	n.executor.PrepareClose(sequence)()
}
