package overview

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const kindCoordinator wire.MemberKind = "coordinator"

// Snapshot is the state of a cluster.
type Snapshot struct {
	Time time.Time `json:"time"`
	Verdict
	HasQuorum bool `json:"has_quorum"`
	// Total covers the nodes that responded.
	Total Load `json:"total"`
	// Each list of members is ordered by rack and name.
	Nodes        []Member `json:"nodes"`
	Gateways     []Member `json:"gateways"`
	Coordinators []Member `json:"coordinators"`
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

// Member is the state of a node, gateway or coordinator.
type Member struct {
	Name        string          `json:"name"`
	Kind        wire.MemberKind `json:"kind"`
	State       State           `json:"state"`
	Rack        string          `json:"rack,omitempty"`
	Address     string          `json:"address,omitempty"`
	AdminURL    string          `json:"admin_url,omitempty"`
	Fingerprint string          `json:"fingerprint,omitempty"`
	Models      []string        `json:"models,omitempty"`
	// Error explains StateUnreachable, and a coordinator's StateNotReady.
	Error string `json:"error,omitempty"`
	// Exhausted names the resources for which the node has refused a request within currentWindow.
	Exhausted []string `json:"exhausted,omitempty"`
	// Load is nil unless the member is a node or gateway that responded.
	Load *Load `json:"load,omitempty"`
}

func describeRegistered(member *wire.Member) Member {
	return Member{Name: member.Name, Kind: member.Kind, Rack: member.Rack, Address: member.Address, AdminURL: member.AdminURL, Fingerprint: member.Fingerprint, Models: member.Models}
}

func describeDeparted(entry directory.RosterEntry) Member {
	member := Member{Name: entry.Name, Kind: entry.Kind, Rack: entry.Rack, State: StateGone}
	if entry.IsDrained {
		member.State = StateDrained
	}
	return member
}

func describeCoordinator(probe directory.CoordinatorStatus) Member {
	member := Member{Name: probe.Name, Kind: kindCoordinator, Address: probe.Address, State: StateReady}
	if probe.Err != nil {
		member.State = StateUnreachable
		member.Error = status.Convert(probe.Err).Message()
	} else if len(probe.Alarms) > 0 {
		member.State = StateNotReady
		member.Error = strings.Join(probe.Alarms, "; ")
	}
	return member
}

func newSnapshot(members []Member, incompatible []*wire.Member, events []history.Summary, hasQuorum bool) *Snapshot {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Or(compareNames(a.Rack, b.Rack), compareNames(a.Name, b.Name)) })
	nodes := selectKind(members, wire.KindNode)
	events = history.MergeSummaries(events, history.Resolution)
	snapshot := &Snapshot{
		Time: time.Now(), HasQuorum: hasQuorum, Total: Load{Headroom: estimateHeadroom(nodes)},
		Nodes: nodes, Gateways: selectKind(members, wire.KindGateway), Coordinators: selectKind(members, kindCoordinator),
		DownRacks: listDownRacks(nodes),
		Events:    limitEvents(events), Digest: DigestEvents(events), EventTotals: map[history.Kind]EventTotal{},
	}
	for _, node := range nodes {
		if node.Load != nil {
			snapshot.Total.addLoad(node.Load)
		}
	}
	for _, kind := range kindsBySeverity {
		snapshot.EventTotals[kind] = sumEvents(events, kind, history.Window)
	}
	for _, member := range incompatible {
		snapshot.Incompatible = append(snapshot.Incompatible, member.Name)
	}
	snapshot.Verdict = assessCluster(snapshot)
	return snapshot
}

func selectKind(members []Member, kind wire.MemberKind) []Member {
	return slices.DeleteFunc(append([]Member{}, members...), func(member Member) bool { return member.Kind != kind })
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

// compareNames orders a numeric suffix by its value: node-2 precedes node-10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}
