package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/link"
	"github.com/caldera-inference/tandem/internal/wire"
)

// Admission keeps generation within the link budget. This file slows it where
// admission cannot: without a token rate, on a node that repeated failures have
// overcommitted, and when many streams complete a block at once.
const (
	// limitShare is the traffic of one second at which new blocks wait too.
	limitShare = 0.96
	// maxTokenInterval bounds how far a buddy's load slows a stream.
	maxTokenInterval = time.Second
	// A token that completes a block waits at most maxBlockDelay for the node's own
	// budget, and maxCongestionDelay for a buddy's. The difference is the time in
	// which the node's last second empties.
	maxBlockDelay      = 2 * time.Second
	maxCongestionDelay = maxBlockDelay - windowPeriod
	// maxResumeDelay replaces maxBlockDelay for the first token of an epoch.
	maxResumeDelay = 300 * time.Millisecond
)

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

func (h *Host) isCongested() bool { return h.isAboveLimit(&h.budget.received, 0) }

func (h *Host) isAboveLimit(m *meter, extraBytes int) bool {
	return float64(m.lastSecond.GetTotal(h.now)+extraBytes) > limitShare*h.config.GetLinkBudget()
}

// spaceStep sets the earliest times of r's next token, and of the next block for
// each of its buddies. They keep a buddy within its budget if all owners observe
// them. Both may catch up on the time spent waiting for a tick.
func (h *Host) spaceStep(r *replica) {
	b, g, earliest := &h.budget, &r.owner.generation, h.now-link.TickInterval
	start := max(g.nextStepAt, earliest)
	for _, f := range r.listBuddies() {
		state := &f.peer.State
		backedCount := max(f.peer.Load.Backed, state.followedStreams)
		if !h.isUnbounded(backedCount) {
			continue
		}
		getInterval := func(tokenCount, rate float64) time.Duration {
			seconds := min(float64(backedCount)*float64(b.tokenBytes)/rate, maxTokenInterval.Seconds())
			return time.Duration(seconds * tokenCount * float64(time.Second))
		}
		if g.nextStepAt = max(g.nextStepAt, start+getInterval(1, b.liveReceivedRate)); h.completesBlock(r) {
			tokenCount := float64(h.config.Engine.TokensPerBlock) / float64(max(state.followedStreams, 1))
			state.nextBlockAt = max(state.nextBlockAt, earliest) + getInterval(tokenCount, b.peakReceivedRate)
		}
	}
}

// hasRoomForNewBlock reports whether r may generate a block, in addition to
// blockCount that are about to be sent.
func (h *Host) hasRoomForNewBlock(r *replica, blockCount int) bool {
	byteCount := (blockCount + len(r.record.Buddies)) * h.config.Engine.BlockSize
	delay := h.now - r.owner.generation.steppedAt
	isBusy := func(f *follower) bool {
		return h.now < f.peer.State.nextBlockAt || delay < maxCongestionDelay && f.peer.Load.Has(wire.LoadCongested)
	}
	return delay >= maxBlockDelay || !h.isAboveLimit(&h.budget.sent, byteCount) && r.findBuddy(isBusy) == nil
}
