package overview

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const kindCoordinator wire.MemberKind = "coordinator"

// Member is the state of a node, gateway or coordinator.
type Member struct {
	Name  string          `json:"name"`
	Kind  wire.MemberKind `json:"kind"`
	State State           `json:"state"`
	// Cell is empty for a gateway, which serves all cells.
	Cell        string   `json:"cell,omitempty"`
	Rack        string   `json:"rack,omitempty"`
	Address     string   `json:"address,omitempty"`
	AdminURL    string   `json:"admin_url,omitempty"`
	Fingerprint string   `json:"fingerprint,omitempty"`
	Models      []string `json:"models,omitempty"`
	// Error explains StateUnreachable, and a coordinator's StateNotReady.
	Error string `json:"error,omitempty"`
	// Problems are those of the member's Report, or a coordinator's unsupported version.
	Problems []string `json:"problems,omitempty"`
	// Exhausted names the resources for which the node has refused a request within currentWindow.
	Exhausted []string `json:"exhausted,omitempty"`
	// Load is nil unless the member is a node or gateway that responded.
	Load *Load `json:"load,omitempty"`

	// id is 0 unless the member is registered.
	id wire.MemberID
}

func describeRegistered(member *wire.Member, cellName string) Member {
	return Member{
		id: member.ID, Name: member.Name, Kind: member.Kind, Cell: cellName, Rack: member.Rack,
		Address: member.Address, AdminURL: member.AdminURL, Fingerprint: member.Fingerprint, Models: member.Models,
	}
}

func describeDeparted(entry directory.RosterEntry, cellName string) Member {
	member := Member{Name: entry.Name, Kind: entry.Kind, Cell: cellName, Rack: entry.Rack, State: StateGone}
	if entry.IsDrained {
		member.State = StateDrained
	}
	return member
}

func describeCoordinator(probe directory.CoordinatorStatus, cellName string) Member {
	member := Member{Name: probe.Name, Kind: kindCoordinator, Cell: cellName, Address: probe.Address, State: StateReady}
	if probe.VersionError != nil {
		member.Problems = []string{probe.VersionError.Error()}
	}
	switch {
	case probe.Err != nil:
		member.State = StateUnreachable
		member.Error = status.Convert(probe.Err).Message()
	case len(probe.Alarms) > 0:
		member.State = StateNotReady
		member.Error = strings.Join(probe.Alarms, "; ")
	case probe.IsLagging:
		member.State = StateNotReady
		member.Error = "it lags behind the other coordinators; check its disk and its links"
	}
	return member
}

func isReady(member Member) bool { return member.State == StateReady }

// groupMembers keeps the order of members within each group.
func groupMembers[Key comparable](members []Member, getKey func(Member) Key) map[Key][]Member {
	groups := map[Key][]Member{}
	for _, member := range members {
		key := getKey(member)
		groups[key] = append(groups[key], member)
	}
	return groups
}

// compareNames orders a numeric suffix by its value: node-2 precedes node-10.
func compareNames(a, b string) int {
	if a == b {
		return 0
	}
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// sortDistinct sorts names in place, and returns them without duplicates.
func sortDistinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
