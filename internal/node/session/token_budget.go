package session

import (
	"math"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Admission keeps generation within the link budget. This file slows it where
// admission cannot: without a token rate, and on a node that repeated failures have
// overcommitted.

// maxTokenInterval bounds how far a buddy's load slows a stream.
const maxTokenInterval = time.Second

func (h *Host) chargeStep(tokenCount int) {
	b := &h.budget
	byteCount := tokenCount * h.config.BuddyCount * b.tokenBytes
	if b.sent.generated.Add(h.now, byteCount); h.isUnbounded(h.totals.owned.streams * h.config.BuddyCount) {
		b.liveSent.Charge(h.now, byteCount)
	}
}

func (h *Host) chargeLiveBlock() {
	h.budget.received.generated.Add(h.now, h.config.Engine.TokensPerBlock*h.budget.tokenBytes)
}

// isUnbounded reports whether streamCount streams could exceed the budget.
func (h *Host) isUnbounded(streamCount int) bool {
	return h.config.TokenRate == 0 || streamCount > h.budget.streamCount
}

func (h *Host) getStepDelay() time.Duration { return h.budget.liveSent.GetDelay(h.now) }

// getLastTick is the clock of spaced streams, so that their tokens share frames.
func (h *Host) getLastTick() wire.Instant { return h.ticks.Next - link.TickInterval }

// spaceStep sets the earliest time of r's next token, so that each buddy's streams
// share its budget. A stream may catch up on the time spent waiting for a tick.
func (h *Host) spaceStep(r *replica) {
	b, g := &h.budget, &r.owner.generation
	start := max(g.nextStepAt, h.getLastTick()-link.TickInterval)
	// Turns that start together would complete all their blocks together. A random
	// factor for the first block spreads them over the time of one block.
	byteCount := float64(b.tokenBytes)
	if r.log.getOutputCount() < h.config.Engine.TokensPerBlock {
		byteCount *= 0.5 + float64(r.uid)/math.MaxUint64
	}
	for _, f := range r.listBuddies() {
		if backedCount := max(f.peer.Load.Backed, f.peer.State.followedStreams); h.isUnbounded(backedCount) {
			seconds := min(float64(backedCount)*byteCount/b.liveReceivedRate, maxTokenInterval.Seconds())
			g.nextStepAt = max(g.nextStepAt, start+time.Duration(seconds*float64(time.Second)))
		}
	}
}
