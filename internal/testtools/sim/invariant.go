package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxPause is the promised bound on a client's wait under a single fault.
	maxPause = 3 * time.Second
	// maxRecoveryPause bounds a client's wait after the last of several faults has ended.
	maxRecoveryPause = 10 * time.Second
	checkInterval    = 50 * time.Millisecond
	// packetOverhead is the transport's and TCP/IP's bytes for one frame or block.
	packetOverhead = 64
)

// checkPeriodically runs the checks that need a node's statistics.
func (w *world) checkPeriodically() {
	for _, n := range w.nodes {
		if !n.isDead {
			n.checkTotals(n.host.GetStats())
		}
	}
	w.checkRestoreLimit()
	for _, call := range w.workload.calls {
		if !call.hasEnded && !call.isRetrying {
			call.checkPause()
		}
	}
	w.scheduleEvent(checkInterval, w.checkPeriodically)
}

func (c *clientCall) checkPause() {
	w := c.world
	if c.isPausedForHigherTier() {
		c.progressAt = max(c.progressAt, w.now)
	}
	limit, pause := maxPause, w.now-c.progressAt
	switch {
	case c.isWaiting() || w.isOverloaded() || (w.mode == modeMultiple && !w.isRandom):
		return
	case w.mode == modeMultiple:
		limit, pause = maxRecoveryPause, min(pause, w.now-w.faults.end)
	case w.mode == modePlanned && c.cursor > c.request.After && !w.isConstrained:
		limit = maxPause / 4
	}
	if c.history != nil && c.cursor == c.request.After {
		limit += c.prefillDuration
		if pause > limit && w.isConstrained {
			limit += w.computeInputCopyDuration()
		}
	}
	if w.longestPause = max(w.longestPause, pause); pause > limit {
		w.reportLongPause(pause, formatText("client-%d has waited %v after event %d of %s", c.index, pause, c.cursor, c.request.Key))
	}
}

// reportLongPause takes a pause above its promised limit. It ends the run if pause exceeds toleratedPause.
func (w *world) reportLongPause(pause time.Duration, detail string) {
	if pause > w.toleratedPause {
		w.failCheck("long pause", "%s", detail)
	} else if pause > w.longPauseDuration {
		w.longPause, w.longPauseDuration = &Violation{"tolerated pause", w.now, detail}, pause
	}
}

// computeInputCopyDuration returns the time in which one node's link budget carries the inputs of all calls to their buddies.
func (w *world) computeInputCopyDuration() time.Duration {
	byteCount := 0
	addRequest := func(request *wire.Request) {
		byteCount += len(request.Metadata) + len(request.Input)/wire.TokenSize*w.config.Engine.BlockSize/fake.TokensPerBlock
		byteCount += int(w.config.Engine.NewLayout().GetSnapshotBytes())
	}
	for _, call := range w.workload.calls {
		addRequest(&call.request)
	}
	if w.store != nil {
		for _, call := range w.store.calls {
			addRequest(&call.request)
		}
	}
	return time.Duration(float64(byteCount*w.config.BuddyCount) / w.config.GetLinkBudget() * float64(time.Second))
}

// checkTotals compares a Host's accounting with the references that it holds and
// with its sessions.
func (n *node) checkTotals(stats host.Stats) {
	w := n.world
	stats.Counters = telemetry.Counters{} // they would only lengthen the messages
	switch {
	case stats.HeldBytes != int64(n.heldCount*w.config.Engine.BlockSize):
		w.failCheck("block reference", "%s has %d references: %+v", n.member.Name, n.heldCount, stats)
	case stats.HeldBytes+stats.LogBytes > n.member.MemoryBytes && n.flushAt > w.now+time.Millisecond:
		w.failCheck("memory limit", "%s: %+v", n.member.Name, stats)
	case stats.Repairing > 0 && w.mode == modePlanned && !w.isConstrained && !w.changesEngines && w.skippedSnapshotShare == 0 && !w.hasRegainedThirdNode(): // evicted blocks need a repair
		w.failCheck("planned move repairs", "%s: %+v", n.member.Name, n.host.GetStats())
	case stats.Headroom < 0 && w.faults.count == 0:
		w.failCheck("takeover headroom", "%s: %+v", n.member.Name, stats)
	}
}

// hasRegainedThirdNode reports whether a node has restarted in a cluster of three. Its drain has left
// sessions with two voters, which report their repair once it has returned.
func (w *world) hasRegainedThirdNode() bool {
	return len(w.nodes) == 3 && slices.ContainsFunc(slices.Collect(maps.Values(w.processes)), func(p *process) bool { return p.node != nil && !slices.Contains(w.nodes, p.node) })
}

type sentPacket struct {
	time time.Duration
	size int
}

// trafficLog holds the packets of the last second.
type trafficLog struct {
	packets []sentPacket
	total   int
}

// addPacket returns the bytes of the second that ends with packet.
func (l *trafficLog) addPacket(packet sentPacket) int {
	l.packets, l.total = append(l.packets, packet), l.total+packet.size
	for l.packets[0].time < packet.time-time.Second {
		l.packets, l.total = l.packets[1:], l.total-l.packets[0].size
	}
	return l.total
}

// checkLinkBudget counts a packet at the time at which it is sent. A clock jump
// repays a node's overdraft, so it ends the check.
func (w *world) checkLinkBudget(from, to *process, size int, isLost bool) {
	if from.node == nil || to.node == nil || w.faults.clockJumps > 0 {
		return
	}
	packet := sentPacket{w.now, size + packetOverhead}
	sent, received := from.node.sentBytes.addPacket(packet), 0
	if !isLost {
		received = to.node.receivedBytes.addPacket(packet)
	}
	if budget := int(w.config.GetLinkBudget()); max(sent, received) > budget {
		w.failCheck("link budget", "in one second %s sent %d bytes and %s was sent %d, over %d", from.member.Name, sent, to.member.Name, received, budget)
	}
}
