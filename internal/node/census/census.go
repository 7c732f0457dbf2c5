// Package census sums the states of a node's sessions, so that nothing has to visit them all.
package census

import (
	"maps"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

// Counts counts sessions by their state. See host.Stats for most of its fields.
type Counts struct {
	Owned, Cached, Generating, Backed, Standing, Transient int
	Repairing, StandbyIncomplete, SameRack, Sealed         int
	// Dependents need the node, now or in a proposed epoch.
	Dependents int
	// BackgroundChanges are reads and reconfigurations for which no client waits.
	BackgroundChanges int
	// EmptyStandbys are the owned sessions whose standby has none of the log yet.
	EmptyStandbys int
	// Moves, Handovers and Copies are those of planner.Activity.
	Moves, Handovers, Copies int
	// MissingBlocks are what the node lacks as a follower, and UnrepairedBlocks what its buddies lack.
	MissingBlocks, UnrepairedBlocks int
}

func (c *Counts) listFields() [18]*int {
	return [...]*int{
		&c.Owned, &c.Cached, &c.Generating, &c.Backed, &c.Standing, &c.Transient, &c.Repairing, &c.StandbyIncomplete, &c.SameRack, &c.Sealed,
		&c.Dependents, &c.BackgroundChanges, &c.EmptyStandbys, &c.Moves, &c.Handovers, &c.Copies, &c.MissingBlocks, &c.UnrepairedBlocks,
	}
}

// Entry is one session's part of a Census.
type Entry struct {
	Counts
	TenantUsage tenant.Usage
}

// Census is not safe for concurrent use.
type Census struct {
	totals  Counts
	tenants map[string]tenant.Usage
}

// New returns a Census without sessions.
func New() *Census { return &Census{tenants: map[string]tenant.Usage{}} }

// GetTotals returns the sums, which the caller must not change.
func (c *Census) GetTotals() *Counts { return &c.totals }

// GetTenantUsage returns the usage of each named tenant.
func (c *Census) GetTenantUsage() map[string]tenant.Usage { return maps.Clone(c.tenants) }

// UpdateEntry replaces *current, which starts as the zero value, of the session with key.
func (c *Census) UpdateEntry(key string, current, next *Entry) {
	if *current == *next {
		return
	}
	removed, added := current.listFields(), next.listFields()
	for index, total := range c.totals.listFields() {
		*total += *added[index] - *removed[index]
	}
	if name, _ := tenant.SplitKey(key); name != "" {
		c.replaceTenantUsage(name, current.TenantUsage, next.TenantUsage)
	}
	*current = *next
}

func (c *Census) replaceTenantUsage(name string, current, next tenant.Usage) {
	total := c.tenants[name]
	total.Streams += next.Streams - current.Streams
	total.ContextBytes += next.ContextBytes - current.ContextBytes
	c.tenants[name] = total
	if total == (tenant.Usage{}) {
		delete(c.tenants, name)
	}
}
