// Package generation is a node's side of the engine interface. It tracks the open
// sequences, grants them tokens, and judges the engine's speed and health. It
// knows sessions only by their UIDs.
package generation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// MaxFaultCount is the number of consecutive engine failures that a turn survives in any case.
const MaxFaultCount = 2

// Command is an engine.Command whose Sequence still lacks its Blocks.
type Command struct {
	engine.Command
	// Blocks are the leading blocks of a new sequence.
	Blocks []blockstore.Handle
	// SnapshotBlocks are those of its snapshot at Sequence.RestorePosition.
	SnapshotBlocks []blockstore.Handle
}

// Snapshot has the blocks of the windows and recurrent state at the restore point Position, in the
// order of cachelayout.Layout.ListSnapshot. Successive snapshots may share blocks.
type Snapshot struct {
	Position int
	Blocks   []blockstore.Block
}

// Output is an engine.Event with the blocks that it published. The receiver takes over
// one reference to each.
type Output struct {
	engine.Event
	Blocks []blockstore.Block
	// Snapshot, if it has blocks, lies within the published blocks and before the last token.
	Snapshot Snapshot
}

// Sequence is one session's use of the engine.
type Sequence struct {
	// UID is 0 for a health probe.
	UID wire.UID
	// BlockCount is the number of blocks that the sequence has.
	BlockCount int
	// FaultCount is the number of engine failures that the turn has seen, until its next token.
	FaultCount int
	Probation  Probation
	// IsFaultAmbiguous reports that the engine has failed while the sequence was not its only suspect.
	IsFaultAmbiguous bool
	// IsFaultExternal reports that the engine has failed with engine.ErrExternalFailure.
	IsFaultExternal bool

	id engine.SequenceID
	// The context has length tokens, of which startLength were given. The engine may extend
	// it to limit, which follows the lesser of paceLimit and ceiling.
	startLength, length       int
	limit, paceLimit, ceiling int
	isClosed                  bool
	// spacing is the argument of the last SetSpacing.
	spacing int
	// startBlockCount blocks were given. sliceStart is the start of the sequence's timeSlice, or 0.
	startBlockCount int
	sliceStart      clock.Running
	// importDuration is the time with work before the first block or token.
	importDuration time.Duration
	// progressAt is the last time at which the sequence had an event or no work.
	progressAt clock.Running
	// tokenAt is the time of the last token.
	tokenAt clock.Running
	stall   stall
	speed   speedState
}

// IsClosed reports whether the sequence's further tokens are discarded.
func (s *Sequence) IsClosed() bool { return s.isClosed }

// GetStartLength returns the number of tokens with which the sequence started.
func (s *Sequence) GetStartLength() int { return s.startLength }

// HasToken reports whether the sequence has generated a token.
func (s *Sequence) HasToken() bool { return s.length > s.startLength }

// GetCeiling returns the argument of the last SetCeiling.
func (s *Sequence) GetCeiling() int { return s.ceiling }

// Config holds a Scheduler's settings.
type Config struct {
	Engine engine.Info
	// TokenRate is the number of tokens a second for each sequence of an engine with NeedsPacing; 0 is unpaced.
	TokenRate float64
	// MaxStreams sequences get a step in each interval. Further ones take turns with them.
	MaxStreams int
	// ImportRate is the bytes a second that the engine is assumed to import until it has shown a rate.
	ImportRate float64
}

// Scheduler is not safe for concurrent use.
type Scheduler struct {
	config   Config
	layout   *cachelayout.Layout
	lastID   engine.SequenceID
	byID     map[engine.SequenceID]*Sequence
	open     []*Sequence // until their engine.EventClosed
	commands []Command
	// slotRequests is ordered by the time of the first request.
	slotRequests            []slotRequest
	isolationRequestedUntil clock.Running
	// importDuration is that of the last import of blocks. No preemption precedes nextPreemptionAt.
	importDuration   time.Duration
	nextPreemptionAt clock.Running

	rounds link.Schedule
	// nextIndex is the element of open that the next round serves first.
	nextIndex int
	health    health
	stalls    stallMonitor
	meter     rateMeter
	speeds    speedMeter
}

// NewScheduler returns a Scheduler whose engine is not ready yet.
func NewScheduler(config Config) *Scheduler {
	if !config.Engine.NeedsPacing {
		config.TokenRate = 0
	}
	config.Engine.TokensPerStep = max(config.Engine.TokensPerStep, 1)
	return &Scheduler{config: config, layout: config.Engine.NewLayout(), byID: map[engine.SequenceID]*Sequence{}}
}

// ListSequences returns the sequences that the engine has not yet closed.
func (s *Scheduler) ListSequences() []*Sequence { return s.open }

// FindSequence returns the open sequence with id, or nil.
func (s *Scheduler) FindSequence(id engine.SequenceID) *Sequence { return s.byID[id] }

// CanStart reports whether StartSequence may be called for a turn with faultCount. The next failure
// of a turn with MaxFaultCount should be its own. So it starts beside no sequence that has yet to
// generate a token, and no turn that has failed starts beside it. A new turn that is paused does not
// count, because it may wait a minute for its reader.
func (s *Scheduler) CanStart(faultCount int) bool {
	conflicts := func(other *Sequence) bool {
		isStarting := other.length == other.startLength && (other.FaultCount > 0 || s.hasWork(other))
		return other.FaultCount == MaxFaultCount || (faultCount == MaxFaultCount && isStarting)
	}
	if faultCount > 0 && slices.ContainsFunc(s.open, conflicts) {
		return false
	}
	return s.IsHealthy() && !s.health.needsProbe
}

func (s *Scheduler) hasFreeSequence() bool {
	return s.config.Engine.MaxSequences == 0 || len(s.open) < s.config.Engine.MaxSequences
}

// StartSequence opens a sequence, which generates nothing before SetCeiling. Its first token
// does not wait for the next round. CanStart and RequestSlot must have returned true.
func (s *Scheduler) StartSequence(now clock.Running, uid wire.UID, start *engine.Sequence, blocks []blockstore.Handle, snapshotBlocks ...blockstore.Handle) *Sequence {
	s.lastID++
	length := len(start.Tokens)
	sequence := &Sequence{UID: uid, BlockCount: len(blocks), id: s.lastID, startLength: length, length: length, limit: length, paceLimit: length + s.config.Engine.TokensPerStep}
	sequence.startBlockCount = len(blocks)
	s.recordProgress(now, sequence)
	s.startTiming(now, sequence, start)
	s.byID[sequence.id] = sequence
	s.open = append(s.open, sequence)
	s.commands = append(s.commands, Command{Command: engine.Command{Kind: engine.CommandStart, ID: sequence.id, Limit: length, Sequence: start}, Blocks: blocks, SnapshotBlocks: snapshotBlocks})
	return sequence
}

// SetCeiling sets the length of the context beyond which sequence must wait.
func (s *Scheduler) SetCeiling(sequence *Sequence, ceiling int) {
	sequence.ceiling = ceiling
	s.raiseLimit(sequence)
}

// SetSpacing replaces the cachelayout.Schedule.Spacing of sequence.
func (s *Scheduler) SetSpacing(sequence *Sequence, spacing int) {
	if spacing != sequence.spacing && !sequence.isClosed {
		sequence.spacing = spacing
		s.commands = append(s.commands, Command{Command: engine.Command{Kind: engine.CommandAllow, ID: sequence.id, Limit: sequence.limit, Spacing: spacing}})
	}
}

func (s *Scheduler) raiseLimit(sequence *Sequence) {
	limit := sequence.ceiling
	if sequence.Probation.IsIsolated {
		sequence.unpaceProbation()
	}
	if s.config.TokenRate > 0 {
		limit = min(limit, sequence.paceLimit)
	}
	if limit > sequence.limit && !sequence.isClosed {
		sequence.limit = limit
		s.commands = append(s.commands, Command{Command: engine.Command{Kind: engine.CommandAllow, ID: sequence.id, Limit: limit}})
	}
}

// CloseSequence discards the further tokens of sequence. Its last blocks may still arrive.
func (s *Scheduler) CloseSequence(sequence *Sequence) {
	if !sequence.isClosed {
		sequence.isClosed = true
		s.resetStall(sequence)
		s.stopTiming(sequence)
		s.commands = append(s.commands, Command{Command: engine.Command{Kind: engine.CommandClose, ID: sequence.id}})
	}
}

var errUnexpectedClose = errors.New("the engine closed a sequence without an error")

// HandleOutput returns the session's sequence to which output belongs, or nil. An error
// means that this sequence has failed.
func (s *Scheduler) HandleOutput(now clock.Running, output *Output) (*Sequence, error) {
	s.health.progressAt, s.health.timeoutCount = now, 0
	if output.Kind == engine.EventReady {
		s.health.isRunning = true
		return nil, nil
	}
	sequence := s.byID[output.ID]
	if sequence == nil {
		return nil, nil
	}
	wasClosed := sequence.isClosed
	s.measureImport(now, sequence, output)
	s.meter.recordEvent(now, sequence, output.Kind)
	s.recordEvent(now, sequence, output.Kind)
	err := s.applyOutput(sequence, output)
	s.timeOutput(now, sequence, output)
	if wasClosed {
		err = nil
	}
	if err != nil {
		s.CloseSequence(sequence)
		s.health.needsProbe = s.health.needsProbe || !errors.Is(err, engine.ErrInvalidInput) && !errors.Is(err, engine.ErrUnavailable)
	}
	if sequence.UID == 0 {
		s.handleProbeOutput(now, output, err)
		return nil, nil
	}
	return sequence, err
}

func (s *Scheduler) applyOutput(sequence *Sequence, output *Output) error {
	sequence.BlockCount += len(output.Blocks)
	if output.Kind == engine.EventClosed {
		sequence.isClosed = true
		s.stopTiming(sequence)
		delete(s.byID, sequence.id)
		s.open = slices.DeleteFunc(s.open, func(other *Sequence) bool { return other == sequence })
		if output.Err == nil {
			return errUnexpectedClose
		}
	}
	if output.Kind == engine.EventToken {
		sequence.length++
		sequence.FaultCount = 0
		if sequence.length > sequence.limit {
			return fmt.Errorf("the engine generated token %d beyond the limit of %d", sequence.length, sequence.limit)
		}
		sequence.length += len(output.Preceding)
	}
	return output.Err
}

// TakeCommands passes the queued commands, if any, to send, which must not retain them. It
// returns the time of the next round.
func (s *Scheduler) TakeCommands(now clock.Time, send func([]Command)) clock.Monotonic {
	s.startDueProbe(now.Running)
	next := clock.Monotonic(clock.Never)
	if s.config.TokenRate > 0 && len(s.open) > 0 {
		if s.rounds.Advance(now.Monotonic, time.Duration(float64(s.config.Engine.TokensPerStep)*float64(time.Second)/s.config.TokenRate)) {
			s.startRound()
		}
		next = s.rounds.Next
	}
	s.SendCommands(send)
	return next
}

// SendCommands is TakeCommands without the commands that only become due with time.
func (s *Scheduler) SendCommands(send func([]Command)) {
	if len(s.commands) > 0 {
		send(s.commands)
		clear(s.commands)
		s.commands = s.commands[:0]
	}
}

// startRound grants one step to each sequence. One that is generating may be a second
// step ahead, so that a step which outlasts the interval does not wait for the next round.
func (s *Scheduler) startRound() {
	stepTokens := s.config.Engine.TokensPerStep
	for range min(len(s.open), s.config.MaxStreams) {
		s.nextIndex %= len(s.open)
		sequence := s.open[s.nextIndex]
		s.nextIndex++
		if sequence.length > sequence.startLength {
			sequence.paceLimit = min(sequence.limit+stepTokens, sequence.length+2*stepTokens)
			s.raiseLimit(sequence)
		}
	}
}
