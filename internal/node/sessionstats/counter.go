// Package sessionstats sums the states of a node's sessions, so that nothing has to visit them all.
package sessionstats

import (
	"maps"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Counts counts sessions by their state. See host.Stats for most of its fields.
type Counts struct {
	Owned, Cached, Generating, BuddyCount, StandbyCount, Transient int
	Repairing, StandbyIncomplete, SameRack, Sealed                 int
	// RepairingIdle is the part of Repairing that has no running turn.
	RepairingIdle          int
	Deferred, Ownerless    int
	AwaitingMemory, Paused int
	TurnsWithoutStandby    int
	// Dependents need the node, now or in a proposed epoch.
	Dependents int
	// BackgroundJobs have been admitted by the queue, and wait for the directory or for the copy of a log.
	BackgroundJobs int
	// Moves, Handovers and Copies are those of planner.Activity.
	Moves, Handovers, Copies int
	// MissingBlocks are what the node lacks as a buddy or learner, and UnrepairedBlocks what its
	// buddies lack. A standby's blocks are sent last, so they delay no new buddy.
	MissingBlocks, UnrepairedBlocks int
	// DrainedTurns are the running turns whose blocks the node is copying from an owner that is shutting down.
	DrainedTurns int
	// ExposedLogBytes sums the logs of the owned running turns that a single fault could leave on one node.
	ExposedLogBytes int
}

func (c *Counts) listFields() [25]*int {
	return [...]*int{
		&c.Owned, &c.Cached, &c.Generating, &c.BuddyCount, &c.StandbyCount, &c.Transient, &c.Repairing, &c.StandbyIncomplete, &c.SameRack, &c.Sealed,
		&c.RepairingIdle, &c.Deferred, &c.Ownerless, &c.AwaitingMemory, &c.Paused, &c.TurnsWithoutStandby,
		&c.Dependents, &c.BackgroundJobs, &c.Moves, &c.Handovers, &c.Copies, &c.MissingBlocks, &c.UnrepairedBlocks, &c.DrainedTurns, &c.ExposedLogBytes,
	}
}

// Entry is one session's part of a Counter.
type Entry struct {
	Counts
	TenantUsage tenant.Usage
	// TurnUsage is the part of TenantUsage that tenant.Report.Turns lists under TurnGateway.
	TurnUsage   tenant.Usage
	TurnGateway wire.MemberID
}

// Counter is not safe for concurrent use.
type Counter struct {
	totals  Counts
	tenants map[string]tenant.Usage
	turns   map[string]map[wire.MemberID]tenant.Usage
}

// New returns a Counter without sessions.
func New() *Counter {
	return &Counter{tenants: map[string]tenant.Usage{}, turns: map[string]map[wire.MemberID]tenant.Usage{}}
}

// GetTotals returns the sums, which the caller must not change.
func (c *Counter) GetTotals() *Counts { return &c.totals }

// GetTenantUsage returns the usage of each named tenant.
func (c *Counter) GetTenantUsage() map[string]tenant.Usage { return maps.Clone(c.tenants) }

// CountTenantStreams returns the running turns of each named tenant that has any.
func (c *Counter) CountTenantStreams() map[string]int {
	counts := make(map[string]int, len(c.turns))
	for name := range c.turns {
		counts[name] = int(c.tenants[name].Streams)
	}
	return counts
}

// GetTurnUsage returns a tenant's tenant.Report.Turns.
func (c *Counter) GetTurnUsage(tenantName string) map[wire.MemberID]tenant.Usage {
	return maps.Clone(c.turns[tenantName])
}

// UpdateEntry replaces *current, which starts as the zero value, of the session with key.
func (c *Counter) UpdateEntry(key string, current, next *Entry) {
	if *current == *next {
		return
	}
	removed, added := current.listFields(), next.listFields()
	for index, total := range c.totals.listFields() {
		*total += *added[index] - *removed[index]
	}
	if name, _ := tenant.SplitKey(key); name != "" {
		c.replaceTenantUsage(name, current.TenantUsage, next.TenantUsage)
		c.replaceTurnUsage(name, current, next)
	}
	*current = *next
}

func (c *Counter) replaceTenantUsage(name string, current, next tenant.Usage) {
	total := c.tenants[name]
	total.Streams += next.Streams - current.Streams
	total.ContextBytes += next.ContextBytes - current.ContextBytes
	c.tenants[name] = total
	if total == (tenant.Usage{}) {
		delete(c.tenants, name)
	}
}

func (c *Counter) replaceTurnUsage(name string, current, next *Entry) {
	if current.TurnUsage == next.TurnUsage && current.TurnGateway == next.TurnGateway {
		return
	}
	if c.turns[name] == nil {
		c.turns[name] = map[wire.MemberID]tenant.Usage{}
	}
	tenant.ReplaceTurn(c.turns[name], current.TurnGateway, current.TurnUsage, tenant.Usage{})
	tenant.ReplaceTurn(c.turns[name], next.TurnGateway, tenant.Usage{}, next.TurnUsage)
	if len(c.turns[name]) == 0 {
		delete(c.turns, name)
	}
}
