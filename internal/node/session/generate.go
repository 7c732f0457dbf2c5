package session

import (
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxPrefillTokens is the most that one Prefill call is offered.
	maxPrefillTokens = 4096
	// slowCallFactor extends Config.EngineTimeout for opens and prefills.
	slowCallFactor = 4
	// never is later than every timer.
	never wire.Instant = math.MaxInt64
)

// scheduler decides which sequences the engine works on. Each session may
// generate one token in a round, and a round starts every token interval. A
// session that becomes ready during a round does not wait for the next, which
// shortens first tokens and failovers by half an interval on average.
type scheduler struct {
	// running lists the sessions that need the engine; scans remove the others.
	running []*replica
	// needsScan reports that a session may have become ready for an engine call.
	needsScan bool

	rounds link.Schedule
	round  uint64
	// steppedCount is the number of sessions stepped in this round.
	steppedCount int
	batch        []*Sequence // the Step in progress

	opening      []*Sequence // the opens in progress
	prefilling   *Sequence   // the Prefill in progress
	prefillCount int
	isStuck      bool
}

// needsEngine reports whether the node owns r and has tokens or blocks to compute.
func (r *replica) needsEngine() bool {
	return r.owner != nil && (r.log.isRunning() || r.isRebuilding())
}

func (h *Host) scheduleGeneration(r *replica) {
	s := &h.scheduler
	r.owner.generation.steppedRound, s.needsScan = 0, true
	if r.needsEngine() && !slices.Contains(s.running, r) {
		s.running = append(s.running, r)
	}
}

// scheduleStep notes that a session which missed its round may be ready now.
func (h *Host) scheduleStep(r *replica) {
	if r.owner.generation.steppedRound < h.scheduler.round || h.config.TokenRate == 0 {
		h.scheduler.needsScan = true
	}
}

// scheduleEngine starts engine calls and returns the time of the next round.
func (h *Host) scheduleEngine() wire.Instant {
	s := &h.scheduler
	next := h.startRound()
	if !s.needsScan {
		return next
	}
	s.needsScan = false
	s.running = slices.DeleteFunc(s.running, func(r *replica) bool { return !r.needsEngine() })
	var prefill *replica
	canStep := len(s.batch) == 0
	for _, r := range s.running {
		g := &r.owner.generation
		switch {
		case g.isBusy() || r.isSealed() || r.owner.move != nil && r.owner.move.isQuiescing && !r.isRebuilding():
		case !h.config.Engine.ExactRebuild && g.heldPrefix < r.log.requiredBlocks:
		case g.sequence == nil:
			h.openSequence(r)
		case r.isRebuilding() || r.log.checkpoint.Cursor < r.log.contextTokens:
			prefill = h.selectPrefill(prefill, r)
		case g.steppedRound >= s.round || h.getLastTick() < g.nextStepAt || !h.canGenerate(r):
		case !canStep:
			s.needsScan = true
		case s.steppedCount < h.config.MaxStreams || h.totals.owned.streams <= h.config.MaxStreams:
			g.steppedRound = s.round
			s.steppedCount++
			h.spaceStep(r)
			h.beginEngineCall(g.sequence)
			s.batch = append(s.batch, g.sequence)
		}
	}
	if canStep && len(s.batch) > 0 {
		h.chargeStep(len(s.batch))
		h.environment.Step(s.batch)
	}
	if prefill != nil && s.prefilling == nil {
		h.startPrefill(prefill)
	}
	return next
}

// startRound starts a round if one is due, and returns the time of the next.
func (h *Host) startRound() wire.Instant {
	s, next := &h.scheduler, never
	if delay := h.getStepDelay(); delay > 0 {
		s.needsScan = true
		return h.now + delay
	}
	if h.config.TokenRate > 0 {
		isDue := s.rounds.Advance(h.now, time.Duration(float64(time.Second)/h.config.TokenRate))
		if next = s.rounds.Next; !isDue {
			return next
		}
	} else if len(s.batch) > 0 {
		return next
	}
	// After several failures a node can own more running turns than MaxStreams.
	// They then share the rounds equally.
	if len(s.running) > h.config.MaxStreams {
		s.running = slices.Concat(s.running[h.config.MaxStreams:], s.running[:h.config.MaxStreams])
	}
	s.round++
	s.steppedCount, s.needsScan = 0, true
	return next
}

// canGenerate reports whether the buddies could acknowledge another token soon.
// In particular, a turn's first token waits until they have the input's blocks.
func (h *Host) canGenerate(r *replica) bool {
	log := r.log
	for _, f := range r.listBuddies() {
		hasInput := log.requiredBlocks == len(log.checksums) || f.ack.Frontier >= len(log.checksums)
		if f.ack.Epoch == 0 || !hasInput || f.hasOpenOffer() || f.ack.Index < r.owner.generation.replacedIndex {
			return false
		}
	}
	return len(r.owner.unsaved) < maxUnsavedAppends && h.isProtected(r) && !h.awaitsStandby(r)
}

// selectPrefill returns the session to prefill first, of selected (which is the
// older, or nil) and candidate. Rebuilds pre-empt prompts, unless their session
// is idle. Prompts take turns between the oldest and the shortest, so a short turn
// never waits behind a long prompt, which gets at least half of the engine's time.
func (h *Host) selectPrefill(selected, candidate *replica) *replica {
	getRank := func(r *replica) int {
		if !r.log.isRunning() {
			return math.MaxInt
		}
		if missingCount := r.log.requiredBlocks - r.owner.generation.heldPrefix; missingCount > 0 {
			return math.MinInt + missingCount
		}
		return h.scheduler.prefillCount % 2 * (r.log.contextTokens - r.owner.generation.heldPrefix*h.config.Engine.TokensPerBlock)
	}
	if selected == nil || getRank(candidate) < getRank(selected) {
		return candidate
	}
	return selected
}

func (h *Host) startPrefill(r *replica) {
	log, sequence := r.log, r.owner.generation.sequence
	if sequence.recomputes {
		if sequence.context == nil {
			end := r.owner.generation.heldPrefix
			for end < len(log.checksums) && !r.hasBlock(end) {
				end++
			}
			sequence.context = listTokens(log.data, end*h.config.Engine.TokensPerBlock)
		}
		sequence.Input = sequence.context[sequence.position:min(sequence.position+maxPrefillTokens, len(sequence.context))]
	} else {
		sequence.Input = log.appendPendingInput(sequence.Input[:0], maxPrefillTokens)
	}
	h.scheduler.prefilling = sequence
	h.scheduler.prefillCount++
	h.beginEngineCall(sequence)
	h.environment.Prefill(sequence)
}

// tickEngine detects a stuck engine, whose node then hands its sessions over.
func (h *Host) tickEngine() {
	s := &h.scheduler
	isOverdue := func(sequence *Sequence, factor time.Duration) bool {
		return sequence != nil && sequence.busy && h.getRunTime()-sequence.startedAt > factor*h.config.EngineTimeout
	}
	s.isStuck = len(s.batch) > 0 && isOverdue(s.batch[0], 1) || isOverdue(s.prefilling, slowCallFactor) ||
		slices.ContainsFunc(s.opening, func(sequence *Sequence) bool { return isOverdue(sequence, slowCallFactor) })
}
