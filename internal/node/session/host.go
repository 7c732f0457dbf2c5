// Package session is a node's protocol state machine. It replicates session
// logs and blocks, releases saved events to gateways, and moves sessions to a
// new epoch after a failure or by plan. It performs no I/O, starts no goroutine
// and reads no clock, so the same code runs in a node and in the simulator.
//
// A token passes through generate.go (engine), replicate.go (owner), follow.go
// (buddy), replicate.go again and deliver.go. A failover passes through
// detect.go, reconfigure.go (proposer), candidate.go and epoch.go. Two side
// paths keep both within the link budget: live_blocks.go and standby.go.
//
// "Rule N" in a comment refers to the list in docs/architecture.md.
package session

import (
	"math/rand/v2"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// peerState is what a Host keeps for another node or a gateway.
type peerState struct {
	// readers holds a gateway's readers by call ID.
	readers map[uint64]*reader
	// followedStreams counts the owned running turns that a node follows, and
	// sharedBlocks the blocks that either of the two nodes follows of the other.
	followedStreams, sharedBlocks int
	// backedStreams counts the running turns that the node follows of the peer.
	backedStreams int
	// suspectedAt is the time of the last tick at which the peer was suspected.
	suspectedAt wire.Instant
	// domain caches Host.getDomain until the membership changes.
	domain    *domainTotals
	isPartner bool
	// From when a node is underloaded, it is given sessions to own and to back, each
	// until it has its share.
	isUnderloaded, isUnderbacked bool
	outbound                     blockSender
	inbound                      blockReceiver
	// fragmentedLog is being sent to the peer, and fragments are those from it.
	fragmentedLog *outgoingLog
	fragments     wire.Assembler
	hasLostFrames bool
	// standbyWeight sums the owned sessions of which the peer is a standby, in blocks.
	standbyWeight       int
	refusesStandbyUntil wire.Instant // run time

	expectedAppends, expectedAcks prefetchList
}

type peer = link.Peer[peerState]

// Host runs all replicas of one node. It is not safe for concurrent use. Call
// Flush after each batch of other calls, and again by the time that it returns.
type Host struct {
	config      Config
	self        wire.MemberID
	environment Environment
	links       *link.Table[peerState]
	random      *rand.Rand

	now    wire.Instant
	ticks  link.Schedule
	lastID uint64 // source of attempt, reservation and directory request IDs

	// resumedAt is the end of the last time that the process did not run.
	resumedAt wire.Instant

	registration wire.Registration
	neighborhood neighborhood
	// leaveAt is the time at which a drain stops copying; 0 if there is no drain.
	leaveAt wire.Instant
	// usedAt is the last run time at which the node held a log.
	usedAt wire.Instant

	replicas map[wire.UID]*replica
	// replicaList gives loops a deterministic order. It keeps removed replicas
	// until the next tick.
	replicaList    []*replica
	directoryCalls map[uint64]directoryCall
	// unsent lists the replicas whose log has changed since their last Append.
	unsent []*replica
	// newlySaved lists the events that the next flush releases.
	newlySaved []savedBatch
	// outgoingLogs and offers wait for the link budget.
	outgoingLogs []*outgoingLog
	offers       []queuedOffer
	standbyStore standbyStore

	totals    totals
	activity  activity
	scheduler scheduler
	budget    budget
	transfers transfers
	counters  Counters

	// Scratch messages keep the token path free of allocations.
	appendMessage wire.Append
	ackMessage    wire.Ack
	eventsMessage wire.Events
}

// NewHost returns a Host without replicas. config must be valid.
func NewHost(config Config, environment Environment) *Host {
	h := &Host{
		config:         config,
		self:           config.Self.ID,
		environment:    environment,
		random:         rand.New(rand.NewPCG(config.Seed, uint64(config.Self.ID))),
		replicas:       map[wire.UID]*replica{},
		directoryCalls: map[uint64]directoryCall{},
		standbyStore:   standbyStore{logs: map[wire.UID]*standbyLog{}},
		totals:         totals{domains: map[failureDomain]*domainTotals{}},
		budget:         newBudget(&config),
	}
	h.links = link.NewTable[peerState](h.self, (*meteredNetwork)(h), (*linkHandler)(h))
	h.setTailSize()
	return h
}

func (h *Host) setTime(now wire.Instant) {
	if now-h.now > h.config.SuspectTimeout*3/4 {
		h.resumedAt = now
	}
	h.now = now
	h.links.SetTime(now)
}

// getRunTime returns the clock for timeouts; see link.Table.GetRunTime.
func (h *Host) getRunTime() wire.Instant { return h.links.GetRunTime() }

func (h *Host) allocateID() uint64 {
	h.lastID++
	return h.lastID
}

// SetRegistration records the node's current registration, or 0. A new one may
// follow a restore of the directory, which ends every session (rule 10).
func (h *Host) SetRegistration(registration wire.Registration) {
	h.registration = registration
	for _, r := range h.replicaList {
		r.needsRead = true
	}
}

// HandleFrame processes a frame from a peer. An error means that it was malformed.
func (h *Host) HandleFrame(now wire.Instant, from wire.MemberID, frame []byte) error {
	h.setTime(now)
	if h.isNode(from) {
		h.chargeReceived(len(frame))
	}
	return h.links.HandleFrame(from, frame)
}

// HandleRefused reports that id's address refused a connection, or that another
// incarnation answered there.
func (h *Host) HandleRefused(now wire.Instant, id wire.MemberID) {
	h.setTime(now)
	h.links.HandleRefused(id)
}

// Flush runs timers, starts engine work and sends frames and blocks. It returns
// the time of the next timer.
func (h *Host) Flush(now wire.Instant) wire.Instant {
	h.setTime(now)
	isTick := h.ticks.Advance(now, link.TickInterval)
	if isTick {
		h.tick()
	}
	if isTick || h.activity.suspicionChanged {
		h.detectFailures()
	}
	next := min(h.ticks.Next, h.scheduleEngine())
	h.sendAppends()
	next = min(next, h.sendLogs(), h.grantOffers(), h.sendRequestedBlocks(), h.requestBlocks())
	if len(h.unsent) > 0 {
		next = now // appends were held back behind a log that is sent now
	}
	h.links.Flush()
	h.recordDelays()
	return next
}

func (h *Host) tick() {
	h.activity.startTick()
	for _, p := range h.links.ListPeers() {
		p.State.expectedAppends.reset()
		p.State.expectedAcks.reset()
	}
	for batch := range slices.Chunk(h.replicaList, prefetchBatchSize) {
		prefetchReplicas(batch)
		prefetchOwners(batch)
		for _, r := range batch {
			if !r.removed {
				h.tickReplica(r)
			}
		}
	}
	h.replicaList = slices.DeleteFunc(h.replicaList, func(r *replica) bool { return r.removed })
	h.tickStandbyStore()
	h.tickNeighborhood()
	h.tickEngine()
	h.tickBudget()
	h.planMoves()
	h.transfers.startTick()
	for _, p := range h.links.ListPeers() {
		if p.State.hasLostFrames {
			h.repeatLostMessages(p)
		}
		h.tickBlockSender(p)
		h.tickBlockReceiver(p)
	}
	h.links.Tick()
}

func (h *Host) reportEvent(kind EventKind, cause Cause, r *replica) {
	h.environment.Report(r.newEvent(kind, cause))
}
