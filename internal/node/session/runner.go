package session

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxUncommittedTokens stops generation while a buddy's log lags.
	maxUncommittedTokens = 32
	// A turn with suspectFaultCount engine failures since its last progress may be their
	// cause. One more ends the session.
	suspectFaultCount = 2
	// localRetryDelay leaves time for a handover, before a sequence restarts where it failed.
	localRetryDelay = time.Second
)

// runner runs an owner's turns on the engine, and logs their output.
type runner struct {
	session *session
	// sequence is that of the last turn. It may be closed.
	sequence *generation.Sequence
	// state is the engine's state after the log's last token.
	state []byte
	// rebuiltBlocks is the number of leading blocks that the sequence computes for the second time.
	rebuiltBlocks int
	startedAt     clock.Monotonic
	// failedAt is the time at which the sequence failed, or 0.
	failedAt clock.Running
}

// findRunner returns the runner that uses sequence, or nil.
func findRunner(n *node, sequence *generation.Sequence) *runner {
	if sequence == nil {
		return nil
	}
	if s := n.sessions.byUID[sequence.UID]; s != nil && s.owner != nil && s.owner.runner.sequence == sequence {
		return &s.owner.runner
	}
	return nil
}

func (r *runner) isOpen() bool { return r.sequence != nil && !r.sequence.IsClosed() }

func (r *runner) closeSequence() {
	if r.sequence != nil {
		r.session.node.scheduler.CloseSequence(r.sequence)
	}
}

// review starts the running turn's sequence, and returns when to look again.
func (r *runner) review() clock.Monotonic {
	s, n := r.session, r.session.node
	if r.isOpen() && (s.blocks.isSuspended || s.blocks.countHeld() < r.sequence.BlockCount) {
		r.closeSequence() // one of its blocks was evicted or is damaged
	}
	if r.isOpen() || !s.log.IsRunning() {
		return clock.Never
	}
	faultCount := s.log.CountFaults()
	if faultCount > suspectFaultCount || s.log.HasOtherFingerprint(n.fingerprint) {
		if s.proposer == nil {
			proposeEnd(s, wire.CodeRestoreFailed)
		}
		return s.getRetryTime()
	}
	isRetryDue := r.failedAt == 0 || n.now.Running.Sub(r.failedAt) >= localRetryDelay
	isSuspect := faultCount == suspectFaultCount
	awaitsBlocks := s.donation.donor.Exists() || s.blocks.isLoading()
	if !isRetryDue || s.blocks.isSuspended || awaitsBlocks || !n.scheduler.CanStart(faultCount > 0) || r.isPrefixBeingComputed() {
		return s.getRetryTime()
	}
	r.startSequence()
	r.sequence.IsSuspect = isSuspect
	return clock.Never
}

// isPrefixBeingComputed reports whether another session's prefill will yield the first block
// that this one lacks.
func (r *runner) isPrefixBeingComputed() bool {
	s, index := r.session, r.session.blocks.countHeld()
	return index < s.blocks.Len() && slices.ContainsFunc(s.node.scheduler.ListSequences(), func(sequence *generation.Sequence) bool {
		if sequence.IsClosed() || sequence.BlockCount > index || index >= s.node.countBlocks(sequence.GetStartLength()) {
			return false
		}
		other := s.node.sessions.byUID[sequence.UID]
		return other != nil && other.blocks.SharesBlock(&s.blocks.List, index)
	})
}

func (r *runner) startSequence() {
	s, n := r.session, r.session.node
	turn, heldCount := s.log.GetLastTurn(), s.blocks.countHeld()
	if !turn.HasStarted {
		uncachedCount := turn.OutputStart - heldCount*n.config.Engine.TokensPerBlock
		s.owner.appendEntry(&wire.Entry{Kind: wire.EntryCached, CachedTokens: max(turn.InputTokens-uncachedCount, 0)})
		n.counters.BlocksReused += uint64(heldCount)
	}
	r.logChecksums()
	if s.blocks.needsRebuild() {
		s.reportEvent(EventRebuilding, "")
	}
	handles := make([]blockstore.Handle, heldCount, heldCount+n.countBlocks(min(s.log.CountRemainingTokens(), growthHorizon)))
	for index := range handles {
		handles[index] = n.blocks.GetBlock(&s.blocks.List, index).Handle
	}
	r.rebuiltBlocks = 0
	if s.blocks.needsRebuild() {
		r.rebuiltBlocks = s.log.CountSettledBlocks()
	}
	r.startedAt = n.now.Monotonic
	r.failedAt = 0
	r.sequence = n.scheduler.StartSequence(s.uid, &engine.Sequence{
		Model: s.log.GetModel(), Seed: s.log.ReadRequest(turn).Seed, Parameters: s.log.ReadParameters(turn),
		Tokens: s.log.ShareTokens(), OutputStart: turn.OutputStart, State: slices.Clone(r.state),
		IsRebuild: heldCount < s.log.CountSettledBlocks(),
	}, handles)
	n.scheduler.SendCommands(n.environment.SendCommands) // before anything can release the blocks
}

// grantTokens lets the engine run ahead of the voters by at most maxUncommittedTokens in
// the log and maxLagTokens in the blocks.
func (r *runner) grantTokens() {
	s, n := r.session, r.session.node
	if !r.isOpen() || !s.owner.mayRelease() {
		return
	}
	turn, leader := s.log.GetLastTurn(), &s.owner.leader
	uncommittedCount := int(s.log.CountEvents() - leader.GetCommitted().EventCount)
	ceiling := len(s.log.GetTokens()) + min(s.log.CountRemainingTokens(), maxUncommittedTokens-uncommittedCount)
	isCongested := n.server.IsCongested(n.now.Monotonic)
	for _, progress := range leader.ListFollowers() {
		if !progress.IsVoter {
			continue
		}
		if progress.Ack.Length < turn.End {
			return // its blocks are those of an earlier context
		}
		ceiling = min(ceiling, progress.Ack.Blocks.Frontier*n.config.Engine.TokensPerBlock+maxLagTokens) // rule 22
		isCongested = isCongested || n.peers.GetPeer(progress.ID).Load.Has(wire.LoadCongested)
	}
	if isCongested {
		n.sessions.scheduleReview(s, true, s.getRetryTime())
		return
	}
	n.scheduler.SetCeiling(r.sequence, ceiling)
}

// keepsLagBound reports whether the tokens that are already granted leave a follower within rule 22.
func (r *runner) keepsLagBound(progress *replica.Progress) bool {
	n := r.session.node
	return !r.isOpen() || n.countBlocks(r.sequence.GetCeiling()-maxLagTokens) <= progress.Ack.Blocks.Frontier
}

// handleOutput takes an event of the sequence, and the references to its blocks. err reports
// that the sequence has failed.
func (r *runner) handleOutput(output *generation.Output, err error) {
	s, n := r.session, r.session.node
	isToken := err == nil && output.Kind == engine.EventToken && r.isOpen()
	if isToken {
		r.appendToken(output)
	}
	if len(output.Blocks) > 0 {
		err = cmp.Or(r.storeBlocks(output.Blocks), err)
	}
	if err != nil && s.log.IsRunning() {
		s.reportEvent(EventEngineFailed, Cause(err.Error()))
		r.recordFault()
		return
	}
	if isToken {
		r.checkFinish(output.Finish)
	} else if !s.isSteady {
		n.sessions.queueReview(s)
	}
}

func (r *runner) appendToken(output *generation.Output) {
	s, n := r.session, r.session.node
	s.owner.appendEntry(&wire.Entry{Kind: wire.EntryToken, Token: output.Token, Text: output.Text, Deltas: output.Deltas})
	r.state = append(r.state[:0], output.State...)
	s.blocks.followLog()
	n.counters.TokensGenerated++
	if s.log.CountOutputTokens() == 1 {
		n.counters.TokensPrefilled += uint64(s.log.GetLastTurn().OutputStart % n.config.Engine.TokensPerBlock)
		s.reportTurn(EventPrefilled, s.log.GetLastTurn(), n.now.Monotonic.Sub(r.startedAt))
	}
}

func (r *runner) checkFinish(finish engine.Finish) {
	log := &r.session.log
	switch {
	case finish == engine.FinishToolCalls:
		r.finishTurn(wire.FinishToolCalls)
	case finish != engine.FinishNone || log.HasStopString():
		r.finishTurn(wire.FinishStop)
	case log.CountRemainingTokens() == 0 || log.GetLength() > logSizeLimit:
		r.finishTurn(wire.FinishLength)
	}
}

// storeBlocks checks the sequence's newest blocks against the log, if the engine is exact.
func (r *runner) storeBlocks(blocks []blockstore.Block) error {
	s, n := r.session, r.session.node
	checksums := s.log.GetChecksums()
	for offset, block := range blocks {
		index := r.sequence.BlockCount - len(blocks) + offset
		if n.config.Engine.IsExact && index < len(checksums) && block.Checksum != checksums[index] {
			releaseBlocks(n, blocks[offset:])
			r.closeSequence()
			r.sequence = nil // its later blocks are wrong too
			return fmt.Errorf("recomputed block %d has checksum %x, expected %x", index, block.Checksum, checksums[index])
		}
		n.blocks.StoreBlock(&s.blocks.List, index, block)
		if index < n.countBlocks(r.sequence.GetStartLength()) {
			n.counters.TokensPrefilled += uint64(n.config.Engine.TokensPerBlock)
		}
		if index < r.rebuiltBlocks {
			n.counters.BlocksRebuilt++
		}
	}
	r.logChecksums()
	s.owner.requestAppend()
	return nil
}

// logChecksums records the checksums of the held blocks that the log lacks.
func (r *runner) logChecksums() {
	s := r.session
	var buffer [wire.ChecksumSize]byte
	checksums := buffer[:0]
	for index, heldCount := len(s.log.GetChecksums()), s.blocks.countHeld(); index < heldCount; index++ {
		checksums = binary.LittleEndian.AppendUint64(checksums, s.node.blocks.GetBlock(&s.blocks.List, index).Checksum)
	}
	if len(checksums) > 0 {
		s.owner.appendEntry(&wire.Entry{Kind: wire.EntryChecksums, Checksums: checksums})
	}
}

// recordFault follows a failure of the sequence. The session then prefers another node.
func (r *runner) recordFault() {
	s := r.session
	r.closeSequence()
	r.failedAt = s.node.now.Running
	s.owner.appendEntry(&wire.Entry{Kind: wire.EntryFault})
	s.node.sessions.queueReview(s)
}

// startTurn appends turn, which starts from the engine state state.
func (r *runner) startTurn(turn *wire.Turn, state []byte) {
	*r = runner{session: r.session, state: state}
	r.session.owner.appendEntry(&wire.Entry{Kind: wire.EntryTurn, Turn: turn})
	r.session.blocks.followLog()
}

func (r *runner) finishTurn(reason wire.FinishReason) {
	s := r.session
	turn := s.log.GetLastTurn()
	done := wire.Done{
		Reason: reason, InputTokens: turn.InputTokens, CachedTokens: turn.CachedTokens,
		OutputTokens: s.log.CountOutputTokens(), ContextTokens: len(s.log.GetTokens()),
	}
	if turn.HasSource {
		done.State = r.state
	}
	s.owner.appendEntry(&wire.Entry{Kind: wire.EntryDone, Done: done})
	r.closeSequence()
	r.failedAt = 0
	s.usedAt = s.node.now.Monotonic
	s.owner.mover.moveRetry = backoff{} // an idle session has more possible targets
	s.node.sessions.queueReview(s)
}
