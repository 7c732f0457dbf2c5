package session

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/protocol/arbiter"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// streamShare of the sustained link rate bounds the traffic of the admitted streams.
	streamShare = 0.86
	// tokenOverhead estimates one token's Append, Ack and Fetch without the engine's state,
	// and partnerBytes the two frames that each partner in use adds to a step.
	tokenOverhead = 72
	partnerBytes  = 2 * (40 + transfer.MessageOverhead)
	// maxBackgroundChanges limits the reads and reconfigurations in progress for which no
	// client waits. Tokens queue behind their messages. See journal/idle-failover.md.
	maxBackgroundChanges = 256
)

// node holds the modules that a Host's sessions share. Each owns its state.
type node struct {
	// fingerprint is the wire.Turn.Fingerprint of the turns that the node can run.
	fingerprint uint64

	config      Config
	self        wire.MemberID
	environment Environment
	random      *rand.Rand
	now         clock.Time
	lastID      uint64 // source of attempt and reservation IDs

	sessions  table
	peers     *peerTable
	arbiter   *arbiter.Arbiter
	ledger    *admission.Ledger
	planner   *planner.Planner
	scheduler *generation.Scheduler
	blocks    *blockindex.Index
	evictor   evictor
	disk      *diskcache.Cache
	budget    transfer.Budget
	fetcher   *transfer.Fetcher
	server    *transfer.Server
	health    health
	census    census
	hintIndex *prefix.Index
	hints     hintPublisher
	counters  Counters
	// recipients are the sessions with a donation in progress.
	recipients []*session
	// renderingCount is the number of calls that wait for their tokens.
	renderingCount int
	// corruptChecksums are those of the last blocks that arrived damaged.
	corruptChecksums []uint64

	// Scratch messages keep the token path free of allocations.
	scratch struct {
		append wire.Append
		ack    wire.Ack
		events wire.Events
		fetch  wire.Fetch
	}
}

func newNode(config Config, environment Environment, handler link.Handler[peerState]) *node {
	info := &config.Engine
	info.ProgressTimeout = cmp.Or(info.ProgressTimeout, config.EngineTimeout)
	config.MaxStreams = min(config.MaxStreams, cmp.Or(info.MaxSequences, math.MaxInt))
	config.MaxContextTokens = min(config.MaxContextTokens, cmp.Or(info.MaxContextTokens, math.MaxInt))
	budget := transfer.NewBudget(config.GetLinkBudget(), info.BlockSize)
	n := &node{
		config: config, self: config.Self.ID, environment: environment, fingerprint: xxh3.HashString(config.Self.Fingerprint),
		random:    rand.New(rand.NewPCG(config.Seed, uint64(config.Self.ID))),
		sessions:  table{byUID: map[wire.UID]*session{}, byKey: map[string][]*session{}},
		scheduler: generation.NewScheduler(generation.Config{Engine: *info, TokenRate: config.TokenRate, MaxStreams: config.MaxStreams}),
		blocks:    blockindex.New(info.TokensPerBlock, environment.ReleaseBlock),
		budget:    budget, fetcher: transfer.NewFetcher(budget), server: transfer.NewServer(budget),
		census: census{tenants: map[string]tenant.Usage{}},
	}
	n.peers = &peerTable{Table: link.NewTable(n.self, meteredNetwork{environment, n}, handler), config: &n.config}
	n.arbiter = arbiter.New(environment, n.peers)
	n.ledger = admission.NewLedger(n.computeCapacity(placement.PeerSet{SurvivorShare: 1}))
	n.planner = planner.New(planner.Config{
		Self: config.Self, BuddyCount: config.BuddyCount, Ledger: n.ledger, Random: n.random, DescribeNode: n.peers.describeNode,
		BudgetBlocks: config.GetLinkBudget() / float64(info.BlockSize), MemoryBlocks: int(config.MemoryBytes / int64(info.BlockSize)),
	})
	n.evictor = evictor{node: n, spare: newLRUList(), idle: newLRUList(), spareLogs: newLRUList(), caches: newLRUList()}
	n.disk = diskcache.New(config.DiskBytes, info.BlockSize, n.blocks, environment)
	n.health.node = n
	n.hints.node = n
	n.hintIndex = prefix.NewIndex()
	return n
}

func (n *node) computeCapacity(peers placement.PeerSet) admission.Capacity {
	config := &n.config
	capacity := admission.Capacity{
		Slots: config.MaxStreams, MemoryBytes: config.MemoryBytes, BlockSize: config.Engine.BlockSize, BuddyCount: config.BuddyCount,
		SurvivorShare: peers.SurvivorShare, CountPinnedBlocks: func() int { return n.blocks.GetTotals().Pinned },
	}
	if n.budget.Rate <= 0 {
		return capacity
	}
	capacity.LinkStreams = math.MaxInt32
	if config.TokenRate > 0 {
		stepBytes := int(min(n.budget.Rate*streamShare/config.TokenRate, math.MaxInt32))
		tokenBytes := n.budget.BlockBytes/config.Engine.TokensPerBlock + config.Engine.StateSize + tokenOverhead
		capacity.LinkStreams = max((stepBytes-len(peers.Partners)*partnerBytes)/tokenBytes, stepBytes/(tokenBytes+partnerBytes))
	}
	return capacity
}

func (n *node) setTime(now clock.Monotonic) {
	n.peers.SetTime(now)
	n.now = clock.Time{Monotonic: now, Running: n.peers.GetRunTime()}
}

func (n *node) allocateID() uint64 {
	n.lastID++
	return n.lastID
}

func (n *node) countBlocks(tokenCount int) int { return tokenCount / n.config.Engine.TokensPerBlock }

func (n *node) getBlockBytes(blockCount int) int64 {
	return int64(blockCount) * int64(n.config.Engine.BlockSize)
}

// admitsBackgroundChange reports whether the directory and the links have capacity for
// work on a session for which no client waits.
func (n *node) admitsBackgroundChange() bool {
	return n.census.backgroundChanges < maxBackgroundChanges && !n.server.IsCongested(n.now.Monotonic)
}

// meteredNetwork charges the frames to other nodes to the link budget.
type meteredNetwork struct {
	link.Network
	node *node
}

func (m meteredNetwork) SendFrame(id wire.MemberID, frame []byte) {
	if m.node.peers.isNode(id) {
		m.node.chargeSent(len(frame))
	}
	m.Network.SendFrame(id, frame)
}

func (n *node) chargeSent(byteCount int) {
	n.counters.BytesSent += uint64(byteCount)
	n.server.ChargeMessage(n.now.Monotonic, byteCount)
}

func (n *node) chargeReceived(byteCount int) {
	n.counters.BytesReceived += uint64(byteCount)
	n.fetcher.ChargeMessage(n.now.Monotonic, byteCount)
}
