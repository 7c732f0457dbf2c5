package overview

import (
	"cmp"
	"maps"
	"slices"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Tenant is one tenant's current usage, and its clients' errors within history.Window.
type Tenant struct {
	Name string `json:"name"`
	// Streams and ContextBytes are what its quotas limit.
	Streams      int64 `json:"streams"`
	ContextBytes int64 `json:"context_bytes"`
	// Errors counts the events of each kind.
	Errors map[history.Kind]int `json:"errors"`

	errorCount int
}

// listTenants omits the tenants without usage or errors. Each gateway reports the usage of the
// whole cluster, or less if it is cut off from a cell, so the largest value counts.
func listTenants(reports map[wire.MemberID]*Report, events []history.Summary) []Tenant {
	byName := map[string]*Tenant{}
	getTenant := func(name string) *Tenant {
		if byName[name] == nil {
			byName[name] = &Tenant{Name: name, Errors: map[history.Kind]int{}}
		}
		return byName[name]
	}
	for _, report := range reports {
		for name, usage := range report.Tenants {
			current := getTenant(name)
			current.Streams = max(current.Streams, usage.Streams)
			current.ContextBytes = max(current.ContextBytes, usage.ContextBytes)
		}
	}
	for _, event := range events {
		current := getTenant(event.Tenant)
		current.Errors[event.Kind] += event.Count
		current.errorCount += event.Count
	}
	tenants := []Tenant{}
	for current := range maps.Values(byName) {
		tenants = append(tenants, *current)
	}
	rankTenants(tenants)
	return tenants
}

// rankTenants orders tenants by their best rank in errors, streams or memory, so that the first rows
// show both who is refused and who causes the load.
func rankTenants(tenants []Tenant) {
	getFigures := func(current Tenant) []int64 {
		return []int64{int64(current.errorCount), current.Streams, current.ContextBytes}
	}
	compareFigures := func(a, b Tenant) int {
		return cmp.Or(slices.Compare(getFigures(b), getFigures(a)), cmp.Compare(a.Name, b.Name))
	}
	bestRanks := map[string]int{}
	for column := range getFigures(Tenant{}) {
		slices.SortFunc(tenants, func(a, b Tenant) int {
			return cmp.Or(cmp.Compare(getFigures(b)[column], getFigures(a)[column]), compareFigures(a, b))
		})
		for rank, current := range tenants {
			if bestRank, isRanked := bestRanks[current.Name]; !isRanked || rank < bestRank {
				bestRanks[current.Name] = rank
			}
		}
	}
	slices.SortFunc(tenants, func(a, b Tenant) int {
		return cmp.Or(cmp.Compare(bestRanks[a.Name], bestRanks[b.Name]), compareFigures(a, b))
	})
}
