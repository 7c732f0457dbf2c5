package session

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sequenceState is the Host's part of a Sequence.
type sequenceState struct {
	// replica is nil once the Host has no use for the call in progress.
	replica *replica
	busy    bool
	// startedAt is the run time at which the call in progress began.
	startedAt wire.Instant
	// recomputes marks a sequence that only recomputes the owner's missing blocks.
	// It has consumed position tokens of context, which is loaded on first use.
	recomputes bool
	position   int
	context    []uint32
}

// generation is an owner's use of the engine.
type generation struct {
	sequence *Sequence
	// heldPrefix is the index of the first block that the owner lacks.
	heldPrefix int
	// replacedIndex is that of the last Append that replaces a block. A buddy's
	// earlier acknowledgements count the old block.
	replacedIndex uint64
	// steppedRound is the scheduler's round in which the last token was generated.
	steppedRound uint64
	// nextStepAt is the earliest time of the next step; see spaceStep.
	nextStepAt wire.Instant
}

func (g *generation) isBusy() bool { return g.sequence != nil && g.sequence.busy }

// isRebuilding reports whether an owner lacks a block of its log.
func (r *replica) isRebuilding() bool { return r.owner.generation.heldPrefix < len(r.log.checksums) }

// openSequence restores the session in the engine. If blocks are missing, the
// sequence starts at the first of them instead, to recompute them.
func (h *Host) openSequence(r *replica) {
	log, g := r.log, &r.owner.generation
	g.sequence = &Sequence{sequenceState: sequenceState{replica: r, recomputes: r.isRebuilding()}}
	restore := Restore{Model: log.model, Seed: log.seed, TokenCount: log.checkpoint.Cursor, State: bytes.Clone(log.checkpoint.State)}
	if r.isRebuilding() {
		g.sequence.position = g.heldPrefix * h.config.Engine.TokensPerBlock
		restore.TokenCount, restore.State, restore.Rebuild = g.sequence.position, nil, g.heldPrefix < log.requiredBlocks
	}
	if restore.Rebuild {
		h.reportEvent(EventRebuilding, "", r)
	}
	data, tokenCount := log.data, restore.TokenCount
	restore.LoadTokens = func() []uint32 { return listTokens(data, tokenCount) }
	restore.Blocks = make([]blockstore.Handle, g.heldPrefix)
	for index := range restore.Blocks {
		restore.Blocks[index] = r.blocks[index].Handle
	}
	h.beginEngineCall(g.sequence)
	h.scheduler.opening = append(h.scheduler.opening, g.sequence)
	h.environment.OpenSequence(g.sequence, restore)
}

// closeSequence discards the owner's sequence and the result of its current call.
func (h *Host) closeSequence(r *replica) {
	sequence := r.owner.generation.sequence
	if sequence == nil {
		return
	}
	r.owner.generation.sequence, sequence.replica = nil, nil
	h.scheduler.needsScan = true
	if !sequence.busy {
		h.environment.CloseSequence(sequence)
	}
}

func (h *Host) beginEngineCall(sequence *Sequence) {
	sequence.busy, sequence.startedAt, sequence.NewBlocks = true, h.getRunTime(), sequence.NewBlocks[:0]
}

// endEngineCall returns the replica that takes the call's result, or else
// discards the result and returns nil.
func (h *Host) endEngineCall(sequence *Sequence) *replica {
	r := sequence.replica
	if r != nil && sequence.Output.Err != nil {
		h.closeSequence(r)
		if r.change == nil {
			h.endSession(r, wire.CodeRestoreFailed)
		}
	}
	sequence.busy = false
	if sequence.replica == nil {
		h.releaseBlocks(sequence.NewBlocks)
		h.environment.CloseSequence(sequence)
	}
	return sequence.replica
}

func (h *Host) releaseBlocks(blocks []blockstore.Block) {
	for _, block := range blocks {
		h.environment.ReleaseBlock(block.Handle)
	}
}

// HandleOpened completes a call of Environment.OpenSequence.
func (h *Host) HandleOpened(now wire.Instant, sequence *Sequence) {
	h.setTime(now)
	h.endEngineCall(sequence)
	h.scheduler.opening = slices.DeleteFunc(h.scheduler.opening, func(other *Sequence) bool { return other == sequence })
	h.scheduler.needsScan = true
}

// HandlePrefilled completes a call of Environment.Prefill.
func (h *Host) HandlePrefilled(now wire.Instant, sequence *Sequence) {
	h.setTime(now)
	h.scheduler.prefilling, h.scheduler.needsScan = nil, true
	r := h.endEngineCall(sequence)
	if r == nil {
		return
	}
	h.counters.TokensPrefilled += uint64(sequence.Consumed)
	if sequence.recomputes {
		h.storeRecomputedBlocks(r, sequence)
	} else {
		h.recordEngineResult(r, sequence, sequence.Consumed)
	}
}

// HandleStepped completes a call of Environment.Step.
func (h *Host) HandleStepped(now wire.Instant) {
	h.setTime(now)
	if 2*len(h.scheduler.batch) > len(h.scheduler.running) {
		prefetchTokenPath(h.scheduler.running)
	}
	for _, sequence := range h.scheduler.batch {
		if r := h.endEngineCall(sequence); r != nil {
			h.recordToken(r, sequence)
			h.scheduleStep(r)
		}
	}
	clear(h.scheduler.batch)
	h.scheduler.batch = h.scheduler.batch[:0]
}

func (h *Host) recordToken(r *replica, sequence *Sequence) {
	log := r.log
	h.recordEngineResult(r, sequence, 1)
	log.appendEntry(&wire.Entry{Kind: wire.EntryToken, Token: sequence.Output.Token, Text: sequence.Output.Text})
	h.counters.TokensGenerated++
	if sequence.Output.Finished || log.hasStopString() {
		h.finishTurn(r, wire.FinishStop)
	} else if log.getOutputCount() == log.getLastTurn().maxTokens || len(log.data) > logSizeLimit {
		h.finishTurn(r, wire.FinishLength)
	}
}

// recordEngineResult logs the blocks and the state after tokenCount more tokens.
func (h *Host) recordEngineResult(r *replica, sequence *Sequence, tokenCount int) {
	log := r.log
	for _, block := range sequence.NewBlocks {
		h.logBlock(r, len(log.checksums), block)
		r.owner.generation.heldPrefix++
	}
	log.checkpoint.Cursor += tokenCount
	log.checkpoint.State = append(log.checkpoint.State[:0], sequence.State...)
	h.markUnsent(r)
}

func (h *Host) logBlock(r *replica, index int, block blockstore.Block) {
	if h.storeBlock(r, index, block); index < len(r.log.checksums) {
		r.owner.generation.replacedIndex = r.owner.lastIndex + 1
	}
	r.log.appendEntry(&wire.Entry{Kind: wire.EntryBlock, BlockIndex: index, Checksum: block.Checksum})
}

// storeRecomputedBlocks checks recomputed blocks against the log. An engine
// without exact rebuilds only recomputes input on which no token depends, and
// the log takes the new checksums.
func (h *Host) storeRecomputedBlocks(r *replica, sequence *Sequence) {
	log, g := r.log, &r.owner.generation
	firstIndex := sequence.position / h.config.Engine.TokensPerBlock
	sequence.position += sequence.Consumed
	for offset, block := range sequence.NewBlocks {
		switch index := firstIndex + offset; {
		case block.Checksum == log.checksums[index]:
			if h.storeBlock(r, index, block); index < log.requiredBlocks {
				h.counters.BlocksRebuilt++
			}
		case !h.config.Engine.ExactRebuild && index >= log.requiredBlocks && len(log.data) < logSizeLimit:
			h.logBlock(r, index, block)
			h.markUnsent(r)
		default:
			h.releaseBlocks(sequence.NewBlocks[offset:])
			if h.closeSequence(r); r.change == nil {
				h.endSession(r, wire.CodeRestoreFailed)
			}
			return
		}
		g.heldPrefix = r.findMissingBlock(g.heldPrefix, len(log.checksums))
	}
	if !r.isRebuilding() || g.heldPrefix > firstIndex+len(sequence.NewBlocks) {
		h.closeSequence(r)
		h.markUnsent(r)
	}
}

// handleCorruptBlock discards the owner's damaged copy of a block, so that it is
// rebuilt or the session moves to a buddy that has it.
func (h *Host) handleCorruptBlock(from *peer, message *wire.CorruptBlock) {
	r, index := h.replicas[message.UID], int(message.Index)
	if r == nil || r.owner == nil || r.owner.findFollower(from) == nil || !r.hasBlock(index) {
		return
	}
	h.closeSequence(r)
	h.dropBlock(r, index)
	r.owner.generation.heldPrefix = min(r.owner.generation.heldPrefix, index)
	h.scheduleGeneration(r)
	h.markUnsent(r)
}
