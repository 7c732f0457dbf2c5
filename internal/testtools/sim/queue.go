package sim

import (
	"io"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// RunWithQueue is Run with few slots, a queue in each gateway, and turns of all tiers.
func RunWithQueue(seed uint64, trace io.Writer) Result {
	w := newRandomWorld(seed, trace)
	if !w.isConstrained {
		w.isConstrained, w.keyCount = true, w.drawInt(6, 16)
		*drawElement(w, &w.config.MaxStreams, &w.config.Engine.MaxSequences) = w.drawInt(2, 4)
	}
	w.queueTimeout, w.drawsTiers = w.drawDuration(time.Second, 10*time.Second), true
	if w.drawBool(0.2) {
		w.useHybridLayout(3)
	}
	return w.execute(w.runScenario)
}

// isPausedForHigherTier reports whether the call reads a flex turn whose owner has paused it while it runs a turn of a higher tier.
func (c *clientCall) isPausedForHigherTier() bool {
	if c.history == nil || c.tier != wire.TierFlex {
		return false
	}
	owner := c.world.processes[c.history.record.Owner]
	return owner != nil && !owner.isDead && owner.node.host.GetStats().Paused > 0 && c.world.hasHigherTier(owner.member.ID)
}

func (w *world) hasHigherTier(owner wire.MemberID) bool {
	for _, h := range w.histories {
		if log := h.epochs[h.record.Epoch]; h.record.Owner == owner && log != nil && log.findStarted().hasRunningTurnAbove(wire.TierFlex) {
			return true
		}
	}
	return false
}

// gatewayQueue implements router.Queue.
type gatewayQueue struct {
	*queue.Queue
	gateway *gateway
}

func (q gatewayQueue) ListDemands() []router.Demand {
	return q.Queue.ListDemands(q.gateway.readClock())
}

func (q gatewayQueue) HandleOffer(node *wire.Member) bool {
	return q.Queue.HandleOffer(q.gateway.readClock(), node)
}

func (g *gateway) enableQueue(timeout time.Duration) {
	g.queue = queue.New(queue.Config{Timeout: timeout, MaxBytes: queue.DefaultMaxBytes, CountRunning: g.world.countRunningTurns})
	g.SetQueue(gatewayQueue{g.queue, g})
}

// countRunningTurns takes the place of the nodes' usage reports.
func (w *world) countRunningTurns() map[string]int {
	counts := map[string]int{}
	for _, call := range w.listOpenCalls() {
		if name, _ := tenant.SplitKey(call.request.Key); call.history != nil {
			counts[name]++
		}
	}
	return counts
}

// Flush also runs the timers of the queue.
func (g *gateway) Flush(now clock.Monotonic) clock.Monotonic {
	next := g.Router.Flush(now)
	if g.queue != nil {
		next = min(next, g.queue.Flush(now))
	}
	return next
}

// startCall passes request to the queue if the gateway has one and it starts a turn, and otherwise to the router.
func (g *gateway) startCall(now clock.Monotonic, call *clientCall, request wire.Request) {
	if g.queue == nil || request.Operation > wire.OperationContinue {
		call.routerCall = g.Start(now, request, call)
		return
	}
	call.queued = &queuedCall{clientCall: call, operation: request, startedAt: g.world.now}
	call.queued.entry = g.queue.Start(now, &call.queued.operation, int64(len(request.Input)), call.queued)
}

// closeCall follows the client's disconnect.
func (g *gateway) closeCall(now clock.Monotonic, call *clientCall) {
	if call.queued != nil {
		call.queued.isClosed = true
		g.queue.Remove(now, call.queued.entry)
	}
	if call.routerCall != nil {
		g.Close(now, call.routerCall)
	}
}

// queuedCall implements queue.Handler, and the router.Handler of its attempts.
type queuedCall struct {
	*clientCall
	operation wire.Request
	entry     *queue.Entry
	startedAt time.Duration
	isClosed  bool
}

// isWaiting reports whether the call is in its gateway's queue.
func (c *clientCall) isWaiting() bool { return c.queued != nil && c.queued.entry.IsQueued() }

func (c *queuedCall) StartAttempt(offerer wire.Offerer) {
	c.world.counts["attempts"]++
	c.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) {
		if !c.isClosed {
			c.operation.Offerer = offerer
			c.routerCall = c.gateway.Start(now, c.operation, c)
		}
	})
}

func (c *queuedCall) HandleReply(reply *wire.Reply) {
	if c.isWaiting() {
		c.progressAt = c.world.now
		c.world.counts["queued replies "+string(reply.Code)]++
	}
	if c.gateway.queue.HandleReply(c.gateway.readClock(), c.entry, reply) {
		c.clientCall.HandleReply(reply)
	}
}

func (c *queuedCall) Refuse(refusal *wire.Reply) {
	w := c.world
	if wait := w.now - c.startedAt; wait < w.queueTimeout*9/10 && w.faults.clockJumps == 0 {
		w.failCheck("early refusal", "client-%d is refused after %v of %v", c.index, wait, w.queueTimeout)
	}
	c.progressAt = w.now
	c.clientCall.HandleReply(refusal)
}
