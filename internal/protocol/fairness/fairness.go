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

// Rank is the position of a waiting turn in an Order, until that changes.
type Rank struct {
	tier wire.Tier
	// lacksPrecedence and isNewSession are 0 or 1.
	lacksPrecedence, runningCount, isNewSession int
}

// GetRank returns the Rank of demand.
func (o *Order) GetRank(demand *wire.Demand) Rank {
	rank := Rank{tier: demand.Tier, lacksPrecedence: 1, runningCount: o.runningCounts[demand.Tenant], isNewSession: 1}
	if demand.IsNextTurn {
		rank.isNewSession = 0
	}
	if demand.IsNextTurn && (rank.runningCount-1)*len(o.runningCounts) < o.totalCount {
		rank.lacksPrecedence = 0
	}
	return rank
}

// Compare returns a negative number if r goes before other, and 0 if their ages must decide.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(int(other.tier)-int(r.tier), r.lacksPrecedence-other.lacksPrecedence, r.runningCount-other.runningCount, r.isNewSession-other.isNewSession)
}

// Compare compares the ranks of a and b.
func (o *Order) Compare(a, b *wire.Demand) int { return o.GetRank(a).Compare(o.GetRank(b)) }
