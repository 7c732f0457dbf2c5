package runner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Outcome is the effect of one output of the engine.
type Outcome uint8

// The outcomes.
const (
	// OutcomePrefill has added at most blocks and their checksums.
	OutcomePrefill Outcome = iota
	OutcomeToken
	// OutcomeFinished has added the turn's last token, if any, and its done event.
	OutcomeFinished
	OutcomeFailed
)

// HandleOutput takes an event of the sequence, and the references to its blocks. err reports
// that the sequence has failed.
func (r *Runner) HandleOutput(output *generation.Output, err error) Outcome {
	mismatch := r.verifyBlocks(output.Blocks)
	if mismatch != nil {
		r.services.Index.DiscardBlocks(slices.Concat(output.Blocks, output.Snapshot.Blocks)...)
		r.CloseSequence()
		r.sequence = nil // its token and its later blocks are wrong too
		err = mismatch
	}
	isToken := err == nil && output.Kind == engine.EventToken && r.IsOpen()
	var finish engine.Finish
	if isToken {
		finish = r.appendTokens(&output.Event)
	}
	if len(output.Blocks) > 0 && mismatch == nil {
		r.storeBlocks(output.Blocks)
	}
	if mismatch == nil {
		r.storeSnapshot(output)
	}
	if errors.Is(err, engine.ErrInvalidInput) && r.log.IsRunning() {
		r.appendDone(wire.Done{Reason: wire.FinishCancelled, Abandonment: wire.AbandonmentInvalidInput, Refusal: engine.TruncateError(err).Error()})
		return OutcomeFinished
	}
	if err != nil && r.log.IsRunning() {
		r.reporter.ReportEvent(telemetry.EventEngineFailed, telemetry.Cause(err.Error()))
		if errors.Is(err, engine.ErrUnavailable) {
			r.failSequence()
		} else {
			r.RecordFault(false)
		}
		return OutcomeFailed
	}
	if !isToken {
		return OutcomePrefill
	}
	return r.finishAfterToken(finish)
}

// finishAfterToken ends the turn if its newest token, which has finish, is its last.
func (r *Runner) finishAfterToken(finish engine.Finish) Outcome {
	switch {
	case finish == engine.FinishToolCalls:
		r.FinishTurn(wire.FinishToolCalls)
	case finish != engine.FinishNone || r.log.HasStopString():
		r.FinishTurn(wire.FinishStop)
	case r.hasReachedLimit():
		r.FinishTurn(wire.FinishLength)
	default:
		return OutcomeToken
	}
	return OutcomeFinished
}

// appendTokens appends the tokens of event up to the end of the turn, and returns the Finish of the last appended one.
// No Append falls between them, so a successor has all or none.
func (r *Runner) appendTokens(event *engine.Event) engine.Finish {
	for index := range event.Preceding {
		r.appendToken(&event.Preceding[index])
		if r.log.HasStopString() || r.hasReachedLimit() {
			return engine.FinishNone
		}
	}
	r.appendToken(event)
	return event.Finish
}

func (r *Runner) hasReachedLimit() bool { return r.log.CountRemainingTokens() == 0 || r.log.IsFull() }

func (r *Runner) appendToken(output *engine.Event) {
	if output.PrefilledTokens > 0 {
		turn := r.log.GetLastTurn()
		if cachedCount := max(turn.InputTokens-output.PrefilledTokens, 0); cachedCount < turn.CachedTokens {
			r.log.AppendEntry(&wire.Entry{Kind: wire.EntryCached, CachedTokens: cachedCount})
		}
	}
	r.log.AppendEntry(&wire.Entry{Kind: wire.EntryToken, Token: output.Token, Text: output.Text, Deltas: output.Deltas, Logprobs: wire.EncodeLogprobs(output.Logprobs)})
	r.state = append(r.state[:0], output.State...)
	r.blocks.FollowLog()
	r.reporter.TokensGenerated++
	if r.log.CountOutputTokens() == 1 {
		turn := r.log.GetLastTurn()
		r.reporter.TokensPrefilled += uint64(turn.OutputStart % r.services.Settings.GetTokensPerBlock())
		r.reporter.ReportTurn(telemetry.EventPrefilled, turn, r.services.Now.Monotonic.Sub(r.startedAt))
	}
}

// verifyBlocks checks the sequence's newest blocks against the log, if the engine is exact.
func (r *Runner) verifyBlocks(blocks []blockstore.Block) error {
	settings, checksums := r.services.Settings, r.log.GetChecksums()
	for offset, block := range blocks {
		index := r.sequence.BlockCount - len(blocks) + offset
		if settings.Engine.IsExact && index < len(checksums) && block.Checksum != checksums[index] {
			return fmt.Errorf("recomputed block %d has checksum %x, expected %x", index, block.Checksum, checksums[index])
		}
	}
	return nil
}

// storeBlocks takes the sequence's newest blocks.
func (r *Runner) storeBlocks(blocks []blockstore.Block) {
	settings := r.services.Settings
	for offset, block := range blocks {
		index := r.sequence.BlockCount - len(blocks) + offset
		if r.services.Index.GetBlock(r.blocks.GetList(), index).Handle != 0 {
			r.duplicateBlocks++
		}
		r.services.Index.StoreBlock(r.blocks.GetList(), index, block)
		if index < settings.CountBlocks(r.sequence.GetStartLength()) {
			r.reporter.TokensPrefilled += uint64(settings.CountTokens(1))
		}
		if index < r.rebuiltBlocks {
			r.reporter.BlocksRebuilt++
		}
	}
	r.logChecksums()
}

// logChecksums records the checksums of the held blocks that the log lacks.
func (r *Runner) logChecksums() {
	var buffer [wire.ChecksumSize]byte
	loggedCount, heldCount := len(r.log.GetChecksums()), r.blocks.CountHeld()
	checksums := slices.Grow(buffer[:0], max(heldCount-loggedCount, 0)*wire.ChecksumSize)
	for index := loggedCount; index < heldCount; index++ {
		checksums = binary.LittleEndian.AppendUint64(checksums, r.services.Index.GetBlock(r.blocks.GetList(), index).Checksum)
	}
	if len(checksums) > 0 {
		r.log.AppendEntry(&wire.Entry{Kind: wire.EntryChecksums, Checksums: checksums})
	}
}
