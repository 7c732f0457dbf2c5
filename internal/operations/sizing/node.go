package sizing

import (
	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/restorelimit"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// logBytesPerInputToken is the memory of an input token in a log and its index.
const logBytesPerInputToken = 9

// node is the admission of one node, to which its partners give turns in rotation.
type node struct {
	config   *Config
	settings *nodeconfig.Settings
	partners []*wire.Member
	rates    restorelimit.Rates
	ledger   *admission.Ledger
	// owned is the usage of a turn on its owner, besides the contextBytes of its blocks.
	owned        admission.Usage
	contextBytes int64
	pinnedBlocks int
}

func newNode(config *Config, settings *nodeconfig.Settings, peers *placement.PeerSet) *node {
	n := &node{
		config: config, settings: settings, partners: peers.Partners,
		rates: restorelimit.Rates{Prefill: config.PrefillRate, Import: float64(settings.RestoreRate)},
	}
	capacity := admission.NewCapacity(settings, peers)
	capacity.CountPinnedBlocks = func() int { return n.pinnedBlocks }
	capacity.CountRepeatedBlocks = func() int { return 0 }
	capacity.GetRates = func(int) restorelimit.Rates { return n.rates }
	n.ledger = admission.NewLedger(capacity)

	n.contextBytes = settings.GetContextBytes(config.ContextTokens)
	n.owned = admission.Usage{
		Role: wire.RoleOwner, Streams: 1, Blocks: max(settings.CountFittingBlocks(n.contextBytes), 1), IsLogOnly: config.IsLogOnly,
		LogBytes: settings.GetSessionBytes() + int64(config.ContextTokens)*logBytesPerInputToken, GrowthBytes: settings.GetGrowthBytes(config.OutputTokens, true, 0),
	}
	n.owned.TurnBlocks = n.owned.Blocks + settings.CountFittingBlocks(n.owned.GrowthBytes)
	return n
}

func (n *node) describeTurn() restorelimit.Turn {
	return restorelimit.Turn{Rates: n.rates, ContextTokens: n.settings.CountTurnTokens(n.owned.TurnBlocks)}
}

// addStream adds an owned turn, and the node's part in one turn of every other node. It returns the resource that they exhaust, or "".
func (n *node) addStream() wire.Resource {
	n.ledger.FollowLink(n.settings, n.settings.TokenRate, len(n.partners))
	backed := n.owned
	backed.Role = wire.RoleBuddy
	if turn := n.describeTurn(); n.config.IsLogOnly {
		backed.GrowthBytes = n.settings.GetLogGrowthBytes(backed.GrowthBytes, 0)
	} else {
		backed.Restore = n.settings.Restore.ComputeCost(&turn)
	}
	shortage := n.claimTurn(n.owned)
	for index := 0; index < n.settings.BuddyCount && shortage == ""; index++ {
		owner := n.partners[n.ledger.GetTotals().BuddyCount.Streams%len(n.partners)]
		backed.Peers[0] = admission.Peer{ID: owner.ID, Domain: admission.GetDomain(&n.settings.Self, owner)}
		shortage = n.claimTurn(backed)
	}
	if n.settings.BuddyCount == 1 {
		n.ledger.UpdateUsage(&admission.Usage{}, &admission.Usage{LogBytes: n.owned.LogBytes}) // as a standby
	}
	return shortage
}

// claimTurn adds usage, and then lets the copy of its prompt end.
func (n *node) claimTurn(usage admission.Usage) wire.Resource {
	claim := admission.Claim{Priority: wire.AdmissionNew, After: usage, ReservedBefore: n.ledger.GetReservedBytes()}
	if !usage.IsLogOnly {
		claim.After.CopyDelay = n.settings.GetCopyDelay(n.config.ContextTokens, usage.Role, n.rates)
	}
	if !usage.IsLogOnly || usage.Role == wire.RoleOwner {
		n.pinnedBlocks += n.settings.CountFittingBlocks(n.contextBytes)
	}
	var current admission.Usage
	n.ledger.UpdateUsage(&current, &claim.After)
	defer n.ledger.UpdateUsage(&current, &usage)
	return n.ledger.FindShortage(&claim)
}
