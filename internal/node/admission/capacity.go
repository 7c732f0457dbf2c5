package admission

import (
	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
)

// NewCapacity returns the Capacity of a node with settings among peers. The caller sets its functions.
func NewCapacity(settings *nodeconfig.Settings, peers *placement.PeerSet) Capacity {
	domains := map[Domain]bool{}
	for _, partner := range peers.Partners {
		domains[GetDomain(&settings.Self, partner)] = true
	}
	return Capacity{
		Slots: settings.MaxStreams, MemoryBytes: settings.MemoryBytes, BlockSize: settings.Engine.BlockSize, BuddyCount: settings.BuddyCount,
		LinkStreams: settings.CountLinkStreams(len(peers.Partners), 0), SurvivorShare: peers.SurvivorShare,
		MemoryShare: peers.MemoryShare, DomainCount: len(domains), MaxContextTokens: peers.MaxContextTokens,
		CacheBlocks: settings.CountBlocks(settings.Engine.CacheTokens), Restore: settings.Restore,
	}
}
