// Package host is a node's state machine. It assembles the node's modules, passes each input to
// the module or session that it concerns, and runs their timers. It performs no I/O, starts no
// goroutine and reads no clock, so the same code runs in a node and in the simulator.
package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/health"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Background work yields if more than one in contendedPartnerDivisor partners lacks CPU.
const contendedPartnerDivisor = 8

// Host runs all sessions of one node. It is not safe for concurrent use. Call Flush after
// each batch of other calls, and again by the time that it returns.
type Host struct {
	services          *session.Services
	network           *forward.NodeNetwork
	sessions          *sessionTable
	dispatcher        *dispatcher
	blocks            *blockindex.Index
	disk              *diskcache.Cache
	tokenRate         tokenRate
	ticks, rebalances link.Schedule
	rateReports       link.Schedule
	evictionPermit    [2]bool
	restartEngine     func(cause error)
	uids              []wire.UID // reused for each batch
}

func (h *Host) setTime(now clock.Monotonic) {
	n := h.services
	previous := *n.Now
	n.Peers.SetTime(now)
	*n.Now = clock.Time{Monotonic: now, Running: n.Peers.GetRunTime()}
	if now.Sub(previous.Monotonic) > n.Now.Running.Sub(previous.Running) {
		n.Scheduler.RecordStall(n.Now.Running)
	}
}

// SetMembers replaces the membership. It retains members.
func (h *Host) SetMembers(now clock.Monotonic, members []*wire.Member) {
	h.setTime(now)
	n := h.services
	n.Peers.SetMembers(members)
	selected := placement.SelectPeerSet(&n.Settings.Self, members, n.Settings.ScatterWidth)
	n.Peers.SetPartners(selected.Partners, slices.Concat(selected.Fallbacks, selected.OtherEngines))
	n.Planner.SetPeers(selected)
	n.Pacer.SetNodeCount(selected.NodeCount)
	n.Hints.SetMembers(members)
	n.Calls.SetMembers(members)
	if hasTurnedOn := n.Storage.SetMembers(members); hasTurnedOn {
		h.sessions.RequestSweep()
	}
	if hasChanged := n.Retention.SetMembers(members); hasChanged {
		h.sessions.RequestSweep()
	}
	// A shared block can end up on every survivor, and the members of its sessions divide those copies.
	h.blocks.SetMaxRepeatCount(max(selected.NodeCount-2, 0) / (1 + n.Settings.BuddyCount))
	n.Ledger.SetCapacity(computeCapacity(n.Settings, h.blocks, n.Scheduler, selected))
}

// SetRegistration records the node's registration and each renewal of it, or with 0 its end.
// After a new one, every session reads its record again (rules 10 and 17).
func (h *Host) SetRegistration(now clock.Monotonic, registration wire.Registration, validUntil clock.Monotonic) {
	h.setTime(now)
	n := h.services
	if registration != n.Directory.GetRegistration() {
		h.sessions.RequestSweep()
	}
	n.Directory.SetRegistration(n.Now.Running, registration, validUntil)
}

// HandleFrame processes a frame from a peer. An error means that it was malformed.
func (h *Host) HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error {
	h.setTime(now)
	if !wire.IsBundle(frame) && h.services.Peers.IsNode(from) {
		h.services.Copier.ChargeReceived(len(frame))
		h.uids = wire.AppendSessionUIDs(h.uids[:0], frame)
		h.sessions.prefetchSessions(h.uids)
	}
	return h.network.HandleFrame(from, frame)
}

// RecordSchedulingDelay takes the time for which an input has waited in the process.
func (h *Host) RecordSchedulingDelay(delay time.Duration) {
	h.services.Peers.RecordSchedulingDelay(delay)
}

// HandleRefused reports that the process of id has ended.
func (h *Host) HandleRefused(now clock.Monotonic, id wire.MemberID) {
	h.setTime(now)
	h.services.Peers.HandleRefused(id)
}

// HandleBlock takes over the reference to a block from a peer. block.Checksum is computed
// from the received bytes; a zero handle means that only a header came.
func (h *Host) HandleBlock(now clock.Monotonic, from wire.MemberID, header wire.BlockHeader, block blockstore.Block) {
	h.setTime(now)
	h.services.Copier.HandleBlock(from, &header, block)
}

// HandleDirectoryResult completes a call of Environment.CallDirectory.
func (h *Host) HandleDirectoryResult(now clock.Monotonic, result wire.DirectoryResult) {
	h.setTime(now)
	isOwn := h.services.Directory.HandleResult(h.services.Now.Running, &result)
	if isOwn {
		h.dispatcher.completeDirectoryCall(&result)
	}
}

// HandleRendered completes a call of Environment.Render.
func (h *Host) HandleRendered(now clock.Monotonic, job *call.RenderJob) {
	h.setTime(now)
	if c := h.dispatcher.intake.CompleteJob(job); c != nil {
		h.dispatcher.serveCall(c)
	}
}

// HandleDiskJob completes a call of Environment.StartDiskJob.
func (h *Host) HandleDiskJob(now clock.Monotonic, job *diskcache.Job) {
	h.setTime(now)
	h.sessions.TouchSession(h.disk.CompleteJob(job))
}

// HandleStoreJob completes a call of Environment.StartStoreJob.
func (h *Host) HandleStoreJob(now clock.Monotonic, job *storage.Job) {
	h.setTime(now)
	h.services.Storage.CompleteJob(job)
	if job.Restore != nil {
		session.Restore(h.services, job)
	} else if s := h.sessions.TouchSession(job.UID); s != nil {
		s.HandleStoreJob(job)
	}
}

// SetStoreCopy is storage.Client.SetCopy.
func (h *Host) SetStoreCopy(now clock.Monotonic, isCopy bool) {
	h.setTime(now)
	h.services.Storage.SetCopy(isCopy)
}

// HandleOutputs takes the engine's events, and the references to their blocks.
func (h *Host) HandleOutputs(now clock.Monotonic, outputs []generation.Output) {
	h.setTime(now)
	n := h.services
	h.uids = h.uids[:0]
	for index := range outputs {
		if id := outputs[index].ID; index == 0 || id != outputs[index-1].ID {
			if sequence := n.Scheduler.FindSequence(id); sequence != nil {
				h.uids = append(h.uids, sequence.UID)
			}
		}
	}
	h.sessions.prefetchSessions(h.uids)
	for index := range outputs {
		output := &outputs[index]
		sequence, err := n.Scheduler.HandleOutput(n.Now.Running, output)
		if s := h.sessions.findUser(sequence); s != nil {
			s.HandleOutput(output, err)
		} else {
			h.blocks.DiscardBlocks(slices.Concat(output.Blocks, output.Snapshot.Blocks)...)
		}
	}
}

// HandleEngineFailure reports that the engine has stopped and lost all sequences.
func (h *Host) HandleEngineFailure(now clock.Monotonic, err error) {
	h.setTime(now)
	h.failSequences(h.services.Scheduler.HandleFailure(err), h.dispatcher.intake.MayHaveFailedEngine())
	h.updateHealth()
}

func (h *Host) failSequences(sequences []*generation.Sequence, isRendering bool) {
	for _, sequence := range sequences {
		if s := h.sessions.findUser(sequence); s != nil {
			s.HandleEngineFailure(sequence.IsFaultAmbiguous || (isRendering && sequence.IsExcusedByRendering()), sequence.IsFaultExternal)
		}
	}
}

// Flush runs timers and reconciles, and sends frames, blocks and engine commands. It returns
// the time of the next timer.
func (h *Host) Flush(now clock.Monotonic) clock.Monotonic {
	h.setTime(now)
	n := h.services
	if h.ticks.Advance(now, link.TickInterval) {
		h.runTick()
	}
	if n.Peers.TakeChanges() {
		h.sessions.RequestSweep()
	}
	next := min(h.ticks.Next, h.sessions.ReconcileDue(now))
	next = min(next, n.Memory.RunSlice(now, func(uid wire.UID) { h.sessions.TouchSession(uid) }))
	n.Memory.EnforceLimit(h.handleEviction)
	h.disk.StartJobs(n.Now.Running, n.Memory.IsScarce())
	next = min(next, n.FlushOwners())
	h.dispatcher.intake.ObserveSequences(n.Scheduler.HasFailedSuspect)
	if h.dispatcher.intake.AwaitsSuspectSequence() {
		n.Scheduler.UnpaceFailedSuspects()
	}
	h.dispatcher.intake.StartWork()
	next = min(next, n.Scheduler.TakeCommands(*n.Now, n.Runners.Engine.SendCommands), n.Copier.RunTransfers())
	n.Peers.Flush()
	h.network.Flush()
	if h.sessions.HasQueued() {
		return now
	}
	return next
}

func (h *Host) handleEviction(uid wire.UID, eviction memory.Eviction) {
	h.sessions.FindSession(uid).HandleEviction(eviction)
}

func (h *Host) runTick() {
	n := h.services
	h.failSequences(n.Scheduler.CheckHealth(n.Now.Running), false)
	if cause := n.Scheduler.TakeRestartRequest(); cause != nil {
		h.restartEngine(cause)
	}
	for _, result := range n.Directory.ExpireForwards(n.Now.Running) {
		h.dispatcher.completeDirectoryCall(&result)
	}
	n.Ledger.SetQueueMoving(n.Waitlist.IsMoving())
	n.ScheduleFlexTurns()
	h.followTokenRate()
	h.shareRates()
	n.Copier.ExpireRequests()
	h.dispatcher.intake.ExpireFetches()
	h.dispatcher.intake.ProbeSlowJobs()
	n.Storage.RunTick()
	h.dispatcher.measurePrefill()
	n.Peers.WatchPeers()
	if counts := n.Peers.GetCounts(); n.Peers.IsContended() || counts.ContendedPartners > counts.Partners/contendedPartnerDivisor {
		n.Pacer.RecordContention()
	}
	h.updateHealth()
	n.Memory.ExpireCaches(h.handleEviction)
	if n.Storage.IsOn() {
		n.Memory.EvictResidencies(h.handleEviction)
		h.updateEvictionPermit()
	}
	n.Hints.PublishHints(n.Now.Running, n.Pacer.IsThrottled())
	if h.rebalances.Advance(n.Now.Monotonic, planner.RebalanceInterval) && !n.Health.IsEvacuating() {
		h.startRebalanceMoves()
	}
}

// updateEvictionPermit wakes the sessions that have waited for storage.Client.MayEvict.
func (h *Host) updateEvictionPermit() {
	n := h.services
	n.Storage.SetDisputed(slices.ContainsFunc(n.Peers.ListPeers(), func(p *peers.Peer) bool {
		return p.IsReachable() && p.Member.Store != "" && p.Load.Has(wire.LoadLacksStore)
	}))
	if permit := [2]bool{n.Storage.MayEvict(false), n.Storage.MayEvict(true)}; permit != h.evictionPermit {
		h.evictionPermit = permit
		h.sessions.RequestSweep()
	}
}

func (h *Host) startRebalanceMoves() {
	totals := h.services.Stats.GetTotals()
	activity := planner.Activity{Moves: totals.Moves, Handovers: totals.Handovers, Copies: totals.Copies, IsRepairing: totals.UnrepairedBlocks > 0}
	activity.IsBusy = h.sessions.HasBacklog() || h.services.Pacer.IsThrottled()
	listMovable := func() []planner.Session {
		// If the higher tiers have their reserve, only flex turns are in excess.
		if ledger := h.services.Ledger; ledger.CountFreeSlots(wire.AdmissionTurn) < 0 && ledger.GetTierView(wire.TierDefault).CountFreeSlots(wire.AdmissionTurn) >= 0 {
			return h.sessions.listMovable(wire.TierFlex)
		}
		return h.sessions.listMovable(wire.TierPriority)
	}
	for _, move := range h.services.Planner.PlanRebalance(activity, listMovable) {
		h.sessions.TouchSession(move.UID).StartMove(move)
	}
}

// updateHealth tells the sessions and the peers if the node starts or stops to take work.
func (h *Host) updateHealth() {
	n := h.services
	before := n.Health.GetStatus()
	n.Health.Update(*n.Now, &health.Observation{
		Sessions: *n.Stats.GetTotals(), Peers: n.Peers.GetCounts(), IsNetworkDegraded: n.Peers.IsDegraded(), HasOtherEngines: n.Planner.HasOtherEngines(),
		EngineErr: cmp.Or(n.Scheduler.GetFailure(), h.dispatcher.intake.GetTokenizerFailure()), IsEngineHealthy: n.Scheduler.IsHealthy(),
		ReachesDirectory: n.Directory.IsConnected(n.Now.Running), PartnerReachesDirectory: n.Peers.SelectDirectoryRelay(0) != 0,
		IsStoreUnavailable: n.Storage.IsUnavailable(),
	})
	after := n.Health.GetStatus()
	if after.Evacuation != before.Evacuation || after.IsLeaving != before.IsLeaving {
		h.sessions.RequestSweep()
	}
	if after.Flags != before.Flags {
		for _, p := range n.Peers.ListPeers() {
			p.ScheduleFrame()
		}
	}
}

// Drain starts to move every session to other nodes. Shortly before timeout, the sessions
// that are not copied yet move with only their logs.
func (h *Host) Drain(now clock.Monotonic, timeout time.Duration) {
	h.setTime(now)
	h.services.Health.StartDrain(now, timeout)
	h.updateHealth()
}

// GetDrainStatus reports whether the node can exit without affecting a session, and how
// many sessions had to move without waiting for their blocks.
func (h *Host) GetDrainStatus() (isDrained bool, forcedCount int) {
	n := h.services
	return n.Health.IsDrained(n.Now.Running, n.Stats.GetTotals()), n.Health.GetStatus().ForcedCount
}
