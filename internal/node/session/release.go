package session

import (
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
)

// maxStepHold bounds how long a slow follower delays the committed tokens of other sessions.
const maxStepHold = link.TickInterval

// stepGate makes the tokens of one engine step leave together, in one frame for each gateway. Their
// Acks come from many followers, and each batch of those would otherwise cause frames of its own.
//
// It only postpones the flush that follows an Ack, so the lease is still checked when events leave.
// See journal/cost-of-a-step.md.
type stepGate struct {
	// owners have had a token in the current step, and uncommittedCount of them wait for its commit.
	owners           []*owner
	uncommittedCount int
	deadline         clock.Monotonic
}

// stepState is an owner's part in the current step.
type stepState uint8

const (
	stepNone stepState = iota
	// stepGenerated lasts until the owner's next flush has sent the tokens.
	stepGenerated
	stepUncommitted
	stepCommitted
)

// recordToken adds o to the step. A further token after its flush belongs to the next step.
func (g *stepGate) recordToken(now clock.Monotonic, o *owner) {
	if o.step == stepGenerated {
		return
	}
	if o.step != stepNone {
		g.endStep()
	}
	if len(g.owners) == 0 {
		g.deadline = now.Add(maxStepHold)
	}
	o.step, g.owners = stepGenerated, append(g.owners, o)
	g.uncommittedCount++
}

// holdFlush follows an Ack, and reports whether the owner's flush can wait for the end of the step.
func (g *stepGate) holdFlush(o *owner) bool {
	if o.step == stepUncommitted && !o.followers.HasUncommitted() {
		o.step = stepCommitted
		g.uncommittedCount--
	}
	if o.step == stepUncommitted && o.publisher.HasUnsentEvents(o.followers.GetCommitted().EventCount) {
		return false // These tokens have missed the end of their own step.
	}
	return o.step >= stepUncommitted && o.session.log.IsRunning()
}

// releaseDueStep ends the step if all of it is committed, or at its deadline.
func (g *stepGate) releaseDueStep(now clock.Monotonic) {
	if g.uncommittedCount == 0 || now >= g.deadline {
		g.endStep()
	}
}

func (g *stepGate) endStep() {
	for _, o := range g.owners {
		o.step = stepNone
		o.requestFlush()
	}
	clear(g.owners)
	g.owners, g.uncommittedCount, g.deadline = g.owners[:0], 0, clock.Never
}
