package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Snapshot is the state of a cluster.
type Snapshot struct {
	Time time.Time `json:"time"`
	Verdict
	// HasQuorum reports that every cell has one.
	HasQuorum bool `json:"has_quorum"`
	// Total covers the nodes that responded.
	Total Load   `json:"total"`
	Cells []Cell `json:"cells"`
	// OmittedCells names the cells whose nodes are unknown, because none of their coordinators has answered.
	OmittedCells []string `json:"omitted_cells,omitempty"`
	// Each list of members is ordered by rack and name.
	Nodes        []Member `json:"nodes"`
	Gateways     []Member `json:"gateways"`
	Coordinators []Member `json:"coordinators"`
	// Tenants is ordered by rankTenants.
	Tenants []Tenant `json:"tenants"`
	// Store is nil if no gateway has one. It is available if it answers any gateway.
	Store *gateway.StoreStatus `json:"store,omitempty"`
	// DownRacks names the racks that have a dead node and none that responds.
	DownRacks []string `json:"down_racks"`
	// Incompatible names the registered members without a common protocol version.
	Incompatible []string `json:"incompatible,omitempty"`
	// Events is ordered newest first, and Digest is the result of DigestEvents. Both
	// are limited in length, while EventTotals counts all of history.Window.
	Events      []history.Summary           `json:"events"`
	Digest      []history.Summary           `json:"digest"`
	EventTotals map[history.Kind]EventTotal `json:"event_totals"`
}

// Cell is the state of one cell.
type Cell struct {
	Name      string     `json:"name"`
	State     cell.State `json:"state"`
	HasQuorum bool       `json:"has_quorum"`
	// NodeCount omits the drained nodes.
	NodeCount             int `json:"node_count"`
	ReadyNodeCount        int `json:"ready_node_count"`
	CoordinatorCount      int `json:"coordinator_count"`
	ReadyCoordinatorCount int `json:"ready_coordinator_count"`
	// Total has no Headroom unless the cell takes new sessions.
	Total Load `json:"total"`
	// DownRacks is that of a Snapshot, for the nodes of this cell.
	DownRacks []string `json:"down_racks"`

	// rackNodeCounts divides NodeCount by rack.
	rackNodeCounts map[string]int
}

func describeCell(roster *cellRoster, nodes, coordinators []Member) Cell {
	result := Cell{
		Name: roster.ID.String(), State: roster.State, HasQuorum: roster.hasQuorum, Total: sumLoads(nodes), DownRacks: listDownRacks(nodes),
		CoordinatorCount: len(coordinators), ReadyCoordinatorCount: len(groupMembers(coordinators, isReady)[true]), rackNodeCounts: map[string]int{},
	}
	if roster.State == cell.Active && roster.hasQuorum {
		result.Total.Headroom = estimateHeadroom(nodes)
	}
	for _, node := range nodes {
		if node.State != StateDrained {
			result.NodeCount++
			result.rackNodeCounts[node.Rack]++
		}
		if isReady(node) {
			result.ReadyNodeCount++
		}
	}
	return result
}

// selectStoreStatus returns the most recent view of the store.
func selectStoreStatus(reports map[wire.MemberID]*Report) (selected *gateway.StoreStatus) {
	for _, report := range reports {
		if store := report.Store; store != nil && (selected == nil || store.IsAvailable && (!selected.IsAvailable || store.SweptAt.After(selected.SweptAt))) {
			selected = store
		}
	}
	return selected
}

func newSnapshot(cells []*cellRoster, members []Member, reports map[wire.MemberID]*Report, summaries history.Summaries) *Snapshot {
	slices.SortStableFunc(members, func(a, b Member) int { return cmp.Or(compareNames(a.Rack, b.Rack), compareNames(a.Name, b.Name)) })
	byKind := groupMembers(members, func(member Member) wire.MemberKind { return member.Kind })
	listKind := func(kind wire.MemberKind) []Member { return append([]Member{}, byKind[kind]...) }
	nodes := listKind(wire.KindNode)
	applyMemoryLimits(nodes)
	events := explainPauses(history.MergeSummaries(summaries.Events, history.Resolution))
	snapshot := &Snapshot{
		Time: time.Now(), HasQuorum: true, Total: sumLoads(nodes),
		Nodes: nodes, Gateways: listKind(wire.KindGateway), Coordinators: listKind(kindCoordinator),
		Tenants: listTenants(reports, summaries.TenantEvents), Store: selectStoreStatus(reports), DownRacks: listDownRacks(nodes),
		Events: limitEvents(events), Digest: DigestEvents(events), EventTotals: map[history.Kind]EventTotal{},
	}
	for _, member := range snapshot.Gateways {
		if member.Load != nil {
			snapshot.Total.Queue.Add(member.Load.Queue)
		}
	}
	getCell := func(member Member) string { return member.Cell }
	cellNodes, cellCoordinators := groupMembers(nodes, getCell), groupMembers(snapshot.Coordinators, getCell)
	for _, roster := range cells {
		snapshot.HasQuorum = snapshot.HasQuorum && roster.hasQuorum
		current := describeCell(roster, cellNodes[roster.ID.String()], cellCoordinators[roster.ID.String()])
		snapshot.Cells = append(snapshot.Cells, current)
		snapshot.Total.Headroom += current.Total.Headroom
		if !roster.isReachable && roster.Members == nil {
			snapshot.OmittedCells = append(snapshot.OmittedCells, current.Name)
		}
		for _, member := range roster.Incompatible {
			snapshot.Incompatible = append(snapshot.Incompatible, member.Name)
		}
	}
	snapshot.Incompatible = sortDistinct(snapshot.Incompatible)
	for _, kind := range kindsBySeverity {
		snapshot.EventTotals[kind] = sumEvents(events, kind, history.Window)
	}
	snapshot.Verdict = assessCluster(snapshot)
	return snapshot
}

// listDownRacks requires nodes to be ordered by rack.
func listDownRacks(nodes []Member) []string {
	isUp := map[string]bool{}
	for _, node := range nodes {
		isUp[node.Rack] = isUp[node.Rack] || node.Load != nil
	}
	racks := []string{}
	for _, node := range nodes {
		if !isUp[node.Rack] && node.State != StateDrained {
			racks = append(racks, node.Rack)
		}
	}
	return slices.Compact(racks)
}
