package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/executor"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxRenderDuration and maxStepDuration bound the time of one call.
const (
	maxRenderDuration = 2 * time.Millisecond
	maxStepDuration   = 9 * time.Millisecond
)

// tokenizerPoison is an input whose rendering crashes the engine.
const tokenizerPoison = "tokenizer poison"

// coincidentInput is a valid input, during whose rendering the first coincidentCrashCount crashes of a run happen.
const coincidentInput = "coincident input"

// slowInput is a valid input that occupies a tokenizer for slowRenderDuration, during which other inputs wait.
const (
	slowInput          = "a slow input"
	slowRenderDuration = 9 * time.Second
)

var errInjected = errors.New("injected engine error")

// simulatedSequence is a sequence that a simulatedEngine has not closed.
type simulatedSequence struct {
	*fake.Sequence
	id                    engine.SequenceID
	limit                 int
	isClosing, isPoisoned bool
	generatedCount        int
	seed                  uint64
	// With isStuck it emits only its EventClosed, and with ignoresClose not even that.
	isStuck, ignoresClose bool
	isImporting           bool
}

// simulatedEngine schedules the fake engine's sequences on the simulated clock.
type simulatedEngine struct {
	node      *node
	config    fake.Config
	renderer  *fake.Engine
	executor  *executor.Executor
	sequences []*simulatedSequence
	// tenantIndexes is indexed by the IDs of all sequences.
	tenantIndexes                       map[engine.SequenceID]uint8
	isRunning, isStepping, isPrefilling bool

	// Until stuckUntil the engine emits nothing, and until failingUntil it fails every sequence.
	stuckUntil, failingUntil time.Duration
	// faultyUntil is the end of the last injected fault of any kind.
	faultyUntil time.Duration
	// Until tokenizerFailingUntil it renders no input, and until tokenizerBusyUntil it renders slowInput.
	tokenizerFailingUntil, tokenizerBusyUntil time.Duration
	// With isTokenizerStuck, a create's render job returns only when it is cancelled.
	// stuckJobCount counts those that have not returned.
	isTokenizerStuck bool
	stuckJobCount    int
	// crashError, unless nil, is the failure of each crash.
	crashError error
	// poisonDelayTokens is the output of a poisoned sequence before it fails.
	poisonDelayTokens int
	// importDuration is the time in which a sequence imports its blocks, in the background.
	importDuration time.Duration
	// isInexact makes the engine's blocks differ from those of any other call.
	isInexact bool
}

func startEngine(n *node) *simulatedEngine {
	w := n.world
	e := &simulatedEngine{
		node: n, config: w.configureEngine(storedBlockSize),
		executor: executor.New(w.describeEngine(storedBlockSize), n.store), isInexact: !w.config.Engine.IsExact, tenantIndexes: map[engine.SequenceID]uint8{},
	}
	var err error
	e.renderer, err = fake.New(e.config)
	requireNoError(err)
	e.becomeReady(0)
	return e
}

func (e *simulatedEngine) becomeReady(delay time.Duration) {
	e.node.scheduleInput(delay, localSource, func(now clock.Monotonic) {
		e.isRunning = true
		e.emitEvents(now, []engine.Event{{Kind: engine.EventReady}})
	})
}

// crashEngine loses all sequences, and restarts the engine after downtime.
func (e *simulatedEngine) crashEngine(downtime time.Duration) {
	e.node.scheduleInput(0, localSource, func(now clock.Monotonic) {
		if !e.isRunning {
			return
		}
		e.isRunning = false
		e.node.world.counts["engine crashes"]++
		e.sequences = nil
		e.executor.ReleaseSequences()
		e.node.host.HandleEngineFailure(now, cmp.Or(e.crashError, errInjected))
		e.becomeReady(downtime)
	})
}

func (e *simulatedEngine) recordAffectedSeeds() {
	if w := e.node.world; w.now < e.faultyUntil {
		for _, sequence := range e.sequences {
			w.faults.affectedSeeds = append(w.faults.affectedSeeds, sequence.seed)
		}
	}
}

// RestartEngine implements host.Environment. The new engine is stuck for as long as the old one would have been.
func (n *node) RestartEngine(error) { n.engine.crashEngine(0) }

// Render implements host.Environment.
func (n *node) Render(job *call.RenderJob) (cancel func()) {
	if string(job.Request.Input) == hangingInput {
		return n.startHangingJob(job)
	}
	if n.engine.isTokenizerStuck && job.Request.Operation == wire.OperationCreate {
		n.engine.stuckJobCount++
		return func() {
			n.engine.stuckJobCount--
			job.SetResult(nil, context.Canceled)
			n.scheduleInput(0, localSource, func(now clock.Monotonic) { n.host.HandleRendered(now, job) })
		}
	}
	input := string(job.Request.Input)
	isPoisoned := input == tokenizerPoison || (input == coincidentInput && n.world.counts["engine crashes"] < n.world.coincidentCrashCount)
	if isPoisoned {
		n.engine.crashEngine(time.Second)
	}
	if isPoisoned || n.world.now < n.engine.tokenizerFailingUntil {
		job.SetResult(nil, errInjected)
	} else {
		job.SetResult(executor.RenderRequest(context.Background(), n.engine.renderer, job.Model, job.Request))
	}
	if input == slowInput {
		n.engine.tokenizerBusyUntil = n.world.now + slowRenderDuration
	}
	n.scheduleInput(max(n.engine.tokenizerBusyUntil-n.world.now, 0)+n.world.drawOffset(maxRenderDuration), localSource, func(now clock.Monotonic) { n.host.HandleRendered(now, job) })
	return func() {} // the job returns anyway
}

// SendCommands implements host.Environment.
func (n *node) SendCommands(commands []generation.Command) {
	w, e := n.world, n.engine
	if !e.isRunning {
		w.failCheck("engine call", "%s sends commands to an engine that is not ready", n.member.Name)
	}
	for _, command := range commands {
		if command.Kind == engine.CommandStart {
			e.checkTenant(&command)
			e.checkRestore(command.Sequence)
		}
	}
	for _, command := range e.executor.AppendCommands(nil, commands) {
		e.applyCommand(&command)
	}
	if limit := w.config.Engine.MaxSequences; limit > 0 && len(e.sequences) > limit {
		w.failCheck("engine call", "%s has %d open sequences, over %d", n.member.Name, len(e.sequences), limit)
	}
	e.scheduleWork()
}

// checkTenant fails if a sequence starts from a block that was computed for another tenant.
func (e *simulatedEngine) checkTenant(start *generation.Command) {
	tenantIndex := uint8(start.Sequence.Seed % maxTenantCount)
	e.tenantIndexes[start.ID] = tenantIndex
	for index, handle := range slices.Concat(start.Blocks, start.SnapshotBlocks) {
		if other := e.node.getHeldBlock(handle).tenantIndex; other != tenantIndex {
			e.node.world.failCheck("hit across tenants", "%s gives tenant %d block %d of tenant %d", e.node.member.Name, tenantIndex, index, other)
		}
	}
}

func (e *simulatedEngine) applyCommand(command *engine.Command) {
	if command.Kind == engine.CommandStart {
		opened, err := fake.OpenSequence(e.config, command.Sequence)
		if err != nil {
			e.node.world.failCheck("engine error", "%s: %v", e.node.member.Name, err)
		}
		seed := command.Sequence.Seed
		sequence := &simulatedSequence{Sequence: opened, id: command.ID, limit: command.Limit, isClosing: err != nil, isPoisoned: seed == poisonSeed, seed: seed}
		e.sequences = append(e.sequences, sequence)
		if e.importDuration > 0 && command.Sequence.Blocks.Len() > 0 {
			e.runAfter(&sequence.isImporting, e.importDuration, func() []engine.Event { return nil })
		}
		e.recordAffectedSeeds()
	}
	for _, sequence := range e.sequences {
		if sequence.id == command.ID {
			sequence.limit = max(sequence.limit, command.Limit)
			if sequence.Sequence != nil { // unless it could not be opened
				sequence.SetSpacing(command.Spacing)
			}
			if !sequence.isClosing && sequence.GetLength() < e.node.world.minGeneratingTokens {
				sequence.limit = 0
			}
			sequence.isClosing = sequence.isClosing || command.Kind == engine.CommandClose
		}
	}
}

func (s *simulatedSequence) needsPrefill() bool {
	return !s.isClosing && s.isActive() && s.CountPendingTokens() > 0
}

func (s *simulatedSequence) isActive() bool { return !s.isStuck && !s.isImporting }

func (s *simulatedSequence) needsStep() bool {
	return (s.isClosing && !s.ignoresClose) || (s.isActive() && s.CountPendingTokens() == 0 && s.GetLength() < s.limit)
}

func (e *simulatedEngine) scheduleWork() {
	w := e.node.world
	if !e.isStepping && slices.ContainsFunc(e.sequences, (*simulatedSequence).needsStep) {
		e.runAfter(&e.isStepping, w.drawDuration(time.Millisecond, maxStepDuration), e.runStep)
	}
	if !e.isPrefilling && slices.ContainsFunc(e.sequences, (*simulatedSequence).needsPrefill) {
		waiting := slices.DeleteFunc(slices.Clone(e.sequences), func(s *simulatedSequence) bool { return !s.needsPrefill() })
		sequence := drawElement(w, waiting...)
		blockCount := min(w.drawInt(1, w.maxPrefillBlocks), sequence.CountPendingTokens()/fake.TokensPerBlock)
		e.runAfter(&e.isPrefilling, time.Duration(blockCount*fake.TokensPerBlock)*w.prefillTokenDuration, func() []engine.Event {
			if !slices.Contains(e.sequences, sequence) {
				return nil
			}
			if err := sequence.Prefill(blockCount); err != nil {
				w.failCheck("engine error", "%s: %v", e.node.member.Name, err)
				sequence.isClosing = true
			}
			return []engine.Event{{Kind: engine.EventProgress, ID: sequence.id}}
		})
	}
}

// runAfter emits the events of work after duration, or once the engine is no longer stuck.
func (e *simulatedEngine) runAfter(isBusy *bool, duration time.Duration, work func() []engine.Event) {
	w := e.node.world
	*isBusy = true
	e.node.scheduleInput(max(duration, e.stuckUntil-w.now), localSource, func(now clock.Monotonic) {
		*isBusy = false
		e.emitEvents(now, work())
		e.scheduleWork()
	})
}

func (e *simulatedEngine) runStep() (events []engine.Event) {
	w := e.node.world
	e.sequences = slices.DeleteFunc(e.sequences, func(sequence *simulatedSequence) bool {
		if !sequence.needsStep() {
			return false
		}
		isPoisoned := sequence.isPoisoned && !sequence.isClosing && sequence.generatedCount >= e.poisonDelayTokens
		if isPoisoned && w.poisonCrashesEngine {
			e.crashEngine(w.drawDuration(10*time.Millisecond, 500*time.Millisecond))
			return false
		}
		event := engine.Event{Kind: engine.EventClosed, ID: sequence.id}
		if w.now < e.failingUntil || isPoisoned {
			event.Err = errInjected
		} else if !sequence.isClosing {
			sequence.generatedCount++
			if err := sequence.GenerateToken(&event); err != nil {
				w.failCheck("engine error", "%s: %v", e.node.member.Name, err)
				event = engine.Event{Kind: engine.EventClosed, ID: sequence.id, Err: err}
			}
		}
		events = append(events, event)
		return event.Kind == engine.EventClosed
	})
	return events
}

func (e *simulatedEngine) emitEvents(now clock.Monotonic, events []engine.Event) {
	outputs := e.skipSnapshots(e.executor.AppendOutputs(nil, events))
	for _, output := range outputs {
		e.trackBlocks(output.ID, output.Blocks, false)
		e.trackBlocks(output.ID, output.Snapshot.Blocks, true)
	}
	e.node.host.HandleOutputs(now, outputs)
}

func (e *simulatedEngine) trackBlocks(id engine.SequenceID, blocks []blockstore.Block, isOfSnapshot bool) {
	for index := range blocks {
		block := &blocks[index]
		if e.isInexact {
			block.Checksum = e.node.world.random.Uint64()
		}
		origin := e.node.trackBlock(block.Handle, blockOrigin{block.Checksum, e.tenantIndexes[id], isOfSnapshot})
		if e.isInexact {
			block.Checksum = origin.checksum
		}
	}
}
