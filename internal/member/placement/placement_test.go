package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func generateNodes(nodeCount, rackCount int) []*wire.Member {
	nodes := make([]*wire.Member, nodeCount)
	for index := range nodes {
		nodes[index] = &wire.Member{ID: wire.MemberID(index + 1), Kind: wire.KindNode, Name: fmt.Sprint("node-", index), Rack: fmt.Sprint(index % rackCount)}
	}
	return nodes
}

func TestPartnersAreBoundedAndOnOtherRacks(t *testing.T) {
	const scatterWidth = 64
	nodes, choiceCounts := generateNodes(500, 25), map[wire.MemberID]int{}
	for _, node := range nodes {
		peerSet := SelectPeerSet(node, nodes, scatterWidth)
		if len(peerSet.Partners) != scatterWidth || peerSet.SurvivorShare != 0.96 {
			t.Fatalf("%s has %d partners and survivor share %v", node.Name, len(peerSet.Partners), peerSet.SurvivorShare)
		}
		for _, partner := range peerSet.Partners {
			if choiceCounts[partner.ID]++; partner.Rack == node.Rack {
				t.Fatalf("%s has partner %s on its own rack", node.Name, partner.Name)
			}
		}
	}
	counts := slices.Sorted(maps.Values(choiceCounts))
	if len(counts) != len(nodes) || counts[0] < scatterWidth*7/8 || counts[len(counts)-1] > scatterWidth*9/8 {
		t.Fatalf("%d nodes are chosen %d to %d times", len(counts), counts[0], counts[len(counts)-1])
	}
}

func TestLossOfOneNodeChangesFewPartners(t *testing.T) {
	for rackCount, maxAddedCount := range map[int]int{20: 1, 10: 9, 6: 5, 3: 2} {
		nodes := generateNodes(120, rackCount)
		before := SelectPeerSet(nodes[0], nodes, 16).Partners
		for index := 1; index < len(nodes); index++ {
			after := SelectPeerSet(nodes[0], slices.Delete(slices.Clone(nodes), index, index+1), 16).Partners
			if added := slices.DeleteFunc(after, func(node *wire.Member) bool { return slices.Contains(before, node) }); len(added) > maxAddedCount {
				t.Fatalf("on %d racks, the loss of %s added %d partners, expected at most %d", rackCount, nodes[index].Name, len(added), maxAddedCount)
			}
		}
	}
}

// An owner with small sessions uses only its first eight partners.
func TestLeadingPartnersAreEvenOnLargeRacks(t *testing.T) {
	const activeWidth = 8
	for _, size := range []struct{ nodeCount, rackCount int }{{120, 2}, {240, 3}, {48, 6}, {240, 6}, {241, 6}, {240, 12}} {
		nodes, choiceCounts := generateNodes(size.nodeCount, size.rackCount), map[wire.MemberID]int{}
		for _, node := range nodes {
			for _, partner := range SelectPeerSet(node, nodes, 16).Partners[:activeWidth] {
				choiceCounts[partner.ID]++
			}
		}
		counts := slices.Sorted(maps.Values(choiceCounts))
		if len(counts) != len(nodes) || counts[0] < activeWidth*3/4 || counts[len(counts)-1] > activeWidth*5/4 {
			t.Errorf("%+v: %d nodes are chosen %d to %d times, expected about %d", size, len(counts), counts[0], counts[len(counts)-1], activeWidth)
		}
	}
}

func TestLeadingPartnersAreSpreadOverRacks(t *testing.T) {
	nodes := generateNodes(400, 10)
	for _, node := range nodes {
		rackCounts := map[string]int{}
		for _, partner := range SelectPeerSet(node, nodes, 96).Partners[:18] {
			rackCounts[partner.Rack]++
		}
		if counts := slices.Collect(maps.Values(rackCounts)); len(counts) != 9 || slices.Max(counts) > 2 {
			t.Fatalf("%s has its first 18 partners on racks %v, expected 2 on each of 9", node.Name, rackCounts)
		}
	}
}

func TestOnlyNodeOfRackGetsNoLargerShare(t *testing.T) {
	nodes, choiceCount := generateNodes(401, 10), 0
	nodes[400].Rack = "single"
	for _, node := range nodes[:400] {
		if slices.Contains(SelectPeerSet(node, nodes, 18).Partners, nodes[400]) {
			choiceCount++
		}
	}
	if choiceCount > 2*18 {
		t.Fatalf("the only node of its rack is the partner of %d nodes, expected about 18", choiceCount)
	}
}

// A buddy connects to the standbys of its sessions, which are its owners' other partners.
func TestPartnersOfPartnersAreBounded(t *testing.T) {
	const scatterWidth = 32
	nodes := generateNodes(500, 25)
	peers := map[*wire.Member][]wire.MemberID{}
	for _, owner := range nodes {
		partners := SelectPeerSet(owner, nodes, scatterWidth).Partners
		for _, buddy := range partners {
			for _, standby := range partners {
				peers[buddy] = append(peers[buddy], standby.ID)
			}
		}
	}
	for node, ids := range peers {
		slices.Sort(ids)
		if count := len(slices.Compact(ids)); count > 3*scatterWidth {
			t.Fatalf("%s may connect to %d nodes, expected about %d", node.Name, count, 2*scatterWidth)
		}
	}
}

func TestSingleRackPairsCompatibleNodes(t *testing.T) {
	nodes := generateNodes(4, 1)
	nodes[1].Fingerprint, nodes[2].Kind = "other", wire.KindGateway
	if peerSet := SelectPeerSet(nodes[0], nodes, 16); !slices.Equal(peerSet.Partners, nodes[3:]) || len(peerSet.Fallbacks) > 0 {
		t.Fatalf("peer set is %+v, expected only %s", peerSet, nodes[3].Name)
	}
}

func TestGatewaysCoverNodesEqually(t *testing.T) {
	for _, size := range []struct{ nodeCount, gatewayCount int }{{0, 2}, {3, 1}, {3, 7}, {40, 6}, {2000, 100}, {1999, 37}} {
		members := generateNodes(size.nodeCount+size.gatewayCount, 5)
		for _, gateway := range members[size.nodeCount:] {
			gateway.Kind = wire.KindGateway
		}
		coverage, primaryCoverage := map[wire.MemberID]int{}, map[wire.MemberID]int{}
		for _, gateway := range members[size.nodeCount:] {
			nodes, primaryCount, preferredCount := SelectPreferredNodes(gateway.ID, members)
			for _, node := range nodes[:preferredCount] {
				coverage[node.ID]++
			}
			for _, node := range nodes[:primaryCount] {
				primaryCoverage[node.ID]++
			}
		}
		if len(primaryCoverage) != size.nodeCount || slices.ContainsFunc(slices.Collect(maps.Values(primaryCoverage)), func(count int) bool { return count != 1 }) {
			t.Errorf("%+v: nodes are primary for %v gateways, expected 1 each", size, primaryCoverage)
		}
		if counts := slices.Compact(slices.Sorted(maps.Values(coverage))); len(coverage) != size.nodeCount || len(counts) > 1 {
			t.Errorf("%+v: %d nodes are preferred by %v gateways", size, len(coverage), counts)
		}
	}
}
