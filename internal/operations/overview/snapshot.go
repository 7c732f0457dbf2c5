package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxWarningNameCount limits the members that one warning names.
const maxWarningNameCount = 5

// Snapshot is the state of a cluster.
type Snapshot struct {
	Time time.Time `json:"time"`
	// Total is the sum over the nodes that responded.
	Total    Load     `json:"total"`
	Warnings []string `json:"warnings"`
	// Nodes and Gateways are ordered by rack and name. Names are unique in each.
	Nodes    []Member `json:"nodes"`
	Gateways []Member `json:"gateways"`
	// Events is ordered newest first.
	Events []Event `json:"events"`
}

// Member is the state of a node or gateway. A node that is known only from the
// failovers that it caused has just a name, a kind and a state.
type Member struct {
	Name        string          `json:"name"`
	Kind        wire.MemberKind `json:"kind"`
	State       State           `json:"state"`
	Rack        string          `json:"rack,omitempty"`
	Address     string          `json:"address,omitempty"`
	AdminURL    string          `json:"admin_url,omitempty"`
	Fingerprint string          `json:"fingerprint,omitempty"`
	// Error explains StateUnreachable.
	Error string `json:"error,omitempty"`
	// Load is nil if the member is unreachable or gone.
	Load *Load `json:"load,omitempty"`
}

func (o *observation) describeMember() Member {
	member := Member{
		Name: o.member.Name, Kind: o.member.Kind, Rack: o.member.Rack,
		Address: o.member.Address, AdminURL: o.member.AdminURL, Fingerprint: o.member.Fingerprint,
	}
	if o.err != nil {
		member.State, member.Error = StateUnreachable, o.err.Error()
	} else {
		member.State, member.Load = o.report.State, new(o.report.Load)
	}
	return member
}

func (c *Collector) buildSnapshot() *Snapshot {
	var events []Event
	for _, observed := range c.observations {
		events = append(events, observed.report.Events...)
	}
	snapshot := &Snapshot{
		Time: time.Now(), Warnings: listFingerprintWarnings(c.members),
		Nodes: []Member{}, Gateways: []Member{}, Events: mergeEvents(events, maxSnapshotEventCount),
	}
	members := c.listMembers(snapshot.Events)
	snapshot.Warnings = append(snapshot.Warnings, listMemberWarnings(members)...)
	for _, member := range members {
		if member.Kind == wire.KindGateway {
			snapshot.Gateways = append(snapshot.Gateways, member)
			continue
		}
		snapshot.Nodes = append(snapshot.Nodes, member)
		if member.Load != nil {
			snapshot.Total.addLoad(member.Load)
		}
	}
	return snapshot
}

// listMembers returns one member for each kind and name: the registered one, else
// the last one seen, else one that events name.
func (c *Collector) listMembers(events []Event) []Member {
	byName := map[string]Member{}
	addIfAbsent := func(member Member) {
		if key := string(member.Kind) + "/" + member.Name; byName[key].Name == "" {
			byName[key] = member
		}
	}
	for _, member := range c.members {
		addIfAbsent(c.observations[member.ID].describeMember())
	}
	for _, observed := range slices.SortedFunc(maps.Values(c.observations), func(a, b *observation) int { return b.listedAt.Compare(a.listedAt) }) {
		member := observed.describeMember()
		member.State, member.Error, member.Load = StateGone, "", nil
		addIfAbsent(member)
	}
	for _, event := range events {
		if event.Peer != "" {
			addIfAbsent(Member{Name: event.Peer, Kind: wire.KindNode, State: StateGone})
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b Member) int {
		return cmp.Or(compareNames(a.Rack, b.Rack), compareNames(a.Name, b.Name))
	})
}

// compareNames orders a numeric suffix by its value: node-2 precedes node-10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

func listMemberWarnings(members []Member) (warnings []string) {
	for _, rule := range []struct {
		description string
		isAffected  func(Member) bool
	}{
		{"unreachable", func(m Member) bool { return m.State == StateUnreachable }},
		{"engine stuck", func(m Member) bool { return m.State == StateEngineStuck }},
		{"too few stream slots for a takeover", func(m Member) bool { return m.Load != nil && m.Load.Headroom < 0 }},
		{"sessions without a buddy on another rack", func(m Member) bool { return m.Load != nil && m.Load.SameRack > 0 }},
	} {
		var names []string
		for _, member := range members {
			if rule.isAffected(member) {
				names = append(names, member.Name)
			}
		}
		if len(names) > 0 {
			warnings = append(warnings, rule.description+": "+formatNames(names))
		}
	}
	return warnings
}

// listFingerprintWarnings returns a warning for each engine fingerprint other than
// the most common one.
func listFingerprintWarnings(members []*wire.Member) []string {
	names := map[string][]string{}
	for _, member := range members {
		if member.Kind == wire.KindNode {
			names[member.Fingerprint] = append(names[member.Fingerprint], member.Name)
		}
	}
	fingerprints := slices.SortedFunc(maps.Keys(names), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(names[b]), len(names[a])), cmp.Compare(a, b))
	})
	warnings := []string{}
	for index, fingerprint := range fingerprints {
		if index > 0 {
			warnings = append(warnings, fmt.Sprintf("engine fingerprint %q differs from the most common one, %q, so these nodes pair only with each other: %s",
				fingerprint, fingerprints[0], formatNames(names[fingerprint])))
		}
	}
	return warnings
}

func formatNames(names []string) string {
	if omittedCount := len(names) - maxWarningNameCount; omittedCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxWarningNameCount], ", "), omittedCount)
	}
	return strings.Join(names, ", ")
}
