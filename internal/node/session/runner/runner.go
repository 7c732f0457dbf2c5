// Package runner runs an owned session's turns on the engine. It appends their output to the
// log and stores their blocks, and knows nothing of replication.
package runner

import (
	"bytes"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// localRetryDelay leaves time for a handover, before a sequence restarts where it failed.
const localRetryDelay = time.Second

// Engine is the node's access to its engine.
type Engine interface {
	// SendCommands passes commands to the engine. Before it returns, it takes its own
	// reference to each of their blocks.
	SendCommands(commands []generation.Command)
}

// Services are the modules of the node that its runners use.
type Services struct {
	Settings  *nodeconfig.Settings
	Now       *clock.Time
	Scheduler *generation.Scheduler
	Index     *blockindex.Index
	Engine    Engine
	// FindBlocks returns the blocks of the session with uid, or nil.
	FindBlocks func(uid wire.UID) *memory.Context
}

// Runner outlasts an epoch if the node stays the owner.
type Runner struct {
	services *Services
	log      *sessionlog.Log
	blocks   *memory.Context
	reporter *telemetry.Reporter
	// sequence is that of the last turn. It may be closed.
	sequence *generation.Sequence
	// state is the engine's state after the log's last token.
	state []byte
	// lastToken is that of WithholdLastToken, until the turn ends.
	lastToken *engine.Event
	uid       wire.UID
	// rebuiltBlocks is the number of leading blocks that the sequence computes for the second time.
	rebuiltBlocks int
	// duplicateBlocks were computed by the sequence although the node already held them.
	duplicateBlocks int
	snapshots       snapshotState
	startedAt       clock.Monotonic
	// failedAt is the time at which the sequence failed, or 0.
	failedAt clock.Running
	// pausedAt is 0 unless a turn of wire.TierFlex is paused, which it also is until its first SetPaused.
	pausedAt clock.Running
}

// New returns a Runner that continues log from the engine state state, which it retains.
func New(services *Services, uid wire.UID, log *sessionlog.Log, blocks *memory.Context, reporter *telemetry.Reporter, state []byte) Runner {
	r := Runner{services: services, uid: uid, log: log, blocks: blocks, reporter: reporter, state: state}
	r.SetPaused(log.IsRunning() && log.GetLastTurn().Tier == wire.TierFlex)
	return r
}

// SetPaused makes the next Reconcile close or start the sequence of a turn of wire.TierFlex.
func (r *Runner) SetPaused(isPaused bool) {
	if r.pausedAt = 0; isPaused {
		r.pausedAt = max(r.services.Now.Running, 1)
	}
}

// IsPaused reports whether the running turn waits for the capacity that higher tiers have.
func (r *Runner) IsPaused() bool { return r.pausedAt != 0 }

// GetPauseTime returns the start of the present pause, or 0.
func (r *Runner) GetPauseTime() clock.Running { return r.pausedAt }

// GetState returns the engine's state after the log's last token. It is valid until the next.
func (r *Runner) GetState() []byte { return r.state }

// UsesSequence reports whether the outputs of sequence belong to the Runner.
func (r *Runner) UsesSequence(sequence *generation.Sequence) bool { return r.sequence == sequence }

// IsOpen reports whether the engine is working on the running turn.
func (r *Runner) IsOpen() bool { return r.sequence != nil && !r.sequence.IsClosed() }

// IsStarved reports whether the running turn waits for space in the engine's cache.
func (r *Runner) IsStarved() bool { return r.sequence != nil && r.sequence.IsStarved() }

// CountDuplicateBlocks returns the blocks that only the open sequence refers to. Sessions with equal
// output share each block, but an engine keeps the copy that it wrote until the sequence closes.
func (r *Runner) CountDuplicateBlocks() int {
	if !r.IsOpen() {
		return 0
	}
	return r.duplicateBlocks + r.snapshots.duplicateBlocks
}

// HasFailed reports whether the running turn has failed on this node, and not started again.
func (r *Runner) HasFailed() bool { return r.failedAt != 0 }

// CloseSequence discards the engine's further tokens.
func (r *Runner) CloseSequence() {
	if r.sequence != nil {
		r.services.Scheduler.CloseSequence(r.sequence)
	}
}

// SetCeiling sets the length of the context beyond which the open sequence must wait.
func (r *Runner) SetCeiling(ceiling int) { r.services.Scheduler.SetCeiling(r.sequence, ceiling) }

// GetCeiling returns the argument of the last SetCeiling, or 0 if no sequence is open.
func (r *Runner) GetCeiling() int {
	if !r.IsOpen() {
		return 0
	}
	return r.sequence.GetCeiling()
}

// Phase is the progress of the last turn.
type Phase uint8

// The phases.
const (
	PhaseIdle Phase = iota
	// PhaseWaiting lacks memory, blocks or the engine. Reconcile must be repeated.
	PhaseWaiting
	PhaseRunning
	// PhasePaused lasts until SetPaused.
	PhasePaused
	// PhaseUnrecoverable: no engine can continue the turn, so it must end.
	PhaseUnrecoverable
)

// Reconcile starts the running turn's sequence, unless awaitsBlocks reports that another node is
// supplying its blocks. A turn that has failed runs apart from others, so it holds no sequence
// unless it mayGenerate.
func (r *Runner) Reconcile(awaitsBlocks, mayGenerate bool) Phase {
	if r.IsOpen() && (r.blocks.IsSuspended() || r.blocks.CountHeld() < r.sequence.BlockCount || r.hasLostSnapshot()) {
		r.CloseSequence() // one of its blocks was evicted or is damaged
	}
	faultCount := r.log.CountFaults()
	probation := generation.Probation{End: r.log.GetProbationEnd(), IsIsolated: faultCount > generation.MaxFaultCount, FaultCount: faultCount}
	isWithheld := faultCount > 0 && !mayGenerate
	if isWithheld || r.IsPaused() {
		r.CloseSequence()
	}
	if !r.IsOpen() && r.log.IsRunning() && !awaitsBlocks && !r.blocks.IsSuspended() {
		r.blocks.AdoptSnapshot()
	}
	switch {
	case r.IsOpen():
		r.expireSchedule()
		return PhaseRunning
	case !r.log.IsRunning():
		return PhaseIdle
	case r.IsPaused():
		return PhasePaused
	case r.lastToken != nil, r.log.HasOtherFingerprint(r.services.Settings.Fingerprint):
		return PhaseWaiting
	case probation.IsIsolated && !r.log.IsLastFaultAmbiguous():
		return PhaseUnrecoverable
	case r.HasFailed() && r.services.Now.Running.Sub(r.failedAt) < localRetryDelay,
		isWithheld, awaitsBlocks, r.blocks.IsLoading(), r.blocks.IsSuspended(),
		!r.services.Scheduler.CanStart(faultCount), r.isPrefixBeingComputed():
		return PhaseWaiting
	case !r.services.Scheduler.RequestProbation(r.services.Now.Running, len(r.log.GetTokens()), probation),
		!r.services.Scheduler.RequestSlot(r.services.Now.Running, r.uid):
		return PhaseWaiting
	}
	r.startSequence()
	r.sequence.FaultCount, r.sequence.Probation = faultCount, probation
	return PhaseRunning
}

// isPrefixBeingComputed reports whether another session's prefill will yield the first block
// that this one lacks.
func (r *Runner) isPrefixBeingComputed() bool {
	if r.services.Settings.HasSnapshots() {
		return r.isSnapshotBeingComputed()
	}
	index := r.blocks.CountHeld()
	return index < r.blocks.CountListed() && slices.ContainsFunc(r.services.Scheduler.ListSequences(), func(sequence *generation.Sequence) bool {
		if sequence.IsClosed() || sequence.BlockCount > index || index >= r.services.Settings.CountBlocks(sequence.GetStartLength()) {
			return false
		}
		other := r.services.FindBlocks(sequence.UID)
		return other != nil && other.GetList().SharesBlock(r.blocks.GetList(), index)
	})
}

func (r *Runner) startSequence() {
	services, settings, log := r.services, r.services.Settings, r.log
	turn, heldCount, reusedCount := log.GetLastTurn(), r.blocks.CountHeld(), r.countReusedBlocks()
	request := log.ReadRequest(turn)
	start := &engine.Sequence{
		Model: log.GetModel(), Seed: request.Seed, IsRaw: request.PromptForm.IsRaw(),
		Tokens: log.ShareTokens(), OutputStart: turn.OutputStart, MaxTokens: turn.MaxTokens, State: slices.Clone(r.state),
		IsRebuild: reusedCount < log.CountSettledBlocks(), CacheScope: r.blocks.ComputeCacheScope(), IsDefaultScope: r.blocks.IsDefaultScope(),
		FollowsFailure: log.CountFaults() > 0 || r.HasFailed(), IsPlainText: !request.HasNonce && !turn.HasSource, HasStopStrings: log.HasStopStrings(),
	}
	start.Parameters, start.Images = log.ReadEngineInput(turn)
	if fields, isObject := bytes.CutSuffix(start.Parameters, []byte("}")); request.ForcesSingleCall && isObject {
		start.Parameters = append(slices.Clip(fields), `,"single_tool_call":true}`...)
	}
	snapshotHandles, givenCount := r.prepareRestore(start)
	if !turn.HasStarted {
		uncachedCount := turn.OutputStart - settings.CountTokens(reusedCount)
		log.AppendEntry(&wire.Entry{Kind: wire.EntryCached, CachedTokens: max(turn.InputTokens-uncachedCount, 0)})
		r.reporter.BlocksReused += uint64(reusedCount)
	}
	r.logChecksums()
	r.rebuiltBlocks, r.duplicateBlocks = 0, 0
	if r.blocks.NeedsRebuild() {
		r.reporter.ReportEvent(telemetry.EventRebuilding, "")
		r.rebuiltBlocks = log.CountSettledBlocks()
	}
	growthCount := settings.CountBlocks(min(log.CountRemainingTokens(), nodeconfig.GrowthHorizon))
	handles := r.blocks.GetList().AppendHandles(make([]blockstore.Handle, 0, heldCount+growthCount), givenCount)
	r.startedAt = services.Now.Monotonic
	r.failedAt = 0
	r.sequence = services.Scheduler.StartSequence(services.Now.Running, r.uid, start, handles, snapshotHandles...)
	services.Scheduler.SendCommands(services.Engine.SendCommands) // before anything can release the blocks
}

// StartTurn follows the append of a turn, which starts from the engine state state.
func (r *Runner) StartTurn(state []byte) {
	*r = New(r.services, r.uid, r.log, r.blocks, r.reporter, state)
	r.blocks.FollowLog()
}

// FinishTurn appends the done event of the running turn.
func (r *Runner) FinishTurn(reason wire.FinishReason) { r.appendDone(wire.Done{Reason: reason}) }

// CancelTurn is FinishTurn with wire.FinishCancelled.
func (r *Runner) CancelTurn(cause wire.Abandonment) {
	r.appendDone(wire.Done{Reason: wire.FinishCancelled, Abandonment: cause})
}

// appendDone completes done with the turn's token counts and state.
func (r *Runner) appendDone(done wire.Done) {
	turn := r.log.GetLastTurn()
	done.InputTokens, done.CachedTokens = turn.InputTokens, turn.CachedTokens
	done.OutputTokens, done.ContextTokens = r.log.CountOutputTokens(), len(r.log.GetTokens())
	if turn.HasSource || r.log.IsInStore() {
		done.State = r.state
	}
	r.log.AppendEntry(&wire.Entry{Kind: wire.EntryDone, Done: done})
	r.CloseSequence()
	r.failedAt, r.pausedAt, r.lastToken = 0, 0, nil
}

// RecordFault follows a failure of the sequence, which with isAmbiguous another input may have caused.
func (r *Runner) RecordFault(isAmbiguous bool) {
	r.failSequence()
	r.log.AppendEntry(&wire.Entry{Kind: wire.EntryFault, IsAmbiguous: isAmbiguous})
}

func (r *Runner) failSequence() {
	r.CloseSequence()
	r.failedAt = r.services.Now.Running
}

// Prefetch loads what the next token will touch into the CPU's cache.
func (r *Runner) Prefetch() {
	prefetch.LoadObject(r.sequence)
	prefetch.LoadEnd(r.state)
}
