// Package session is a node's state machine. It connects the protocol packages (replica,
// reconfig, arbiter, delivery, transfer) with the node's policy (admission, planner,
// generation, blockindex). It performs no I/O, starts no goroutine and reads no clock, so
// the same code runs in a node and in the simulator.
//
// Inputs only record facts and queue the session that they concern. Flush then reviews
// each queued session: session.review derives from its state what to do next, what it
// claims of the node and when to look again. A token takes a shorter path, through
// runner.go, owner.go, follower.go and owner.go again.
//
// "Rule N" in a comment refers to the list in docs/architecture.md.
package session

import (
	"time"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Host runs all sessions of one node. It is not safe for concurrent use. Call Flush after
// each batch of other calls, and again by the time that it returns.
type Host struct {
	node              *node
	ticks, rebalances link.Schedule
}

// NewHost returns a Host without sessions. config must be valid.
func NewHost(config Config, environment Environment) *Host {
	handler := &dispatcher{}
	handler.node = newNode(config, environment, handler)
	return &Host{node: handler.node}
}

// SetMembers replaces the membership. It retains members.
func (h *Host) SetMembers(now clock.Monotonic, members []*wire.Member) {
	n := h.node
	n.setTime(now)
	n.peers.SetMembers(members)
	selected := placement.SelectPeerSet(&n.config.Self, members, n.config.ScatterWidth)
	n.peers.setPartners(selected.Partners)
	n.planner.SetPeers(selected)
	n.hints.setMembers(members)
	n.ledger.SetCapacity(n.computeCapacity(selected))
	n.sessions.requestSweep(n.now.Running) // a session may be waiting for another rack
}

// SetRegistration records the node's registration and each renewal of it, or with 0 its end.
// After a new one, every session reads its record again (rules 10 and 17).
func (h *Host) SetRegistration(now clock.Monotonic, registration wire.Registration, validUntil clock.Monotonic) {
	n := h.node
	n.setTime(now)
	if registration != n.arbiter.GetRegistration() {
		n.sessions.requestSweep(n.now.Running)
	}
	n.arbiter.SetRegistration(n.now.Running, registration, validUntil)
}

// HandleFrame processes a frame from a peer. An error means that it was malformed.
func (h *Host) HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error {
	n := h.node
	n.setTime(now)
	if n.peers.isNode(from) {
		n.chargeReceived(len(frame))
		n.sessions.prefetcher.prefetchFrame(&n.sessions, frame)
	}
	return n.peers.HandleFrame(from, frame)
}

// HandleRefused reports that the process of id has ended.
func (h *Host) HandleRefused(now clock.Monotonic, id wire.MemberID) {
	h.node.setTime(now)
	h.node.peers.HandleRefused(id)
}

// HandleBlock takes over the reference to a block from a peer. block.Checksum is computed
// from the received bytes; a zero handle means that only a header came.
func (h *Host) HandleBlock(now clock.Monotonic, from wire.MemberID, header wire.BlockHeader, block blockstore.Block) {
	h.node.setTime(now)
	receiveBlock(h.node, from, &header, block)
}

// HandleDirectoryResult completes a call of Environment.CallDirectory.
func (h *Host) HandleDirectoryResult(now clock.Monotonic, result wire.DirectoryResult) {
	n := h.node
	n.setTime(now)
	if n.arbiter.HandleResult(n.now.Running, &result) {
		completeDirectoryCall(n, &result)
	}
}

// HandleRendered completes a call of Environment.Render.
func (h *Host) HandleRendered(now clock.Monotonic, job *RenderJob) {
	h.node.setTime(now)
	h.node.renderingCount--
	job.call.rendered = job
	job.call.serve()
}

// HandleDiskJob completes a call of Environment.StartDiskJob.
func (h *Host) HandleDiskJob(now clock.Monotonic, job *diskcache.Job) {
	h.node.setTime(now)
	h.node.sessions.touchSession(h.node.disk.CompleteJob(job))
}

// HandleOutputs takes the engine's events, and the references to their blocks.
func (h *Host) HandleOutputs(now clock.Monotonic, outputs []generation.Output) {
	n := h.node
	n.setTime(now)
	n.sessions.prefetcher.prefetchOutputs(&n.sessions, n.scheduler, outputs)
	for index := range outputs {
		output := &outputs[index]
		sequence, err := n.scheduler.HandleOutput(n.now.Running, output)
		if r := findRunner(n, sequence); r != nil {
			r.handleOutput(output, err)
		} else {
			releaseBlocks(n, output.Blocks)
		}
	}
}

// HandleEngineFailure reports that the engine has stopped and lost all sequences.
func (h *Host) HandleEngineFailure(now clock.Monotonic, err error) {
	h.node.setTime(now)
	h.failSequences(h.node.scheduler.HandleFailure(err))
	h.node.health.update()
}

func (h *Host) failSequences(sequences []*generation.Sequence) {
	for _, sequence := range sequences {
		if r := findRunner(h.node, sequence); r != nil {
			r.recordFault()
		}
	}
}

// Flush runs timers and reviews, and sends frames, blocks and engine commands. It returns
// the time of the next timer.
func (h *Host) Flush(now clock.Monotonic) clock.Monotonic {
	n := h.node
	n.setTime(now)
	if h.ticks.Advance(now, link.TickInterval) {
		h.runTick()
	}
	if n.peers.takeChanges() {
		n.sessions.requestSweep(n.now.Running)
	}
	next := min(h.ticks.Next, n.sessions.runReviews(n.now, n.admitsBackgroundChange))
	n.evictor.enforceLimit()
	n.disk.StartJobs(n.now.Running, n.evictor.isMemoryScarce())
	n.sessions.flushOwners()
	next = min(next, n.scheduler.TakeCommands(n.now, n.environment.SendCommands), runTransfers(n))
	n.peers.Flush()
	if n.sessions.hasQueued() {
		return now
	}
	return next
}

func (h *Host) runTick() {
	n := h.node
	h.failSequences(n.scheduler.CheckHealth(n.now.Running))
	for _, result := range n.arbiter.ExpireForwards(n.now.Running) {
		completeDirectoryCall(n, &result)
	}
	n.fetcher.ExpireRequests(n.now.Running)
	n.peers.watchPeers()
	n.health.update()
	n.evictor.expireCaches()
	n.hints.publishHints()
	if h.rebalances.Advance(n.now.Monotonic, planner.RebalanceInterval) && n.health.evacuation == "" {
		startRebalanceMoves(n)
	}
}

// Drain starts to move every session to other nodes. Shortly before timeout, the sessions
// that are not copied yet move with only their logs.
func (h *Host) Drain(now clock.Monotonic, timeout time.Duration) {
	h.node.setTime(now)
	h.node.health.startDrain(timeout)
}

// GetDrainStatus reports whether the node can exit without affecting a session, and how
// many sessions had to move without waiting for their blocks.
func (h *Host) GetDrainStatus() (isDrained bool, forcedCount int) {
	return h.node.health.isDrained(), h.node.health.forcedCount
}
