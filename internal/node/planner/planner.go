// Package planner holds a node's placement policy: which node becomes a session's buddy
// or standby, and which sessions move. It decides from views and changes no session, so
// no mistake here can lose a token.
package planner

import (
	"math/rand/v2"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Node is the planner's view of another node.
type Node struct {
	admission.Peer
	Member *wire.Member
	Rack   string
	// Load is the node's latest. The planner adds its own choices, until the next frame
	// replaces it.
	Load *wire.Load
	// IsUsable reports that the node is neither suspected nor draining, and gets blocks.
	IsUsable bool
	// IsReliable reports that it answers, and has lately been neither suspected nor slow.
	IsReliable bool
	// IsDegraded reports that its network is slow or lossy.
	IsDegraded bool
	// HasRecovered reports that only a past suspicion keeps it from being reliable.
	HasRecovered bool
	// IsLoadCurrent reports that Load has only just arrived.
	IsLoadCurrent bool
	// HasEnded reports that the node's process appears to have ended.
	HasEnded bool
	// HasOtherEngine reports that its fingerprint differs, so it cannot continue a running turn.
	HasOtherEngine bool
}

// Config holds a Planner's settings.
type Config struct {
	Self       wire.Member
	BuddyCount int
	// BudgetBlocks is the number of blocks that the link budget carries in a second.
	BudgetBlocks float64
	MemoryBlocks int
	Ledger       *admission.Ledger
	Random       *rand.Rand
	DescribeNode func(wire.MemberID) Node
}

// Planner is not safe for concurrent use.
type Planner struct {
	config Config
	peers  placement.PeerSet
}

// New returns a Planner that knows no other node.
func New(config Config) *Planner { return &Planner{config: config} }

// HasOnlyOtherEngines reports whether the node is the first or the last with its engine during a rollout.
func (p *Planner) HasOnlyOtherEngines() bool {
	return len(p.peers.Partners) == 0 && len(p.peers.OtherEngines) > 0
}

// HasOtherEngines reports whether a rollout has nodes with other weights.
func (p *Planner) HasOtherEngines() bool { return len(p.peers.OtherEngines) > 0 }

// SetPeers replaces the nodes among which the Planner selects.
func (p *Planner) SetPeers(peers placement.PeerSet) { p.peers = peers }
