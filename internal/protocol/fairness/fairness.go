// Package fairness orders waiting turns. A gateway applies it to its queue, and a node to the queues of its gateways.
package fairness

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Order compares waiting turns by tier, then next turns before new sessions, and then by the number of their
// tenants' running turns. A next turn has that precedence over other tenants only while its own tenant has at most
// an equal share, because a flood of conversations would otherwise starve every new session.
type Order struct {
	runningCounts map[string]int
	totalCount    int
}

// NewOrder retains runningCounts, which has an element for each tenant that has running or waiting turns.
func NewOrder(runningCounts map[string]int) Order {
	order := Order{runningCounts: runningCounts}
	for _, count := range runningCounts {
		order.totalCount += count
	}
	return order
}

// AddTurns adds count, which may be 0 or negative, to the running turns of tenant.
func (o *Order) AddTurns(tenant string, count int) {
	o.runningCounts[tenant] += count
	o.totalCount += count
}

func (o *Order) hasPrecedence(demand *wire.Demand) bool {
	return demand.IsNextTurn && (o.runningCounts[demand.Tenant]-1)*len(o.runningCounts) < o.totalCount
}

// Compare returns a negative number if a goes before b, and 0 if their ages must decide.
func (o *Order) Compare(a, b *wire.Demand) int {
	return cmp.Or(
		cmp.Compare(b.Tier, a.Tier),
		compareFlags(o.hasPrecedence(a), o.hasPrecedence(b)),
		cmp.Compare(o.runningCounts[a.Tenant], o.runningCounts[b.Tenant]),
		compareFlags(a.IsNextTurn, b.IsNextTurn),
	)
}

// compareFlags orders true before false.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
