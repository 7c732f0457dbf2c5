package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// A message waits for a step that is expected within maxStepWait, and at most a TickInterval. Its effect
	// then precedes the next step of its receiver, at 40 steps a second.
	maxStepWait = TickInterval * 4 / 5
	// minStepInterval separates two steps. An engine can report one in several parts.
	minStepInterval = 2 * time.Millisecond
	// With fewer than minStepPeers, frames are a small part of the cost, and the longest wait varies between steps.
	minStepPeers = 12
)

// stepSchedule lets acknowledgements share the frames of this member's next engine step, so that two
// nodes exchange one frame each way in a step. See journal/one-frame-a-step.md.
type stepSchedule[State any] struct {
	lastAt, expectedAt clock.Monotonic
	// waiting holds the peers whose messages may still wait. The first has waited the longest.
	waiting          []*Peer[State]
	deadline         clock.Monotonic
	receivedHoldTime time.Duration
}

// RecordStep follows each token that continues a stream. The next Flush sends the messages that waited for it.
func (t *Table[State]) RecordStep() {
	step, now := &t.step, t.GetTime()
	if interval := now.Sub(step.lastAt); interval >= minStepInterval {
		step.lastAt, step.expectedAt = now, now.Add(interval)
		t.releaseStep()
	}
}

func (t *Table[State]) releaseStep() {
	for _, peer := range t.step.waiting {
		if peer.heldSince != 0 {
			peer.ScheduleFrame()
		}
	}
	t.step.waiting = t.step.waiting[:0]
}

// GetStepDeadline returns the time by which Flush must follow.
func (t *Table[State]) GetStepDeadline() clock.Monotonic {
	if len(t.step.waiting) == 0 {
		return clock.Never
	}
	return t.step.deadline
}

// SendWithStep is Send, but the message may wait for the next step or for another message to the peer.
func (p *Peer[State]) SendWithStep(message wire.Message) {
	step, now := &p.table.step, p.table.GetTime()
	if p.heldSince == 0 {
		isStepDue := now < step.expectedAt && step.expectedAt.Sub(now) <= maxStepWait
		if p.queued || !isStepDue || len(p.table.peers) < minStepPeers || !p.Member.SupportsHeldFrames() {
			p.Send(message)
			return
		}
		if len(step.waiting) == 0 {
			step.deadline = now.Add(TickInterval)
		}
		p.heldSince, step.waiting = now, append(step.waiting, p)
	}
	p.appendMessage(message)
}

// takeHoldTime returns the wire.Header.HeldFor of the frame that is being sent.
func (p *Peer[State]) takeHoldTime() (heldFor time.Duration) {
	if p.heldSince != 0 {
		heldFor, p.heldSince = p.table.GetTime().Sub(p.heldSince), 0
	}
	return heldFor
}

// GetHoldTime returns the wire.Header.HeldFor of the latest frame from any peer.
func (t *Table[State]) GetHoldTime() time.Duration { return t.step.receivedHoldTime }
