package forward

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// MaxDirectGatewayCount is the number of gateways up to which each has its own connection to each node.
	MaxDirectGatewayCount = 8
	// A cell has at least minForwarderCount forwarders, of which a gateway tries maxCandidateCount.
	minForwarderCount = 2
	maxCandidateCount = 4
)

// candidate is a gateway with the hash of its name, which unlike its ID survives a restart.
type candidate struct {
	id   wire.MemberID
	hash uint64
}

// computeScore ranks the gateway for the cell or gateway with hash.
func (c candidate) computeScore(hash uint64) uint64 {
	mixed := (c.hash ^ hash) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
}

// ListCandidates returns the forwarders that the gateway self should try for cell, in that order. members
// is the membership of cell, which is among cells. The result is empty if forwarding would save no packets.
func ListCandidates(self *wire.Member, cell wire.CellID, cells []wire.CellID, members []*wire.Member) (ids []wire.MemberID) {
	var gateways []candidate
	for _, member := range members {
		if member.Kind == wire.KindGateway {
			gateways = append(gateways, candidate{member.ID, xxh3.HashString(member.Name)})
		}
	}
	if len(gateways) <= MaxDirectGatewayCount || len(cells) < 2 || !slices.Contains(cells, cell) {
		return nil
	}
	slices.SortFunc(gateways, func(a, b candidate) int { return cmp.Compare(a.id, b.id) })
	forwarders, selfHash := assignForwarders(cell, cells, gateways), xxh3.HashString(self.Name)
	if slices.ContainsFunc(forwarders, func(c candidate) bool { return c.id == self.ID }) {
		return []wire.MemberID{self.ID}
	}
	slices.SortStableFunc(forwarders, func(a, b candidate) int { return cmp.Compare(a.computeScore(selfHash), b.computeScore(selfHash)) })
	for _, forwarder := range forwarders[:min(len(forwarders), maxCandidateCount)] {
		ids = append(ids, forwarder.id)
	}
	return ids
}

// assignForwarders returns the share of gateways that cell gets. The cells take turns, and each takes the
// remaining gateway that it ranks first. So shares differ by at most one, and a new gateway moves only a few
// others. A share that is too small is filled with gateways of other cells.
func assignForwarders(cell wire.CellID, cells []wire.CellID, gateways []candidate) (forwarders []candidate) {
	takeFirst := func(remaining *[]candidate, id wire.CellID) candidate {
		hash, best := xxh3.Hash([]byte{byte(id), byte(id >> 8)}), 0
		for index, gateway := range *remaining {
			if gateway.computeScore(hash) < (*remaining)[best].computeScore(hash) {
				best = index
			}
		}
		first := (*remaining)[best]
		*remaining = slices.Delete(*remaining, best, best+1)
		return first
	}
	remaining := slices.Clone(gateways)
	for turn := range gateways {
		current := cells[turn%len(cells)]
		if first := takeFirst(&remaining, current); current == cell {
			forwarders = append(forwarders, first)
		}
	}
	remaining = slices.DeleteFunc(gateways, func(c candidate) bool { return slices.Contains(forwarders, c) })
	for len(forwarders) < minForwarderCount {
		forwarders = append(forwarders, takeFirst(&remaining, cell))
	}
	return forwarders
}
