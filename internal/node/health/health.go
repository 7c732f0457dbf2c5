// Package health decides whether a node takes new sessions, and whether it keeps those that it has.
package health

import (
	"time"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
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
	// overloaded, and each evacuation would cause the next. They are then suppressed for suppressionDuration.
	evacuationDivisor   = 8
	suppressionDuration = 30 * time.Second
)

// Observation is the state of the node from which a Monitor decides.
type Observation struct {
	Sessions sessionstats.Counts
	Peers    peers.Counts
	// EngineErr is the engine's failure. An engine that is starting has none, but is not healthy.
	EngineErr       error
	IsEngineHealthy bool
	// ReachesDirectory concerns the node, and PartnerReachesDirectory any of its partners.
	ReachesDirectory, PartnerReachesDirectory bool
	// IsNetworkDegraded reports that the paths to many peers are slow or lossy.
	IsNetworkDegraded bool
	// IsStoreUnavailable sets wire.LoadLacksStore. It is no reason for an evacuation, because other sessions need no store.
	IsStoreUnavailable bool
	// HasOtherEngines reports nodes with other weights, of which one can be a second buddy.
	HasOtherEngines bool
}

// Status is a Monitor's decision.
type Status struct {
	// Evacuation is the reason for which the node takes no work and hands over what it has.
	Evacuation planner.Reason
	// IsDraining is set by StartDrain, and IsLeaving once the drain stops waiting for copies.
	IsDraining, IsLeaving bool
	// ForcedCount is the number of sessions that the node still had when IsLeaving was set.
	ForcedCount int
	// Flags are for the node's wire.Load.
	Flags wire.LoadFlags
}

// Monitor is not safe for concurrent use.
type Monitor struct {
	buddyCount int
	report     func(telemetry.Event)
	status     Status
	engineErr  error
	leaveAt    clock.Monotonic
	// usedAt is the last time at which a session depended on the node, and connectedAt the
	// last at which the node was no worse connected to the directory than its partners.
	usedAt, connectedAt clock.Running
	// evacuationSuppressedUntil is the time before which the node's network is no reason for an evacuation.
	evacuationSuppressedUntil clock.Running
}

// NewMonitor returns the Monitor of a node whose new sessions need buddyCount partners.
func NewMonitor(buddyCount int, report func(telemetry.Event)) *Monitor {
	return &Monitor{buddyCount: buddyCount, report: report}
}

// GetStatus returns the result of the last Update.
func (m *Monitor) GetStatus() Status { return m.status }

// IsEvacuating reports whether Status.Evacuation is set.
func (m *Monitor) IsEvacuating() bool { return m.status.Evacuation != "" }

// StartDrain begins an evacuation that must end within timeout, or restarts its timeout. Update must follow.
func (m *Monitor) StartDrain(now clock.Monotonic, timeout time.Duration) {
	m.status.IsDraining = true
	m.leaveAt = now.Add(timeout - min(timeout/2, maxLeaveMargin))
}

// IsDrained reports whether a node with sessions can exit without affecting any.
func (m *Monitor) IsDrained(now clock.Running, sessions *sessionstats.Counts) bool {
	return m.status.IsDraining && sessions.Dependents == 0 && now.Sub(m.usedAt) >= exitDelay
}

// Update must run at each tick, and after an event that cannot wait for one.
func (m *Monitor) Update(now clock.Time, o *Observation) {
	status := &m.status
	if o.Sessions.Dependents > 0 {
		m.usedAt = now.Running
	}
	if m.connectedAt == 0 || o.ReachesDirectory || !o.PartnerReachesDirectory {
		m.connectedAt = now.Running
	}
	if status.IsDraining && now.Monotonic >= m.leaveAt && !status.IsLeaving {
		status.IsLeaving = true
		status.ForcedCount = o.Sessions.Owned + o.Sessions.Cached + o.Sessions.BuddyCount
	}
	if o.Peers.DrainingPartners > max(o.Peers.Partners/evacuationDivisor, 1) {
		m.evacuationSuppressedUntil = now.Running.Add(suppressionDuration)
	}
	if o.EngineErr != nil && m.engineErr == nil {
		m.report(telemetry.Event{Kind: telemetry.EventEngineFailed, Cause: telemetry.Cause(o.EngineErr.Error())})
	}
	m.engineErr = o.EngineErr
	reason := m.findEvacuationReason(now.Running, o)
	if reason != "" && reason != status.Evacuation {
		m.report(telemetry.Event{Kind: telemetry.EventEvacuating, Cause: telemetry.Cause(reason)})
	}
	status.Evacuation = reason
	status.Flags = m.computeFlags(o)
}

func (m *Monitor) findEvacuationReason(now clock.Running, o *Observation) planner.Reason {
	switch {
	case o.EngineErr != nil:
		return planner.ReasonEngine
	case m.status.IsDraining:
		return planner.ReasonDrain
	case now < m.evacuationSuppressedUntil:
		return ""
	case o.IsNetworkDegraded || o.Peers.Stalled > 1 || now.Sub(m.connectedAt) >= isolationTimeout:
		return planner.ReasonUnhealthy
	}
	return ""
}

func (m *Monitor) computeFlags(o *Observation) (flags wire.LoadFlags) {
	hasBuddies := o.Peers.ReachablePartners >= m.buddyCount || (o.Peers.ReachablePartners > 0 && o.HasOtherEngines)
	switch canServe := o.IsEngineHealthy && hasBuddies; {
	case m.IsEvacuating():
		flags |= wire.LoadDraining
	case canServe && o.ReachesDirectory:
		flags |= wire.LoadReady
	case canServe:
		flags |= wire.LoadLacksDirectory
	}
	if m.IsEvacuating() && o.IsNetworkDegraded {
		flags |= wire.LoadDegraded
	}
	if m.IsEvacuating() && !m.status.IsDraining {
		flags |= wire.LoadUnhealthy
	}
	if o.IsStoreUnavailable {
		flags |= wire.LoadLacksStore
	}
	if m.status.IsLeaving {
		flags |= wire.LoadLeaving
	}
	return flags
}
