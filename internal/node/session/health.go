package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxLeaveMargin is the part of a drain's timeout kept for forced moves.
	maxLeaveMargin = 3 * time.Second
	// exitDelay lets a drained node's last notices arrive before its connections close.
	exitDelay = 100 * time.Millisecond
	// isolationTimeout is how long a node stays cut off from a directory that its partners
	// reach. It exceeds the time by which their view of an outage can differ from its own.
	isolationTimeout = 3 * time.Second
	// If more than one in evacuationDivisor partners is leaving, the network itself may be
	// overloaded, and each evacuation would cause the next. The node then stays for stayDuration.
	evacuationDivisor = 8
	stayDuration      = 30 * time.Second
)

// health decides whether the node keeps its sessions.
type health struct {
	node *node
	// evacuation is the reason for which the node takes no work and hands over what it has.
	evacuation planner.Reason
	engineErr  error
	// A drain stops waiting for copies at leaveAt, with forcedCount sessions left.
	leaveAt     clock.Monotonic
	isLeaving   bool
	forcedCount int
	// usedAt is the last time at which a session depended on the node, and connectedAt the
	// last at which the node was no worse connected to the directory than its partners.
	usedAt, connectedAt clock.Running
	// staysUntil is the time before which the node's network is no reason for an evacuation.
	staysUntil clock.Running
	// flags are those that all peers were last told.
	flags wire.LoadFlags
}

func (h *health) startDrain(timeout time.Duration) {
	h.leaveAt = h.node.now.Monotonic.Add(timeout - min(timeout/2, maxLeaveMargin))
	h.update()
}

func (h *health) isDrained() bool {
	return h.leaveAt != 0 && h.node.census.dependents == 0 && h.node.now.Running.Sub(h.usedAt) >= exitDelay
}

// update runs at each tick, and after an event that cannot wait for one.
func (h *health) update() {
	n := h.node
	if n.census.dependents > 0 {
		h.usedAt = n.now.Running
	}
	if h.connectedAt == 0 || n.arbiter.IsConnected(n.now.Running) || n.peers.selectDirectoryRelay(0) == 0 {
		h.connectedAt = n.now.Running
	}
	if h.leaveAt != 0 && n.now.Monotonic >= h.leaveAt && !h.isLeaving {
		h.isLeaving = true
		h.forcedCount = n.census.owned + n.census.cached + n.census.backed
		n.sessions.requestSweep(n.now.Running)
	}
	if n.peers.drainingPartnerCount > max(len(n.peers.partners)/evacuationDivisor, 1) {
		h.staysUntil = n.now.Running.Add(stayDuration)
	}
	engineErr := n.scheduler.GetFailure()
	if engineErr != nil && h.engineErr == nil {
		n.environment.Report(Event{Kind: EventEngineFailed, Cause: Cause(engineErr.Error())})
	}
	h.engineErr = engineErr
	if reason := h.findEvacuationReason(); reason != h.evacuation {
		h.evacuation = reason
		n.sessions.requestSweep(n.now.Running)
		if reason != "" {
			n.environment.Report(Event{Kind: EventEvacuating, Cause: Cause(reason)})
		}
	}
	if flags := h.computeFlags(); flags != h.flags {
		h.flags = flags
		for _, p := range n.peers.ListPeers() {
			p.ScheduleFrame()
		}
	}
}

func (h *health) findEvacuationReason() planner.Reason {
	n := h.node
	switch {
	case h.engineErr != nil:
		return planner.ReasonEngine
	case h.leaveAt != 0:
		return planner.ReasonDrain
	case n.now.Running < h.staysUntil:
		return ""
	case n.peers.IsDegraded() || n.peers.stalledCount > 1 || n.now.Running.Sub(h.connectedAt) >= isolationTimeout:
		return planner.ReasonUnhealthy
	}
	return ""
}

func (h *health) computeFlags() (flags wire.LoadFlags) {
	n := h.node
	if h.evacuation != "" {
		flags |= wire.LoadDraining
	} else if n.scheduler.IsHealthy() && n.arbiter.IsConnected(n.now.Running) && n.peers.reachablePartnerCount >= n.config.BuddyCount {
		flags |= wire.LoadReady
	}
	if h.isLeaving {
		flags |= wire.LoadLeaving
	}
	return flags
}
